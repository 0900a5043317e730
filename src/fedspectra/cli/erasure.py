"""The command that erases a customer from a bank's training examples."""

from typing import Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.cli.logs import LogFormat, configure_logging


def erase_accounts(
    config: ConfigArgument,
    account_ids: Annotated[list[str], typer.Argument(help="Ids as in the output of `predict`.")],
) -> None:
    """Delete the stored training examples that show any of these accounts."""
    import polars as pl

    from fedspectra.client.config import load_client_config
    from fedspectra.client.examples import open_example_store
    from fedspectra.system.locks import keep_state_owner
    from fedspectra.tables import TableOptions, convert_accounts
    from fedspectra.tables.keys import compute_node_keys

    configure_logging(LogFormat.TEXT)
    client_config = load_client_config(config)
    store = open_example_store(client_config.state_directory)
    accounts = convert_accounts(pl.DataFrame({"account_id": account_ids}).unique(), TableOptions())
    with keep_state_owner(client_config.state_directory, client_config.kit_directory):
        count = store.erase_accounts(compute_node_keys(accounts["account_id"]))
    print(f"Erased {count:,} training examples from {store.directory}.")
    print("An account that is still in the input files can be captured again.")

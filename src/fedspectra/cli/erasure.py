"""The command that erases a customer from a bank's training examples."""

from typing import Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.cli.logs import LogFormat, configure_logging


def erase_accounts(
    config: ConfigArgument,
    account_ids: Annotated[list[str], typer.Argument(help="Ids as in the accounts table.")],
) -> None:
    """Delete the stored training examples that show any of these accounts."""
    import polars as pl
    from msgspec.structs import replace

    from fedspectra.client.account_keys import compute_erased_keys, compute_requested_keys
    from fedspectra.client.config import load_client_config
    from fedspectra.client.examples import open_example_store
    from fedspectra.client.loose_keys import LooseKeyResolver
    from fedspectra.client.scored_graphs import open_latest_snapshot
    from fedspectra.client.standby.directives import apply_erasures, create_erasure
    from fedspectra.learning.examples import Examples
    from fedspectra.system.locks import keep_state_owner

    configure_logging(LogFormat.TEXT)
    client_config = load_client_config(config)
    store = open_example_store(client_config.state_directory)
    ids = pl.Series(account_ids, dtype=pl.String).unique(maintain_order=True)
    requested = compute_erased_keys(ids, client_config.source)
    keys = requested["key"].to_numpy()
    _, loose_keys = compute_requested_keys(ids, replace(client_config.source, id_matching="loose"))
    with keep_state_owner(client_config.state_directory, client_config.kit_directory):
        if (stored := store.load_examples() or Examples()).origin is None:  # As of release 0.2.
            snapshot = open_latest_snapshot(client_config.state_directory)
            LooseKeyResolver(store).mark_keys_as_loose(snapshot)
            stored = store.load_examples() or Examples()
        count, row_counts = apply_erasures(client_config, [create_erasure(keys, loose_keys)])
        for url, row_count in row_counts.items():
            print(f"Erased {row_count:,} spooled rows of {url}.")
    is_found = ids.is_in(requested["account_id"].filter(stored.find_stored_keys(keys)).implode())
    if stored.origin and stored.origin.loose_at:
        is_found |= pl.Series(stored.find_stored_keys(loose_keys))
    print(f"Erased {count:,} training examples from {store.directory}.")
    for account_id in ids.filter(~is_found):
        print(f"No label or example has the id {account_id!r}.")
    print("An account that is still in the input files can be captured again.")

"""The command that erases a customer from a bank's training examples."""

import logging
from contextlib import suppress
from typing import Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.cli.logs import LogFormat, configure_logging

logger = logging.getLogger(__name__)


def erase_accounts(
    config: ConfigArgument,
    account_ids: Annotated[list[str], typer.Argument(help="Ids as in the accounts table.")],
) -> None:
    """Delete the stored training examples that show any of these accounts."""
    import polars as pl
    from msgspec.structs import replace

    from fedspectra.client.account_keys import compute_erased_keys, compute_requested_keys
    from fedspectra.client.config import load_client_config
    from fedspectra.client.erasures import apply_erasures, lock_erasures, record_erasure
    from fedspectra.client.examples import open_example_store
    from fedspectra.client.loose_keys import LooseKeyResolver
    from fedspectra.client.scored_graphs import open_latest_snapshot
    from fedspectra.client.standby.directives import load_directives
    from fedspectra.learning.examples import Examples
    from fedspectra.protocol.errors import FedspectraError, StorageError
    from fedspectra.system.locks import keep_state_owner

    configure_logging(LogFormat.TEXT)
    client_config = load_client_config(config)
    store = open_example_store(directory := client_config.state_directory)
    ids = pl.Series(account_ids, dtype=pl.String).unique(maintain_order=True)
    requested = compute_erased_keys(ids, client_config.source)
    keys = requested["key"].to_numpy()
    _, loose_keys = compute_requested_keys(ids, replace(client_config.source, id_matching="loose"))
    with keep_state_owner(directory, client_config.kit_directory), lock_erasures(directory):
        stored, delivered_at = Examples(), 0.0
        with suppress(FedspectraError, OSError):  # `apply_erasures` reports a failing store.
            snapshot = open_latest_snapshot(directory)
            delivered_at = max(snapshot.delivery_times.values(), default=0.0) if snapshot else 0.0
            LooseKeyResolver(store).mark_keys_as_loose(snapshot, client_config.source)
        with suppress(FedspectraError, OSError):
            store.apply_erasures()  # A store of release 0.4 records those that it has seen.
            stored = store.load_examples() or stored
        record_erasure(client_config, keys, loose_keys, delivered_at)
        result = apply_erasures(client_config)
    for url, row_count in result.row_counts.items():
        print(f"Erased {row_count:,} spooled rows of {url}.")
    is_found = ids.is_in(requested["account_id"].filter(stored.find_stored_keys(keys)).implode())
    if stored.origin and stored.origin.loose_at:
        is_found |= pl.Series(stored.find_stored_keys(loose_keys))
    print(f"Erased {result.example_count:,} training examples from {store.directory}.")
    for account_id in ids.filter(~is_found):
        print(f"No label or example has the id {account_id!r}.")
    print("Rows with these ids that are delivered from now on count as a new customer's.")
    if warning := load_directives(directory).describe_unshared_erasures():
        logger.warning("%s", warning)
    if result.errors:
        raise StorageError(
            "The erasure is recorded, and the client completes it once this is corrected: "
            + " ".join(result.errors)
        )

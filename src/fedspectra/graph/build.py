"""Graphs built in memory."""

import polars as pl

from fedspectra.graph.ingest.batches import convert_account_batch, convert_transfer_batch
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.storage.arrays import MemoryStorage
from fedspectra.graph.storage.snapshot import LoadedSnapshot
from fedspectra.graph.version import Graph


def build_graph(
    accounts: pl.DataFrame,
    transfers: pl.DataFrame,
    previous: Graph | None = None,
    append: bool = False,
) -> Graph:
    """Return the snapshot that follows `previous`, with a random id.

    `accounts` is the whole accounts table: `account_id`, numeric features, and optionally `label`
    and `labelled_at`. `transfers` has `src`, `dst` and any other of `TRANSFER_ROLES`. It is the
    whole window, or with `append` the rows to add to those of `previous`.
    """
    base = previous.storage if previous is not None and append else None
    storage = MemoryStorage(base.arrays if base else {})
    builder = SnapshotBuilder(storage, base)
    builder.remove_accounts()
    builder.labels = None
    builder.add_accounts(convert_account_batch(accounts, "accounts"))
    batch = convert_transfer_batch(transfers, "transfers", builder.node_table)
    builder.add_transfers(batch)
    builder.finish_part("", batch.summaries)
    layout = builder.finish_snapshot(
        snapshot=previous.snapshot + 1 if previous else 1,
        new_row_start=base.layout.transfers.row_count if base else 0,
    )
    return Graph(LoadedSnapshot(layout, storage, builder.get_indexes()))

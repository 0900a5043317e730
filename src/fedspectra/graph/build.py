"""Graphs built in memory."""

import tempfile
from pathlib import Path

import numpy as np
import polars as pl
from msgspec.structs import replace

from fedspectra.graph.ingest.batches import convert_account_batch, convert_transfer_batch
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.storage.arrays import MemoryStorage
from fedspectra.graph.storage.snapshot import LoadedSnapshot
from fedspectra.graph.store import GraphStore
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource, TableOptions
from fedspectra.tables.declarations import get_declarations
from fedspectra.tables.write_errors import translate_write_errors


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


def ingest_frames(accounts: pl.DataFrame, transfers: pl.DataFrame, options: TableOptions) -> Graph:
    """Return the graph that a `GraphStore` ingests from the unconverted frames as Parquet files."""
    settings = {name: getattr(options, name) for name in TableOptions.__struct_fields__}
    settings["account_sources"] = get_declarations(options, "accounts")
    with tempfile.TemporaryDirectory(prefix="fedspectra-graph-") as directory:
        for table, frame in (("accounts", accounts), ("transfers", transfers)):
            settings[table] = path = Path(directory, table)
            with translate_write_errors(path, f"the {table}"):
                frame.write_parquet(path, compression="uncompressed")
        try:
            stored = GraphStore(Path(directory, "store")).ingest(
                BankSource(**settings, is_final=True)
            )
        except InputError as error:
            raise type(error)(str(error).replace(f"{directory}/", "")) from None
        assert stored is not None
        storage = MemoryStorage(
            {key: np.array(each) for key, each in stored.storage.arrays.items()}
        )
    layout = stored.storage.layout
    layout = replace(layout, parts=tuple(replace(part, name="") for part in layout.parts))
    graph = Graph(LoadedSnapshot(layout, storage), options=options)
    graph.has_loose_ids = stored.has_loose_ids
    return graph

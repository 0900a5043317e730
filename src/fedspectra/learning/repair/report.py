"""The bank's own record of the rows that a repair changed. It never leaves the bank."""

from collections.abc import Iterator
from functools import cache
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.graph.tables.write_errors import translate_write_errors
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.changes import Change, RepairResult

FORMAT_VERSION = 1
DETAILED_ROW_COUNT = 1_000_000
"""Per reason. Later rows have only their row index, which bounds the time and the size."""
_SCHEMA = pl.Schema(
    {
        "action": pl.Categorical(),
        "reason": pl.Categorical(),
        "snapshot": pl.UInt32(),
        "row": pl.UInt32(),
        "src": pl.String(),
        "dst": pl.String(),
        "amount": pl.Float32(),
        "timestamp": pl.Float64(),
    }
)


def write_repair_report(path: Path, snapshot: Graph, result: RepairResult) -> None:
    """Replace `path` with a Parquet file that has one row per hidden or added transfer."""
    frames = [pl.LazyFrame(schema=_SCHEMA)]
    read_account_ids = cache(Graph.read_account_ids)
    for change in result.changes:
        earlier = result.earlier_snapshot
        graph = earlier if earlier and change.is_addition else snapshot
        frames += _describe_change(change, graph, read_account_ids(graph))
    metadata = {"format_version": str(FORMAT_VERSION), "snapshot_id": snapshot.snapshot_id}
    # The name is fixed, so that the next report overwrites the file of a killed process.
    temporary_path = path.with_name(f".{path.name}.tmp")
    try:
        with translate_write_errors(path, "the repair report"):
            pl.concat(frames, how="diagonal").sink_parquet(
                temporary_path, compression="lz4", metadata=metadata, sync_on_close="data"
            )
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def _describe_change(
    change: Change, graph: Graph, account_ids: pl.Series
) -> Iterator[pl.LazyFrame]:
    constants = {
        "action": pl.lit("added" if change.is_addition else "hidden", pl.Categorical),
        "reason": pl.lit(change.reason, pl.Categorical),
        "snapshot": pl.lit(graph.snapshot, pl.UInt32),
    }
    transfers = graph.read_transfers(change.rows[:DETAILED_ROW_COUNT])
    # The store has no id for an external node, whose account row -1 selects the null.
    ids = account_ids.extend_constant(None, 1)
    columns = {
        "row": transfers.row,
        "src": ids[graph.account_rows[transfers.src].astype(np.int64)].cast(pl.String),
        "dst": ids[graph.account_rows[transfers.dst].astype(np.int64)].cast(pl.String),
        "amount": transfers.amount,
        "timestamp": transfers.timestamp,
    }
    present = {name: values for name, values in columns.items() if values is not None}
    yield pl.LazyFrame(present).with_columns(**constants)
    yield pl.LazyFrame({"row": change.rows[DETAILED_ROW_COUNT:]}).with_columns(**constants)

"""The bank's own record of the rows that a repair changed. It never leaves the bank."""

import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.parquet

from fedspectra.graph.version import Graph
from fedspectra.learning.repair.changes import Change, RepairResult
from fedspectra.protocol.files import sync_directory

FORMAT_VERSION = 1
_BATCH_SIZE = 1 << 22


def write_repair_report(path: Path, snapshot: Graph, result: RepairResult) -> None:
    """Replace `path` with a Parquet file that has one row per hidden or added transfer."""
    changes = result.changes or (Change("copy", np.empty(0, np.uint32)),)
    tables = (
        frame.to_arrow()
        for change in changes
        for frame in _describe_change(change, snapshot, result.earlier_snapshot)
    )
    first_table = next(tables)
    metadata = {"format_version": str(FORMAT_VERSION), "snapshot_id": snapshot.snapshot_id}
    temporary_path = path.with_name(f".{path.name}.tmp")
    with temporary_path.open("wb") as file:
        schema = first_table.schema.with_metadata(metadata)
        with pyarrow.parquet.ParquetWriter(
            file, schema, use_dictionary=["action", "reason"]
        ) as out:
            out.write_table(first_table)
            for table in tables:
                out.write_table(table)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)


def _describe_change(
    change: Change, snapshot: Graph, trusted: Graph | None
) -> Iterator[pl.DataFrame]:
    graph = trusted if change.is_addition and trusted is not None else snapshot
    ids = graph.read_account_ids().cast(pl.String).extend_constant(None, 1)
    for start in range(0, max(len(change.rows), 1), _BATCH_SIZE):
        transfers = graph.read_transfers(change.rows[start : start + _BATCH_SIZE])
        yield pl.select(
            row=pl.Series(transfers.row),
            src=ids[graph.account_rows[transfers.src]],
            dst=ids[graph.account_rows[transfers.dst]],
            amount=pl.lit(transfers.amount, pl.Float32),
            timestamp=pl.lit(transfers.timestamp, pl.Float64),
        ).select(
            pl.lit("added" if change.is_addition else "hidden").alias("action"),
            pl.lit(change.reason).alias("reason"),
            pl.lit(graph.snapshot, pl.UInt32).alias("snapshot"),
            pl.all(),
        )

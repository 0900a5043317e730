"""The bank's own list of the rows that a repair suspects, hides or adds. It stays at the bank."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.parquet

from fedspectra.graph.part_files import PartReader
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.repair.changes import Change, Repair
from fedspectra.repair.rows import CHUNK_ROW_COUNT, Rows
from fedspectra.system.files import replace_atomically
from fedspectra.tables import TableOptions
from fedspectra.tables.write_errors import translate_write_errors

FORMAT_VERSION = 2
DETAILED_ROW_COUNT = 1_000_000
"""Per reason. Later rows have no endpoints, amount or timestamp, which bounds the time."""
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
        "part_file": pl.Categorical(),
        "part_row": pl.UInt32(),
        "transfer_id": pl.String(),
    }
)


def write_repair_report(path: Path, repair: Repair, options: TableOptions) -> None:
    """Replace `path` with a Parquet file that has one row per transfer of `repair.changes`.

    The store has only a hash of a text id, so ids are read from the part files with `options`.
    """
    empty = pl.DataFrame(schema=_SCHEMA)
    metadata = {"format_version": str(FORMAT_VERSION), "snapshot_id": repair.graph.snapshot_id}
    schema = empty.to_arrow().schema.with_metadata(metadata)
    with (
        translate_write_errors(path, "the repair report"),
        replace_atomically(path) as temporary_path,
        pyarrow.parquet.ParquetWriter(temporary_path, schema, compression="lz4") as writer,
    ):
        for change, frame in _describe_changes(repair, options):
            frame = frame.with_columns(action=pl.lit(change.action), reason=pl.lit(change.reason))
            frame = frame.cast({name: _SCHEMA[name] for name in frame.columns})
            writer.write_table(pl.concat([empty, frame], how="diagonal").to_arrow())


def _describe_changes(
    repair: Repair, options: TableOptions
) -> Iterator[tuple[Change, pl.DataFrame]]:
    graph, reader = repair.graph, PartReader(options, repair.graph)
    # The store has no id for an external node, whose account row -1 selects the null.
    account_ids = graph.read_account_ids().extend_constant(None, 1)
    own_changes = [change for change in repair.changes if change.action != "added"]
    for part in graph.transfer_parts:
        if not any(_slice_rows(change, part.start, part.stop)[1].size for change in own_changes):
            continue
        for start, cells in _read_cells(graph, part, reader):
            for change in own_changes:
                first, rows = _slice_rows(change, start, start + len(cells))
                frame = _describe_rows(graph, account_ids, rows, first).with_columns(
                    *cells[rows - start], snapshot=graph.snapshot, part_file=pl.lit(part.name)
                )
                yield change, frame
    start = graph.snapshot_row_count
    for change in repair.changes:
        for first in range(0, len(change.rows) * (change.action == "added"), CHUNK_ROW_COUNT):
            earlier_rows = change.rows[first : first + CHUNK_ROW_COUNT]
            rows = np.arange(start, start := start + len(earlier_rows), dtype=np.uint32)
            frame = _describe_rows(graph, account_ids, rows, first).with_columns(
                pl.selectors.matches("timestamp") - change.time_shift,
                snapshot=change.earlier_snapshot,
                row=earlier_rows,
            )
            yield change, frame


def _slice_rows(change: Change, start: int, stop: int) -> tuple[int, Rows]:
    """Return the rows of `change` in `start:stop`, preceded by the index of the first."""
    first, last = change.rows.searchsorted(np.array([start, stop], np.uint32))
    return first, change.rows[first:last]


def _read_cells(
    graph: Graph, part: TransferPart, reader: PartReader
) -> Iterator[tuple[int, pl.DataFrame]]:
    """Yield the first row of each batch of `part`, and its `part_row` and `transfer_id`.

    What only the file has is missing if that is gone.
    """
    start = part.start
    if part.name and (graph.has_column("transfer_key") or reader.may_skip_rows):
        with suppress(InputError):
            for frame in reader.iter_frames(part.name):
                columns = pl.selectors.by_name("part_row", "transfer_id", require_all=False)
                yield start, (cells := frame.select(columns).head(part.stop - start))
                start += len(cells)
    for first in range(start, part.stop, CHUNK_ROW_COUNT):
        rows = pl.int_range(first, min(first + CHUNK_ROW_COUNT, part.stop)) - part.start + 1
        cells = pl.select(part_row=rows)
        yield first, cells.clear(len(cells)) if reader.may_skip_rows else cells


def _describe_rows(graph: Graph, account_ids: pl.Series, rows: Rows, first: int) -> pl.DataFrame:
    """Return `row` and the details of `rows`, which follow `first` other rows of their change."""
    transfers = graph.read_transfers(rows[: max(DETAILED_ROW_COUNT - first, 0)])
    details = {
        "src": account_ids[graph.account_rows[transfers.src].astype(np.int64)],
        "dst": account_ids[graph.account_rows[transfers.dst].astype(np.int64)],
        "amount": transfers.amount,
        "timestamp": transfers.timestamp,
    }
    return pl.DataFrame({"row": rows}).with_columns(
        pl.Series(name, values).extend_constant(None, len(rows) - len(transfers))
        for name, values in details.items()
        if values is not None
    )

"""Describes stored transfers in the terms of the bank's own files."""

import bisect
import itertools
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import Any

import msgspec
import numpy as np

from fedspectra.graph.part_files import PartReader
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions
from fedspectra.tables.keys import compute_node_keys, recover_codes
from fedspectra.tables.source import WRITTEN_ID_COLUMNS

AccountId = str | int

_MAX_READ_ROW_COUNT = 1 << 20
"""Ids are looked up in a part file only within this many leading rows, which bounds the time.
With declared deletions there is no limit, because only the file gives a row's number."""
_MAX_RECOVERED_ID = 10**12
"""An integer id is its own code, and a text id's code is a hash. One hash in 9M is this small."""


class TransferDetails(msgspec.Struct, frozen=True, kw_only=True):
    """A value is None if the bank has none, or if it is a text id that only an unread file has."""

    transfer_id: str | int | None
    src: AccountId | None
    dst: AccountId | None
    amount: float | None
    timestamp: datetime | float | None
    """A time in UTC, or a step number."""
    part_file: str | None
    part_row: int | None
    """The row in `part_file`, or in the DataFrame, from 1. None if a repair has added the row, or
    if deletions are declared and the file no longer has it."""


def describe_transfers(
    graph: Graph, rows: Iterable[int], options: TableOptions
) -> dict[int, TransferDetails]:
    """Return the details of each of `rows`.

    The store has only a hash of the text id of a transfer or of an external counterparty, so those
    are read from the part files with `options`.
    """
    stops = [part.stop for part in graph.transfer_parts]
    details: dict[int, TransferDetails] = {}
    reader = PartReader(options, graph)
    for index, group in itertools.groupby(
        sorted({*map(int, rows)}), lambda row: bisect.bisect(stops, row)
    ):
        part, part_rows = graph.transfer_parts[index] if index < len(stops) else None, list(group)
        cells = dict(_read_cells(graph, part, part_rows, reader)) if part and part.name else {}
        for row in part_rows:
            stored = {"part_row": row - part.start + 1} if part and not reader.may_skip_rows else {}
            details[row] = _describe_row(graph, row, part, cells.get(row, stored))
    return details


def convert_float(value: float) -> float | None:
    """Return the shortest decimal that gives the float32 `value`, or None unless it is finite."""
    return float(str(np.float32(value))) if np.isfinite(value) else None


def _read_cells(
    graph: Graph, part: TransferPart, rows: list[int], reader: PartReader
) -> Iterator[tuple[int, dict[str, Any]]]:
    """Yield those of the ascending `rows` that the file of `part` still has, with their cells."""
    rows = [row for row in rows if reader.may_skip_rows or row - part.start < _MAX_READ_ROW_COUNT]
    start = part.start
    with suppress(InputError):
        for frame in reader.iter_frames(part.name) if rows else ():
            while rows and (row := rows[0]) < start + frame.height:
                cells, stored = frame[rows.pop(0) - start], graph.slice_transfers(row, row + 1)
                keys = [compute_node_keys(cells[name])[0] for name in ("src", "dst")]
                if keys == graph.node_keys[[stored.src[0], stored.dst[0]]].tolist():
                    yield row, cells.row(0, named=True)
            if not rows:
                return
            start += frame.height


def _describe_row(
    graph: Graph, row: int, part: TransferPart | None, cells: dict[str, Any]
) -> TransferDetails:
    transfer = graph.read_transfers(np.array([row]))
    return TransferDetails(
        transfer_id=cells.get("transfer_id"),
        src=_find_node_id(graph, transfer.src[0], _get_written_id(cells, "src")),
        dst=_find_node_id(graph, transfer.dst[0], _get_written_id(cells, "dst")),
        amount=None if transfer.amount is None else convert_float(transfer.amount[0]),
        timestamp=None
        if transfer.timestamp is None
        else convert_time(graph, transfer.timestamp[0]),
        part_file=part.name or None if part else None,
        part_row=cells.get("part_row"),
    )


def _get_written_id(cells: dict[str, Any], role: str) -> AccountId | None:
    return cells.get(WRITTEN_ID_COLUMNS[role]) or cells.get(role)


def _find_node_id(graph: Graph, node: int, id_in_file: AccountId | None) -> AccountId | None:
    rows = graph.account_rows[[node]].astype(np.int64)
    ids = graph.read_account_ids(rows[rows >= 0])
    if len(ids):
        return ids.item()  # type: ignore[no-any-return]
    code = int(recover_codes(graph.node_keys[[node]])[0])
    if id_in_file is None and abs(code) < _MAX_RECOVERED_ID:
        return code if ids.dtype.is_integer() else str(code)
    return id_in_file


def convert_time(graph: Graph, timestamp: float) -> datetime | float | None:
    """Return a `timestamp` of `graph` as a time in UTC, as a step number, or None if it is NaN."""
    if not np.isfinite(timestamp):
        return None
    if graph.time_kind != "step":
        with suppress(OverflowError):
            return datetime.fromtimestamp(0, UTC) + timedelta(seconds=timestamp)
    return float(timestamp)

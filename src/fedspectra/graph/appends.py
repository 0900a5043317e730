"""Finds the new rows of a snapshot, also if its export has made the latest part longer."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, UInt64Array
from fedspectra.graph.row_keys import match_keys
from fedspectra.graph.transfers import (
    ALL_COLUMNS,
    ROUTING_COLUMNS,
    TransferPart,
    find_appended_start,
)
from fedspectra.graph.version import Graph
from fedspectra.tables.keys import mix_codes

MAX_GROWING_ROW_COUNT = 1 << 24
"""The replacement of a longer part counts as a correction. The keys take 8 bytes per row."""
_MAX_APPEND_COUNT = 3
"""After so many appends in a row, the latest part is not expected to grow, and gets no keys."""


class Append(NamedTuple):
    """The new rows of a snapshot are those from `start`, except any that `is_known`."""

    start: int
    is_known: BoolArray | None = None
    """By row from `start`. None if the earlier rows have kept their order and precede `start`."""
    has_grown: bool = False
    """Whether the earlier snapshot's latest part was replaced."""


class KnownRows(NamedTuple):
    """What `find_append` needs of an earlier snapshot."""

    parts: tuple[TransferPart, ...] = ()
    keys: UInt64Array | None = None
    """Those of the rows of the latest part, if that may grow."""
    append_count: int = 0
    """The appends since a part was last replaced."""


def find_append(known: KnownRows, graph: Graph) -> tuple[Append | None, KnownRows]:
    """Return the new rows of `graph`, and the `known` of the next call.

    The former is None if a `known` row has changed, or has gone other than by an expiry.
    """
    parts = tuple(each for each in graph.transfer_parts if each.stop > each.start)
    if parts and parts == known.parts:
        return Append(graph.snapshot_row_count), known
    if (start := find_appended_start(known.parts, parts)) is not None:
        append: Append | None = Append(start)
        append_count = known.append_count + 1
    else:
        append, append_count = _find_growth(known, graph), 0
    keys = None
    if len(parts) > 1 and append_count <= _MAX_APPEND_COUNT:
        keys = _hash_rows(graph, parts[-1].start)
    return append, KnownRows(parts, keys, append_count)


def _find_growth(known: KnownRows, graph: Graph) -> Append | None:
    """Return the new rows of `graph`, if only the latest `known` part has changed, and kept all."""
    start = find_appended_start(known.parts[:-1], graph.transfer_parts)
    if start is None or known.keys is None or (keys := _hash_rows(graph, start)) is None:
        return None
    if np.array_equal(keys[: len(known.keys)], known.keys):
        return Append(start + len(known.keys), None, True)
    is_known = match_keys(keys, known.keys) >= 0
    return Append(start, is_known, True) if is_known.sum() == len(known.keys) else None


def _hash_rows(graph: Graph, start: int) -> UInt64Array | None:
    """Return a key of each row from `start` that outlasts a reread, or None for too many rows."""
    if graph.snapshot_row_count - start > MAX_GROWING_ROW_COUNT:
        return None
    names = (*ALL_COLUMNS, *ROUTING_COLUMNS)
    rows = graph.slice_transfers(start, graph.snapshot_row_count, names)
    code_keys = np.array([hash(each) for each in graph.bank_codes], np.int64)
    keys = mix_codes(graph.node_keys[rows.src]) + graph.node_keys[rows.dst]
    for name in names:
        if (column := getattr(rows, name)) is not None:
            column = code_keys[column] if name in ("src_bank", "dst_bank") else column
            keys = mix_codes(keys) + column.view(f"u{column.itemsize}")
    return mix_codes(keys)

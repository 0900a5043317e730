"""A repair overlay applied to a snapshot."""

from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.index.adjacency import Adjacency, Segment
from fedspectra.graph.index.content_sample import get_hash_cache
from fedspectra.graph.index.newest import compute_max_times
from fedspectra.graph.index.node_set import list_distinct_nodes
from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.index.row_index import build_row_index
from fedspectra.graph.storage.snapshot import ENDPOINT_COLUMNS, PARTNER_COLUMNS, LoadedSnapshot
from fedspectra.graph.transfers import Direction, Overlay
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.protocol.errors import InputError

_CHUNK_ROW_COUNT = 1 << 24
_MAX_ROWS_PER_NODE = 0.1
"""With more removed rows, their nodes have most of the index, and all of it is read."""


class AppliedOverlay:
    """An overlay in canonical form: distinct ascending removed rows, and every column added.

    It may share the arrays of the `Overlay`, which must not be modified afterwards.
    """

    def __init__(self, snapshot: LoadedSnapshot, overlay: Overlay) -> None:
        self._snapshot = snapshot
        row_count = snapshot.layout.transfers.row_count
        _check_range("removed_rows", overlay.removed_rows, row_count)
        rows = np.require(overlay.removed_rows, np.uint32, ["C", "W"])
        if not np.all(rows[1:] > rows[:-1]):
            rows = np.sort(rows)
            rows = np.concatenate((rows[:1], rows[1:][rows[1:] != rows[:-1]]))
        self.removed_rows = rows
        keys = (
            np.empty(0, np.uint64) if overlay.added_node_keys is None else overlay.added_node_keys
        )
        self.added_node_keys = keys = np.require(keys, np.uint64, ["C", "W"])
        self.added_nodes = NodeTable(keys)
        self.node_keys = snapshot.node_keys
        if len(keys):
            if self.added_nodes.node_count < len(keys) or snapshot.find_nodes(keys).max() >= 0:
                raise InputError(
                    "overlay: added_node_keys must be distinct and new to the snapshot."
                )
            self.node_keys = np.concatenate((snapshot.node_keys, keys))
        self.added_count = 0 if overlay.added is None else len(overlay.added.src)
        self.added_columns: dict[str, NDArray[Any]] = {}
        for name, column in snapshot.columns.items():
            values = getattr(overlay.added, name, None)
            if values is None:
                values = np.full(self.added_count, np.nan if column.dtype.kind == "f" else 0)
            if name in ENDPOINT_COLUMNS.values():
                _check_range(f"added.{name}", values, len(self.node_keys))
            self.added_columns[name] = np.require(values, column.dtype, ["C", "W"])

    def compute_version(self) -> str:
        header = np.array([len(self.removed_rows), self.added_count])
        arrays = (header, self.removed_rows, self.added_node_keys, *self.added_columns.values())
        return self._snapshot.layout.compute_version(values.data for values in arrays)

    def build_adjacency(self, direction: Direction) -> Adjacency:
        adjacency = self._snapshot.build_adjacency(direction)
        node_count = len(self.node_keys)
        name = ENDPOINT_COLUMNS[direction]
        column = self._snapshot.columns[name]
        if len(self.removed_rows):
            adjacency = adjacency.hide_rows(self._is_hidden, self._find_nodes(column), node_count)
        if self.added_count:
            times = self.added_columns.get("timestamp")
            segment = Segment(
                len(column),
                build_row_index(self.added_columns[name], node_count),
                self.added_columns[PARTNER_COLUMNS[direction]],
                get_hash_cache(object(), self.added_count),
                self.added_columns.get("amount"),
                times,
                None if times is None else compute_max_times(times),
            )
            adjacency = adjacency.append_segment(segment)
        return adjacency

    @cached_property
    def _is_hidden(self) -> NDArray[np.uint32]:
        """A bit for each row."""
        row_count = self._snapshot.layout.transfers.row_count
        words = np.zeros(row_count // 32 + 1, np.uint32)

        def set_bits(start: int, stop: int) -> None:
            first, last = self.removed_rows.searchsorted(np.array([start, stop], np.uint32))
            _set_bits(self.removed_rows[first:last], words)

        run_in_parallel(set_bits, row_count, chunk_size=_CHUNK_ROW_COUNT)
        return words

    def _find_nodes(self, endpoints: NDArray[np.uint32]) -> NDArray[np.uint32] | range:
        """Return at least the nodes that are among `endpoints` at a removed row."""
        node_count = len(self.node_keys)
        if len(self.removed_rows) > _MAX_ROWS_PER_NODE * node_count:
            return range(node_count)
        return list_distinct_nodes([gather_values(endpoints, self.removed_rows)], node_count)


def find_changed_rows(
    overlay: AppliedOverlay | None, earlier: AppliedOverlay | None, expired_count: int
) -> NDArray[np.uint32]:
    """Return the rows that only one of `overlay` and `earlier` hides.

    The first `expired_count` rows of the snapshot of `earlier` are not in that of `overlay`.
    """
    rows, earlier_rows = (
        each.removed_rows if each else np.empty(0, np.uint32) for each in (overlay, earlier)
    )
    first = earlier_rows.searchsorted(np.uint32(expired_count))
    earlier_rows = earlier_rows[first:] - np.uint32(expired_count)
    if np.array_equal(earlier_rows, rows[: len(earlier_rows)]):
        return rows[len(earlier_rows) :]
    return np.setxor1d(earlier_rows, rows, assume_unique=True)


@compile_kernel
def _set_bits(rows: NDArray[np.uint32], words: NDArray[np.uint32]) -> None:
    for row in rows:
        words[row >> 5] |= 1 << (row & 31)


def _check_range(name: str, values: NDArray[Any], limit: int) -> None:
    if len(values) and not 0 <= values.min() <= values.max() < limit:
        raise InputError(
            f"overlay: {name} ranges from {values.min()} to {values.max()}, outside "
            f"[0, {limit}). Apply the overlay to the snapshot that it was computed for."
        )

"""The rows of each node in one direction, across a snapshot's segments and its overlay.

A node's rows form one ascending list, however they are stored. Gathering and sampling choose
positions in that list, so their results do not depend on the history of appends and compactions.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.index.row_index import RowIndex
from fedspectra.graph.index.selection import (
    SegmentTable,
    Words,
    count_earlier_rows,
    find_ranges,
    select_rows,
    write_degrees,
)


@dataclass(frozen=True)
class Segment:
    """An index whose row 0 is the graph's `first_row`, which is negative after an expiry."""

    first_row: int
    index: RowIndex


class Adjacency:
    """Selects rows from `segments`. It keeps alive the arrays whose addresses the kernels use."""

    def __init__(self, segments: Sequence[Segment], removal: RowIndex | None = None) -> None:
        self.segments = tuple(segments)
        self._removal = removal
        self._table = _create_table(segments)
        self._removal_table = _create_table([] if removal is None else [Segment(0, removal)])

    def hide_rows(self, rows: Words, endpoints: Words, index: RowIndex) -> "Adjacency":
        """Return these segments without the ascending `rows`. `index` indexes their `endpoints`."""
        table = _create_table([Segment(0, index)])
        kept_counts = np.empty(len(rows), np.uint32)

        def count_kept_rows(start: int, stop: int) -> None:
            positions = index.rows[start:stop]
            nodes = endpoints[positions]
            removed_counts = np.arange(start, stop) - find_ranges(nodes, table)[0, :, 0]
            row_counts = count_earlier_rows(nodes, rows[positions], self._table)
            kept_counts[start:stop] = row_counts - removed_counts

        run_in_parallel(count_kept_rows, len(rows))
        return Adjacency(self.segments, replace(index, rows=kept_counts))

    def count_degrees(self, node_count: int) -> Words:
        degrees = np.empty(node_count, np.uint32)
        tables = (self._table, self._removal_table)
        run_in_parallel(write_degrees, node_count, *tables, degrees, chunk_size=1 << 18)
        return degrees

    def select_rows(
        self, nodes: Words, fanout: int, seed: int, node_keys: NDArray[np.uint64]
    ) -> tuple[NDArray[np.int64], Words, Words]:
        """Return offsets, at most `fanout` ascending rows per node, and the node of each row."""
        tables = (self._table, self._removal_table)
        return select_rows(nodes, *tables, int(fanout), np.uint64(int(seed) % 2**64), node_keys)


def _create_table(segments: Sequence[Segment]) -> SegmentTable:
    arrays = [
        (0, 0) if array is None else (array.ctypes.data, len(array))
        for segment in segments
        for array in (segment.index.nodes, segment.index.offsets, segment.index.rows)
    ]
    first_rows = np.array([segment.first_row for segment in segments], np.int64)
    return SegmentTable(np.array(arrays, np.int64).reshape(-1, 3, 2), first_rows)

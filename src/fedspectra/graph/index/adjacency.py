"""The rows of each node in one direction, across a snapshot's segments and its overlay.

A node's rows form one ascending list, however they are stored. Gathering and `select_rows` choose
positions in that list, so their results do not depend on the history of appends and compactions.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Float64Array, UInt32Array
from fedspectra.graph.index.content_sample import AdjacencyTables, create_sample_cache
from fedspectra.graph.index.node_set import NodeSet, list_distinct_nodes
from fedspectra.graph.index.row_index import RowIndex
from fedspectra.graph.index.scans import copy_rows, count_kept_rows, update_entries
from fedspectra.graph.index.selection import (
    ARRAY_COUNT,
    SegmentTable,
    find_positions,
    find_ranges,
    select_rows,
    sum_ranges,
    write_degrees,
)
from fedspectra.kernels.gather import concatenate_words
from fedspectra.kernels.threads import is_parallel, run_in_parallel

_CHUNK_NODE_COUNT = 1 << 13
_MAX_SPARSE_SHARE = 1 / 16
"""Up to this share of the nodes, the index of hidden rows lists them in place of all nodes."""


@dataclass(frozen=True)
class Segment:
    """An index whose row 0 is the graph's `first_row`, which is negative after an expiry."""

    first_row: int
    index: RowIndex
    partners: UInt32Array | None = None
    """The other endpoint of the index's rows. It and the next arrays serve `sample_by_content`."""
    hash_cache: UInt32Array | None = None
    """From `get_hash_cache`."""
    amounts: Float32Array | None = None
    """None if the graph has no such column, like `times`."""
    times: Float64Array | None = None
    max_times: Float64Array | None = None
    """`compute_max_times(times)`."""


class Adjacency:
    """Selects rows from `segments`. It keeps alive the arrays whose addresses the kernels use."""

    def __init__(self, segments: Sequence[Segment], removal: RowIndex | None = None) -> None:
        self.segments = tuple(segments)
        self._removal = removal
        self._table = _create_table(segments)
        self._removal_table = _create_table([] if removal is None else [Segment(0, removal)])
        self._tables = self.create_tables()

    def get_tables(self) -> AdjacencyTables:
        """Return the tables whose cache has the samples without a cutoff."""
        return self._tables

    def create_tables(self) -> AdjacencyTables:
        """Return tables with an empty cache of samples."""
        cache = create_sample_cache(sum(len(each.index.rows) for each in self.segments))
        return AdjacencyTables(self._table, self._removal_table, cache)

    def hide_rows(
        self, is_hidden: UInt32Array, nodes: UInt32Array | range, node_count: int
    ) -> "Adjacency":
        """Return these segments without the rows that have a bit in `is_hidden`.

        The index of the ascending `nodes` is read once, in order, and only the bits are read at
        random. Every other node has no hidden row.
        """
        is_sparse = len(nodes) <= _MAX_SPARSE_SHARE * node_count
        offsets = np.zeros((len(nodes) if is_sparse else node_count) + 1, np.uint32)

        def scan_nodes(start: int, stop: int) -> UInt32Array:
            chunk = nodes[start:stop]
            if isinstance(chunk, range):
                chunk = np.arange(chunk.start, chunk.stop, dtype=np.uint32)
            hidden_counts, kept_counts = count_kept_rows(*self.copy_rows(chunk), is_hidden)
            offsets[1:][slice(start, stop) if is_sparse else chunk] = hidden_counts
            return kept_counts

        kept_counts = run_in_parallel(scan_nodes, len(nodes), chunk_size=_CHUNK_NODE_COUNT)
        np.cumsum(offsets, out=offsets)
        indexed = np.asarray(nodes, np.uint32) if is_sparse else None
        return Adjacency(self.segments, RowIndex(indexed, offsets, concatenate_words(kept_counts)))

    def toggle_rows(
        self,
        earlier: "Adjacency",
        expired_nodes: UInt32Array,
        toggled: tuple[UInt32Array, UInt32Array],
        node_count: int,
    ) -> "Adjacency":
        """Return these segments without the hidden rows of `earlier`, after a change.

        `expired_nodes` has the node of each row that has expired since. `toggled` are the nodes and
        the rows that only one of the two hides. No other row of a hub is read.
        """
        nodes, rows = toggled
        old = earlier._removal or RowIndex(nodes[:0], np.zeros(1, np.uint32), rows[:0])
        changed = list_distinct_nodes((expired_nodes, nodes), node_count)
        members, old_offsets = _extend_index(old, changed, node_count)
        indices = members.find_indices(nodes).astype(np.int64)

        def locate_chunk(start: int, stop: int) -> NDArray[np.int64]:
            positions = find_positions(nodes[start:stop], rows[start:stop], self._table)
            return indices[start:stop] << 32 | positions

        toggles = np.concatenate(run_in_parallel(locate_chunk, len(rows) or 1, chunk_size=1 << 13))
        changes = members.find_indices(changed), members.find_indices(np.sort(expired_nodes))
        offsets = np.empty(len(members) + 1, np.uint32)
        entries = update_entries(old_offsets, old.rows, *changes, np.sort(toggles), offsets)
        if len(members) == node_count:
            return Adjacency(self.segments, RowIndex(None, offsets, entries))
        is_used = offsets[1:] > offsets[:-1]
        indexed = members.list_nodes(0, len(members))[is_used]
        offsets = offsets[np.append(True, is_used)]
        return Adjacency(self.segments, RowIndex(indexed, offsets, entries))

    def append_segment(self, segment: Segment) -> "Adjacency":
        """Return these rows followed by those of `segment`, none of which is hidden."""
        return Adjacency([*self.segments, segment], self._removal)

    def copy_rows(self, nodes: UInt32Array) -> tuple[NDArray[np.int64], UInt32Array]:
        """Return offsets and all ascending rows of each node, including the hidden ones."""
        return copy_rows(nodes, self._table)

    def count_degrees(self, node_count: int) -> UInt32Array:
        degrees = np.empty(node_count, np.uint32)
        tables = (self._table, self._removal_table)
        run_in_parallel(write_degrees, node_count, *tables, degrees, chunk_size=1 << 18)
        return degrees

    def count_rows(self, nodes: UInt32Array) -> NDArray[np.int64]:
        """Return the degree of each of `nodes`."""
        return sum_ranges(
            *(find_ranges(nodes, each) for each in (self._table, self._removal_table))
        )

    def update_degrees(
        self, earlier: UInt32Array, nodes: UInt32Array, node_count: int
    ) -> UInt32Array:
        """Return `count_degrees`, from `earlier` ones that differ only at `nodes`."""
        if len(nodes) == 0 and len(earlier) == node_count:
            return earlier
        degrees = np.zeros(node_count, np.uint32)

        def copy_chunk(start: int, stop: int) -> None:
            degrees[start:stop] = earlier[start:stop]

        def count_chunk(start: int, stop: int) -> None:
            degrees[nodes[start:stop]] = self.count_rows(nodes[start:stop])

        run_in_parallel(copy_chunk, len(earlier), chunk_size=1 << 21)
        run_in_parallel(count_chunk, len(nodes), chunk_size=4 * _CHUNK_NODE_COUNT)
        return degrees

    def select_rows(
        self, nodes: UInt32Array, fanout: int, seed: int, node_keys: NDArray[np.uint64]
    ) -> tuple[NDArray[np.int64], UInt32Array, UInt32Array]:
        """Return offsets, at most `fanout` ascending rows per node, and the node of each row."""
        tables = (self._table, self._removal_table)
        arguments = (*tables, int(fanout), np.uint64(int(seed) % 2**64), node_keys)
        if len(nodes) <= _CHUNK_NODE_COUNT or is_parallel():
            return select_rows(nodes, *arguments)
        chunks = run_in_parallel(
            lambda start, stop: select_rows(nodes[start:stop], *arguments),
            len(nodes),
            chunk_size=_CHUNK_NODE_COUNT // 2,
        )
        offsets, rows, owners = zip(*chunks, strict=True)
        counts = np.concatenate([[0], *map(np.diff, offsets)])
        return counts.cumsum(), np.concatenate(rows), np.concatenate(owners)


def _extend_index(
    index: RowIndex, nodes: UInt32Array, node_count: int
) -> tuple[NodeSet, UInt32Array]:
    """Return a superset of `nodes` and those of `index`, and the offsets of its leading members."""
    if index.nodes is None:
        return NodeSet.from_count(node_count), index.offsets
    members = NodeSet.from_arrays((index.nodes, nodes), node_count)
    if len(members) > _MAX_SPARSE_SHARE * node_count:
        members = NodeSet.from_count(node_count)
    offsets = np.zeros(len(members) + 1, np.uint32)
    offsets[1:][members.find_indices(index.nodes)] = np.diff(index.offsets)
    return members, np.cumsum(offsets, out=offsets)


def _create_table(segments: Sequence[Segment]) -> SegmentTable:
    arrays = [
        (0, 0) if array is None else (array.ctypes.data, array.nbytes // 4)
        for each in segments
        for array in (
            each.index.nodes,
            each.index.offsets,
            each.index.rows,
            each.partners,
            each.amounts,
            each.times,
            each.max_times,
            each.hash_cache,
        )
    ]
    first_rows = np.array([segment.first_row for segment in segments], np.int64)
    return SegmentTable(np.array(arrays, np.int64).reshape(-1, ARRAY_COUNT, 2), first_rows)

"""Kernels that read all rows of many nodes, with few mispredicted branches per node."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array, UInt32Array
from fedspectra.graph.index.selection import ROWS, SegmentTable, find_ranges
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.memory import prefetch, view_words

_PREFETCH_DISTANCE = 96
_PREFETCH_NODE_COUNT = 16


@compile_kernel
def copy_rows(nodes: UInt32Array, segments: SegmentTable) -> tuple[NDArray[np.int64], UInt32Array]:
    """Return offsets, and the ascending rows of each of `nodes`."""
    ranges, offsets = find_ranges(nodes, segments), np.zeros(len(nodes) + 1, np.int64)
    for index in range(len(nodes)):
        offsets[index + 1] = offsets[index]
        for segment in range(len(ranges)):
            offsets[index + 1] += ranges[segment, index, 1] - ranges[segment, index, 0]
    rows, cursors = np.empty(offsets[-1], np.uint32), offsets.copy()
    for segment in range(len(ranges)):
        stored = view_words(segments.arrays[segment, ROWS])
        first_row, index = np.uint32(segments.first_rows[segment]), 0
        while index < len(nodes):
            prefetch(stored, ranges[segment, min(index + _PREFETCH_NODE_COUNT, len(nodes) - 1), 0])
            source, target = ranges[segment, index, 0], cursors[index]
            stop = source
            # One copy serves the nodes that are adjacent both in the segment and in the result.
            while (
                index < len(nodes)
                and ranges[segment, index, 0] == stop
                and cursors[index] == target + stop - source
            ):
                cursors[index] += ranges[segment, index, 1] - stop
                stop, index = ranges[segment, index, 1], index + 1
            run, copy = stored[source:stop], rows[target:]
            for position in range(len(run)):
                copy[position] = run[position] + first_row
    return offsets, rows


@compile_kernel
def count_kept_rows(
    offsets: NDArray[np.int64], rows: UInt32Array, is_hidden: UInt32Array
) -> tuple[UInt32Array, UInt32Array]:
    """Return each node's number of `rows` with a bit in `is_hidden`, and its kept rows before each.

    It overwrites `rows`.
    """
    kept_totals, count = np.empty(len(rows) + 1, np.uint32), np.uint64(0)
    for index in range(len(rows)):
        prefetch(is_hidden, rows[np.uint64(min(index + _PREFETCH_DISTANCE, len(rows) - 1))] >> 5)
        row = rows[index]
        # Without a branch: only a hidden row advances `count`.
        kept_totals[count] = np.uint64(index) - count
        count += np.uint64(is_hidden[row >> np.uint32(5)] >> (row & 31) & 1)
        rows[index] = count
    # A node's first hidden row gets the kept rows of earlier nodes. A running maximum spreads them.
    hidden_counts = np.empty(len(offsets) - 1, np.uint32)
    kept_counts, first = np.zeros(np.int64(count) + 1, np.uint32), np.uint32(0)
    for node in range(len(hidden_counts)):
        stop = rows[offsets[node + 1] - 1] if offsets[node + 1] else np.uint32(0)
        kept_counts[first], hidden_counts[node] = offsets[node] - first, stop - first
        first = stop
    base = np.uint32(0)
    for index in range(np.int64(count)):
        base = max(base, kept_counts[index])
        kept_counts[index] = kept_totals[index] - base
    return hidden_counts, kept_counts[:-1]


@compile_kernel
def update_entries(
    old_offsets: UInt32Array,
    old_entries: UInt32Array,
    nodes: UInt32Array,
    expired_nodes: UInt32Array,
    toggles: Int64Array,
    offsets: UInt32Array,
) -> UInt32Array:
    """Return the entries of a dense index of hidden rows after a change, and fill its `offsets`.

    Args:
        nodes: The distinct nodes of the next two arguments. All three ascend.
        expired_nodes: The node of each expired row.
        toggles: `node << 32 | position` of each row that has become hidden or visible.
    """
    entries = np.empty(len(old_entries) + len(toggles), np.uint32)
    end = first = expired = toggle = 0
    old_node_count = len(old_offsets) - 1
    for index in range(len(nodes) + 1):
        # The unchanged nodes `first:node` move as one block.
        node = int(np.int64(nodes[index])) if index < len(nodes) else len(offsets) - 1
        bounds = old_offsets[min(first, old_node_count) : min(node, old_node_count) + 1]
        _copy_words(bounds, np.uint32(end - np.int64(bounds[0])), offsets[first:])
        end += _copy_words(old_entries[bounds[0] : bounds[-1]], np.uint32(0), entries[end:])
        offsets[first + len(bounds) : node + 1] = end
        first, start, first_expired = node + 1, end, expired
        while expired < len(expired_nodes) and expired_nodes[expired] == node:
            expired += 1
        old = old_entries[bounds[-1] : old_offsets[min(node + 1, old_node_count)]]
        for rank in range(len(old) + 1):
            # A node's i-th hidden row has the position `entry + i`. The last step adds no row.
            position = (
                old[rank] + rank - (expired - first_expired) if rank < len(old) else 2**32 - 1
            )
            is_hidden = position >= 0 and rank < len(old)
            while toggle < len(toggles) and toggles[toggle] <= (node << 32) + position:
                if toggles[toggle] == (node << 32) + position:
                    is_hidden = False
                else:
                    entries[end], end = (toggles[toggle] & 0xFFFFFFFF) - (end - start), end + 1
                toggle += 1
            if is_hidden:
                entries[end], end = position - (end - start), end + 1
    return entries[:end]


@compile_inline_kernel
def _copy_words(source: UInt32Array, increment: np.uint32, target: UInt32Array) -> int:
    """Write `source + increment` to the start of `target`, and return the length of `source`."""
    for index in range(len(source)):
        target[index] = source[index] + increment
    return len(source)

"""Kernels that read all rows of many nodes, with few mispredicted branches per node."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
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
def replace_entries(
    old_offsets: UInt32Array,
    old_entries: UInt32Array,
    nodes: UInt32Array,
    new_entries: UInt32Array,
    offsets: UInt32Array,
) -> UInt32Array:
    """Return the entries of a dense index in which the ascending `nodes` get `new_entries`.

    `offsets[1 + node]` has the entry count of each of `nodes`, and becomes the result's offsets.
    """
    entries = np.empty(len(old_entries) + len(new_entries), np.uint32)
    end = new_start = first = 0
    old_node_count = len(old_offsets) - 1
    for index in range(len(nodes) + 1):
        # The unchanged nodes `first:last` move as one block.
        last = int(np.int64(nodes[index])) if index < len(nodes) else len(offsets) - 1
        bounds = old_offsets[min(first, old_node_count) : min(last, old_node_count) + 1]
        _copy_words(bounds, np.uint32(end - np.int64(bounds[0])), offsets[first:])
        end += _copy_words(old_entries[bounds[0] : bounds[-1]], np.uint32(0), entries[end:])
        offsets[first + len(bounds) : last + 1] = end
        if index < len(nodes):
            replacement = new_entries[new_start : new_start + offsets[last + 1]]
            end += _copy_words(replacement, np.uint32(0), entries[end:])
            new_start, first = new_start + len(replacement), last + 1
    return entries[:end]


@compile_inline_kernel
def _copy_words(source: UInt32Array, increment: np.uint32, target: UInt32Array) -> int:
    """Write `source + increment` to the start of `target`, and return the length of `source`."""
    for index in range(len(source)):
        target[index] = source[index] + increment
    return len(source)

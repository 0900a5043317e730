"""The kernel that gathers or samples the rows of a batch of nodes.

It is one call per batch whatever the number of segments. Every kernel call hands the GIL over
twice, and with 8 threads that cost more than the work itself (journal/graph-kernels.md).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.memory import PREFETCH_DISTANCE, prefetch_far, view_words

NO_FANOUT = 2**32
NODES, OFFSETS, ROWS, PARTNERS, AMOUNTS, TIMES, MAX_TIMES, HASH_CACHE = range(ARRAY_COUNT := 8)
"""The arrays of a `Segment`, in a `SegmentTable`."""
_SEARCH_BLOCK_SIZE = 128
_MIN_INT32, _MAX_INT32 = -(2**31), 2**31 - 1


class SegmentTable(NamedTuple):
    """Row indexes by address, because a tuple's length would be part of the kernel's type."""

    arrays: NDArray[np.int64]
    """[segment, array, (address, length in 32-bit words)]. An array that is None is empty."""
    first_rows: NDArray[np.int64]


@compile_kernel
def select_rows(
    nodes: UInt32Array,
    segments: SegmentTable,
    removal: SegmentTable,
    fanout: int,
    seed: np.uint64,
    node_keys: NDArray[np.uint64],
) -> tuple[NDArray[np.int64], UInt32Array, UInt32Array]:
    """Return offsets, at most `fanout` ascending rows per node, and the node of each row.

    `removal` has no segment or one. In place of a removed row it holds the number of the node's
    kept rows before that row.
    """
    for node in nodes:
        if node >= len(node_keys):
            raise IndexError("nodes has an index outside [0, node_count)")
    ranges, removed_ranges = find_ranges(nodes, segments), find_ranges(nodes, removal)
    degrees = sum_ranges(ranges, removed_ranges)
    offsets = np.empty(len(nodes) + 1, np.int64)
    offsets[0] = 0
    for index in range(len(nodes)):
        offsets[index + 1] = offsets[index] + min(degrees[index], fanout)

    # An entry holds a position among the node's kept rows, then among all its rows, then the row.
    entries = np.empty(offsets[-1], np.uint32)
    owners = np.empty(offsets[-1], np.uint32)
    chosen = np.empty(min(fanout, offsets[-1]) * (fanout != NO_FANOUT) + simd.LANE_COUNT, np.int32)
    for index in range(len(nodes)):
        first, count = offsets[index], offsets[index + 1] - offsets[index]
        is_sampled = count < degrees[index]
        if is_sampled:
            _sample_positions(
                degrees[index], node_keys[nodes[index]] ^ mix_bits(seed), count, chosen
            )
        for block in range(0, count, simd.LANE_COUNT):
            positions = simd.get_lane_indices() + block
            if is_sampled:
                positions = simd.load(chosen, block) - _MIN_INT32
            simd.store(entries, first + block, positions, count - block)
            simd.store(owners, first + block, nodes[index], count - block)
    convert_positions(offsets, ranges, removed_ranges, segments, removal, entries)
    return offsets, entries, owners


@compile_kernel
def convert_positions(
    offsets: NDArray[np.int64],
    ranges: NDArray[np.int64],
    removed_ranges: NDArray[np.int64],
    segments: SegmentTable,
    removal: SegmentTable,
    entries: UInt32Array,
) -> None:
    """Replace each node's ascending positions among its kept rows in `entries` by those rows."""
    if len(removed_ranges):
        _skip_removed(offsets, removed_ranges[0], view_words(removal.arrays[0, ROWS]), entries)
    _resolve_positions(offsets, ranges, segments, entries)


@compile_kernel
def write_degrees(
    start: int, stop: int, segments: SegmentTable, removal: SegmentTable, degrees: UInt32Array
) -> None:
    """Write the number of kept rows of the nodes `start:stop` to `degrees`."""
    degrees[start:stop] = 0
    for sign, table in ((1, segments), (-1, removal)):
        for segment in range(len(table.first_rows)):
            nodes, offsets = (
                view_words(table.arrays[segment, NODES]),
                view_words(table.arrays[segment, OFFSETS]),
            )
            rows, expired_count = (
                view_words(table.arrays[segment, ROWS]),
                -table.first_rows[segment],
            )
            count = np.int64(len(offsets) - 1)
            first, last = np.minimum(start, count), np.minimum(stop, count)
            if len(nodes):
                first = _search_sorted(nodes, np.int64(0), count, np.int64(start))
                last = _search_sorted(nodes, first, count, np.int64(stop))
            for position in range(np.uint32(first), np.uint32(last)):
                low, high = np.int64(offsets[position]), np.int64(offsets[position + 1])
                if expired_count > 0:
                    low = _search_sorted(rows, low, high, expired_count)
                degrees[nodes[position] if len(nodes) else position] += sign * (high - low)


@compile_kernel
def find_ranges(nodes: UInt32Array, segments: SegmentTable) -> NDArray[np.int64]:
    """Return [segment, node, (start, stop)]: where each node's unexpired rows are.

    A segment's ranges are disjoint and ascend with the node, also the empty ones of absent nodes.
    """
    ranges = np.empty((len(segments.first_rows), len(nodes), 2), np.int64)
    for segment in range(len(ranges)):
        indexed_nodes = view_words(segments.arrays[segment, NODES])
        offsets = view_words(segments.arrays[segment, OFFSETS])
        rows = view_words(segments.arrays[segment, ROWS])
        count, expired_count = np.int64(len(offsets) - 1), -segments.first_rows[segment]
        positions = _search_nodes(indexed_nodes, nodes) if len(indexed_nodes) else nodes
        for index, node in enumerate(nodes):
            prefetch_far(offsets, positions[min(index + PREFETCH_DISTANCE, len(nodes) - 1)])
            position = min(np.int64(positions[index]), count)
            is_after, is_present = False, node < count
            if len(indexed_nodes):
                is_after = node > indexed_nodes[position]
                is_present = node == indexed_nodes[position]
            ranges[segment, index, 0] = offsets[position + is_after]
            ranges[segment, index, 1] = offsets[position + is_after + is_present]
        for index in range(len(nodes) if expired_count > 0 else 0):
            prefetch_far(rows, ranges[segment, min(index + PREFETCH_DISTANCE, len(nodes) - 1), 0])
            start, stop = ranges[segment, index, 0], ranges[segment, index, 1]
            ranges[segment, index, 0] = _search_sorted(rows, start, stop, expired_count)
    return ranges


@compile_kernel
def _search_nodes(indexed_nodes: UInt32Array, nodes: UInt32Array) -> UInt32Array:
    """Return for each of `nodes` the last position whose value is not greater, or 0.

    The searches of a block advance together and without a branch, so their loads overlap.
    """
    positions = np.zeros(len(nodes) + simd.LANE_COUNT, np.uint32)
    values = np.zeros(_SEARCH_BLOCK_SIZE, np.uint32)
    for start in range(0, len(nodes), _SEARCH_BLOCK_SIZE):
        block, found = nodes[start : start + _SEARCH_BLOCK_SIZE], positions[start:]
        size = len(indexed_nodes)
        while size > 1:
            half = size >> 1
            upper_nodes = indexed_nodes[half:]
            for index in range(len(block)):
                values[index] = upper_nodes[found[index]]
            for index in range(0, len(block), simd.LANE_COUNT):
                is_upper = simd.load(values, index) <= simd.load(block, index, len(block) - index)
                simd.store(found, index, simd.load(found, index) + simd.where(is_upper, half, 0))
            size -= half
    return positions[: len(nodes)]


@compile_kernel
def find_positions(
    nodes: UInt32Array, rows: UInt32Array, segments: SegmentTable
) -> NDArray[np.int64]:
    """Return the position of each of `rows` among all unexpired rows of its node in `nodes`."""
    ranges, positions = find_ranges(nodes, segments), np.zeros(len(nodes), np.int64)
    for segment in range(len(ranges)):
        stored, first_row = view_words(segments.arrays[segment, ROWS]), segments.first_rows[segment]
        for index, row in enumerate(rows):
            start, stop = ranges[segment, index, 0], ranges[segment, index, 1]
            if row - first_row < len(stored):
                stop = _search_sorted(stored, start, stop, row - first_row)
            positions[index] += stop - start
    return positions


@compile_kernel
def sum_ranges(ranges: NDArray[np.int64], removed_ranges: NDArray[np.int64]) -> NDArray[np.int64]:
    degrees = np.zeros(ranges.shape[1], np.int64)
    for sign, table in ((1, ranges), (-1, removed_ranges)):
        for segment in range(len(table)):
            for index in range(len(degrees)):
                degrees[index] += sign * (table[segment, index, 1] - table[segment, index, 0])
    return degrees


@compile_kernel
def _search_sorted(values: UInt32Array, low: np.int64, high: np.int64, limit: np.int64) -> np.int64:
    """Return the first position in `low:high` whose value is at least `limit`, or `high`."""
    if low < high and values[low] >= limit:
        return low
    while low < high:
        middle = (low + high) >> 1
        if values[middle] < limit:
            low = middle + 1
        else:
            high = middle
    return low


@compile_inline_kernel
def _sample_positions(degree: int, state: np.uint64, size: int, chosen: NDArray[np.int32]) -> None:
    """Write an ascending uniform sample of `range(degree)` to `chosen` (Floyd's algorithm).

    `_MIN_INT32` is added to each position, because vectors compare as signed.
    """
    for block in range(0, size, simd.LANE_COUNT):
        simd.store(chosen, block, _MAX_INT32)
    for count in range(size):
        limit = degree - size + count
        state = mix_bits(state)
        candidate = np.int64(((state >> np.uint64(32)) * np.uint64(limit + 1)) >> np.uint64(32))
        matches = 0
        for block in range(0, count, simd.LANE_COUNT):
            matches |= simd.count_true_lanes(simd.load(chosen, block) == candidate + _MIN_INT32)
        inserted, previous = (limit if matches else candidate) + _MIN_INT32, _MIN_INT32
        # Insertion without a branch, which would be mispredicted once per sampled row.
        for block in range(0, count + 1, simd.LANE_COUNT):
            positions = simd.load(chosen, block)
            shifted = simd.maximum(simd.shift_lanes(positions, previous), inserted)
            simd.store(chosen, block, simd.minimum(positions, shifted))
            previous = positions[simd.LANE_COUNT - 1]


@compile_kernel
def _skip_removed(
    offsets: NDArray[np.int64],
    ranges: NDArray[np.int64],
    kept_counts: UInt32Array,
    entries: UInt32Array,
) -> None:
    for index in range(len(ranges)):
        start, stop = ranges[index, 0], ranges[index, 1]
        cursor = start
        for entry in range(offsets[index], offsets[index + 1]):
            cursor = _search_sorted(kept_counts, cursor, stop, np.int64(entries[entry]) + 1)
            entries[entry] += cursor - start


@compile_kernel
def _resolve_positions(
    offsets: NDArray[np.int64],
    ranges: NDArray[np.int64],
    segments: SegmentTable,
    entries: UInt32Array,
) -> None:
    node_count = len(offsets) - 1
    cursors = offsets.copy()
    skipped_counts = np.zeros(node_count, np.int64)
    for segment in range(len(ranges)):
        rows, first_row = view_words(segments.arrays[segment, ROWS]), segments.first_rows[segment]
        for index in range(node_count):
            ahead = min(index + PREFETCH_DISTANCE, node_count - 1)
            prefetch_far(rows, ranges[segment, ahead, 0])
            prefetch_far(rows, ranges[segment, ahead, 1] - 1)
            base = ranges[segment, index, 0] - skipped_counts[index]
            limit = ranges[segment, index, 1] - base
            start = entry = cursors[index]
            stop = offsets[index + 1]
            if start < stop and entries[stop - 1] < limit:
                entry = stop
            while entry < stop and entries[entry] < limit:
                entry += 1
            if entry - start == limit - skipped_counts[index]:  # All of the node's rows here.
                for block in range(start, entry, simd.LANE_COUNT):
                    values = simd.load(
                        rows, ranges[segment, index, 0] + block - start, entry - block
                    )
                    simd.store(entries, block, values + first_row, entry - block)
            else:
                for position in range(start, entry):
                    entries[position] = rows[base + entries[position]] + first_row
            cursors[index], skipped_counts[index] = entry, limit

"""Finds each node's transfers with the latest timestamps, in any order of the rows.

A scan goes backward through a node's rows, and ends where no earlier row of the segment is newer
than those that it has found. So it reads only a few rows if the files are about in time order.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float64Array, Int64Array, UInt32Array
from fedspectra.graph.index.selection import (
    MAX_TIMES,
    ROWS,
    TIMES,
    SegmentTable,
    find_ranges,
)
from fedspectra.kernels.atomics import load_acquire, store_release
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.memory import prefetch_far, view_words
from fedspectra.kernels.threads import run_in_parallel

NEWEST_COUNT = 8
_BLOCK_BITS = 8
_PREFETCH_NODE_COUNT = 32
_MIN_CACHED_SCAN_LENGTH = 512


class Newest(NamedTuple):
    """[node, `NEWEST_COUNT`], newest first. Of equal timestamps, the later row is the newer."""

    positions: Int64Array
    """Among the node's kept rows, or -1 if it has no further dated transfer."""
    times: Float64Array
    """The timestamps, or -inf."""


class ScanCache(NamedTuple):
    """The results of long scans. It takes memory only once it is used. Threads may share it."""

    results: Newest
    is_filled: UInt32Array


def create_scan_cache(row_count: int) -> ScanCache:
    """Return an empty cache for segments that have `row_count` rows in total."""
    shape = (row_count // _MIN_CACHED_SCAN_LENGTH + 1, NEWEST_COUNT)
    return ScanCache(
        Newest(np.empty(shape, np.int64), np.empty(shape)), np.zeros(shape[0], np.uint32)
    )


def compute_max_times(times: Float64Array) -> Float64Array:
    """Return the running maximum of `times` at the end of each block. NaN counts as -inf."""

    def reduce_blocks(start: int, stop: int) -> Float64Array:
        return np.fmax.reduceat(times[start:stop], np.arange(0, stop - start, 1 << _BLOCK_BITS))

    maxima = run_in_parallel(reduce_blocks, len(times), chunk_size=1 << 22)
    return np.asarray(np.fmax.accumulate(np.concatenate([[-np.inf], *maxima]))[1:])


@compile_kernel
def find_newest(
    nodes: UInt32Array, segments: SegmentTable, removal: SegmentTable, cache: ScanCache
) -> Newest:
    """Return the newest kept transfers of `nodes`. `removal` is as in `select_rows`."""
    ranges, removed_ranges = find_ranges(nodes, segments), find_ranges(nodes, removal)
    shape = (len(nodes), NEWEST_COUNT)
    positions, times = np.full(shape, -1, np.int64), np.full(shape, -np.inf)
    kept_counts = view_words(removal.arrays[0, ROWS]) if len(removed_ranges) else nodes[:0]
    for index in range(len(nodes)):
        if index % _PREFETCH_NODE_COUNT == 0:
            _prefetch_last_times(ranges[:, index : index + _PREFETCH_NODE_COUNT], segments)
        # The sum of a node's range starts exceeds that of any lower node by at least the lower
        # node's degree. So two nodes with a scan of `_MIN_CACHED_SCAN_LENGTH` never share a slot.
        end = slot = scanned_count = first_hidden = hidden_count = np.int64(0)
        for segment in range(len(ranges)):
            end += ranges[segment, index, 1] - ranges[segment, index, 0]
            slot += ranges[segment, index, 0]
        slot, is_cached = slot // _MIN_CACHED_SCAN_LENGTH, False
        if len(removed_ranges):
            first_hidden = removed_ranges[0, index, 0]
            hidden_count = removed_ranges[0, index, 1] - first_hidden
        for segment in range(len(ranges) - 1, -1, -1):
            start, stop = ranges[segment, index, 0], ranges[segment, index, 1]
            end -= stop - start
            if start == stop or is_cached or segments.arrays[segment, TIMES, 1] == 0:
                continue
            rows = view_words(segments.arrays[segment, ROWS])
            row_times = view_words(segments.arrays[segment, TIMES]).view(np.float64)
            max_times = view_words(segments.arrays[segment, MAX_TIMES]).view(np.float64)
            for entry in range(stop - 1, start - 1, -1):
                row, oldest_time = rows[entry], times[index, NEWEST_COUNT - 1]
                if max_times[row >> _BLOCK_BITS] <= oldest_time:
                    break
                scanned_count += 1
                if scanned_count == _MIN_CACHED_SCAN_LENGTH and load_acquire(
                    cache.is_filled, (slot,)
                ):
                    is_cached = True
                    break
                if row_times[row] > oldest_time:
                    # The i-th hidden row is at position `kept_counts[first_hidden + i] + i`.
                    position, is_hidden = end + entry - start, False
                    while hidden_count:
                        hidden = kept_counts[first_hidden + hidden_count - 1] + hidden_count - 1
                        if hidden < position:
                            break
                        hidden_count, is_hidden = hidden_count - 1, hidden == position
                    if not is_hidden:
                        kept_position = position - hidden_count
                        insert_newest(positions, times, index, kept_position, row_times[row])
        if scanned_count >= _MIN_CACHED_SCAN_LENGTH:
            results = cache.results
            for rank in range(NEWEST_COUNT):
                if is_cached:
                    positions[index, rank] = results.positions[slot, rank]
                    times[index, rank] = results.times[slot, rank]
                else:
                    results.positions[slot, rank] = positions[index, rank]
                    results.times[slot, rank] = times[index, rank]
            store_release(cache.is_filled, (slot,), np.uint32(1))
    return Newest(positions, times)


@compile_kernel
def _prefetch_last_times(ranges: Int64Array, segments: SegmentTable) -> None:
    """Start loading the timestamps of the last rows of each of `ranges`."""
    for segment in range(len(ranges)):
        rows = view_words(segments.arrays[segment, ROWS])
        time_words = view_words(segments.arrays[segment, TIMES])
        for index in range(ranges.shape[1]):
            prefetch_far(rows, ranges[segment, index, 1] - 1)
        for index in range(ranges.shape[1]):
            start, stop = ranges[segment, index, 0], ranges[segment, index, 1]
            for entry in range(max(start, stop - NEWEST_COUNT - 1), stop):
                prefetch_far(time_words, 2 * np.int64(rows[entry]))


@compile_inline_kernel
def insert_newest(
    positions: Int64Array, times: Float64Array, index: int, position: np.int64, time: float
) -> None:
    """Insert a transfer into row `index` of a `Newest`, after those whose time is not earlier.

    `time` must be later than the row's last one.
    """
    rank = NEWEST_COUNT - 1
    while rank and times[index, rank - 1] < time:
        positions[index, rank], times[index, rank] = (
            positions[index, rank - 1],
            times[index, rank - 1],
        )
        rank -= 1
    positions[index, rank], times[index, rank] = position, time

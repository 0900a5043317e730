"""Applies the rule of `ranking` to the rows of a batch of nodes, and reads few of a hub's rows.

The newest transfers come from a backward scan, which ends where no earlier row of the segment is
as new. For the others, a segment caches each hub's entries with the lowest hashes, and passes that
on to later snapshots. If too many of those are expired, hidden, late or copies, all rows are read.
So the caches never change a result. Of a node without a dated transfer, all amounts are read.
"""

from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np

from fedspectra.arrays import Float32Array, Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.index.newest import TIME_BLOCK_BITS
from fedspectra.graph.index.ranking import (
    COPY_INCREMENT,
    NEWEST_COUNT,
    NO_RANK,
    SAMPLE_SIZE,
    Ranking,
    clear_ranking,
    compute_tie_rank,
    count_newest,
    create_ranking,
    hash_transfer,
    is_newer,
    offer_largest,
    offer_newest,
    offer_other,
)
from fedspectra.graph.index.selection import (
    AMOUNTS,
    HASH_CACHE,
    MAX_TIMES,
    PARTNERS,
    ROWS,
    TIMES,
    SegmentTable,
    convert_positions,
    find_ranges,
    sum_ranges,
)
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.list_cache import create_list_cache, find_list, store_list
from fedspectra.kernels.memory import prefetch, prefetch_far, view_words

_MIN_CACHED_DEGREE = 128
_LISTED_COUNT = 64
"""A segment's list of a hub has this many entries, and then the first entry that was read."""
_CHUNK_SIZE = _MIN_CACHED_DEGREE
_hash_caches = WeakValueDictionary[object, UInt32Array]()


class AdjacencyTables(NamedTuple):
    """An `Adjacency` for kernels. It is valid only while that object exists."""

    segments: SegmentTable
    removal: SegmentTable
    sample_cache: UInt32Array
    """From `create_sample_cache`, for one cutoff."""


class _Chunk(NamedTuple):
    """Up to `_CHUNK_SIZE` entries of a segment's index, and their transfers."""

    entries: UInt32Array
    rows: UInt32Array
    times: Float64Array
    amounts: Float32Array
    hashes: UInt64Array


class _Query(NamedTuple):
    """The node that is being sampled."""

    segments: SegmentTable
    node_keys: UInt64Array
    key: np.uint64
    ranges: Int64Array
    """[segment, (start, stop, position of the entry 0 among the node's unexpired rows)]."""
    kept_counts: UInt32Array
    """For each of its hidden rows, the number of kept ones before that."""
    cutoff: float


def create_sample_cache(row_count: int) -> UInt32Array:
    """Return an empty cache of the hubs' samples, for segments with `row_count` rows in total."""
    return create_list_cache(row_count // _MIN_CACHED_DEGREE + 1, SAMPLE_SIZE)


def get_hash_cache(identity: object, row_count: int) -> UInt32Array:
    """Return the cache of the index with `row_count` rows that has `identity` in all snapshots."""
    if (cache := _hash_caches.get(identity)) is None:
        cache = create_list_cache(row_count // _MIN_CACHED_DEGREE + 1, _LISTED_COUNT + 1)
    return _hash_caches.setdefault(identity, cache)


@compile_kernel
def sample_by_content(
    nodes: UInt32Array, tables: AdjacencyTables, node_keys: UInt64Array, cutoff: float
) -> tuple[Int64Array, UInt32Array]:
    """Return offsets and at most `SAMPLE_SIZE` rows of each of `nodes`, in no particular order.

    A node with more rows gets none that is later than `cutoff`, and `NO_ROW` for each that it then
    lacks. Any other node gets all of its rows, and one that the graph lacks has none.
    """
    segments, removal, cache = tables
    ranges, removed_ranges = find_ranges(nodes, segments), find_ranges(nodes, removal)
    degrees, offsets = sum_ranges(ranges, removed_ranges), np.zeros(len(nodes) + 1, np.int64)
    rows, hubs, hub_count = np.empty(SAMPLE_SIZE * len(nodes), np.uint32), np.empty_like(nodes), 0
    for index in range(len(nodes)):
        for block in range(0, SAMPLE_SIZE, simd.LANE_COUNT):
            simd.store(rows, offsets[index] + block, simd.get_lane_indices() + block)
        offsets[index + 1] = offsets[index] + min(degrees[index], SAMPLE_SIZE)
        hubs[hub_count] = index
        hub_count += degrees[index] > SAMPLE_SIZE
    rows = rows[: offsets[-1]]
    convert_positions(offsets, ranges, removed_ranges, segments, removal, rows)
    if hub_count == 0:
        return offsets, rows

    ranking, listed = create_ranking(SAMPLE_SIZE), create_ranking(_LISTED_COUNT + 1)
    words, own_ranges = np.empty((2, _CHUNK_SIZE), np.uint32), np.empty((len(ranges), 3), np.int64)
    times, hashes = np.empty(_CHUNK_SIZE), np.empty(_CHUNK_SIZE, np.uint64)
    chunk = _Chunk(words[0], words[1], times, np.empty(_CHUNK_SIZE, np.float32), hashes)
    kept_counts = view_words(removal.arrays[0, ROWS]) if len(removed_ranges) else rows[:0]
    for index in hubs[:hub_count]:
        # The sum of a node's range starts exceeds that of any lower node by at least the lower
        # node's degree. So two nodes with `_MIN_CACHED_DEGREE` never share a slot.
        position = start_sum = first_hidden = last_hidden = np.int64(0)
        for segment in range(len(ranges)):
            start, stop = ranges[segment, index, 0], ranges[segment, index, 1]
            own_ranges[segment, 0], own_ranges[segment, 1] = start, stop
            own_ranges[segment, 2] = position - start
            position, start_sum = position + stop - start, start_sum + start
        slot, is_cacheable = start_sum // _MIN_CACHED_DEGREE, position >= _MIN_CACHED_DEGREE
        offset = find_list(cache, slot) if is_cacheable else 0
        if offset:
            for lane in range(SAMPLE_SIZE):
                rows[offsets[index] + lane] = cache[offset + lane]
            continue
        if len(removed_ranges):
            first_hidden, last_hidden = removed_ranges[0, index, 0], removed_ranges[0, index, 1]
        hidden = kept_counts[first_hidden:last_hidden]
        query = _Query(segments, node_keys, node_keys[nodes[index]], own_ranges, hidden, cutoff)
        _rank_transfers(query, ranking, listed, chunk)
        for lane in range(SAMPLE_SIZE):
            rows[offsets[index] + lane] = ranking.rows[lane]
        if is_cacheable:
            store_list(cache, slot, ranking.rows)
    return offsets, rows


@compile_inline_kernel
def _rank_transfers(query: _Query, ranking: Ranking, listed: Ranking, chunk: _Chunk) -> None:
    """Fill `ranking` with the sample of `query`. `listed` and `chunk` are scratch space."""
    clear_ranking(ranking, 0)
    for segment in range(len(query.ranges)):
        _prefetch_short_range(query, segment)
    for segment in range(len(query.ranges) - 1, -1, -1):
        _offer_newest_rows(query, segment, ranking, chunk)
    if count_newest(ranking) == 0:
        for segment in range(len(query.ranges)):
            _offer_largest_rows(query, segment, ranking, chunk)
    newest_count = count_newest(ranking)
    for uses_lists in (True, False):
        clear_ranking(ranking, newest_count)
        limit = NO_RANK  # Every transfer with a lower hash has been offered.
        for segment in range(len(query.ranges)):
            start, stop = query.ranges[segment, 0], query.ranges[segment, 1]
            if uses_lists and stop - start >= _MIN_CACHED_DEGREE:
                _load_list(query, segment, listed, chunk)
                limit = min(limit, _offer_list(query, segment, listed.rows, ranking, chunk))
                continue
            for first in range(start, stop, _CHUNK_SIZE):
                count = _read_range(query, segment, first, min(first + _CHUNK_SIZE, stop), chunk)
                _hash_chunk(query, segment, chunk, count)
                _offer_chunk(query, segment, chunk, count, ranking)
        if ranking.ranks[-1] <= limit:
            return


@compile_inline_kernel
def _prefetch_short_range(query: _Query, segment: int) -> None:
    """Start loading the node's transfers in `segment`, if all of them will be read."""
    start, stop = query.ranges[segment, 0], query.ranges[segment, 1]
    arrays = query.segments.arrays[segment]
    rows, times = view_words(arrays[ROWS]), view_words(arrays[TIMES]).view(np.float64)
    partners, amounts = view_words(arrays[PARTNERS]), view_words(arrays[AMOUNTS])
    for entry in range(start, stop if stop - start < _MIN_CACHED_DEGREE else start):
        prefetch_far(partners, rows[entry])
        prefetch_far(amounts, rows[entry])
        prefetch_far(times, rows[entry])


@compile_inline_kernel
def _offer_newest_rows(query: _Query, segment: int, ranking: Ranking, chunk: _Chunk) -> None:
    start, stop, size = query.ranges[segment, 0], query.ranges[segment, 1], NEWEST_COUNT
    rows = view_words(query.segments.arrays[segment, ROWS])
    max_times = view_words(query.segments.arrays[segment, MAX_TIMES]).view(np.float64)
    while start < stop and len(max_times):
        max_time = max_times[rows[stop - 1] >> TIME_BLOCK_BITS]
        if not is_newer(ranking, NEWEST_COUNT - 1, max_time, np.uint64(0)):
            return
        first, count = max(stop - size, start), 0
        for index in range(_read_range(query, segment, first, stop, chunk)):
            chunk.entries[count], chunk.rows[count] = chunk.entries[index], chunk.rows[index]
            chunk.times[count] = time = chunk.times[index]
            count += ranking.times[-1] <= time <= query.cutoff
        _hash_chunk(query, segment, chunk, count)
        for index in range(count - 1, -1, -1):
            time = chunk.times[index]
            rank = compute_tie_rank(chunk.amounts[index], chunk.hashes[index])
            is_candidate = is_newer(ranking, NEWEST_COUNT - 1, time, rank)
            if is_candidate and not _is_hidden(query, segment, chunk.entries[index]):
                row = chunk.rows[index] + query.segments.first_rows[segment]
                offer_newest(ranking, time, rank, row)
        stop, size = first, min(2 * size, _CHUNK_SIZE)


@compile_inline_kernel
def _offer_largest_rows(query: _Query, segment: int, ranking: Ranking, chunk: _Chunk) -> None:
    start, stop = query.ranges[segment, 0], query.ranges[segment, 1]
    arrays = query.segments.arrays[segment]
    rows, times = view_words(arrays[ROWS]), view_words(arrays[TIMES]).view(np.float64)
    amounts = view_words(arrays[AMOUNTS]).view(np.float32)
    for entry in range(start, stop if len(amounts) else start):
        row = rows[entry]
        if (len(times) and times[row] > query.cutoff) or np.isnan(amounts[row]):
            continue
        is_candidate = compute_tie_rank(amounts[row], np.uint64(0)) < ranking.ranks[0]
        if is_candidate and not _is_hidden(query, segment, np.uint32(entry)):
            _hash_chunk(query, segment, chunk, _read_range(query, segment, entry, entry + 1, chunk))
            first_row = query.segments.first_rows[segment]
            offer_largest(ranking, amounts[row], chunk.hashes[0], row + first_row)


@compile_inline_kernel
def _load_list(query: _Query, segment: int, listed: Ranking, chunk: _Chunk) -> None:
    """Write the node's list in `segment` to `listed.rows`, from the cache or from all its rows."""
    start, stop = query.ranges[segment, 0], query.ranges[segment, 1]
    cache = view_words(query.segments.arrays[segment, HASH_CACHE])
    offset = find_list(cache, stop // _MIN_CACHED_DEGREE)
    # A later snapshot's list lacks the entries that have expired in that.
    if offset and cache[offset + _LISTED_COUNT] <= start:
        for index in range(_LISTED_COUNT):
            listed.rows[index] = cache[offset + index]
        return
    clear_ranking(listed, 0)
    for first in range(start, stop, _CHUNK_SIZE):
        count = _read_range(query, segment, first, min(first + _CHUNK_SIZE, stop), chunk)
        _hash_chunk(query, segment, chunk, count)
        for index in range(count):
            offer_other(listed, 0, chunk.hashes[index], chunk.entries[index], np.uint64(0))
    listed.rows[_LISTED_COUNT] = start
    store_list(cache, stop // _MIN_CACHED_DEGREE, listed.rows)


@compile_inline_kernel
def _offer_list(
    query: _Query, segment: int, entries: UInt32Array, ranking: Ranking, chunk: _Chunk
) -> np.uint64:
    """Offer `entries` until the others cannot enter `ranking`, and return the last one's hash."""
    limit, index = np.uint64(0), 0
    while index < _LISTED_COUNT and limit < ranking.ranks[-1]:
        count, size = 0, NEWEST_COUNT
        for rank in ranking.ranks:
            size += rank == NO_RANK
        while index < _LISTED_COUNT and count < size:
            chunk.entries[count] = entries[index]
            count, index = count + (entries[index] >= query.ranges[segment, 0]), index + 1
        _read_entries(query, segment, chunk, count)
        _hash_chunk(query, segment, chunk, count)
        _offer_chunk(query, segment, chunk, count, ranking)
        limit = chunk.hashes[count - 1] if count else limit
    return limit


@compile_inline_kernel
def _offer_chunk(query: _Query, segment: int, chunk: _Chunk, count: int, ranking: Ranking) -> None:
    newest_count = count_newest(ranking)
    for index in range(count):
        rank, is_late = chunk.hashes[index], chunk.times[index] > query.cutoff
        if rank >= ranking.ranks[-1] or is_late or _is_hidden(query, segment, chunk.entries[index]):
            continue
        row = chunk.rows[index] + query.segments.first_rows[segment]
        offer_other(ranking, newest_count, rank, row, COPY_INCREMENT)


@compile_inline_kernel
def _is_hidden(query: _Query, segment: int, entry: np.uint32) -> bool:
    """The node's i-th hidden row is at the position `kept_counts[i] + i`."""
    position, count = query.ranges[segment, 2] + entry, len(query.kept_counts)
    low, high = np.int64(0), np.int64(count)
    while low < high:
        middle = (low + high) >> 1
        if query.kept_counts[middle] + middle < position:
            low = middle + 1
        else:
            high = middle
    return bool(low < count and query.kept_counts[low] + low == position)


@compile_inline_kernel
def _read_range(query: _Query, segment: int, start: int, stop: int, chunk: _Chunk) -> int:
    """Write the entries `start:stop` to `chunk` with their rows and times. Return their count."""
    for index in range(stop - start):
        chunk.entries[index] = start + index
    _read_entries(query, segment, chunk, stop - start)
    return stop - start


@compile_inline_kernel
def _read_entries(query: _Query, segment: int, chunk: _Chunk, count: int) -> None:
    """Write the rows and times of the first `count` entries of `chunk`."""
    rows = view_words(query.segments.arrays[segment, ROWS])
    times = view_words(query.segments.arrays[segment, TIMES]).view(np.float64)
    for index in range(count):
        chunk.rows[index] = row = rows[chunk.entries[index]]
        chunk.times[index] = times[row] if len(times) else np.nan


@compile_inline_kernel
def _hash_chunk(query: _Query, segment: int, chunk: _Chunk, count: int) -> None:
    """Write the amounts and hashes of `count` rows of `chunk`. Separate loops overlap loads."""
    partners = view_words(query.segments.arrays[segment, PARTNERS])
    amounts = view_words(query.segments.arrays[segment, AMOUNTS]).view(np.float32)
    for index in range(count):
        prefetch(partners, chunk.rows[index])
        prefetch(amounts, chunk.rows[index])
    for index in range(count):
        chunk.hashes[index] = query.node_keys[partners[chunk.rows[index]]]
    for index in range(count):
        amount = amounts[chunk.rows[index]] if len(amounts) else np.float32(np.nan)
        chunk.amounts[index], key = amount, chunk.hashes[index]
        chunk.hashes[index] = hash_transfer(query.key, key, amount, chunk.times[index])

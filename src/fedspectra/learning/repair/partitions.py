"""Compares each row of a graph with all rows of the same key, without a random read of the store.

Blocks of rows are read in order and grouped by bucket, which is a range of keys. Each bucket is
then compared within a core's cache, and each block collects its results. A pass covers as many
buckets as fit the buffer, so memory is bounded and the columns are read a few times. Streamed
rows come from the disk, so they are read once, and their entries are kept for all passes.

Within its bucket a key has 46 bits, so about one row in a billion gets a false match.
"""

import enum
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, prefetch, run_in_parallel
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.row_keys import (
    Indices,
    find_repeated_values,
    find_unique_keys,
    match_later_keys,
)
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.delays import classify_delays
from fedspectra.learning.repair.rows import RowSelection
from fedspectra.signature.grouping import Keys

Results = NDArray[np.uint8]

_BLOCK_BITS = 18
_BLOCK_ROW_COUNT = 1 << _BLOCK_BITS
_INDEX_MASK = _BLOCK_ROW_COUNT - 1
_BUCKET_ROW_COUNT = 60_000
_MIN_BUFFER_WORD_COUNT = 1 << 25
_BUFFER_WORDS_PER_ROW = 0.6
"""Of the largest graph: about the size of the node records, which are never held with it."""
_TASK_BUCKET_COUNT = 16
_RUN_LENGTH = 32
_PREFETCH_DISTANCE = 192
_NO_VALUES = np.empty(0, np.uint64)


class Comparison(enum.IntEnum):
    """What a row's result is."""

    UNIQUE = 0
    """1 if no other row has its key."""
    MATCH = 1
    """1 if it is paired with a row of the other of two tables. Equal rows are paired in order."""
    REPEAT = 2
    """1 if an earlier row has its key and its nonzero value."""
    DELAY = 3
    """The class of its value's distance to the preceding value of its key."""


@dataclass(frozen=True)
class KeyedRows:
    """A table to compare. `REPEAT` and `DELAY` need `get_values`, which returns 8 bytes per row."""

    rows: RowSelection
    compute_keys: Callable[[Transfers], Keys]
    """It may omit rows, which leaves the results of this table undefined."""
    get_values: Callable[[Transfers], NDArray[np.generic] | None] = lambda _: None


def compare_rows(
    step: str,
    comparison: Comparison,
    tables: Sequence[KeyedRows],
    results: Sequence[Results],
    span: float = 1.0,
) -> None:
    """Write a result for each row of each table. `span` is the delay of the last class."""
    blocks = [
        (table, start, table_results[start : start + _BLOCK_ROW_COUNT])
        for table, table_results in zip(tables, results, strict=True)
        for start in range(0, len(table.rows), _BLOCK_ROW_COUNT)
    ]
    first_table_block_count = -(-len(results[0]) // _BLOCK_ROW_COUNT)
    row_count, has_values = sum(map(len, results)), comparison >= Comparison.REPEAT
    largest_count = max(table.rows.graph.transfer_count for table in tables)
    buffer_size = max(int(_BUFFER_WORDS_PER_ROW * largest_count), _MIN_BUFFER_WORD_COUNT)
    pass_count = row_count * (1 + has_values) // buffer_size + 1
    bucket_count = row_count // (pass_count * _BUCKET_ROW_COUNT) + 1
    # Only the pages that a pass fills take memory, and a single key may have all rows.
    entries = np.empty(row_count, np.uint64)
    values = np.empty(row_count * has_values, np.uint64)
    bounds = np.empty((pass_count, len(blocks), bucket_count + 1), np.uint32)
    progress, lock, entry_count = ProgressLog(step, row_count), threading.Lock(), 0

    def group_block(block: int, _: int, passes: range, is_streamed: bool) -> None:
        nonlocal entry_count
        table, start, block_results = blocks[block]
        if table.rows.is_streamed != is_streamed:
            return
        transfers = table.rows.read_transfers(start, start + len(block_results))
        keys, row_values = table.compute_keys(transfers), table.get_values(transfers)
        bits = _NO_VALUES if row_values is None else row_values.view(np.uint64)
        for index in passes:
            selected = keys if index == passes[-1] else keys.copy()
            buckets = _select_keys(selected, index, pass_count, bucket_count)
            with lock:
                first_entry, entry_count = entry_count, entry_count + len(buckets)
            block_bounds = bounds[index, block]
            _group_entries(selected, buckets, bits, first_entry, block_bounds, entries, values)

    def compare_buckets(start: int, stop: int, pass_bounds: Indices) -> None:
        arguments = (comparison.value, first_table_block_count, span, pass_bounds, entries, values)
        progress.add_items(_compare_buckets(start, stop, *arguments))

    def collect_block(block: int, _: int, pass_bounds: Indices) -> None:
        _collect_results(entries[pass_bounds[block, 0] : pass_bounds[block, -1]], blocks[block][2])

    run_in_parallel(group_block, len(blocks), range(pass_count), True, chunk_size=1)
    retained_count = entry_count
    for index, pass_bounds in enumerate(bounds):
        entry_count = retained_count
        run_in_parallel(group_block, len(blocks), range(index, index + 1), False, chunk_size=1)
        task_size = min(bucket_count // _TASK_BUCKET_COUNT + 1, _TASK_BUCKET_COUNT)
        run_in_parallel(compare_buckets, bucket_count, pass_bounds, chunk_size=task_size)
        run_in_parallel(collect_block, len(blocks), pass_bounds, chunk_size=1)


@compile_kernel
def _select_keys(keys: Keys, pass_index: int, pass_count: int, bucket_count: int) -> Indices:
    """Return the buckets of this pass's rows, and move their entries to the front of `keys`.

    An entry has the low bits of the key, and the row's index in its block.
    """
    buckets, count, shift = np.empty(len(keys), np.uint32), np.uint64(0), np.uint64(32)
    first_bucket, total_count = pass_index * bucket_count, pass_count * bucket_count
    for index in range(len(keys)):
        key = keys[index]
        bucket = ((key >> shift) * np.uint64(total_count) >> shift) - np.uint64(first_bucket)
        keys[count], buckets[count] = key << np.uint64(_BLOCK_BITS) | np.uint64(index), bucket
        count += np.uint64(bucket < np.uint64(bucket_count))
    return buckets[:count]


@compile_kernel
def _group_entries(
    selected: Keys,
    buckets: Indices,
    row_values: Keys,
    first_entry: int,
    bounds: Indices,
    entries: Keys,
    values: Keys,
) -> None:
    """Copy a block's entries so that those of a bucket start at `bounds[bucket]`, in row order."""
    cursors = np.zeros(len(bounds), np.uint32)
    for index in range(len(buckets)):
        cursors[buckets[index]] += 1
    position = 0
    for bucket in range(len(cursors)):
        bounds[bucket] = first_entry + position
        cursors[bucket], position = position, position + cursors[bucket]
    # Only this permutation is written at random. It fits the cache, unlike the entries.
    order = np.empty(len(buckets), np.uint32)
    for index in range(len(buckets)):
        cursor = cursors[buckets[index]]
        order[cursor], cursors[buckets[index]] = index, cursor + 1
    entries, values = entries[first_entry:], values[first_entry:]
    for index in range(len(order)):
        entries[index] = selected[order[index]]
    if len(row_values):
        for index in range(len(order)):
            values[index] = row_values[entries[index] & np.uint64(_INDEX_MASK)]


@compile_kernel
def _compare_buckets(
    start: int,
    stop: int,
    comparison: int,
    first_table_block_count: int,
    span: float,
    bounds: Indices,
    entries: Keys,
    values: Keys,
) -> int:
    """Replace the key of each entry with its result, and return the number of entries."""
    shift, entry_count = np.uint64(_BLOCK_BITS), 0
    for bucket in range(start, stop):
        addresses, first_table_count = _list_entries(bounds, bucket, first_table_block_count)
        keys, bucket_values = _read_words(entries, addresses), _read_words(values, addresses)
        for index in range(len(keys)):
            keys[index] >>= shift
        if comparison == Comparison.UNIQUE.value:
            results = find_unique_keys(keys).view(np.uint8)
        elif comparison == Comparison.REPEAT.value:
            results = find_repeated_values(keys, bucket_values).view(np.uint8)
        elif comparison == Comparison.DELAY.value:
            results = classify_delays(keys, bucket_values.view(np.float64), span)
        else:
            results = _find_matched_keys(keys, first_table_count)
        for index in range(len(keys)):
            row_index = entries[addresses[index]] & np.uint64(_INDEX_MASK)
            entries[addresses[index]] = np.uint64(results[index]) << shift | row_index
        entry_count += len(keys)
    return entry_count


@compile_kernel
def _list_entries(
    bounds: Indices, bucket: int, first_table_block_count: int
) -> tuple[Indices, int]:
    """Return the indices of a bucket's entries in row order, and how many the first table has."""
    count = first_table_count = 0
    for block in range(len(bounds)):
        count += int(np.int64(bounds[block, bucket + 1]) - np.int64(bounds[block, bucket]))
        first_table_count = count if block < first_table_block_count else first_table_count
    addresses, position = np.empty(count + _RUN_LENGTH, np.uint32), np.uint64(0)
    for block in range(len(bounds)):
        first, stop = np.uint64(bounds[block, bucket]), np.uint64(bounds[block, bucket + 1])
        # Runs are short, so writing past the end of one is cheaper than a mispredicted exit.
        for step in range(0, max(int(np.int64(stop - first)), 1), _RUN_LENGTH):
            for index in range(_RUN_LENGTH):
                addresses[position + np.uint64(step + index)] = first + np.uint64(step + index)
        position += stop - first
    return addresses[:count], first_table_count


@compile_kernel
def _read_words(words: Keys, addresses: Indices) -> Keys:
    selected = np.empty(len(addresses) if len(words) else 0, np.uint64)
    for index in range(len(selected)):
        prefetch(words, addresses[np.uint64(min(index + _PREFETCH_DISTANCE, len(selected) - 1))])
        selected[index] = words[addresses[index]]
    return selected


@compile_kernel
def _find_matched_keys(keys: Keys, first_table_count: int) -> Results:
    matches = match_later_keys(keys, first_table_count)
    is_matched = np.zeros(len(keys) + 1, np.uint8)  # Entry 0 receives the missing matches.
    for index in range(len(matches)):
        is_matched[np.uint32(matches[index] + 1)] = 1
        is_matched[np.uint32(1 + first_table_count + index)] = matches[index] >= 0
    return is_matched[1:]


@compile_kernel
def _collect_results(entries: Keys, results: Results) -> None:
    for index in range(len(entries)):
        entry = entries[index]
        results[entry & np.uint64(_INDEX_MASK)] = entry >> np.uint64(_BLOCK_BITS)

"""Kernels that read arrays at random indices, with many loads in flight."""

from collections.abc import Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.memory import (
    FAR_PREFETCH_DISTANCE,
    PREFETCH_DISTANCE,
    prefetch,
    prefetch_far,
)
from fedspectra.kernels.threads import run_in_parallel

Scalar = TypeVar("Scalar", bound=np.generic)

_LINE_WORD_COUNT = 16
_MAX_COLUMN_COUNT = 6
_MIN_GROUPED_ROW_COUNT = 1 << 18
_MIN_GROUPED_COLUMN_LENGTH = 1 << 26
_GROUPING_CHUNK_SIZE = 1 << 22
_BLOCK_BITS = 21
_NO_WORDS = np.empty(0, np.uint32)
_COPIED_WORD_COUNT = 8
_load_words, _, _ = simd.define_vectors(_COPIED_WORD_COUNT)


def allocate_records(record_count: int, word_count: int) -> NDArray[np.uint32]:
    """Return zeroed rows of at least `word_count` words, each starting at a cache line."""
    word_count += -word_count % _LINE_WORD_COUNT
    words = np.zeros(record_count * word_count + _LINE_WORD_COUNT, np.uint32)
    start = -words.ctypes.data // words.itemsize % _LINE_WORD_COUNT
    return words[start : start + record_count * word_count].reshape(record_count, word_count)


def concatenate_words(chunks: Sequence[NDArray[np.uint32]]) -> NDArray[np.uint32]:
    """Return `np.concatenate(chunks)`. Several threads copy, because page faults dominate."""
    offsets = np.cumsum([0, *map(len, chunks)])
    result = np.empty(offsets[-1], np.uint32)

    def copy_chunks(start: int, stop: int) -> None:
        np.concatenate(chunks[start:stop], out=result[offsets[start] : offsets[stop]])

    run_in_parallel(copy_chunks, len(chunks), chunk_size=16)
    return result


def gather_values(values: NDArray[Scalar], indices: NDArray[np.uint32]) -> NDArray[Scalar]:
    """Return `values[indices]` for a contiguous vector or matrix. `indices` is not checked."""
    result = np.empty((len(indices), *values.shape[1:]), values.dtype)
    if result.size:
        # Copying 32-bit words lets one compiled kernel serve every type.
        words = values.reshape(len(values), -1).view(np.uint32)
        target = result.reshape(len(indices), -1).view(np.uint32)
        run_in_parallel(_gather_words, len(indices), words, indices, target, chunk_size=1 << 15)
    return result


@compile_kernel
def _gather_words(
    start: int, stop: int, words: NDArray[Any], indices: NDArray[np.uint32], target: NDArray[Any]
) -> None:
    if words.shape[1] == 1:
        values = words.reshape(-1)
        gather_rows(indices[start:stop], values, values[:0], target.reshape(-1)[start:stop])
        return
    for index in range(start, stop):
        prefetch(words, indices[min(index + PREFETCH_DISTANCE, stop - 1)])
        for column in range(words.shape[1]):
            target[index, column] = words[indices[index], column]


@compile_kernel
def gather_records(records: NDArray[np.uint32], indices: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Return `records[indices]`. A record has at least `_COPIED_WORD_COUNT` words.

    This short loop keeps more loads in flight than one that also computes with the records.
    """
    words, width = records.reshape(-1), np.uint64(records.shape[1])
    result = np.empty((len(indices), records.shape[1]), np.uint32)
    last_column = width - np.uint64(_COPIED_WORD_COUNT)
    for index in indices[:FAR_PREFETCH_DISTANCE]:
        _prefetch_record(words, index * width, width)
    for row in range(len(indices)):
        ahead = indices[np.uint64(min(row + FAR_PREFETCH_DISTANCE, len(indices) - 1))]
        _prefetch_record(words, ahead * width, width)
        index, column = indices[row], np.uint64(0)
        while column < last_column:
            simd.store(result, (row, column), _load_words(records, (index, column)))
            column += np.uint64(_COPIED_WORD_COUNT)
        simd.store(result, (row, last_column), _load_words(records, (index, last_column)))
    return result


@compile_inline_kernel
def _prefetch_record(words: NDArray[np.uint32], start: np.uint64, width: np.uint64) -> None:
    prefetch_far(words, start)
    prefetch_far(words, start + width - np.uint64(1))


def gather_columns(
    columns: Sequence[tuple[NDArray[Any], NDArray[Any]]], rows: NDArray[np.uint32]
) -> list[NDArray[Any]]:
    """Return `concatenate(column)[rows]` for each pair of contiguous vectors.

    Many `rows` of large columns are read in the order of their blocks. That saves most TLB misses,
    and reads a block that is not in the page cache only once.
    """
    row_limit = sum(map(len, columns[0]))
    is_large = len(rows) >= _MIN_GROUPED_ROW_COUNT and row_limit >= _MIN_GROUPED_COLUMN_LENGTH
    if not is_large or np.all(rows[1:] >= rows[:-1]):
        return _gather_in_order(columns, rows)
    grouped_rows, positions = np.empty_like(rows), np.empty_like(rows)
    arguments = (rows, row_limit, grouped_rows, positions)
    run_in_parallel(_group_rows, len(rows), *arguments, chunk_size=_GROUPING_CHUNK_SIZE)
    results = []
    for column in columns:  # One at a time, which bounds the temporary memory.
        (values,) = _gather_in_order([column], grouped_rows)
        results += _gather_in_order([(values, values[:0])], positions)
    return results


@compile_kernel
def _group_rows(
    start: int,
    stop: int,
    rows: NDArray[np.uint32],
    row_limit: int,
    grouped_rows: NDArray[np.uint32],
    positions: NDArray[np.uint32],
) -> None:
    """Sort `rows[start:stop]` by block, so that `grouped_rows[positions]` equals `rows`."""
    cursors = np.zeros((row_limit >> _BLOCK_BITS) + 1, np.uint32)
    for row in rows[start:stop]:
        cursors[row >> _BLOCK_BITS] += 1
    position = start
    for block, count in enumerate(cursors):
        cursors[block] = position
        position += int(count)
    for index in range(start, stop):
        row = rows[index]
        cursor = cursors[row >> _BLOCK_BITS]
        cursors[row >> _BLOCK_BITS] = cursor + 1
        grouped_rows[cursor], positions[index] = row, cursor


def _gather_in_order(
    columns: Sequence[tuple[NDArray[Any], NDArray[Any]]], rows: NDArray[np.uint32]
) -> list[NDArray[Any]]:
    results = [np.empty(len(rows), stored.dtype) for stored, _ in columns]
    triples = []
    for (stored, added), result in zip(columns, results, strict=True):
        if stored.itemsize < _NO_WORDS.itemsize:
            gather_rows(rows, stored, added, result)
        else:
            triples.append((stored.view(np.uint32), added.view(np.uint32), result.view(np.uint32)))
    # A fixed tuple length keeps this to one compiled kernel and one call.
    triples += [(_NO_WORDS,) * 3] * (_MAX_COLUMN_COUNT - len(triples))
    run_in_parallel(_gather_columns, len(rows), rows, tuple(triples), chunk_size=1 << 17)
    return results


@compile_kernel
def _gather_columns(start: int, stop: int, rows: NDArray[np.uint32], triples: Any) -> None:
    for stored, added, result in triples:
        if len(result) == len(rows):
            gather_rows(rows[start:stop], stored, added, result[start:stop])
        elif len(result):
            stored_values, added_values = stored.view(np.uint64), added.view(np.uint64)
            values = result.view(np.uint64)[start:stop]
            gather_rows(rows[start:stop], stored_values, added_values, values)


@compile_kernel
def gather_rows(
    rows: NDArray[np.uint32], stored: NDArray[Any], added: NDArray[Any], result: NDArray[Any]
) -> None:
    """Write `concatenate((stored, added))[rows]` to `result`."""
    if len(stored):
        last_row = np.uint32(len(stored) - 1)
        for row in rows[:FAR_PREFETCH_DISTANCE]:
            prefetch_far(stored, row)
        for index in range(len(rows)):
            prefetch_far(stored, rows[np.uint64(min(index + FAR_PREFETCH_DISTANCE, len(rows) - 1))])
            result[index] = stored[min(rows[index], last_row)]
    if len(added):
        for index in range(len(rows)):
            if rows[index] >= len(stored):
                result[index] = added[rows[index] - len(stored)]

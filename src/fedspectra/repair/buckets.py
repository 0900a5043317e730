"""Groups the rows of whole snapshots by a hash key, in sequential passes with bounded memory.

Gathering them through the index would read the store at random, which is several times slower, and
far slower still once the store exceeds the page cache (journal/repair-passes.md).
"""

import sys
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.progress import ProgressLog
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel

Columns = list[NDArray[Any]]

_BUCKET_ROW_COUNT = 1 << 18
_CHUNK_ROW_COUNT = 1 << 21
_PASS_BYTES = 7 << 29


class KeyedTable(NamedTuple):
    """`read_chunk(start, stop)` returns the keys and the columns of a range of the rows."""

    row_count: int
    read_chunk: Callable[[int, int], tuple[UInt64Array, Columns]]


def visit_buckets(
    step: str,
    tables: Sequence[KeyedTable],
    visit: Callable[..., None],
    max_bytes: int = sys.maxsize,
) -> None:
    """Call `visit` for each bucket, in parallel, with the `Columns` of each of `tables`.

    Equal keys share a bucket, in the order of their rows. `step` names the work in the log.
    The buckets of one pass over the tables take at most about `max_bytes`.
    """
    byte_count = sum(
        table.row_count * column.itemsize
        for table in tables
        for column in table.read_chunk(0, 0)[1]
    )
    bucket_count = sum(table.row_count for table in tables) // _BUCKET_ROW_COUNT + 1
    pass_size = -(-bucket_count // (byte_count // min(max_bytes, _PASS_BYTES) + 1))
    progress = ProgressLog(f"{step}, buckets", bucket_count)

    def run_pass(first: int, size: int) -> None:
        def sort_chunk(start: int, stop: int, table: KeyedTable) -> tuple[list[int], Columns]:
            keys, columns = table.read_chunk(start, stop)
            offsets, order = _sort_by_bucket(keys, bucket_count, first, size)
            return offsets.tolist(), [column.take(order) for column in columns]

        def visit_bucket(index: int, _: int) -> None:
            pieces = [
                [[each[ends[index] : ends[index + 1]] for each in chunk] for ends, chunk in table]
                for table in chunks
            ]
            visit(*(list(map(np.concatenate, zip(*table, strict=True))) for table in pieces))
            progress.add_items(1)

        chunks = [
            run_in_parallel(sort_chunk, table.row_count, table, chunk_size=_CHUNK_ROW_COUNT)
            for table in tables
        ]
        run_in_parallel(visit_bucket, size, chunk_size=1)

    for first in range(0, bucket_count, pass_size):
        run_pass(first, min(pass_size, bucket_count - first))


@compile_kernel
def _sort_by_bucket(
    keys: UInt64Array, bucket_count: int, first: int, size: int
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return offsets and, sorted stably, the indices of the keys in `size` buckets from `first`."""
    indices, buckets = np.empty(len(keys), np.uint32), np.empty(len(keys), np.uint32)
    count, shift = 0, np.uint64(32)
    for index in range(len(keys)):  # Without a branch: only a key of this pass advances `count`.
        bucket = np.int64((keys[index] >> shift) * np.uint64(bucket_count) >> shift) - first
        indices[count], buckets[count] = index, bucket
        count += int((bucket >= 0) & (bucket < size))
    offsets, order = np.zeros(size + 2, np.int64), np.empty(count, np.int64)
    for position in range(count):
        offsets[buckets[position] + 2] += 1
    offsets = offsets.cumsum()
    for position in range(count):
        order[offsets[buckets[position] + 1]] = indices[position]
        offsets[buckets[position] + 1] += 1
    return offsets[:-1], order

"""An index from nodes to the rows in which they are an endpoint.

It is built in place by a stable sort in two passes. The first moves each row to the range of its
bucket, which is a range of nodes. The second sorts each bucket within a core's cache.
"""

from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.memory import prefetch
from fedspectra.kernels.threads import run_in_parallel

# A row's position in its block and its node's position in its bucket fill one word.
_BLOCK_BITS = 18
_BUCKET_BITS = 14
_BLOCK_SIZE = 1 << _BLOCK_BITS
_BUCKET_SIZE = 1 << _BUCKET_BITS
_TASK_COUNT = 64
_LINE_WORD_COUNT = 16


@dataclass(frozen=True)
class RowIndex:
    """The i-th indexed node is an endpoint of `rows[offsets[i]:offsets[i + 1]]`, which ascend."""

    nodes: UInt32Array | None
    """The indexed nodes in ascending order. None if the i-th is node i."""
    offsets: UInt32Array
    rows: UInt32Array


def build_row_index(endpoints: UInt32Array, node_count: int) -> RowIndex:
    """Index the positions in `endpoints` by node, in time and space proportional to its length."""
    rows = np.empty(len(endpoints), np.uint32)
    return RowIndex(*sort_rows(endpoints, node_count, rows), rows)


def sort_rows(
    endpoints: UInt32Array, node_count: int, rows: UInt32Array
) -> tuple[UInt32Array | None, UInt32Array]:
    """Fill `rows` of the index, and return its `nodes` and `offsets`."""
    if not 0 < len(endpoints) < node_count // 2:
        return None, _sort_dense_rows(endpoints, node_count, rows)
    pairs = (endpoints.astype(np.uint64) << 32) | np.arange(len(endpoints), dtype=np.uint64)
    pairs.sort()
    rows[:], nodes = pairs, (pairs >> 32).astype(np.uint32)
    starts = np.flatnonzero(np.concatenate(([True], nodes[1:] != nodes[:-1], [True])))
    return nodes[starts[:-1]], starts.astype(np.uint32)


def _sort_dense_rows(endpoints: UInt32Array, node_count: int, rows: UInt32Array) -> UInt32Array:
    bucket_count, block_count = -(-node_count // _BUCKET_SIZE), -(-len(endpoints) // _BLOCK_SIZE)
    bounds = np.zeros(bucket_count * block_count + 1, np.uint32)
    counts = bounds[1:].reshape(bucket_count, block_count)
    chunk_size = block_count // _TASK_COUNT + 1
    run_in_parallel(_count_buckets, block_count, endpoints, counts, chunk_size=chunk_size)
    np.cumsum(bounds, out=bounds)
    starts = bounds[:-1].reshape(counts.shape)
    run_in_parallel(_move_rows, block_count, endpoints, starts, rows, chunk_size=chunk_size)
    offsets = np.zeros(node_count + 1, np.uint32)
    chunk_size = max(bucket_count * _BLOCK_SIZE // (len(rows) + 1), bucket_count // 256, 1)
    stops = bounds[1:].reshape(counts.shape)
    run_in_parallel(
        _sort_buckets, bucket_count, starts, stops, offsets[1:], rows, chunk_size=chunk_size
    )
    return offsets


@compile_kernel
def _count_buckets(start: int, stop: int, endpoints: UInt32Array, counts: UInt32Array) -> None:
    """Fill `counts[bucket, block]` for the blocks `start:stop`."""
    block_counts, shift = np.empty(len(counts), np.uint32), np.uint32(_BUCKET_BITS)
    for block in range(start, stop):
        nodes = endpoints[block * _BLOCK_SIZE : (block + 1) * _BLOCK_SIZE]
        block_counts[:] = 0
        for index in range(len(nodes)):
            block_counts[nodes[index] >> shift] += 1
        for bucket in range(len(counts)):
            counts[bucket, block] = block_counts[bucket]


@compile_kernel
def _move_rows(
    start: int, stop: int, endpoints: UInt32Array, starts: UInt32Array, entries: UInt32Array
) -> None:
    """Write the `entries` of the blocks `start:stop`, each from `starts[bucket, block]`."""
    cursors, shift = starts[:, start].copy(), np.uint32(_BUCKET_BITS)
    for block in range(start, stop):
        nodes = endpoints[block * _BLOCK_SIZE : (block + 1) * _BLOCK_SIZE]
        for index in range(len(nodes)):
            node = nodes[index]
            cursor = cursors[node >> shift]
            prefetch(entries, cursor + _LINE_WORD_COUNT)
            entries[cursor] = (node & (_BUCKET_SIZE - 1)) << _BLOCK_BITS | index
            cursors[node >> shift] = cursor + 1


@compile_kernel
def _sort_buckets(
    start: int,
    stop: int,
    starts: UInt32Array,
    stops: UInt32Array,
    ends: UInt32Array,
    rows: UInt32Array,
) -> None:
    """Replace the entries of the buckets `start:stop` with their sorted rows, and fill `ends`."""
    shift, block_count = np.uint32(_BLOCK_BITS), starts.shape[1]
    for bucket in range(start, stop if block_count else start):
        cursors = ends[bucket * _BUCKET_SIZE : (bucket + 1) * _BUCKET_SIZE]
        first = np.int64(starts[bucket, 0])
        entries = rows[first : stops[bucket, -1]].copy()
        for index in range(len(entries)):
            cursors[entries[index] >> shift] += 1
        position = first
        for node in range(len(cursors)):
            cursors[node], position = position, position + cursors[node]
        for block in range(block_count):
            run = entries[starts[bucket, block] - first : stops[bucket, block] - first]
            for index in range(len(run)):
                entry = run[index]
                cursor = cursors[entry >> shift]
                rows[cursor] = block << _BLOCK_BITS | entry & (_BLOCK_SIZE - 1)
                cursors[entry >> shift] = cursor + 1

"""An index from nodes to the rows in which they are an endpoint.

It is built by a stable sort in two passes, each of which works within a core's cache. The first
groups each block of rows by bucket, which is a range of nodes. The second sorts each bucket.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, prefetch, run_in_parallel

Words = NDArray[np.uint32]

# A row's position in its block and its node's position in its bucket fill one word.
_BLOCK_BITS = 18
_BUCKET_BITS = 14
_BLOCK_SIZE = 1 << _BLOCK_BITS
_BUCKET_SIZE = 1 << _BUCKET_BITS
_PIECE_ROW_COUNT = 1 << 23
_PREFETCH_BLOCK_COUNT = 4


@dataclass(frozen=True)
class RowIndex:
    """The i-th indexed node is an endpoint of `rows[offsets[i]:offsets[i + 1]]`, which ascend."""

    nodes: Words | None
    """The indexed nodes in ascending order. None if the i-th is node i."""
    offsets: Words
    rows: Words


def build_row_index(endpoints: Words, node_count: int) -> RowIndex:
    """Index the positions in `endpoints` by node, in time and space proportional to its length."""
    nodes, offsets, pieces = stream_row_index(endpoints, node_count)
    rows, start = np.empty(len(endpoints), np.uint32), 0
    for piece in pieces:
        rows[start : start + len(piece)] = piece
        start += len(piece)
    return RowIndex(nodes, offsets, rows)


def stream_row_index(
    endpoints: Words, node_count: int
) -> tuple[Words | None, Words, Iterator[Words]]:
    """Return the fields of the index, with `rows` in pieces. Reading those fills `offsets`."""
    if not 0 < len(endpoints) < node_count // 2:
        offsets = np.zeros(node_count + 1, np.uint32)
        return None, offsets, _iter_sorted_rows(endpoints, offsets)
    pairs = (endpoints.astype(np.uint64) << 32) | np.arange(len(endpoints), dtype=np.uint64)
    pairs.sort()
    nodes = (pairs >> 32).astype(np.uint32)
    starts = np.flatnonzero(np.concatenate(([True], nodes[1:] != nodes[:-1], [True])))
    return nodes[starts[:-1]], starts.astype(np.uint32), iter([pairs.astype(np.uint32)])


def _iter_sorted_rows(endpoints: Words, offsets: Words) -> Iterator[Words]:
    bucket_count = -(-(len(offsets) - 1) // _BUCKET_SIZE)
    entries = np.empty(len(endpoints), np.uint32)
    bounds = np.empty((bucket_count + 1, -(-len(endpoints) // _BLOCK_SIZE)), np.uint32)
    run_in_parallel(
        _group_block, len(endpoints), endpoints, entries, bounds, chunk_size=_BLOCK_SIZE
    )
    starts = bounds.sum(axis=1, dtype=np.int64)
    starts -= starts[0]
    first = 0
    while first < bucket_count:
        stop = int(min(starts.searchsorted(starts[first] + _PIECE_ROW_COUNT), bucket_count))
        rows = np.empty(starts[stop] - starts[first], np.uint32)
        # A task has about one block's rows, so sparse buckets do not cost a call each.
        chunk_size = max(1, (stop - first) * _BLOCK_SIZE // (len(rows) + 1))
        arguments = (first, entries, bounds, starts, offsets[1:], rows)
        run_in_parallel(_sort_buckets, stop - first, *arguments, chunk_size=chunk_size)
        yield rows
        first = stop


@compile_kernel
def _group_block(start: int, stop: int, endpoints: Words, entries: Words, bounds: Words) -> None:
    """Group one block's `entries`. Those of a bucket start at `bounds[bucket, block]`."""
    nodes, shift = endpoints[start:stop], np.uint32(_BUCKET_BITS)
    cursors = np.zeros(len(bounds), np.uint32)
    for index in range(len(nodes)):
        cursors[nodes[index] >> shift] += 1
    position = start
    for bucket in range(len(cursors)):
        bounds[bucket, start >> _BLOCK_BITS] = position
        cursors[bucket], position = position, position + cursors[bucket]
    for index in range(len(nodes)):
        node = nodes[index]
        cursor = cursors[node >> shift]
        entries[cursor] = (node & (_BUCKET_SIZE - 1)) << _BLOCK_BITS | index
        cursors[node >> shift] = cursor + 1


@compile_kernel
def _sort_buckets(
    start: int,
    stop: int,
    first_bucket: int,
    entries: Words,
    bounds: Words,
    starts: NDArray[np.int64],
    ends: Words,
    rows: Words,
) -> None:
    """Fill `ends` for the buckets' nodes, and `rows`, which begins with `first_bucket`."""
    shift, first_row = np.uint32(_BLOCK_BITS), np.uint64(starts[first_bucket])
    block_count = bounds.shape[1]
    for bucket in range(first_bucket + start, first_bucket + stop):
        cursors = ends[bucket * _BUCKET_SIZE : (bucket + 1) * _BUCKET_SIZE]
        for block in range(block_count):
            ahead = bounds[bucket, min(block + _PREFETCH_BLOCK_COUNT, block_count - 1)]
            for word in range(0, 128, 16):
                prefetch(entries, ahead + word)
            run = entries[bounds[bucket, block] : bounds[bucket + 1, block]]
            for index in range(len(run)):
                cursors[run[index] >> shift] += 1
        position = starts[bucket]
        for node in range(len(cursors)):
            cursors[node], position = position, position + cursors[node]
        for block in range(block_count):
            run = entries[bounds[bucket, block] : bounds[bucket + 1, block]]
            for index in range(len(run)):
                entry = run[index]
                cursor = cursors[entry >> shift]
                rows[cursor - first_row] = block << _BLOCK_BITS | entry & (_BLOCK_SIZE - 1)
                cursors[entry >> shift] = cursor + 1

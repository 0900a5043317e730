"""An index from nodes to the rows in which they are an endpoint."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import (
    PREFETCH_DISTANCE,
    compile_kernel,
    get_thread_count,
    prefetch,
    run_in_parallel,
)

_BLOCK_SIZE = 1 << 14
_MIN_ROWS_PER_THREAD = 1 << 18


@dataclass(frozen=True)
class RowIndex:
    """The i-th indexed node is an endpoint of `rows[offsets[i]:offsets[i + 1]]`, which ascend."""

    nodes: NDArray[np.uint32] | None
    """The indexed nodes in ascending order. None if the i-th is node i."""
    offsets: NDArray[np.uint32]
    rows: NDArray[np.uint32]


def build_row_index(endpoints: NDArray[np.uint32], node_count: int) -> RowIndex:
    """Index the positions in `endpoints` by node, in time and space proportional to its length."""
    if 0 < len(endpoints) < node_count // 2:
        return _build_sparse_index(endpoints)
    offsets = np.zeros(node_count + 1, np.uint32)
    rows = np.empty(len(endpoints), np.uint32)
    # Each thread scans every row and handles its own range of nodes, so the counting sort is
    # stable and needs neither atomic operations nor a temporary copy of the rows.
    part_count = min(get_thread_count(), len(endpoints) // _MIN_ROWS_PER_THREAD + 1)
    sample = np.sort(endpoints[:: len(endpoints) // 4096 + 1])
    boundaries = np.zeros(part_count + 1, np.int64)
    boundaries[1:-1] = sample[np.arange(1, part_count) * len(sample) // part_count]
    boundaries[-1] = node_count
    cursors = offsets[1:]
    run_in_parallel(_sort_rows, part_count, boundaries, endpoints, cursors, rows[:0], chunk_size=1)
    cursors[1:] = np.cumsum(cursors[:-1], dtype=np.uint32)
    cursors[:1] = 0
    run_in_parallel(_sort_rows, part_count, boundaries, endpoints, cursors, rows, chunk_size=1)
    return RowIndex(None, offsets, rows)


def _build_sparse_index(endpoints: NDArray[np.uint32]) -> RowIndex:
    pairs = (endpoints.astype(np.uint64) << 32) | np.arange(len(endpoints), dtype=np.uint64)
    pairs.sort()
    nodes = (pairs >> 32).astype(np.uint32)
    offsets = np.flatnonzero(np.concatenate(([True], nodes[1:] != nodes[:-1], [True])))
    return RowIndex(nodes[offsets[:-1]], offsets.astype(np.uint32), pairs.astype(np.uint32))


@compile_kernel
def _sort_rows(
    part: int,
    part_stop: int,
    boundaries: NDArray[np.int64],
    endpoints: NDArray[np.uint32],
    cursors: NDArray[np.uint32],
    rows: NDArray[np.uint32],
) -> None:
    """Advance the cursor of each row's node, and store the row there unless `rows` is empty."""
    first_node = np.uint64(boundaries[part])
    width = np.uint64(boundaries[part_stop]) - first_node
    selected = np.zeros(_BLOCK_SIZE + PREFETCH_DISTANCE, np.uint32)
    positions = np.zeros(_BLOCK_SIZE + PREFETCH_DISTANCE, np.uint32)
    for block_start in range(0, len(endpoints), _BLOCK_SIZE):
        count = np.uint64(0)
        for row in range(block_start, min(block_start + _BLOCK_SIZE, len(endpoints))):
            selected[count] = row
            count += np.uint64(np.uint64(endpoints[np.uint64(row)]) - first_node < width)
        for index in range(np.int64(count)):
            prefetch(cursors, endpoints[selected[index + PREFETCH_DISTANCE]])
            node = endpoints[selected[index]]
            positions[index] = cursors[node]
            cursors[node] += 1
        if len(rows):
            for index in range(np.int64(count)):
                prefetch(rows, positions[index + PREFETCH_DISTANCE])
                rows[positions[index]] = selected[index]

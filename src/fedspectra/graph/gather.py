"""Kernels that read arrays at random indices, with many loads in flight."""

from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel

Scalar = TypeVar("Scalar", bound=np.generic)

_FLOATS_PER_CACHE_LINE = 16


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
    width = words.shape[1]
    for index in range(start, stop):
        prefetch(words, indices[min(index + PREFETCH_DISTANCE, stop - 1)])
        source = indices[index]
        target[index, 0] = words[source, 0]
        if width == 2:
            target[index, 1] = words[source, 1]
        elif width > 2:
            for column in range(width):
                target[index, column] = words[source, column]


@compile_kernel
def average_neighbors(
    offsets: NDArray[np.int64],
    neighbors: NDArray[np.uint32],
    values: NDArray[np.float32],
    means: NDArray[np.float32],
) -> None:
    """Set `means[i]` to the mean of `values[neighbors[offsets[i]:offsets[i + 1]]]`, or to 0."""
    width = values.shape[1]
    flat_values = values.reshape(-1)
    # Float32 sums would lose the later terms of a node with millions of transfers.
    sums = np.empty(width, np.float64)
    for index in range(len(means)):
        for column in range(width):
            sums[column] = 0.0
        for entry in range(offsets[index], offsets[index + 1]):
            ahead = neighbors[min(entry + PREFETCH_DISTANCE, len(neighbors) - 1)] * width
            for column in range(0, width + _FLOATS_PER_CACHE_LINE - 1, _FLOATS_PER_CACHE_LINE):
                prefetch(flat_values, ahead + min(column, width - 1))
            neighbor = neighbors[entry]
            for column in range(width):
                sums[column] += values[neighbor, column]
        scale = 1.0 / max(offsets[index + 1] - offsets[index], 1)
        for column in range(width):
            means[index, column] = sums[column] * scale

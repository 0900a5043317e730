"""Kernels that read arrays at random indices, with many loads in flight."""

from collections.abc import Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel

Scalar = TypeVar("Scalar", bound=np.generic)

_MAX_COLUMN_COUNT = 5
_NO_WORDS = np.empty(0, np.uint32)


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


def gather_columns(
    columns: Sequence[tuple[NDArray[Any], NDArray[Any]]], rows: NDArray[np.uint32]
) -> list[NDArray[Any]]:
    """Return `concatenate(column)[rows]` for each of at most five pairs of contiguous vectors."""
    results = [np.empty(len(rows), stored.dtype) for stored, _ in columns]
    triples = [
        (stored.view(np.uint32), added.view(np.uint32), result.view(np.uint32))
        for (stored, added), result in zip(columns, results, strict=True)
    ]
    # A fixed tuple length keeps this to one compiled kernel and one call.
    triples += [(_NO_WORDS,) * 3] * (_MAX_COLUMN_COUNT - len(triples))
    run_in_parallel(_gather_columns, len(rows), rows, tuple(triples), chunk_size=1 << 17)
    return results


@compile_kernel
def _gather_columns(start: int, stop: int, rows: NDArray[np.uint32], triples: Any) -> None:
    for stored, added, result in triples:
        width = np.uint64(len(result) // len(rows))
        for index in range(start, stop if width else start):
            prefetch(stored, rows[min(index + 2 * PREFETCH_DISTANCE, stop - 1)] * width)
            source, target = rows[index] * width, np.uint64(index) * width
            last = width - np.uint64(1)
            if source < len(stored):
                result[target], result[target + last] = stored[source], stored[source + last]
            else:
                source -= np.uint64(len(stored))
                result[target], result[target + last] = added[source], added[source + last]

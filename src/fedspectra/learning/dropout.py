"""Dropout with its own seed. PyTorch's draws from a generator that all threads share."""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel, mix_bits, prefetch
from fedspectra.graph.simd import LANE_COUNT, load, store

_MASK_COUNT = 4096
_PREFETCH_DISTANCE = 4


class DroppedRows(NamedTuple):
    """`values[indices]` with dropout, not yet computed.

    A row's mask is a random window of `factors`, which costs one hash of its key.
    """

    values: NDArray[np.float32]
    indices: NDArray[np.int64]
    keys: NDArray[np.uint64]
    factors: NDArray[np.float32]
    seed: np.uint64


def draw_dropout(
    values: Tensor,
    indices: NDArray[np.int64],
    keys: NDArray[np.uint64],
    rate: float,
    generator: np.random.Generator,
) -> DroppedRows:
    """Return `values[indices]`, each element zeroed with probability `rate` and the rest scaled."""
    is_kept = generator.random(values.shape[1] + _MASK_COUNT) >= rate
    factors = (is_kept / (1 - rate)).astype(np.float32)
    seed = generator.integers(2**63, dtype=np.uint64)
    return DroppedRows(values.numpy(), indices, keys, factors, seed)


def gather_rows(rows: DroppedRows) -> Tensor:
    """Return `rows` as a tensor."""
    output = np.empty((len(rows.indices), rows.values.shape[1]), np.float32)
    write_rows(rows, 0, len(output), output)
    return torch.from_numpy(output)


def apply_dropout(values: Tensor, rate: float, generator: np.random.Generator) -> Tensor:
    """Return constant `values` with dropout."""
    indices = np.arange(len(values))
    return gather_rows(draw_dropout(values, indices, indices.view(np.uint64), rate, generator))


@compile_kernel
def write_rows(rows: DroppedRows, start: int, stop: int, output: NDArray[np.float32]) -> None:
    """Write the rows `start:stop` to the leading rows and columns of `output`."""
    cells, width = rows.values.reshape(-1), rows.values.shape[1]
    for position in range(start, stop):
        mask = np.int64(mix_bits(rows.seed + rows.keys[position]) % np.uint64(_MASK_COUNT))
        first = rows.indices[position] * width
        upcoming = rows.indices[min(position + _PREFETCH_DISTANCE, stop - 1)] * width
        for column in range(0, width, LANE_COUNT):
            prefetch(cells, upcoming + column)
            prefetch(cells, upcoming + column + LANE_COUNT // 2)
            count = width - column
            values = load(cells, first + column, count) * load(rows.factors, mask + column, count)
            store(output, (position - start, column), values, count)

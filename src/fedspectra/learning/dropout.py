"""Dropout with its own seed. PyTorch's draws from a generator that all threads share."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel, mix_bits

_MASK_COUNT = 4096


def gather_with_dropout(
    values: Tensor,
    indices: NDArray[np.int64],
    keys: NDArray[np.uint64],
    rate: float,
    generator: np.random.Generator,
) -> Tensor:
    """Return `values[indices]`, each element zeroed with probability `rate` and the rest scaled.

    A row's mask is a random window of one random sequence, which costs one hash of its key.
    """
    is_kept = generator.random(values.shape[1] + _MASK_COUNT) >= rate
    factors = (is_kept / (1 - rate)).astype(np.float32)
    seed = generator.integers(2**63, dtype=np.uint64)
    return torch.from_numpy(_gather_rows(values.numpy(), indices, keys, factors, seed))


def apply_dropout(values: Tensor, rate: float, generator: np.random.Generator) -> Tensor:
    """Return constant `values` with dropout."""
    indices = np.arange(len(values))
    return gather_with_dropout(values, indices, indices.view(np.uint64), rate, generator)


@compile_kernel
def _gather_rows(
    values: NDArray[np.float32],
    indices: NDArray[np.int64],
    keys: NDArray[np.uint64],
    factors: NDArray[np.float32],
    seed: np.uint64,
) -> NDArray[np.float32]:
    output = np.empty((len(indices), values.shape[1]), np.float32)
    for position, index in enumerate(indices):
        start = np.int64(mix_bits(seed + keys[position]) % np.uint64(_MASK_COUNT))
        row, mask = values[index], factors[start:]
        for column in range(len(row)):
            output[position, column] = row[column] * mask[column]
    return output

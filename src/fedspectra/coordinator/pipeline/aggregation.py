"""The arithmetic of a round. Its order is fixed, so every replica computes the same bytes."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.tensors import TensorLayout

BLOCK_LENGTH = 128
"""Contributors per partial sum. Blocks can be summed in parallel without changing the result."""

_VALUES_PER_THREAD = 1 << 16
"""With fewer values per NumPy call, threads lose more to handing over the GIL than they gain."""
_MAX_THREAD_COUNT = 4


def sum_updates(
    contributors: Sequence[Contributor],
    read_delta: Callable[[ClientId], NDArray[np.float32]],
    value_count: int,
) -> NDArray[np.float64]:
    """Return the sum of weight x clip factor x delta over `contributors`."""
    step = np.zeros(value_count)
    thread_count = min(max(value_count // _VALUES_PER_THREAD, 1), _MAX_THREAD_COUNT)
    with ThreadPoolExecutor(thread_count) as executor:
        blocks = split_into_blocks(contributors)
        for total in executor.map(lambda block: sum_block(block, read_delta, value_count), blocks):
            step += total
    return step


def split_into_blocks(contributors: Sequence[Contributor]) -> list[list[Contributor]]:
    """Return `contributors` in the order of their ids, in blocks of `BLOCK_LENGTH`."""
    ordered = sorted(contributors, key=lambda contributor: contributor.client_id)
    return [ordered[start : start + BLOCK_LENGTH] for start in range(0, len(ordered), BLOCK_LENGTH)]


def sum_block(
    block: Sequence[Contributor],
    read_delta: Callable[[ClientId], NDArray[np.float32]],
    value_count: int,
) -> NDArray[np.float64]:
    """Return the weighted sum of the block's deltas, with one delta in memory at a time."""
    total, product = np.zeros(value_count), np.empty(value_count)
    for contributor in block:
        coefficient = contributor.weight * contributor.clip_factor
        merge_update(total, read_delta(contributor.client_id), coefficient, product)
    return total


def merge_update(
    total: NDArray[np.float64],
    delta: NDArray[np.float32],
    coefficient: float,
    product: NDArray[np.float64],
) -> None:
    """Add `coefficient * delta` to `total`, using `product` as scratch space."""
    np.multiply(delta, coefficient, out=product, dtype=np.float64)
    total += product


def apply_step(
    model: bytes,
    optimizer_state: bytes | None,
    step: NDArray[np.float64],
    training: TrainingSpec,
) -> tuple[bytes, bytes | None]:
    """Return the next model and optimizer state. Without momentum there is no state."""
    layout = TensorLayout.from_model(model)
    momentum = step
    if optimizer_state is not None:
        previous = layout.get_values(optimizer_state).astype(np.float64)
        momentum = step + training.server_momentum * previous
    parameters = layout.get_values(model) + training.server_learning_rate * momentum
    next_state = layout.encode_values(momentum) if training.server_momentum else None
    return layout.encode_values(parameters), next_state

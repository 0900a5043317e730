"""The arithmetic of a round. Its order is fixed, so every replica computes the same bytes."""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.tensors import TensorLayout

BLOCK_LENGTH = 128
"""Contributors per partial sum. Blocks can be summed in parallel without changing the result."""

_VALUES_PER_THREAD = 1 << 16
"""With fewer values per NumPy call, threads lose more to handing over the GIL than they gain."""
_MAX_THREAD_COUNT = 4


def sum_updates(
    coefficients: Mapping[ClientId, float],
    read_delta: Callable[[ClientId], NDArray[np.float32] | None],
    value_count: int,
) -> NDArray[np.float64]:
    """Return the sum of coefficient x delta over the clients in `coefficients`.

    `read_delta` may return None for a delta of zeros, whose addition would change no bit.
    """

    def sum_block(block: Sequence[ClientId]) -> NDArray[np.float64]:
        total, product = np.zeros(value_count), np.empty(value_count)
        for client_id in block:
            if (delta := read_delta(client_id)) is not None:
                merge_update(total, delta, coefficients[client_id], product)
        return total

    step = np.zeros(value_count)
    thread_count = min(max(value_count // _VALUES_PER_THREAD, 1), _MAX_THREAD_COUNT)
    with ThreadPoolExecutor(thread_count) as executor:
        for total in executor.map(sum_block, split_into_blocks(sorted(coefficients))):
            step += total
    return step


def split_into_blocks(client_ids: Sequence[ClientId]) -> list[Sequence[ClientId]]:
    """Return `client_ids` in blocks of `BLOCK_LENGTH`."""
    starts = range(0, len(client_ids), BLOCK_LENGTH)
    return [client_ids[start : start + BLOCK_LENGTH] for start in starts]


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

"""Measures an update against its base version. No other update of its round affects the result."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.base import Buffer, Message
from fedspectra.protocol.model import Direction, TrainingSpec
from fedspectra.protocol.tensors import TensorLayout

REFERENCE_DISTANCE = 4
"""The model's movement is taken over at most this many rounds before the base version."""
_MAX_SAMPLE_SIZE = 6000
_DECAY_TOLERANCE = 0.2


class DirectionReference(Message, frozen=True, kw_only=True):
    """An even sample of the network's values in a base version, and in an earlier one."""

    sample: tuple[int, int, int]
    """Its start, stop and step among the model's `value_count` values."""
    value_count: int
    values: bytes
    earlier_values: bytes
    training: TrainingSpec


def create_reference(
    model: bytes, earlier_model: bytes, training: TrainingSpec
) -> DirectionReference | None:
    """Return the reference of the base `model`, or None unless its network has moved."""
    layout = TensorLayout.from_model(model)
    start = min((each.start for each in layout.network_ranges), default=0)
    stop = max((each.stop for each in layout.network_ranges), default=0)
    sample = start, stop, 1 + (stop - start) // _MAX_SAMPLE_SIZE
    values, earlier_values = (
        layout.get_values(each)[slice(*sample)].tobytes() for each in (model, earlier_model)
    )
    if values == earlier_values:
        return None
    return DirectionReference(
        sample=sample,
        value_count=layout.value_count,
        values=values,
        earlier_values=earlier_values,
        training=training,
    )


class DirectionMeter:
    """Measures the updates that were trained on the base version of `reference`."""

    def __init__(self, reference: DirectionReference) -> None:
        self._reference, training = reference, reference.training
        values = np.frombuffer(reference.values, np.float32)
        movement = np.frombuffer(reference.earlier_values, np.float32) - values
        self._movement = _normalize_vector(movement)
        self._magnitudes = _normalize_vector(np.abs(movement) - np.abs(movement).mean())
        decay = (1 - training.learning_rate * training.weight_decay) ** training.local_steps - 1
        self._decay_sizes = np.abs(values * np.float32(decay))
        self._tolerances = _DECAY_TOLERANCE * self._decay_sizes
        self._is_negative = np.signbit(values)
        self._unit_norm = training.learning_rate * training.local_steps * math.sqrt(len(values))

    def measure_update(self, tensors: Buffer) -> Direction | None:
        """Return the direction of the file `tensors`, or None if it has not trained the network."""
        data = tensors[8 + int.from_bytes(tensors[:8], "little") :]
        value_type = np.dtype(f"f{len(data) // self._reference.value_count}")
        delta = np.frombuffer(data, value_type)[slice(*self._reference.sample)].astype(np.float32)
        if not (norm := math.sqrt(np.dot(delta, delta))):
            return None
        sizes = np.abs(delta)
        spread = math.sqrt(max(norm**2 - float(sizes.sum()) ** 2 / len(sizes), 1e-6 * norm**2))
        is_decay_size = np.abs(sizes - self._decay_sizes) < self._tolerances
        shrunk_count = np.count_nonzero(is_decay_size & (np.signbit(delta) != self._is_negative))
        return Direction(
            restoring=round(float(np.dot(delta, self._movement)) / norm, 3),
            decay=round(int(2 * shrunk_count - np.count_nonzero(is_decay_size)) / len(delta), 3),
            overlap=round(float(np.dot(sizes, self._magnitudes)) / spread, 2),
            size=float(f"{norm / self._unit_norm:.2g}"),
        )


def _normalize_vector(values: NDArray[np.float32]) -> NDArray[np.float32]:
    return values / np.float32(max(float(np.linalg.norm(values)), 1e-30))

"""A hash table of fixed size that remembers how recently and how often each key occurred."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.memory import PREFETCH_DISTANCE, prefetch

HORIZON = 3
"""A key that has not occurred for this many decay distances has a count of 0."""
_BUCKET_SIZE = 8
_LOAD_FACTOR = 0.7


class DecayingCounter:
    """Exponentially decaying counts of 64-bit keys. A full bucket evicts its least recent key.

    Args:
        capacity: Number of recent keys that are nearly all retained.
        decay_distance: Difference of positions over which a count decays to 1 / e.
    """

    def __init__(self, capacity: float, decay_distance: float) -> None:
        size = _BUCKET_SIZE * (int(capacity / _LOAD_FACTOR) // _BUCKET_SIZE + 16)
        self._tags = np.zeros(size, np.uint32)
        self._positions = np.full(size, -np.inf)
        self._counts = np.zeros(size, np.float32)
        self.decay_distance = float(decay_distance)
        self._undo_logs: list[Float64Array] | None = None

    def begin_transaction(self) -> None:
        """Record the next changes, so that `roll_back` can undo them."""
        self._undo_logs = []

    def roll_back(self) -> None:
        """Undo the changes since `begin_transaction`."""
        while self._undo_logs:
            _undo_changes(self._tags, self._positions, self._counts, self._undo_logs.pop())

    def add_keys(
        self, keys: NDArray[np.uint64], positions: Float64Array, is_counted: BoolArray | None = None
    ) -> tuple[NDArray[Any], NDArray[Any]]:
        """Count the well-mixed `keys` in order, each at its position: a time or a row number.

        A key for which `is_counted` is False is only looked up.

        Returns:
            Per key, the distance to its previous position (infinity if there is none), and its
            count just before it was added. Both are float32.
        """
        table = (self._tags, self._positions, self._counts)
        is_counted = np.ones(len(keys), np.bool_) if is_counted is None else is_counted
        undo_log = np.empty((0 if self._undo_logs is None else len(keys), 4))
        if self._undo_logs is not None:
            self._undo_logs.append(undo_log)
        return _add_keys(*table, self.decay_distance, keys, positions, is_counted, undo_log)


@compile_kernel
def _undo_changes(
    tags: NDArray[np.uint32],
    last_positions: Float64Array,
    last_counts: NDArray[np.float32],
    undo_log: Float64Array,
) -> None:
    """Restore the entries of `undo_log`, whose rows are an index, a tag, a position and a count."""
    for row in undo_log[::-1]:
        entry = int(row[0])
        tags[entry], last_positions[entry], last_counts[entry] = row[1], row[2], row[3]


@compile_kernel
def _add_keys(
    tags: NDArray[np.uint32],
    last_positions: Float64Array,
    last_counts: NDArray[np.float32],
    decay_distance: float,
    keys: NDArray[np.uint64],
    positions: Float64Array,
    is_counted: BoolArray,
    undo_log: Float64Array,
) -> tuple[NDArray[Any], NDArray[Any]]:
    distances, counts = np.empty(len(keys), np.float32), np.empty(len(keys), np.float32)
    for index, key in enumerate(keys):
        ahead = _find_bucket(keys[min(index + PREFETCH_DISTANCE // 4, len(keys) - 1)], len(tags))
        prefetch(tags, ahead)
        prefetch(last_positions, ahead)
        prefetch(last_positions, ahead + _BUCKET_SIZE - 1)
        prefetch(last_counts, ahead)
        tag, distance, count = np.uint32(key) | np.uint32(1), np.inf, 0.0
        entry = start = _find_bucket(key, len(tags))
        for candidate in range(start, start + _BUCKET_SIZE):
            if tags[candidate] == tag:
                entry, distance = candidate, abs(positions[index] - last_positions[candidate])
                if distance <= HORIZON * decay_distance:
                    count = last_counts[entry] * math.exp(-distance / decay_distance)
                break
            if last_positions[candidate] < last_positions[entry]:
                entry = candidate
        if len(undo_log):
            undo_log[index, 0], undo_log[index, 1] = entry, tags[entry]
            undo_log[index, 2], undo_log[index, 3] = last_positions[entry], last_counts[entry]
        if is_counted[index]:
            tags[entry], last_positions[entry] = tag, positions[index]
            last_counts[entry] = count + 1
        distances[index], counts[index] = distance, count
    return distances, counts


@compile_kernel
def _find_bucket(key: np.uint64, size: int) -> int:
    """Return the first entry of the bucket of `key`."""
    return (int(np.int64(key >> np.uint64(33))) * (size // _BUCKET_SIZE) >> 31) * _BUCKET_SIZE

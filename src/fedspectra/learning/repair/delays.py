"""How soon each row follows an earlier row with the same endpoints and amount."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.row_keys import Indices, find_first_indices, hash_rows
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.rows import list_rows, measure_time_range
from fedspectra.signature.grouping import Floats, Keys, Mask

DelayClasses = NDArray[np.uint8]

CLASS_COUNT = 32
"""Class 0 has no earlier row, class 1 a delay of 0, and each later class twice the delay of the
one before, up to the whole window."""
_EXPONENT_BIAS = 1022
_SIGN_BIT = -(1 << 63)


class DelayScale:
    """Delays are in time, or in rows if there are no timestamps."""

    def __init__(self, sample: Transfers, row_count: int) -> None:
        time_range = measure_time_range(sample)
        self._is_temporal = time_range is not None
        self.span = float(row_count if time_range is None else time_range[1] - time_range[0])

    def get_positions(self, transfers: Transfers) -> Floats:
        """Return the values whose differences are the delays."""
        positions = transfers.timestamp if self._is_temporal else transfers.row.astype(np.float64)
        assert positions is not None
        return positions

    def classify_rows(self, transfers: Transfers) -> DelayClasses:
        """Return the delay classes of `transfers`, which has all rows of its senders in order."""
        keys = hash_rows(transfers, ("amount",))
        return classify_delays(keys, self.get_positions(transfers), self.span)


@compile_kernel
def classify_delays(keys: Keys, positions: Floats, span: float) -> DelayClasses:
    """Return the class of each position's distance to the preceding one with the same key.

    A position that is not finite has class 0, and precedes no other.
    """
    groups, delays = find_first_indices(keys), np.full(len(keys), np.inf)
    # Most groups are in order already, so only the others are sorted and measured again.
    order = list_rows(np.isfinite(positions), 0)
    is_unsorted = _measure_delays(order, groups, positions, delays)
    is_member = np.zeros(len(keys), np.bool_)
    for index in order:
        is_member[index] = is_unsorted[groups[index]]
    _measure_delays(_sort_indices(list_rows(is_member, 0), positions), groups, positions, delays)
    classes = np.empty(len(keys), np.uint8)
    for index in range(len(keys)):
        delay = delays[index]
        exponent = int(np.float64(delay / span).view(np.int64) >> 52) - _EXPONENT_BIAS
        delay_class = min(max(exponent + CLASS_COUNT - 1, 2), CLASS_COUNT - 1) if delay else 1
        classes[index] = delay_class if np.isfinite(delay) else 0
    return classes


@compile_kernel
def _measure_delays(order: Indices, groups: Indices, positions: Floats, delays: Floats) -> Mask:
    """Write the `delays` of the rows in `order`, and return whether a group has a negative one."""
    last_positions, is_unsorted = np.full(len(groups), -np.inf), np.zeros(len(groups), np.bool_)
    for index in order:
        group, position = groups[index], positions[index]
        delays[index], last_positions[group] = position - last_positions[group], position
        is_unsorted[group] |= delays[index] < 0
    return is_unsorted


@compile_kernel
def _sort_indices(indices: Indices, positions: Floats) -> Indices:
    """Return `indices` in the order of their positions, by a stable radix sort."""
    bits, keys = positions.view(np.int64), np.empty(len(indices), np.uint64)
    for rank, index in enumerate(indices):
        # Flipping the sign bit, and for a negative number all bits, gives unsigned order.
        keys[rank] = bits[index] ^ (bits[index] >> 63 | _SIGN_BIT)
    next_keys, next_indices = np.empty_like(keys), np.empty_like(indices)
    for shift in range(0, 64, 8):
        cursors = np.zeros(256, np.uint32)
        for key in keys:
            cursors[key >> np.uint64(shift) & np.uint64(255)] += 1
        total = 0
        for value in range(256):
            cursors[value], total = total, total + cursors[value]
        for rank in range(len(keys)):
            digit = keys[rank] >> np.uint64(shift) & np.uint64(255)
            next_keys[cursors[digit]], next_indices[cursors[digit]] = keys[rank], indices[rank]
            cursors[digit] += 1
        keys, next_keys, indices, next_indices = next_keys, keys, next_indices, indices
    return indices

"""How soon each row follows an earlier row with the same endpoints and amount."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.signature.grouping import Floats, Keys
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.keys import Indices, find_first_indices, hash_rows
from fedspectra.learning.repair.rows import measure_time_range

DelayClasses = NDArray[np.uint8]

CLASS_COUNT = 32
"""Class 0 has no earlier row, class 1 a delay of 0, and each later class twice the delay of the
one before, up to the whole window."""
_EXPONENT_BIAS = 1022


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
    """Return the class of each position's distance to the preceding one with the same key."""
    groups, classes = find_first_indices(keys), np.empty(len(keys), np.uint8)
    # Most groups are in order already, so the preceding position is that of the preceding index.
    last_positions, delays = np.full(len(keys), -np.inf), np.empty(len(keys))
    is_unsorted = np.zeros(len(keys), np.bool_)
    for index in range(len(keys)):
        group, position = groups[index], positions[index]
        delays[index] = position - last_positions[group]
        is_unsorted[group] |= not delays[index] >= 0
        last_positions[group] = position
    _measure_unsorted_delays(groups, is_unsorted, positions, delays)
    for index in range(len(keys)):
        delay = delays[index]
        exponent = int(np.float64(delay / span).view(np.int64) >> 52) - _EXPONENT_BIAS
        delay_class = min(max(exponent + CLASS_COUNT - 1, 2), CLASS_COUNT - 1) if delay else 1
        classes[index] = delay_class if np.isfinite(delay) else 0
    return classes


@compile_kernel
def _measure_unsorted_delays(
    groups: Indices, is_unsorted: NDArray[np.bool_], positions: Floats, delays: Floats
) -> None:
    """Overwrite `delays` for the unsorted groups. A position that is not finite has no delay."""
    members, count = np.empty(len(groups) + 1, np.uint32), np.uint64(0)
    for index in range(len(groups)):
        members[count] = index
        count += np.uint64(is_unsorted[groups[index]])
    members, cursors = members[:count], np.zeros(len(groups), np.uint32)
    for member in members:
        delays[member] = np.inf
        cursors[groups[member]] += np.isfinite(positions[member])
    ends, group_count, total = np.zeros(len(members) + 1, np.uint32), 0, 0
    for member in members:
        if groups[member] == member:
            cursors[member], total = total, total + int(cursors[member])
            group_count += 1
            ends[group_count] = total
    order = np.empty(total, np.uint32)
    for member in members:
        if np.isfinite(positions[member]):
            order[cursors[groups[member]]] = member
            cursors[groups[member]] += 1
    for group in range(group_count):
        start, stop = np.int64(ends[group]), np.int64(ends[group + 1])
        _sort_by_position(order, start, stop, positions)
        for rank in range(start + 1, stop):
            delays[order[rank]] = positions[order[rank]] - positions[order[rank - 1]]


@compile_kernel
def _sort_by_position(order: Indices, start: np.int64, stop: np.int64, positions: Floats) -> None:
    """Sort `order[start:stop]` by position, then by index.

    Shellsort is an insertion sort for the usual few rows, and stays fast for a million.
    """
    gap = 1
    while 9 * gap < stop - start:
        gap = 3 * gap + 1
    while gap:
        for rank in range(start + gap, stop):
            index, target = order[rank], rank
            while target - gap >= start:
                other = order[target - gap]
                if (positions[other], other) < (positions[index], index):
                    break
                order[target], target = other, target - gap
            order[target] = index
        gap //= 3

"""Finds the bank's own slots that its counterparties must not compare with theirs."""

from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.reconciliation.counting import Counts
from fedspectra.reconciliation.series import (
    DEBIT,
    DEVIANT,
    HOUR_SLOTS,
    IRREGULAR,
    SLOT_COUNT,
    UNKNOWN,
    Int32Array,
)

BURST_FACTOR = 1.5
BURST_DEVIATION = 2.5
"""A slot has a batch posting if its rows exceed `BURST_FACTOR` times the median of the hour before
by this many standard deviations."""
MAX_BURST_SLOT_COUNT = 2 * HOUR_SLOTS
"""So many consecutive slots of a burst stay out of that median. A longer one is the new level."""
PAUSE_FACTOR, MIN_PAUSE_ROW_COUNT = 0.1, 12
"""Slots with at most this share of that median are a pause, if they lack so many debits."""
PAUSE_MARGIN = 2
"""The slots before a pause that its backlog may be filling."""
REPEAT_FACTOR = 1.25
POSTING_EFFECT = 0.3
"""A bank with a larger, significant excess counts as posting a batch too."""
MIN_MARKED_ERROR = 0.015
_AGREEING_SHIFT = 8
_AGREEING = IRREGULAR << _AGREEING_SHIFT


class SlotMarker:
    """Follows the bank's successive counts."""

    def __init__(self) -> None:
        self._end, self._recount_serial, self._is_known = 0, -1, np.zeros(SLOT_COUNT, np.bool_)
        self._totals: FloatArray = np.zeros(SLOT_COUNT)
        self._repeated_slots: set[int] = set()

    def mark_slots(
        self, counts: Counts, faulty_slots: Sequence[range]
    ) -> tuple[Int32Array, BoolArray]:
        """Return the `MARKS` of the slots of `counts`, of which `faulty_slots` had an incident.

        Also return the slots that the bank itself can compare.
        """
        assert counts.slots is not None
        slots = np.arange(counts.slots.end - SLOT_COUNT, counts.slots.end)
        volumes = counts.slots.values[:, :2].sum(axis=0, dtype=np.float32)
        self._record_repeated_slots(counts, volumes.sum(axis=0))
        volumes[:, -1] /= counts.elapsed_share
        is_burst, levels = find_bursts(volumes)
        is_known = counts.slots.is_known & ~_find_pauses(volumes[DEBIT], levels[DEBIT])
        if self._repeated_slots:
            is_known = is_known & ~np.isin(slots, [*self._repeated_slots])
        is_unknown = ~is_known | select_slots(slots, faulty_slots)
        marks = IRREGULAR @ is_burst + UNKNOWN * is_unknown
        return np.asarray(marks[None], np.int32), is_known

    def _record_repeated_slots(self, counts: Counts, totals: FloatArray) -> None:
        """Record the complete slots that a delivery without a new slot has filled again.

        That happens in the hour after a clock has gone back.
        """
        assert counts.slots is not None
        end, lag = counts.slots.end, self._end - counts.slots.end
        if 0 <= lag < SLOT_COUNT and counts.recount_serial == self._recount_serial:
            earlier = self._totals[: SLOT_COUNT - lag]
            is_repeated = (totals[lag:] > REPEAT_FACTOR * earlier) & counts.slots.is_known[lag:]
            is_repeated &= self._is_known[: len(earlier)]
            is_repeated[: -2 * HOUR_SLOTS] = False
            self._repeated_slots.update((end - len(earlier) + np.flatnonzero(is_repeated)).tolist())
        self._repeated_slots = {each for each in self._repeated_slots if each >= end - SLOT_COUNT}
        self._end, self._totals, self._recount_serial = end, totals, counts.recount_serial
        self._is_known = counts.slots.is_known.copy()
        self._is_known[-1] &= counts.elapsed_share == 1


def mark_effects(
    effects: FloatArray, variances: FloatArray, total_effects: FloatArray, is_late: BoolArray
) -> Int32Array:
    """Return the `MARKS` of the slots with the bank's `effects` [direction, slot].

    `total_effects` discount no reference, because a posting may have the rows of only some.
    A direction that `is_late` is incomplete in every new slot.
    """
    errors = np.sqrt(variances + MIN_MARKED_ERROR**2)
    is_posting = effects > np.maximum(POSTING_EFFECT, BURST_DEVIATION * errors)
    is_deviant = (np.abs(effects) > BURST_DEVIATION * errors) | is_late[:, None]
    is_agreeing = np.maximum(effects, total_effects) + errors < POSTING_EFFECT
    marks = IRREGULAR @ is_posting + DEVIANT @ is_deviant + _AGREEING @ is_agreeing
    return np.asarray(marks, np.int32)[None]


def merge_marks(volume_marks: Int32Array, effect_marks: Int32Array) -> Int32Array:
    """Return the marks of both, without the bursts that the references have too."""
    return volume_marks & ~(effect_marks >> _AGREEING_SHIFT) | effect_marks & (UNKNOWN - 1)


def select_slots(slots: np.ndarray, ranges: Sequence[range]) -> BoolArray:
    """Return which of `slots` lie in one of `ranges`."""
    is_selected = np.zeros(len(slots), np.bool_)
    for each in ranges:
        is_selected |= (slots >= each.start) & (slots < each.stop)
    return is_selected


@compile_kernel
def _find_pauses(debits: FloatArray, levels: FloatArray) -> BoolArray:
    """Return the slots of each pause in `debits` that has ended, and the incomplete ones around it.

    An export that has paused sends its live rows beside the backlog. Whether that arrives is left
    to the bank's own statistics, and to its days. `levels` are the medians of the hour before.
    """
    is_paused, start = np.zeros(len(debits), np.bool_), 0
    for slot in range(len(debits)):
        if debits[slot] > PAUSE_FACTOR * levels[start] or not levels[start]:
            if (slot - start) * levels[start] >= MIN_PAUSE_ROW_COUNT:
                is_paused[max(start - PAUSE_MARGIN, 0) : slot + 1] = True
            start = slot + 1
    return is_paused


@compile_kernel
def find_bursts(volumes: FloatArray) -> tuple[BoolArray, FloatArray]:
    """Return which of `volumes` [direction, slot] are bursts, and the median of the `HOUR_SLOTS`
    before each, in which a burst has the value of its own median. Earlier slots equal the first."""
    is_burst, medians = np.zeros(volumes.shape, np.bool_), np.empty_like(volumes)
    for direction, values in enumerate(volumes.copy()):
        window, burst_slot_count = np.full(HOUR_SLOTS, values[0]), 0
        for slot, value in enumerate(values):
            medians[direction, slot] = level = window[HOUR_SLOTS // 2]
            limit = BURST_FACTOR * level + BURST_DEVIATION * np.sqrt(level + 1)
            is_burst[direction, slot] = value > limit
            burst_slot_count = (burst_slot_count + 1) * (value > limit)
            if 0 < burst_slot_count <= MAX_BURST_SLOT_COUNT:
                values[slot] = value = level
            index = np.searchsorted(window, values[max(slot - HOUR_SLOTS, 0)])
            while index and window[index - 1] > value:
                window[index], index = window[index - 1], index - 1
            while index < HOUR_SLOTS - 1 and window[index + 1] < value:
                window[index], index = window[index + 1], index + 1
            window[index] = value
    return is_burst, medians

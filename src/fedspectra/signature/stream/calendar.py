"""A bank's routine volume and pauses, by time of day and day of the week."""

from typing import Self

import msgspec
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.clocks import MIN_NIGHT_SECONDS
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import DAY_SECONDS, MAX_SLOT_COUNT

_BATCH_RADIUS = 9
"""A peak of up to twice this many slots is a batch, whose time varies too much to be expected."""
_PAUSE_RADIUS = 36
_SHIFT_RADIUS = 18
"""Slots by which daylight saving time or a late batch can move a rise in volume."""
_SLOTS_PER_WEEK = 7 * SLOTS_PER_DAY
_NIGHT_SLOT_COUNT = MIN_NIGHT_SECONDS // SLOT_SECONDS


class Calendar(msgspec.Struct, frozen=True):
    """What to expect in each slot of a day."""

    row_counts: Float64Array
    """`[2, SLOTS_PER_DAY]`: the routine rows on a weekday and at the weekend, without batches."""
    pauses: Float64Array
    """`[SLOTS_PER_DAY]`: the longest run of empty slots that began within 3 hours of the slot."""
    pause_row_count: float
    """The rows that were expected during the third largest pause. Two may have been outages."""
    weekly_pauses: Float64Array | None = None
    """`[7 * SLOTS_PER_DAY]`, from Monday: `pauses`, but with those of a day or more only on the
    days of the week that had one. None in the state of release 0.2."""

    @classmethod
    def fit(cls, history: Rows, is_healthy_slot: BoolArray) -> Self:
        """Fit the calendar to the slots of `history` that `is_healthy_slot` selects."""
        counts = history.sum_by_slot(history.is_routine)
        day_kinds, day_slots = _locate_slots(history.slots.edges)
        smoothed = _view_neighbors(counts, 1).mean(axis=1)
        overall = _compute_medians(smoothed[is_healthy_slot], day_slots[is_healthy_slot])
        row_counts = np.zeros((2, SLOTS_PER_DAY))
        for kind in range(2):
            is_used = is_healthy_slot & (day_kinds == kind)
            medians = _compute_medians(smoothed[is_used], day_slots[is_used])
            medians = np.nan_to_num(np.where(np.isnan(medians), overall, medians))
            minima = _view_neighbors(medians, _BATCH_RADIUS).min(axis=1)
            envelope = _view_neighbors(minima, _BATCH_RADIUS).max(axis=1)
            row_counts[kind] = np.minimum(_view_neighbors(envelope, 3).mean(axis=1), envelope)

        pauses = np.zeros(SLOTS_PER_DAY)
        occupied = np.flatnonzero((history.sum_by_slot(history.is_current) > 0) | ~is_healthy_slot)
        np.maximum.at(pauses, day_slots[occupied[:-1]], np.diff(occupied) - 1.0)
        expected = np.cumsum(row_counts[day_kinds, day_slots])
        missing_counts = np.append(expected[occupied[1:] - 1] - expected[occupied[:-1]], [0, 0, 0])
        pauses = _view_neighbors(pauses, _PAUSE_RADIUS).max(axis=1)
        weekly_pauses = _fit_weekly_pauses(
            _locate_week_slots(history.slots.edges), occupied, pauses
        )
        return cls(row_counts, pauses, float(np.sort(missing_counts)[-3]), weekly_pauses)

    def predict_row_counts(self, edges: Float64Array) -> Float64Array:
        """Return the routine rows of a whole slot at each interval between `edges`."""
        return self.row_counts[_locate_slots(edges)]

    def predict_total_counts(
        self, start: float, ends: Float64Array, min_row_count: float
    ) -> Float64Array:
        """Return the routine rows from `start` to each of `ends`, at `min_row_count` per slot or
        more."""
        count = np.clip((ends.max(initial=start) - start) / SLOT_SECONDS + 1, 1, MAX_SLOT_COUNT)
        edges = start + SLOT_SECONDS * np.arange(int(count) + 1.0)
        totals = np.cumsum(np.maximum(self.predict_row_counts(edges), min_row_count))
        return np.asarray(np.interp(ends, edges, np.append(0, totals)))

    def predict_lowest_counts(self, edges: Float64Array) -> Float64Array:
        """Return the lowest `predict_row_counts` within 90 minutes of each interval of `edges`."""
        day_kinds, day_slots = _locate_slots(edges)
        neighbors = day_slots[:, None] + np.arange(-_SHIFT_RADIUS, _SHIFT_RADIUS + 1)
        counts: Float64Array = self.row_counts[day_kinds[:, None], neighbors % SLOTS_PER_DAY].min(1)
        return counts

    def predict_pauses(self, edges: Float64Array) -> Float64Array:
        """Return the number of empty slots that is routine from each interval between `edges`."""
        return 1.5 * self.pauses[_locate_slots(edges)[1]]

    def predict_weekly_pauses(self, edges: Float64Array) -> Float64Array:
        """Return `predict_pauses` without the weekend's pause on the other days of the week."""
        if self.weekly_pauses is None:
            return self.predict_pauses(edges)
        return 1.5 * self.weekly_pauses[_locate_week_slots(edges)]

    def is_unusual_gap(self, start: float, end: float) -> bool:
        """Return whether the empty time from `start` to `end` is not the routine pause near it.

        It is not if it skips business hours, and yet leaves a quarter of that pause out.
        """
        slot_count = int(np.clip((end - start) / SLOT_SECONDS, 1, MAX_SLOT_COUNT))
        edges = start + SLOT_SECONDS * np.arange(slot_count + 1.0)
        busy_count = np.count_nonzero(self.predict_row_counts(edges) >= 1)
        pause = self.pauses[_locate_slots(edges)[1][0]]
        # `pauses` has the weekend at the closing time of every day.
        if (night_slot_count := np.count_nonzero(self.row_counts[0] < 1)) >= _NIGHT_SLOT_COUNT:
            pause = min(pause, night_slot_count)
        return bool(busy_count >= _SHIFT_RADIUS and slot_count - busy_count < 0.75 * pause)

    def is_usual_opening(self, time: float) -> bool:
        """Return whether under 90 minutes of the `MIN_NIGHT_SECONDS` before `time` have rows."""
        edges = time + SLOT_SECONDS * np.arange(-_NIGHT_SLOT_COUNT, 1.0)
        return bool(np.count_nonzero(self.predict_row_counts(edges) >= 1) < _SHIFT_RADIUS)


def _locate_slots(edges: Float64Array) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return 1 at the weekend or else 0, and the slot of the day, of each interval's middle."""
    days, day_slots = np.divmod(_locate_week_slots(edges), SLOTS_PER_DAY)
    return days // 5, day_slots


def _locate_week_slots(edges: Float64Array) -> NDArray[np.intp]:
    """Return the slot of the week, counted from Monday, of each interval's middle."""
    seconds = (edges[:-1] + edges[1:]).astype(np.intp) // 2 + 3 * DAY_SECONDS
    return seconds // SLOT_SECONDS % _SLOTS_PER_WEEK


def _fit_weekly_pauses(
    week_slots: NDArray[np.intp], occupied: NDArray[np.intp], pauses: Float64Array
) -> Float64Array:
    """Return `Calendar.weekly_pauses`, given the history's `week_slots` and `occupied` indices."""
    starts, lengths = week_slots[occupied[:-1]], np.diff(occupied) - 1
    is_long = lengths >= SLOTS_PER_DAY
    short_pauses, has_long_pause = np.zeros(SLOTS_PER_DAY), np.zeros(_SLOTS_PER_WEEK, np.bool_)
    np.maximum.at(short_pauses, starts[~is_long] % SLOTS_PER_DAY, lengths[~is_long])
    short_pauses = _view_neighbors(short_pauses, _PAUSE_RADIUS).max(axis=1)
    for start, length in zip(starts[is_long], lengths[is_long], strict=True):
        has_long_pause[np.arange(start - _PAUSE_RADIUS, start + length) % _SLOTS_PER_WEEK] = True
    return np.where(has_long_pause, np.tile(pauses, 7), np.tile(short_pauses, 7))


def _compute_medians(values: Float64Array, day_slots: NDArray[np.intp]) -> Float64Array:
    """Return the lower median of `values` for each slot of the day; NaN if it has none."""
    counts = np.bincount(day_slots, minlength=SLOTS_PER_DAY)
    ordered = np.append(values[np.lexsort((values, day_slots))], np.nan)
    return ordered[np.where(counts > 0, np.cumsum(counts) - counts // 2 - 1, -1)]


def _view_neighbors(values: Float64Array, radius: int) -> Float64Array:
    """Return `[len(values), 2 * radius + 1]`: each of the cyclic `values` with its neighbors."""
    return sliding_window_view(np.pad(values, radius, "wrap"), 2 * radius + 1)

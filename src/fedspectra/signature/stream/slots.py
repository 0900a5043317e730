"""Cuts a history, or a batch of new rows, into slots of the data's time."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

HOUR_SECONDS = 3600
DAY_SECONDS = 86_400
MAX_SLOT_COUNT = 35 * SLOTS_PER_DAY
LATE_SECONDS = 1500
"""A row that is further behind the clock belongs to a backfill, a replay or a shifted clock."""
MAX_LATE_DELIVERY_COUNT = 12
"""After this many late deliveries in a row, each later than the last, the clock is set back."""
_MIN_HISTORY_DENSITY = 0.02
"""The last rows of a history are future-dated if they are sparser than this share of its mean."""
_DATE_RESOLUTION = 1800
"""Midnight is a multiple of this in nearly every time zone."""
_MIN_DIVIDED_SIZE, _MIN_INITIAL_DIVIDED_SIZE = 1.5, 2.5
"""Smaller deliveries of dates are single slots. The second limit applies until `delivery_size`
covers a day's rows, since it may be the mean of the busy hours."""
_CALENDAR_RANGE = (1e8, 4e9)


class Clock(NamedTuple):
    """How far a feed has been scored, in Unix seconds."""

    time: float
    """End of the last slot."""
    slot_count: int = 0
    latest_date: float = 0.0
    """With dates only, like the next three fields: the median date of the last delivery."""
    late_count: int = 0
    """The consecutive deliveries that were more than a day behind `time`."""
    delivery_count: int = 0
    delivery_size: float = 1.0
    """The geometric mean of the recent deliveries' rows, in mean slots."""


@dataclass(frozen=True)
class Slots:
    """The slots of one batch."""

    edges: Float64Array
    """The `count + 1` bounds. A batch of late rows has one slot without duration."""
    clock: Clock
    """The clock after the delivery."""

    @property
    def count(self) -> int:
        return len(self.edges) - 1


class SlotAssignment(NamedTuple):
    """The rows of one batch in `slots`. The arrays are in slot order."""

    slots: Slots
    order: NDArray[np.intp]
    """Per row: its index in the delivery."""
    indices: NDArray[np.int16]
    """Per row: its slot."""
    times: Float64Array
    """Per row: its estimated time. With dates only, `SLOT_SECONDS` times its slot's number."""
    is_timed: BoolArray
    """Per row: whether `times` is its own timestamp."""
    is_current: BoolArray
    """Per row: whether it is not late."""


def assign_timed_slots(
    times: Float64Array, is_timed: BoolArray, clock: Clock, end: float
) -> SlotAssignment:
    """Cut the time from `clock` to `end` into equal slots of about 5 minutes.

    `times` are those of `estimate_times`, and `is_timed` is `has_time_of_day`.
    """
    order = np.argsort(times, kind="stable")
    times = times[order]
    np.minimum(times, end, out=times)
    start = max(clock.time, end - MAX_SLOT_COUNT * SLOT_SECONDS)
    count = max(round((end - start) / SLOT_SECONDS), 1)
    edges = start + np.arange(count + 1) * (max(end - start, 0) / count)
    row_counts = np.diff(times.searchsorted(edges[1:-1], "right"), prepend=0, append=len(times))
    return SlotAssignment(
        slots=Slots(edges, Clock(max(start, end), clock.slot_count + count)),
        order=order,
        indices=np.arange(count, dtype=np.int16).repeat(row_counts),
        times=times,
        is_timed=is_timed[order],
        is_current=(times >= start - LATE_SECONDS) & (end > start),
    )


def assign_dated_slots(
    dates: Float64Array, clock: Clock | None, rows_per_slot: float, is_prompt: bool = False
) -> SlotAssignment:
    """Cut rows that have only a date into as many slots as a delivery usually spans.

    A history, or the rows of more than half a day, are cut into slots of `rows_per_slot` rows.
    If the delivery `is_prompt`, so many rows are a surge instead.
    """
    order = np.argsort(dates, kind="stable")
    median = float(dates[order[len(dates) // 2]])
    count = min(round(len(dates) / rows_per_slot), MAX_SLOT_COUNT)
    delivery_count, size = (clock.delivery_count, clock.delivery_size) if clock else (0, 1.0)
    if clock and (is_prompt or count <= SLOTS_PER_DAY // 2):
        delivery_count += 1
        size *= (len(dates) / rows_per_slot / size) ** (1 / min(delivery_count + 1, SLOTS_PER_DAY))
        is_initial = delivery_count * size < SLOTS_PER_DAY
        min_size = _MIN_INITIAL_DIVIDED_SIZE if is_initial else _MIN_DIVIDED_SIZE
        count = min(round(size), len(dates)) if size >= min_size else 1
    count = max(count, 1)
    indices = (np.arange(len(dates)) * count // len(dates)).astype(np.int16)
    middle_rows = ((np.arange(count) + 0.5) * len(dates) / count).astype(np.intp)
    ends = dates[order[middle_rows]]
    if clock:
        # A date counts once rows fill the time up to it, or a second delivery has reached it.
        spanned_days = np.round(len(dates) / rows_per_slot / SLOTS_PER_DAY * 4 + 0.499)
        reachable_time = clock.time + DAY_SECONDS * spanned_days
        ends = np.minimum(ends, max(reachable_time, min(clock.latest_date, median)))
    else:
        ends = np.minimum(ends, find_history_extent(dates[order], DAY_SECONDS)[1])
    clock = clock or Clock(float(ends[0]))
    is_late = median < clock.time - DAY_SECONDS
    late_count = is_late * (clock.late_count + (median >= clock.latest_date))
    start = median if late_count >= MAX_LATE_DELIVERY_COUNT else clock.time
    edges = np.maximum(np.concatenate([ends[:1], ends]), start)
    slot_count = clock.slot_count + count
    next_clock = Clock(
        float(edges[-1]), slot_count, median, late_count, delivery_count, float(size)
    )
    is_current = (dates >= start - DAY_SECONDS)[order]
    return SlotAssignment(
        slots=Slots(edges, next_clock),
        order=order,
        indices=indices,
        times=(np.arange(clock.slot_count, slot_count, dtype=np.float64) * SLOT_SECONDS)[indices],
        is_timed=np.zeros(len(dates), np.bool_),
        is_current=is_current,
    )


def is_night(times: Float64Array | float, lead: float = 0) -> BoolArray:
    """Return whether daylight saving time can begin or end at each of `times`: 23:00 to 04:30.

    With `lead`, return whether it can do so within that many seconds from each.
    """
    return np.asarray((times + lead + HOUR_SECONDS) % DAY_SECONDS < lead + 5.5 * HOUR_SECONDS)


def is_calendar_time(timestamps: Float64Array) -> BoolArray:
    """Return whether each of `timestamps` is neither missing nor a placeholder such as 0."""
    return (timestamps > _CALENDAR_RANGE[0]) & (timestamps < _CALENDAR_RANGE[1])


def has_time_of_day(timestamps: Float64Array) -> BoolArray:
    """Return whether each of `timestamps` is a calendar time that cannot be a mere date."""
    half_hours = timestamps / _DATE_RESOLUTION
    return np.asarray(is_calendar_time(timestamps) & (half_hours != np.floor(half_hours)))


def estimate_times(timestamps: Float64Array, default_time: float) -> Float64Array:
    """Return each row's time. A row without a time of day takes that of the row before it.

    If no row has one, a row without a timestamp gets `default_time`.
    """
    is_timed = has_time_of_day(timestamps)
    if is_timed.all():
        return timestamps
    if not is_timed.any():
        return np.where(is_calendar_time(timestamps), timestamps, default_time)
    sources = np.where(is_timed, np.arange(len(timestamps)), is_timed.argmax())
    return timestamps[np.maximum.accumulate(sources)]


def find_extent(times: Float64Array) -> tuple[float, float]:
    """Return the first and last of the sorted `times`, without outliers such as future dates."""
    low, high = times[len(times) // 10], times[(len(times) - 1) * 9 // 10]
    margin = max(high - low, LATE_SECONDS)
    first, stop = times.searchsorted([low - margin, high + margin])
    return float(times[first]), float(times[stop - 1])


def find_dense_end(times: Float64Array, min_counts: Float64Array) -> float | None:
    """Return the one of the sorted `times` up to which the rows most exceed their `min_counts`.

    Return None if they do so up to none of them.
    """
    excess = np.arange(1, len(times) + 1) - min_counts
    return float(times[excess.argmax()]) if excess.max(initial=0) > 0 else None


def find_history_extent(times: Float64Array, resolution: float) -> tuple[float, float]:
    """Return `find_extent` of a history's sorted `times`, without a sparse, future-dated end."""
    start, end = find_extent(times)
    times = times[: times.searchsorted(end, "right")]
    mean_rate = len(times) / (end - start + resolution)
    min_counts = _MIN_HISTORY_DENSITY * mean_rate * np.maximum(times - start, 0)
    return start, max(find_dense_end(times, min_counts) or end, start)

"""Cuts a delivery, the rows that one ingest appended, into slots of the data's time."""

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
_MIN_CLOCK_ROW_COUNT = 5
"""A smaller delivery may consist of late rows, and shows no change of the clock."""
_DATE_RESOLUTION = 1800
"""Midnight is a multiple of this in nearly every time zone."""
_MIN_DIVIDED_SIZE = 4
"""Smaller deliveries of dates may be single slots of the busy hours."""
_CALENDAR_RANGE = (1e8, 4e9)


class Clock(NamedTuple):
    """How far a feed has come, in Unix seconds."""

    time: float
    """End of the last slot."""
    latest_time: float
    """End of the last delivery. It is before `time` if that delivery was late."""
    jump: float = 0.0
    """The last discontinuity of more than `LATE_SECONDS` between two deliveries."""
    late_count: int = 0
    slot_count: int = 0
    delivery_count: int = 0
    delivery_size: float = 1.0
    """With dates only: the geometric mean of the recent deliveries' rows, in mean slots."""


@dataclass(frozen=True)
class Slots:
    """The slots of one delivery. The per-row arrays are in slot order."""

    edges: Float64Array
    """The `count + 1` bounds. A late delivery has one slot without duration."""
    order: NDArray[np.intp]
    """Per row: its index in the delivery."""
    indices: NDArray[np.intp]
    """Per row: its slot."""
    times: Float64Array
    """Per row: its estimated time. With dates only, `SLOT_SECONDS` times its slot's number."""
    is_timed: BoolArray
    """Per row: whether `times` is its own timestamp."""
    is_current: BoolArray
    """Per row: whether it is not late."""
    clock: Clock
    """The clock after the delivery."""

    @property
    def count(self) -> int:
        return len(self.edges) - 1


def assign_timed_slots(timestamps: Float64Array, clock: Clock | None) -> Slots:
    """Cut the time from `clock` to the end of the delivery into equal slots of about 5 minutes.

    A row without a time of day takes that of the row before it. `clock` is None for a history.
    """
    times, is_timed = _estimate_times(timestamps, clock)
    order = np.argsort(times, kind="stable")
    times, is_timed = times[order], is_timed[order]
    start, end = _find_extent(times)
    times = np.minimum(times, end)
    clock = clock or Clock(start, start)
    quartile = times[len(times) // 4]
    gap = quartile - (end - quartile) / 3 - (clock.time if end > clock.time else clock.latest_time)
    is_late = end < clock.time - LATE_SECONDS
    late_count = is_late * (clock.late_count + (end > clock.latest_time))
    start = start if late_count >= MAX_LATE_DELIVERY_COUNT else clock.time
    start = max(start, end - MAX_SLOT_COUNT * SLOT_SECONDS)
    count = max(round((end - start) / SLOT_SECONDS), 1)
    edges = start + np.arange(count + 1) * (max(end - start, 0) / count)
    is_jump = abs(gap) > (1.5 * HOUR_SECONDS if is_night(clock.time) else LATE_SECONDS)
    jump = float(gap) if is_jump and clock.slot_count else clock.jump
    latest_time = end
    if len(times) < _MIN_CLOCK_ROW_COUNT:
        jump, latest_time = clock.jump, max(end, clock.latest_time)
    return Slots(
        edges=edges,
        order=order,
        indices=edges[1:-1].searchsorted(times),
        times=times,
        is_timed=is_timed,
        is_current=(times >= start - LATE_SECONDS) & (end > start),
        clock=Clock(max(start, end), latest_time, jump, late_count, clock.slot_count + count),
    )


def assign_dated_slots(dates: Float64Array, clock: Clock | None, rows_per_slot: float) -> Slots:
    """Cut rows that have only a date into as many slots as a delivery usually spans.

    A history, or the rows of more than half a day, are cut into slots of `rows_per_slot` rows.
    """
    dates = np.where(is_calendar_time(dates), dates, clock.time if clock else np.nanmedian(dates))
    order = np.argsort(dates, kind="stable")
    count = min(round(len(dates) / rows_per_slot), MAX_SLOT_COUNT)
    delivery_count, size = (clock.delivery_count, clock.delivery_size) if clock else (0, 1.0)
    if clock and count <= SLOTS_PER_DAY // 2:
        delivery_count += 1
        size *= (len(dates) / rows_per_slot / size) ** (1 / min(delivery_count + 1, SLOTS_PER_DAY))
        count = min(round(size), len(dates)) if size >= _MIN_DIVIDED_SIZE else 1
    count = max(count, 1)
    indices = np.arange(len(dates)) * count // len(dates)
    middle_rows = ((np.arange(count) + 0.5) * len(dates) / count).astype(np.intp)
    ends = dates[order[middle_rows]]
    clock = clock or Clock(float(ends[0]), float(ends[0]))
    edges = np.maximum(np.concatenate([ends[:1], ends]), clock.time)
    time = float(edges[-1])
    return Slots(
        edges=edges,
        order=order,
        indices=indices,
        times=((clock.slot_count + indices) * SLOT_SECONDS).astype(np.float64),
        is_timed=np.zeros(len(dates), np.bool_),
        is_current=dates[order] >= clock.time - DAY_SECONDS,
        clock=Clock(time, time, 0.0, 0, clock.slot_count + count, delivery_count, size),
    )


def is_night(times: Float64Array | float) -> BoolArray:
    """Return whether daylight saving time can begin or end at each of `times`: 23:00 to 04:30."""
    return np.asarray((times + HOUR_SECONDS) % DAY_SECONDS < 5.5 * HOUR_SECONDS)


def is_calendar_time(timestamps: Float64Array) -> BoolArray:
    """Return whether each of `timestamps` is neither missing nor a placeholder such as 0."""
    return (timestamps > _CALENDAR_RANGE[0]) & (timestamps < _CALENDAR_RANGE[1])


def _estimate_times(
    timestamps: Float64Array, clock: Clock | None
) -> tuple[Float64Array, BoolArray]:
    """Return each row's time, and whether it is the row's own timestamp."""
    is_valid = is_calendar_time(timestamps)
    half_hours = timestamps / _DATE_RESOLUTION
    is_timed = is_valid & (half_hours != np.floor(half_hours))
    if is_timed.all():
        return timestamps, is_timed
    if not is_timed.any():
        default_time = clock.time if clock else np.nanmedian(timestamps)
        return np.where(is_valid, timestamps, default_time), is_timed
    sources = np.where(is_timed, np.arange(len(timestamps)), is_timed.argmax())
    return timestamps[np.maximum.accumulate(sources)], is_timed


def _find_extent(times: Float64Array) -> tuple[float, float]:
    """Return the first and last of the sorted `times`, without outliers such as future dates."""
    low, high = times[len(times) // 10], times[(len(times) - 1) * 9 // 10]
    margin = max(high - low, LATE_SECONDS)
    first, stop = times.searchsorted([low - margin, high + margin])
    return float(times[first]), float(times[stop - 1])

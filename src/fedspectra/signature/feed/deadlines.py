"""When a feed's next delivery is overdue, and when it counts as missed."""

import math

import msgspec
import numpy as np

from fedspectra.protocol.evidence import SLOT_SECONDS, Deadlines
from fedspectra.signature.feed.gaps import (
    DAY_SECONDS,
    HOUR_SECONDS,
    MAX_SHORT_GAP,
    WEEK_SECONDS,
    Gaps,
    RowActivity,
    round_duration,
)
from fedspectra.signature.feed.schedule import FeedSchedule

_MAX_GAP_FACTOR = 3.0
"""A gap of this multiple of the history's longest one does not occur by chance."""
_INTERVAL_COUNT = 5
_UNDECLARED_TIMEOUT = 22 * HOUR_SECONDS
"""Without an `export_interval`, a delivery is missed once the next day's is overdue too."""
_OPENING_MARGIN = 1.5 * HOUR_SECONDS
"""Covers a change of daylight saving time, and a late start."""
_MIN_MISSED_SLOT_COUNT = 16
"""A missed delivery takes at least the time in which this many slots usually have rows."""
_FIRST_SATURDAY = 2 * DAY_SECONDS
_LONG_WEEKEND_SECONDS = 3.75 * DAY_SECONDS
"""From Saturday 00:00 until a bank in any time zone has opened after a holiday on Monday."""
_MAX_CLOSED_PERIOD_COUNT = 14


class DeliveryLog(msgspec.Struct, kw_only=True):
    """When the deliveries that continued the feed arrived, on the arrival clock."""

    observed_since: float | None = None
    first_delivered_at: float | None = None
    delivered_at: float | None = None
    """The last arrival, or the time at which the client found a delivery without one."""
    is_arrival_known: bool = False
    intervals: tuple[float, ...] = ()
    """The last times between two exports."""
    gaps: Gaps = msgspec.field(default_factory=Gaps)

    def record_delivery(self, time: float, is_arrival_known: bool, is_stale: bool) -> None:
        """Add a delivery at `time`. The gap before it is not routine if the feed `is_stale`."""
        previous = self.delivered_at
        is_measured = self.is_arrival_known and is_arrival_known and not is_stale
        if previous is not None and is_measured and time - previous >= SLOT_SECONDS / 10:
            self.intervals = (*self.intervals, time - previous)[-_INTERVAL_COUNT:]
            self.gaps = self.gaps.add_events(np.array([previous, time]))
        self.first_delivered_at = self.first_delivered_at or time
        self.delivered_at, self.is_arrival_known = time, is_arrival_known

    def compute_deadlines(
        self, activity: RowActivity, data_time: float, schedule: FeedSchedule
    ) -> Deadlines | None:
        """Return the deadlines of the next delivery, or None if nothing shows that one is due.

        `data_time` is that of the last delivered row, and `activity` predicts the next one.
        """
        start = self.observed_since if self.delivered_at is None else self.delivered_at
        if start is None:
            return None
        offset = data_time - start
        if schedule.export_interval:
            overdue_at = _find_declared_due_time(start, offset, activity, schedule)
            missed_at = overdue_at + max(schedule.lateness_seconds, SLOT_SECONDS)
        elif self.delivered_at is None:
            return None
        else:
            overdue_at = self._find_observed_due_time(start, data_time, activity)
            if activity.is_small and not schedule.business_hours:
                overdue_at = self._skip_unobserved_time(overdue_at, offset)
            if (opens_at := schedule.find_open_time(overdue_at)) > overdue_at:
                overdue_at = self._find_observed_due_time(opens_at, opens_at + offset, activity)
            missed_at = self._find_missed_time(overdue_at, offset, activity, schedule)
        return Deadlines(*(60 * math.ceil(each / 60) for each in (overdue_at, missed_at)))

    def _find_observed_due_time(
        self, start: float, data_time: float, activity: RowActivity
    ) -> float:
        """Return the time by which earlier days had a delivery, after one at `start`."""
        # The largest interval may be an outage. Until there are two, the export may be daily.
        interval = max(sorted(self.intervals)[:-1], default=DAY_SECONDS)
        interval = max(interval, SLOT_SECONDS)
        due_at = start + interval + activity.predict_wait(data_time, 1.0, interval)
        due_at = max(due_at, start + self.gaps.find_short_gap(start))
        return max(due_at, self.gaps.find_long_gap_end(start, start + HOUR_SECONDS) or due_at)

    def _skip_unobserved_time(self, time: float, offset: float) -> float:
        """Return `time`, moved past the first day of deliveries and past the first weekend.

        `offset` is the data time minus the time on the arrival clock.
        """
        time = max(time, (self.first_delivered_at or 0) + DAY_SECONDS + _OPENING_MARGIN)
        saturday = self._find_unobserved_saturday(time, offset)
        while saturday is not None and time < saturday + 2 * DAY_SECONDS:
            time += DAY_SECONDS
        return time

    def _find_unobserved_saturday(self, time: float, offset: float) -> float | None:
        """Return the last start of a Saturday up to `time`, unless an earlier one was observed."""
        saturday = time - (time + offset - _FIRST_SATURDAY) % WEEK_SECONDS
        return saturday if (self.observed_since or 0) > saturday - WEEK_SECONDS else None

    def _find_missed_time(
        self, overdue_at: float, offset: float, activity: RowActivity, schedule: FeedSchedule
    ) -> float:
        """Return when a delivery that is due at `overdue_at` has been missed beyond a holiday.

        `offset` is the data time minus the time on the arrival clock.
        """
        assert self.delivered_at is not None
        if len(self.intervals) < 2:
            return overdue_at + WEEK_SECONDS
        timeout = _MIN_MISSED_SLOT_COUNT * round_duration(activity.mean_gap)
        timeout = max(timeout, _UNDECLARED_TIMEOUT)
        routine_gaps = self.gaps.list_nearby_gaps(self.delivered_at)
        has_closed = max([overdue_at - self.delivered_at, *routine_gaps]) > MAX_SHORT_GAP
        if activity.is_small and has_closed and not schedule.holidays:
            # A job that has stopped at its closing time may keep two holidays in a row.
            timeout += DAY_SECONDS
        time = schedule.find_open_time(overdue_at + timeout)
        # A small bank's last delivery before a holiday can precede its closing time by hours.
        lookahead = activity.is_small * 2 * MAX_SHORT_GAP
        time = max(
            time + activity.predict_wait(time + offset, 0.0, lookahead),
            self.gaps.find_long_gap_end(time, time + lookahead) or time,
        )
        time += _OPENING_MARGIN
        # The history does not show whether the export job runs at the weekend.
        latest = time + DAY_SECONDS * activity.is_date_only
        saturday = self._find_unobserved_saturday(latest, offset)
        if (
            not saturday
            or schedule.business_hours
            or self.delivered_at > saturday + 2 * DAY_SECONDS
        ):
            return time
        return max(time, saturday + _LONG_WEEKEND_SECONDS)


def _find_declared_due_time(
    start: float, offset: float, activity: RowActivity, schedule: FeedSchedule
) -> float:
    """Return the time of the first export after `start` that is certain to have rows.

    `offset` is the data time minus the time on the arrival clock.
    """
    interval, time = schedule.export_interval or 0, start
    for _ in range(_MAX_CLOSED_PERIOD_COUNT):
        wait = activity.predict_wait(time + offset, _MAX_GAP_FACTOR, 2 * SLOT_SECONDS)
        due_at = time + interval + wait * (wait >= interval)
        if (time := schedule.find_open_time(due_at)) == due_at:
            break
    return time

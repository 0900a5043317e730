"""How far a feed with times of day has been delivered, which is ahead of the scored slots."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.feed.schedule import FeedObservation
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    HOUR_SECONDS,
    LATE_SECONDS,
    MAX_LATE_DELIVERY_COUNT,
    find_dense_end,
    find_extent,
)

_MIN_DENSITY = 0.1
"""Beyond the export period, rows advance the feed if they reach this share of the usual ones."""
_MIN_CLOCK_ROW_COUNT = 5
"""A smaller delivery may consist of late rows, and shows no change of the clock."""
_MIN_SHIFTED_COUNT = 2
"""Consecutive late deliveries that count as live rows under a shifted clock."""
_MIN_SPLIT_SHARE = 0.1
_MAX_BREAK_SHARE = 0.1
_SPLIT_MEMORY_SECONDS = 8 * DAY_SECONDS


class Batch(NamedTuple):
    """The delivered rows up to `end`, which are scored together."""

    end: float
    row_count: int | None = None
    """The rows of the delivery that ends there, if one does."""
    start: float | None = None
    """Where its slots begin, unless they follow the scored ones."""
    is_prompt: bool = False
    """With dates only: whether it arrived too soon after the last one to span half a day."""


class Backlog(NamedTuple):
    """The data times of a pause, whose rows can drain beside the live rows that follow it."""

    start: float
    end: float
    last_end: float
    last_arrived_at: float | None
    """`Arrivals.end`, and the arrival time, when rows of the pause last arrived."""
    is_draining: bool = False
    """Whether any have. A long backlog then has breaks of its own, as its pause had."""

    def is_open(self, end: float, observation: FeedObservation) -> bool:
        """Return whether neither the feed's `end` nor the time has passed the allowed lateness."""
        elapsed = (observation.time or 0) - (self.last_arrived_at or np.inf)
        break_seconds = self.is_draining * _MAX_BREAK_SHARE * (self.end - self.start)
        timeout = max(observation.schedule.lateness_seconds, break_seconds)
        return max(end - self.last_end, elapsed) < timeout


class Arrivals(msgspec.Struct, kw_only=True):
    """The progress of the deliveries, in Unix seconds of the data's time."""

    end: float
    """Rows after this time are future-dated, and wait until the feed reaches them."""
    max_end: float
    """The largest `end` so far."""
    batches: list[Batch] = []
    """The deliveries whose slots have not been scored."""
    gap: tuple[float, float] = (0.0, 0.0)
    """The extent of the last gap of over `LATE_SECONDS` that did not take that time."""
    unconfirmed_end: float | None = None
    """The end of the last delivery if it had only future-dated rows. The next may follow it."""
    late_count: int = 0
    late_start: float = 0.0
    late_end: float = 0.0
    """The number and the extent of the consecutive deliveries that end before `end`."""
    backfill_end: float = 0.0
    backfill_until: float = 0.0
    """The progress of a backfill beside the live rows, and the `end` until which it may go on."""
    split_until: float = 0.0
    """Until then, a long export is expected to arrive in several deliveries."""
    last_start: float = 0.0
    last_row_count: int = 0
    """Of the last delivery that advanced `end`."""
    slot_counts: tuple[int, ...] = ()
    """The slots that the last three such deliveries spanned."""
    settles_at: float | None = None
    """The time on the arrival clock until which a long export waits for its further files."""
    due_at: float | None = None
    """The time on the arrival clock at which a punctual feed would have delivered `end`."""
    backlog: Backlog | None = None

    def record_delivery(
        self,
        times: Float64Array,
        unscored_times: Float64Array,
        row_count: int,
        observed_time: float | None,
        predict_row_counts: Callable[[float, Float64Array], Float64Array],
        history_start: float,
    ) -> bool:
        """Add a delivery. Return whether it continues the feed, unlike old or future-dated rows.

        Args:
            times: The sorted times of its sampled rows.
            unscored_times: Those of all unscored rows, in any order.
            row_count: Its rows, whether sampled or not.
            observed_time: The present time on the arrival clock, if it is known.
            predict_row_counts: Gives the usual sampled rows from a time to each of later times.
            history_start: Rows before this time extend the history backwards.
        """
        recent = times[times > self.end - LATE_SECONDS]
        ends, is_confirmed = [], False
        period = SLOT_SECONDS * (min(self.slot_counts, default=1) + 1)
        is_return = self._is_return(times[times <= self.end - LATE_SECONDS], period)
        delay = (observed_time or 0) - (self.due_at or np.inf)
        if len(recent) and not is_return:

            def find_end(start: float) -> float:
                later = recent[(recent > start) & (recent <= find_extent(recent)[1])]
                usual_counts = predict_row_counts(start + period, later)
                return find_dense_end(later, _MIN_DENSITY * usual_counts) or start

            median, start = recent[len(recent) // 2], self.unconfirmed_end
            is_confirmed = start is not None and self.end < start < median
            # A few rows after an unusual gap are future-dated, unless the next ones follow them.
            needs_confirmation = (
                not is_confirmed
                and len(times) < _MIN_CLOCK_ROW_COUNT
                and recent[0] - self.end >= PARAMETERS.min_clock_shift
                and 0 < SLOT_SECONDS * max(self.slot_counts, default=0) <= LATE_SECONDS
            )
            if start is not None and is_confirmed and median <= (end := find_end(start)):
                ends = [start, end]
            elif not needs_confirmation and (end := find_end(self.end)) > self.end:
                ends = [end]
            # Punctual rows are live, however few they are beside a backlog.
            punctual = recent[np.abs(recent - self.end - delay) <= 2 * SLOT_SECONDS]
            if len(punctual) and punctual[-1] > max([self.end, *ends]) + LATE_SECONDS:
                ends = [float(punctual[-1])]
            elif ends and _precedes_future_batch(punctual, recent):
                ends = [min(ends[-1], float(punctual[-1]))]
            # The times of a late posting are its originators', also those that are slightly ahead.
            is_posting = 2 * len(recent) < len(times) and len(punctual) >= _MIN_CLOCK_ROW_COUNT
            if ends and is_posting and delay > 0:
                ends = [min(ends[-1], self.end + delay)]
            future = recent[recent > max([self.end, *ends])]
            is_candidate = len(future) == len(recent)
            self.unconfirmed_end = find_extent(future)[1] if is_candidate else None
            # Earlier deliveries had live rows beside a backlog that began before any was observed.
            later_counts = [np.sum(t > self.end + LATE_SECONDS) for t in (unscored_times, times)]
            if later_counts[0] > later_counts[1] and recent[0] < self.end + period:
                delay = max(delay, max([self.end, *ends]) - self.end)
        is_split = np.count_nonzero((times > self.last_start) & (times <= self.end - LATE_SECONDS))
        if is_split > _MIN_SPLIT_SHARE * self.last_row_count + _MIN_CLOCK_ROW_COUNT:
            self.split_until = self.end + _SPLIT_MEMORY_SECONDS
        if ends and ends[-1] - self.end >= SLOT_SECONDS / 2:
            slot_count = max(round((ends[-1] - self.end) / SLOT_SECONDS), 1)
            if min(ends[-1] - self.end, delay) > max(LATE_SECONDS, 2 * period):
                # A pause can interrupt the draining of an earlier backlog, which then drains first.
                first, earlier = self.end, self.backlog
                if earlier and self.end - earlier.last_end < LATE_SECONDS:
                    first = earlier.start
                self.backlog = Backlog(first, ends[-1] - period, ends[-1], observed_time)
            self.slot_counts = (*self.slot_counts[-2:], slot_count)
            is_long = ends[-1] - max(find_extent(recent)[0], self.end) > LATE_SECONDS
            self.settles_at = observed_time + SLOT_SECONDS if observed_time and is_long else None
            self.last_start, self.last_row_count = self.end, len(times)
        if ends:
            self._record_gap(unscored_times, ends[-1], delay)
            self.due_at = observed_time and observed_time - max(delay - ends[-1] + self.end, 0)
            for end in ends:
                self._advance_end(end, row_count, unscored_times)
        elif times[0] <= self.end:
            late_times = times[times <= self.end - is_return * LATE_SECONDS]
            self._record_late_delivery(late_times, is_return, history_start)
        if backlog := self.backlog:
            drained_count = np.count_nonzero((times > backlog.start) & (times <= backlog.end))
            if drained_count >= _MIN_SPLIT_SHARE * len(times):
                self.backlog = Backlog(backlog.start, backlog.end, self.end, observed_time, True)
        is_live = bool(ends) or bool(np.any(recent <= self.end))
        return is_live or is_return or self.late_count >= _MIN_SHIFTED_COUNT

    def is_scored_ahead(self, times: Float64Array) -> BoolArray:
        """Return whether each of `times` is in a slot that was scored before `end` was set back."""
        start = self.gap[1] - 1 if self.gap[0] <= self.end < self.gap[1] else self.end
        return (times > start) & (times <= self.max_end)

    def find_open_start(self, observation: FeedObservation) -> float:
        """Return the data time after which a slot can still receive rows that are not too late."""
        if any(batch.start is not None for batch in self.batches[1:]):
            return np.inf
        if observation.watermark is not None:
            return observation.watermark
        start = self.end - max(observation.schedule.lateness_seconds, 1)
        if self.backlog and self.backlog.is_open(self.end, observation):
            start = min(start, self.backlog.start)
        is_export_open = self.settles_at is not None or self.end < self.split_until
        return min(start, self.last_start) if is_export_open else start

    def settle_export(self, observed_time: float | None) -> bool:
        """End the wait for further files if it is over at `observed_time`, and return whether."""
        if self.settles_at is None or observed_time is None or observed_time < self.settles_at:
            return False
        self.settles_at = None
        return True

    def _is_return(self, late_times: Float64Array, period: float) -> bool:
        """Return whether a delivery's `late_times` undo the last jump forward.

        They do if they follow `end` but for that jump, or follow the rows before a recent jump.
        """
        if len(late_times) < _MIN_CLOCK_ROW_COUNT:
            return False
        start, (gap_start, gap_end) = _estimate_start(late_times), self.gap
        if self.end < gap_end or find_extent(late_times)[1] - start > 2 * period:
            return False
        is_recent = self.end - gap_end < LATE_SECONDS
        is_unshifted = abs(self.end - start - (gap_end - gap_start)) < SLOT_SECONDS
        return is_unshifted or (is_recent and abs(start - gap_start) < period)

    def _record_gap(self, unscored_times: Float64Array, end: float, delay: float) -> None:
        """Record any jump up to the new `end`, and take earlier late deliveries for a backfill.

        A gap is no jump if the feed's `delay` on the arrival clock explains it.
        """
        if self.late_count >= _MIN_SHIFTED_COUNT:
            self.backfill_end, self.backfill_until = self.late_end, end + HOUR_SECONDS
        self.late_count = 0
        passed = np.sort(unscored_times[(unscored_times > self.end) & (unscored_times <= end)])
        gaps = np.diff(passed, prepend=self.end)
        if (gap := float(gaps.max(initial=0))) > LATE_SECONDS + max(delay - SLOT_SECONDS, 0):
            gap_end = float(passed[gaps.argmax()])
            self.gap = gap_end - gap, gap_end

    def _advance_end(self, end: float, row_count: int, unscored_times: Float64Array) -> None:
        batch, last = Batch(end, row_count), self.batches[-1] if self.batches else None
        first_time = unscored_times[unscored_times > self.end].min(initial=end)
        if self.end + LATE_SECONDS < self.max_end <= min(first_time + LATE_SECONDS, end):
            # The feed returns from old rows, and the time in between has been scored before.
            batch = batch._replace(start=self.max_end)
        elif last and end - last.end < SLOT_SECONDS / 2:
            self.batches.pop()
            batch = Batch(end, (last.row_count or 0) + row_count, last.start)
        self.batches.append(batch)
        self.end, self.max_end = end, max(end, self.max_end)

    def _record_late_delivery(
        self, times: Float64Array, is_return: bool, history_start: float
    ) -> None:
        """Follow deliveries that continue each other at an earlier time, without live ones."""
        start, end = _estimate_start(times), find_extent(times)[1]
        is_backfill = (
            self.end < self.backfill_until and abs(start - self.backfill_end) < LATE_SECONDS
        )
        if is_backfill and not is_return:
            self.backfill_end, self.backfill_until = end, self.end + HOUR_SECONDS
            return
        is_late = end < self.end - LATE_SECONDS
        if is_return or not self.late_count or end < self.late_end - LATE_SECONDS:
            self.late_count, self.late_start = int(is_late), start
        elif end > self.late_end + (not is_late) * SLOT_SECONDS / 2:
            self.late_count += 1
        self.late_end = end
        max_count = MAX_LATE_DELIVERY_COUNT if end >= history_start else SLOTS_PER_DAY
        if is_late and (is_return or self.late_count >= max_count):
            self.batches += [Batch(self.end), Batch(end, start=end)]
            self.end = self.last_start = end
            self.late_count, self.due_at = 0, None


def _precedes_future_batch(punctual: Float64Array, times: Float64Array) -> bool:
    """Return whether a gap parts the `punctual` ones of a delivery's sorted `times` from rows that
    are dated far ahead, as a batch of direct debits is at its settlement."""
    if len(punctual) < _MIN_CLOCK_ROW_COUNT or times[-1] <= punctual[-1]:
        return False
    leads = times[times > punctual[-1]] - punctual[-1]
    return bool(leads[0] > SLOT_SECONDS and leads[len(leads) // 2] > LATE_SECONDS)


def _estimate_start(times: Float64Array) -> float:
    """Return the start of evenly spread sorted `times`, whatever few rows come before it."""
    quartile = times[len(times) // 4]
    return float(quartile - (find_extent(times)[1] - quartile) / 3)

"""How far a feed with times of day has been delivered, which is ahead of the scored slots."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.clocks import MIN_SHIFT
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.report import round_time
from fedspectra.signature.stream.schedule import ExportSchedule
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    HOUR_SECONDS,
    LATE_SECONDS,
    MAX_LATE_DELIVERY_COUNT,
    find_dense_end,
    find_extent,
    is_night,
)

_MIN_DENSITY = 0.1
"""Beyond the export period, rows advance the feed if they reach this share of the usual ones."""
_MIN_CLOCK_ROW_COUNT = 5
"""A smaller delivery may consist of late rows, and shows no change of the clock."""
_MIN_SHIFTED_COUNT = 2
"""Consecutive late deliveries that are reported as a shifted clock."""
_MIN_SPLIT_SHARE = 0.1
_SPLIT_MEMORY_SECONDS = 8 * DAY_SECONDS


class Batch(NamedTuple):
    """The delivered rows up to `end`, which are scored together."""

    end: float
    row_count: int | None = None
    """The rows of the delivery that ends there, if one does."""
    start: float | None = None
    """Where its slots begin, unless they follow the scored ones."""


class Arrivals(msgspec.Struct, kw_only=True):
    """The progress of the deliveries, in Unix seconds of the data's time."""

    end: float
    """Rows after this time are future-dated, and wait until the feed reaches them."""
    latest_time: float
    """Equal to `end`, except while the deliveries continue at an earlier time."""
    max_end: float
    """The largest `end` so far."""
    batches: list[Batch] = []
    """The deliveries whose slots have not been scored."""
    jump: float = 0.0
    """The last discontinuity of more than `LATE_SECONDS`."""
    gap: tuple[float, float] = (0.0, 0.0)
    """The start and the end of the last such jump forward."""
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

    def record_delivery(
        self,
        times: Float64Array,
        unscored_times: Float64Array,
        row_count: int,
        schedule: ExportSchedule,
        predict_row_counts: Callable[[float, Float64Array], Float64Array],
        history_start: float,
    ) -> bool:
        """Add a delivery. Return whether it continues the feed, unlike old or future-dated rows.

        Args:
            times: The sorted times of its sampled rows.
            unscored_times: Those of all unscored rows, in any order.
            row_count: Its rows, whether sampled or not.
            predict_row_counts: Gives the usual sampled rows from a time to each of later times.
            history_start: Rows before this time extend the history backwards.
        """
        recent = times[times > self.end - LATE_SECONDS]
        ends, is_confirmed = [], False
        period = SLOT_SECONDS * (min(schedule.slot_counts, default=1) + 1)
        is_return = self._is_return(times[times <= self.end - LATE_SECONDS], period)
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
                and recent[0] - self.end >= MIN_SHIFT
                and 0 < SLOT_SECONDS * max(schedule.slot_counts, default=0) <= LATE_SECONDS
            )
            if start is not None and is_confirmed and median <= (end := find_end(start)):
                ends = [start, end]
            elif not needs_confirmation and (end := find_end(self.end)) > self.end:
                ends = [end]
            future = recent[recent > max([self.end, *ends])]
            is_candidate = len(future) == len(recent)
            self.unconfirmed_end = find_extent(future)[1] if is_candidate else None
        is_split = np.count_nonzero((times > self.last_start) & (times <= self.end - LATE_SECONDS))
        if is_split > _MIN_SPLIT_SHARE * self.last_row_count + _MIN_CLOCK_ROW_COUNT:
            self.split_until = self.end + _SPLIT_MEMORY_SECONDS
        if ends and ends[-1] - self.end >= SLOT_SECONDS / 2:
            first_time = max(find_extent(recent)[0], self.end)
            if ends[-1] - first_time > LATE_SECONDS >= self.end - self.last_start:
                # No long export has shown yet whether its files arrive in one delivery.
                self.split_until = max(self.split_until, ends[-1] + SLOT_SECONDS / 2)
            schedule.record_delivery(self.end, ends[-1])
            self.last_start, self.last_row_count = self.end, len(times)
        if ends:
            delivered = times[times <= ends[-1]]
            self._record_jump(delivered, unscored_times, ends[-1], schedule, is_confirmed)
            for end in ends:
                self._advance_end(end, row_count, unscored_times)
        elif times[0] <= self.end:
            late_times = times[times <= self.end - is_return * LATE_SECONDS]
            self._record_late_delivery(late_times, is_return, history_start)
        is_live = bool(ends) or bool(np.any(recent <= self.end))
        return is_live or is_return or self.latest_time < self.end

    def record_parts(self, parts: Sequence[Float64Array]) -> None:
        """Record a jump back between the `parts` of the last delivery, each as its sorted times.

        Their rows overlap in time, so the delivery as a whole does not show it.
        """
        extents = [find_extent(each) for each in parts if len(each) >= _MIN_CLOCK_ROW_COUNT]
        index = len(extents) - 1
        while index > 0 and abs(extents[index][0] - extents[index - 1][1]) < 2 * SLOT_SECONDS:
            index -= 1
        if not 0 < index <= len(extents) - _MIN_SHIFTED_COUNT:
            return
        earlier_end, start, end = extents[index - 1][1], extents[index][0], extents[-1][1]
        # A second series of parts for the same time, such as the inbound rows, ends with the first.
        is_live = (
            self.last_start < earlier_end <= self.end and abs(end - earlier_end) > SLOT_SECONDS / 2
        )
        if (
            is_live
            and start < earlier_end
            and end <= self.end
            and self._is_jump(start - earlier_end)
        ):
            self._set_jump(start - earlier_end, is_new=True)
            self.latest_time = end
            if end < self.end:
                self.late_count, self.late_start, self.late_end = len(extents) - index, start, end
                self.late_count = min(self.late_count, _MIN_SHIFTED_COUNT + 1)

    def is_scored_ahead(self, times: Float64Array) -> BoolArray:
        """Return whether each of `times` is in a slot that was scored before `end` was set back."""
        start = self.gap[1] - 1 if self.gap[0] <= self.end < self.gap[1] else self.end
        return (times > start) & (times <= self.max_end)

    def find_open_start(self) -> float:
        """Return the time after which a slot can still receive rows that are not too late."""
        if any(batch.start is not None for batch in self.batches[1:]):
            return np.inf
        start = self.end - LATE_SECONDS
        return min(start, self.last_start) if self.end < self.split_until else start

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

    def _record_jump(
        self,
        times: Float64Array,
        unscored_times: Float64Array,
        end: float,
        schedule: ExportSchedule,
        is_confirmed: bool,
    ) -> None:
        """Record the discontinuity, if any, of a delivery of `times` that advances to `end`.

        It `is_confirmed` if it continues a future-dated delivery. Few rows then suffice.
        """
        if self._continues_late_deliveries(times):
            if end - self.end < SLOT_SECONDS:
                self.late_count, self.late_end, self.latest_time = _MIN_SHIFTED_COUNT, end, end
                return
            if self._is_jump(gap := self.late_start - self.end):
                self._set_jump(gap, is_new=False)
        elif self.latest_time < self.end and _estimate_start(times) > self.late_end + LATE_SECONDS:
            self.jump = 0.0  # The feed has returned from the earlier time.
        if self.late_count >= _MIN_SHIFTED_COUNT:
            self.backfill_end, self.backfill_until = self.late_end, end + HOUR_SECONDS
        self.late_count, self.latest_time = 0, end
        passed = np.sort(unscored_times[(unscored_times > self.end) & (unscored_times <= end)])
        if len(passed) < _MIN_CLOCK_ROW_COUNT > len(times) and not is_confirmed:
            return
        gaps = np.diff(passed, prepend=self.end)
        if self._is_jump(gap := float(gaps.max())):
            gap_end = float(passed[gaps.argmax()])
            # Rows with the time of their booking batch leave a gap in every export.
            has_recent_gap = self.gap[1] > self.end - (end - self.end)
            follows_backlogs = schedule.has_shorter_period() and not has_recent_gap
            if follows_backlogs or not schedule.has_usual_span():
                self._set_jump(gap, is_new=True)
            self.gap = gap_end - gap, gap_end
        elif self._is_jump(gap := _estimate_start(times) - self.end):
            self.jump = gap

    def _continues_late_deliveries(self, times: Float64Array) -> bool:
        """Return whether `times` follow at most `_MIN_SHIFTED_COUNT` late deliveries without a gap.

        Long exports reach `end` that soon after a jump back.
        """
        return (
            0 < self.late_count <= _MIN_SHIFTED_COUNT
            and len(times) >= _MIN_CLOCK_ROW_COUNT
            and abs(_estimate_start(times) - self.late_end) < 2 * SLOT_SECONDS
        )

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
        # Each of the consecutive late deliveries has had at least one row.
        self.late_end, has_rows = end, max(len(times), self.late_count) >= _MIN_CLOCK_ROW_COUNT
        # The coordinators ignore a jump unless `latest_time` changes in the same report.
        has_moved = abs(end - self.latest_time) >= SLOT_SECONDS or self.latest_time < self.end
        # A long export is the time of several deliveries, and the next may already reach `end`.
        is_long = is_late and LATE_SECONDS < end - start < 1.5 * (self.end - self.last_start)
        is_shifted = self.late_count >= _MIN_SHIFTED_COUNT or is_long
        if has_rows and (is_return or (is_shifted and has_moved)):
            if self._is_jump(gap := self.late_start - self.end):
                self._set_jump(gap, is_new=self.latest_time >= self.end)
            self.latest_time = end
        max_count = MAX_LATE_DELIVERY_COUNT if end >= history_start else SLOTS_PER_DAY
        if is_late and (is_return or self.late_count >= max_count):
            self.batches += [Batch(self.end), Batch(end, start=end)]
            self.end = self.latest_time = self.last_start = end
            self.late_count = 0

    def _set_jump(self, gap: float, is_new: bool) -> None:
        """Record a jump by `gap`. The coordinators know that it `is_new` only by a changed size."""
        if is_new:
            is_equal = round_time(gap) == round_time(self.jump)
            self.jump = gap + is_equal * math.copysign(SLOT_SECONDS, gap)
        elif abs(gap - self.jump) > 2 * SLOT_SECONDS:
            self.jump = gap

    def _is_jump(self, gap: float) -> bool:
        return bool(
            abs(gap) > (1.5 * HOUR_SECONDS if is_night(self.end, LATE_SECONDS) else LATE_SECONDS)
        )


def _estimate_start(times: Float64Array) -> float:
    """Return the start of evenly spread sorted `times`, whatever few rows come before it."""
    quartile = times[len(times) // 4]
    return float(quartile - (find_extent(times)[1] - quartile) / 3)

"""The steady difference between a feed's timestamps and their arrival times.

Live rows keep that offset. A backfill, a backlog, scheduled payments and a fast replay do not keep
pace with the arrival clock, or run beside live rows, so they never replace it.
"""

from statistics import median_high
from typing import NamedTuple

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.protocol.evidence import SLOT_SECONDS, ClockOffset
from fedspectra.signature.feed.gaps import (
    DAY_SECONDS,
    HOUR_SECONDS,
    MAX_SHORT_GAP,
    WEEK_SECONDS,
    RowActivity,
)
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.signature.stream.slots import LATE_SECONDS, is_night

_MIN_CLUSTER_SHARE = 0.1
_MAX_SERIES_COUNT, _MAX_PAUSE_COUNT = 8, 4
_MAX_JITTER = 900
_MIN_DELIVERY_COUNT, _MIN_ROW_COUNT = 3, 5
"""What a series needs since the last live delivery to replace the live one."""
_MIN_ABSENT_ROW_COUNT = 10
"""The live rows that those deliveries must lack."""
_SAMPLE_COUNT = 5
_MAX_UNMATCHED_COUNT = 12
"""After more deliveries without a steady offset, the next one has not followed a jump."""


class _Cluster(NamedTuple):
    """Rows of one delivery without a gap of `LATE_SECONDS`, by their data times."""

    start: float
    end: float
    median: float
    row_count: int


class _Sample(NamedTuple):
    arrived_at: float
    offset: float
    row_count: int = 0


class _Series(msgspec.Struct, kw_only=True):
    """Clusters of successive deliveries that have about the same offset."""

    start: float
    end: float
    """The extent of its last cluster."""
    jump: float = 0.0
    """The discontinuity between the live series and this one or its predecessors, or 0."""
    samples: list[_Sample] = []
    """One per slot of the arrival clock. Empty if the arrival times are unknown."""
    row_count: int = 0
    first_arrived_at: float = 0.0
    is_secondary: bool = False
    """It has run beside the live series for an hour, as a slower second source does."""


class OffsetTracker(msgspec.Struct, kw_only=True):
    """Follows the live series of a feed's deliveries, and the others that may replace it."""

    live: _Series | None = None
    others: list[_Series] = []
    """The most recently extended one is last."""
    jump_time: float | None = None
    """The data time of the last row before the last jump to another offset."""
    unmatched_count: int = 0
    """The deliveries since the last one with rows of `live`."""
    history_end: _Sample | None = None
    """The offset of the history's last row when the observation began. If the first appends were
    already shifted, their correction returns to it."""
    pauses: tuple[tuple[float, float], ...] = ()
    """The data times of the last long gaps of `live`, into which a backlog can drain."""

    def record_history_end(self, data_time: float, observed_time: float) -> None:
        """Note that the rows reached `data_time` when the observation began at `observed_time`."""
        self.history_end = _Sample(observed_time, data_time - observed_time)

    def get_offset(self) -> ClockOffset | None:
        """Return the live series' offset in whole slots, or None before there is one."""
        if self.live is None:
            return None
        seconds, jump_time = (
            SLOT_SECONDS * round(each / SLOT_SECONDS)
            for each in (_compute_offset(self.live), self.jump_time or 0)
        )
        return ClockOffset(seconds, jump_time or None)

    def record_delivery(
        self,
        times: Float64Array,
        arrived_at: float | None,
        activity: RowActivity,
        schedule: FeedSchedule,
    ) -> None:
        """Add a delivery of rows with the sorted data `times`. `arrived_at` may be unknown."""
        usual_count = _count_usual_rows(self.live) or len(times)
        clusters, has_live_rows = _find_clusters(times, usual_count), False
        for cluster in clusters:
            series = self._find_series(cluster, arrived_at) or self._start_series(
                cluster, arrived_at, activity
            )
            is_slice = 2 * cluster.row_count > len(times) and _is_next_slice(
                series, cluster, arrived_at
            )
            if not is_slice and series is not self.live:
                # A batch posting spreads rows of many old times over a few deliveries.
                series.samples, series.row_count = [], 0
            if series is self.live and cluster.start - series.end >= PARAMETERS.min_clock_shift:
                self.pauses = (*self.pauses, (series.end, cluster.start))[-_MAX_PAUSE_COUNT:]
            _extend_series(series, cluster, arrived_at)
            if series is self.live:
                has_live_rows = True
            else:
                others = [each for each in self.others if each is not series]
                self.others = [*others, series][-_MAX_SERIES_COUNT:]
        if arrived_at is None:
            return
        self.unmatched_count = 0 if has_live_rows else self.unmatched_count + 1
        if has_live_rows:
            self.others = [each for each in self.others if each.samples]
            for each in self.others:
                each.is_secondary |= (
                    each.samples[-1].arrived_at - each.first_arrived_at >= HOUR_SECONDS
                )
                each.samples, each.row_count = each.samples[-1:], 0
            return
        # A few deliveries of a small bank can lack live rows by chance.
        if self.live and self.unmatched_count * usual_count < _MIN_ABSENT_ROW_COUNT:
            return
        if steady := [each for each in self.others if _is_steady(each, self.live)]:
            self._replace_live(max(steady, key=lambda each: each.row_count), schedule)

    def _find_series(self, cluster: _Cluster, arrived_at: float | None) -> _Series | None:
        """Return the series whose offset `cluster` has, if there is one."""
        if arrived_at is None:
            return None
        offset = cluster.end - arrived_at
        if self.live and abs(offset - _compute_offset(self.live)) < PARAMETERS.min_clock_shift:
            return self.live
        for series in reversed(self.others):
            if (
                series.samples
                and abs(offset - series.samples[0].offset) <= _MAX_JITTER
                and arrived_at - series.samples[-1].arrived_at <= MAX_SHORT_GAP
            ):
                return series
        return None

    def _start_series(
        self, cluster: _Cluster, arrived_at: float | None, activity: RowActivity
    ) -> _Series:
        """Return a series for `cluster`. It inherits the last one's jump if it continues that."""
        continuous = [each for each in (self.live, *self.others) if each and not each.jump]
        latest = max(continuous, key=lambda each: each.end, default=None)
        jump = _measure_jump(latest, cluster, activity) if latest else 0.0
        # The rows that ended a pause can have overtaken some earlier ones.
        is_backlog = any(start < cluster.median < end - LATE_SECONDS for start, end in self.pauses)
        if is_backlog and not activity.is_idle(cluster.median):
            jump = 0.0
        if self.others and abs(cluster.start - self.others[-1].end) <= 2 * SLOT_SECONDS:
            jump = self.others[-1].jump
        return _Series(
            start=cluster.start, end=cluster.end, jump=jump, first_arrived_at=arrived_at or 0.0
        )

    def _replace_live(self, series: _Series, schedule: FeedSchedule) -> None:
        """Make `series` the live one. Without a jump, only the feed's delay has changed."""
        if live := self.live:
            shift = _compute_offset(series) - _compute_offset(live)
            is_jump = shift * series.jump > 0 and not self._has_history_offset(series)
            is_jump &= self.unmatched_count <= _MAX_UNMATCHED_COUNT
            if is_jump and not _is_zone_transition(live, series, shift, schedule):
                self.jump_time = live.end
        if live or self._has_history_offset(series):
            self.history_end = None
        series.jump = 0.0
        self.live, self.others, self.unmatched_count = series, [], 0

    def _has_history_offset(self, series: _Series) -> bool:
        """Return whether `series` has the offset of `history_end`, within a week of it."""
        return (
            (sample := self.history_end) is not None
            and abs(_compute_offset(series) - sample.offset) < PARAMETERS.min_clock_shift
            and series.first_arrived_at - sample.arrived_at < WEEK_SECONDS
        )


def _find_clusters(times: Float64Array, usual_count: int) -> list[_Cluster]:
    """Return the latest clusters of the sorted `times`, without those that are much smaller than
    both the largest one and `usual_count`."""
    bounds = np.flatnonzero(np.diff(times, prepend=-np.inf, append=np.inf) > LATE_SECONDS)
    counts = np.diff(bounds)
    indices = np.flatnonzero(counts >= _MIN_CLUSTER_SHARE * min(counts.max(), usual_count))
    indices = np.sort(
        indices[np.argsort(counts[indices], kind="stable")][-_MAX_SERIES_COUNT // 2 :]
    )
    return [
        _Cluster(
            float(times[bounds[i]]),
            float(times[bounds[i + 1] - 1]),
            float(times[bounds[i] + counts[i] // 2]),
            int(counts[i]),
        )
        for i in indices
    ]


def _is_same_export(series: _Series, arrived_at: float | None) -> bool:
    """Return whether a file with `arrived_at` belongs to the last export of `series`."""
    if arrived_at is None or not series.samples:
        return False
    return arrived_at - series.samples[-1].arrived_at < 0.8 * SLOT_SECONDS


def _is_next_slice(series: _Series, cluster: _Cluster, arrived_at: float | None) -> bool:
    """Return whether most rows of `cluster` are later than the earlier exports of `series`."""
    return cluster.median > series.end or _is_same_export(series, arrived_at)


def _extend_series(series: _Series, cluster: _Cluster, arrived_at: float | None) -> None:
    """Add `cluster` to `series`. Further files of one export add no sample."""
    series.row_count += cluster.row_count
    if cluster.end <= series.end and series.samples:
        return
    series.start, series.end = cluster.start, cluster.end
    if arrived_at is not None:
        samples = series.samples
        if _is_same_export(series, arrived_at):
            samples[-1] = samples[-1]._replace(offset=cluster.end - arrived_at)
        else:
            series.samples = [
                *samples,
                _Sample(arrived_at, cluster.end - arrived_at, cluster.row_count),
            ]
            del series.samples[:-_SAMPLE_COUNT]


def _compute_offset(series: _Series) -> float:
    return median_high(each.offset for each in series.samples)


def _is_steady(series: _Series, live: _Series | None) -> bool:
    """Return whether `series` has kept pace with the arrival clock, with enough deliveries and rows
    to replace `live`."""
    if series.is_secondary or len(series.samples) < _MIN_DELIVERY_COUNT - (live is None):
        return False
    first, last = series.samples[0], series.samples[-1]
    has_pace = abs(last.offset - first.offset) <= (last.arrived_at - first.arrived_at) / 3
    return has_pace and series.row_count >= max(_MIN_ROW_COUNT, _count_usual_rows(live) / 3)


def _count_usual_rows(live: _Series | None) -> int:
    """Return the rows of a delivery of the `live` series, or 0 if there is none."""
    return median_high(each.row_count for each in live.samples) if live else 0


def _measure_jump(series: _Series, cluster: _Cluster, activity: RowActivity) -> float:
    """Return the signed discontinuity from `series` to `cluster`, or 0 if that continues it."""
    gap = cluster.start - series.end
    if gap < -LATE_SECONDS:
        # A cluster that begins with the last one may be a further file of the same export.
        return gap if cluster.start < series.start - 2 * SLOT_SECONDS else 0.0
    if gap > LATE_SECONDS + activity.predict_wait(series.end, 1.0, 2 * SLOT_SECONDS):
        return gap
    if gap > LATE_SECONDS and activity.is_idle(cluster.start):
        # The rows resume within a night: it has ended early, or the clock has jumped into it.
        return -gap
    return 0.0


def _is_zone_transition(
    live: _Series, series: _Series, shift: float, schedule: FeedSchedule
) -> bool:
    """Return whether daylight saving time explains the `shift` from `live` to `series`."""
    if abs(abs(shift) - HOUR_SECONDS) > _MAX_JITTER:
        return False
    start_time, end_time = live.samples[-1].arrived_at, series.first_arrived_at
    if schedule.time_zone:
        return schedule.has_zone_transition(start_time - DAY_SECONDS, end_time + DAY_SECONDS)
    return bool(is_night(live.end, max(end_time - start_time, LATE_SECONDS)))

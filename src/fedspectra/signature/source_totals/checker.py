"""Decides which differences from the control totals are overdue, and reports them as evidence."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.incidents import ACCOUNT_KINDS, get_open_incident
from fedspectra.detection.source_statistics import (
    ALARM_DEVIATION,
    SOURCE_AMOUNTS,
    SOURCE_DEFICIT,
    SOURCE_STATISTICS,
    SOURCE_TOTALS_SOURCE,
)
from fedspectra.detection.statistic import Statistic
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, Evidence, Interval, Score
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.signature.source_totals.comparison import (
    Comparison,
    compare_totals,
    find_resolution,
)
from fedspectra.signature.source_totals.episodes import Episode, find_episodes
from fedspectra.signature.source_totals.histogram import RowHistogram

_TOLERATED_SHARE = 0.003
"""A period agrees with its total if the row counts differ by at most this share."""
_MIN_FAULTY_ROW_COUNT = 20
"""An episode with fewer faulty rows opens no incident."""
_MIN_REPLACED_SHARE, _MIN_REPLACED_ROW_COUNT = 0.01, 7
"""The least rows that a wrong sum of amounts stands for, if its period has that many."""
_DRAIN_SECONDS = 6 * 3600
"""Missing rows are a backlog while late rows would fill it within this time, at their rate."""
_ROUTINE_MARGIN = 1.5
"""The factor by which a period may exceed the routine share of late rows, or an accepted rate."""


class SourceTotalsChecker:
    """Follows one bank's snapshots and totals. Nothing is stored, so a restart only waits again.

    Args:
        allowed_lateness: The seconds by which rows, or a restated total, may be late.
    """

    def __init__(self, allowed_lateness: float) -> None:
        self._allowed_lateness = allowed_lateness
        self._histogram: RowHistogram | None = None
        self._difference_times: dict[tuple[float, float, bool], float] = {}
        """By a period's bounds and whether it lacks rows: when it was first seen to differ."""
        self._deliveries: list[tuple[float, float]] = []
        """The time and the late rows of each delivery within `allowed_lateness` of the last."""

    def create_evidence(
        self, graph: Graph, totals: pl.DataFrame, time: float, entry: Contributor | None
    ) -> dict[str, Evidence]:
        """Return the evidence about `graph`'s snapshot, which has timestamps, by source.

        Args:
            totals: All control totals so far, as `tables.control_totals` reads them.
            time: The present Unix time.
            entry: The latest decision about the bank.
        """
        histogram = self._update_histogram(graph, find_resolution(totals), time)
        periods = compare_totals(totals, histogram, graph.has_column("amount"))
        if not len(periods.starts):
            return {}
        incidents = entry.incidents if entry else ()
        ages = histogram.data_time - periods.ends
        is_overdue = self._find_overdue_periods(periods, ages, time)
        if graph.time_kind == "date":
            ages += self._allowed_lateness  # The data time stands still for a day.
        intervals: list[Interval] = []
        for statistic in SOURCE_STATISTICS:
            counts, is_agreeing = _count_faulty_rows(statistic, periods, incidents)
            min_row_count: float = _MIN_FAULTY_ROW_COUNT
            pending_counts = counts.copy()
            if statistic is SOURCE_DEFICIT:
                # Rows that are not overdue yet open no incident, but keep one from closing.
                true_ages = ages + histogram.latest_time - histogram.data_time
                is_routine = _find_routine_deficits(
                    histogram, periods, counts, true_ages, incidents
                )
                pending_counts[is_routine] = 0
                is_recent = (counts > 0) & (ages < self._allowed_lateness)
                counts[is_recent] = 0
                is_agreeing &= ~np.logical_or.accumulate(is_recent)
                late_count = sum(count for _, count in self._deliveries)
                min_row_count += (
                    late_count * _DRAIN_SECONDS / max(self._allowed_lateness, SLOT_SECONDS)
                )
                is_routine = _find_routine_deficits(histogram, periods, counts, ages, incidents)
                counts[is_routine] = 0
            episodes = find_episodes(periods, counts, is_agreeing, is_overdue)
            if (incident := get_open_incident(incidents)) and statistic.name in incident.evidence:
                pending_counts[is_overdue & (counts > 0)] = 0
                is_corrected = _is_corrected(incident, periods, pending_counts)
                verdict = _decide_open_statistic(incident, episodes, is_corrected)
            else:
                verdict = _create_alarm(episodes, min_row_count)
            if verdict:
                score, start_time = verdict
                interval = Interval(
                    token=f"{time:.0f}-{len(intervals)}",
                    snapshot=graph.snapshot,
                    start_time=int(min(start_time, histogram.data_time)),
                    end_time=int(histogram.data_time // 60 * 60),
                    scores={statistic.name: score},
                )
                intervals.append(interval)
        if not intervals:
            return {}
        cursor = entry.cursors.get(SOURCE_TOTALS_SOURCE) if entry else None
        token = cursor.token if cursor else None
        return {SOURCE_TOTALS_SOURCE: Evidence(previous_token=token, intervals=tuple(intervals))}

    def _update_histogram(self, graph: Graph, resolution: int, time: float) -> RowHistogram:
        if self._histogram is None or resolution % self._histogram.resolution:
            self._histogram = RowHistogram(resolution)
        late_count = self._histogram.update_parts(graph, self._allowed_lateness)
        if late_count is not None:
            recent = [each for each in self._deliveries if each[0] >= time - self._allowed_lateness]
            self._deliveries = [*recent, (time, late_count)]
        return self._histogram

    def _find_overdue_periods(
        self, periods: Comparison, ages: Float64Array, time: float
    ) -> BoolArray:
        """Return whether each of `periods` has differed for `allowed_lateness`.

        For missing rows, that time runs from the first delivery of later rows to the last delivery.
        So a silent feed has no overdue rows.
        """
        lacks_rows = periods.row_counts < periods.expected_counts
        is_wrong = (periods.row_counts > periods.expected_counts) | (
            np.abs(periods.amount_differences) > 0
        )
        indices = np.flatnonzero(np.where(lacks_rows, ages >= 0, is_wrong))
        columns = (each[indices].tolist() for each in (periods.starts, periods.ends, lacks_rows))
        self._difference_times = {
            key: self._difference_times.get(key, time) for key in zip(*columns, strict=True)
        }
        first_times = np.full(len(ages), np.inf)
        first_times[indices] = list(self._difference_times.values())
        last_times = np.where(lacks_rows, self._deliveries[-1][0], time)
        return np.asarray(last_times - first_times >= self._allowed_lateness)


def _count_faulty_rows(
    statistic: Statistic, periods: Comparison, incidents: Sequence[Incident]
) -> tuple[Float64Array, BoolArray]:
    """Return each period's faulty rows that no closed incident covers, and whether it agrees."""
    accepted_rates = [
        each.rate for each in incidents if each.is_accepted and statistic.name in each.evidence
    ]
    expected_counts, differences = periods.expected_counts, periods.amount_differences
    if statistic is SOURCE_AMOUNTS:
        is_compared = periods.row_counts == expected_counts
        is_faulty = is_compared & (np.abs(differences) > 0) & (not accepted_rates)
        # Replacing a share r of the rows changes their sum with a variance of 2 r sum(amount^2).
        shares = differences**2 / np.maximum(2 * periods.square_sums, 1)
        counts = np.maximum(shares, _MIN_REPLACED_SHARE) * expected_counts
        counts = np.minimum(np.maximum(counts, _MIN_REPLACED_ROW_COUNT), expected_counts)
        is_agreeing = is_compared & ~is_faulty
    else:
        counts = periods.row_counts - expected_counts
        # A period that still lacks rows does not show that a surplus has ended.
        is_complete = counts >= -_TOLERATED_SHARE * expected_counts
        counts *= -1 if statistic is SOURCE_DEFICIT else 1
        accepted_counts = _ROUTINE_MARGIN * max(accepted_rates, default=0.0) * expected_counts
        tolerances = accepted_counts + 4 * np.sqrt(accepted_counts)
        is_faulty = counts > tolerances + _TOLERATED_SHARE * expected_counts
        is_old = periods.ends < periods.ends[periods.row_counts > 0].max(initial=-np.inf) - 3600
        is_agreeing = ~is_faulty & (is_complete | is_old)
    covered_ends = (
        each.ended_at
        for each in incidents
        if each.ended_at is not None
        and (statistic.name in each.evidence or each.kind not in ("stale", *ACCOUNT_KINDS))
    )
    is_faulty &= periods.starts >= max(covered_ends, default=-np.inf)
    return np.where(is_faulty, counts, 0.0), is_agreeing


def _find_routine_deficits(
    histogram: RowHistogram,
    periods: Comparison,
    missing_counts: Float64Array,
    ages: Float64Array,
    incidents: Sequence[Incident],
) -> BoolArray:
    """Return the periods whose `missing_counts` the feed's routinely late rows can explain."""
    is_routine = missing_counts > 0
    if len(indices := np.flatnonzero(is_routine)):
        excluded_periods = [
            (each.started_at, each.ended_at or np.inf)
            for each in incidents
            if each.started_at is not None and not each.is_accepted
        ]
        shares = histogram.estimate_late_shares(
            periods.starts[indices], periods.ends[indices], ages[indices], excluded_periods
        )
        late_counts = _ROUTINE_MARGIN * shares * periods.expected_counts[indices]
        is_routine[indices] = missing_counts[indices] <= late_counts + 3 * np.sqrt(late_counts)
    return is_routine


def _is_corrected(incident: Incident, periods: Comparison, pending_counts: Float64Array) -> bool:
    """Return whether the periods since the onset of `incident` agree, as far as they can yet.

    `pending_counts` has the faulty rows that are not overdue. After a restart those are all.
    """
    is_known = periods.ends <= (incident.detected_at or np.inf)
    is_compared = (periods.ends > (incident.started_at or -np.inf)).any()
    is_pending = pending_counts[is_known].any() or pending_counts.sum() >= _MIN_FAULTY_ROW_COUNT
    return bool(is_compared and not is_pending)


def _decide_open_statistic(
    incident: Incident, episodes: Sequence[Episode], is_corrected: bool
) -> tuple[Score, float] | None:
    """Return an alarm and its onset, a score of 0 and the fault's end, or None for no evidence."""
    overdue = [each for each in episodes if each.overdue_row_count >= _MIN_FAULTY_ROW_COUNT]
    if not overdue and is_corrected:
        return Score(0.0), incident.started_at or 0
    if overdue and overdue[-1].has_ended:
        return Score(0.0), overdue[-1].end
    return _create_alarm(overdue, _MIN_FAULTY_ROW_COUNT)


def _create_alarm(episodes: Sequence[Episode], min_row_count: float) -> tuple[Score, float] | None:
    """Return the alarm and the onset of the last of `episodes` with `min_row_count` overdue rows.

    An episode that has already ended is an alarm too, until an incident has recorded it.
    """
    if not (overdue := [each for each in episodes if each.overdue_row_count >= min_row_count]):
        return None
    # More digits would reveal the row count.
    return Score(ALARM_DEVIATION, rate=float(f"{overdue[-1].rate:.2g}")), overdue[-1].start

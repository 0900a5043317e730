"""Follows one bank's stream from delivery to delivery, in memory."""

import math
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.incidents import get_open_incident
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY, FeedStatus, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.abstention import (
    discard_unaffected_slots,
    find_freeze_time,
    list_unreliable_statistics,
)
from fedspectra.signature.stream.baseline import MIN_HISTORY_SLOT_COUNT, Baseline
from fedspectra.signature.stream.page_limit import PageLimit
from fedspectra.signature.stream.profile import Profile
from fedspectra.signature.stream.reader import ReadPlan, RowReader, describe_columns
from fedspectra.signature.stream.report import create_intervals, merge_intervals, round_time
from fedspectra.signature.stream.schedule import ExportSchedule
from fedspectra.signature.stream.slots import HOUR_SECONDS, MAX_SLOT_COUNT, Clock
from fedspectra.signature.stream.summaries import (
    STATISTIC_INDICES,
    Summaries,
    create_summaries,
    find_healthy_slots,
)

PROFILE_LIFETIME = 7 * SLOTS_PER_DAY
"""Slots after which the profile is fitted again; sooner if that doubles the history."""
_WARM_UP_SLOT_COUNT = 18
_PARTIAL_SLOT_WEIGHT = 0.25


class MonitorState(msgspec.Struct, kw_only=True):
    """All that cannot be derived from the graph once the healthy rows have left the window."""

    plan: ReadPlan
    clock: Clock
    profile: Profile
    profile_slot_count: int
    """Number of healthy slots that the profile was fitted to."""
    profile_expiry: int
    """The value of `clock.slot_count` from which it is due to be fitted again."""
    fitted_periods: list[tuple[int | None, int | None]]
    """The incidents that the profile was fitted without."""
    history: Summaries
    """The healthy slots up to the last fit of the baseline."""
    recent: list[Summaries]
    """The slots since then, by delivery."""
    baseline: Baseline
    excluded_periods: list[tuple[int | None, int | None]]
    """The incidents that the baseline was fitted without."""
    stratum_means: Float64Array
    schedule: ExportSchedule = msgspec.field(default_factory=ExportSchedule)
    page_limit: PageLimit = msgspec.field(default_factory=PageLimit)
    account_count: int
    """When the profile was fitted."""

    def is_applicable(self, graph: Graph, incidents: Sequence[Incident]) -> bool:
        """Return False if the columns have changed, or an operator has accepted a change."""
        accepted = _list_periods([incident for incident in incidents if incident.is_accepted])
        has_columns = self.plan.columns == describe_columns(graph)
        return has_columns and all(period in self.fitted_periods for period in accepted)


class StreamMonitor:
    """Turns each delivery of a bank's rows into intervals of standardized scores.

    Example:
        monitor, intervals = StreamMonitor.fit(graph, graph.new_row_start, incidents)
        intervals += monitor.add_rows(graph, graph.new_row_start, graph.row_count, incidents)
    """

    def __init__(self, state: MonitorState, reader: RowReader) -> None:
        self.state, self._reader = state, reader

    @classmethod
    def fit(
        cls, graph: Graph, stop: int, incidents: Sequence[Incident], start: int = 0
    ) -> tuple[Self, list[Interval]]:
        """Learn from the rows `start:stop`. Return the monitor and their last slots' scores."""
        reader = RowReader(ReadPlan.create(graph, start, stop), graph)
        delivery = reader.read_rows(graph, start, stop, None)
        assert delivery is not None, "the caller checks that the rows have timestamps"
        sample, rows = delivery
        edges = rows.slots.edges
        is_healthy = find_healthy_slots(edges[:-1], edges[1:], incidents)
        profile = Profile.fit(sample, rows, is_healthy, reader.plan.is_date_only)
        if any(each.is_accepted and each.kind == "duplicate" for each in incidents):
            profile.ceilings = {}
        if any(each.is_accepted and each.kind == "drop" for each in incidents):
            profile.lacks_direction = False
        summaries = create_summaries(rows, profile.measure_rows(sample, rows, ()))
        lifetime = min(max(int(is_healthy.sum()), _WARM_UP_SLOT_COUNT), PROFILE_LIFETIME)
        baseline = Baseline.fit(summaries[is_healthy], profile.ceilings)
        state = MonitorState(
            plan=reader.plan,
            clock=rows.slots.clock,
            profile=profile,
            profile_slot_count=int(is_healthy.sum()),
            profile_expiry=rows.slots.count + lifetime,
            fitted_periods=_list_periods(incidents),
            history=summaries[is_healthy],
            recent=[],
            baseline=baseline,
            excluded_periods=_list_periods(incidents),
            stratum_means=np.zeros_like(baseline.rates),
            account_count=graph.account_count,
        )
        deviations = baseline.standardize(summaries[-_WARM_UP_SLOT_COUNT:], state.stratum_means)
        edges = edges[-_WARM_UP_SLOT_COUNT - 1 :]
        return cls(state, reader), create_intervals(edges, deviations, 1.0, snapshot=1)

    @classmethod
    def resume(
        cls, state: MonitorState, graph: Graph, stop: int, incidents: Sequence[Incident]
    ) -> Self:
        """Return the monitor of a stored `state` that has scored the rows before `stop`."""
        reader = RowReader(state.plan, graph)
        start = max(stop - 2 * state.plan.lookback * state.plan.stride, 0)
        reader.read_rows(graph, start, stop, None, find_freeze_time(incidents))
        return cls(state, reader)

    def is_fit_due(self, window_start: float, incidents: Sequence[Incident]) -> bool:
        """Return whether to replace this monitor with a `fit` to the window since `window_start`.

        The profile is kept during an incident, and while the window has too few healthy slots.
        """
        state = self.state
        if state.clock.slot_count < state.profile_expiry or get_open_incident(incidents):
            return False
        times = np.arange(window_start, state.clock.time + 1, SLOT_SECONDS)[-MAX_SLOT_COUNT:]
        healthy_count = find_healthy_slots(times, times, incidents).sum()
        return bool(healthy_count >= 0.75 * min(state.profile_slot_count, len(times)))

    def add_rows(
        self, graph: Graph, start: int, stop: int, incidents: Sequence[Incident]
    ) -> tuple[Interval, ...]:
        """Return the scores of the next delivery, the rows `start:stop` of `graph`."""
        state = self.state
        frozen_at = find_freeze_time(incidents)
        if not (delivery := self._reader.read_rows(graph, start, stop, state.clock, frozen_at)):
            return ()
        self._update_baseline(incidents)
        sample, rows = delivery
        incident = get_open_incident(incidents)
        alarms = incident.evidence if incident else {}
        moments = state.profile.measure_rows(sample, rows, alarms)
        summaries = create_summaries(rows, moments)
        state.clock, edges = rows.slots.clock, rows.slots.edges
        state.schedule.record_delivery(edges)
        state.recent.append(summaries)
        deviations = state.baseline.standardize(summaries, state.stratum_means)
        growth, time = graph.account_count / max(state.account_count, 1), state.clock.time
        lookback_start = time - SLOT_SECONDS * state.plan.lookback / state.plan.rows_per_slot
        unreliable = list_unreliable_statistics(growth, incidents, lookback_start, time)
        summaries["moments"][:, unreliable] = 0
        deviations.values[:, unreliable] *= 0
        gap_deviations = deviations.values[:, STATISTIC_INDICES["time_gaps"]]
        state.page_limit.weigh_gaps(gap_deviations, moments["time_gaps"].total, stop - start)
        discard_unaffected_slots(deviations.values)
        weight = _PARTIAL_SLOT_WEIGHT if self._is_partial_slot(edges, len(rows.times)) else 1.0
        intervals = create_intervals(edges, deviations, weight, graph.snapshot, alarms)
        return merge_intervals(intervals, SLOTS_PER_DAY)

    def describe_feed(self, window_start: float) -> FeedStatus:
        """Return the feed's status after the last delivery."""
        state, clock = self.state, self.state.clock
        if state.profile.calendar is None:
            pause = 100 / state.plan.rows_per_slot
        else:
            pause = state.profile.calendar.predict_pauses(np.full(2, clock.time))[0]
        pause = max(pause, state.schedule.predict_pause(clock.time))
        return FeedStatus(
            window_start=HOUR_SECONDS * round(window_start / HOUR_SECONDS),
            latest_time=None if state.plan.is_date_only else round_time(clock.latest_time),
            clock_jump=round_time(clock.jump),
            max_pause=SLOT_SECONDS * 2 ** math.ceil(math.log2(pause)) if pause >= 1 else 0,
            has_baseline=len(state.history) >= MIN_HISTORY_SLOT_COUNT,
        )

    def _update_baseline(self, incidents: Sequence[Incident]) -> None:
        """Fit the baseline again once a day, and when an incident has opened or closed."""
        state, periods = self.state, _list_periods(incidents)
        if periods == state.excluded_periods and sum(map(len, state.recent)) < SLOTS_PER_DAY:
            return
        summaries = np.concatenate([state.history, *state.recent])
        is_healthy = find_healthy_slots(summaries["start"], summaries["end"], incidents)
        state.history, state.recent = summaries[is_healthy][-MAX_SLOT_COUNT:], []
        state.baseline = Baseline.fit(state.history, state.profile.ceilings)
        state.excluded_periods = periods

    def _is_partial_slot(self, edges: Float64Array, row_count: int) -> bool:
        """Return whether a delivery has less than half of a slot's duration and of its rows."""
        calendar = self.state.profile.calendar
        if calendar is None or edges[-1] - edges[0] >= SLOT_SECONDS / 2:
            return False
        return bool(row_count < calendar.predict_row_counts(edges)[0] / 2)


def _list_periods(incidents: Sequence[Incident]) -> list[tuple[int | None, int | None]]:
    return [(incident.started_at, incident.ended_at) for incident in incidents]

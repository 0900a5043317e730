"""Follows one bank's stream from delivery to delivery, in memory."""

import math
from collections.abc import Sequence
from functools import partial
from typing import Self

import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import Float64Array
from fedspectra.detection.incidents import get_open_incident
from fedspectra.detection.stream_statistics import SILENT_ACCOUNTS
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY, FeedStatus, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.signature.feed.gaps import MAX_SHORT_GAP, RowActivity
from fedspectra.signature.feed.schedule import NO_OBSERVATION, FeedObservation
from fedspectra.signature.stream.arrivals import Arrivals, Batch
from fedspectra.signature.stream.baseline import MIN_HISTORY_SLOT_COUNT, find_healthy_slots
from fedspectra.signature.stream.measures import STATISTICS
from fedspectra.signature.stream.reader import ReadPlan, RowReader, UnscoredRows
from fedspectra.signature.stream.report import (
    create_empty_interval,
    create_intervals,
    merge_intervals,
)
from fedspectra.signature.stream.sample import Sample, draw_sample, read_sample
from fedspectra.signature.stream.scoring import ScoredBatch, has_wrong_rows, score_batch
from fedspectra.signature.stream.slots import LATE_SECONDS, MAX_SLOT_COUNT
from fedspectra.signature.stream.state import WARM_UP_SLOT_COUNT, MonitorState, find_freeze_time
from fedspectra.signature.stream.traffic import DailyCycle

_MIN_SLOT_SECONDS = 200
"""A shorter batch waits for the next delivery, unless it has twice the rows of a slot."""
_MIN_RATE_SHARE = 0.05
"""The share of its mean rate that a feed is expected to have even in its quietest hours."""
_MAX_PART_COUNT = 8 * SLOTS_PER_DAY
"""The last parts of one delivery that are searched for a jump of the clock."""
_NO_ROWS = UnscoredRows(np.empty(0, np.uint32), np.empty(0))


class StreamMonitor:
    """Turns each delivery of a bank's rows into intervals of standardized scores.

    It holds some rows for later deliveries, by their row numbers: see `follow_expiry`.

    Example:
        monitor, intervals = StreamMonitor.fit(graph, graph.new_row_start, incidents)
        intervals += monitor.add_rows(graph, graph.new_row_start, graph.row_count, incidents)
    """

    def __init__(self, state: MonitorState, reader: RowReader) -> None:
        self.state, self._reader, self._unscored = state, reader, _NO_ROWS
        self._untested = _NO_ROWS
        """The future-dated rows that were delivered since the last scored slot."""
        self.observation = NO_OBSERVATION
        """What the client knows about the delivery that is added next."""

    @classmethod
    def fit(
        cls,
        graph: Graph,
        stop: int,
        incidents: Sequence[Incident],
        start: int = 0,
        earlier: MonitorState | None = None,
    ) -> tuple[Self, list[Interval]]:
        """Learn from the rows `start:stop`. Return the monitor and their last slots' scores.

        It continues the feed of the `earlier` monitor that it replaces, if there is one.
        """
        frozen_at = find_freeze_time(incidents)
        plan = ReadPlan.create(graph, start, stop, frozen_at)
        if earlier and earlier.plan.is_date_only != plan.is_date_only:
            earlier = None
        held_count = earlier.held_row_count if earlier else 0
        reader = RowReader(plan, graph)
        clock, scored_stop = earlier.clock if earlier else None, max(stop - held_count, start)
        history = reader.read_history(graph, start, scored_stop, clock, frozen_at)
        if history is None:
            assert earlier, "the caller checks that the rows have timestamps"
            return cls.fit(graph, stop, incidents, start)
        state, summaries = MonitorState.fit(plan, history, graph.account_count, incidents)
        deviations = state.baseline.standardize(
            summaries[-WARM_UP_SLOT_COUNT:], state.stratum_means
        )
        edges, timestamps, end = history.rows.slots.edges, history.timestamps, history.end
        later_rows = history.later_rows
        del history
        alarms = incident.evidence if (incident := get_open_incident(incidents)) else {}
        # No round has shown whether other banks had the same event, and dates hide a surge.
        is_unconfirmed = [each.has_common_mode and each.name not in alarms for each in STATISTICS]
        deviations.values[:, is_unconfirmed] = np.nan
        intervals = create_intervals(edges[-WARM_UP_SLOT_COUNT - 1 :], deviations, 1.0, 1, alarms)
        if earlier:
            state.continue_feed(earlier)
        monitor = cls(state, reader)
        monitor._fit_activity(timestamps, edges, end, incidents)
        monitor._restore_unscored(graph, stop, later_rows)
        return monitor, intervals

    @classmethod
    def resume(
        cls,
        state: MonitorState,
        graph: Graph,
        stop: int,
        incidents: Sequence[Incident],
        has_reload: bool = False,
    ) -> Self:
        """Return the monitor of a stored `state` that has received the rows before `stop`."""
        reader, scored_stop = RowReader(state.plan, graph), max(stop - state.held_row_count, 0)
        history = reader.read_history(
            graph, 0, scored_stop, state.clock, find_freeze_time(incidents), has_reload
        )
        monitor = cls(state, reader)
        if history:
            edges, timestamps, end = history.rows.slots.edges, history.timestamps, history.end
            later_rows = history.later_rows
            del history
            monitor._fit_activity(timestamps, edges, end, incidents)
        else:
            later_rows = monitor._find_later_rows(graph, stop)
        monitor._restore_unscored(graph, stop, later_rows)
        # The stored panel lacks the keys of the accounts that had left the files.
        panel, incident = state.profile.panel, get_open_incident(incidents)
        if not (incident and SILENT_ACCOUNTS.name in incident.evidence):
            state.profile.silence.close_slices(
                ~np.isin(np.arange(len(panel.groups)), panel.table_slices)
            )
        return monitor

    def follow_expiry(self, expired_count: int) -> None:
        """Continue with a snapshot that lacks the first `expired_count` rows of the last one."""
        self._unscored = self._unscored.remove_expired_rows(expired_count)
        self._untested = self._untested.remove_expired_rows(expired_count)
        self.state.held_row_count *= bool(len(self._unscored.rows))

    def follow_rewrite(self, graph: Graph, new_sample: Sample) -> None:
        """Continue with a `graph` whose rows have been read again, of which `new_sample` is new."""
        self._untested = _NO_ROWS
        if len(self._unscored.rows):
            rows = self._find_later_rows(graph, graph.row_count)
            self.state.held_row_count, self._unscored = 0, _NO_ROWS
            is_new = np.isin(rows.rows, new_sample.transfers.row)
            self._restore_unscored(graph, graph.row_count, rows.select_rows(~is_new))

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
        """Return the scores that follow from the next delivery, the rows `start:stop`."""
        sample = draw_sample(graph, start, stop, self.state.plan.stride)
        return self.add_sample(graph, sample, stop - start, incidents)

    def add_sample(
        self, graph: Graph, sample: Sample, row_count: int | None, incidents: Sequence[Incident]
    ) -> tuple[Interval, ...]:
        """Return the scores that follow from a delivery of which `sample` was drawn.

        `row_count` is the number of the delivered rows if they are the last of `graph` so far.
        """
        state, arrivals = self.state, self.state.arrivals
        data_time = arrivals.end if arrivals else state.clock.time
        state.timing.start_observation(data_time, self.observation)
        if not len(sample.transfers):
            if arrivals and arrivals.settle_export(self.observation.time):
                return merge_intervals(
                    self._score_batches(graph, arrivals, incidents), SLOTS_PER_DAY
                )
            return ()
        state.update_baseline(incidents)
        incident = get_open_incident(incidents)
        rows = self._reader.estimate_times(sample, arrivals.end if arrivals else state.clock.time)
        self._unscored = self._unscored.append_rows(rows)
        is_live = True
        if arrivals is None:
            intervals = self._score_dated_rows(graph, row_count, incidents)
        else:
            assert isinstance(state.profile.traffic, DailyCycle)
            min_row_count = _MIN_RATE_SHARE * state.plan.rows_per_slot
            is_live = arrivals.record_delivery(
                np.sort(rows.times),
                self._unscored.times,
                row_count or len(rows.rows) * state.plan.stride,
                self.observation.time,
                partial(state.profile.traffic.predict_total_counts, min_row_count=min_row_count),
                float(state.history["start"][:1].sum()),
            )
            untested = self._untested.append_rows(rows)
            self._untested = untested.select_rows(untested.times > arrivals.end + LATE_SECONDS)
            intervals = self._score_batches(graph, arrivals, incidents)
        starts = rows.rows.searchsorted([p.start for p in graph.transfer_parts[-_MAX_PART_COUNT:]])
        parts = [each for each in np.split(rows.times, np.unique(starts)) if len(each)]
        is_stale = incident is not None and incident.kind == "stale"
        state.timing.record_delivery(parts, self.observation, is_live, is_stale)
        # The empty interval shows that the feed is alive while its slots wait.
        empty = create_empty_interval(self.state.clock.time, graph.snapshot)
        return merge_intervals(intervals or [empty] * is_live, SLOTS_PER_DAY)

    def add_later_rows(self, graph: Graph, incidents: Sequence[Incident]) -> tuple[Interval, ...]:
        """Take the rows of a `graph` that was just read for a delivery, if they are later than
        every earlier delivery."""
        if self.state.arrivals is None:
            return ()
        is_new = self._unscored.times > self.state.arrivals.end
        sample = read_sample(graph, self._unscored.rows[is_new], self.state.plan.stride)
        self._unscored = self._unscored.select_rows(~is_new)
        return self.add_sample(graph, sample, None, incidents)

    def release_dated_rows(self, graph: Graph, incidents: Sequence[Incident]) -> list[Interval]:
        """Score the rows with dates that wait, which cannot be found again after a rewrite."""
        return self._score_dated_rows(graph, None, incidents) if self.state.held_row_count else []

    def describe_feed(self, window_start: float) -> FeedStatus:
        """Return the feed's status after the last delivery."""
        state, arrivals = self.state, self.state.arrivals
        time = arrivals.end if arrivals else state.clock.time
        return replace(
            state.timing.describe_feed(window_start, time, self.observation),
            has_baseline=len(state.history) >= MIN_HISTORY_SLOT_COUNT,
            closed_hours=state.profile.closed_hours.list_ranges(),
        )

    def _fit_activity(
        self,
        timestamps: Float64Array,
        edges: Float64Array,
        end: float,
        incidents: Sequence[Incident],
    ) -> None:
        """Learn when rows occur from a `History` with these `timestamps`, slot `edges` and `end`.

        The gaps during `incidents` are not routine.
        """
        plan = self.state.plan
        faulty_edges = edges[1:][~find_healthy_slots(edges[:-1], edges[1:], incidents)]
        times = np.append(plan.estimate_times(timestamps, end).clip(edges[0], end), faulty_edges)
        self.state.timing.activity = RowActivity.fit(times, plan.is_date_only)

    def _find_later_rows(self, graph: Graph, stop: int) -> UnscoredRows:
        """Return the sampled rows before `stop` that are later than the scored slots."""
        sample = draw_sample(graph, 0, stop, self.state.plan.stride, ("timestamp",))
        rows = self._reader.estimate_times(sample, self.state.clock.time)
        return rows.select_rows(rows.times > self.state.clock.time)

    def _restore_unscored(self, graph: Graph, stop: int, later_rows: UnscoredRows) -> None:
        """Find the rows that wait, given the `later_rows` than the scored slots before `stop`."""
        state, arrivals = self.state, self.state.arrivals
        if arrivals:
            self._unscored = later_rows.select_rows(~arrivals.is_scored_ahead(later_rows.times))
        elif state.held_row_count and stop:
            sample = draw_sample(
                graph, max(stop - state.held_row_count, 0), stop, state.plan.stride
            )
            self._unscored = self._reader.estimate_times(sample, state.clock.time)

    def _score_batches(
        self, graph: Graph, arrivals: Arrivals, incidents: Sequence[Incident]
    ) -> list[Interval]:
        """Score the delivered slots, up to the first one that may still receive missing rows."""
        intervals: list[Interval] = []
        batches, is_final = arrivals.batches, False
        while True:
            batch = batches[0] if batches else Batch(self.state.clock.time)
            if batch.start is not None and batch.start != self.state.clock.time:
                for measure in self.state.profile.measures:
                    measure.skip_time()
                self.state.clock = self.state.clock._replace(time=batch.start)
            rows, is_due = self._unscored, self._unscored.times <= batch.end
            # The future-dated rows count with the last batch, which is as recent as their delivery.
            future = self._untested if len(batches) == 1 else None
            scored = score_batch(self.state, self._reader, graph, rows, batch, incidents, future)
            if scored and not is_final:
                index = _find_first_open_slot(scored, arrivals, self.observation)
                if index is not None:
                    self._reader.index.roll_back()
                    if index == 0:
                        if len(batches) < 2:
                            return intervals
                        if not _is_short(scored):
                            if not (
                                is_final := self._has_waiting_fault(graph, arrivals, incidents)
                            ):
                                return intervals
                            continue
                        batches[:2] = [batches[1]._replace(start=batch.start)]
                    else:
                        first = Batch(float(scored.edges[index]))
                        batches[:1], is_final = [first, batch._replace(start=None)], True
                    continue
            if scored:
                intervals += scored.create_intervals(graph.snapshot, incidents)
                self.state, self._unscored = scored.state, self._unscored.select_rows(~is_due)
                is_untested = (self._untested.times > batch.end) & (future is None)
                self._untested = self._untested.select_rows(is_untested)
            if not batches:
                return intervals
            del batches[0]
            is_final = False

    def _has_waiting_fault(
        self, graph: Graph, arrivals: Arrivals, incidents: Sequence[Incident]
    ) -> bool:
        """Return whether the slots that wait have wrong rows that would open an incident."""
        if get_open_incident(incidents):
            return False
        rows, batch = self._unscored, Batch(arrivals.end)
        scored = score_batch(
            self.state, self._reader, graph, rows, batch, incidents, self._untested
        )
        self._reader.index.roll_back()
        return scored is not None and scored.has_wrong_row_alarm()

    def _score_dated_rows(
        self, graph: Graph, row_count: int | None, incidents: Sequence[Incident]
    ) -> list[Interval]:
        """Score the unscored rows, unless they are one slot that may still receive missing rows.

        `row_count` is that of `add_sample`. Without times, lateness is measured in rows.
        """
        last_arrived_at = self.state.timing.deliveries.delivered_at or math.inf
        elapsed = (self.observation.arrived_at or 0) - last_arrived_at
        is_prompt = _MIN_SLOT_SECONDS <= elapsed <= MAX_SHORT_GAP
        rows, batch = self._unscored, Batch(math.inf, row_count, is_prompt=is_prompt)
        if not (scored := score_batch(self.state, self._reader, graph, rows, batch, incidents)):
            self.state.held_row_count += row_count or 0
            return []
        size, weight = len(scored.rows.times) / scored.usual_row_count, 1.0
        is_future = rows.times.min() > scored.edges[-1]
        if scored.rows.slots.count == 1 and (scored.is_incomplete[0] or is_future):
            if row_count and size < LATE_SECONDS / SLOT_SECONDS:
                self._reader.index.roll_back()
                self.state.held_row_count += row_count
                return []
            # The noise of a deviation does not fall with the number of slots that it pools.
            weight = max(round(math.sqrt(size)), 1) if self.state.held_row_count else 1.0
        self.state, self._unscored = scored.state, _NO_ROWS
        self.state.held_row_count = 0
        return scored.create_intervals(graph.snapshot, incidents, weight)


def _is_short(scored: ScoredBatch) -> bool:
    """Return whether a batch is too small a part of a slot to be scored by itself."""
    is_brief = scored.edges[-1] - scored.edges[0] < _MIN_SLOT_SECONDS
    is_small = len(scored.rows.times) < 2 * max(scored.usual_row_count, 10)
    return bool(is_brief and is_small and not has_wrong_rows(scored.deviations.values)[0])


def _find_first_open_slot(
    scored: ScoredBatch, arrivals: Arrivals, observation: FeedObservation
) -> int | None:
    """Return the index of the first slot of `scored` that must wait for more rows, if any."""
    is_open = scored.edges[1:] > arrivals.find_open_start(observation)
    if not is_open[-1]:
        return None
    if _is_short(scored):
        return 0
    is_incomplete = scored.is_incomplete
    if (backlog := arrivals.backlog) and backlog.is_open(arrivals.end, observation):
        is_incomplete = is_incomplete | (scored.has_deficit & (scored.edges[:-1] < backlog.end))
    indices = np.flatnonzero(is_open & is_incomplete)
    if not len(indices) or scored.edges[-1] == scored.edges[0]:
        return None
    if scored.rows.slot_indices[0] < indices[0]:
        return int(indices[0])
    # A pause that is longer than the limit cannot be scored without the rows that end it.
    return 0 if is_open[0] else None

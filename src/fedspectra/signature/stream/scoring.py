"""Scores one batch of rows, tentatively: the monitor's state changes only if it is committed."""

import copy
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.incidents import get_open_incident
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.arrivals import Batch
from fedspectra.signature.stream.baseline import Deviations, create_summaries
from fedspectra.signature.stream.measures import MEASURE_TYPES, STATISTIC_INDICES, STATISTICS
from fedspectra.signature.stream.reader import RowReader, UnscoredRows
from fedspectra.signature.stream.report import create_intervals, predict_alarms
from fedspectra.signature.stream.rows import Rows, read_ids
from fedspectra.signature.stream.slots import LATE_SECONDS
from fedspectra.signature.stream.state import MonitorState, describe_conditions, find_freeze_time
from fedspectra.signature.stream.traffic import DatedLevel

_PARTIAL_SLOT_WEIGHT = 0.25
_MIN_BACKFILL_DEVIATION = 2.0
_MIN_AWAITED_ROW_COUNT = 10
"""An empty slot has no score, but waits for its rows if this many were expected."""
_SHOWS_DROP = np.array([each.kind == "drop" for each in STATISTICS])
_SHOWS_VOLUME = np.array([each.kind == "drop" and each.is_supporting for each in STATISTICS])
_SHOWS_DELIVERY_DEFECT = np.array([each.is_delivery_defect for each in MEASURE_TYPES])
_DEFICIT_DEVIATIONS = np.array(
    [
        each.drift + min(each.threshold / 4, 2)
        if each.kind == "drop" and not each.is_verdict
        else np.inf
        for each in STATISTICS
    ]
)
"""By statistic: the deviation from which one slot is a large part of an alarm about lost rows."""


@dataclass(frozen=True)
class ScoredBatch:
    """The deviations of a batch's slots, and the state that follows if they are committed."""

    rows: Rows
    deviations: Deviations
    state: MonitorState
    is_incomplete: BoolArray
    """Per slot: whether rows that are still to come may explain its deviations. A score cannot be
    withdrawn, so such a slot waits until its rows would be too late."""
    has_deficit: BoolArray
    """Per slot: whether it lacks rows, also if the slots before it did."""

    @property
    def edges(self) -> Float64Array:
        return self.rows.slots.edges

    @property
    def usual_row_count(self) -> float:
        """The sampled rows of a whole slot at the batch's start."""
        traffic = self.state.profile.traffic
        if isinstance(traffic, DatedLevel):
            return self.state.plan.rows_per_slot
        return float(traffic.predict_row_counts(self.edges)[0])

    def has_wrong_row_alarm(self) -> bool:
        """Return whether the complete slots alone raise an alarm of another kind than a drop."""
        is_ignored = self.is_incomplete[:, None] | _SHOWS_DROP
        deviations = self.deviations._replace(
            values=np.where(is_ignored, np.nan, self.deviations.values)
        )
        intervals = create_intervals(self.edges, deviations, 1.0, 0)
        return bool(predict_alarms([each for each in intervals if each.scores]))

    def create_intervals(
        self, snapshot: int, incidents: Sequence[Incident], weight: float = 1.0
    ) -> list[Interval]:
        """Return the intervals of the slots. Old rows without a fault give none: they do not show
        that a fault of the live rows has ended."""
        rows, edges, incident = self.rows, self.edges, get_open_incident(incidents)
        if not self.state.plan.is_date_only:
            is_backfill = rows.slots.count == 1 and rows.times[-1] < edges[0] - LATE_SECONDS
            if (
                edges[-1] - edges[0] < SLOT_SECONDS / 2
                and len(rows.times) < self.usual_row_count / 2
            ):
                weight = _PARTIAL_SLOT_WEIGHT
        else:
            is_backfill = not rows.is_current.any()
        if is_backfill and not np.any(self.deviations.values >= _MIN_BACKFILL_DEVIATION):
            return []
        alarms = incident.evidence if incident else {}
        return create_intervals(edges, self.deviations, weight, snapshot, alarms)


def score_batch(
    state: MonitorState,
    reader: RowReader,
    graph: Graph,
    unscored: UnscoredRows,
    batch: Batch,
    incidents: Sequence[Incident],
    future: UnscoredRows | None = None,
) -> ScoredBatch | None:
    """Score the rows of `unscored` in `batch`, or return None if none has a sampled pair.

    The future-dated rows `future` count for its deviations, but not for later baselines.
    `state` is not changed. To discard the result, call `reader.index.roll_back`.
    """
    is_due = unscored.times <= batch.end
    unscored, waiting_rows = unscored.select_rows(is_due), unscored.rows[~is_due]
    if not len(unscored.rows):
        reader.index.begin_transaction()
        return None
    frozen_at = find_freeze_time(incidents)
    future_rows = None
    if future is not None and len(future.rows):
        future_rows = reader.read_future_rows(graph, future, state.clock, frozen_at)
    if not (rows := reader.read_batch(graph, unscored, state.clock, batch, frozen_at)):
        return None
    state = copy.copy(state)
    state.profile = profile = state.profile.copy()
    state.clock, state.stratum_means = rows.slots.clock, state.stratum_means.copy()
    conditions = describe_conditions(incidents, state.plan, state.clock.time)._replace(
        has_new_accounts=graph.account_count > PARAMETERS.max_account_growth * state.account_count,
        delivered_row_count=batch.row_count,
        waiting_ids=read_ids(graph, waiting_rows),
    )
    features = profile.describe_slots(rows, conditions, np.zeros(rows.slots.count, np.bool_))
    summaries = create_summaries(rows, moments := profile.measure_slots(features))
    tested, state.recent = summaries.copy(), [*state.recent, summaries]
    for name in (name for name, each in moments.items() if not each.is_reference):
        summaries["moments"][:, STATISTIC_INDICES[name]] = 0
    if future_rows:
        future_features = profile.describe_future_rows(future_rows, features)
        added = create_summaries(
            future_rows, profile.measure_slots(future_features, is_future=True)
        )
        tested["moments"] += added["moments"] / len(tested)
    deviations = state.baseline.standardize(tested, state.stratum_means)
    for name, each in moments.items():
        for array in (deviations.rates, deviations.standard_errors):
            array[:, STATISTIC_INDICES[name]] *= each.rate_factor
        if each.adjust_deviations:
            column = deviations.values[:, STATISTIC_INDICES[name]]
            column[:] = each.adjust_deviations(column)
    # A defect at one end of a long delivery must not end on that delivery's other slots.
    values, limit = deviations.values, PARAMETERS.delivery_defect_deviation
    if (has_defect := _SHOWS_DELIVERY_DEFECT & (values >= limit)).any():
        interval = statistics.median_high(state.timing.deliveries.intervals or (0.0,))
        is_affected = _spread_over_exports(has_defect, graph, unscored, rows.slots.edges, interval)
        values[(values < limit / 2) & is_affected] = np.nan

    # Late rows explain neither a deficit that the last slot had, nor one with an older onset.
    is_deficit = values >= _DEFICIT_DEVIATIONS
    if forecast := features.traffic.forecast:
        is_empty = rows.routine_counts <= PARAMETERS.empty_share * forecast.expected_counts
        is_empty &= forecast.expected_counts >= _MIN_AWAITED_ROW_COUNT
        is_deficit |= is_empty[:, None] & _SHOWS_VOLUME
    is_recent = is_deficit & (deviations.ages < LATE_SECONDS / SLOT_SECONDS)
    is_recent[:, state.lasting_deficits] = False
    if rows.is_current.any():
        state.lasting_deficits = np.flatnonzero(is_deficit[-1]).tolist()
    is_incomplete, has_deficit = np.any([is_recent, is_deficit], axis=2) & ~has_wrong_rows(values)
    return ScoredBatch(rows, deviations, state, is_incomplete, has_deficit)


def _spread_over_exports(
    is_marked: BoolArray, graph: Graph, unscored: UnscoredRows, edges: Float64Array, interval: float
) -> BoolArray:
    """Return `is_marked`, by [slot, statistic], extended to all slots of the same export.

    A backlog has many exports. One covers its part, or else the usual `interval` between two.
    """
    starts = np.array([each.start for each in graph.transfer_parts])
    ends = np.full(len(starts), -np.inf)
    np.maximum.at(ends, starts.searchsorted(unscored.rows, "right") - 1, unscored.times)
    bounds = np.concatenate(([-np.inf], np.unique(np.maximum.accumulate(ends)), [np.inf]))
    times = np.minimum((edges[:-1] + edges[1:]) / 2, bounds[-2])
    indices = bounds.searchsorted(times).clip(1)
    firsts = times.searchsorted(np.minimum(bounds[indices - 1], times - interval))
    stops = times.searchsorted(np.maximum(bounds[indices], times + interval), "right")
    counts = np.concatenate((np.zeros_like(is_marked[:1]), is_marked)).cumsum(axis=0)
    return np.asarray(counts[stops] > counts[firsts])


def has_wrong_rows(deviations: Float64Array) -> BoolArray:
    """Return whether each slot of `[slot, statistic]` `deviations` has its usual number of rows,
    and a fault that further rows cannot explain."""
    lacks_rows = (deviations >= _DEFICIT_DEVIATIONS)[:, _SHOWS_VOLUME].any(axis=1)
    is_wrong = deviations >= np.where(_SHOWS_DROP, np.inf, PARAMETERS.wrong_row_deviation)
    return np.asarray(is_wrong.any(axis=1) & ~lacks_rows)

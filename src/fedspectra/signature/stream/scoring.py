"""Scores one batch of rows, tentatively: the monitor's state changes only if it is committed."""

import copy
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.incidents import get_open_incident
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.abstention import (
    discard_unaffected_slots,
    discount_deviations,
    find_freeze_time,
    list_unreliable_statistics,
    score_removed_columns,
)
from fedspectra.signature.stream.arrivals import Batch
from fedspectra.signature.stream.baseline import Deviations
from fedspectra.signature.stream.completeness import find_incomplete_slots, list_deficits
from fedspectra.signature.stream.reader import RowReader, UnscoredRows
from fedspectra.signature.stream.report import create_intervals
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import LATE_SECONDS
from fedspectra.signature.stream.state import MonitorState
from fedspectra.signature.stream.summaries import STATISTIC_INDICES, create_summaries

_PARTIAL_SLOT_WEIGHT = 0.25
_MIN_BACKFILL_DEVIATION = 2.0


@dataclass(frozen=True)
class ScoredBatch:
    """The deviations of a batch's slots, and the state that follows if they are committed."""

    rows: Rows
    deviations: Deviations
    state: MonitorState
    is_incomplete: BoolArray
    """Per slot: whether rows that are still to come may explain its deviations."""

    @property
    def edges(self) -> Float64Array:
        return self.rows.slots.edges

    @property
    def usual_row_count(self) -> float:
        """The sampled rows of a whole slot at the batch's start."""
        calendar = self.state.profile.calendar
        if calendar is None:
            return self.state.plan.rows_per_slot
        return float(calendar.predict_row_counts(self.edges)[0])

    def create_intervals(
        self, snapshot: int, incidents: Sequence[Incident], weight: float = 1.0
    ) -> list[Interval]:
        """Return the intervals of the slots. Old rows without a fault give none: they do not show
        that a fault of the live rows has ended."""
        rows, edges, incident = self.rows, self.edges, get_open_incident(incidents)
        if not self.state.plan.is_date_only:
            is_backfill = rows.times[-1] < edges[0] - LATE_SECONDS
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
    """Score the rows `unscored` as `batch`, or return None if none has a sampled pair.

    The future-dated rows `future` count for its deviations, but not for later baselines.
    `state` is not changed. To discard the result, call `reader.index.roll_back`.
    """
    frozen_at = find_freeze_time(incidents)
    future_rows = None
    if future is not None and len(future.rows):
        future_rows = reader.read_future_rows(graph, future, state.clock, frozen_at)
    if not (result := reader.read_batch(graph, unscored, state.clock, batch.end, frozen_at)):
        return None
    (sample, rows), state = result, copy.copy(state)
    state.profile, state.page_limit = state.profile.copy(), copy.copy(state.page_limit)
    state.clock, state.stratum_means = rows.slots.clock, state.stratum_means.copy()
    moments = state.profile.measure_rows(sample, rows, get_open_incident(incidents))
    summaries = create_summaries(rows, moments)
    state.recent = [*state.recent, summaries]
    tested = summaries
    if future_rows:
        added = create_summaries(future_rows, state.profile.measure_future_rows(future_rows, rows))
        tested = summaries.copy()
        tested["moments"] += added["moments"] / len(tested)
    deviations = state.baseline.standardize(tested, state.stratum_means)

    growth, time = graph.account_count / max(state.account_count, 1), state.clock.time
    lookback = time - SLOT_SECONDS * state.plan.lookback / state.plan.rows_per_slot, time
    unreliable = list_unreliable_statistics(growth, incidents, *lookback)
    summaries["moments"][:, unreliable + discount_deviations(deviations, incidents, *lookback)] = 0
    deviations.values[:, unreliable] = np.nan
    gap_deviations = deviations.values[:, STATISTIC_INDICES["time_gaps"]]
    state.page_limit.weigh_gaps(gap_deviations, moments["time_gaps"].total, batch.row_count)
    score_removed_columns(deviations, rows, incidents)
    discard_unaffected_slots(deviations.values)
    is_incomplete = find_incomplete_slots(deviations, state.lasting_deficits)
    if rows.is_current.any():
        state.lasting_deficits = list_deficits(deviations.values[-1])
    return ScoredBatch(rows, deviations, state, is_incomplete)

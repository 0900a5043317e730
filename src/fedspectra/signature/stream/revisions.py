"""Scores the slots of a closed incident again when their rows have changed.

The result is a `Correction`, which changes the faulty share behind trust and is never evidence.
Two conditions bound it. The period must have gained or lost as many rows as its fault implies,
because some faults show only to counterparties. And its present rows must raise no alarm against
the stored profile and baseline, which no incident's rows have entered.
"""

import math
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY, Correction
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.baseline import create_summaries, find_healthy_slots
from fedspectra.signature.stream.measures import STATISTIC_INDICES
from fedspectra.signature.stream.measures.base import Conditions
from fedspectra.signature.stream.measures.gaps import IdGaps
from fedspectra.signature.stream.pooling import Pool
from fedspectra.signature.stream.reader import ReadPlan, RowReader
from fedspectra.signature.stream.report import create_intervals, predict_alarms
from fedspectra.signature.stream.rows import map_chunks
from fedspectra.signature.stream.sample import Sample, draw_sample, hash_columns, hash_payments
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    HOUR_SECONDS,
    MAX_SLOT_COUNT,
    Clock,
    estimate_times,
)
from fedspectra.signature.stream.state import MonitorState
from fedspectra.signature.stream.traffic import DailyCycle

_BUCKET_COUNT = 4
_MIN_DATED_SLOT_COUNT = 12
"""The length that is assumed for an incident that starts and ends on one date."""
_MIN_REFERENCE_SLOT_COUNT = 36
_RESCORED_SHARE = 0.1
"""A period is scored again after further changes of this share of its faulty row count."""


class RowLedger(msgspec.Struct, frozen=True, kw_only=True):
    """A count sketch of the sampled rows in each slot of the window. It identifies no row."""

    plan: ReadPlan
    first_slot: int = 0
    """Slots are numbered from Unix time 0. A date's rows are spread over its slots by a hash."""
    counts: NDArray[np.int32] = msgspec.field(
        default_factory=lambda: np.zeros((0, _BUCKET_COUNT), np.int32)
    )
    """`[slot, bucket]`, where a hash of the row selects the bucket."""
    updated_at: float = 0.0
    """The data time of the last counted delivery."""
    initial_shares: dict[int, float] = {}
    """By `opened_version`: the `remaining_share` of each incident whose earlier corrections the
    counts do not show, such as one that closed before the ledger was created."""

    @classmethod
    def create(
        cls, graph: Graph, stop: int, state: MonitorState, incidents: Sequence[Incident] = ()
    ) -> Self:
        """Count the rows of `graph` before `stop`, at a bank with `state` and `incidents`."""
        shares = {
            each.opened_version: each.remaining_share for each in incidents if not each.is_open
        }
        now = state.arrivals.end if state.arrivals else state.clock.time
        ledger = cls(plan=state.plan, initial_shares=shares)
        sample = draw_sample(graph, 0, stop, state.plan.stride, ("amount", "timestamp"))
        sample = sample.select_rows(sample.has_sampled_pair)
        return ledger.add_rows(graph, sample, now)

    def is_compatible(self, plan: ReadPlan) -> bool:
        """Return whether a reader with `plan` samples and hashes rows as this ledger has."""
        own, other = ((p.stride, p.is_date_only, "amount" in p.columns) for p in (self.plan, plan))
        return own == other

    def add_rows(
        self, graph: Graph, sample: Sample, now: float, min_time: float = 0.0, sign: int = 1
    ) -> Self:
        """Return the ledger with `sign` times the rows of `sample` from `min_time` on.

        It keeps the `MAX_SLOT_COUNT` slots before the data time `now`, and a day after it.
        """
        rows = sample.select_rows(sample.has_sampled_pair).transfers
        if rows.timestamp is None or not len(rows):
            return self

        def hash_chunk(chunk: slice) -> NDArray[np.uint32]:
            each = rows.select_rows(chunk)
            return (hash_columns(hash_payments(graph, each), each.timestamp) >> 32).astype(
                np.uint32
            )

        keys = map_chunks(hash_chunk, len(rows))
        times = estimate_times(rows.timestamp, 0.0)
        slots = (times // SLOT_SECONDS).astype(np.int64)
        if self.plan.is_date_only:
            slots += keys // _BUCKET_COUNT % SLOTS_PER_DAY
        oldest_slot = int(now // SLOT_SECONDS) - MAX_SLOT_COUNT
        is_counted = (times >= min_time) & (slots >= oldest_slot) & (times <= now + DAY_SECONDS)
        if not len(slots := slots[is_counted]):
            return self
        first, stop = int(slots.min()), int(slots.max()) + 1
        if len(self.counts):
            first = max(min(first, self.first_slot), oldest_slot)
            stop = max(stop, min(self.first_slot + len(self.counts), stop + MAX_SLOT_COUNT))
        counts = self.get_counts(first, stop)
        cells = (slots - first) * _BUCKET_COUNT + keys[is_counted] % _BUCKET_COUNT
        counts += sign * np.bincount(cells, minlength=counts.size).reshape(counts.shape)
        return replace(self, first_slot=first, counts=counts, updated_at=now)

    def add_later_rows(self, graph: Graph, sample: Sample, now: float) -> Self:
        """Return `add_rows` of those rows of `sample` that follow the last counted delivery."""
        return self.add_rows(graph, sample, now, self.updated_at + 1)

    def get_counts(self, first: int, stop: int) -> NDArray[np.int32]:
        """Return a copy of the counts of the slots `first:stop`, with 0 for those that it lacks."""
        counts = np.zeros((max(stop - first, 0), _BUCKET_COUNT), np.int32)
        start = max(first, self.first_slot)
        known = self.counts[start - self.first_slot : max(stop - self.first_slot, 0)]
        counts[start - first : start - first + len(known)] = known
        return counts


class Revisions:
    """Compares a snapshot's rows with those that were scored. It stores nothing."""

    def __init__(self) -> None:
        self._current: RowLedger | None = None
        """The rows of the last snapshot, once an incident has needed them."""
        self._rescored: dict[int, tuple[RowLedger, float]] = {}
        """By `opened_version`: the rows that were last scored again, and the result."""

    def follow_append(
        self, previous: Graph, expired: Sample, snapshot: Graph, added: Sample, now: float
    ) -> None:
        """Continue with a `snapshot` that is `previous` without `expired` and with `added`."""
        if self._current:
            current = self._current.add_rows(previous, expired, now, sign=-1)
            self._current = current.add_rows(snapshot, added, now)

    def follow_rewrite(self) -> None:
        """Continue with a snapshot in which any row may have changed."""
        self._current = None

    def list_corrections(
        self,
        snapshot: Graph,
        scored: RowLedger,
        state: MonitorState,
        incidents: Sequence[Incident],
        window_start: float,
    ) -> tuple[Correction, ...]:
        """Return the remaining share of each closed one of `incidents` that is or was corrected.

        `scored` has the rows that arrived in time for their slots. `window_start` is the time of
        the oldest rows of `snapshot`.
        """
        corrections = []
        for incident in incidents:
            start, end = incident.started_at, incident.ended_at
            if start is None or end is None or end < window_start or incident.is_accepted:
                continue
            if incident.kind == "stale":
                continue  # It leaves no faulty row.
            if not (self._current and self._current.is_compatible(state.plan)):
                self._current = RowLedger.create(snapshot, snapshot.row_count, state)
            period = _Period(incident, state, window_start)
            initial_share = scored.initial_shares.get(incident.opened_version)
            corrected_share = period.estimate_corrected_share(scored, self._current, incidents)
            share = (1.0 if initial_share is None else initial_share) - corrected_share
            share *= share > PARAMETERS.rate_error
            # Where the counts may have missed a correction, the new scores alone decide.
            if initial_share == 1 and period.is_reproducible:
                share = 0.0
            if share <= PARAMETERS.max_remaining_share:
                share = max(share, self._rescore_period(snapshot, scored, period, incidents))
            share = round(share, 2) if share <= PARAMETERS.max_remaining_share else 1.0
            if min(share, incident.remaining_share) < 1:
                corrections.append(Correction(start, end, abs(share)))
        return tuple(corrections)

    def _rescore_period(
        self, snapshot: Graph, scored: RowLedger, period: "_Period", incidents: Sequence[Incident]
    ) -> float:
        """Return `period.measure_faulty_share`, which is kept until the period's rows change."""
        assert self._current is not None
        version = period.incident.opened_version
        min_count = _RESCORED_SHARE * period.count_faulty_rows(scored)
        is_unchanged = sum(period.count_changes(scored, self._current)) < min_count
        if is_unchanged and (initial_share := scored.initial_shares.get(version, 1.0)) < 1:
            return initial_share
        earlier = self._rescored.get(version)
        if earlier and sum(period.count_changes(earlier[0], self._current)) < min_count:
            return earlier[1]
        share = period.measure_faulty_share(snapshot, incidents, needs_scores=is_unchanged)
        self._rescored[version] = self._current, share
        return share


class _Period:
    """The slots of a closed `incident` from `window_start` on, at a bank with `state`."""

    def __init__(self, incident: Incident, state: MonitorState, window_start: float) -> None:
        assert incident.started_at is not None and incident.ended_at is not None
        self.incident, self._state = incident, state
        # A shifted clock can have put the end years ahead.
        self._start = incident.started_at
        self._end = min(incident.ended_at, int(state.clock.time) + DAY_SECONDS)
        if state.plan.is_date_only:
            # An estimated onset can precede the midnight of its date, and the end is a date too.
            self._start += (self._end - self._start) % DAY_SECONDS
            self._end += DAY_SECONDS
        self._slots = int(max(self._start, window_start) // SLOT_SECONDS), self._end // SLOT_SECONDS
        self._faulty_slot_count = slot_count = max(self._slots[1] - self._slots[0], 1)
        if state.plan.is_date_only:
            self._faulty_slot_count = max(slot_count - 2 * SLOTS_PER_DAY, _MIN_DATED_SLOT_COUNT)
        self._faulty_slot_share = self._faulty_slot_count / slot_count
        self._clear_indices = [
            STATISTIC_INDICES[name]
            for name, deviation in incident.evidence.items()
            if name in STATISTIC_INDICES
            and STATISTICS[name].kind == incident.kind
            and deviation >= PARAMETERS.min_reproducible_deviation
        ]
        self.is_reproducible = (
            bool(self._clear_indices) and self._start >= window_start + DAY_SECONDS
        )
        """Whether scoring the slots again would show the fault if it remained."""

    def count_faulty_rows(self, scored: RowLedger, rate_factor: float = 1.0) -> float:
        """Return the wrong or missing rows at `rate_factor` times the incident's rate, or 1."""
        rate, kind = rate_factor * self.incident.rate, self.incident.kind
        # The rate is a share of the true rows.
        if kind == "drop":
            rate /= max(1 - rate, PARAMETERS.min_kept_share)
        elif kind in ("duplicate", "phantom"):
            rate /= 1 + rate
        return max(rate * self._faulty_slot_share * float(scored.get_counts(*self._slots).sum()), 1)

    def count_changes(self, earlier: RowLedger, later: RowLedger) -> tuple[float, float]:
        """Estimate the rows that the period has gained, and has lost, from `earlier` to `later`.

        The squared difference of two buckets estimates the rows that only one ledger has in them.
        """
        differences = later.get_counts(*self._slots) - earlier.get_counts(*self._slots).astype(
            float
        )
        net_count = float(differences.sum())
        changed_count = float(np.square(differences[:, ::2] - differences[:, 1::2]).sum())
        changed_count = max(changed_count, abs(net_count))
        return (changed_count + net_count) / 2, (changed_count - net_count) / 2

    def estimate_corrected_share(
        self, scored: RowLedger, current: RowLedger, incidents: Sequence[Incident]
    ) -> float:
        """Return at most how much of the fault the changes from `scored` to `current` undo."""
        incident, traffic = self.incident, self._state.profile.traffic
        before, after = (each.get_counts(*self._slots).sum(axis=1) for each in (scored, current))
        is_emptied = incident.kind == "time_shift" or (
            incident.kind == "drop" and incident.rate > 1 - PARAMETERS.min_kept_share
        )
        if is_emptied and isinstance(traffic, DailyCycle):
            usual = traffic.predict_row_counts(
                SLOT_SECONDS * np.arange(self._slots[0], self._slots[0] + len(before) + 1.0)
            )
            missing_before, missing_after = (
                np.maximum((1 - PARAMETERS.rate_error) * usual - each, 0).sum()
                for each in (before, after)
            )
            return float((missing_before - missing_after) / max(missing_before, 1))
        if incident.kind == "drop":
            gained_count = after.sum() - before.sum() * self._measure_late_factor(
                scored, current, incidents
            )
            if gained_count >= self.count_faulty_rows(scored, PARAMETERS.min_true_rate_share):
                return 1.0
            return float(gained_count / self.count_faulty_rows(scored))
        # Wrong rows also show when they are scored again, so a rate may be twice the true one.
        return 2 * self.count_changes(scored, current)[1] / self.count_faulty_rows(scored)

    def measure_faulty_share(
        self, snapshot: Graph, incidents: Sequence[Incident], needs_scores: bool
    ) -> float:
        """Score the period's rows in `snapshot`. Return the rows of any alarms over the incident's.

        If it `needs_scores`, that is 1 unless a clear statistic of the incident scores most slots.
        """
        state, plan = self._state, self._state.plan
        clock = None if plan.is_date_only else Clock(float(self._end))
        frozen_at = self._start if self.incident.kind in ("phantom", "swapped") else math.inf
        reader = RowReader(plan, snapshot)
        if not (history := reader.read_history(snapshot, 0, snapshot.row_count, clock, frozen_at)):
            return 1.0
        profile, edges = state.profile.copy(), history.rows.slots.edges
        profile.silence.close_slices(True)
        profile.pool = Pool()
        if self.incident.kind != "drop" and IdGaps.statistic.name not in self.incident.evidence:
            # Wrong rows can have had ids of their own, which their deletion leaves as gaps.
            profile.measures = [each for each in profile.measures if not isinstance(each, IdGaps)]
        for measure in profile.measures:
            measure.reset_runs()
        is_healthy = find_healthy_slots(edges[:-1], edges[1:], incidents)
        features = profile.describe_slots(history.rows, Conditions(), is_healthy)
        summaries = create_summaries(history.rows, profile.measure_slots(features))
        times = (edges[:-1] + edges[1:]) / 2
        summaries = summaries[(times >= self._start) & (times < self._end)]
        deviations = state.baseline.standardize(summaries, np.zeros_like(state.stratum_means))
        score_counts = np.isfinite(deviations.values[:, self._clear_indices]).sum(axis=0)
        if needs_scores and 2 * score_counts.max(initial=0) <= len(summaries):
            return 1.0
        # Dates have no duration, so every slot gets that of a whole one.
        edges = self._start + SLOT_SECONDS * np.arange(len(summaries) + 1.0)
        faulty_seconds = sum(
            each.rate * ((each.ended_at or edges[-1]) - max(each.started_at or 0, self._start))
            for each in predict_alarms(create_intervals(edges, deviations, 1.0, 0))
        )
        return float(
            faulty_seconds / SLOT_SECONDS / self._faulty_slot_count / max(self.incident.rate, 1e-3)
        )

    def _measure_late_factor(
        self, scored: RowLedger, current: RowLedger, incidents: Sequence[Incident]
    ) -> float:
        """Return the factor by which late rows have increased the healthy slots around the period.

        A source that is always late adds as much to the period, and corrects nothing. The larger
        factor of the two sides counts, each of which has the period's length.
        """
        (start, end), factors = self._slots, []
        length = max(end - start, _MIN_REFERENCE_SLOT_COUNT)
        for first in (start - length, end):
            times = SLOT_SECONDS * (first + np.arange(length) + 0.5)
            before, after = (
                m.get_counts(first, first + length).sum(axis=1) for m in (scored, current)
            )
            is_used = find_healthy_slots(times, times, incidents) & (after >= before)
            # The late rows of the last hour may still be on their way.
            is_used &= (after > before) | (times < scored.updated_at - HOUR_SECONDS)
            factors.append((after[is_used].sum() + 1) / (before[is_used].sum() + 1))
        return float(max(factors))

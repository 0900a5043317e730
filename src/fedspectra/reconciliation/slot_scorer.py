"""Scores the bank's latest slots against a baseline that it refits from its references' history."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.reconciliation.baseline import Baseline, fit_baseline
from fedspectra.reconciliation.clocks import fit_offsets, follow_jumps
from fedspectra.reconciliation.comparison import (
    Comparison,
    compare_pairs,
    get_shared_effect,
    scale_pairs,
)
from fedspectra.reconciliation.daily_faults import DailyFault
from fedspectra.reconciliation.daily_scorer import compute_latest_effects
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.disagreements import iter_hourly_disagreements
from fedspectra.reconciliation.incidents import IncidentSummary
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.marks import mark_effects, select_slots
from fedspectra.reconciliation.pair_trends import count_silent_rows, find_excluded_pairs
from fedspectra.reconciliation.pairs import Pairs, collect_pairs, has_instant_rows
from fedspectra.reconciliation.recent_slots import WINDOW_SLOT_COUNT, collect_slots
from fedspectra.reconciliation.series import HOUR_SLOTS, IRREGULAR, SLOT_COUNT, Series
from fedspectra.reconciliation.slot_scores import score_counts, score_silences
from fedspectra.reconciliation.windows import SlotScore

REFIT_SLOT_COUNT = 3 * HOUR_SLOTS
MAX_CHANGED_SHARE = 0.15
"""Fewer references with a new history wait for the next regular fit."""
BASELINE_SLOT_COUNT = 2 * SLOTS_PER_DAY
MIN_BASELINE_SLOT_COUNT = 2 * HOUR_SLOTS
REVISED_SLOT_COUNT = 3
TREND_SLOT_COUNT = 6 * HOUR_SLOTS


class _Fit(NamedTuple):
    """A baseline of the references with `mirrors`."""

    mirrors: dict[str, Mirror]
    is_instant: BoolArray
    baseline: Baseline
    first_slot: int
    corrections: FloatArray
    """By direction: the daily effect that was taken out of the baseline's slots."""


class SlotScorer:
    """Keeps the baseline between rounds. A new one fits the same baseline again."""

    def __init__(self) -> None:
        self._fit: _Fit | None = None
        self._inputs: object = None
        self._histories: set[tuple[Mirror, int]] = set()
        self._fitted_end = 0
        self._scored: tuple[int, dict[str, SlotScore]] | None = None
        self.marks: Series | None = None
        """The `MARKS` that the bank's effects give. The object is replaced only if they change."""

    def score_slots(
        self,
        publication: Publication,
        mirrors: Mapping[str, Mirror],
        incidents: IncidentSummary,
        days: DailyComparison,
        fault: DailyFault | None,
    ) -> tuple[int, dict[str, SlotScore]] | None:
        """Return the end of the slots that most references have too, and their statistics.

        Return None without a baseline. `fault` is the result of `days`, if its level is 1 or more.
        """
        counts, slots = publication.counts, publication.counts.slots
        if slots is None:
            return None
        mirrors = {name: each for name, each in mirrors.items() if each.slots.end}
        histories = {(each, each.history_serial) for each in mirrors.values()}
        inputs = (
            counts.recount_serial,
            incidents.faulty_slots,
            incidents.accepted,
            fault and fault.first_day,
        )
        if (
            inputs != self._inputs
            or len(histories - self._histories) > MAX_CHANGED_SHARE * len(histories)
            or abs(slots.end - self._fitted_end) >= REFIT_SLOT_COUNT
            or (self._fit is None and histories != self._histories)
        ):
            self._histories = histories
            self._fit = self._fit_slots(publication, mirrors, incidents, days, fault)
            self._inputs, self._fitted_end, self._scored = inputs, slots.end, None
        if (fit := self._fit) is None or counts.late_share is None:
            return None
        mirrors, model = fit.mirrors, fit.baseline.model
        if self._scored and self._scored[0] == _find_comparable_end(
            slots.end, mirrors, model.mean_sizes
        ):
            return self._scored
        is_in_doubt = follow_jumps(publication, mirrors, model.factors)
        if (end := _find_comparable_end(slots.end, mirrors, model.mean_sizes)) is None:
            return None
        if self.marks is None:
            pairs = collect_pairs(publication, mirrors, fit.is_instant, slots.end - SLOT_COUNT, end)
            self._mark_slots(compare_pairs(pairs, scale_pairs(pairs, model), model), end)
        pairs = collect_pairs(publication, mirrors, fit.is_instant, end - TREND_SLOT_COUNT, end)
        pairs.priors[is_in_doubt] = 0
        scaled = scale_pairs(pairs, model)
        result = compare_pairs(pairs, scaled, model, find_excluded_pairs(pairs, scaled, model))
        self._mark_slots(result, end)
        ages = (slots.end - 1 - np.arange(end - TREND_SLOT_COUNT, end)).clip(0, 16)
        recent = collect_slots(result, pairs.volumes, counts.late_share / 2.0**ages, fit.baseline)
        inherited, dispersion = 0.0, days.limits.dispersion if days.limits else 0.7
        if days.sums:
            effects = days.sums.compute_effects(2) - days.sums.common_effects[:2].mean(axis=0)
            is_explained = (
                incidents.explained_days[int(effects.sum() > 0)] >= days.sums.days[:2].min()
            )
            if fit.corrections.any():
                inherited = float(get_shared_effect(0.4 * fit.corrections))
            elif not is_explained or incidents.accepted:
                inherited = float(get_shared_effect(effects))
        scores = score_counts(recent, fit.baseline, inherited, dispersion, incidents.is_flagged)
        silent_rows = count_silent_rows(pairs, scaled, model)
        scores["missing_counterparties"] = score_silences(silent_rows, fit.baseline)
        self._scored = end, scores
        return self._scored

    def iter_disagreements(
        self, publication: Publication, first_slot: int | None
    ) -> Iterator[Disagreement]:
        """Yield the pairs that differ in the hours since `first_slot`, or in the last one."""
        slots, fit = publication.counts.slots, self._fit
        if slots and fit and not fit.corrections.any():
            start = max(
                min(first_slot or slots.end, slots.end - HOUR_SLOTS), slots.end - 3 * SLOTS_PER_DAY
            )
            start -= start % HOUR_SLOTS
            pairs = collect_pairs(publication, fit.mirrors, fit.is_instant, start, slots.end)
            pairs.is_regular[:] &= (
                publication.slot_marks[:, start - slots.end :] & IRREGULAR[:, None]
            ) == 0
            scaled = scale_pairs(pairs, fit.baseline.model)
            yield from iter_hourly_disagreements([*fit.mirrors], pairs, scaled, start)

    def _mark_slots(self, result: Comparison, end: int) -> None:
        """Mark the slots of `result`, which end at `end`. Older marks stay, to save traffic."""
        assert self._fit is not None
        marks = mark_effects(result.effects - self._fit.baseline.effects[:, None], result.variances)
        previous = self.marks or Series(0, marks)
        length = min(max(end - previous.end, 0) + REVISED_SLOT_COUNT, marks.shape[1])
        values = previous.select_periods(end - SLOT_COUNT, end, 0)
        if end != previous.end or (values[:, -length:] != marks[:, -length:]).any():
            values[:, -length:] = marks[:, -length:]
            self.marks = Series(end, values)

    def _fit_slots(
        self,
        publication: Publication,
        mirrors: Mapping[str, Mirror],
        incidents: IncidentSummary,
        days: DailyComparison,
        fault: DailyFault | None,
    ) -> _Fit | None:
        """Return the fit of the latest healthy slots, or else of faulty ones after a correction."""
        slots = publication.counts.slots
        assert slots is not None
        fit_offsets(publication, mirrors)
        mirrors = {name: each for name, each in mirrors.items() if each.offset is not None}
        if not mirrors:
            return None
        has_channel = has_instant_rows(slots.values.sum(axis=0))
        is_instant = np.array(
            [has_channel and has_instant_rows(each.slots.values) for each in mirrors.values()]
        )
        numbers = np.arange(slots.end - SLOT_COUNT, slots.end)
        pairs = collect_pairs(publication, mirrors, is_instant, slots.end - SLOT_COUNT, slots.end)
        is_usable = (pairs.own + pairs.mirror).sum(axis=(0, 1)) > 0
        is_usable[-3:] = False
        if accepted := incidents.accepted:
            onset = accepted.started_at or accepted.ended_at or 0
            is_usable &= numbers > onset // SLOT_SECONDS + 2
        is_healthy = is_usable & ~select_slots(numbers, incidents.faulty_slots)
        if fault and (incidents.is_flagged or not incidents.faulty_slots):
            is_healthy &= numbers < fault.first_day * SLOTS_PER_DAY
        # A fault that is not yet significant must not enter the baseline.
        if is_healthy[:-WINDOW_SLOT_COUNT].sum() >= WINDOW_SLOT_COUNT:
            is_healthy[-WINDOW_SLOT_COUNT:] = False
        corrections = np.zeros(2, np.float32)
        if is_healthy.sum() < MIN_BASELINE_SLOT_COUNT:
            previous = self._fit
            is_earlier = (
                previous
                and previous.first_slot
                < min([each.start for each in incidents.faulty_slots[-1:]], default=0)
                - MIN_BASELINE_SLOT_COUNT
            )
            if (
                previous
                and is_earlier
                and not accepted
                and all(each.offset is not None for each in previous.mirrors.values())
            ):
                return previous
            if not days.sums:
                return None
            last_day = int(days.sums.days[0])
            is_healthy = is_usable & (numbers // SLOTS_PER_DAY == last_day)
            corrections = compute_latest_effects(days.sums).clip(-1.6, 1.6)
            if fault and not fault.effects.all():
                corrections = corrections * (fault.effects != 0)
            else:  # What one direction has alone is in flight.
                corrections = np.full(2, get_shared_effect(corrections))
        indices = np.flatnonzero(is_healthy)[-BASELINE_SLOT_COUNT:]
        if len(indices) < MIN_BASELINE_SLOT_COUNT:
            return None
        scales = ((2 - corrections) / (2 + corrections))[:, None]
        pairs = pairs._replace(own=pairs.own * scales)
        pairs = Pairs._make(
            each[..., indices] if each.shape[-1] == SLOT_COUNT else np.ones_like(each)
            for each in pairs
        )
        is_posting = (publication.slot_marks[:, indices] & IRREGULAR[:, None]).astype(np.bool_)
        if (baseline := fit_baseline(pairs, is_posting)) is None:
            return None
        return _Fit(mirrors, is_instant, baseline, int(numbers[indices[0]]), corrections)


def _find_comparable_end(
    own_end: int, mirrors: Mapping[str, Mirror], sizes: FloatArray
) -> int | None:
    """Return the end of the slots that the bank and half of its live references have.

    The references count by the square root of their `sizes`. Return None if all are far behind.
    """
    ends = np.array([each.slots.end - (each.offset or 0) for each in mirrors.values()])
    ends = np.minimum(ends, own_end)
    if ends.max() < own_end - SLOTS_PER_DAY:
        return None
    weights = (np.sqrt(sizes.sum(axis=(1, 2))) + 1e-6) * (ends >= ends.max() - HOUR_SLOTS)
    order = np.argsort(-ends)
    return int(ends[order][np.searchsorted(weights[order].cumsum(), weights.sum() / 2)])

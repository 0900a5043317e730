"""Scores the bank's latest slots against a baseline that it refits from its references' history."""

from collections.abc import Iterator, Mapping

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.reconciliation.clocks import follow_jumps
from fedspectra.reconciliation.comparison import (
    Comparison,
    ScaledPairs,
    compare_pairs,
    compute_total_effects,
    get_shared_effect,
    scale_pairs,
)
from fedspectra.reconciliation.daily_faults import DailyFault, DailySums
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.disagreements import iter_hourly_disagreements
from fedspectra.reconciliation.incidents import IncidentSummary
from fedspectra.reconciliation.lateness import (
    MAX_UNFILTERED_SHARE,
    LateRowFilter,
    compute_late_deficits,
)
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.marks import mark_effects
from fedspectra.reconciliation.pair_trends import count_silent_rows, find_excluded_pairs
from fedspectra.reconciliation.pairs import Pairs, collect_pairs
from fedspectra.reconciliation.recent_slots import collect_slots
from fedspectra.reconciliation.series import HOUR_SLOTS, IRREGULAR, SLOT_COUNT, Series
from fedspectra.reconciliation.slot_fit import SlotFit, fit_slots
from fedspectra.reconciliation.slot_scores import (
    Tolerances,
    score_counts,
    score_silences,
)
from fedspectra.reconciliation.surges import find_surges
from fedspectra.reconciliation.windows import SlotScore

REFIT_SLOT_COUNT = 3 * HOUR_SLOTS
MAX_CHANGED_SHARE = 0.15
"""Fewer references with a new history wait for the next regular fit."""
REVISED_SLOT_COUNT = 3
CORRECTION_ERROR = 0.4
INHERITED_DECAY = 0.5
DEFAULT_DAILY_DISPERSION = 0.7
TREND_SLOT_COUNT = 6 * HOUR_SLOTS


class SlotScorer:
    """Keeps the baseline between rounds. A new one fits the same baseline again."""

    def __init__(self) -> None:
        self._fit: SlotFit | None = None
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
        late_rows: LateRowFilter,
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
            counts.is_filtered,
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
            self._fit = fit_slots(
                publication,
                mirrors,
                incidents,
                days.sums,
                fault,
                self._fit,
                late_rows.observed_slot_count,
            )
            self._inputs, self._fitted_end, self._scored = inputs, slots.end, None
        if (fit := self._fit) is None or counts.late_share is None:
            return None
        mirrors, model = fit.mirrors, fit.baseline.model
        end = _find_comparable_end(slots.end, mirrors, model.mean_sizes)
        if self._scored and self._scored[0] == end:
            return self._scored
        is_in_doubt = follow_jumps(publication, mirrors, model.factors)
        if (end := _find_comparable_end(slots.end, mirrors, model.mean_sizes)) is None:
            return None
        late_shares = late_rows.late_shares * (not fit.is_filtered)
        is_late = late_shares > MAX_UNFILTERED_SHARE
        if self.marks is None:
            pairs = collect_pairs(publication, mirrors, fit.is_instant, slots.end - SLOT_COUNT, end)
            scaled = scale_pairs(pairs, model)
            pairs = find_surges(pairs, scaled)[0]
            self._mark_slots(pairs, scaled, compare_pairs(pairs, scaled, model), is_late, end)
        pairs = collect_pairs(publication, mirrors, fit.is_instant, end - TREND_SLOT_COUNT, end)
        pairs.priors[is_in_doubt] = 0
        scaled = scale_pairs(pairs, model)
        pairs, surge_factors = find_surges(pairs, scaled)
        result = compare_pairs(pairs, scaled, model, find_excluded_pairs(pairs, scaled, model))
        self._mark_slots(pairs, scaled, result, is_late, end)
        ages = (slots.end - 1 - np.arange(end - TREND_SLOT_COUNT, end)).clip(0, 16)
        late_shares = np.maximum(late_shares, (0, fit.late_credit_share * (not fit.is_filtered)))
        recent = collect_slots(
            result,
            pairs,
            surge_factors,
            counts.late_share / 2.0**ages,
            fit.baseline,
            # An incident of a wrong clock can have ended in the future.
            end - incidents.closed_slot if incidents.closed_slot <= slots.end else SLOT_COUNT,
        )
        tolerances = Tolerances(
            inherited_effect=_find_inherited_effect(fit, incidents, days.sums),
            daily_dispersion=days.limits.dispersion if days.limits else DEFAULT_DAILY_DISPERSION,
            late_deficits=compute_late_deficits(late_shares),
            copy_rate=incidents.copy_rate,
            routines=fit.routines.select_slots(end - 1 - np.arange(len(recent.effects))),
        )
        scores = score_counts(recent, fit.baseline, tolerances, incidents.is_flagged)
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
            start = min(first_slot or slots.end, slots.end - HOUR_SLOTS)
            start = max(start, slots.end - 3 * SLOTS_PER_DAY)
            start -= start % HOUR_SLOTS
            pairs = collect_pairs(publication, fit.mirrors, fit.is_instant, start, slots.end)
            marks = publication.slot_marks[:, start - slots.end :]
            pairs.is_agreeing[:] &= (marks & IRREGULAR[:, None]) == 0
            scaled = scale_pairs(pairs, fit.baseline.model)
            yield from iter_hourly_disagreements([*fit.mirrors], pairs, scaled, start)

    def _mark_slots(
        self, pairs: Pairs, scaled: ScaledPairs, result: Comparison, is_late: BoolArray, end: int
    ) -> None:
        """Mark the slots of `result`, which end at `end`. Older marks stay, to save traffic."""
        assert self._fit is not None
        normal = self._fit.baseline.effects[:, None]
        marks = mark_effects(
            result.effects - normal,
            result.variances,
            compute_total_effects(pairs, scaled) - normal,
            is_late,
        )
        previous = self.marks or Series(0, marks)
        length = min(max(end - previous.end, 0) + REVISED_SLOT_COUNT, marks.shape[1])
        values = previous.select_periods(end - SLOT_COUNT, end, 0)
        if end != previous.end or (values[:, -length:] != marks[:, -length:]).any():
            values[:, -length:] = marks[:, -length:]
            self.marks = Series(end, values)


def _find_inherited_effect(
    fit: SlotFit, incidents: IncidentSummary, daily: DailySums | None
) -> float:
    """Return the effect over whole days that the baseline of `fit` may treat as normal."""
    if daily is None:
        return 0.0
    if fit.corrections.any():
        return float(get_shared_effect(CORRECTION_ERROR * fit.corrections))
    is_healthy = np.ones(len(daily.days), np.bool_)
    for each in incidents.faulty_slots:
        is_healthy &= daily.days < each.start // SLOTS_PER_DAY
    is_healthy |= daily.days > max(incidents.explained_days)
    # Rows in flight, as over a weekend, make single days imprecise.
    weights = (is_healthy | bool(incidents.accepted))[:, None] / daily.variances
    weights *= INHERITED_DECAY ** np.arange(len(weights))[:, None]
    effects = daily.differences / (daily.sizes + 1) - daily.common_effects
    return float(get_shared_effect((weights * effects).sum(axis=0) / (weights.sum(axis=0) + 1e-9)))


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

"""Scores the latest slots, or those that a gap in the reports has skipped."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.detection.reconciliation.statistics import SUSPECT_DEVIATION
from fedspectra.protocol.evidence import MAX_INTERVAL_COUNT, SLOTS_PER_DAY
from fedspectra.reconciliation.comparison import (
    Comparison,
    ScaledPairs,
    compare_pairs,
    get_shared_effect,
    scale_pairs,
)
from fedspectra.reconciliation.daily_faults import DailySums
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.evidence import MAX_WEIGHT
from fedspectra.reconciliation.incidents import IncidentSummary
from fedspectra.reconciliation.lateness import (
    compute_late_deficits,
)
from fedspectra.reconciliation.links import Publication
from fedspectra.reconciliation.pair_trends import count_silent_rows, find_excluded_pairs
from fedspectra.reconciliation.pairs import Pairs, collect_pairs
from fedspectra.reconciliation.recent_slots import collect_slots
from fedspectra.reconciliation.series import HOUR_SLOTS, SLOT_COUNT
from fedspectra.reconciliation.slot_fit import SlotFit
from fedspectra.reconciliation.slot_scores import (
    Tolerances,
    score_counts,
    score_silences,
)
from fedspectra.reconciliation.surges import find_lasting_differences, find_surges
from fedspectra.reconciliation.windows import SlotScore

CORRECTION_ERROR = 0.4
INHERITED_DECAY = 0.5
MAX_UNEXPORTED_SHARE = 0.02
"""A bank with a larger usual deficit may not export the product of which a surge consists."""
DEFAULT_DAILY_DISPERSION = 0.7
TREND_SLOT_COUNT = 6 * HOUR_SLOTS
MAX_REPLAYED_WINDOW_COUNT = MAX_INTERVAL_COUNT // 2
"""A report has room for the late evidence of two comparisons."""


class ScoredWindow(NamedTuple):
    """The statistics of `TREND_SLOT_COUNT` slots, and the comparison that they come from."""

    scores: dict[str, SlotScore]
    pairs: Pairs
    scaled: ScaledPairs
    result: Comparison
    surge_slots: list[int]
    """Those of a surge whose difference only late rows or a fault can explain."""


class WindowScorer(NamedTuple):
    """What the scores of all slots of `publication` have in common."""

    publication: Publication
    fit: SlotFit
    incidents: IncidentSummary
    days: DailyComparison
    late_shares: FloatArray
    """By direction: the share of the bank's rows that can be hours late."""
    is_in_doubt: BoolArray
    """By reference: the result of `follow_jumps`."""

    def score_window(self, end: int, final_slots: Sequence[int] = ()) -> ScoredWindow:
        """Return the result of the slots before `end`. A surge in `final_slots` counts fully."""
        publication, fit, incidents, days, late_shares, is_in_doubt = self
        counts, model, start = publication.counts, fit.baseline.model, end - TREND_SLOT_COUNT
        assert counts.slots is not None and counts.late_share is not None
        pairs = collect_pairs(publication, fit.mirrors, fit.is_instant, start, end)
        pairs.priors[is_in_doubt] = 0
        scaled = scale_pairs(pairs, model)
        pairs, surge_factors = find_surges(pairs, scaled)
        result = compare_pairs(pairs, scaled, model, find_excluded_pairs(pairs, scaled, model))
        ages = (counts.slots.end - 1 - np.arange(start, end)).clip(0, 16)
        recent = collect_slots(
            result,
            pairs,
            surge_factors,
            counts.late_share / 2.0**ages,
            fit.baseline,
            # An incident of a wrong clock can have ended in the future.
            end - incidents.closed_slot
            if incidents.closed_slot <= counts.slots.end
            else SLOT_COUNT,
            np.isin(np.arange(start, end), final_slots),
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
        is_lasting = find_lasting_differences(pairs, scaled)
        is_lasting &= tolerances.inherited_effect > -MAX_UNEXPORTED_SHARE
        indices = np.flatnonzero((surge_factors > 1) & is_lasting)
        return ScoredWindow(scores, pairs, scaled, result, (start + indices).tolist())

    def replay_windows(self, start: int, end: int) -> list[tuple[int, dict[str, SlotScore]]]:
        """Return the end and the scores of every `MAX_WEIGHT`-th window after `start`, up to `end`.

        They begin with the last one that shows a fault, so no pause of that fault passes for its
        end. At most `MAX_REPLAYED_WINDOW_COUNT` are returned.
        """
        slots = self.publication.counts.slots
        assert slots is not None
        windows = []
        for each in range(end, max(start, slots.end - SLOT_COUNT + TREND_SLOT_COUNT), -MAX_WEIGHT):
            windows.append((each, scores := self.score_window(each).scores))
            if max(score.deviation for score in scores.values()) > SUSPECT_DEVIATION:
                break
        return windows[::-1][:MAX_REPLAYED_WINDOW_COUNT]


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

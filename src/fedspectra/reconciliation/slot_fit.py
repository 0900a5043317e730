"""Selects the slots and the references from which the bank learns its baseline."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray, Int64Array
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.reconciliation.baseline import Baseline, fit_baseline
from fedspectra.reconciliation.clocks import fit_offsets
from fedspectra.reconciliation.comparison import get_shared_effect
from fedspectra.reconciliation.daily_faults import DailyFault, DailySums
from fedspectra.reconciliation.daily_scorer import compute_latest_effects
from fedspectra.reconciliation.incidents import IncidentSummary
from fedspectra.reconciliation.lateness import predict_late_credits
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.marks import select_slots
from fedspectra.reconciliation.pairs import Pairs, collect_pairs, has_instant_rows
from fedspectra.reconciliation.recent_slots import WINDOW_SLOT_COUNT
from fedspectra.reconciliation.routines import Routines, fit_routines
from fedspectra.reconciliation.series import CREDIT, HOUR_SLOTS, IRREGULAR, SLOT_COUNT

BASELINE_SLOT_COUNT = 2 * SLOTS_PER_DAY
MIN_BASELINE_SLOT_COUNT = 2 * HOUR_SLOTS
INCOMPLETE_SLOT_COUNT = 3
MAX_CORRECTION = 1.6


class SlotFit(NamedTuple):
    """A baseline of the references with `mirrors`."""

    mirrors: dict[str, Mirror]
    is_instant: BoolArray
    baseline: Baseline
    first_slot: int
    corrections: FloatArray
    """By direction: the daily effect that was taken out of the baseline's slots."""
    is_filtered: bool
    """That of the `Counts` that it was learned from."""
    late_credit_share: float
    """From `predict_late_credits`, less the deficit that `baseline` has learned."""
    routines: Routines

    def predates_fault(self, incidents: IncidentSummary) -> bool:
        """Return whether this fit is usable, and began well before the last of `incidents`."""
        if incidents.accepted or not incidents.faulty_slots:
            return False
        is_earlier = self.first_slot < incidents.faulty_slots[-1].start - MIN_BASELINE_SLOT_COUNT
        return is_earlier and all(each.offset is not None for each in self.mirrors.values())


def fit_slots(
    publication: Publication,
    mirrors: Mapping[str, Mirror],
    incidents: IncidentSummary,
    daily: DailySums | None,
    fault: DailyFault | None,
    previous: SlotFit | None,
    observed_slot_count: int,
) -> SlotFit | None:
    """Return the fit of the latest healthy slots, or None if they have too few rows.

    If a fault spans all slots, return `previous`, or else the fit of the latest day of `daily`
    without that day's effect. `fault` is the result of `daily`, if its level is 1 or more.
    `observed_slot_count` is that of `LatenessMeter`.
    """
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
    late_share = predict_late_credits(pairs, publication.slot_marks, observed_slot_count)
    is_usable = (pairs.own + pairs.mirror).sum(axis=(0, 1)) > 0
    is_usable[-INCOMPLETE_SLOT_COUNT:] = False
    if accepted := incidents.accepted:
        is_usable &= numbers > (accepted.started_at or accepted.ended_at or 0) // SLOT_SECONDS + 2
    is_selected = is_healthy = _select_healthy_slots(numbers, is_usable, incidents, fault)
    all_pairs = pairs._replace(priors=np.ones_like(pairs.priors))
    corrections: FloatArray = np.zeros(2, np.float32)
    if is_selected.sum() < MIN_BASELINE_SLOT_COUNT:
        if previous and previous.predates_fault(incidents):
            return previous
        if daily is None:
            return None
        is_selected = is_usable & (numbers // SLOTS_PER_DAY == daily.days[0])
        corrections = _compute_corrections(daily, fault)
    indices = np.flatnonzero(is_selected)[-BASELINE_SLOT_COUNT:]
    if len(indices) < MIN_BASELINE_SLOT_COUNT:
        return None
    pairs = pairs._replace(own=pairs.own * ((2 - corrections) / (2 + corrections))[:, None])
    # `priors` has no slots, and the marks already exclude the references' incidents.
    pairs = Pairs._make(
        np.ones_like(each) if each is pairs.priors else each[..., indices] for each in pairs
    )
    is_posting = (publication.slot_marks[:, indices] & IRREGULAR[:, None]).astype(np.bool_)
    if (baseline := fit_baseline(pairs, is_posting)) is None:
        return None
    late_share = max(late_share - float(baseline.mismatches[CREDIT]), 0)
    return SlotFit(
        mirrors,
        is_instant,
        baseline,
        int(numbers[indices[0]]),
        corrections,
        publication.counts.is_filtered,
        late_share,
        fit_routines(all_pairs, baseline, numbers, is_healthy),
    )


def _select_healthy_slots(
    numbers: Int64Array, is_usable: BoolArray, incidents: IncidentSummary, fault: DailyFault | None
) -> BoolArray:
    is_healthy = is_usable & ~select_slots(numbers, incidents.faulty_slots)
    if fault:
        is_healthy &= numbers < fault.first_day * SLOTS_PER_DAY
    # A fault that is not yet significant must not enter the baseline.
    if is_healthy[:-WINDOW_SLOT_COUNT].sum() >= WINDOW_SLOT_COUNT:
        is_healthy[-WINDOW_SLOT_COUNT:] = False
    return is_healthy


def _compute_corrections(daily: DailySums, fault: DailyFault | None) -> FloatArray:
    """Return the latest day's effects in the directions of `fault`, without rows in flight."""
    effects = compute_latest_effects(daily).clip(-MAX_CORRECTION, MAX_CORRECTION)
    if fault and not fault.effects.all():
        return np.asarray(effects * (fault.effects != 0))
    return np.full(2, get_shared_effect(effects))

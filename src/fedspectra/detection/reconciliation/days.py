"""Reconciles whole days: for full windows, date-only stamps, and rails that settle slowly."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedspectra.detection.reconciliation.effects import estimate_effects
from fedspectra.detection.reconciliation.reports import Report
from fedspectra.detection.reconciliation.state import (
    DAY_SPANS,
    Floats,
    Integers,
    PairState,
)
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.totals import decode_counts

PAIR_ERROR = 0.02
DISPERSION = 0.05
BOUNDARY_DISPERSION = 0.5
"""Variance per row of one day, from transfers that are in flight at the ends of a span."""
UNKNOWN_OFFSET_DAYS = 0.25
MIN_LIMIT = 0.02
MAX_LIMIT = 0.3
SPREAD_QUANTILE = 0.75
SPREAD_FACTOR = 6.0
VARIATION_FACTOR = 4.0
ONE_SIDED_FACTOR = 2.5
EXTRA_FACTOR = 1.5
"""Counterparties that still use an old code for a bank make it seem to have extra rows."""
ERROR_FACTOR = 2.0
MAX_MARGIN = 0.5
"""A bank with too few comparable rows for this margin gets no score."""


class DailyEffects(NamedTuple):
    """One bank's effects over each of `DAY_SPANS`. The arrays are [span, direction]."""

    days: Integers
    """The days that enough counterparties have too, latest first."""
    effects: Floats
    margins: Floats
    """How far chance and the bank's time zone can move an effect."""
    variation: float
    """How far the two directions move apart from day to day, which shows settlement delays."""


class DailyFault(NamedTuple):
    """The strongest disagreement in `DailyEffects`."""

    level: float
    """The effect over the largest that is healthy."""
    effects: Floats
    """[direction]"""
    days: Integers
    """The days of the span, latest first."""


def measure_days(state: PairState, bank: int, days: Integers, own: Floats) -> DailyEffects | None:
    """Compare `own` [day, direction, counterparty] of `bank` with the stored days of the others."""
    ring = state.days
    is_usable = np.isin(days, [*ring.list_covered_periods()]) & np.isfinite(own).any(axis=(1, 2))
    if not is_usable.any():
        return None
    days, own = days[is_usable][::-1], own[is_usable][::-1]
    mirror = ring.get_mirror(days, bank)
    is_excluded = np.isnan(own + mirror) | state.is_flagged | state.has_daily_fault
    spans = np.minimum(DAY_SPANS, len(days))
    own, mirror = np.where(is_excluded, 0, own), np.where(is_excluded, 0, mirror)
    # Delays move the two directions apart, whereas most faults of a counterparty move both alike.
    day_effects = (own - mirror).sum(axis=2) / ((own + mirror).sum(axis=2) + 1)
    variation = np.abs(
        day_effects[:, 0] - day_effects[:, 1] - np.median(day_effects[:, 0] - day_effects[:, 1])
    ).mean()
    own, mirror = (np.stack([each[:span].sum(axis=0) for span in spans]) for each in (own, mirror))
    dispersions = (DISPERSION + BOUNDARY_DISPERSION / spans[:, None, None]).astype(np.float32)
    estimate = estimate_effects(own - mirror, (own + mirror) / 2, dispersions, PAIR_ERROR)
    offset_days = abs(state.clock_offsets[bank]) / SLOTS_PER_DAY
    if not state.reported_slots[bank]:
        offset_days = UNKNOWN_OFFSET_DAYS
    chance = np.sqrt(2 * dispersions[:, 0] / ((own + mirror).sum(axis=2) + 1e-3))
    margins = ERROR_FACTOR * (chance + np.sqrt(estimate.variance)) + offset_days / spans[:, None]
    return DailyEffects(days, estimate.effect, margins, float(variation))


def compute_limits(state: PairState) -> Floats:
    """Return the largest healthy effect by [span, in both directions or in one].

    Healthy records differ by rejections, unexported products and settlement delays. How much is
    read from the consortium, at a quantile that a defect at a tenth of the banks hardly moves.
    """
    effects = state.daily_effects[np.isfinite(state.daily_effects).all(axis=(1, 2))]
    if not len(effects):
        return np.full((len(DAY_SPANS), 2), np.inf, np.float32)
    spreads = np.quantile(np.abs(effects), SPREAD_QUANTILE, axis=(0, 2), method="lower")
    shared_spread = np.quantile(
        np.abs(get_shared_effect(effects[:, -1])), SPREAD_QUANTILE, method="lower"
    )
    variation = np.nanquantile(state.daily_variations, 0.25, method="lower")
    limit = np.clip(
        max(SPREAD_FACTOR * shared_spread, VARIATION_FACTOR * variation), MIN_LIMIT, MAX_LIMIT
    )
    return np.stack(np.broadcast_arrays(limit, ONE_SIDED_FACTOR * np.maximum(limit, spreads)), 1)


def find_fault(state: PairState, bank: int, daily: DailyEffects, limits: Floats) -> DailyFault:
    """Return the span and directions in which `bank` is farthest beyond `compute_limits`."""
    accepted = state.accepted_effects[bank]
    effects = daily.effects - daily.effects.clip(accepted.clip(max=0), accepted.clip(min=0))
    # A fault that the latest day rules out has ended.
    effects *= np.sign(effects) * effects[0] + daily.margins[0] >= np.abs(effects) / 2
    signed = np.column_stack([get_shared_effect(effects), effects])
    sizes = np.abs(signed)
    totals = limits[:, [0, 1, 1]] * np.where(signed > 0, EXTRA_FACTOR, 1) + np.column_stack(
        [daily.margins.min(axis=1), daily.margins]
    )
    span, column = np.unravel_index((sizes / totals).argmax(), sizes.shape)
    return DailyFault(
        float(sizes[span, column] / totals[span, column]),
        effects[span] * [column != 2, column != 1],
        daily.days[: DAY_SPANS[span]],
    )


def get_shared_effect(effects: Floats) -> Floats:
    """Return the part of `effects` [..., direction] that both directions have."""
    return np.asarray(effects.min(axis=-1).clip(min=0) + effects.max(axis=-1).clip(max=0))


def assess_reports(
    state: PairState, reports: Sequence[Report]
) -> Iterator[tuple[Report, DailyFault]]:
    """Yield the result of each of `reports` that has new days, or stored ones that are unscored."""
    limits = compute_limits(state)
    for report in reports:
        bank = report.bank
        if report.days:
            days, own = report.days.periods, decode_counts(report.days.all_channels)
        elif state.has_unscored_days[bank]:
            days = np.sort(state.days.periods)
            own = state.days.get_own(days, bank)
        else:
            continue
        if report.late_share is not None and not state.has_daily_alarm[bank]:
            # On a stream, a fault that has an incident of its own must not open a second one.
            if not state.has_baseline[bank] and has_comparable_slots(state, bank):
                continue
            is_later = days > max(state.flagged_days[bank], state.accepted_days[bank] + 1)
            days, own = days[is_later], own[is_later]
        daily = measure_days(state, bank, days, own)
        if daily and daily.margins.min() < MAX_MARGIN and np.isfinite(limits).all():
            yield report, find_fault(state, bank, daily, limits)


def has_comparable_slots(state: PairState, bank: int) -> bool:
    """Return whether the slots of `bank` are precise enough to show a fault of its days."""
    squares, sizes = state.dispersion_sums[bank].T
    return bool(state.own_sums[bank].sum(axis=1).min() >= 200 and (squares <= sizes).all())


def mark_scored_days(state: PairState, reports: Sequence[Report]) -> None:
    """Record the results of `assess_reports`."""
    for report, fault in [*assess_reports(state, reports)]:
        state.has_daily_alarm[report.bank] = (
            fault.level >= 1 - 0.2 * state.has_daily_alarm[report.bank]
        )
    covered = state.days.list_covered_periods()
    for report in reports:
        if state.reported_days[report.bank] - 1 in covered:
            state.has_unscored_days[report.bank] = False


def store_days(state: PairState, reports: Sequence[Report]) -> None:
    """Replace the stored days of each of `reports` that has days."""
    if not (by_bank := {report.bank: report.days for report in reports if report.days}):
        return
    for bank, counts in by_bank.items():
        state.reported_days[bank] = counts.periods[-1] + 1
    ends = state.reported_days[[report.bank for report in reports]]
    state.days.move_to(int(np.quantile(ends, 0.5, method="higher")) + 1)
    for bank, counts in by_bank.items():
        state.days.clear_bank(bank)
        state.days.store_counts(bank, counts.periods, counts.all_channels)
        state.has_unscored_days[bank] = True
    update_daily_effects(state)


def update_daily_effects(state: PairState) -> None:
    """Measure the stored days of every bank that has unscored ones."""
    ring, days = state.days, np.sort(state.days.periods)
    banks = np.flatnonzero(state.has_unscored_days).tolist()
    for _ in range(2):
        measured = {
            bank: measure_days(state, bank, days, ring.get_own(days, bank)) for bank in banks
        }
        for bank, daily in measured.items():
            state.daily_effects[bank] = daily.effects if daily else np.nan
            state.daily_variations[bank] = daily.variation if daily else np.nan
            if daily and 0 < state.reported_days[bank] - state.accepted_days[bank] <= 2:
                # Only now is there a whole day of the change that an operator accepted.
                state.accepted_effects[bank] = daily.effects[0]
        limits, previous = compute_limits(state), state.has_daily_fault
        for bank, daily in measured.items():
            fault = daily and find_fault(state, bank, daily, limits)
            state.daily_faults[bank] = fault.effects if fault and fault.level >= 1 else 0
        if np.array_equal(previous, state.has_daily_fault):
            break

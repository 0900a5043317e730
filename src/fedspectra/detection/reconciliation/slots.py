"""Stores a round's slots, compares those that have changed, and learns from them."""

from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import BoolArray, Int64Array
from fedspectra.detection.reconciliation import baseline
from fedspectra.detection.reconciliation.clocks import OFFSET_STEP, fit_clock, record_lag
from fedspectra.detection.reconciliation.comparison import Comparison, compare_pairs
from fedspectra.detection.reconciliation.pair_trends import find_dissenters, update_pair_trends
from fedspectra.detection.reconciliation.pairs import (
    MIN_DISPERSION,
    compute_weighted_median,
    scale_pairs,
)
from fedspectra.detection.reconciliation.reports import Counts, Report, select_channel
from fedspectra.detection.reconciliation.state import (
    LEAD_SLOTS,
    SLOT_RING_LENGTH,
    WINDOW_RING_LENGTH,
    PairState,
    Ring,
)
from fedspectra.protocol.totals import HALF_HOUR_COUNT, decode_counts

MIN_INSTANT_SHARE = 0.1
REFIT_SLOT_COUNT = 6
DISPERSION_DECAY = 0.98
COMMON_GAIN = 0.1
"""The share of the median bank's scatter that each slot adds to all dispersions."""
SUSPECT_WEIGHT = 0.2
POSTING_EFFECT = 0.3
"""A bank with a larger, significant excess counts as posting a batch."""
EXTRAPOLATION_ERROR = 0.2
"""The standard error of an effect, per share of the slot that has not elapsed."""


def add_slots(state: PairState, reports: Sequence[Report]) -> None:
    """Advance the slots of `state` by those in `reports`."""
    ring, by_bank = state.slots, {report.bank: report.slots for report in reports if report.slots}
    if not by_bank:
        return
    ends = [each.periods[-1] + 1 - state.clock_offsets[bank] for bank, each in by_bank.items()]
    _move_rings(state, int(np.quantile(ends, 0.5, method="higher")) + LEAD_SLOTS)
    previous_shares = state.elapsed_shares * ring.is_reported
    for report in reports:
        if report.slots:
            state.late_shares[report.bank] = report.late_share or 0
            _record_channel(state, report.bank, report.slots)
            record_lag(state, report.bank, int(report.slots.periods[-1]) + 1)
            _store_slots(state, report.bank, report.slots)
    for bank, counts in by_bank.items():
        if fit_clock(state, bank, counts):
            _store_slots(state, bank, counts)
    if not state.has_baseline.any():
        _learn_history(state, reports)
    shares = state.elapsed_shares * ring.is_reported
    is_new, is_changed = (
        (shares == 1) & (previous_shares < 1),
        (shares > previous_shares).any(axis=1),
    )
    is_changed |= np.roll(is_changed, -1) & shares.any(axis=1)  # It has received its late rows.
    dissenters = find_dissenters(state)
    for slot in np.sort(ring.periods[is_changed]).tolist():
        _compare_slot(state, slot, is_new[slot % SLOT_RING_LENGTH], dissenters)
    baseline.finish_warm_ups(state)


def _move_rings(state: PairState, end: int) -> None:
    """Make `end - 1` the last slot. The slots that leave enter the baseline."""
    ring, previous_end = state.slots, int(state.slots.periods.max()) + 1
    is_healthy = state.has_baseline & ~state.is_flagged & ~state.is_suspected
    for index in np.flatnonzero(ring.periods < end - SLOT_RING_LENGTH).tolist():
        if (is_learned := ring.is_reported[index] & is_healthy).any():
            weights = state.reference_weights[index] * is_learned[:, None]
            baseline.learn_period(state, ring.counts[index], weights)
    if end // REFIT_SLOT_COUNT != previous_end // REFIT_SLOT_COUNT:
        baseline.fit_factors(state)
    first, last = sorted((previous_end, end))
    replaced = np.arange(first, min(last, first + WINDOW_RING_LENGTH)) % WINDOW_RING_LENGTH
    state.variances[:, replaced], state.volumes[replaced] = np.inf, np.nan
    ring.move_to(end)


def _record_channel(state: PairState, bank: int, counts: Counts) -> None:
    """Note whether `bank` names the instant channel. A change makes its baseline invalid."""
    if state.has_baseline[bank] and not state.can_replace_baseline(bank):
        return
    has_channel = counts.instant is not None
    if counts.instant is not None and not state.has_channel[bank]:
        instant_count = np.nansum(decode_counts(counts.instant))
        row_count = np.nansum(decode_counts(counts.all_channels))
        has_channel = bool(instant_count > MIN_INSTANT_SHARE * row_count)
    if has_channel != state.has_channel[bank]:
        state.has_channel[bank] = has_channel
        if state.reported_slots[bank]:
            state.clear_baseline(bank)


def _store_slots(state: PairState, bank: int, counts: Counts) -> None:
    """Store `counts` of `bank` if they reach further, so that a repeated report changes nothing."""
    ring, periods = state.slots, counts.periods - state.clock_offsets[bank]
    is_valid = (periods >= state.first_slots[bank]) & ring.has_periods(periods)
    is_valid &= not state.jump_slots[bank]
    shares = np.where(periods == periods[-1], np.float32(counts.elapsed_share), 1)[is_valid]
    index = periods[is_valid] % SLOT_RING_LENGTH, bank
    if (shares > state.elapsed_shares[index] * ring.is_reported[index]).any():
        ring.store_counts(bank, periods[is_valid], select_channel(state, bank, counts)[is_valid])
        state.elapsed_shares[index] = shares


def _learn_history(state: PairState, reports: Sequence[Report]) -> None:
    """Learn the first baselines, if most of the `reports` with slots have half hours."""
    by_bank = {report.bank: report.half_hours for report in reports if report.half_hours}
    if 2 * len(by_bank) <= sum(report.slots is not None for report in reports):
        return
    ring = Ring.create(HALF_HOUR_COUNT, len(state.client_ids))
    ring.move_to(state.current_slot // OFFSET_STEP)
    for bank, counts in by_bank.items():
        periods = counts.periods - state.clock_offsets[bank] // OFFSET_STEP
        ring.store_counts(bank, periods, select_channel(state, bank, counts))
    baseline.learn_history(state, ring.counts)


def _compare_slot(state: PairState, slot: int, is_new: BoolArray, dissenters: Int64Array) -> None:
    """Record every bank's effects in `slot`, and learn from the banks for which it `is_new`."""
    index, window_index = slot % SLOT_RING_LENGTH, slot % WINDOW_RING_LENGTH
    is_reported, counts = state.slots.is_reported[index], decode_counts(state.slots.counts[index])
    shares = np.where(is_reported, state.elapsed_shares[index], 1)
    is_reference = (state.has_baseline | ~state.has_baseline.any()) & ~state.is_flagged
    pairs = scale_pairs(state, counts, shares)
    priors = is_reference * is_reported * np.where(state.is_suspected, SUSPECT_WEIGHT, 1)
    result = compare_pairs(state, pairs, priors, dissenters)
    ages = (state.reported_slots - 1 - slot).clip(0, SLOT_RING_LENGTH)
    late_shares, open_shares = (state.late_shares / 2.0**ages)[:, None], 1 - shares[:, None]
    common_scatters = compute_weighted_median(result.scatters, result.scatter_variances**-0.25)
    common = compute_weighted_median(result.effects, (result.variances + 0.01) ** -0.5)
    is_posting = result.effects > np.maximum(POSTING_EFFECT, 2.5 * np.sqrt(result.variances))
    posting_counts = is_posting[is_reference].sum(axis=0)
    state.common_effects[window_index] = common
    state.posting_shares[window_index] = (posting_counts - 1).clip(0) / is_reported.sum()
    state.effects[:, window_index] = (
        result.effects - result.effects.clip(-late_shares, 0),
        result.scatters - common_scatters.clip(0) + state.dispersions,
    )
    state.variances[:, window_index] = (
        result.variances + common**2 + late_shares**2 + (EXTRAPOLATION_ERROR * open_shares) ** 2,
        result.scatter_variances + common_scatters**2 + open_shares**2,
    )
    volumes = np.fmax(counts, 0).sum(axis=2) / shares[:, None]
    state.volumes[window_index] = np.where(is_reported[:, None], volumes, np.nan)
    state.activities[window_index], state.reference_weights[index] = (
        result.activities,
        result.weights,
    )
    if is_new.any():
        update_pair_trends(state, pairs, result.weights, is_new, is_reported & (shares == 1))
        state.dispersions += COMMON_GAIN * is_new.mean() * common_scatters.clip(0, 0.2)
        _learn_dispersions(state, result, is_new & ~state.is_flagged & ~state.is_suspected)


def _learn_dispersions(state: PairState, result: Comparison, is_learned: BoolArray) -> None:
    """Move the dispersions of the banks that are `is_learned` toward those of `result`."""
    weights = np.where(state.has_baseline[:, None], result.weights, 1) * is_learned[:, None]
    precisions = weights / result.scatter_variances
    state.dispersion_precisions *= DISPERSION_DECAY**weights
    state.dispersion_precisions += precisions
    # The counterparties move by the same scatter, so a gain above a half would overshoot.
    gains = np.minimum(precisions / (state.dispersion_precisions + 1), 0.5)
    dispersions = state.dispersions + gains * result.scatters
    # Only the sum of a payer's and a payee's matters, so the two directions could drift apart.
    reported = dispersions[state.reported_slots > 0]
    medians = np.median(reported, axis=0) if len(reported) else np.zeros(2)
    # A lower value would not change `Pairs.dispersions`, so no scatter would raise it again.
    minima = (MIN_DISPERSION / 3 - 0.15 * state.mismatches).clip(-0.05)
    state.dispersions[:] = (dispersions - medians + medians.mean()).clip(minima, 3)

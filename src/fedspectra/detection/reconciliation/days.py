"""Compares whole days: for full windows, date-only stamps, and faults that began in the history."""

from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation.daily_faults import (
    CLOSING_LEVEL,
    MIN_CHANGE_DAYS,
    MIN_EARLIER_DAYS,
    MIN_ROW_COUNT,
    DailyFault,
    DailySums,
    compute_variances,
    find_fault,
    fit_limits,
)
from fedspectra.detection.reconciliation.reports import Report, has_outdated_day
from fedspectra.detection.reconciliation.state import DAY_RING_LENGTH, PairState
from fedspectra.protocol.totals import decode_counts

NORMAL_LEARNING_RATE = 0.1


def add_days(state: PairState, reports: Sequence[Report]) -> None:
    """Replace the stored days of each of `reports` that has days, and compare the unscored ones."""
    ring = state.days
    if not (by_bank := {report.bank: report.days for report in reports if report.days}):
        return
    for bank, counts in by_bank.items():
        state.reported_days[bank] = counts.periods[-1] + 1
    if not len(ends := state.reported_days[state.reported_days > 0]):
        return
    previous_periods = ring.periods
    ring.move_to(int(np.quantile(ends, 0.5, method="higher")) + 1)
    state.daily_sums[:, ring.periods != previous_periods] = 0
    for bank, counts in by_bank.items():
        ring.clear_bank(bank)
        ring.store_counts(bank, counts.periods, counts.all_channels)
        state.has_unscored_days[bank] = True
    covered = ring.list_covered_periods()
    for report in reports:
        if report.days:
            is_early = int(report.days.periods[-1]) not in covered
            state.has_early_day[report.bank] = is_early and report.slots is None

    banks = np.flatnonzero(state.has_unscored_days).tolist()
    mirrors = np.stack([each.T[banks, ::-1] for each in ring.counts], axis=1)
    for _ in range(2):  # The second pass leaves out the faulty banks that the first has found.
        was_excluded = state.has_daily_fault | state.is_flagged
        for index, bank in enumerate(banks):
            own, mirror = decode_counts(ring.counts[:, bank]), decode_counts(mirrors[index])
            state.daily_sums[:, :, bank] = _compare_days(state, bank, own, mirror)
        fit_limits(state)
        for bank in banks:
            _record_fault(state, bank)
        if np.array_equal(was_excluded, state.has_daily_fault | state.is_flagged):
            break
    for bank in by_bank:
        _learn_normal_effects(state, bank)


def assess_days(state: PairState, report: Report) -> DailyFault | None:
    """Return the result of the new days in `report`, or of its bank's unscored ones, if any."""
    bank, is_stream = report.bank, report.late_share is not None or state.is_stream[report.bank]
    if report.days and not is_stream:
        days, own = report.days.periods, decode_counts(report.days.all_channels)
        mirror = state.days.get_mirror(days, bank)
        mirror[~state.days.has_periods(days)] = np.nan
        daily = _select_days(state, days, _compare_days(state, bank, own, mirror))
        return find_fault(state, bank, daily) if daily else None
    # On a stream, the counterparties complete a new day in the same round.
    if report.days or not state.has_unscored_days[bank] or has_outdated_day(state, bank):
        return None
    if not (daily := _select_stored_days(state, bank)):
        return None
    fault = find_fault(state, bank, daily)
    if not is_stream or fault.level < CLOSING_LEVEL:
        return fault
    if unexplained := _find_unexplained_fault(state, bank, daily, fault):
        return unexplained
    if not state.fault_signs[bank, fault.sign_index]:
        return None
    if (remaining := _find_remaining_fault(state, bank, daily, fault)).level < CLOSING_LEVEL:
        return remaining
    # A level of 1 neither opens nor ends an alarm, and updates the rate of an open one.
    return fault._replace(level=1.0)


def _find_remaining_fault(
    state: PairState, bank: int, daily: DailySums, fault: DailyFault
) -> DailyFault:
    """Return the result of `daily` without its worst days if the latest day rules out half of their
    effect, and else `fault`. A short fault's mean over many days is too small to be ruled out."""
    sizes = daily.sizes @ np.abs(np.sign(fault.effects)) + 1
    effects = daily.differences @ np.sign(fault.effects) / sizes
    error = np.sqrt(compute_variances(state, daily)[0].max())
    if max(effects[0], 0) + 3 * error >= effects.max() / 2:
        return fault
    remaining = DailySums._make(each[effects < effects.max() / 2] for each in daily)
    return find_fault(state, bank, remaining) if remaining.sizes.sum() >= MIN_ROW_COUNT else fault


def _find_unexplained_fault(
    state: PairState, bank: int, daily: DailySums, fault: DailyFault
) -> DailyFault | None:
    """Return the result of `daily` without the faults that incidents explain, if days remain.

    A `fault` that has had an incident of its own must not open a second one, nor hide a later one.
    """
    while fault.level >= CLOSING_LEVEL:
        explained_day = state.explained_days[bank, fault.sign_index]
        if fault.first_day > explained_day:
            break
        is_kept = (daily.days < fault.first_day) | (daily.days > explained_day)
        daily = DailySums._make(each[is_kept] for each in daily)
        if fault.last_day <= explained_day or daily.sizes.sum() < MIN_ROW_COUNT:
            return None
        fault = find_fault(state, bank, daily)
    return fault


def mark_scored_days(state: PairState, reports: Sequence[Report]) -> None:
    """Record that `assess_days` has seen the latest day of each of `reports`, if it could."""
    covered = state.days.list_covered_periods()
    for report in reports:
        if state.reported_days[report.bank] - 1 in covered:
            state.has_unscored_days[report.bank] = False
        has_new_day = report.days and report.days.periods[-1] >= state.reported_days[report.bank]
        if report.late_share is not None or has_new_day:
            state.is_stream[report.bank] = report.late_share is not None


def _compare_days(
    state: PairState, bank: int, own: Float32Array, mirror: Float32Array
) -> Float32Array:
    """Compare the `own` counts [day, direction, counterparty] of `bank` with the counterparties'.

    Return the terms of `PairState.daily_sums` by [term, day, direction].
    """
    sizes = np.fmax((own + mirror) / 2, 0)
    differences = 2 * (np.fmin(own, 2 * sizes) - sizes)  # 0 if either side is NaN.
    pair_sizes = sizes.sum(axis=(0, 1))
    pair_sizes *= _select_references(state, bank, differences, pair_sizes)
    mean_size = pair_sizes.sum() / np.maximum(np.sign(pair_sizes).sum(), 1)
    weights = np.minimum(mean_size / (pair_sizes + 1), 1) * (pair_sizes > 0)
    # The one counterparty that disagrees most can be the faulty side itself.
    weights[(weights * np.abs(differences.sum(axis=0)).sum(axis=0)).argmax()] = 0
    totals, total_sizes = differences @ weights, sizes @ weights
    residuals = differences - (totals / (total_sizes + 1))[..., None] * sizes
    if np.count_nonzero(total_sizes.any(axis=1)) > MIN_EARLIER_DAYS:
        residuals -= sizes * (residuals.sum(axis=0) / (sizes.sum(axis=0) + 1))
    damping = weights / (sizes + 20)
    dispersions = np.vecdot(residuals**2, damping) / (np.vecdot(sizes, damping) + 1e-3)
    return np.stack([totals, total_sizes, dispersions])


def _select_references(
    state: PairState, bank: int, differences: Float32Array, pair_sizes: Float32Array
) -> BoolArray:
    """Return whether each counterparty is a reference for `bank`, before one of them is ignored.

    If most banks are flagged, none of their incidents could close. A flagged bank is then compared
    with the half of its counterparties that agree best, if those are at least two.
    """
    is_present = pair_sizes > 0
    is_reference = is_present & ~(state.is_flagged | state.has_daily_fault)
    if is_reference.sum() > 1 or not state.is_flagged[bank] or is_present.sum() < 3:
        return is_reference
    effects = np.abs(differences.sum(axis=0)).sum(axis=0) / (pair_sizes + 1)
    ranks = np.argsort(np.where(is_present, effects, np.inf), kind="stable").argsort()
    return np.asarray(ranks <= max(is_present.sum() // 2, 2))


def _select_days(state: PairState, days: Int64Array, sums: Float32Array) -> DailySums | None:
    """Return `sums` [term, day, direction] of the `days` that enough banks have reported."""
    is_usable = state.is_day_covered[days % DAY_RING_LENGTH] & sums[1].any(axis=1)
    order = np.flatnonzero(is_usable)[np.argsort(-days[is_usable])]
    daily = DailySums(days[order], sums[0, order], sums[1, order])
    return daily if daily.sizes.sum() >= MIN_ROW_COUNT else None


def _select_stored_days(state: PairState, bank: int) -> DailySums | None:
    return _select_days(state, state.days.periods, state.daily_sums[:, :, bank])


def _record_fault(state: PairState, bank: int) -> None:
    """Store what the days of `bank` show, for the comparison of other banks and of its slots."""
    state.daily_faults[bank] = 0
    if daily := _select_stored_days(state, bank):
        common = state.common_daily_effects[daily.days[0] % DAY_RING_LENGTH]
        state.latest_daily_effects[bank] = daily.compute_effects(1) - common
        if 0 < state.reported_days[bank] - state.accepted_days[bank] <= 2:
            # Only now is there a whole day of the change that an operator accepted.
            state.accept_effects(bank, state.latest_daily_effects[bank])
        if (fault := find_fault(state, bank, daily)).level >= 1:
            state.daily_faults[bank] = fault.effects
        corrected = state.corrected_effects[bank]
        if state.latest_daily_effects[bank] @ corrected < corrected @ corrected / 3:
            state.clear_baseline(bank)  # The fault has ended, and its correction was an estimate.


def _learn_normal_effects(state: PairState, bank: int) -> None:
    daily = _select_stored_days(state, bank)
    is_healthy = not (state.is_flagged[bank] or state.daily_faults[bank].any())
    if daily and len(daily.days) >= MIN_CHANGE_DAYS and is_healthy:
        effects = daily.compute_effects(len(daily.days))
        retained = np.nan_to_num(state.normal_effects[bank] - effects)
        state.normal_effects[bank] = effects + (1 - NORMAL_LEARNING_RATE) * retained

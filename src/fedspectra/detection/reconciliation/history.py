"""Collects a day of half hours from every bank, once a day and whenever a bank joins."""

from collections.abc import Sequence

import numpy as np

from fedspectra.detection.reconciliation.baseline import learn_baseline
from fedspectra.detection.reconciliation.clocks import OFFSET_STEP
from fedspectra.detection.reconciliation.reports import Counts, Report
from fedspectra.detection.reconciliation.state import PairState, Ring
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.totals import HALF_HOUR_COUNT, ControlTotals, decode_counts

COLLECTION_ROUNDS = 22
"""Rounds for which half hours are kept, so that a slow bank's are still compared with them."""
MAX_BASELINE_AGE = SLOTS_PER_DAY * 5 // 4
"""In slots. The history is usually sent sooner, when a day is complete."""
MIN_INSTANT_SHARE = 0.1


def needs_history(state: PairState, report: Report | None, totals: ControlTotals) -> bool:
    """Return whether the bank that sent `totals` is to add its half hours and days next time.

    `report` is their decoded form, or None if the bank is not yet a member in `state`.
    """
    if totals.days and (totals.half_hours or not totals.slots):
        return False
    if report is None:
        return True
    last_day = np.array([totals.complete_days - 1])
    is_stored = state.days.is_reported[last_day % len(state.days.periods), report.bank]
    # A bank that was ahead of the others has sent days that were not yet in range.
    is_outdated = totals.complete_days != state.reported_days[report.bank]
    if not totals.days and (is_outdated or (state.days.has_periods(last_day) & ~is_stored).any()):
        return True
    if totals.slots is None or totals.late_share is None:
        return False
    if state.half_hours:
        return not state.is_collected[report.bank]
    return bool(abs(state.current_slot - state.learned_slots[report.bank]) >= MAX_BASELINE_AGE)


def record_channels(state: PairState, reports: Sequence[Report]) -> bool:
    """Note which banks name the instant channel. Return whether any changed."""
    previous = state.has_channel.copy()
    for report in reports:
        if counts := report.half_hours:
            instant_count = (
                0 if counts.instant is None else np.nansum(decode_counts(counts.instant))
            )
            row_count = np.nansum(decode_counts(counts.all_channels))
            state.has_channel[report.bank] = instant_count > MIN_INSTANT_SHARE * row_count
    changed_banks = np.flatnonzero(previous != state.has_channel)
    for bank in changed_banks[state.reported_slots[changed_banks] > 0].tolist():
        state.slots.clear_bank(bank)
        state.slots.counts[:, :, :, bank] = np.nan
        state.clear_baseline(bank)
    return len(changed_banks) > 0


def collect_half_hours(state: PairState, reports: Sequence[Report]) -> bool:
    """Store the half hours of `reports`, and learn from them. Return whether a baseline changed."""
    state.collection_age += 1
    is_awaited = ~state.is_collected & ((state.reported_slots > 0) | (state.reported_days == 0))
    if state.collection_age > COLLECTION_ROUNDS or not is_awaited.any():
        state.half_hours = state.instant_half_hours = None
        state.is_collected[:] = state.is_learning[:] = False
    is_new = np.zeros_like(state.is_collected)
    is_new[[report.bank for report in reports if report.half_hours]] = True
    is_new &= ~state.is_collected
    is_due = np.abs(state.current_slot - state.learned_slots) >= SLOTS_PER_DAY // 2
    if state.half_hours is None:
        if not (is_new & is_due).any():
            return False
        state.half_hours = Ring.create(HALF_HOUR_COUNT, len(is_new))
        state.half_hours.move_to(state.current_slot // OFFSET_STEP)
        state.collection_age[...] = 0
    if not is_new.any():
        return False
    for report in reports:
        if report.half_hours and is_new[report.bank]:
            _store_half_hours(state, state.half_hours, report.bank, report.half_hours)
    state.is_collected |= is_new
    state.is_learning |= is_new & (is_due | ~state.has_baseline)
    encoded = state.half_hours.counts
    if state.instant_half_hours:
        is_instant = state.has_channel[:, None, None] & state.has_channel
        encoded = np.where(is_instant, state.instant_half_hours.counts, encoded)
    counts = decode_counts(encoded)
    counts[state.half_hours.periods[:, None] * OFFSET_STEP < state.accepted_slots] = np.nan
    learn_baseline(state, counts, is_new)
    return True


def _store_half_hours(state: PairState, ring: Ring, bank: int, counts: Counts) -> None:
    periods = counts.periods - state.clock_offsets[bank] // OFFSET_STEP
    ring.store_counts(bank, periods, counts.all_channels)
    if counts.instant is not None:
        if state.instant_half_hours is None:
            state.instant_half_hours = Ring.create(HALF_HOUR_COUNT, len(state.member_keys))
            state.instant_half_hours.periods = ring.periods
        state.instant_half_hours.store_counts(bank, periods, counts.instant)

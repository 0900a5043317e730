"""Stores a round's days, and selects those that it scores."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedspectra.detection.reconciliation.daily_faults import (
    MIN_CHANGE_DAYS,
    DailyFault,
    compute_limits,
    find_fault,
)
from fedspectra.detection.reconciliation.days import DailyEffects, measure_days
from fedspectra.detection.reconciliation.reports import Report
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.totals import decode_counts

CLOSING_LEVEL = 0.8
MAX_MARGIN = 0.5
NORMAL_LEARNING_RATE = 0.1


def assess_reports(
    state: PairState, reports: Sequence[Report]
) -> Iterator[tuple[Report, DailyFault]]:
    """Yield the result of each of `reports` that has new days, or stored ones that are unscored."""
    due = [report for report in reports if report.days or state.has_unscored_days[report.bank]]
    if not due or (limits := compute_limits(state)) is None:
        return
    for report in due:
        bank, is_stream = report.bank, report.late_share is not None
        if report.days and is_stream:
            continue  # Its counterparties complete the same day in this round.
        days = report.days.periods if report.days else np.sort(state.days.periods)
        own = (
            decode_counts(report.days.all_channels)
            if report.days
            else state.days.get_own(days, bank)
        )
        # On a stream, a fault that has had an incident of its own must not open a second one.
        is_later = days > max(state.flagged_days[bank], state.accepted_days[bank] + 1)
        may_alarm = not is_stream or (own[is_later] >= 0).any()
        if is_stream and may_alarm:
            days, own = days[is_later], own[is_later]
        if (daily := measure_days(state, bank, days, own)) and daily.margins.min() < MAX_MARGIN:
            fault = find_fault(state, bank, daily, limits)
            if may_alarm or fault.level < CLOSING_LEVEL:
                yield report, fault


def mark_scored_days(state: PairState, reports: Sequence[Report]) -> None:
    """Record that `assess_reports` has seen the latest day of each of `reports`, if it could."""
    covered = state.days.list_covered_periods()
    for report in reports:
        if state.reported_days[report.bank] - 1 in covered:
            state.has_unscored_days[report.bank] = False


def store_days(state: PairState, reports: Sequence[Report]) -> None:
    """Replace the stored days of each of `reports` that has days, and measure the unscored ones."""
    ring = state.days
    if not (by_bank := {report.bank: report.days for report in reports if report.days}):
        return
    for bank, counts in by_bank.items():
        state.reported_days[bank] = counts.periods[-1] + 1
    ends = state.reported_days[state.reported_days > 0]
    if not len(ends):
        return
    ring.move_to(int(np.quantile(ends, 0.5, method="higher")) + 1)
    for bank, counts in by_bank.items():
        ring.clear_bank(bank)
        ring.store_counts(bank, counts.periods, counts.all_channels)
        state.has_unscored_days[bank] = True

    days, banks = np.sort(ring.periods), np.flatnonzero(state.has_unscored_days).tolist()
    for _ in range(2):  # The second pass leaves out the faulty banks that the first has found.
        had_fault = state.has_daily_fault | state.is_flagged
        measured = {
            bank: measure_days(state, bank, days, ring.get_own(days, bank)) for bank in banks
        }
        _record_effects(state, measured)
        if np.array_equal(had_fault, state.has_daily_fault | state.is_flagged):
            break
    is_healthy = ~(state.has_daily_fault | state.is_flagged)
    for bank in by_bank:
        if (daily := measured[bank]) and len(daily.days) >= MIN_CHANGE_DAYS and is_healthy[bank]:
            retained = np.nan_to_num(state.normal_effects[bank] - daily.effects[-1])
            state.normal_effects[bank] = daily.effects[-1] + (1 - NORMAL_LEARNING_RATE) * retained


def _record_effects(state: PairState, measured: dict[int, DailyEffects | None]) -> None:
    for bank, daily in measured.items():
        state.daily_effects[bank] = daily.effects if daily else np.nan
        state.daily_swings[bank] = daily.swings if daily else 0
        state.daily_variations[bank] = daily.variation if daily else np.nan
        if 0 < state.reported_days[bank] - state.accepted_days[bank] <= 2:
            # Only now is there a whole day of the change that an operator accepted.
            state.accepted_effects[bank] = np.nan_to_num(state.daily_effects[bank, 0])
    limits = compute_limits(state)
    for bank, daily in measured.items():
        fault = find_fault(state, bank, daily, limits) if daily and limits else None
        state.daily_faults[bank] = fault.effects if fault and fault.level >= 1 else 0

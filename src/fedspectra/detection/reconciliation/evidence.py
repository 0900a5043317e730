"""From a round's reports to the intervals that are published. Nothing here changes the state."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation import daily_rounds, slots
from fedspectra.detection.reconciliation.effects import convert_to_rate
from fedspectra.detection.reconciliation.reports import Report, select_channel
from fedspectra.detection.reconciliation.routing import score_routing
from fedspectra.detection.reconciliation.slot_scores import RowScores, score_counts
from fedspectra.detection.reconciliation.state import SLOT_RING_LENGTH, PairState
from fedspectra.detection.reconciliation.statistics import (
    DAILY_DRIFT,
    MAX_AGREEMENT_ERROR,
    MAX_DEVIATION,
)
from fedspectra.protocol.evidence import SLOT_SECONDS, Interval, Score
from fedspectra.protocol.totals import DAY_SECONDS, decode_counts

MIN_DEVIATION = -3.0
SUSPECT_DEVIATION = 3.0
SUSPECT_SLOTS = 10
DEVIATIONS_PER_LEVEL = 12.0
"""With this slope, a daily alarm opens at a level of 1 and closes at 0.8."""


class DueRows(NamedTuple):
    """The slots that are scored in a round. The counts are [row, direction, counterparty]."""

    banks: Int64Array
    slots: Int64Array
    counts: Float32Array
    previous_counts: Float32Array


def select_due_rows(state: PairState, reports: Sequence[Report]) -> DueRows | None:
    """Return the unscored slots of `reports` that enough counterparties have reported."""
    covered, parts = state.slots.list_covered_periods(), []
    for bank, _, counts, late_share, *_ in reports:
        if counts is None or late_share is None:
            continue
        first_slot = int(counts.periods[0] - state.clock_offsets[bank])
        selected = select_channel(state, bank, counts)
        for index in range(max(1, state.scored_slots[bank] - first_slot), len(selected)):
            if {first_slot + index - 1, first_slot + index} <= covered:
                parts.append((bank, first_slot + index, selected[index], selected[index - 1]))
    if not parts:
        return None
    banks, due_slots, own, previous = map(np.array, zip(*parts, strict=True))
    return DueRows(banks, due_slots, decode_counts(own), decode_counts(previous))


def score_slots(
    state: PairState, factors: Float32Array, reports: Sequence[Report]
) -> dict[int, list[Interval]]:
    """Return, by bank, an interval for each of `select_due_rows`."""
    if (due := select_due_rows(state, reports)) is None:
        return {}
    rows, previous = (
        slots.select_references(
            state,
            slots.compare_counts(state, factors, due.banks, due.slots - age, counts),
            state.has_excess | state.has_deficit,
        )
        for age, counts in enumerate((due.counts, due.previous_counts))
    )
    by_bank = {report.bank: report for report in reports}
    late_shares = np.array([by_bank[bank].late_share for bank in due.banks], np.float32)
    estimate = slots.estimate_rows(state, rows)
    scores = score_counts(state, rows, estimate, late_shares)
    scores["misrouted_rows"] = score_routing(state, rows, estimate, previous)
    is_suspected = _find_suspects(state, due.banks, scores["missing_rows"].standard_errors)
    values = {
        name: np.column_stack(_withhold_precision(name, each, is_suspected)).tolist()
        for name, each in scores.items()
    }
    start_times = (due.slots + state.clock_offsets[due.banks]) * SLOT_SECONDS
    intervals: dict[int, list[Interval]] = {}
    for row, (bank, time) in enumerate(zip(due.banks.tolist(), start_times.tolist(), strict=True)):
        interval = Interval(
            token=str(time),
            snapshot=by_bank[bank].snapshot,
            start_time=time,
            end_time=time + SLOT_SECONDS,
            scores={
                name: _create_score(*each[row])
                for name, each in values.items()
                if math.isfinite(sum(each[row]))
            },
        )
        intervals.setdefault(bank, []).append(interval)
    return intervals


def score_days(state: PairState, reports: Sequence[Report]) -> dict[int, list[Interval]]:
    """Return, by bank, the interval of the days that are new or were not yet comparable."""
    intervals = {}
    for report, fault in daily_rounds.assess_reports(state, reports):
        effect = float(fault.effects.sum() / max(np.count_nonzero(fault.effects), 1))
        levels = {
            "missing_daily_rows": (fault.level * (effect < 0), effect),
            "extra_daily_rows": (fault.level * (effect > 0), effect),
        }
        scores = {
            name: _create_score(
                DAILY_DRIFT + DEVIATIONS_PER_LEVEL * (level - 1),
                0.0,
                size * (level > daily_rounds.CLOSING_LEVEL),
            )
            for name, (level, size) in levels.items()
        }
        # Without an end time, a corrected export of the same days counts too.
        interval = Interval(
            token=f"{report.snapshot}:{fault.days[0]}",
            snapshot=report.snapshot,
            start_time=int(fault.days[-1]) * DAY_SECONDS,
            scores=scores,
        )
        intervals[report.bank] = [interval]
    return intervals


def _withhold_precision(name: str, scores: RowScores, is_suspected: BoolArray) -> RowScores:
    """Return `scores` without the errors and effects of healthy rows, which show the row count.

    Agreement needs to know only whether `missing_rows` is too imprecise for it.
    """
    deviations, errors, effects = scores
    is_shown = is_suspected | (deviations >= SUSPECT_DEVIATION)
    is_imprecise = (errors > MAX_AGREEMENT_ERROR) & (name == "missing_rows")
    return RowScores(
        deviations,
        np.where(is_shown, errors, is_imprecise),
        effects * (is_shown & (deviations > 0)),
    )


def _find_suspects(state: PairState, banks: Int64Array, errors: Float32Array) -> BoolArray:
    """Return which of `banks` are flagged, or have a lasting effect that is large for `errors`."""
    periods = np.arange(state.current_slot - SUSPECT_SLOTS, state.current_slot) % SLOT_RING_LENGTH
    effects = (state.slot_effects * state.slots.is_reported[:, None])[periods][:, :, banks]
    sums = (effects / errors).clip(-4, 4).sum(axis=0) / (2 * SUSPECT_SLOTS) ** 0.5
    return np.asarray(state.is_flagged[banks] | (np.hypot(*sums) > SUSPECT_DEVIATION + 1))


def _create_score(deviation: float, standard_error: float, effect: float) -> Score:
    """Return a rounded score."""
    rate = convert_to_rate(effect)
    return Score(
        round(min(max(deviation, MIN_DEVIATION), MAX_DEVIATION), 1),
        standard_error,
        rate and round(2 ** (round(4 * math.log2(rate)) / 4), 3),
    )

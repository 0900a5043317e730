"""From scores to the intervals that are published. Nothing here changes the state."""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.reconciliation.daily_faults import CLOSING_LEVEL
from fedspectra.detection.reconciliation.days import assess_days
from fedspectra.detection.reconciliation.reports import Report
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.detection.reconciliation.statistics import (
    DRIFT,
    MAX_AGREEMENT_ERROR,
    MAX_DEVIATION,
    SUSPECT_DEVIATION,
)
from fedspectra.detection.reconciliation.windows import SlotScores
from fedspectra.protocol.evidence import SLOT_SECONDS, Interval, Score
from fedspectra.protocol.totals import DAY_SECONDS

MAX_ERROR = 4.0
"""A slot with a larger standard error has no score."""
MAX_WEIGHT = 3
"""One score counts for at most this many new slots."""
DEVIATIONS_PER_LEVEL = 12.0
"""With this slope, a daily alarm opens at a level of 1 and closes at `CLOSING_LEVEL`."""


def create_slot_interval(
    state: PairState, scores: Mapping[str, SlotScores], report: Report
) -> Interval | None:
    """Return the `scores` of the bank of `report`, if they include a slot that is unscored.

    They are computed from the bank's earlier reports, and count only if `report` has their slots.
    """
    bank = report.bank
    if report.slots is None or report.late_share is None:
        return None
    end = int(state.comparable_slots[bank])
    own_end = end + int(state.clock_offsets[bank])
    weight = min(end - int(state.scored_slots[bank]), MAX_WEIGHT)
    if weight <= 0 or own_end > report.slots.periods[-1] + 1:
        return None
    published = {}
    for name, each in scores.items():
        deviation, error = each.deviations.item(bank), each.latest_errors.item(bank)
        if deviation > (SUSPECT_DEVIATION if state.is_flagged[bank] else DRIFT):
            score = _create_score(deviation, min(error, MAX_ERROR), each.effects.item(bank))
            published[name] = replace(score, age=max(each.slot_counts.item(bank) - weight, 0))
        elif error > MAX_ERROR:
            continue
        elif state.is_flagged[bank]:
            # Windows overlap, so only single slots add up to evidence that a fault has ended.
            deviation = min(each.latest_deviations.item(bank), DRIFT)
            published[name] = _create_score(deviation, error, 0.0)
        else:
            # The errors and the noise of a healthy bank would show its row count.
            is_imprecise = name == "missing_rows" and error > MAX_AGREEMENT_ERROR
            is_suspected = deviation > SUSPECT_DEVIATION
            published[name] = Score(SUSPECT_DEVIATION * is_suspected, float(is_imprecise))
    return Interval(
        token=str(own_end * SLOT_SECONDS),
        snapshot=report.snapshot,
        start_time=(own_end - weight) * SLOT_SECONDS,
        end_time=own_end * SLOT_SECONDS,
        weight=float(weight),
        scores=published,
    )


def create_daily_interval(state: PairState, report: Report) -> Interval | None:
    """Return the scores of the days of `report`'s bank that are new or were not yet comparable."""
    if (fault := assess_days(state, report)) is None:
        return None
    effect = float(fault.effects.sum() / max(np.count_nonzero(fault.effects), 1))
    levels = {
        "missing_daily_rows": fault.level * (effect < 0),
        "extra_daily_rows": fault.level * (effect > 0),
    }
    # A healthy interval gives the end of a fault, and only its latest day is known to follow that.
    start_day = fault.first_day if fault.level > CLOSING_LEVEL else fault.last_day
    # A stream's corrected days can arrive after its snapshot was scored with the earlier ones.
    is_stream = report.slots is None and report.late_share is not None
    suffix = ":healthy" if is_stream and fault.level <= CLOSING_LEVEL else ""
    # Without an end time, a corrected export of the same days counts too.
    return Interval(
        token=f"{report.snapshot}:{fault.last_day}{suffix}",
        snapshot=report.snapshot,
        start_time=start_day * DAY_SECONDS,
        scores={
            name: _create_score(DRIFT + DEVIATIONS_PER_LEVEL * (level - 1), 0.0, effect)
            if level > CLOSING_LEVEL
            else Score(0.0)
            for name, level in levels.items()
        },
    )


def _create_score(deviation: float, standard_error: float, effect: float) -> Score:
    """Return a rounded score. An error in powers of 2 shows a row count in powers of 4."""
    rate = min(2 * abs(effect) / max(2 - effect, 1e-6), 1.0)
    return Score(
        round(min(max(deviation, -MAX_DEVIATION), MAX_DEVIATION), 1),
        standard_error and 2.0 ** round(math.log2(standard_error)),
        rate and round(2 ** (round(4 * math.log2(rate)) / 4), 3),
    )

"""From scores to the intervals that are published."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.reconciliation.statistics import (
    DRIFT,
    MAX_AGREEMENT_ERROR,
    MAX_DEVIATION,
    SUSPECT_DEVIATION,
)
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS, Cursor, Interval, Score
from fedspectra.reconciliation.daily_faults import CLOSING_LEVEL, DailyFault
from fedspectra.reconciliation.series import DAY_COUNT
from fedspectra.reconciliation.windows import SlotScore

MAX_ERROR = 4.0
"""A slot with a larger standard error has no score."""
MAX_WEIGHT = 3
"""One score counts for at most this many new slots."""
DEVIATIONS_PER_LEVEL = 12.0
"""With this slope, a daily alarm opens at a level of 1 and closes at `CLOSING_LEVEL`."""


def create_slot_intervals(
    windows: Sequence[tuple[int, Mapping[str, SlotScore]]],
    counted_end: int,
    snapshot: int,
    is_flagged: bool,
) -> tuple[Interval, ...]:
    """Return an interval for each end and its scores in `windows` that is after `counted_end`."""
    return tuple(
        _create_slot_interval(scores, end, min(end - counted_end, MAX_WEIGHT), snapshot, is_flagged)
        for end, scores in windows
        if end > counted_end
    )


def _create_slot_interval(
    scores: Mapping[str, SlotScore], end: int, weight: int, snapshot: int, is_flagged: bool
) -> Interval:
    published = {}
    for name, each in scores.items():
        if each.deviation > (SUSPECT_DEVIATION if is_flagged else DRIFT):
            score = _create_score(each.deviation, min(each.latest_error, MAX_ERROR), each.effect)
            published[name] = replace(score, age=max(each.slot_count - weight, 0))
        elif each.latest_error > MAX_ERROR:
            continue
        elif is_flagged:
            # Windows overlap, so only single slots add up to evidence that a fault has ended.
            deviation = min(each.latest_deviation, DRIFT)
            published[name] = _create_score(deviation, each.latest_error, 0.0)
        else:
            # The errors and the noise of a healthy bank would show its row count.
            is_imprecise = name == "missing_rows" and each.latest_error > MAX_AGREEMENT_ERROR
            is_suspected = each.deviation > SUSPECT_DEVIATION
            published[name] = Score(SUSPECT_DEVIATION * is_suspected, float(is_imprecise))
    return Interval(
        token=str(end * SLOT_SECONDS),
        snapshot=snapshot,
        start_time=(end - weight) * SLOT_SECONDS,
        end_time=end * SLOT_SECONDS,
        weight=float(weight),
        scores=published,
    )


def create_daily_interval(
    fault: DailyFault, oldest_day: int, snapshot: int, cursor: Cursor | None, is_stream: bool
) -> Interval | None:
    """Return the scores of `fault`, unless `cursor` has counted the same result of its days.

    `oldest_day` is the first one that was compared.
    """
    effect = float(fault.effects.sum() / max(np.count_nonzero(fault.effects), 1))
    levels = {
        "missing_daily_rows": fault.level * (effect < 0),
        "extra_daily_rows": fault.level * (effect > 0),
    }
    # Late or corrected rows of either side can change the result of the same days.
    result = "healthy" if fault.level <= CLOSING_LEVEL else f"{effect > 0:d}{fault.level >= 1:d}"
    series = 0 if is_stream else snapshot
    token = f"{series}:{fault.last_day}:{result}"
    # A standby's first mirrors can end before the day that the other client has reported.
    later = tuple(f"{series}:{fault.last_day + i}:" for i in range(1, DAY_COUNT))
    if cursor and (cursor.token == token or cursor.token.startswith(later)):
        return None
    # A healthy interval gives the end of a fault, and only its latest day is known to follow that.
    start_day = fault.first_day if fault.level > CLOSING_LEVEL else fault.last_day
    # Without an end time, a corrected export of the same days counts too.
    return Interval(
        token=token,
        snapshot=snapshot,
        start_time=start_day * DAY_SECONDS,
        has_unknown_onset=fault.level > CLOSING_LEVEL and start_day == oldest_day,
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

"""Which references, directions and hours of a flagged bank disagree."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedspectra.arrays import FloatArray
from fedspectra.protocol.disagreement import DIRECTIONS, Disagreement
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS
from fedspectra.reconciliation.comparison import ScaledPairs
from fedspectra.reconciliation.daily_faults import DailyFault
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.pairs import Pairs
from fedspectra.reconciliation.series import DAY_COUNT, HOUR_SLOTS

MIN_DEVIATION = 2.5
MIN_EFFECT = 0.01
DAILY_DISPERSION = 0.5


def iter_daily_disagreements(
    comparison: DailyComparison, fault: DailyFault, end_day: int
) -> Iterator[Disagreement]:
    """Yield the pairs that differ like `fault`, in the days of `comparison` before `end_day`."""
    assert comparison.differences is not None and comparison.sizes is not None
    assert comparison.limits is not None
    sizes = comparison.sizes.mT
    differences = comparison.differences.mT - comparison.limits.common_effects.T * sizes
    signs = _find_signs(differences, sizes, DAILY_DISPERSION * sizes)
    # Rows in flight make single days differ, so the pair's total since the onset must differ too.
    onset = max(fault.first_day - end_day + DAY_COUNT, 0)
    totals, total_sizes = (each[..., onset:].sum(axis=2) for each in (differences, sizes))
    total_signs = _find_signs(totals, total_sizes, DAILY_DISPERSION * total_sizes)
    signs *= signs == total_signs[..., None]
    signs[..., :onset] = 0
    signs *= signs * fault.effects[:, None] > 0
    start_times = np.arange(end_day - DAY_COUNT, end_day + 1) * DAY_SECONDS
    return _iter_periods(comparison.names, signs, start_times.tolist())


def iter_hourly_disagreements(
    names: Sequence[str], pairs: Pairs, scaled: ScaledPairs, start: int
) -> Iterator[Disagreement]:
    """Yield the `pairs` with `names` that differ. Their first slot is `start`, a full hour."""
    is_compared = pairs.is_regular & (pairs.priors > 0)
    is_compared &= (pairs.own_scales == 1) & (pairs.mirror_scales == 1)
    starts = np.arange(0, scaled.sizes.shape[2], HOUR_SLOTS)
    sums = [
        np.add.reduceat(each * is_compared, starts, axis=2)
        for each in (scaled.differences, scaled.sizes, scaled.dispersions * scaled.sizes)
    ]
    # Among hundreds of pairs some differ by chance, so the bank's total must differ too.
    signs = _find_signs(*sums)
    signs *= signs == _find_signs(*(each.sum(axis=0) for each in sums))
    start_times = (start + HOUR_SLOTS * np.arange(len(starts) + 1)) * SLOT_SECONDS
    return _iter_periods(names, signs, start_times.tolist())


def merge_disagreements(disagreements: Sequence[Disagreement]) -> tuple[Disagreement, ...]:
    """Return one disagreement per direction and counterparty: all those of its latest kind."""
    merged: dict[tuple[int, str], Disagreement] = {}
    for each in sorted(disagreements, key=lambda each: each.end_time):
        key = DIRECTIONS.index(each.direction), each.counterparty
        earlier = merged.get(key)
        start_time = (
            earlier.start_time if earlier and earlier.kind == each.kind else each.start_time
        )
        merged[key] = Disagreement(
            counterparty=each.counterparty,
            direction=each.direction,
            start_time=min(start_time, each.start_time),
            end_time=each.end_time,
            kind=each.kind,
        )
    return tuple(merged[key] for key in sorted(merged))


def _iter_periods(
    names: Sequence[str], signs: FloatArray, start_times: list[int]
) -> Iterator[Disagreement]:
    """Yield the span of the latest of `signs` [reference, direction, period] of each pair."""
    for reference, direction in np.argwhere(signs.any(axis=2)).tolist():
        row = signs[reference, direction]
        sign = row[np.flatnonzero(row)[-1]]
        periods = np.flatnonzero(row == sign)
        yield Disagreement(
            counterparty=names[reference],
            direction=DIRECTIONS[direction],
            start_time=start_times[periods[0]],
            end_time=start_times[periods[-1] + 1],
            kind="extra" if sign > 0 else "missing",
        )


def _find_signs(differences: FloatArray, sizes: FloatArray, variances: FloatArray) -> FloatArray:
    """Return the sign of each significant difference, and 0 for the others."""
    limits = MIN_DEVIATION * np.sqrt(variances + 0.5) + MIN_EFFECT * sizes
    return np.where(np.abs(differences) > limits, np.sign(differences), np.float32(0))

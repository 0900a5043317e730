"""Decides whether a bank's daily effects are a fault.

Healthy records differ by rejections, unexported products and settlement delays. How much is read
from the consortium, at quantiles that a defect at a tenth of the banks hardly moves.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.days import DailyEffects, get_shared_effect
from fedspectra.detection.reconciliation.state import DAY_SPANS, PairState

MIN_LIMIT = 0.02
MAX_LIMIT = 0.3
SPREAD_QUANTILE = 0.75
SPREAD_FACTOR = 6.0
VARIATION_FACTOR = 6.0
EXTRA_FACTOR = 1.5
"""Counterparties that still use an old code for a bank make it seem to have extra rows."""
MIN_CHANGE_DAYS = 7
"""Over a week, the transfers in flight at its two ends nearly cancel."""


class Limits(NamedTuple):
    """The largest healthy effects."""

    shared: float
    """In both directions."""
    one_sided: Float32Array
    """In one direction, by span, before a factor for the span's length."""
    change: float
    """In both directions, from the bank's own normal."""


class DailyFault(NamedTuple):
    """The strongest disagreement in `DailyEffects`. A level of 1 is the largest healthy one."""

    level: float
    effects: Float32Array
    """[direction]"""
    days: Int64Array
    """The days of its span, latest first."""


def compute_limits(state: PairState) -> Limits | None:
    """Return the consortium's limits, or None if no bank's days have been measured."""
    if not (is_measured := np.isfinite(state.daily_variations)).any():
        return None

    def compute_spread(values: Float32Array, axis: tuple[int, ...] = (0,)) -> Float32Array:
        magnitudes = np.abs(values[is_measured])
        return np.asarray(np.quantile(magnitudes, SPREAD_QUANTILE, axis, method="lower"))

    variation = np.quantile(state.daily_variations[is_measured], 0.25, method="lower")
    spread = compute_spread(get_shared_effect(state.daily_effects[:, -1]))
    shared = max(SPREAD_FACTOR * float(spread), VARIATION_FACTOR * float(variation), MIN_LIMIT)
    shared = min(shared, MAX_LIMIT)
    return Limits(
        shared=shared,
        one_sided=compute_spread(state.daily_effects, (0, 2)).clip(min=shared),
        change=float(2 * MIN_LIMIT + variation / 2),
    )


def find_fault(state: PairState, bank: int, daily: DailyEffects, limits: Limits) -> DailyFault:
    """Return the span and directions in which `bank` is farthest beyond `limits`."""
    accepted = state.accepted_effects[bank]
    effects = daily.effects - daily.effects.clip(np.minimum(accepted, 0), np.maximum(accepted, 0))
    # A fault that the latest day rules out has ended.
    effects *= np.sign(effects) * effects[0] + daily.margins[0] >= np.abs(effects) / 2
    # The columns are: both directions, debits, credits.
    signed = np.column_stack([get_shared_effect(effects), effects])
    margins = np.column_stack([daily.margins.min(axis=1), daily.margins])
    # Settlement delays move one direction, and the fewer the days, the more.
    one_sided = limits.one_sided * (1.25 + 3.75 / np.minimum(DAY_SPANS, len(daily.days)))
    healthy = np.where([True, False, False], limits.shared, one_sided[:, None])
    levels = np.abs(signed) / (healthy * np.where(signed > 0, EXTRA_FACTOR, 1) + margins)
    if len(daily.days) >= MIN_CHANGE_DAYS:
        change = get_shared_effect(np.append(effects[-1], effects[-1] - state.normal_effects[bank]))
        levels[-1, 0] = np.fmax(levels[-1, 0], abs(change) / (limits.change + margins[-1, 0]))
    span, column = np.unravel_index(levels.argmax(), levels.shape)
    return DailyFault(
        level=float(levels[span, column]),
        effects=effects[span] * [column != 2, column != 1],
        days=daily.days[: DAY_SPANS[span]],
    )

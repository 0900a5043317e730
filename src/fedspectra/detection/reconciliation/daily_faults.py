"""Decides whether a bank's differences over whole days are a fault.

Healthy records differ by rejections, unexported products and settlement delays. How much is read
from the consortium, at quantiles that a defect at a tenth of the banks hardly moves.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.pairs import (
    compute_weighted_median,
    get_shared_effect,
)
from fedspectra.detection.reconciliation.state import DAY_RING_LENGTH, NEVER, PairState
from fedspectra.protocol.evidence import SLOTS_PER_DAY

CLOSING_LEVEL = 0.8
MIN_LIMIT = 0.012
MAX_LIMIT = 0.3
"""No unexported product is assumed to be larger."""
LIMIT_PER_SQUARED_DISPERSION = 100.0
SPREAD_FACTOR = 5.0
CHANGE_DEVIATION = 4.0
"""The standard errors by which the latest days must differ from earlier ones in both directions."""
MIN_CHANGE_DAYS = 7
"""Over a week, the transfers in flight at its two ends nearly cancel."""
MIN_EARLIER_DAYS = 2
MIN_ROW_COUNT = 50
LOST_DIRECTION_EFFECT = -1.7
"""No holiday holds back this much of one direction."""
UNKNOWN_OFFSET_DAYS = 0.1
FLAGGED_WEIGHT = 1e-3
"""Banks whose incident changes their counts set the limits only if no other bank has days."""


class DailySums(NamedTuple):
    """A bank's rows against its counterparties' by [day, direction], latest day first."""

    days: Int64Array
    differences: Float32Array
    sizes: Float32Array

    def compute_effects(self, day_count: int) -> Float32Array:
        """Return the effect of the latest `day_count` days, by direction."""
        return np.asarray(self.differences[:day_count].sum(0) / (self.sizes[:day_count].sum(0) + 1))


class DailyFault(NamedTuple):
    """The strongest disagreement in `DailySums`. A level of 1 is the largest healthy one."""

    level: float
    effects: Float32Array
    """[direction]"""
    first_day: int
    last_day: int

    @property
    def sign_index(self) -> int:
        """The index in `FaultSigns`: 0 for missing rows, and 1 for extra ones."""
        return int(self.effects.sum() > 0)


def fit_limits(state: PairState) -> None:
    """Compute what is healthy in this consortium, from `state.daily_sums`."""
    state.is_day_covered = np.isin(state.days.periods, [*state.days.list_covered_periods()])
    differences, sizes, dispersions = (
        state.daily_sums.swapaxes(1, 2) * state.is_day_covered[:, None]
    )
    weights, effects = np.sqrt(sizes.clip(max=1000)), differences / (sizes + 1)
    # Faults at half of the banks would otherwise become what is healthy.
    weights[state.fault_signs.any(axis=1)] *= FLAGGED_WEIGHT
    state.common_daily_effects = compute_weighted_median(effects, weights)
    residuals = effects - state.common_daily_effects
    residuals -= compute_weighted_median(residuals.swapaxes(0, 1), weights.swapaxes(0, 1))[:, None]
    state.daily_errors = 1.48 * compute_weighted_median(np.abs(residuals), weights)
    state.daily_dispersion[...] = compute_weighted_median(dispersions.ravel(), weights.ravel())
    shared = get_shared_effect(differences.sum(axis=1) / (sizes.sum(axis=1) + 1))
    spread = compute_weighted_median(np.abs(shared), weights.max(axis=(1, 2)))
    # Counts cannot tell a lasting drop from an unexported product. Such products are assumed
    # wherever records differ in other ways too.
    limit = SPREAD_FACTOR * spread + LIMIT_PER_SQUARED_DISPERSION * state.daily_dispersion**2
    state.daily_limit[...] = np.clip(limit, MIN_LIMIT, MAX_LIMIT)


def compute_variances(state: PairState, daily: DailySums) -> Float32Array:
    """Return the variance of a healthy bank's effect on each [day, direction] of `daily`."""
    errors = state.daily_errors[daily.days % DAY_RING_LENGTH]
    return np.asarray(errors**2 + (state.daily_dispersion + 0.01) / (daily.sizes + 1) + 0.002**2)


def find_fault(state: PairState, bank: int, daily: DailySums) -> DailyFault:
    """Return the strongest of: a lasting difference, and a change of all or the latest days."""
    day_count, indices = len(daily.days), daily.days % DAY_RING_LENGTH
    by_day = daily.differences / (daily.sizes + 1) - state.common_daily_effects[indices]
    variances = compute_variances(state, daily)
    accepted = state.accepted_effects[bank]

    def remove_accepted(effects: Float32Array) -> Float32Array:
        """Also return 0 for a fault that the latest day rules out."""
        is_present = np.sign(effects) * by_day[0] + 3 * np.sqrt(variances[0]) >= np.abs(effects) / 2
        excess = effects - effects.clip(np.minimum(accepted, 0), np.maximum(accepted, 0))
        return np.asarray(excess * is_present)

    effects = remove_accepted(daily.compute_effects(day_count))
    margins = _compute_margins(state, bank, daily)
    limit, shared = float(state.daily_limit), abs(get_shared_effect(effects))
    candidates = [(shared / (limit + margins.min()), effects, day_count)]
    for mask, level in zip(
        np.eye(2, dtype=np.float32), np.abs(effects) / (2 * limit + 2 * margins), strict=True
    ):
        candidates.append((level, np.multiply(effects, mask), day_count))
    latest = remove_accepted(daily.compute_effects(1)) * (daily.sizes[0] > MIN_ROW_COUNT)
    candidates.append((latest.min() / LOST_DIRECTION_EFFECT, latest * (latest < -1), 1))
    if day_count >= MIN_CHANGE_DAYS and np.isfinite(normal := state.normal_effects[bank]).all():
        change = abs(get_shared_effect(np.append(effects, effects - normal)))
        candidates.append((change / (MIN_LIMIT + limit / 10 + margins.min()), effects, day_count))

    if day_count > MIN_EARLIER_DAYS:
        # The first axis is the number of days since the onset.
        is_later = np.tri(day_count - MIN_EARLIER_DAYS, day_count, dtype=np.bool_)[..., None]
        weights = np.stack([is_later, ~is_later]) / variances
        precisions = weights.sum(axis=2)
        later, earlier = means = (weights * by_day).sum(axis=2) / precisions
        misfits = (weights * (by_day - means[:, :, None]) ** 2)[1].sum(axis=1)
        inflations = np.maximum(misfits / ((~is_later).sum(axis=1) - 1), 1)
        errors = np.sqrt((1 / precisions).sum(axis=0) * inflations + (earlier / 4) ** 2)
        changes = get_shared_effect(np.stack([remove_accepted(later), later - earlier], axis=-1))
        levels = np.abs(get_shared_effect(changes / errors)) / CHANGE_DEVIATION
        onset = int(levels.argmax())
        # The day of the onset is partly healthy, so the later days alone can show a larger effect.
        estimates = later[max(onset - 1, 0) : onset + 1] - earlier[onset]
        effects = estimates[(np.sign(estimates[-1].sum()) * estimates.sum(axis=1)).argmax()]
        candidates.append((levels[onset], effects, onset + 1))
    level, effects, span = max(candidates, key=lambda candidate: candidate[0])
    return DailyFault(float(level), effects, int(daily.days[span - 1]), int(daily.days[0]))


def _compute_margins(state: PairState, bank: int, daily: DailySums) -> Float32Array:
    """Return by direction how far chance, time zones and settlement move the effect of all days."""
    offset_days = abs(state.clock_offsets[bank]) / SLOTS_PER_DAY
    if state.fitted_lags[bank] == NEVER:
        offset_days = UNKNOWN_OFFSET_DAYS
    # Rows that the bank lacks on one day and exceeds on another are in flight.
    in_flight = np.minimum(daily.differences.max(axis=0), -daily.differences.min(axis=0)).clip(0)
    sizes = daily.sizes.sum(axis=0) + 1
    errors = np.sqrt((state.daily_dispersion + 0.01) / sizes)
    return np.asarray(3 * errors + 3 * in_flight / sizes + offset_days / len(daily.days))

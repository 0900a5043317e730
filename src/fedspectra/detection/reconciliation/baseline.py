"""Learns each pair's normal ratio of counts from a day of half hours.

Between batch postings, a payee books only the instant share of what the payer debits. That share,
with rejections and unexported products, is the pair's normal ratio.
"""

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array
from fedspectra.detection.reconciliation import days
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.evidence import SLOTS_PER_DAY

DECAY = 0.7
"""The weight that earlier days keep when one is added."""
PRIOR_ROW_COUNT = 10.0
MAX_RATIO = 4.0
"""A pair whose counts normally differ by more does not reconcile."""
MIN_ROW_COUNT = 200
"""A bank with fewer typical rows in a direction has no baseline."""
ROUTINE_QUANTILE = 0.07
"""An effect is routine if it is reached in this share of the half hours."""


def learn_baseline(state: PairState, counts: Float32Array, is_new: BoolArray) -> None:
    """Add `counts` [half hour, bank, direction, counterparty] for the pairs with an `is_new` bank.

    `counts` is NaN where unknown, and is overwritten.
    """
    has_baseline = state.has_baseline.copy()
    was_flagged = state.current_slot - state.flagged_slots < SLOTS_PER_DAY
    counts[:, has_baseline & was_flagged] = np.nan
    for period in counts:
        period[np.isnan(period + swap_sides(period))] = 0

    factors, is_typical = np.ones_like(state.own_sums), np.ones(counts.shape[:3], np.bool_)
    for iteration in range(4):
        residuals, errors = _measure_periods(counts, factors, is_typical)
        limits = 2.5 * errors + 0.02
        # A batch posting shows as a deficit at every counterparty, so excesses are removed first.
        is_typical = (residuals < limits) & ((residuals > -limits) | (iteration < 2))
        if iteration % 2:
            sums = _sum_typical_periods(counts, is_typical)
        if iteration == 1:
            factors = np.nan_to_num(compute_factors(sums), nan=1)
    missing = np.quantile(-residuals - 2 * errors, 1 - ROUTINE_QUANTILE, axis=0)
    extra = np.quantile((residuals - 2 * errors).min(axis=2), 1 - ROUTINE_QUANTILE, axis=0)
    routine_effects = np.stack(np.broadcast_arrays(missing, extra[:, None]), axis=-1).clip(0)
    # A fault that spans the whole day must not become the bank's normal.
    faults = (state.daily_faults * ~has_baseline[:, None])[:, :, None]
    sums = np.where(faults < -1.5, swap_sides(sums), sums * (2 - faults) / (2 + faults).clip(0.5))

    is_learned = _select_pairs(is_new) & _select_pairs(state.is_learning)
    is_learned = is_learned & (sums + swap_sides(sums) > 0)
    retained = DECAY * state.own_sums * ~_select_pairs(~has_baseline)
    state.own_sums = np.where(is_learned, retained + sums, state.own_sums)
    is_due = is_new & state.is_learning
    state.has_baseline |= is_due & ~state.has_daily_fault
    tolerances = routine_effects + _compute_structural_tolerances(state, has_baseline)[:, None]
    state.tolerances[is_due] = np.maximum(tolerances, DECAY * state.tolerances)[is_due]
    state.learned_slots[is_due] = state.current_slot


def compute_factors(own_sums: Float32Array) -> Float32Array:
    """Return `f` [bank, direction, counterparty] such that `own * f = mirror / f` is normal.

    It is NaN for a pair without a baseline. A small pair is shrunk toward its two banks' ratios.
    """
    mirror_sums = swap_sides(own_sums)
    reconciles = np.maximum(own_sums, mirror_sums) < MAX_RATIO * (
        np.minimum(own_sums, mirror_sums) + PRIOR_ROW_COUNT / 2
    )
    own, mirror = own_sums * reconciles, mirror_sums * reconciles
    has_baseline = own.sum(axis=2, keepdims=True) >= MIN_ROW_COUNT
    prior = np.ones_like(own)
    weights = 1 / (own + mirror + 2 * PRIOR_ROW_COUNT)
    for _ in range(6):
        ratios = ((weights * own / prior).sum(2, keepdims=True) + 1e-3) / (
            (weights * mirror * prior).sum(2, keepdims=True) + 1e-3
        )
        prior *= ratios**0.3 / swap_sides(ratios**0.3)
    factors = np.sqrt((mirror + PRIOR_ROW_COUNT / prior) / (own + PRIOR_ROW_COUNT * prior))
    is_usable = reconciles & has_baseline & has_baseline.T[:, ::-1] & (own + mirror > 0)
    return np.where(is_usable, factors, np.float32("nan"))


def swap_sides(values: Float32Array) -> Float32Array:
    """Return `values` [bank, direction, counterparty] as the counterparty has them."""
    return values.T[:, ::-1]


def _compute_structural_tolerances(state: PairState, had_baseline: BoolArray) -> Float32Array:
    """Return by [bank, missing or extra] how far a healthy bank's daily effect can move its slots.

    A product that a bank does not export may be idle on the day that is learned, or on a later one.
    And if the effect is a fault, its fix must not look like the opposite fault.
    """
    last_day, *_, all_days = days.get_shared_effect(np.nan_to_num(state.daily_effects)).T
    idle = np.maximum(np.minimum(last_day, 0) - all_days, 0) * np.where(had_baseline, 1.5, 3)
    fix = 1.5 * last_day * np.where(state.has_daily_fault, 0.4, ~had_baseline | (last_day < 0))
    return np.asarray(np.stack([np.maximum(fix, idle), -fix], axis=-1) - 0.01, np.float32).clip(0)


def _select_pairs(is_selected: BoolArray) -> BoolArray:
    """Return [bank, 1, counterparty]: whether either bank `is_selected`."""
    return is_selected[:, None, None] | is_selected


def _measure_periods(
    counts: Float32Array, factors: Float32Array, is_typical: BoolArray
) -> tuple[Float32Array, Float32Array]:
    """Return the effect of each [half hour, bank, direction] less its median, and its error.

    Only the counterparties whose half hour `is_typical` are compared.
    """
    own, mirror = np.empty((2, *is_typical.shape), np.float32)
    for index, weights in enumerate(is_typical.astype(np.float32)):
        scaled = counts[index] * factors
        for direction in range(2):
            own[index, :, direction] = scaled[:, direction] @ weights[:, 1 - direction]
            mirror[index, :, direction] = weights[:, 1 - direction] @ scaled[:, 1 - direction]
    sizes = (own + mirror) / 2 + 1

    def compute_median(values: Float32Array) -> Float32Array:
        weights = np.sqrt(np.minimum(own, mirror)) + 1e-6
        return np.asarray(np.quantile(values, 0.5, 0, weights=weights, method="inverted_cdf"))

    residuals = (own - mirror) / sizes - compute_median((own - mirror) / sizes)
    scales = 1.48 * compute_median(np.abs(residuals) * np.sqrt(sizes))
    return residuals, scales.clip(0.1, 1.4 + 0.02 * np.sqrt(sizes)) / np.sqrt(sizes)


def _sum_typical_periods(counts: Float32Array, is_typical: BoolArray) -> Float32Array:
    """Return a weighted sum of `counts` over the half hours that are typical at both banks."""
    # While many banks post batches, so do others whose batches are too small to be found.
    shares = (~is_typical).sum(axis=1) / max(np.count_nonzero(counts[::8].any(axis=(0, 2, 3))), 1)
    weights = (1 - shares.max(axis=1)).clip(0).astype(np.float32) ** 3
    sums = np.zeros_like(counts[0])
    for period, mask, weight in zip(counts, is_typical.astype(np.float32), weights, strict=True):
        sums += period * (weight * mask[:, :, None]) * mask.T[::-1].copy()
    return np.asarray(sums)

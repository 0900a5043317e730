"""Learns each pair's normal ratio of debits to credits.

Between batch postings, a payee books only the instant share of what the payer debits. That share,
with rejections and unexported products, is the pair's normal ratio.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float32Array
from fedspectra.detection.reconciliation.daily_faults import LOST_DIRECTION_EFFECT
from fedspectra.detection.reconciliation.pairs import (
    SIGNS,
    compute_weighted_median,
    get_shared_effect,
    sum_counterparties,
)
from fedspectra.detection.reconciliation.state import COUNT, NEVER, PairState
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.totals import CREDIT, DEBIT, decode_counts

DECAY = 1 - 1 / (2 * SLOTS_PER_DAY)
"""The weight that earlier slots keep when one is added."""
PRIOR_ROW_COUNT = 50.0
"""A pair with this many rows is halfway between its own ratio and that of its two banks."""
MIN_ROW_COUNT = 100
MAX_RATIO = 4.0
"""One period's ratio counts up to this multiple of the pair's usual one."""
WARM_UP_SLOT_COUNT = 24
ROUTINE_QUANTILE = 0.95


def learn_period(state: PairState, encoded: NDArray[np.float16], weights: Float32Array) -> None:
    """Add one period's `encoded` counts to `state.pair_sums`, by `weights` [bank, direction]."""
    flows = _remove_files(_decode_flows(encoded), state.pair_sums)
    pair_weights = np.outer(weights[:, DEBIT], weights[:, CREDIT])
    state.pair_sums += pair_weights * (flows - np.float32(1 - DECAY) * state.pair_sums)


def fit_factors(state: PairState) -> None:
    """Compute `state.factors` and what derives from them, from `state.pair_sums`."""
    debits, credits = state.pair_sums
    sizes, ones = (debits + credits) / 2, np.ones_like(state.bank_factors)
    weights = PRIOR_ROW_COUNT / (PRIOR_ROW_COUNT + sizes)
    bounded_debits, bounded_credits, banks = debits * weights, credits * weights, state.bank_factors
    for _ in range(12):
        scaled_debits = sum_counterparties(bounded_debits, np.reciprocal(banks)) / banks
        scaled_credits = sum_counterparties(bounded_credits, banks) * banks
        banks[:] = (banks * ((scaled_debits + 1) / (scaled_credits + 1)) ** 0.25).clip(0.2, 5)
    prior = np.outer(banks[:, DEBIT], banks[:, CREDIT])
    state.factors = np.sqrt(
        (debits + PRIOR_ROW_COUNT * prior) / (credits + PRIOR_ROW_COUNT / prior)
    )
    state.learned_sizes = sum_counterparties(np.minimum(debits, credits), ones)
    mismatches = sum_counterparties(np.abs(2 * np.log(state.factors)) * sizes, ones)
    state.mismatches = mismatches / (sum_counterparties(sizes, ones) + 1)


def finish_warm_ups(state: PairState) -> None:
    """Give a baseline to each bank without one that has enough slots: their median effect."""
    weights = (state.variances[COUNT] < 1) / np.sqrt(state.variances[COUNT] + 0.01)
    is_due = (np.count_nonzero(weights, axis=0) >= WARM_UP_SLOT_COUNT).all(axis=1)
    is_due &= ~state.has_baseline
    if is_due.any():
        medians = compute_weighted_median(state.effects[COUNT], weights)
        _start_baselines(state, is_due, _convert_to_factors(medians))


def learn_history(state: PairState, encoded: NDArray[np.float16]) -> None:
    """Give a baseline to the banks in `encoded` [half hour, bank, direction, counterparty]."""
    flows = [_decode_flows(period) for period in encoded]
    weights = np.ones((len(flows), *state.bank_factors.shape), np.float32)
    for iteration in range(4):
        debits, credits = (
            np.array([*map(sum_counterparties, side, weights)]) for side in zip(*flows, strict=True)
        )
        sizes, median_weights = (debits + credits) / 2 + 1, np.sqrt(np.minimum(debits, credits))
        effects = np.divide(SIGNS * (debits - credits), sizes)
        effects -= compute_weighted_median(effects, median_weights)
        scales = 1.48 * compute_weighted_median(np.abs(effects * np.sqrt(sizes)), median_weights)
        limits = 2.5 * scales.clip(0.1, 1.4 + 0.02 * np.sqrt(sizes)) / np.sqrt(sizes) + 0.02
        # A batch posting shows as a deficit at every counterparty, so excesses are removed first.
        weights[:] = (effects < limits) & ((effects > -limits) | (iteration < 2))
    is_new = (np.minimum(debits, credits).sum(axis=0) >= MIN_ROW_COUNT).any(axis=1)
    # While many banks post batches, so do others whose batches are too small to be found.
    calm_shares = (weights[:, is_new].sum(axis=1) / max(is_new.sum(), 1)).min(axis=1) ** 3
    sums = sum(flows[1:], flows[0])
    for period, (payers, payees), share in zip(
        flows, weights.mT * is_new, calm_shares, strict=True
    ):
        state.pair_sums += _remove_files(period, sums) * np.outer(
            payers * np.float32(share), payees
        )
    state.routine_deficits = np.quantile(-effects - limits, ROUTINE_QUANTILE, axis=0).clip(0)
    _start_baselines(state, is_new, np.ones_like(state.bank_factors))


def _start_baselines(state: PairState, is_new: BoolArray, factors: Float32Array) -> None:
    """Scale the normal ratios of the banks that are `is_new` by `factors` [bank, direction]."""
    # A fault that the whole days show must not become the bank's normal.
    is_lasting = is_new & (state.is_flagged | (state.flagged_days == NEVER))
    faults = state.daily_faults * is_lasting[:, None]
    corrections = _convert_to_factors(-faults)
    debits, credits = state.pair_sums
    ratio, is_lost = (debits.sum() + 1) / (credits.sum() + 1), faults < LOST_DIRECTION_EFFECT
    debits *= corrections[:, DEBIT, None] ** 2
    credits /= corrections[:, CREDIT] ** 2
    np.copyto(debits, credits * ratio, where=is_lost[:, DEBIT, None])
    np.copyto(credits, debits / ratio, where=is_lost[:, CREDIT])
    state.bank_factors[is_new] *= (factors * corrections)[is_new]
    inherited = get_shared_effect(state.latest_daily_effects - 0.6 * faults)
    state.inherited_effects[is_new] = inherited[is_new]
    state.corrected_effects[is_new] = faults[is_new]
    state.has_baseline |= is_new
    state.variances[:, :, is_new] = np.inf
    state.dispersion_precisions[is_new] = 0
    fit_factors(state)


def _convert_to_factors(effects: Float32Array) -> Float32Array:
    """Return the factors [bank, direction] under which `effects` are normal."""
    signed = SIGNS * effects.clip(-1.8, 1.8)
    return np.asarray(np.sqrt((2 + signed) / (2 - signed)))


def _decode_flows(encoded: NDArray[np.float16]) -> Float32Array:
    """Return one period's counts by [direction, payer, payee], with 0 if either is unknown."""
    flows = decode_counts(np.stack([encoded[:, DEBIT], encoded[:, CREDIT].T]))
    np.copyto(flows, 0, where=np.isnan(flows[DEBIT] + flows[CREDIT]))
    return flows


def _remove_files(flows: Float32Array, sums: Float32Array) -> Float32Array:
    """Return `flows` without most rows of a file that only one side has booked.

    Both arrays are [direction, payer, payee], and `sums` has the usual ratio of the two sides.
    """
    ratios = np.maximum(sums / (sums[::-1] + 1), 1)
    return flows.clip(max=MAX_RATIO * ratios * (flows[::-1] + 1))

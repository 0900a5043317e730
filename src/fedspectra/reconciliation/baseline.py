"""Learns each pair's normal ratio and dispersion from the slots without an incident.

Between batch postings, a payee books only the instant share of what the payer debits. That share,
with rejections and unexported products, is the pair's normal ratio.
"""

from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.comparison import (
    MIN_DISPERSION,
    PairModel,
    compare_pairs,
    compute_weighted_median,
    scale_pairs,
)
from fedspectra.reconciliation.pairs import Pairs
from fedspectra.reconciliation.series import HOUR_SLOTS

PRIOR_ROW_COUNT = 50.0
"""A pair with this many rows is halfway between its own values and those of the whole bank."""
MIN_ROW_COUNT = 100
MAX_RATIO = 4.0
"""One slot's ratio counts up to this multiple of the pair's usual one."""
BLOCK_SLOTS = 6
ROUTINE_QUANTILE = 0.95
TYPICAL_DRIFT = 0.04
"""Hours with a smaller standard error have about equal weights in `Baseline.drifts`."""


@dataclass(frozen=True, kw_only=True)
class Baseline:
    """What is normal for the bank. The arrays are by direction."""

    model: PairModel
    effects: FloatArray
    """What `compare_pairs` gives in a usual slot."""
    learned_sizes: FloatArray
    mismatches: FloatArray
    """About the share of a slot's rows that only one side books in that slot."""
    dispersions: FloatArray
    """Of the bank's average pair."""
    drifts: FloatArray
    """The standard deviation of an hour's effect beyond chance, as from the mix of rails."""
    routine_deficits: FloatArray
    routine_scatters: FloatArray
    """The deficit and the scatter that half hours of the history reached repeatedly."""


def fit_baseline(pairs: Pairs, is_posting: BoolArray) -> Baseline | None:
    """Return the baseline of the slots of `pairs`, or None if they have too few rows.

    `is_posting` [direction, slot] is where the bank's own volume shows a batch posting.
    """
    is_regular = ~is_posting
    for _ in range(2):
        # While many banks post batches, so do others whose batches are too small to be found.
        calm_shares = (1 - pairs.is_posting.mean(axis=0, dtype=np.float32)) ** 3
        model, learned_sizes = _fit_model(pairs, pairs.is_regular * (is_regular * calm_shares))
        result = compare_pairs(pairs, scale_pairs(pairs, model), model)
        precisions = is_regular / (result.variances + 0.01)
        center = compute_weighted_median(result.effects.T, np.sqrt(precisions.T))[:, None]
        limits = 2.5 * np.sqrt(result.variances) + 0.02
        is_regular = ~is_posting & (np.abs(result.effects - center) < 1.5 * limits)
    if learned_sizes.max() < MIN_ROW_COUNT:
        return None
    precisions = is_regular / (result.variances + 1e-4)
    effects = (precisions * result.effects).sum(axis=1) / (precisions.sum(axis=1) + 1e-6)
    deficits, errors = average_blocks(effects[:, None] - result.effects, result.variances)
    scatters, scatter_errors = average_blocks(
        result.scatters, np.where(is_regular, result.scatter_variances, np.inf)
    )
    shares = model.mean_sizes / (model.mean_sizes.sum(axis=0) + 1e-6)
    mismatches = (np.abs(2 * np.log(model.factors)) * shares).sum(axis=(0, 2))
    return Baseline(
        model=model,
        effects=effects,
        learned_sizes=learned_sizes,
        mismatches=mismatches,
        dispersions=mismatches + (model.timings * shares).sum(axis=(0, 2)).clip(MIN_DISPERSION),
        drifts=_measure_drifts(
            result.effects - effects[:, None], np.where(is_posting, np.inf, result.variances)
        ),
        routine_deficits=np.quantile(deficits - 2.5 * errors - 0.02, ROUTINE_QUANTILE, 1).clip(0),
        routine_scatters=np.quantile(scatters - 1.5 * scatter_errors, ROUTINE_QUANTILE, 1).clip(0),
    )


def _fit_model(pairs: Pairs, weights: FloatArray) -> tuple[PairModel, FloatArray]:
    """Return the model of `pairs` under `weights`, and the matched rows by direction."""

    def sum_slots(values: FloatArray) -> FloatArray:
        return np.asarray(np.einsum("rdt,rdt->rd", weights, values)[..., None])

    # Most rows of a file that only one side has booked are left out.
    ratios = (sum_slots(pairs.own) + 1) / (sum_slots(pairs.mirror) + 1)
    own = np.minimum(pairs.own, MAX_RATIO * np.maximum(ratios, 1) * (pairs.mirror + 1))
    mirror = np.minimum(pairs.mirror, MAX_RATIO * np.maximum(1 / ratios, 1) * (pairs.own + 1))
    own_sums, mirror_sums = sum_slots(own), sum_slots(mirror)
    bounds = PRIOR_ROW_COUNT / (PRIOR_ROW_COUNT + (own_sums + mirror_sums) / 2)
    prior = np.sqrt(
        ((own_sums * bounds).sum(axis=0) + 1) / ((mirror_sums * bounds).sum(axis=0) + 1)
    )
    factors = np.sqrt(
        (own_sums + PRIOR_ROW_COUNT * prior) / (mirror_sums + PRIOR_ROW_COUNT / prior)
    )

    own, mirror = own / factors, mirror * factors
    sizes, unmatched = (own + mirror) / 2, np.abs(factors - 1 / factors)
    squares = np.minimum(np.square(own - mirror) / (sizes + 2), 12)
    exposures = sum_slots(sizes / (sizes + 2))
    excesses = sum_slots(squares) - unmatched * exposures
    bounds = PRIOR_ROW_COUNT / (PRIOR_ROW_COUNT + exposures)
    prior = (excesses * bounds).sum(axis=0) / ((exposures * bounds).sum(axis=0) + 1)
    timings = (excesses + PRIOR_ROW_COUNT / 2 * prior) / (exposures + PRIOR_ROW_COUNT / 2)
    mean_sizes = sum_slots(sizes) / (weights.sum(axis=2, keepdims=True) + 1)
    model = PairModel(factors, timings, mean_sizes)
    return model, np.minimum(own_sums, mirror_sums).sum(axis=(0, 2))


def _measure_drifts(effects: FloatArray, variances: FloatArray) -> FloatArray:
    """Return `Baseline.drifts` of `effects` [direction, slot]. An hour counts up to 3 errors."""
    means, errors = average_blocks(effects, variances, HOUR_SLOTS)
    totals = errors**2 + TYPICAL_DRIFT**2
    excesses = np.minimum(means**2, 9 * totals) - errors**2
    return np.asarray(np.sqrt(np.average(excesses, axis=1, weights=totals**-2.0).clip(0)))


def average_blocks(
    values: FloatArray, variances: FloatArray, length: int = BLOCK_SLOTS
) -> tuple[FloatArray, FloatArray]:
    """Return the mean of each `length` of `values` [direction, slot], and its error."""
    starts = np.arange(0, values.shape[1], length)
    precisions = np.add.reduceat(1 / variances, starts, axis=1) + 1e-6
    return np.add.reduceat(values / variances, starts, axis=1) / precisions, precisions**-0.5

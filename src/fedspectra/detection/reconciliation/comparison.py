"""Compares all pairs' counts of one period, and attributes the differences to banks.

An *effect* is (own - mirror) / size, where mirror is the counterparties' count of the same
transfers and size is the mean of the two: 0 for agreement, -2 if the bank has none of the rows.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_DISPERSION = 0.01
PAIR_ERROR = 0.005
PAIR_ERROR_PER_DISPERSION = 0.15
"""With `PAIR_ERROR`, the standard deviation of a very large pair's effect. It bounds its weight."""
REFERENCE_DEVIATION = 3.0
"""A bank whose effect has this many standard errors has half of its weight as a reference."""
MIN_REFERENCE_ERROR = 0.005
ITERATION_COUNT = 6
MAX_PAIR_SURGE = 2.5
MAX_FACTOR = 2.2
"""A pair whose counts normally differ by more than the square of this does not reconcile."""
MAX_SCATTER_TERM = 5.0
CHANCE_ROW_COUNT = 1.0
CHANCE_DEVIATION = 1.3
"""A difference beyond this many standard errors and `CHANCE_ROW_COUNT` widens its bank's error."""
SIGNS = np.array([1, -1], np.float32)
"""By direction: the sign with which debits minus credits enters a bank's effect."""


class Pairs(NamedTuple):
    """One period by [payer, payee], scaled by the normal ratios. A pair that is unknown has 0."""

    differences: Float32Array
    """Debits minus credits."""
    sizes: Float32Array
    dispersions: Float32Array
    """The normal variance of the difference over the size."""


class Comparison(NamedTuple):
    """One period by [bank, direction]. A variance is huge where nothing could be compared."""

    effects: Float32Array
    variances: Float32Array
    scatters: Float32Array
    """The dispersion of the bank's pairs around its effect, less the normal one."""
    scatter_variances: Float32Array
    activities: Float32Array
    """The counterparties' rows with the bank, over their rows in the baseline."""
    weights: Float32Array
    """From 0 to 1: how far the bank serves as a reference for its counterparties."""


def scale_pairs(state: PairState, counts: Float32Array, elapsed_shares: Float32Array) -> Pairs:
    """Return the pairs of one slot's `counts` [bank, direction, counterparty].

    Each bank's counts are extrapolated from its share of the slot in `elapsed_shares`.
    """
    pairs = Pairs(*np.empty((3, *state.factors.shape), np.float32))
    flows = np.stack([counts[:, DEBIT], counts[:, CREDIT].T])
    scales = np.reciprocal(elapsed_shares)
    _scale_pairs(flows, scales, state.factors, state.dispersions.T.copy(), *pairs)
    _discount_files(state, pairs)
    return pairs


def compare_pairs(
    state: PairState, pairs: Pairs, priors: Float32Array, dissenters: Int64Array
) -> Comparison:
    """Return each bank's effect against the counterparties that agree with the consortium.

    `priors` has each bank's largest weight as such a counterparty. `dissenters` is from
    `find_dissenters`.
    """
    effects, weights = _find_references(pairs, priors, dissenters)
    sums, extremes = np.zeros((len(weights), 2, 6)), np.zeros((len(weights), 2, 2))
    _sum_pairs(*pairs, weights, effects * SIGNS, dissenters, sums, extremes)
    total, precision, outliers, scatter, exposure, spread = np.moveaxis(sums, 2, 0)
    precision, exposure = precision + 1e-9, exposure + 1e-9
    # Rows come in files and sessions, so a single counterparty must not make an effect significant.
    excess = np.maximum(outliers, np.diff(extremes)[..., 0] ** 2)
    sizes = sum_counterparties(pairs.sizes, weights)
    results = (
        SIGNS * total / precision,
        (precision + excess) / precision**2 + (0.5 / (sizes + 1e-3)) ** 2,
        scatter / exposure,
        (spread + 1) / exposure**2,
        sizes * (1 - effects / 2) / (sum_counterparties(state.pair_sums[CREDIT], weights) + 1),
        weights,
    )
    return Comparison(*(np.asarray(each, np.float32) for each in results))


def _find_references(
    pairs: Pairs, priors: Float32Array, dissenters: Int64Array
) -> tuple[Float32Array, Float32Array]:
    """Return by [bank, direction] the effects without `dissenters`, and `Comparison.weights`.

    A fault or a batch posting moves one bank much and each counterparty a little. So weights that
    fall with a bank's effect converge to the banks that agree with each other.
    """
    totals, precisions = pairs.differences / pairs.dispersions, pairs.sizes / pairs.dispersions
    weights = prior = np.repeat(priors[:, None], 2, axis=1).astype(np.float32)
    for _ in range(ITERATION_COUNT):
        precision = sum_counterparties(precisions, weights) + 1e-20
        if weights is prior:
            errors = np.sqrt(1 / precision + MIN_REFERENCE_ERROR**2)
        effects = SIGNS * sum_counterparties(totals, weights) / precision
        weights = np.divide(prior, 1 + (effects / (REFERENCE_DEVIATION * errors)) ** 4)
    banks, excluded = np.arange(len(priors)), weights[dissenters, ::-1] * (dissenters >= 0)[:, None]
    total, precision = (
        sum_counterparties(each, weights)
        - excluded * np.column_stack([each[banks, dissenters], each[dissenters, banks]])
        for each in (totals, precisions)
    )
    return (SIGNS * total / (precision.clip(0) + 1e-9)).clip(-2, 2), weights


def sum_counterparties(values: Float32Array, weights: Float32Array) -> Float32Array:
    """Sum `values` [payer, payee] by [bank, direction], with the counterparties' `weights`."""
    payers, payees = weights.T.astype(np.float32, order="C")
    return np.column_stack([values @ payees, payers @ values])


def compute_weighted_median(values: Float32Array, weights: Float32Array) -> Float32Array:
    """Return the median along the first axis."""
    return np.asarray(np.quantile(values, 0.5, 0, weights=weights + 1e-9, method="inverted_cdf"))


def get_shared_effect(effects: Float32Array) -> Float32Array:
    """Return the part that all of `effects` on the last axis have: 0 if their signs differ."""
    return np.asarray(np.maximum(effects.min(axis=-1), 0) + np.minimum(effects.max(axis=-1), 0))


def _discount_files(state: PairState, pairs: Pairs) -> None:
    """Raise the dispersion of each of `pairs` that has far more than its usual share of the rows.

    Those rows are one customer's file, which the two banks often book at different times.
    """
    sizes, ones = pairs.sizes, np.ones_like(state.bank_factors)
    normal_sizes: Float32Array = np.add(state.pair_sums[CREDIT] * state.factors, 1)
    matched_counts = sum_counterparties(np.subtract(sizes, np.abs(pairs.differences) / 2), ones)
    is_present = np.sign(sum_counterparties(sizes, ones))
    activities = matched_counts / (sum_counterparties(normal_sizes, is_present) + 1)
    normal_sizes *= np.maximum.outer(*(MAX_PAIR_SURGE * activities.T))
    excess = np.maximum(sizes - normal_sizes - MAX_PAIR_SURGE, 0)
    pairs.dispersions[:] += excess * excess / (sizes + 1)


@compile_kernel
def _scale_pairs(
    flows: Float32Array,
    scales: Float32Array,
    factors: Float32Array,
    bank_dispersions: Float32Array,
    differences: Float32Array,
    sizes: Float32Array,
    dispersions: Float32Array,
) -> None:
    """Fill the three arrays of `Pairs` from `flows` [direction, payer, payee].

    `scales` multiplies each bank's counts, and `bank_dispersions` is [direction, bank].
    """
    for payer in range(len(factors)):
        for payee in range(len(factors)):
            factor = factors[payer, payee]
            inverse = np.float32(1) / factor
            debit = flows[DEBIT, payer, payee] * scales[payer] * inverse
            credit = flows[CREDIT, payer, payee] * scales[payee] * factor
            is_known = (debit + credit >= 0) & (max(factor, inverse) < MAX_FACTOR)
            size = (debit + credit) / 2 if is_known else 0
            # Rows that only one side books in the period vary like a Poisson count.
            timing = bank_dispersions[DEBIT, payer] + bank_dispersions[CREDIT, payee]
            unmatched = abs(factor - inverse)
            dispersion = max(unmatched + timing, 0.8 * unmatched + MIN_DISPERSION)
            error = PAIR_ERROR + PAIR_ERROR_PER_DISPERSION * dispersion
            dispersion *= max(scales[payer], scales[payee])
            dispersion += abs(scales[payer] - scales[payee])
            differences[payer, payee] = debit - credit if is_known else 0
            sizes[payer, payee] = size
            dispersions[payer, payee] = dispersion + error * error * size


@compile_kernel
def _sum_pairs(
    differences: Float32Array,
    sizes: Float32Array,
    dispersions: Float32Array,
    weights: Float32Array,
    means: Float32Array,
    dissenters: Int64Array,
    sums: NDArray[np.float64],
    extremes: NDArray[np.float64],
) -> None:
    """Add each pair to `sums` [bank, direction, term] of its two banks.

    `means` [bank, direction] is the expected difference per size. A bank ignores its dissenter.
    `extremes` [bank, direction] receives the two largest magnitudes of the first term.
    """
    for payer in range(len(sizes)):
        for payee in range(len(sizes)):
            difference, size = differences[payer, payee], sizes[payer, payee]
            if size == 0:
                continue
            variance = dispersions[payer, payee] * size
            precision, damping = 1 / dispersions[payer, payee], 1 / (variance + 1)
            chance = CHANCE_ROW_COUNT + CHANCE_DEVIATION * np.sqrt(variance)
            for direction in range(2):
                bank, other = (payer, payee) if direction == DEBIT else (payee, payer)
                weight = weights[other, 1 - direction] * (other != dissenters[bank])
                residual = abs(difference - means[bank, direction] * size)
                scatter = min(residual**2 * damping, MAX_SCATTER_TERM) - variance * damping
                magnitude = weight * precision * (abs(difference) - chance)
                second, largest = extremes[bank, direction, 0], extremes[bank, direction, 1]
                extremes[bank, direction, 0] = max(second, min(magnitude, largest))
                extremes[bank, direction, 1] = max(magnitude, largest)
                sums[bank, direction, 0] += weight * precision * difference
                sums[bank, direction, 1] += weight * precision * size
                sums[bank, direction, 2] += (weight * precision * max(residual - chance, 0)) ** 2
                sums[bank, direction, 3] += weight * scatter
                sums[bank, direction, 4] += weight * damping * size
                sums[bank, direction, 5] += weight * damping**2 * variance * (2 * variance + 1)

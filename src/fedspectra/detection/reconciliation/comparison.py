"""Compares all pairs' counts of one period, and attributes the differences to banks.

An *effect* is (own - mirror) / size, where mirror is the counterparties' count of the same
transfers and size is the mean of the two: 0 for agreement, -2 if the bank has none of the rows.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.state import PairState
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
MAX_UNMATCHED = 1.75
"""A pair does not reconcile if its counts normally differ by more: a factor of about 5."""
SILENT_ROW_COUNT = 3.5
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
    scales, factors, inverses = np.reciprocal(elapsed_shares), state.factors, 1 / state.factors
    debits = counts[:, DEBIT] * inverses * scales[:, None]
    credits = counts[:, CREDIT].T.copy() * factors * scales
    # Rows that only one side books in the slot vary like a Poisson count.
    unmatched = np.abs(factors - inverses)
    sizes = np.fmax((debits + credits) / 2, 0) * (unmatched < MAX_UNMATCHED)
    differences = 2 * (np.fmin(debits, 2 * sizes) - sizes)  # 0 if either side is NaN.
    timing = np.add.outer(*state.dispersions.T)
    dispersions = np.maximum(unmatched + timing, 0.8 * unmatched + MIN_DISPERSION)
    pair_variances = np.square(PAIR_ERROR + PAIR_ERROR_PER_DISPERSION * dispersions)
    dispersions *= np.maximum.outer(scales, scales)
    dispersions += np.abs(np.subtract.outer(scales, scales)) + pair_variances * sizes
    _discount_files(state, pairs := Pairs(differences, sizes, dispersions))
    return pairs


def compare_pairs(
    state: PairState, pairs: Pairs, priors: Float32Array, dissenters: Int64Array
) -> Comparison:
    """Return each bank's effect against the counterparties that agree with the consortium.

    `priors` has each bank's largest weight as such a counterparty. `dissenters` is from
    `find_dissenters`.
    """
    effects, weights = _find_references(pairs, priors, dissenters)
    differences, sizes, dispersions = pairs
    variances, precisions = dispersions * sizes, np.reciprocal(dispersions)
    chances, dampings = (
        CHANCE_ROW_COUNT + CHANCE_DEVIATION * np.sqrt(variances),
        1 / (variances + 1),
    )
    magnitudes = np.maximum(np.abs(differences) - chances, 0) * precisions
    normal_scatters = variances * dampings
    shared_terms = (
        precisions * differences,
        precisions * sizes,
        dampings * sizes,
        normal_scatters * (normal_scatters + 1),
        sizes,
        state.pair_sums[CREDIT],
    )

    def compare_direction(direction: int) -> list[Float32Array]:
        """Return the fields of `Comparison`. The banks are on axis `direction` of the pairs."""
        axis, banks = 1 - direction, np.flatnonzero(dissenters >= 0)
        is_active = state.silent_rows[axis] < SILENT_ROW_COUNT
        pair_weights = is_active * np.expand_dims(weights[:, axis], direction)
        np.moveaxis(pair_weights, direction, 0)[banks, dissenters[banks]] = 0
        means = np.expand_dims(SIGNS[direction] * effects[:, direction], axis)
        residuals, weighted = np.abs(differences - means * sizes), pair_weights * magnitudes
        terms = (
            np.square(np.maximum(residuals - chances, 0) * precisions) * pair_weights,
            np.minimum(np.square(residuals) * dampings, MAX_SCATTER_TERM) - normal_scatters,
            weighted * magnitudes,
        )
        total, precision, exposure, spread, size, normal_size, outliers, scatter, squares = (
            np.einsum(pair_weights, [0, 1], each, [0, 1], [direction]).astype(np.float64)
            for each in (*shared_terms, *terms)
        )
        precision, exposure, largest = precision + 1e-9, exposure + 1e-9, weighted.max(axis=axis)
        # Rows come in files and sessions, so one counterparty must not make an effect significant.
        dominance = (largest - np.sqrt((squares - largest**2).clip(0))).clip(0)
        variance = (precision + np.maximum(outliers, dominance**2)) / precision**2
        return [
            SIGNS[direction] * total / precision,
            variance + (0.5 / (size + 1e-3)) ** 2,
            scatter / exposure,
            (spread + 1) / exposure**2,
            size * (1 - effects[:, direction] / 2) / (normal_size + 1),
            weights[:, direction],
        ]

    return Comparison(*np.stack([*map(compare_direction, (DEBIT, CREDIT))], -1, dtype=np.float32))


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

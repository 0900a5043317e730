"""The two banks' counts of each pair in one slot, and how far they normally differ.

An *effect* is (own - mirror) / size, where mirror is the counterparties' count of the same
transfers and size is the mean of the two: 0 for agreement, -2 if the bank has none of the rows.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_DISPERSION = 0.01
PAIR_ERROR = 0.005
PAIR_ERROR_PER_DISPERSION = 0.15
"""With `PAIR_ERROR`, the standard deviation of a very large pair's effect. It bounds its weight."""
MAX_PAIR_SURGE = 2.5
"""A pair's rows beyond this multiple of its usual share are a file."""
MAX_UNMATCHED = 1.75
"""A pair does not reconcile if its counts normally differ by more: a factor of about 5."""
SIGNS = np.array([1, -1], np.float32)
"""By direction: the sign with which debits minus credits enters a bank's effect."""


class Pairs(NamedTuple):
    """One period by [payer, payee], scaled by the normal ratios. A pair that is unknown has 0."""

    differences: Float32Array
    """Debits minus credits."""
    sizes: Float32Array
    dispersions: Float32Array
    """The normal variance of the difference over the size."""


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


def sum_counterparties(values: Float32Array, weights: Float32Array) -> Float32Array:
    """Sum `values` [payer, payee] by [bank, direction], with the counterparties' `weights`."""
    payers, payees = weights.T.astype(np.float32, order="C")
    # Unlike a matrix product, this starts no threads that would compete with the round.
    return np.column_stack([np.einsum("ij,j", values, payees), np.einsum("i,ij", payers, values)])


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

"""The statistic of rows that are right in number but name the wrong counterparties."""

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.detection.reconciliation import slots
from fedspectra.detection.reconciliation.effects import Estimate
from fedspectra.detection.reconciliation.slot_scores import (
    RowScores,
    coarsen_errors,
    standardize_effects,
)
from fedspectra.detection.reconciliation.slots import Rows
from fedspectra.detection.reconciliation.state import PairState

MAX_NORMAL_DISPERSION = 0.2
MAX_OBSERVED_DISPERSION = 1.3
"""A dispersion near 2 is a clock that has jumped."""
MAX_BURST_SHARE = 0.08


def score_routing(state: PairState, rows: Rows, estimate: Estimate, previous: Rows) -> RowScores:
    """Return how far the pairs of each of `rows` scatter beyond the bank's normal dispersion.

    `previous` has the slots before `rows`. A transfer that is booked across a slot boundary gives
    opposite differences in the two slots, which cancel in this (Newey-West) variance.
    """
    weights, limits = slots.weigh_pairs(rows.sizes), 2 + 2.5 * np.sqrt(rows.sizes)

    def compute_residuals(each: Rows) -> Float32Array:
        means = np.vecdot(weights, each.differences) / (np.vecdot(weights, each.sizes) + 1)
        return np.asarray((each.differences - means[..., None] * each.sizes).clip(-limits, limits))

    residuals = compute_residuals(rows)
    terms = weights * residuals * (residuals + 2 * compute_residuals(previous))
    sizes = np.vecdot(weights, rows.sizes) + 1e-3
    observed = np.vecdot(weights * residuals, residuals) / sizes
    lasting = np.minimum(terms.sum(axis=(1, 2)) / sizes.sum(axis=1), 2 * observed.min(axis=1))

    normal = slots.compute_dispersions(state)[rows.banks]
    pair_errors = slots.compute_pair_errors(state, rows.banks)
    variances = (normal[..., None] + np.square(pair_errors) * rows.sizes) * rows.sizes
    tolerances = (np.vecdot(weights, variances) / sizes + np.abs(estimate.effect)).mean(axis=1)
    sum_variances = np.vecdot(np.square(weights), variances * (1 + 6 * variances))
    sum_variances += np.vecdot(terms, terms) / 10 + 1
    errors = np.sqrt(sum_variances.sum(axis=1)) / sizes.sum(axis=1)

    is_valid = (normal < MAX_NORMAL_DISPERSION) & (sizes > 1)
    is_valid &= slots.compute_burst_shares(state, rows) <= MAX_BURST_SHARE
    deviations = standardize_effects(lasting, tolerances, errors, coarsen_errors(errors))
    deviations[~is_valid.all(axis=1) | (observed.mean(axis=1) > MAX_OBSERVED_DISPERSION)] = np.nan
    # A row that moves between two pairs adds to the variance of both.
    return RowScores(deviations, coarsen_errors(errors / 2), (lasting - tolerances) / 2)

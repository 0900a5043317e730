"""A robust model of how the banks' statistics vary, and the estimate of a fault under it."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.window.matrices import (
    NAMES,
    compute_center,
    compute_spread,
    count_present,
    replace_absent,
)

WINSOR_LIMIT = 3.0
SHRINKAGE_BANK_COUNT = 20
TAIL_DEGREES = 8
"""Degrees of freedom of the multivariate t distribution that the statistics are assumed to have."""
SAMPLING_SHARE = 0.25
"""The variation among the banks already contains most of a bank's sampling variance."""
VARIANCE_FLOOR = 1e-6
ABSENT_VARIANCE = 1e12


class Estimate(NamedTuple):
    """A fault's size per bank. It is NaN for a bank that lacks the statistics."""

    size: Float64Array
    standard_error: Float64Array
    own_variation: Float64Array
    """The largest absolute size by which one of the bank's earlier windows left its baseline."""


class Variation:
    """The covariance of `residuals`, which has shape (statistic, bank)."""

    def __init__(self, residuals: Float64Array) -> None:
        deviations = residuals - compute_center(residuals)
        self._variances = np.square(compute_spread(residuals)) + VARIANCE_FLOOR
        scores = replace_absent(deviations / np.sqrt(self._variances))
        scores = np.clip(scores, -WINSOR_LIMIT, WINSOR_LIMIT)
        counts = count_present(deviations)[:, None]
        shrunk_variances = self._variances * counts / (counts + SHRINKAGE_BANK_COUNT)
        square_sums = np.square(scores).sum(axis=1, keepdims=True) + VARIANCE_FLOOR
        self._factors = scores * np.sqrt(shrunk_variances / square_sums)

    def estimate_fault(
        self,
        loadings: dict[str, float],
        residuals: Float64Array,
        sampling_variances: Float64Array,
        past_deviations: Float64Array,
    ) -> Estimate:
        """Fit `residuals = size * loadings` for each bank by generalized least squares.

        The arrays have shape (statistic, bank), and `past_deviations` (statistic, window, bank).
        """
        indices, count = [NAMES.index(name) for name in loadings], len(loadings)
        is_present, factors = ~np.isnan(residuals[indices]), self._factors[indices]
        variances = self._variances[indices] + SAMPLING_SHARE * sampling_variances[indices]
        matrix = np.empty((count, count + 2 + past_deviations.shape[1], residuals.shape[1]))
        matrix[:, :count] = (factors[:, None] * factors).sum(axis=2, keepdims=True)
        matrix[range(count), range(count)] = np.where(is_present, variances, ABSENT_VARIANCE)
        matrix[:, count] = is_present * np.array([*loadings.values()])[:, None]
        matrix[:, count + 1] = replace_absent(residuals[indices])
        matrix[:, count + 2 :] = past_deviations[indices]
        is_testable = matrix[:, count].any(axis=0)
        products = _compute_inner_products(matrix)
        precision = np.where(is_testable, products[0, 0], np.nan)
        size = products[0, 1] / precision
        misfit = np.maximum(products[1, 1] - size * size * precision, 0)
        # A bank that is unusual in other directions is more likely to be unusual in this one too.
        inflation = (TAIL_DEGREES + misfit) / (TAIL_DEGREES + is_present.sum(axis=0) - 1)
        own_variation = np.abs(products[0, 2:]).max(axis=0) / precision
        return Estimate(size, np.sqrt(inflation / precision), own_variation)


def _compute_inner_products(matrix: Float64Array) -> Float64Array:
    """Return the first two rows of B' A^-1 B, for each bank's `matrix` [A B]. Overwrite `matrix`.

    LAPACK would do the same elimination with results that depend on the CPU.
    """
    count = len(matrix)
    products = np.zeros((2, *matrix[0, count:].shape))
    for pivot, row in enumerate(matrix):
        products += (row[count : count + 2] / row[pivot])[:, None] * row[count:]
        matrix[pivot + 1 :] -= (row[pivot + 1 : count] / row[pivot])[:, None] * row
    return products

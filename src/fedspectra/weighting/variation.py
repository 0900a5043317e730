"""A robust model of how the banks' statistics vary, and the estimate of a fault under it."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.weighting.statistics import (
    Floats,
    compute_center,
    compute_median,
    compute_spread,
    replace_absent,
)

WINSOR_LIMIT = 3.0
SHRINKAGE_BANKS = 20
TAIL_DEGREES = 8
"""Degrees of freedom of the multivariate t distribution that the statistics are assumed to have."""
VARIANCE_FLOOR = 1e-6
ABSENT_VARIANCE = 1e12


@dataclass(frozen=True)
class Variation:
    """Per statistic: the robust variance and the median sampling variance."""

    variance: Floats
    sampling_variance: Floats
    bank_count: NDArray[np.int64]
    standardized: Floats
    """Each bank's winsorized deviation, scaled so that every row has unit length."""


@dataclass(frozen=True)
class Estimate:
    """Per bank: a fault's size and the variance of that estimate."""

    size: Floats
    variance: Floats


def fit_variation(values: Floats, sampling_variances: Floats) -> Variation:
    """Return the variation of `values`, which has one column per bank and NaN where absent."""
    center = compute_center(values)
    variance = np.square(compute_spread(values)) + VARIANCE_FLOOR
    is_present = ~np.isnan(values - center[:, None])
    sampling = compute_median(np.where(is_present, sampling_variances, np.nan))
    deviations = replace_absent((values - center[:, None]) / np.sqrt(variance)[:, None])
    winsorized = np.clip(deviations, -WINSOR_LIMIT, WINSOR_LIMIT)
    length = np.sqrt(np.square(winsorized).sum(axis=1, keepdims=True) + VARIANCE_FLOOR)
    return Variation(
        variance, replace_absent(sampling), is_present.sum(axis=1), winsorized / length
    )


def compute_bank_variances(variation: Variation, sampling_variances: Floats) -> Floats:
    """Return each statistic's variance at each bank: larger at a bank with fewer rows."""
    variance, typical = variation.variance[:, None], variation.sampling_variance[:, None]
    # A graph that changes little between snapshots has less noise than independent samples.
    noise_share = variance / np.maximum(typical, variance)
    excess = noise_share * np.maximum(sampling_variances - typical, 0)
    return np.maximum(variance + excess, sampling_variances / 4)


def estimate_fault(
    variation: Variation,
    indices: list[int],
    loadings: Floats,
    residuals: Floats,
    variances: Floats,
) -> Estimate:
    """Fit `residuals = size * loadings` for each bank by generalized least squares.

    `indices` are the rows of the variation that the other arguments describe.
    """
    count, bank_count = residuals.shape
    is_present = ~np.isnan(residuals)
    # Eliminating the covariance block of this bordered matrix leaves the three quadratic forms
    # in its corner. LAPACK would do the same with results that depend on the CPU.
    matrix = np.zeros((count + 2, count + 2, bank_count))
    matrix[:count, :count] = _compute_covariance(variation, indices)[:, :, None]
    matrix[range(count), range(count)] = np.where(is_present, variances, ABSENT_VARIANCE)
    matrix[:count, count] = np.where(is_present, loadings[:, None], 0)
    matrix[:count, count + 1] = np.where(is_present, residuals, 0)
    for pivot in range(count):
        row = matrix[pivot, pivot + 1 :]
        matrix[pivot + 1 :, pivot + 1 :] -= (row / matrix[pivot, pivot])[:, None] * row
    is_testable = is_present[loadings != 0].any(axis=0)
    precision = np.where(is_testable, -matrix[count, count], np.nan)
    size = -matrix[count, count + 1] / precision
    misfit = np.maximum(-matrix[count + 1, count + 1] - size * size * precision, 0)
    # A bank that is unusual in other directions is more likely to be unusual in this one too.
    inflation = (TAIL_DEGREES + misfit) / (TAIL_DEGREES + is_present.sum(axis=0) - 1)
    return Estimate(size, inflation / precision)


def _compute_covariance(variation: Variation, indices: list[int]) -> Floats:
    """Return the covariances between `indices`, shrunk towards 0 in a small consortium."""
    rows = variation.standardized[indices]
    correlation = (rows[:, None] * rows).sum(axis=2)
    bank_count = variation.bank_count[indices]
    scale = np.sqrt(variation.variance[indices] * bank_count / (bank_count + SHRINKAGE_BANKS))
    covariance: Floats = correlation * scale[:, None] * scale
    return covariance

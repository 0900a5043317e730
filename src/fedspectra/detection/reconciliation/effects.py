"""Estimates by how much one bank's counts differ from its counterparties'.

The *effect* is (own - mirror) / size, where size is their mean: 0 for agreement, -2 if the bank has
none of the rows, and +2 if only the bank has them. An input's last axis is the counterparty.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array

OUTLIER_DEVIATION = 4.0
"""A counterparty this many standard errors from the others has half of its weight."""
MIN_SIZE = 1e-6


class Estimate(NamedTuple):
    """A bank's effect. The shapes are those of the inputs without their last axis."""

    effect: Float32Array
    variance: Float32Array


def estimate_effects(
    differences: Float32Array,
    sizes: Float32Array,
    dispersions: Float32Array,
    pair_error: Float32Array | float,
) -> Estimate:
    """Return the robust weighted mean of `differences / sizes`.

    A difference has variance `dispersion * size + (pair_error * size) ** 2`, so the weight of a
    large counterparty is bounded. A counterparty of size 0 is left out.
    """
    unit_variances = dispersions + np.square(pair_error, dtype=np.float32) * sizes
    effect = _leave_one_out(differences / unit_variances, sizes / unit_variances)
    residuals = np.square(differences - effect[..., None] * sizes)
    # Rows that a fault drops or adds at random have a variance of their own.
    variances = (unit_variances + np.abs(effect)[..., None]) * sizes + 1
    weights = 1 / (unit_variances * (1 + residuals / (OUTLIER_DEVIATION**2 * variances)))
    weighted_differences, weighted_sizes = weights * differences, weights * sizes
    precision = weighted_sizes.sum(axis=-1) + MIN_SIZE
    # One counterparty that disagrees with the bank can be the faulty side itself.
    limit = 2 * np.abs(_leave_one_out(weighted_differences, weighted_sizes)) + 2 / np.sqrt(
        precision
    )
    return Estimate((weighted_differences.sum(-1) / precision).clip(-limit, limit), 1 / precision)


def _leave_one_out(differences: NDArray[np.floating], sizes: NDArray[np.floating]) -> Float32Array:
    """Return the ratio of the sums without the term that supports its sign most."""
    total = differences.sum(axis=-1, keepdims=True)
    index = np.where(
        total > 0, differences.argmax(-1)[..., None], differences.argmin(-1)[..., None]
    )
    remainder = total - np.take_along_axis(differences, index, -1)
    size = sizes.sum(axis=-1, keepdims=True) - np.take_along_axis(sizes, index, -1)
    effect = np.where(remainder * total > 0, remainder / np.maximum(size, MIN_SIZE), 0)
    return np.asarray(effect[..., 0].clip(-2, 2), np.float32)


def convert_to_rate(effect: float) -> float:
    """Return the number of missing or extra rows over the number of true rows, at most 1."""
    return min(2 * abs(effect) / max(2 - effect, MIN_SIZE), 1.0)

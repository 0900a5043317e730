"""The common form of every statistic's sums."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float64Array


class Moments(NamedTuple):
    """Per slot. A fault at rate r raises `total` by about `r * exposure`."""

    total: Float64Array
    exposure: Float64Array
    """0 in a slot that says nothing about the statistic."""
    variance: Float64Array | float = 0.0
    """The sampling variance of `total`. That of a count is implied by its usual rate."""
    age: Float64Array | float = 0.0
    """The number of slots before this one at which the fault began, if the test looks back."""


def create_moments(deviations: Float64Array, rates: Float64Array, ages: Float64Array) -> Moments:
    """Return the moments that give a statistic without a baseline `deviations` and `rates`."""
    return Moments(deviations, np.maximum(deviations, 1) / rates, age=ages)

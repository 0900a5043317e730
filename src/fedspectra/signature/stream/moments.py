"""The common form of every statistic's sums."""

from typing import NamedTuple

from fedspectra.arrays import Float64Array


class Moments(NamedTuple):
    """Per slot. A fault at rate r raises `total` by about `r * exposure`."""

    total: Float64Array
    exposure: Float64Array
    """0 in a slot that says nothing about the statistic."""
    variance: Float64Array | float = 0.0
    """The sampling variance of `total`. That of a count is implied by its usual rate."""

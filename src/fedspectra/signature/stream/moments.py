"""The common form of every statistic's sums."""

from typing import NamedTuple

from fedspectra.signature.stream.slots import Floats


class Moments(NamedTuple):
    """Per slot. A fault at rate r raises `total` by about `r * exposure`."""

    total: Floats
    exposure: Floats
    """0 in a slot that says nothing about the statistic."""
    variance: Floats | float = 0.0
    """The sampling variance of `total`. That of a count is implied by its usual rate."""

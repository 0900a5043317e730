"""Pure functions from signatures to suspicion, diagnosis, trust and weights.

The detector uses only sorting and correctly rounded operations (+, -, *, /, sqrt) in a fixed
order, so its results are bit-identical on every CPU and for every subset of contributors.
"""

from fedspectra.weighting.state import create_initial_state
from fedspectra.weighting.weights import (
    RoundWeigher,
    RoundWeights,
    describe_baselines,
    weigh_round,
)

__all__ = [
    "RoundWeigher",
    "RoundWeights",
    "create_initial_state",
    "describe_baselines",
    "weigh_round",
]

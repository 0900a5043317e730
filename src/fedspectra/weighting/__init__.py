"""Pure functions from a round's contributions to its weights, and their verification."""

from fedspectra.detection.encoding import create_initial_state
from fedspectra.weighting.weights import (
    RoundWeigher,
    RoundWeights,
    weigh_round,
)

__all__ = [
    "RoundWeigher",
    "RoundWeights",
    "create_initial_state",
    "weigh_round",
]

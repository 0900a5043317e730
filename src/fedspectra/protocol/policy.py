"""The consortium's policy, which every manifest records."""

from typing import Literal

from fedspectra.protocol.base import Message
from fedspectra.protocol.model import ModelSpec, TrainingSpec

Aggregation = Literal["fidelity", "fedavg", "fedsdr"]


class RoundPolicy(Message, frozen=True, kw_only=True):
    """When a round seals, and which late updates it accepts. Durations are in seconds."""

    round_interval: float = 300.0
    round_deadline: float = 240.0
    quorum_percent: int = 60
    staleness_limit: int = 16


class WeightingPolicy(Message, frozen=True, kw_only=True):
    """How signatures become weights."""

    aggregation: Aggregation = "fidelity"


class Policy(Message, frozen=True, kw_only=True):
    """Every setting that the coordinators and the banks must agree on."""

    model: ModelSpec
    training: TrainingSpec = TrainingSpec()
    rounds: RoundPolicy = RoundPolicy()
    weighting: WeightingPolicy = WeightingPolicy()

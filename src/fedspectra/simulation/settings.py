"""The settings of a simulation."""

import math
from dataclasses import dataclass

from fedspectra.protocol.errors import InputError
from fedspectra.protocol.policy import Aggregation

CONVERGENCE_ROUND_COUNT = 40


@dataclass(frozen=True, kw_only=True)
class SimulationSettings:
    """How `run_simulation` trains. None selects a value that suits the dataset and the machine."""

    rounds_per_snapshot: int | None = None
    round_count: int | None = None
    """Rounds in total, instead of `rounds_per_snapshot`."""
    aggregation: Aggregation = "fidelity"
    repair: bool = True
    seed: int = 0
    clients_per_process: int | None = None
    straggler_share: float = 0.0
    """Share of the banks, rounded up, that take `straggler_slowdown` times as long for a round."""
    straggler_slowdown: float = 10.0
    round_interval: float = 0.0
    window_days: float | None = None
    """The age at which a stream's part files expire. None keeps them all."""
    kill_coordinator_in_round: int | None = None

    def __post_init__(self) -> None:
        minimums = {
            "rounds_per_snapshot": 1,
            "round_count": 1,
            "seed": 0,
            "clients_per_process": 1,
            "straggler_slowdown": 1,
            "round_interval": 0,
            "window_days": 1,
        }
        for name, minimum in minimums.items():
            value = getattr(self, name)
            if value is not None and not minimum <= value < math.inf:
                raise InputError(f"{name} is {value}; it must be at least {minimum}.")
        if not 0 <= self.straggler_share <= 1:
            raise InputError(f"straggler_share is {self.straggler_share}; it must be from 0 to 1.")

    def count_rounds(self, snapshot_count: int, *, has_appends: bool) -> int:
        """Return the number of rounds that the snapshots are spread over."""
        default = 1 if has_appends else math.ceil(CONVERGENCE_ROUND_COUNT / snapshot_count)
        return self.round_count or snapshot_count * (self.rounds_per_snapshot or default)

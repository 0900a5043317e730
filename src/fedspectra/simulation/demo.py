"""The demo's consortium and simulation settings."""

from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings
from fedspectra.simulation.settings import SimulationSettings

_SNAPSHOT_COUNT = 4


def plan_demo(round_count: int, seed: int) -> tuple[GenerationSettings, SimulationSettings]:
    """Return the settings for 24 banks, three of which have a fault of a different kind each."""
    simulation = SimulationSettings(
        round_count=round_count, seed=seed, kill_coordinator_in_round=round_count // 3 + 1
    )
    generation = GenerationSettings(
        bank_count=24,
        snapshot_count=min(_SNAPSHOT_COUNT, round_count),
        faults=FaultSettings(
            corrupted_share=3 / 24,
            modes=("replayed_batch", "uniform_phantom", "random_drop"),
            rates=(0.2, 0.3),
            timings=("from_start", "later"),
        ),
        seed=seed,
    )
    return generation, simulation

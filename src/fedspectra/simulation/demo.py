"""The demo's consortium and simulation settings."""

from dataclasses import replace

from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings
from fedspectra.simulation.generation.settings import ROUTING_COLUMNS, STREAM_DEFAULTS
from fedspectra.simulation.settings import SimulationSettings


def plan_demo(round_count: int, seed: int) -> tuple[GenerationSettings, SimulationSettings]:
    """Return the settings for 12 banks that deliver one part file per round.

    Two of them start to duplicate or invent rows. The third has always lost a tenth of its rows and
    has no sequential ids, so only the other banks' row counts reveal it.
    """
    simulation = SimulationSettings(
        round_count=round_count, seed=seed, kill_coordinator_in_round=round_count // 3 + 1
    )
    generation = replace(
        STREAM_DEFAULTS,
        bank_count=12,
        min_account_count=20_000,
        size_ratio=5,
        snapshot_count=round_count,
        columns=("amount", "timestamp", *ROUTING_COLUMNS),
        messiness=0.1,
        faults=FaultSettings(
            corrupted_share=3 / 12,
            modes=("uniform_phantom", "duplicate_jittered", "random_drop"),
            rates=(0.5, 0.2, 0.1),
            timings=("later", "later", "from_start"),
            corrupt_largest=True,
            is_shuffled=False,
        ),
        seed=seed,
    )
    return generation, simulation

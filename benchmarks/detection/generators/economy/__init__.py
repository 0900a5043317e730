"""An agent-based payment generator that shares no code with `fedspectra.simulation`.

The detector is tuned on it. The model and the repair are not, so their benchmarks report on it.

    for plan in plan_consortium(Settings(bank_count=400, seed=1)):
        for snapshot in generate_snapshots(plan):
            ...
"""

from benchmarks.detection.generators.economy.faults import FAULT_CATEGORIES
from benchmarks.detection.generators.economy.plan import (
    TIMINGS,
    BankPlan,
    Settings,
    plan_consortium,
)
from benchmarks.detection.generators.economy.snapshots import Snapshot, generate_snapshots

__all__ = [
    "FAULT_CATEGORIES",
    "TIMINGS",
    "BankPlan",
    "Settings",
    "Snapshot",
    "generate_snapshots",
    "plan_consortium",
]

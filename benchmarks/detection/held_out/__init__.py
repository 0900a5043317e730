"""An agent-based payment generator that no part of fedspectra is tuned on.

It shares no code with `fedspectra.simulation` and was written without reading the detector.
Change it only to fix a bug; otherwise the figures reported on it are no longer held out.

    for plan in plan_consortium(Settings(bank_count=400, seed=1)):
        for snapshot in generate_snapshots(plan):
            ...
"""

from benchmarks.detection.held_out.dataset import write_dataset
from benchmarks.detection.held_out.faults import FAULT_CATEGORIES
from benchmarks.detection.held_out.plan import TIMINGS, BankPlan, Settings, plan_consortium
from benchmarks.detection.held_out.snapshots import Snapshot, generate_snapshots

__all__ = [
    "FAULT_CATEGORIES",
    "TIMINGS",
    "BankPlan",
    "Settings",
    "Snapshot",
    "generate_snapshots",
    "plan_consortium",
    "write_dataset",
]

"""A held-out generator of bank histories, written without knowledge of the detector.

Do not tune the detector on it. Its mechanisms are in journal/held-out-generator.md.
"""

from dataclasses import dataclass, replace

import polars as pl

from .consortium import MODES, draw_calendar
from .export import Exporter
from .faults import FaultInjector, plan_fault
from .ledger import build_ledger
from .profiles import draw_profile
from .sampling import create_rng

__all__ = ["MODES", "Bank", "Snapshot", "generate_bank"]


@dataclass(frozen=True)
class Snapshot:
    """One delivery. `fault_rate` is max(added rows, lost rows) / clean rows of this delivery."""

    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Bank:
    """One bank's snapshots without and with one fault. `kinds` lists the correct diagnoses."""

    healthy: list[Snapshot]
    faulty: list[Snapshot]
    fault: str
    kinds: tuple[str, ...]
    timing: str


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    """Generate bank `bank_index` of consortium `seed`, deterministically and independently."""
    if mode not in MODES:
        raise ValueError(f"mode must be one of {MODES}, got {mode!r}")
    if snapshot_count < 2:
        raise ValueError(f"snapshot_count must be at least 2, got {snapshot_count}")
    calendar = draw_calendar(seed, mode, snapshot_count)
    rng = create_rng("bank", seed, bank_index)
    ledger = build_ledger(rng, draw_profile(rng), calendar)
    exporter = Exporter(rng, ledger.parties)
    plan = plan_fault(seed, bank_index, mode, snapshot_count)
    injector = FaultInjector(rng, plan.fault, ledger.parties, calendar)

    healthy, faulty = [], []
    for index, rate in enumerate(plan.rates):
        rows = ledger.select_rows(calendar, index)
        snapshot = Snapshot(
            accounts=exporter.export_accounts(index),
            transfers=exporter.export_transfers(rows),
            is_append=calendar.is_append(index),
            fault_rate=0.0,
            event=ledger.events.get(index) or calendar.get_event(index),
        )
        healthy.append(snapshot)
        if rate > 0 and rows.height > 0:
            corrupted_rows, faulty_row_count = injector.inject_fault(rows, rate, index)
            snapshot = replace(
                snapshot,
                transfers=exporter.export_transfers(corrupted_rows),
                fault_rate=faulty_row_count / rows.height,
            )
        faulty.append(snapshot)
    return Bank(healthy, faulty, plan.fault, injector.kinds, plan.timing)

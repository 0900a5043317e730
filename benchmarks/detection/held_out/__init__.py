"""A generator of banks that shares no code with the detector and must never be tuned on."""

from dataclasses import dataclass, replace

import numpy as np
import polars as pl

from .faults import KINDS_BY_DEFECT, FaultInjector, plan_fault
from .ledger import build_ledger
from .population import Population, build_population
from .schedule import MODES, PAYROLL_DURATION, Schedule, build_schedule
from .tables import TableExporter

__all__ = ["Bank", "Snapshot", "generate_bank"]


@dataclass(frozen=True)
class Snapshot:
    """`fault_rate` is added or lost rows over clean rows; a replaced row counts once."""

    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Bank:
    """The same bank's snapshots without and with one fault. `kinds` are the correct diagnoses."""

    healthy: list[Snapshot]
    faulty: list[Snapshot]
    fault: str
    kinds: tuple[str, ...]
    timing: str


def get_event_name(population: Population, schedule: Schedule, index: int) -> str | None:
    if index == 0:
        return None
    previous_end, end = schedule.ends[index - 1 : index + 1]
    duration = 2 if population.event in ("growth", "fraud_wave") else 1
    if population.event and 0 <= index - population.event_index < duration:
        return population.event
    has_payroll = (schedule.paydays < end) & (schedule.paydays + PAYROLL_DURATION > previous_end)
    return "payday" if has_payroll.any() else None


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    """Generate one bank of consortium `seed`; `mode` is "sliding", "disjoint" or "append"."""
    if mode not in MODES:
        raise ValueError(f"mode is {mode!r}; expected one of {MODES}")
    if snapshot_count < 1:
        raise ValueError(f"snapshot_count is {snapshot_count}; expected at least 1")
    schedule = build_schedule(seed, mode, snapshot_count)
    rng = np.random.default_rng([seed, 1, bank_index])
    population = build_population(rng, schedule)
    ledger, mule_times = build_ledger(rng, population, schedule)
    exporter = TableExporter(rng, population, schedule, ledger, mule_times)
    fault = plan_fault(seed, bank_index, schedule.is_append_mode, snapshot_count)
    injector = FaultInjector(fault, population, ledger)

    # After a merger, a full window may or may not include the acquired accounts' earlier rows.
    migrates_history = rng.random() < 0.5
    visible_from = np.minimum(population.joined[ledger["src"]], population.joined[ledger["dst"]])
    times = ledger["time"].copy()
    healthy, faulty = [], []
    for index, (start, end) in enumerate(zip(schedule.starts, schedule.ends, strict=True)):
        interval = slice(*times.searchsorted([start, end]))
        is_visible = visible_from[interval] < (end if migrates_history else times[interval])
        rows = ledger[interval].compress(is_visible)
        snapshot = Snapshot(
            accounts=exporter.export_accounts(rng, end),
            transfers=exporter.export_transfers(rows),
            is_append=schedule.is_append_mode and index > 0,
            fault_rate=0.0,
            event=get_event_name(population, schedule, index),
        )
        healthy.append(snapshot)
        if fault.rates[index] > 0 and len(rows) > 0:
            rows, rate = injector.inject_fault(rows, index, start, end, snapshot.is_append)
            snapshot = replace(snapshot, transfers=exporter.export_transfers(rows), fault_rate=rate)
        faulty.append(snapshot)
    kinds = tuple(KINDS_BY_DEFECT[defect] for defect in fault.defects)
    return Bank(healthy, faulty, fault.name, kinds, fault.timing)

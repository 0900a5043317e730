"""A generator of bank histories, written independently of the detector. Do not fit on it."""

from dataclasses import dataclass, replace

import numpy as np
import polars as pl

from .export import build_export, format_transfers
from .faults import Damage, apply_damage, choose_fault, corrupt_load
from .ledger import build_ledger, select_rows
from .population import build_population, get_account_mask, get_event
from .schedule import build_schedule

__all__ = ["Bank", "Snapshot", "generate_bank"]


@dataclass(frozen=True)
class Snapshot:
    """`fault_rate` is added or lost rows over the clean rows that the snapshot should deliver."""

    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Bank:
    """One bank's snapshots without and with one fault; `kinds` lists the correct diagnoses."""

    healthy: list[Snapshot]
    faulty: list[Snapshot]
    fault: str
    kinds: tuple[str, ...]
    timing: str


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    """Generate one bank deterministically. `mode` is "sliding", "disjoint" or "append"."""
    schedule = build_schedule(seed, mode, snapshot_count)
    rng = np.random.default_rng([seed, 2, bank_index])
    population = build_population(rng, schedule)
    export = build_export(rng, population)
    ledger = build_ledger(rng, schedule, population)
    fault = choose_fault(rng, seed, bank_index, schedule)

    healthy, faulty = [], []
    damages: list[Damage] = []
    loaded = np.empty(0, dtype=np.int64)
    next_serial = ledger["serial"][-1] + 1
    for index, rate in enumerate(fault.rates):
        rows = select_rows(ledger, schedule, population, index)
        account_mask = get_account_mask(population, schedule.ends[index])
        snapshot = Snapshot(
            accounts=export.accounts.filter(account_mask).sort("account_id"),
            transfers=format_transfers(export, rows),
            is_append=mode == "append" and index > 0,
            fault_rate=0.0,
            event=get_event(population, schedule, index),
        )
        healthy.append(snapshot)
        if rate > 0:
            # An incremental job loads only new rows, and earlier damage stays in the window.
            load = rows.filter(~np.isin(rows["index"].to_numpy(), loaded))
            accounts = np.flatnonzero(account_mask)
            damage = corrupt_load(rng, fault, rate, load, population, accounts, next_serial)
            next_serial += damage.added.height
            damages = [*damages, damage] if fault.is_incremental else [damage]
            delivered, fault_rate = apply_damage(fault, rows, damages)
            if fault_rate > 0:
                transfers = format_transfers(export, delivered)
                snapshot = replace(snapshot, transfers=transfers, fault_rate=fault_rate)
        faulty.append(snapshot)
        if fault.is_incremental:
            loaded = rows["index"].to_numpy()
    return Bank(healthy, faulty, fault.name, fault.kinds, fault.timing)

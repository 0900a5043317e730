"""The shared ledger, and each bank's exports of it."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import Bank, format_bank_id
from fedspectra.simulation.export import IngestJob
from fedspectra.simulation.fault_schedule import schedule_faults
from fedspectra.simulation.generation.fraud import FraudModel
from fedspectra.simulation.generation.payments import create_payments
from fedspectra.simulation.generation.population import Population, create_population
from fedspectra.simulation.generation.profiles import BankProfile, draw_profiles
from fedspectra.simulation.generation.settings import (
    DAY_SECONDS,
    WINDOW_SECONDS,
    GenerationSettings,
)
from fedspectra.simulation.injection import Fault

_MAX_ACCOUNT_WINDOWS = 50_000_000
_EPOCH = 1_767_571_200
"""Monday 2026-01-05 00:00 UTC, the start of the first window."""


def generate_consortium(settings: GenerationSettings) -> Iterator[Bank]:
    """Yield each bank with canonical frames.

    The clean data does not depend on `settings.faults`, so runs with and without faults compare.
    """
    rng, fault_rng = np.random.default_rng(settings.seed).spawn(2)
    profiles = draw_profiles(settings, rng)
    _check_size(profiles, settings)
    population = create_population(profiles, settings, rng)
    has_payday = settings.payday and settings.snapshot_count > 1
    payday_index = int(rng.integers(1, settings.snapshot_count)) if has_payday else None
    ledger = _create_ledger(profiles, population, payday_index, settings, rng)
    account_counts = [profile.business.account_count for profile in profiles]
    schedule = schedule_faults(account_counts, settings.snapshot_count, settings.faults, fault_rng)

    source_banks = population.bank_indices[ledger["src"].to_numpy()]
    destination_banks = population.bank_indices[ledger["dst"].to_numpy()]
    destination_banks[source_banks == destination_banks] = -1
    outgoing = _group_rows(source_banks, settings.bank_count)
    incoming = _group_rows(destination_banks, settings.bank_count)
    exporter = _Exporter(population, payday_index, settings)

    def export_bank(index: int, bank_rng: np.random.Generator) -> Bank:
        rows = ledger[np.concatenate([outgoing[index], incoming[index]])]
        return exporter.export_bank(index, profiles[index], rows, schedule[index], bank_rng)

    bank_rngs = rng.spawn(settings.bank_count)
    thread_count = pl.thread_pool_size()
    with ThreadPoolExecutor(thread_count) as executor:
        # Bounded batches, so that a slow consumer does not accumulate every bank in memory.
        for start in range(0, settings.bank_count, 2 * thread_count):
            batch = range(start, min(start + 2 * thread_count, settings.bank_count))
            yield from executor.map(export_bank, batch, bank_rngs[start:])


def _check_size(profiles: Sequence[BankProfile], settings: GenerationSettings) -> None:
    account_count = sum(profile.business.account_count for profile in profiles)
    window_count = settings.duration / WINDOW_SECONDS
    if account_count * window_count > _MAX_ACCOUNT_WINDOWS:
        raise InputError(
            f"{account_count:,} accounts over {window_count:g} windows exceed the in-memory limit "
            f"of {_MAX_ACCOUNT_WINDOWS:,} account-windows. Lower --banks, --min-accounts, "
            "--size-ratio or --snapshots."
        )


def _group_rows(bank_indices: np.ndarray, bank_count: int) -> list[np.ndarray]:
    """Return the row indices of each bank. Rows with the bank index -1 are in no group."""
    counts = np.bincount(bank_indices + 1, minlength=bank_count + 1)
    return np.split(np.argsort(bank_indices, kind="stable"), np.cumsum(counts)[:-1])[1:]


def _create_ledger(
    profiles: Sequence[BankProfile],
    population: Population,
    payday_index: int | None,
    settings: GenerationSettings,
    rng: np.random.Generator,
) -> pl.DataFrame:
    payday = None
    if payday_index is not None:
        start = settings.end_times[payday_index - 1]
        payday = (start, min(start + DAY_SECONDS, settings.end_times[payday_index]))

    def remove_impossible_rows(rows: pl.DataFrame) -> pl.DataFrame:
        src, dst, times = (rows[name].to_numpy() for name in ("src", "dst", "time"))
        opened = np.maximum(population.opening_times[src], population.opening_times[dst])
        return rows.filter((times >= opened) & (times < settings.duration) & (src != dst))

    def create_business_rows(index: int, business_rng: np.random.Generator) -> pl.DataFrame:
        rows = create_payments(population, index, payday, settings, business_rng)
        profile = profiles[population.bank_indices[population.business_offsets[index]]]
        repeated = rows.filter(business_rng.random(rows.height) < profile.identical_row_share)
        return remove_impossible_rows(pl.concat([rows, repeated]))

    business_count = len(population.businesses)
    with ThreadPoolExecutor(pl.thread_pool_size()) as executor:
        frames = list(
            executor.map(create_business_rows, range(business_count), rng.spawn(business_count))
        )
    fraud_model = FraudModel(population, rng)
    frames.append(remove_impossible_rows(fraud_model.create_background(settings.duration)))
    for bank_index, profile in enumerate(profiles):
        if profile.event == "fraud_wave":
            index = profile.event_snapshot_index
            start, end = settings.end_times[index - 1], settings.end_times[index]
            frames.append(remove_impossible_rows(fraud_model.create_wave(bank_index, start, end)))
    return pl.concat(frames).rechunk()


@dataclass(frozen=True)
class _Exporter:
    """Cuts each bank's snapshots from its rows of the ledger."""

    population: Population
    payday_index: int | None
    settings: GenerationSettings

    def export_bank(
        self,
        bank_index: int,
        profile: BankProfile,
        rows: pl.DataFrame,
        faults: Sequence[Fault | None],
        rng: np.random.Generator,
    ) -> Bank:
        population, settings = self.population, self.settings
        rows = rows[np.argsort(rows["time"].to_numpy())]
        times = rows["time"].to_numpy()
        endpoints = np.stack([rows["src"].to_numpy(), rows["dst"].to_numpy()])
        first_snapshot_indices = np.where(
            population.bank_indices[endpoints] == bank_index,
            population.first_snapshot_indices[endpoints],
            settings.snapshot_count,
        ).min(axis=0)
        is_acquired = times < np.append(0, settings.end_times)[first_snapshot_indices]
        transfers = self._format_transfers(rows, is_acquired, profile, rng)
        own = slice(*np.searchsorted(population.bank_indices, [bank_index, bank_index + 1]))
        table = (
            population.table[own]
            .with_columns(first_index=population.first_snapshot_indices[own])
            .sort("account_id")
        )
        job = IngestJob(faults, settings.append, rng)
        snapshots = []
        for index in range(settings.snapshot_count):
            end = settings.end_times[index]
            start = 0 if settings.append else end - WINDOW_SECONDS
            if job.is_append(index):
                start = settings.end_times[index - 1]
            window = slice(*np.searchsorted(times, [start, end]))
            clean = transfers[window].filter(first_snapshot_indices[window] <= index)
            accounts = table.filter(table["first_index"] <= index).drop("first_index")
            event = self._get_event(profile, index)
            snapshots.append(job.export_snapshot(index, accounts, clean, event))
        labels = table.select("account_id", "label", "withheld")
        return Bank(format_bank_id(bank_index), tuple(snapshots), labels)

    def _format_transfers(
        self,
        rows: pl.DataFrame,
        is_acquired: np.ndarray,
        profile: BankProfile,
        rng: np.random.Generator,
    ) -> pl.DataFrame:
        times = rows["time"].to_numpy()
        resolution = DAY_SECONDS if profile.has_date_only_timestamps else 1
        if profile.id_style == "sequence":
            # Rows from before a merger keep the numbers of the acquired bank's own sequence.
            ranks = np.where(is_acquired, 10**9 + is_acquired.cumsum(), (~is_acquired).cumsum())
            ids = rng.integers(10**6, 10**9) + ranks
        elif profile.id_style == "time_ordered":
            ids = np.sort(
                (times * 1000).astype(np.int64) << 22 | rng.integers(2**22, size=len(times))
            )
        else:
            ids = rng.integers(2**62, size=len(times))
        account_ids = self.population.table["account_id"]
        return pl.DataFrame(
            {
                "src": account_ids.gather(rows["src"]),
                "dst": account_ids.gather(rows["dst"]),
                "amount": rows["amount"],
                "timestamp": _EPOCH + np.floor(times / resolution) * resolution,
                "transfer_id": ids,
            }
        ).select("src", "dst", *profile.columns)

    def _get_event(self, profile: BankProfile, index: int) -> str | None:
        is_growing = profile.event == "growth" and index > 0
        if is_growing or (profile.event and index == profile.event_snapshot_index):
            return profile.event
        return "payday" if index == self.payday_index else None

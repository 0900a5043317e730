"""The shared ledger, and each bank's exports of it."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import Bank
from fedspectra.simulation.fault_schedule import schedule_faults
from fedspectra.simulation.generation.exporter import Exporter
from fedspectra.simulation.generation.fraud import FraudModel
from fedspectra.simulation.generation.payments import create_payments
from fedspectra.simulation.generation.population import Population, create_population
from fedspectra.simulation.generation.profiles import BankProfile, draw_profiles
from fedspectra.simulation.generation.records import assign_routing
from fedspectra.simulation.generation.rings import Lifecycles, draw_lifecycles, draw_members
from fedspectra.simulation.generation.settings import (
    DAY_SECONDS,
    WINDOW_SECONDS,
    GenerationSettings,
)

_MAX_ACCOUNT_WINDOWS = 50_000_000
_MIN_EVENT_SECONDS = 2 * 3600


def generate_consortium(settings: GenerationSettings) -> Iterator[Bank]:
    """Yield each bank with canonical frames.

    The clean data does not depend on `settings.faults`, so runs with and without faults compare.
    """
    rng, fault_rng, lifecycle_rng, routing_rng = np.random.default_rng(settings.seed).spawn(4)
    profiles = draw_profiles(settings, rng)
    _check_size(profiles, settings)
    population = create_population(profiles, settings, rng)
    has_payday = settings.payday and settings.snapshot_count > 1
    payday_index = int(rng.integers(1, settings.snapshot_count)) if has_payday else None
    members = draw_members(population, rng)
    lifecycles = draw_lifecycles(population, members, settings, lifecycle_rng)
    fraud_model = FraudModel(population, members, lifecycles, rng)
    ledger = _create_ledger(
        profiles, population, lifecycles, fraud_model, payday_index, settings, rng
    )
    ledger = assign_routing(ledger, settings.messiness, routing_rng)
    account_counts = [profile.business.account_count for profile in profiles]
    schedule = schedule_faults(account_counts, settings.snapshot_count, settings.faults, fault_rng)

    source_banks = population.bank_indices[ledger["src"].to_numpy()]
    destination_banks = population.bank_indices[ledger["dst"].to_numpy()]
    destination_banks[source_banks == destination_banks] = -1
    outgoing = _group_rows(source_banks, settings.bank_count)
    incoming = _group_rows(destination_banks, settings.bank_count)
    exporter = Exporter(population, lifecycles, payday_index, settings)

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
    lifecycles: Lifecycles,
    fraud_model: FraudModel,
    payday_index: int | None,
    settings: GenerationSettings,
    rng: np.random.Generator,
) -> pl.DataFrame:
    event_duration = max(settings.step, _MIN_EVENT_SECONDS)
    payday = None
    if payday_index is not None:
        start = settings.end_times[payday_index - 1]
        payday = (start, start + min(DAY_SECONDS, event_duration))

    def remove_impossible_rows(rows: pl.DataFrame) -> pl.DataFrame:
        src, dst, times = (rows[name].to_numpy() for name in ("src", "dst", "time"))
        opened = np.maximum(population.opening_times[src], population.opening_times[dst])
        closed = np.minimum(lifecycles.closing_times[src], lifecycles.closing_times[dst])
        is_open = (times >= opened) & (times < np.minimum(closed, settings.duration))
        return rows.filter(is_open & (src != dst))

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
    frames.append(remove_impossible_rows(fraud_model.create_background(settings.duration)))
    for bank_index, profile in enumerate(profiles):
        if profile.event == "fraud_wave":
            start = settings.end_times[profile.event_snapshot_index - 1]
            wave = fraud_model.create_wave(bank_index, start, start + event_duration)
            frames.append(remove_impossible_rows(wave))
    return pl.concat(frames).rechunk()

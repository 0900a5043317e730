"""The choice of a bank's fault, and its effect on one load of rows."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .population import Population
from .schedule import HOUR, Schedule

DIAGNOSES = {
    "replayed_batches": ("duplicate",),
    "duplicates_with_new_ids": ("duplicate",),
    "jittered_duplicates": ("duplicate",),
    "uniform_phantoms": ("phantom",),
    "wrong_join": ("phantom",),
    "random_drops": ("drop",),
    "dropped_partitions": ("drop",),
    "dropped_time_windows": ("drop",),
    "truncated_hubs": ("drop",),
    "cancelling_mixture": (),
}
RATES = (0.05, 0.1, 0.2, 0.5)
ADDING_FAULTS = ("replayed_batches", "duplicates_with_new_ids", "uniform_phantoms")
DROPPING_FAULTS = ("random_drops", "dropped_partitions", "dropped_time_windows")


@dataclass(frozen=True)
class Fault:
    """`variant` selects one of two forms of a component; `rates` has one entry per snapshot."""

    name: str
    components: tuple[str, ...]
    kinds: tuple[str, ...]
    timing: str
    rates: np.ndarray
    variant: bool
    is_incremental: bool
    partition_seed: int


@dataclass(frozen=True)
class Damage:
    """`lost` holds ledger indices; an `added` row has the `index` of the row it derives from."""

    lost: np.ndarray
    added: pl.DataFrame


def draw_rates(rng: np.random.Generator, timing: str, rate: float, count: int) -> np.ndarray:
    index = np.arange(count)
    onset = rng.integers(max(1, count // 3), count - 1)
    recovery = rng.integers(onset + 1, count)
    levels = {
        "from_start": np.ones(count),
        "fixed": index < onset,
        "later": index >= onset,
        "recovering": (index >= onset) & (index < recovery),
        "ramp": np.maximum(index - onset + 1, 0) / (count - onset),
        "intermittent": (index >= onset) & ((index - onset) % 2 == 0),
    }
    return rate * levels[timing]


def choose_fault(rng: np.random.Generator, seed: int, bank_index: int, schedule: Schedule) -> Fault:
    # Each block of banks covers every (fault, rate, history) cell once, in a random order.
    shape = (len(DIAGNOSES), len(RATES), 3)
    block, offset = divmod(bank_index, int(np.prod(shape)))
    cell = np.random.default_rng([seed, 1, block]).permutation(np.prod(shape))[offset]
    name_index, rate_index, history_index = np.unravel_index(cell, shape)
    name = list(DIAGNOSES)[name_index]
    if schedule.mode == "append":
        timings = ["later", "later", "ramp"] if history_index else ["from_start"]
    elif history_index:
        timings = ["later", "later", "recovering", "ramp", "intermittent"]
    else:
        timings = ["from_start", "from_start", "fixed"]
    timing = str(rng.choice(timings))
    components = (name,)
    if name == "cancelling_mixture":
        components = (str(rng.choice(ADDING_FAULTS)), str(rng.choice(DROPPING_FAULTS)))
    variant = bool(rng.random() < 0.5)
    kinds = tuple(DIAGNOSES[component][0] for component in components)
    return Fault(
        name=name,
        components=components,
        kinds=("phantom", "drop") if name == "wrong_join" and variant else kinds,
        timing=timing,
        rates=draw_rates(rng, timing, RATES[rate_index], len(schedule.ends)),
        variant=variant,
        is_incremental=schedule.mode == "sliding"
        and timing != "intermittent"
        and rng.random() < 0.5,
        partition_seed=int(rng.integers(2**32)),
    )


def rank_rows(
    rng: np.random.Generator, fault: Fault, name: str, rows: pl.DataFrame, population: Population
) -> np.ndarray:
    """Return a priority for each row; component `name` affects the lowest ones."""
    src, dst = rows["src"].to_numpy(), rows["dst"].to_numpy()
    position = np.arange(rows.height)
    if name == "replayed_batches" or (name == "duplicates_with_new_ids" and fault.variant):
        batch_count = rng.integers(10, 100)
        return rng.permutation(batch_count)[position * batch_count // rows.height]
    if name == "dropped_time_windows":
        outage_count = rng.integers(2, 6) if fault.variant else 1
        return (position + rng.integers(rows.height)) % max(1, rows.height // outage_count)
    if name == "dropped_partitions":
        partition_rng = np.random.default_rng(fault.partition_seed)
        shard = partition_rng.integers(64, size=population.count)
        partition = population.region if fault.variant else shard
        return partition_rng.permutation(64)[partition[np.where(src < population.count, src, dst)]]
    if name == "truncated_hubs":
        degree = np.bincount(np.append(src, dst))
        degree[population.count :] = 0
        hub = np.where(degree[src] >= degree[dst], src, dst)
        rank = pl.DataFrame({"hub": hub}).select(pl.int_range(pl.len()).over("hub")).to_series()
        return -rank.to_numpy() - rng.random(rows.height)
    return rng.random(rows.height)


def corrupt_load(
    rng: np.random.Generator,
    fault: Fault,
    rate: float,
    rows: pl.DataFrame,
    population: Population,
    accounts: np.ndarray,
    first_serial: int,
) -> Damage:
    """Apply `fault` to `rows`; new transfer ids are numbered from `first_serial`."""
    lost, added = np.empty(0, dtype=np.int64), rows.clear()
    # Randomized rounding keeps the expected rate in appends of only a few rows.
    count = int(rate * rows.height / len(fault.components) + rng.random())
    for name in fault.components if count else ():
        priority = rank_rows(rng, fault, name, rows, population)
        chosen = rows[np.argsort(priority, kind="stable")[:count]]
        if DIAGNOSES[name] == ("drop",):
            lost = chosen["index"].to_numpy()
            continue
        renumbered = chosen.with_columns(serial=first_serial + np.arange(count))
        if name == "replayed_batches":
            added = chosen
        elif name == "duplicates_with_new_ids":
            added = renumbered
        elif name == "jittered_duplicates":
            delay = rng.exponential(HOUR / 12 if fault.variant else 5, count)
            added = renumbered.with_columns(time=chosen["time"].to_numpy() + delay)
        elif name == "uniform_phantoms":
            # One variant draws from every known endpoint, the other from the accounts table.
            pool = np.union1d(accounts, rows["dst"].to_numpy()) if fault.variant else accounts
            added = renumbered.with_columns(
                src=rng.choice(accounts, count),
                dst=rng.choice(pool, count),
                amount=rng.choice(rows["amount"].to_numpy(), count),
            )
        else:
            src, dst = chosen["src"].to_numpy(), chosen["dst"].to_numpy().copy()
            # The join is per direction, so every row keeps an endpoint at this bank.
            is_outgoing = np.isin(src, accounts)
            for mask in (is_outgoing, ~is_outgoing):
                dst[mask] = rng.permutation(dst[mask])
            is_changed = dst != chosen["dst"].to_numpy()
            added = (chosen if fault.variant else renumbered).with_columns(dst=dst)
            if fault.variant:
                added = added.filter(is_changed)
                lost = added["index"].to_numpy()
    return Damage(lost, added)


def apply_damage(
    fault: Fault, rows: pl.DataFrame, damages: list[Damage]
) -> tuple[pl.DataFrame, float]:
    """Return the delivered rows and their fault rate. A rewired row counts once."""
    index = rows["index"].to_numpy()
    is_lost = np.isin(index, np.concatenate([damage.lost for damage in damages]))
    added = pl.concat([damage.added for damage in damages])
    added = added.filter(np.isin(added["index"].to_numpy(), index))
    faulty_count = added.height + (0 if fault.name == "wrong_join" else int(is_lost.sum()))
    delivered = pl.concat([rows.filter(~is_lost), added]).sort("time", maintain_order=True)
    return delivered, faulty_count / max(rows.height, 1)

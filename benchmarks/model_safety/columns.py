"""Faults of the feature columns, and healthy months of a table with volatile and periodic ones."""

import tempfile
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.detection import held_out
from benchmarks.detection.generators import economy
from fedspectra.client.feature_monitor import FeatureMonitor
from fedspectra.graph.build import build_graph
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.update import ModelVersion
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium

FAULTS = ("nulls", "swapped", "units", "join", "partial_join")
_VERSION = ModelVersion(1, Policy(model=ModelSpec(feature_names=())), {}, None)


def generate_days(account_count: int, day_count: int, seed: int) -> Iterator[pl.DataFrame]:
    """Yield a daily accounts table with churn, weekends, monthly resets and lagged columns."""
    random = np.random.default_rng(seed)
    size = int(account_count * 1.5)
    opened = np.where(
        np.arange(size) < account_count,
        -random.exponential(2000, size),
        random.uniform(0, 400, size),
    )
    closed = random.exponential(1500, size)
    activity, wealth = random.lognormal(0, 1.2, size), random.lognormal(7, 1.5, size)
    age, segment = random.integers(18, 90, size), random.integers(0, 5, size)
    balance, month_total, year_total = wealth.copy(), np.zeros(size), np.zeros(size)
    months = [30 * activity * random.lognormal(3, 0.8, size) for _ in range(3)]
    risk, last_day, first_day = random.normal(size=size), np.zeros(size), int(random.integers(365))
    for day in range(day_count):
        date = first_day + day
        counts = random.poisson(
            activity * (0.35 if date % 7 > 4 else 1) * (2 if date % 30 == 25 else 1)
        )
        spend = counts * random.lognormal(3, 1, size)
        if date % 30 == 0:
            months, month_total = (
                [
                    month_total if day > 29 else months[0] * random.lognormal(0, 0.8, size),
                    *months[:2],
                ],
                np.zeros(size),
            )
        if date % 90 == 45:  # A new release of the bank's own risk model.
            risk = 0.6 * risk + 0.8 * random.normal(size=size)
        month_total, year_total = month_total + spend, spend + year_total * bool(date % 365)
        balance += wealth * (date % 30 == 25) - spend - wealth / 40
        last_day = np.where(counts > 0, day, last_day)
        yield pl.DataFrame(
            {
                "account_id": np.arange(size),
                "age": age,
                "segment": segment,
                "tenure_days": day - opened,
                "balance": balance,
                "risk": risk,
                "count_1d": counts,
                "mean_amount_1d": np.where(counts > 0, spend / counts.clip(min=1), np.nan),
                "idle_days": day - last_day,
                "month_total": month_total,
                "year_total": year_total,
                **{f"month_{index + 1}": each for index, each in enumerate(months)},
            }
        ).filter((opened <= day) & (opened.clip(min=0) + closed > day))


def _list_tables(generator: str, seed: int) -> Iterator[list[pl.DataFrame]]:
    """Yield each bank's consecutive accounts tables."""
    if generator == "daily":
        for index, size in enumerate((150, 400, 1000, 3000, 10_000) * 2):
            yield [*generate_days(size, 120, 100 * seed + index)]
    elif generator == "held_out":
        for index in range(20):
            bank = held_out.generate_bank(seed, index, ("sliding", "disjoint")[index % 2], 6)
            yield [each.accounts.drop("label") for each in bank.healthy]
    elif generator == "economy":
        settings = economy.Settings(
            seed=seed,
            bank_count=10,
            snapshot_count=6,
            account_count_range=(300, 10_000),
            corrupted_fraction=0,
        )
        for plan in economy.plan_consortium(settings):
            yield [each.accounts.drop("label") for each in economy.generate_snapshots(plan)]
    else:
        options = {
            "bank_count": 10,
            "min_account_count": 300,
            "size_ratio": 30,
            "snapshot_count": 6,
        }
        for bank in generate_consortium(
            GenerationSettings(**options, seed=seed, faults=FaultSettings(corrupted_share=0))
        ):
            yield [
                each.accounts.drop("label", "labelled_at", strict=False) for each in bank.snapshots
            ]


def inject_fault(
    table: pl.DataFrame, fault: str, random: np.random.Generator
) -> tuple[pl.DataFrame, set[str]]:
    """Return `table` with `fault` in random numeric columns, and the names of those."""
    names = [
        each.name
        for each in table.drop("account_id")
        if each.dtype.is_numeric() and each.n_unique() > 2
    ]
    first, second = map(str, random.choice(names, 2, replace=False))
    if fault == "nulls":
        is_kept = pl.Series(random.random(len(table)) < 0.1)
        return table.with_columns(pl.when(is_kept).then(pl.col(first))), {first}
    if fault == "swapped":
        return table.with_columns(pl.col(first).alias(second), pl.col(second).alias(first)), {
            first,
            second,
        }
    if fault == "units":
        return table.with_columns(pl.col(first) * random.choice([0.01, 12, 100, 1000])), {first}
    columns = table.drop("account_id").columns
    if fault == "partial_join":
        columns = random.choice(columns, round(0.7 * len(columns)), replace=False).tolist()
    return table.with_columns(table[columns][random.permutation(len(table))]), {*columns}


def check_tables(tables: Sequence[pl.DataFrame], report: Callable[[int, set[str]], None]) -> None:
    """Give `tables` to a new monitor, and `report` the index and the faulty columns of each."""
    with tempfile.TemporaryDirectory() as directory:
        monitor = FeatureMonitor(Path(directory))
        for index, table in enumerate(tables):
            graph = build_graph(
                table, table.head(2).select(src="account_id", dst=pl.col("account_id").reverse())
            )
            report(
                index,
                {name.split("#")[0] for name in monitor.record_snapshot(graph, _VERSION).messages},
            )


def measure_columns(generator: str, seed: int) -> Counter[str]:
    """Return the healthy tables and the alarms among them, and for each fault the trials, the
    alarms that name only its columns, and those of them that the next healthy table ends."""
    counts: Counter[str] = Counter()
    random = np.random.default_rng(seed)
    for tables in _list_tables(generator, seed):
        results: dict[int, set[str]] = {}
        check_tables(tables, results.__setitem__)
        counts["healthy_tables"] += len(tables) - 1
        counts["false_alarms"] += sum(
            bool(results[i] and not results[i - 1]) for i in range(1, len(tables))
        )
        for fault in FAULTS:
            onset = int(random.integers(1, min(len(tables) - 1, 12)))
            faulty, names = inject_fault(tables[onset], fault, random)
            check_tables([*tables[:onset], faulty, tables[onset + 1]], results.__setitem__)
            is_named = bool(results[onset]) and results[onset] <= names
            counts.update({f"{fault}_trials": 1, f"{fault}_named": is_named})
            counts[f"{fault}_ended"] += is_named and not results[onset + 1]
    return counts

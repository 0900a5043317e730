"""One bank's export conventions: columns, identifiers, timestamp resolution and row order."""

import numpy as np
import polars as pl

from .population import Population
from .rows import hash_integers
from .schedule import DAY, Schedule

CHANNEL_COUNT = 3
COLUMN_PROBABILITIES = {"amount": 0.9, "timestamp": 0.87, "transfer_id": 0.65}


def build_features(
    rng: np.random.Generator, population: Population, is_mule: np.ndarray
) -> pl.DataFrame:
    count = population.own_count
    income, region = population.income[:count], population.region[:count]
    location = rng.normal(size=(population.region.max() + 1, 2))[region]
    is_new = np.isfinite(population.created[:count])
    signals = {
        "income": income,
        "balance": 0.6 * income + population.is_business[:count] - 0.4 * is_mule,
        "tenure": rng.normal(size=count) - 0.7 * is_mule - 2.0 * is_new,
        "login_rate": 0.4 * np.log(population.activity[:count]) + 0.5 * is_mule,
        "risk_score": 0.8 * is_mule - 0.2 * income,
        "location_x": location[:, 0],
        "location_y": location[:, 1],
    }
    noise = rng.uniform(0.4, 1.2)
    columns = {
        name: signal + rng.normal(rng.normal(0, 0.3), noise, count)
        for name, signal in signals.items()
    }
    return pl.DataFrame({**columns, "is_business": population.is_business[:count]}).cast(pl.Float32)


def build_transfer_ids(rng: np.random.Generator, ledger: np.ndarray) -> np.ndarray:
    """Return an id for each row key, the keys of derived rows included."""
    count = len(ledger)
    style = rng.choice(["sequence", "time_ordered", "random"], p=[0.4, 0.25, 0.35])
    if style == "random":
        return rng.integers(2**62, size=2 * count)
    if style == "time_ordered":
        milliseconds = (np.tile(ledger["time"], 2) * 1000).astype(np.int64)
        return milliseconds << 28 | rng.integers(2**28, size=2 * count)
    # Each channel has its own range. Declined payments and other postings leave gaps.
    channels = rng.integers(rng.integers(1, CHANNEL_COUNT + 1), size=count)
    steps = rng.geometric(rng.choice([1, 0.97, 0.8, 0.3]), count)
    ids = np.empty(2 * count, np.int64)
    for channel in range(CHANNEL_COUNT):
        indices = np.flatnonzero(channels == channel)
        ids[indices] = channel * 10**9 + rng.integers(10**8) + steps[indices].cumsum()
    ids[count:] = ids[:count] + 5 * 10**8
    return ids


class TableExporter:
    def __init__(
        self,
        rng: np.random.Generator,
        population: Population,
        schedule: Schedule,
        ledger: np.ndarray,
        mule_times: np.ndarray,
    ) -> None:
        self.population, self.epoch, self.mule_times = population, schedule.epoch, mule_times
        has_endpoints_only = rng.random() < 0.06
        self.columns = [
            name
            for name, probability in COLUMN_PROBABILITIES.items()
            if rng.random() < probability and not has_endpoints_only
        ]
        self.resolution = rng.choice([0.001, 1, 60, DAY], p=[0.25, 0.45, 0.08, 0.22])
        self.row_order = rng.choice(["time", "src", "hash"], p=[0.7, 0.15, 0.15])
        self.has_string_ids = rng.random() < 0.3
        node_numbers = 10**7 + 7 * rng.permutation(len(population.region))
        self.node_ids = self.format_ids(node_numbers, "AC")
        self.transfer_ids = build_transfer_ids(rng, ledger)
        self.features = build_features(rng, population, np.isfinite(mule_times))
        self.is_labelled = rng.random(population.own_count) < rng.uniform(0.3, 1)

    def format_ids(self, numbers: np.ndarray, prefix: str) -> pl.Series:
        ids = pl.Series(numbers)
        return prefix + ids.cast(pl.String) if self.has_string_ids else ids

    def export_accounts(self, rng: np.random.Generator, end: float) -> pl.DataFrame:
        count = self.population.own_count
        labels = pl.Series(np.where(self.is_labelled, self.mule_times < end, -1), dtype=pl.Int16)
        keys = pl.DataFrame(
            {"account_id": self.node_ids[:count], "label": labels.replace(-1, None)}
        )
        balance = self.features["balance"] + pl.Series(0.15 * rng.standard_normal(count, "f4"))
        accounts = keys.hstack(self.features.with_columns(balance=balance))
        return accounts.filter(self.population.joined[:count] < end)

    def export_transfers(self, rows: np.ndarray) -> pl.DataFrame:
        if self.row_order == "src":
            rows = rows.take((rows["src"].astype(np.int64) << 32 | np.arange(len(rows))).argsort())
        elif self.row_order == "hash":
            rows = rows.take(hash_integers(rows["key"], 0).argsort())
        columns = {name: self.node_ids.gather(rows[name].astype("u4")) for name in ("src", "dst")}
        if "amount" in self.columns:
            columns["amount"] = pl.Series(rows["amount"].copy())
        if "timestamp" in self.columns:
            ticks = np.floor(rows["time"] / self.resolution)
            columns["timestamp"] = pl.Series(self.epoch + ticks * self.resolution)
        if "transfer_id" in self.columns:
            columns["transfer_id"] = self.format_ids(self.transfer_ids[rows["key"]], "TX")
        return pl.DataFrame(columns)

"""A bank's export conventions: id formats, optional columns and timestamp resolution."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .population import Population
from .schedule import DAY, FIRST_MONDAY

FEATURES = ("balance", "turnover", "business", "x", "y", "tenure", "risk", "engagement")
ODD_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class Export:
    """`accounts` has a row for every account that the bank ever holds."""

    accounts: pl.DataFrame
    endpoint_ids: pl.Series
    has_amount: bool
    resolution: float | None
    id_format: str | None
    is_sorted_by_source: bool


def build_export(rng: np.random.Generator, population: Population) -> Export:
    ids = pl.Series(10**7 + rng.permutation(population.count + population.external_count))
    if rng.random() < 0.35:
        ids = "AC" + ids.cast(pl.String)
    is_labelled = rng.random(population.count) < rng.uniform(0.2, 0.9)
    label = pl.Series(np.where(is_labelled, population.is_fraud, np.nan), nan_to_null=True)
    accounts = pl.DataFrame(
        {
            "account_id": ids[: population.count],
            "label": label.cast(pl.Int16),
            **dict(zip(FEATURES, population.features, strict=True)),
        }
    )
    has_optional_columns = rng.random() >= 0.1
    resolution = (0.001, 1.0, 60.0, DAY, None)[rng.choice(5, p=[0.25, 0.42, 0.05, 0.2, 0.08])]
    id_format = ("serial", "time", "opaque", None)[rng.choice(4, p=[0.3, 0.15, 0.27, 0.28])]
    return Export(
        accounts=accounts,
        endpoint_ids=ids,
        has_amount=has_optional_columns and rng.random() < 0.92,
        resolution=resolution if has_optional_columns else None,
        id_format=id_format if has_optional_columns else None,
        is_sorted_by_source=rng.random() < 0.25,
    )


def format_transfer_ids(id_format: str, rows: pl.DataFrame) -> pl.Series:
    serial = rows["serial"].to_numpy()
    if id_format == "serial":
        return pl.Series(10**9 + serial)
    # Multiplication by an odd number is a bijection modulo any power of two, so ids stay unique.
    scrambled = serial.astype(np.uint64) * ODD_MULTIPLIER
    if id_format == "time":
        seconds = (rows["time"].to_numpy() - FIRST_MONDAY).astype(np.int64)
        return pl.Series(seconds * 2**30 + (scrambled % 2**30).astype(np.int64))
    return pl.Series(scrambled).cast(pl.String)


def format_transfers(export: Export, rows: pl.DataFrame) -> pl.DataFrame:
    columns = {name: export.endpoint_ids.gather(rows[name]) for name in ("src", "dst")}
    if export.has_amount:
        columns["amount"] = rows["amount"].cast(pl.Float32)
    if export.resolution:
        times = np.floor(rows["time"].to_numpy() / export.resolution) * export.resolution
        columns["timestamp"] = pl.Series(times)
    if export.id_format:
        columns["transfer_id"] = format_transfer_ids(export.id_format, rows)
    transfers = pl.DataFrame(columns)
    return transfers.sort("src", maintain_order=True) if export.is_sorted_by_source else transfers

"""A bank's file conventions: columns, identifier formats, time resolution and row order."""

import numpy as np
import polars as pl

from .consortium import DAY, EPOCH
from .sampling import draw_salt, hash_integers, hash_logistic

# Optional columns that a bank exports, with the probability of each combination.
COLUMN_SETS = {
    ("amount", "timestamp", "transfer_id"): 0.50,
    ("amount", "timestamp"): 0.22,
    ("timestamp", "transfer_id"): 0.04,
    ("amount", "transfer_id"): 0.04,
    ("amount",): 0.06,
    ("timestamp",): 0.04,
    (): 0.10,
}


class Exporter:
    def __init__(self, rng: np.random.Generator, parties: pl.DataFrame) -> None:
        self.columns = list(COLUMN_SETS)[rng.choice(len(COLUMN_SETS), p=list(COLUMN_SETS.values()))]
        self.time_resolution = rng.choice([0.001, 1, 60, DAY], p=[0.2, 0.5, 0.1, 0.2])
        self.has_opaque_transfer_ids = rng.random() < 0.45
        self.has_string_transfer_ids = rng.random() < 0.3
        self.sort_columns = ["src", "posted"] if rng.random() < 0.25 else ["posted"]
        self.salt = draw_salt(rng)
        self.party_ids = pl.Series(10_000_000 + rng.permutation(parties.height))
        if rng.random() < 0.35:
            self.party_ids = "AC" + self.party_ids.cast(pl.String)
        is_labelled = pl.Series(rng.random(parties.height) < rng.uniform(0.3, 1.0))
        self.accounts = (
            parties.with_columns(
                account_id=self.party_ids,
                label=pl.when(is_labelled).then(pl.col("is_mule").cast(pl.Int16)),
            )
            .filter("is_internal")
            .sort("account_id")
        )

    def export_accounts(self, index: int) -> pl.DataFrame:
        """Return every account opened by snapshot `index`. Only the balance varies over time."""
        keys = (np.arange(self.accounts.height) << 16) + index
        return (
            self.accounts.with_columns(pl.col("features").struct.unnest())
            .with_columns(pl.col("log_balance") + 0.1 * hash_logistic(keys, self.salt))
            .filter(pl.col("first_snapshot") <= index)
            .select(
                "account_id",
                "label",
                pl.col(self.accounts["features"].struct.fields).cast(pl.Float32),
            )
        )

    def export_transfers(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Format ledger `rows`. Sorting leaves no trace of a fault in the row order."""
        rows = rows.sort(self.sort_columns, maintain_order=True)
        serials = rows["serial"].to_numpy()
        transfer_ids = pl.lit(
            pl.Series(
                hash_integers(serials, self.salt)
                if self.has_opaque_transfer_ids
                else serials + self.salt % 1_000_000_000
            )
        )
        if self.has_string_transfer_ids:
            transfer_ids = "TX" + transfer_ids.cast(pl.String)
        optional_columns = {
            "amount": pl.col("amount").round(2).clip(0.01).cast(pl.Float32),
            "timestamp": EPOCH + pl.col("time") // self.time_resolution * self.time_resolution,
            "transfer_id": transfer_ids,
        }
        return rows.select(
            src=self.party_ids.gather(rows["src"]),
            dst=self.party_ids.gather(rows["dst"]),
            **{name: optional_columns[name] for name in self.columns},
        )

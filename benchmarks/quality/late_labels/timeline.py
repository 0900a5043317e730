"""A bank's whole history, and what its files hold on a given day."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph

DAY = 86_400
WINDOW_DAYS = 28
_TRUTH_COLUMNS = ("started_at", "labelled_at", "pattern")


@dataclass(frozen=True)
class BankTimeline:
    accounts: pl.DataFrame
    """`account_id`, the features and `_TRUTH_COLUMNS`. Times are infinite if legitimate."""
    transfers: pl.DataFrame
    epoch: float
    """The Unix time of day 0."""

    def build_snapshot(self, day: float, **options: bool) -> Graph:
        """Return the graph of `export_tables`."""
        return build_graph(*self.export_tables(day, **options))

    def export_tables(
        self, day: float, *, is_dated: bool = True, has_legitimate_labels: bool = False
    ) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the accounts with the labels known by `day`, and the 28 days of transfers."""
        now = self.epoch + day * DAY
        is_known = pl.col("labelled_at") <= now
        is_cleared = pl.col("started_at").is_infinite() & (pl.col("account_id").hash() % 10 < 6)
        accounts = self.accounts.select(
            pl.exclude(_TRUTH_COLUMNS),
            label=pl.when(is_known).then(1).when(is_cleared & has_legitimate_labels).then(0),
            **({"labelled_at": pl.when(is_known).then("labelled_at")} if is_dated else {}),
        )
        is_in_window = pl.col("timestamp").is_between(now - WINDOW_DAYS * DAY, now, "left")
        return accounts, self.transfers.filter(is_in_window)

    def get_outcomes(self, day: float) -> np.ndarray:
        """Return by account row: -1 if labelled by `day`, else whether its fraud has begun."""
        now = self.epoch + day * DAY
        is_labelled = self.accounts["labelled_at"].to_numpy() <= now
        return np.where(is_labelled, -1, self.accounts["started_at"].to_numpy() <= now)

    def get_later_labels(self, day: float, delay_days: float) -> np.ndarray:
        """Return by account row: -1 if labelled by `day`, else whether within `delay_days`."""
        days = (self.accounts["labelled_at"].to_numpy() - self.epoch) / DAY
        return np.where(days <= day, -1, days <= day + delay_days)

"""A bank's whole history, and what its files hold on a given day."""

from dataclasses import dataclass, replace

import numpy as np
import polars as pl

from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium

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

    def remove_accounts(self, condition: pl.Expr) -> "BankTimeline":
        """Return the history without the accounts that meet `condition`, and their transfers."""
        ids = self.accounts.filter(condition)["account_id"].implode()
        transfers = self.transfers.remove(pl.col("src").is_in(ids) | pl.col("dst").is_in(ids))
        return replace(self, accounts=self.accounts.remove(condition), transfers=transfers)

    def get_outcomes(self, day: float) -> np.ndarray:
        """Return by account row: -1 if labelled by `day`, else whether its fraud has begun."""
        now = self.epoch + day * DAY
        is_labelled = self.accounts["labelled_at"].to_numpy() <= now
        return np.where(is_labelled, -1, self.accounts["started_at"].to_numpy() <= now)

    def get_later_labels(self, day: float, delay_days: float) -> np.ndarray:
        """Return by account row: -1 if labelled by `day`, else whether within `delay_days`."""
        days = (self.accounts["labelled_at"].to_numpy() - self.epoch) / DAY
        return np.where(days <= day, -1, days <= day + delay_days)


def generate_product_timelines(day_count: int, **options: float) -> list[BankTimeline]:
    """Return the healthy banks of `generate --append`, with `options` of `GenerationSettings`.

    It does not tell when a fraud began, so `get_outcomes` holds only for the last day.
    """
    settings = GenerationSettings(
        append=True,
        snapshot_count=2 + (day_count - WINDOW_DAYS - 1) // 7,
        event_share=0,
        faults=FaultSettings(corrupted_share=0),
        **options,
    )
    timelines = []
    for bank in generate_consortium(settings):
        end = bank.snapshots[-1].due_at
        truth = bank.labels.select(
            "account_id",
            pl.col("labelled_at").fill_null(np.inf),
            started_at=pl.when(label=1).then(end).otherwise(np.inf),
            pattern=pl.col("has_new_pattern").cast(int),
        )
        accounts = bank.snapshots[-1].accounts.drop("label", "labelled_at")
        accounts = accounts.join(truth, "account_id", maintain_order="left")
        transfers = pl.concat(each.transfers for each in bank.snapshots)
        timelines.append(BankTimeline(accounts, transfers, end - day_count * DAY))
    return timelines


def pool_timelines(timelines: list[BankTimeline]) -> list[BankTimeline]:
    """Return one bank that has the uncut graph of `timelines`."""
    accounts = pl.concat(each.accounts for each in timelines)
    is_foreign = ~pl.col("src").is_in(accounts["account_id"].implode())
    transfers = pl.concat(
        each.transfers.filter(
            is_foreign | pl.col("src").is_in(each.accounts["account_id"].implode())
        )
        for each in timelines
    )
    return [BankTimeline(accounts, transfers.sort("timestamp"), timelines[0].epoch)]

"""Cuts a bank's snapshots from its rows of the shared ledger."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
import polars as pl

from fedspectra.simulation.dataset import NON_MEMBER_CODE, Bank, format_bank_id, list_bank_codes
from fedspectra.simulation.export import IngestJob, hide_withheld_labels
from fedspectra.simulation.generation.population import Population
from fedspectra.simulation.generation.profiles import BankProfile
from fedspectra.simulation.generation.records import CHANNELS, record_payments
from fedspectra.simulation.generation.rings import Lifecycles
from fedspectra.simulation.generation.settings import (
    DAY_SECONDS,
    WINDOW_SECONDS,
    GenerationSettings,
)
from fedspectra.simulation.injection import Fault

EPOCH = 1_767_571_200
"""Monday 2026-01-05 00:00 UTC, the start of the first window."""


@dataclass(frozen=True)
class Exporter:
    """What all banks' exports have in common."""

    population: Population
    lifecycles: Lifecycles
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
        """Return the bank whose ledger rows are `rows`, with one of `faults` in each snapshot."""
        population, settings = self.population, self.settings
        rows = record_payments(rows, bank_index, population, settings, *rng.spawn(1))
        times = rows["time"].to_numpy()
        endpoints = np.stack([rows["src"].to_numpy(), rows["dst"].to_numpy()])
        merger_indices = population.merger_indices[endpoints]
        first_snapshot_indices = np.where(
            population.bank_indices[endpoints] == bank_index,
            population.first_snapshot_indices[endpoints],
            settings.snapshot_count,
        ).min(axis=0)
        is_acquired = times < np.append(0, settings.end_times)[first_snapshot_indices]
        transfers = self._format_transfers(rows, is_acquired, profile, rng)
        table = self._select_accounts(bank_index)
        job = IngestJob(faults, settings.append, rng, corrects_rows=settings.step >= DAY_SECONDS)
        snapshots = []
        for index, (accounts, new_labels) in enumerate(self._iter_account_tables(table, profile)):
            end = settings.end_times[index]
            start = 0 if settings.append else end - WINDOW_SECONDS
            if job.is_append(index):
                start = settings.end_times[index - 1]
            window = slice(*np.searchsorted(times, [start, end]))
            clean = _hide_future_members(transfers[window], merger_indices[:, window] > index)
            clean = clean.filter(first_snapshot_indices[window] <= index)
            snapshot = job.export_snapshot(index, accounts, clean)
            event = self._get_event(profile, index)
            snapshots.append(replace(snapshot, labels=new_labels, event=event, due_at=EPOCH + end))
        labels = table.select("account_id", "label", "withheld", "labelled_at", "has_new_pattern")
        return Bank(format_bank_id(bank_index), tuple(snapshots), labels)

    def _select_accounts(self, bank_index: int) -> pl.DataFrame:
        """Return the bank's accounts. A label that comes after the last snapshot is `withheld`."""
        own = slice(*np.searchsorted(self.population.bank_indices, [bank_index, bank_index + 1]))
        table, label_times = self.population.table[own], self.lifecycles.label_times[own]
        is_dated = np.isfinite(label_times)
        return table.with_columns(
            first_index=self.population.first_snapshot_indices[own],
            withheld=np.where(is_dated, label_times >= self.settings.duration, table["withheld"]),
            labelled_at=pl.when(pl.Series(is_dated)).then(pl.Series(EPOCH + label_times)),
            has_new_pattern=self.lifecycles.has_new_pattern[own],
        ).sort("account_id")

    def _iter_account_tables(
        self, table: pl.DataFrame, profile: BankProfile
    ) -> Iterator[tuple[pl.DataFrame, pl.DataFrame | None]]:
        """Yield each snapshot's accounts table and newly known labels.

        A stream exports a new accounts table once a day and at a merger.
        """
        settings = self.settings
        dated = table.drop_nulls("labelled_at").select("account_id", "label", "labelled_at")
        dated = dated.sort("labelled_at", "account_id")
        bounds = np.searchsorted(dated["labelled_at"].to_numpy() - EPOCH, settings.end_times)
        exported_day = None
        for index, end in enumerate(settings.end_times):
            is_merger = self._get_event(profile, index) == "merger"
            if not settings.append or is_merger or end // DAY_SECONDS != exported_day:
                exported_day = end // DAY_SECONDS
                is_pending = (pl.col("labelled_at") >= EPOCH + end).fill_null(pl.col("withheld"))
                accounts = hide_withheld_labels(
                    table.filter(pl.col("first_index") <= index)
                    .with_columns(withheld=is_pending)
                    .drop("first_index", "has_new_pattern")
                    .drop([] if settings.append else ["labelled_at"])
                )
            new_labels = dated[bounds[max(index - 1, 0)] : bounds[index]]
            yield accounts, new_labels if new_labels.height else None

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
        bank_codes = list_bank_codes(self.settings.bank_count)
        columns = {
            "src": pl.lit(account_ids).gather(pl.col("src")),
            "dst": pl.lit(account_ids).gather(pl.col("dst")),
            "amount": pl.col("amount"),
            "timestamp": EPOCH + pl.col("booked_at") // resolution * resolution,
            "transfer_id": pl.lit(pl.Series(ids)),
            "src_bank": pl.lit(bank_codes).gather(pl.col("src_bank")),
            "dst_bank": pl.lit(bank_codes).gather(pl.col("dst_bank")),
            "end_to_end_id": pl.col("end_to_end_id"),
            "channel": pl.lit(CHANNELS).gather(pl.col("channel")),
        }
        return rows.select(columns[name].alias(name) for name in ("src", "dst", *profile.columns))

    def _get_event(self, profile: BankProfile, index: int) -> str | None:
        is_growing = profile.event == "growth" and index > 0
        if is_growing or (profile.event and index == profile.event_snapshot_index):
            return profile.event
        return "payday" if index == self.payday_index else None


def _hide_future_members(transfers: pl.DataFrame, is_unmerged: np.ndarray) -> pl.DataFrame:
    """Give a non-member's code to endpoints where `is_unmerged`, of shape (2, rows), is true."""
    return transfers.with_columns(
        pl.when(pl.Series(mask)).then(pl.lit(NON_MEMBER_CODE)).otherwise(name).alias(name)
        for name, mask in zip(("src_bank", "dst_bank"), is_unmerged, strict=True)
        if name in transfers.columns and mask.any()
    )

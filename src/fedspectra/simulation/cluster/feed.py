"""The files that a simulated bank has at each snapshot."""

import itertools
import math
import tempfile
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import polars as pl
import pyarrow.parquet as pq

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import SnapshotFiles
from fedspectra.tables import BankSource
from fedspectra.tables.order_options import SourceOrder

_BANK_ROLES = ("src_bank", "dst_bank")
_DAY_SECONDS = 86_400


@dataclass(frozen=True)
class Feed:
    """One bank's `snapshots`. With `window_days`, older part files expire as at a real bank."""

    snapshots: list[SnapshotFiles]
    window_days: float | None
    scratch_directory: Path

    @property
    def is_stream(self) -> bool:
        """Whether any snapshot is an append."""
        return any(files.is_append for files in self.snapshots)

    def create_source(self, snapshot_index: int) -> BankSource:
        """Return the latest window up to `snapshot_index`, its appends, and all labels so far."""
        snapshots = self.snapshots[: snapshot_index + 1]
        start = max(index for index, files in enumerate(snapshots) if not files.is_append)
        window, *appends = (files.transfers for files in snapshots[start:])
        parts = [window, *appends]
        if self.window_days and self.is_stream:
            parts = [*self._split_by_day(window), *appends]
            first_day = max(map(_read_last_day, parts)) - self.window_days
            parts = list(itertools.dropwhile(lambda part: _read_last_day(part) < first_day, parts))
        return BankSource(
            accounts=snapshots[-1].accounts,
            transfers=tuple(parts),
            labels=tuple(files.labels for files in snapshots if files.labels) or None,
            control_totals=tuple(filter(None, (each.control_totals for each in snapshots))) or None,
            columns={role: role for role in _BANK_ROLES if _has_bank_columns(window)},
            label_sources={"*": SourceOrder(mode="changes", version="row")},
            is_final=True,
        )

    def _split_by_day(self, window: Path) -> list[Path]:
        """Return daily part files of `window`, which are written on the first call."""
        directory = self.scratch_directory / window.parent.name
        if not directory.exists():
            self.scratch_directory.mkdir(exist_ok=True)
            staging = Path(tempfile.mkdtemp(dir=self.scratch_directory))
            rows, days = pl.read_parquet(window, glob=False), _read_days(window).floor()
            for index, day in enumerate(days.unique().sort()):
                rows.filter(days.eq_missing(day)).write_parquet(staging / f"{index:06d}.parquet")
            staging.rename(directory)
        return sorted(directory.iterdir()) or [window]


@cache
def _has_bank_columns(path: Path) -> bool:
    try:
        return set(_BANK_ROLES) <= set(pq.read_schema(path).names)
    except ValueError as error:
        raise InputError(f"{path}: not a readable Parquet file ({error}).") from error


@cache
def _read_last_day(path: Path) -> float:
    return float(_read_days(path).drop_nulls().to_numpy().max(initial=-math.inf))


def _read_days(path: Path) -> pl.Series:
    """Return each row's time in days from 1970."""
    try:
        times = pl.read_parquet(path, columns=["timestamp"], glob=False).to_series()
        seconds = times.dt.epoch("s") if times.dtype.is_temporal() else times.cast(pl.Float64)
    except pl.exceptions.PolarsError as error:
        raise InputError(
            f'{path}: --window-days needs a column "timestamp" of times or Unix seconds.'
        ) from error
    return seconds / _DAY_SECONDS

"""Splits one real graph into banks."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT
from fedspectra.simulation.communities import SIZE_TOLERANCE, split_by_community
from fedspectra.simulation.dataset import (
    Bank,
    check_setting_ranges,
    format_bank_id,
    list_bank_codes,
)
from fedspectra.simulation.export import IngestJob, hide_withheld_labels
from fedspectra.simulation.fault_schedule import FaultSettings, schedule_faults
from fedspectra.tables.keys import encode_ids

_FIRST_SNAPSHOT_SHARE = 0.6


@dataclass(frozen=True, kw_only=True)
class PartitionSettings:
    """How `Partition` cuts a graph. The fields mean the same as in `GenerationSettings`."""

    bank_count: int = 20
    size_ratio: float = 4.0
    snapshot_count: int = 1
    """The first of several snapshots has the earliest 60% of the rows, and the last has all."""
    append: bool = False
    assignment: Literal["community", "random"] = "community"
    """Louvain communities keep fraud rings inside one bank, which flatters the model."""
    withheld_share: float = 0.4
    faults: FaultSettings = field(default_factory=lambda: FaultSettings(corrupted_share=0))
    seed: int = 0

    def __post_init__(self) -> None:
        check_setting_ranges(self)


class Partition:
    """An assignment of accounts to banks.

    A transfer between two banks is in both banks' tables, with `src_bank` and `dst_bank`.
    """

    def __init__(
        self, accounts: pl.DataFrame, transfers: pl.DataFrame, settings: PartitionSettings
    ) -> None:
        shares = np.geomspace(1, settings.size_ratio, settings.bank_count)
        shares /= shares.sum()
        if int(accounts.height * shares[0]) * (1 - SIZE_TOLERANCE) < MIN_ACCOUNT_COUNT:
            raise InputError(
                f"{accounts.height} accounts are too few for bank_count {settings.bank_count} and "
                f"size_ratio {settings.size_ratio:g}: every bank needs {MIN_ACCOUNT_COUNT}. "
                "Lower --banks or --size-ratio."
            )
        self._settings = settings
        self._rng = np.random.default_rng(settings.seed)
        accounts, self._transfers = _unify_id_types(accounts, transfers)
        ids = accounts["account_id"]
        if (is_duplicate := pl.Series(encode_ids(ids)).is_duplicated()).any():
            raise InputError(
                f"account_id {ids.filter(is_duplicate)[0]!r} occurs more than once in the "
                "accounts table. Remove the duplicate rows."
            )
        withheld = self._rng.random(accounts.height) < settings.withheld_share
        self._accounts = accounts.with_columns(withheld=withheld)
        src, dst = (_find_account_rows(self._transfers[name], ids) for name in ("src", "dst"))
        is_known = (src >= 0) & (dst >= 0)
        shares = self._rng.permutation(shares)
        if settings.assignment == "community":
            self._account_banks = split_by_community(
                src[is_known], dst[is_known], accounts.height, shares, self._rng
            )
        else:
            quantiles = self._rng.permutation(accounts.height) / accounts.height
            self._account_banks = np.searchsorted(shares.cumsum(), quantiles)
        # An unknown endpoint has the row -1, which selects the appended bank index -1.
        self._endpoint_banks = np.append(self._account_banks, -1)[np.stack([src, dst])]
        codes = list_bank_codes(settings.bank_count)
        self._transfers = self._transfers.with_columns(
            src_bank=codes.gather(self._endpoint_banks[0]),
            dst_bank=codes.gather(self._endpoint_banks[1]),
        )
        if self.unassigned_row_count == transfers.height:
            raise InputError(
                "no transfer has an endpoint in the accounts table. "
                "Check that --column maps account_id, src and dst to the same kind of id."
            )

    @property
    def unassigned_row_count(self) -> int:
        """Number of transfers that belong to no bank because both endpoints are unknown."""
        return int((self._endpoint_banks.max(axis=0) < 0).sum())

    @property
    def internal_row_share(self) -> float:
        """Share of the transfers that have both endpoints in one bank."""
        source_banks, destination_banks = self._endpoint_banks
        return float(np.mean((source_banks == destination_banks) & (source_banks >= 0)))

    def export_banks(self) -> Iterator[Bank]:
        """Yield each bank's snapshots."""
        settings = self._settings
        first_indices = self._find_first_snapshots()
        account_counts = np.bincount(self._account_banks).tolist()
        schedule = schedule_faults(
            account_counts, settings.snapshot_count, settings.faults, self._rng
        )
        for bank_index, faults in enumerate(schedule):
            accounts = self._accounts.filter(self._account_banks == bank_index)
            rows = np.flatnonzero((self._endpoint_banks == bank_index).any(axis=0))
            transfers, row_snapshots = self._transfers[rows], first_indices[rows]
            job = IngestJob(faults, settings.append, self._rng)
            visible, snapshots = hide_withheld_labels(accounts), []
            for index in range(settings.snapshot_count):
                selected = (
                    row_snapshots == index if job.is_append(index) else row_snapshots <= index
                )
                snapshots.append(job.export_snapshot(index, visible, transfers.filter(selected)))
            labels = accounts.select("account_id", "label", "withheld")
            yield Bank(format_bank_id(bank_index), tuple(snapshots), labels)

    def _find_first_snapshots(self) -> NDArray[np.int64]:
        """Return the first snapshot of each row: by timestamp if there is one, else at random."""
        times = self._rng.random(self._transfers.height)
        if "timestamp" in self._transfers.columns:
            times = np.nan_to_num(self._transfers["timestamp"].to_numpy())
        shares = np.linspace(_FIRST_SNAPSHOT_SHARE, 1, self._settings.snapshot_count)[:-1]
        return np.searchsorted(np.quantile(times, shares), times)


def _unify_id_types(
    accounts: pl.DataFrame, transfers: pl.DataFrame
) -> tuple[pl.DataFrame, pl.DataFrame]:
    if accounts["account_id"].dtype == transfers["src"].dtype == transfers["dst"].dtype:
        return accounts, transfers
    return accounts.cast({"account_id": pl.String}), transfers.cast(
        {"src": pl.String, "dst": pl.String}
    )


def _find_account_rows(endpoints: pl.Series, account_ids: pl.Series) -> NDArray[np.int64]:
    rows = pl.Series(np.arange(len(account_ids)))
    keys, account_keys = pl.Series(encode_ids(endpoints)), pl.Series(encode_ids(account_ids))
    return keys.replace_strict(account_keys, rows, default=-1, return_dtype=pl.Int64).to_numpy()

"""The on-disk layout of a simulated consortium.

    banks/<bank_id>/<snapshot>/accounts.parquet
    banks/<bank_id>/<snapshot>/transfers.parquet or appended_transfers.parquet
    banks/<bank_id>/<snapshot>/labels.parquet   optional: the newly known labels
    banks/<bank_id>/<snapshot>/control_totals.parquet   optional: the newly published totals
    ground_truth/snapshots.parquet          the fault and benign event of each snapshot
    ground_truth/labels/<bank_id>.parquet   every label, and whether the bank lacked it

A simulation reads `banks/` only.
"""

import hashlib
import math
import os
import shutil
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Any

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.injection import Fault
from fedspectra.system.files import try_lock_file, write_atomically
from fedspectra.system.interrupts import ignore_stop_signals
from fedspectra.tables import TableOptions, iter_account_parts, iter_transfers
from fedspectra.tables.keys import encode_ids

GROUND_TRUTH_FORMAT_VERSION = "1"
NON_MEMBER_CODE = "non-member"
_STAGING_NAME = ".fedspectra-staging"
_SETTING_RANGES = {
    "bank_count": (1, 1000),
    "min_account_count": (50, 10_000_000),
    "size_ratio": (1, 10_000),
    "snapshot_count": (1, 10_000),
    "step_share": (0.0001, 1),
    "messiness": (0, 1),
    "fraud_share": (0, 0.3),
    "withheld_share": (0, 1),
    "event_share": (0, 1),
    "seed": (0, 2**63),
}
_TRUTH_SCHEMA = {
    "bank_id": pl.String,
    "snapshot": pl.Int64,
    "snapshot_name": pl.String,
    "fault_mode": pl.String,
    "fault_rate": pl.Float64,
    "event": pl.String,
    "due_at": pl.Float64,
}


@dataclass(frozen=True)
class Snapshot:
    """One export of a bank's ingest job, in memory."""

    accounts: pl.DataFrame
    """The previous snapshot's object if the job exported no new table."""
    transfers: pl.DataFrame
    """What the job delivered: a full window or, with `is_append`, only the new rows."""
    clean_transfers: pl.DataFrame
    """What a correct job would have delivered."""
    is_append: bool = False
    fault: Fault | None = None
    event: str | None = None
    """The benign event that changes this snapshot, if any."""
    labels: pl.DataFrame | None = None
    """`account_id`, `label` and `labelled_at` of the labels since the previous snapshot."""
    due_at: float | None = None
    """The Unix time of the export, in the data's time."""


@dataclass(frozen=True)
class Bank:
    """A bank's snapshots and ground truth, in memory."""

    bank_id: str
    snapshots: tuple[Snapshot, ...]
    labels: pl.DataFrame
    """`account_id`, the true `label`, and `withheld`: the bank's tables have no label for it."""


@dataclass(frozen=True)
class SnapshotFiles:
    """The files of one snapshot."""

    name: str
    accounts: Path
    transfers: Path
    is_append: bool
    labels: Path | None = None
    control_totals: Path | None = None


def check_setting_ranges(settings: object) -> None:
    """Raise `InputError` if a generation or partition setting is out of range."""
    for name, (minimum, maximum) in _SETTING_RANGES.items():
        value = getattr(settings, name, minimum)
        if not minimum <= value <= maximum:
            raise InputError(f"{name} is {value}; it must be from {minimum} to {maximum}.")


def format_bank_id(bank_index: int) -> str:
    """Return the id of a simulated bank. Ids sort like their indices."""
    return f"bank-{bank_index:03d}"


def list_bank_codes(bank_count: int) -> pl.Series:
    """Return the code of each member by bank index, followed by one non-member's."""
    return pl.Series([*map(format_bank_id, range(bank_count)), NON_MEMBER_CODE])


def count_banks(share: float, bank_count: int) -> int:
    """Return `share` of `bank_count`, rounded up. A float error alone does not add a bank."""
    return math.ceil(round(share * bank_count, 9))


def list_banks(dataset: Path) -> dict[str, list[SnapshotFiles]]:
    """Return each bank's snapshots in order, by bank id."""
    banks_directory = dataset / "banks"
    banks = {path.name: _list_snapshots(path) for path in _list_directories(banks_directory)}
    if not banks:
        raise InputError(
            f"{banks_directory}: no bank directories found. "
            "Create a dataset with `fedspectra generate` or `fedspectra partition`."
        )
    return banks


def list_label_paths(banks: Mapping[str, list[SnapshotFiles]]) -> list[Path]:
    """Return each accounts table and labels table of `banks` once."""
    pairs = ((each.accounts, each.labels) for each in chain.from_iterable(banks.values()))
    return list(dict.fromkeys(filter(None, chain.from_iterable(pairs))))


def hash_tables(banks: Mapping[str, list[SnapshotFiles]]) -> str:
    """Return a digest of the values that an ingest reads, which their encoding does not change."""
    snapshots = [snapshot for snapshots in banks.values() for snapshot in snapshots]
    options = TableOptions(features=())
    # The first accounts table defines the model's features, and `evaluate` reads the last one's.
    feature_paths = {each[index].accounts for each in banks.values() for index in (0, -1)}
    tables = [
        iter_account_parts([path], TableOptions() if path in feature_paths else options)
        for path in list_label_paths(banks)
    ]
    digest = hashlib.sha256()
    for batches in chain(tables, (iter_transfers(each.transfers, options) for each in snapshots)):
        columns: dict[str, Any] = defaultdict(hashlib.sha256)
        for column in chain.from_iterable(batches):
            values = column.to_numpy() if column.dtype.is_float() else encode_ids(column)
            columns[column.name].update(values.tobytes())
        digest.update(b"".join(columns[name].digest() for name in sorted(columns)))
    return digest.hexdigest()


def write_digest(banks: Mapping[str, list[SnapshotFiles]], path: Path) -> None:
    """Write the result of `hash_tables` to `path`."""
    write_atomically(path, hash_tables(banks).encode())


def _list_directories(directory: Path) -> list[Path]:
    return sorted(path for path in directory.glob("[!.]*") if path.is_dir())


def _list_snapshots(bank_directory: Path) -> list[SnapshotFiles]:
    snapshots: list[SnapshotFiles] = []
    for directory in _list_directories(bank_directory):
        accounts = directory / "accounts.parquet"
        window = directory / "transfers.parquet"
        appended = directory / "appended_transfers.parquet"
        is_append = appended.exists()
        if is_append and snapshots and not accounts.exists():
            accounts = snapshots[-1].accounts
        if not accounts.exists():
            raise InputError(f"{accounts}: file not found; a full window needs an accounts table.")
        if window.exists() == is_append:
            raise InputError(
                f"{directory}: expected exactly one of {window.name} and {appended.name}."
            )
        if is_append and not snapshots:
            raise InputError(f"{appended}: a bank's first snapshot must have {window.name}.")
        transfers = appended if is_append else window
        labels = path if (path := directory / "labels.parquet").exists() else None
        totals = path if (path := directory / "control_totals.parquet").exists() else None
        snapshots.append(
            SnapshotFiles(directory.name, accounts, transfers, is_append, labels, totals)
        )
    if not snapshots:
        raise InputError(
            f"{bank_directory}: no snapshot directories found; "
            "expected <snapshot>/accounts.parquet and <snapshot>/transfers.parquet."
        )
    return snapshots


def write_dataset(banks: Iterable[Bank], dataset: Path) -> None:
    """Write `banks` to the new or empty directory `dataset`, completely or not at all.

    What a killed call has left there counts as empty.
    """
    refusal = InputError(f"{dataset}: already exists and is not empty. Choose a new directory.")
    if dataset.exists() and not dataset.is_dir():
        raise refusal
    dataset = dataset.absolute()  # Polars would expand a leading "~".
    dataset.mkdir(parents=True, exist_ok=True)
    staging, descriptor = dataset / _STAGING_NAME, os.open(dataset, os.O_RDONLY)
    try:
        if not try_lock_file(descriptor):
            raise InputError(f"another process writes a dataset to {dataset}.")
        names = {path.name for path in dataset.iterdir()}
        if names == {_STAGING_NAME, "ground_truth"} and (staging / "banks").exists():
            (dataset / "ground_truth").rename(staging / "ground_truth")
        elif names - {_STAGING_NAME}:
            raise refusal
        shutil.rmtree(staging, ignore_errors=True)
        _write_staged(banks, staging)
    finally:
        os.close(descriptor)


def _write_staged(banks: Iterable[Bank], staging: Path) -> None:
    """Write `banks` to the new directory `staging`, and move the result to its parent."""
    try:
        (staging / "ground_truth" / "labels").mkdir(parents=True)
        truth_rows = [row for bank in banks for row in _write_bank(bank, staging)]
        pl.DataFrame(truth_rows, schema=_TRUTH_SCHEMA, orient="row").write_parquet(
            staging / "ground_truth" / "snapshots.parquet",
            metadata={"format_version": GROUND_TRUTH_FORMAT_VERSION},
        )
        with ignore_stop_signals():
            for name in ("ground_truth", "banks"):
                (staging / name).rename(staging.parent / name)
    finally:
        with ignore_stop_signals():
            shutil.rmtree(staging)


def _write_bank(bank: Bank, dataset: Path) -> list[tuple[object, ...]]:
    """Write one bank's files and return its rows of the ground truth table."""
    bank.labels.write_parquet(dataset / "ground_truth" / "labels" / f"{bank.bank_id}.parquet")
    digit_count = max(3, len(str(len(bank.snapshots))))
    rows: list[tuple[object, ...]] = []
    for number, snapshot in enumerate(bank.snapshots, start=1):
        name = str(number).zfill(digit_count)
        directory = dataset / "banks" / bank.bank_id / name
        directory.mkdir(parents=True)
        if not snapshot.is_append or snapshot.accounts is not bank.snapshots[number - 2].accounts:
            snapshot.accounts.write_parquet(directory / "accounts.parquet")
        if snapshot.labels is not None:
            snapshot.labels.write_parquet(directory / "labels.parquet")
        file_name = "appended_transfers.parquet" if snapshot.is_append else "transfers.parquet"
        snapshot.transfers.write_parquet(directory / file_name)
        mode, rate = (snapshot.fault.mode, snapshot.fault.rate) if snapshot.fault else (None, None)
        rows.append((bank.bank_id, number, name, mode, rate, snapshot.event, snapshot.due_at))
    return rows


def has_ground_truth(dataset: Path) -> bool:
    """Return whether `dataset` has the ground truth that `write_dataset` writes."""
    return (dataset / "ground_truth" / "snapshots.parquet").exists()


def read_snapshot_truth(dataset: Path) -> pl.DataFrame:
    """Return a row per bank and snapshot (numbered from 1); `fault_mode` is null if healthy."""
    path = dataset / "ground_truth" / "snapshots.parquet"
    if not has_ground_truth(dataset):
        raise InputError(
            f"{path}: file not found. Only a dataset from `fedspectra generate` or "
            "`fedspectra partition` has ground truth."
        )
    format_version = pl.read_parquet_metadata(path).get("format_version")
    if format_version != GROUND_TRUTH_FORMAT_VERSION:
        raise InputError(
            f"{path}: format_version is {format_version}, expected "
            f"{GROUND_TRUTH_FORMAT_VERSION}. Create the dataset again."
        )
    return pl.read_parquet(
        path, schema=pl.Schema(_TRUTH_SCHEMA), missing_columns="insert", glob=False
    )


def read_labels(dataset: Path, bank_id: str) -> pl.DataFrame:
    """Return the bank's `Bank.labels` table."""
    return pl.read_parquet(dataset / "ground_truth" / "labels" / f"{bank_id}.parquet", glob=False)

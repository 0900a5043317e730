"""Reading of changed part files into the next snapshot."""

from collections.abc import Callable, Iterator
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.builder import (
    MAX_NODE_COUNT,
    MAX_TRANSFER_COUNT,
    SnapshotBuilder,
    check_limit,
)
from fedspectra.graph.capacity import check_free_space, estimate_row_count
from fedspectra.graph.changes import (
    IngestedPart,
    IngestedSource,
    SourceChange,
    TableChange,
    record_part,
)
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.tables import BankSource, iter_account_parts, iter_transfers, read_labels
from fedspectra.graph.tables.parts import check_unchanged

_ACCOUNT_OVERHEAD_BYTES = 20
"""An account's node, node key and two index offsets."""
_TRANSFER_OVERHEAD_BYTES = 16
"""A transfer's two nodes and two index entries."""
_MIN_CHECKED_ROW_COUNT = 1 << 20
"""A smaller ingest fails quickly enough by itself."""


def apply_change(
    builder: SnapshotBuilder, source: BankSource, change: SourceChange, directory: Path
) -> IngestedSource:
    """Apply `change` to `builder`, which writes to `directory`, and return the resulting parts."""
    account_count = estimate_row_count(change.accounts.added)
    transfer_count = estimate_row_count(change.transfers.added)
    if account_count + transfer_count >= _MIN_CHECKED_ROW_COUNT:
        _check_capacity(source, change, account_count, transfer_count, directory)

    def read_accounts(path: Path) -> Iterator[pl.DataFrame]:
        # Every part must have the features of the first one that has rows.
        accounts = builder.accounts
        features = accounts.feature_names if accounts and accounts.nodes.length else source.features
        return iter_account_parts([path], replace(source, features=features))

    if not change.accounts.kept:
        builder.accounts = None
    if not change.labels.kept:
        builder.labels = None
    if builder.transfers is not None:
        builder.expire_transfers(sum(part.row_count for part in change.transfers.expired))
    return IngestedSource(
        change.options,
        _read_table(
            change.accounts,
            read_accounts,
            builder.add_accounts,
            ProgressLog("Reading accounts", account_count),
        ),
        _read_table(
            change.labels,
            lambda path: iter([read_labels(path, source)]),
            lambda batch, _: builder.add_labels(batch),
            ProgressLog("Reading labels", estimate_row_count(change.labels.added)),
        ),
        _read_table(
            change.transfers,
            lambda path: iter_transfers(path, source),
            builder.add_transfers,
            ProgressLog("Reading transfers", transfer_count),
        ),
    )


def _read_table(
    change: TableChange,
    read_batches: Callable[[Path], Iterator[pl.DataFrame]],
    add_batch: Callable[[pl.DataFrame, str], None],
    progress: ProgressLog,
) -> tuple[IngestedPart, ...]:
    parts = list(change.kept)
    for part in change.added:
        row_count = 0
        for batch in read_batches(part.path):
            add_batch(batch, str(part.path))
            row_count += len(batch)
            progress.add_items(len(batch))
        check_unchanged(part)
        parts.append(record_part(part, row_count))
    return tuple(parts)


def _check_capacity(
    source: BankSource,
    change: SourceChange,
    account_count: int,
    transfer_count: int,
    directory: Path,
) -> None:
    byte_count = 0.0
    if change.accounts.added:
        path = change.accounts.added[0].path
        check_limit(str(path), "accounts", account_count, MAX_NODE_COUNT)
        batch = next(iter_account_parts([path], source))
        byte_count += account_count * (_measure_row_bytes(batch) + _ACCOUNT_OVERHEAD_BYTES)
    if change.transfers.added:
        path = change.transfers.added[0].path
        kept_count = sum(part.row_count for part in change.transfers.kept)
        check_limit(str(path), "transfers", kept_count + transfer_count, MAX_TRANSFER_COUNT)
        batch = next(iter_transfers(path, source))
        row_bytes = _measure_row_bytes(batch.drop("src", "dst", "transfer_id", strict=False))
        row_bytes += 8 * ("transfer_id" in batch.columns) + _TRANSFER_OVERHEAD_BYTES
        byte_count += transfer_count * row_bytes
    check_free_space(directory, int(byte_count), "the next snapshot")


def _measure_row_bytes(batch: pl.DataFrame) -> float:
    return batch.estimated_size() / max(len(batch), 1)

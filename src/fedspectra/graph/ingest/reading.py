"""Reading of changed part files into the next snapshot."""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from typing import TypeVar

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.compute import get_thread_count
from fedspectra.graph.ingest.batches import (
    Batch,
    convert_account_batch,
    convert_label_batch,
    convert_transfer_batch,
)
from fedspectra.graph.ingest.builder import (
    MAX_NODE_COUNT,
    MAX_TRANSFER_COUNT,
    SnapshotBuilder,
    check_limit,
)
from fedspectra.graph.ingest.capacity import check_free_space, estimate_row_count
from fedspectra.graph.ingest.changes import (
    IngestedPart,
    IngestedSource,
    SourceChange,
    TableChange,
    record_part,
)
from fedspectra.graph.ingest.progress import ProgressLog
from fedspectra.graph.tables import (
    BankSource,
    Part,
    iter_account_parts,
    iter_transfers,
    read_labels,
)
from fedspectra.graph.tables.parts import check_unchanged

BatchType = TypeVar("BatchType", bound=Batch)

_MAX_READER_COUNT = 4
_READ_AHEAD_VALUE_COUNT = 1 << 22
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

    def read_label_part(path: Path) -> Iterator[pl.DataFrame]:
        yield read_labels(path, source)

    builder.node_table.reserve(account_count)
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
            convert_account_batch,
            builder.add_accounts,
            ProgressLog("Reading accounts", account_count),
        ),
        _read_table(
            change.labels,
            read_label_part,
            convert_label_batch,
            builder.add_labels,
            ProgressLog("Reading labels", estimate_row_count(change.labels.added)),
        ),
        _read_table(
            change.transfers,
            lambda path: iter_transfers(path, source),
            convert_transfer_batch,
            builder.add_transfers,
            ProgressLog("Reading transfers", transfer_count),
        ),
    )


def _read_table(
    change: TableChange,
    read_frames: Callable[[Path], Iterator[pl.DataFrame]],
    convert_frame: Callable[[pl.DataFrame, str], BatchType],
    add_batch: Callable[[BatchType], None],
    progress: ProgressLog,
) -> tuple[IngestedPart, ...]:
    """Add the batches in order, while other threads decode the following ones."""
    parts = list(change.kept)
    waiting = deque(change.added)
    reading: deque[tuple[Part, Iterator[BatchType], Future[list[BatchType]]]] = deque()
    reader_count = min(_MAX_READER_COUNT, get_thread_count())
    with ThreadPoolExecutor(reader_count + 1, "reader") as pool:

        def start_readers(count: int) -> None:
            while waiting and len(reading) < count:
                part = waiting.popleft()
                batches = map(convert_frame, read_frames(part.path), repeat(str(part.path)))
                reading.append((part, batches, pool.submit(_read_ahead, batches)))

        start_readers(1)  # The first batch determines how the other parts are read.
        while reading:
            part, batches, future = reading.popleft()
            row_count = 0
            while group := future.result():
                future = pool.submit(_read_ahead, batches)
                for batch in group:
                    add_batch(batch)
                    start_readers(reader_count)
                    row_count += batch.row_count
                    progress.add_items(batch.row_count)
            check_unchanged(part)
            parts.append(record_part(part, row_count))
    return tuple(parts)


def _read_ahead(batches: Iterator[BatchType]) -> list[BatchType]:
    """Return the next batches, up to a size that bounds the memory of each reader."""
    group: list[BatchType] = []
    for batch in batches:
        group.append(batch)
        if sum(member.value_count for member in group) >= _READ_AHEAD_VALUE_COUNT:
            break
    return group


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

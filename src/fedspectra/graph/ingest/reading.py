"""Reading of changed part files into the next snapshot."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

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
from fedspectra.graph.ingest.page_cache import PageCacheAdvisor
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.storage.arrays import FileStorage
from fedspectra.graph.storage.segments import expire_rows
from fedspectra.graph.tables import BankSource, Part, TableOptions
from fedspectra.graph.tables.chunks import iter_chunks, open_table
from fedspectra.graph.tables.conversion import Converter
from fedspectra.graph.tables.parts import check_unchanged
from fedspectra.graph.tables.read_ahead import ReadAhead
from fedspectra.graph.tables.reader import create_label_options
from fedspectra.graph.tables.rows import Rows
from fedspectra.graph.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES
from fedspectra.protocol.allocator import retain_freed_memory

BatchConverter = Callable[[Rows, str], Batch]

_ACCOUNT_BYTES = 30
"""An account's id, label, node, node key and two index offsets."""
_TRANSFER_BYTES = {"src": 8, "dst": 8, "amount": 4, "timestamp": 8, "transfer_id": 8}
_TRANSFER_BYTES |= {"end_to_end_id": 8, "src_bank": 2, "dst_bank": 2, "channel": 1}
"""By role. An endpoint has a node and an index entry."""
_MIN_CHECKED_ROW_COUNT = 1 << 20
"""A smaller ingest fails quickly enough by itself."""
_LARGE_INPUT_BYTES = 1 << 23
"""A smaller input is read by persistent threads, because thread start-up would dominate."""

_append_pool = ThreadPoolExecutor(3, "append")


def apply_change(
    builder: SnapshotBuilder, source: BankSource, change: SourceChange, storage: FileStorage
) -> IngestedSource:
    """Apply `change` to `builder`, which writes to `storage`, and return the resulting parts."""
    if not change.accounts.kept:
        builder.remove_accounts()
    if not change.labels.kept:
        builder.labels = None
    if builder.transfers is not None:
        expired_count = sum(part.row_count for part in change.transfers.expired)
        builder.transfers = expire_rows(builder.transfers, expired_count)
        del builder.parts[: len(change.transfers.expired)]

    account_options = _fix_features(builder, source, change.accounts.added)
    convert_transfers = partial(convert_transfer_batch, table=builder.node_table)
    tables: list[tuple[TableChange, Sequence[str], TableOptions, BatchConverter]] = [
        (change.accounts, ACCOUNT_ROLES, account_options, convert_account_batch),
        (change.labels, ACCOUNT_ROLES, create_label_options(source), convert_label_batch),
        (change.transfers, TRANSFER_ROLES, source, convert_transfers),
    ]
    streams = [
        _iter_tasks(part, iter_chunks(part, roles, options, Converter.convert_rows), convert)
        for table, roles, options, convert in tables
        for part in table.added
    ]
    pool = storage.pool if change.added_bytes >= _LARGE_INPUT_BYTES else _append_pool
    parts = [part for table, *_ in tables for part in table.added]
    with PageCacheAdvisor(parts) as advisor, ReadAhead(streams, pool) as batches:
        # Numba's runtime then loads while the first files are read, instead of afterwards.
        builder.node_table.find_codes(np.empty(0, np.uint64))
        counts = [estimate_row_count(table.added) for table, *_ in tables]
        account_count, label_count, transfer_count = counts
        if account_count + transfer_count >= _MIN_CHECKED_ROW_COUNT:
            _check_capacity(
                account_options, change, account_count, transfer_count, storage.directory
            )
        builder.node_table.reserve(account_count)
        add_parts = partial(_add_parts, batches, advisor.finish_part)

        def finish_transfer_part(part: Part) -> None:
            advisor.finish_part(part)
            builder.finish_part(str(part.path.absolute()))

        return IngestedSource(
            change.options,
            add_parts(change.accounts, builder.add_accounts, "accounts", account_count),
            add_parts(change.labels, builder.add_labels, "labels", label_count),
            _add_parts(
                batches,
                finish_transfer_part,
                change.transfers,
                builder.add_transfers,
                "transfers",
                transfer_count,
            ),
        )


@contextmanager
def recycle_memory(change: SourceChange) -> Iterator[None]:
    """Reuse the memory of batches. The block must end the storage's threads, which also hold it."""
    with nullcontext() if change.transfers.kept else retain_freed_memory():
        yield
    if change.added_bytes >= _LARGE_INPUT_BYTES:
        pa.default_memory_pool().release_unused()


def _fix_features(
    builder: SnapshotBuilder, source: BankSource, parts: Sequence[Part]
) -> BankSource:
    """Return `source` with the features of the first part that has rows, which all must have."""
    if builder.accounts and builder.accounts.nodes.length:
        return replace(source, features=builder.accounts.feature_names)
    if source.features is None and len(parts) > 1:
        for part in parts:
            if rows := next(iter_chunks(part, ACCOUNT_ROLES, source, Converter.convert_rows))():
                return replace(source, features=rows.feature_names)
    return source


def _iter_tasks(
    part: Part, chunks: Iterator[Callable[[], Rows]], convert: BatchConverter
) -> Iterator[Callable[[], Batch]]:
    def read_batch(chunk: Callable[[], Rows]) -> Batch:
        return convert(chunk(), str(part.path))

    return (partial(read_batch, chunk) for chunk in chunks)


def _add_parts(
    batches: ReadAhead[Batch],
    on_part_read: Callable[[Part], None],
    change: TableChange,
    add_batch: Callable[[Any], None],
    table_name: str,
    estimated_row_count: int,
) -> tuple[IngestedPart, ...]:
    """Add the batches of one table's new parts in order, and return all of its parts."""
    progress = ProgressLog(f"Reading {table_name}", estimated_row_count)
    parts = list(change.kept)
    for part in change.added:
        row_count = 0
        for batch in batches.iter_next_stream():
            add_batch(batch)
            row_count += batch.row_count
            progress.add_items(batch.row_count)
        check_unchanged(part)
        on_part_read(part)
        parts.append(record_part(part, row_count))
    return tuple(parts)


def _check_capacity(
    source: BankSource,
    change: SourceChange,
    account_count: int,
    transfer_count: int,
    directory: Path,
) -> None:
    byte_count = 0
    if change.accounts.added:
        part = change.accounts.added[0]
        check_limit(str(part.path), "accounts", account_count, MAX_NODE_COUNT)
        converter = open_table(part, ACCOUNT_ROLES, source)[1]
        feature_count = len(source.features or converter.columns[len(converter.roles) :])
        byte_count += account_count * (_ACCOUNT_BYTES + 4 * feature_count)
    if change.transfers.added:
        part = change.transfers.added[0]
        kept_count = sum(part.row_count for part in change.transfers.kept)
        check_limit(str(part.path), "transfers", kept_count + transfer_count, MAX_TRANSFER_COUNT)
        roles = open_table(part, TRANSFER_ROLES, source)[1].roles
        byte_count += transfer_count * sum(_TRANSFER_BYTES[role] for role in roles)
    check_free_space(directory, byte_count, "the next snapshot")

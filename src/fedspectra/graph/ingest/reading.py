"""Reading of changed part files into the next snapshot."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace

from fedspectra.graph.ingest.batches import (
    Batch,
    convert_account_batch,
    convert_label_batch,
    convert_transfer_batch,
)
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.ingest.capacity import check_capacity, estimate_row_count
from fedspectra.graph.ingest.changes import (
    TABLE_NAMES,
    IngestedPart,
    IngestedSource,
    SourceChange,
    TableName,
    get_absolute_name,
)
from fedspectra.graph.ingest.endpoints import EndpointChecker
from fedspectra.graph.ingest.page_cache import PageCacheAdvisor
from fedspectra.graph.ingest.plan import IngestPlan, PlanChangedError
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.storage.arrays import FileStorage
from fedspectra.graph.tables import Part
from fedspectra.graph.tables.chunks import Chunk, iter_chunks
from fedspectra.graph.tables.formats import SharedFormats, has_refuted_assumption
from fedspectra.graph.tables.parts import check_unchanged
from fedspectra.graph.tables.read_ahead import ReadAhead
from fedspectra.graph.tables.reader import create_accounts_table, create_label_options
from fedspectra.graph.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES
from fedspectra.graph.tables.table import Table
from fedspectra.protocol.allocator import retain_freed_memory
from fedspectra.protocol.errors import InputError

_LARGE_INPUT_BYTES = 1 << 23
"""A smaller input is read by persistent threads, because thread start-up would dominate."""

_append_pool = ThreadPoolExecutor(3, "append")


class ChangeReader:
    """Applies `change` to `builder`, and records in `plan` the parts that prove invalid."""

    def __init__(self, builder: SnapshotBuilder, plan: IngestPlan, change: SourceChange) -> None:
        self._builder, self._plan, self._change = builder, plan, change
        if not change["accounts"].kept:
            builder.remove_accounts()
        if not change["labels"].kept:
            builder.labels = None
        builder.expire_parts({part.path for part in change["transfers"].expired})
        account_options = source = plan.source
        if builder.accounts and builder.accounts.nodes.length:
            account_options = replace(source, features=builder.accounts.feature_names)
        label_options = create_label_options(source)
        self._tables: dict[TableName, Table] = {
            "accounts": create_accounts_table(plan.parts["accounts"], account_options),
            "labels": Table(plan.parts["labels"], ACCOUNT_ROLES, label_options, may_be_empty=True),
            "transfers": Table(plan.parts["transfers"], TRANSFER_ROLES, source),
        }
        self._converters: dict[TableName, Callable[[pl.DataFrame, str], Batch]] = {
            "accounts": convert_account_batch,
            "labels": convert_label_batch,
            "transfers": partial(convert_transfer_batch, table=builder.node_table),
        }
        self._endpoints = EndpointChecker(builder, source)
        self._is_builder_valid = True

    def read_parts(self, storage: FileStorage) -> IngestedSource:
        """Return the resulting parts, or raise `PlanChangedError`. `storage` is the builder's."""
        added = {table: self._change[table].added for table in TABLE_NAMES}
        streams = [self._iter_tasks(table, part) for table in added for part in added[table]]
        pool = storage.pool if _is_large(self._change) else _append_pool
        parts = [part for table in added for part in added[table]]
        with PageCacheAdvisor(parts) as advisor, ReadAhead(streams, pool) as results:
            # Numba's runtime then loads while the first files are read, instead of afterwards.
            self._builder.node_table.find_codes(np.empty(0, np.uint64))
            counts = {table: estimate_row_count(added[table]) for table in added}
            check_capacity(self._tables, self._change, counts, storage.directory)
            self._builder.node_table.reserve(counts["accounts"])
            tables = [self._read_table(table, counts[table], results, advisor) for table in added]
        return IngestedSource(self._plan.ingested.options, *tables)

    def _iter_tasks(
        self, table: TableName, part: Part
    ) -> Iterator[Callable[[], tuple[Chunk, Batch]]]:
        def read_batch(read_chunk: Callable[[], Chunk]) -> tuple[Chunk, Batch]:
            chunk = read_chunk()
            return chunk, self._converters[table](chunk.frame, part.name)

        return (partial(read_batch, chunk) for chunk in iter_chunks(part, self._tables[table]))

    def _read_table(
        self,
        table: TableName,
        estimated_row_count: int,
        results: ReadAhead[tuple[Chunk, Batch]],
        advisor: PageCacheAdvisor,
    ) -> tuple[IngestedPart, ...]:
        """Add the batches of one table's valid new parts in order, and return all of its parts."""
        change, plan = self._change[table], self._plan
        if not change.added:
            return change.kept
        progress = ProgressLog(f"Reading {table}", estimated_row_count)
        formats = SharedFormats((part.path, part.formats) for part in change.kept)
        replaced_names = {part.path for part in change.expired}
        parts = []
        for part in change.added:
            stream = results.iter_next_stream()
            try:
                parts.append(self._add_part(table, part, stream, formats, progress))
            except InputError as error:
                plan.set_aside(table, part, error)
                # Without this file, the table's stored rows may be kept.
                if get_absolute_name(part) in replaced_names:
                    self._is_builder_valid = False
            finally:
                stream.close()
            advisor.finish_part(part)
        if has_refuted_assumption([p.formats for p in change.kept], [p.formats for p in parts]):
            self._is_builder_valid &= plan.must_reread
            plan.must_reread = True
        if not self._is_builder_valid or plan.find_unusable(table, change):
            raise PlanChangedError
        return (*change.kept, *parts)

    def _add_part(
        self,
        table: TableName,
        part: Part,
        stream: Iterator[tuple[Chunk, Batch]],
        shared_formats: SharedFormats,
        progress: ProgressLog,
    ) -> IngestedPart:
        """Add one part. If it fails before its first batch is added, the builder stays valid."""
        was_valid, row_count, formats = self._is_builder_valid, 0, {}
        for chunk, batch in stream:
            if batch.row_count:
                if table == "transfers" and row_count == 0:
                    self._endpoints.check_transfers(chunk.frame, part.name)
                shared_formats.add_file(part.name, formats := dict(chunk.formats))
            self._is_builder_valid = False
            getattr(self._builder, f"add_{table}")(batch)
            row_count += batch.row_count
            progress.add_items(batch.row_count)
        check_unchanged(part)
        self._is_builder_valid = was_valid
        name = get_absolute_name(part)
        if table == "transfers":
            self._builder.finish_part(name)
        return IngestedPart(name, part.size, part.modified_ns, row_count, part.changed_ns, formats)


@contextmanager
def recycle_memory(change: SourceChange) -> Iterator[None]:
    """Reuse the memory of batches. The block must end the storage's threads, which also hold it."""
    with nullcontext() if change["transfers"].kept else retain_freed_memory():
        yield
    if _is_large(change):
        pa.default_memory_pool().release_unused()


def _is_large(change: SourceChange) -> bool:
    return sum(part.size for table in change.values() for part in table.added) >= _LARGE_INPUT_BYTES

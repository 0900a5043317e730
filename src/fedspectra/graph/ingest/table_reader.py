"""Addition of one table's new part files to the next snapshot."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from functools import cached_property, partial
from itertools import chain, groupby, pairwise

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.ingest.batches import (
    Batch,
    LabelBatch,
    TransferBatch,
    convert_account_batch,
    convert_label_batch,
    convert_transfer_batch,
)
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.ingest.changes import (
    IngestedPart,
    TableChange,
    TableName,
    count_rows,
    is_merged,
)
from fedspectra.graph.ingest.endpoints import EndpointChecker
from fedspectra.graph.ingest.groups import group_parts, read_group
from fedspectra.graph.ingest.plan import IngestPlan, PlanChangedError
from fedspectra.graph.ingest.problems import describe_error
from fedspectra.graph.ingest.stored_rows import StoredRows
from fedspectra.graph.ingest.sub_accounts import SubAccountChecker
from fedspectra.graph.order.advice import ConflictAdvisor
from fedspectra.graph.order.history import RowHistory
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.row_summary import RowSummary
from fedspectra.protocol.errors import InputError
from fedspectra.tables import Part
from fedspectra.tables.chunks import Chunk, iter_chunks
from fedspectra.tables.context import Formats
from fedspectra.tables.formats import ColumnsError, SharedFormats, has_refuted_assumption
from fedspectra.tables.json_file import has_records
from fedspectra.tables.page_cache import PageCacheAdvisor
from fedspectra.tables.read_ahead import ReadAhead
from fedspectra.tables.table import Table

_Result = tuple[Chunk, Batch]


class TableReader:
    """Adds the valid parts of `change` to `builder`, and sets the others aside in `plan`."""

    def __init__(
        self,
        name: TableName,
        table: Table,
        change: TableChange,
        builder: SnapshotBuilder,
        plan: IngestPlan,
        stored: StoredRows | None,
        history: RowHistory | None,
        sub_accounts: SubAccountChecker,
    ) -> None:
        self._name, self._table, self._change = name, table, change
        self._builder, self._plan = builder, plan
        self._stored, self._history = stored, history
        self._groups: list[list[Part]] = []
        for is_copied, run in groupby(change.added, change.copied.__contains__):
            parts = [*run]
            is_grouped = name == "transfers" and not is_copied
            self._groups += group_parts(parts) if is_grouped else ([part] for part in parts)
        stored_parts = (*change.kept, *change.copied.values())
        self._formats = SharedFormats((part.key, part.formats) for part in stored_parts)
        self._endpoints = EndpointChecker(builder, table, sub_accounts.account_formats)
        self._sub_accounts = sub_accounts
        self._delivery_times = {
            (old.key, old.revision): old.delivered_at for old in plan.stored.get_parts(name)
        }
        # A table's log forgets which commits were compactions.
        self._compacted_keys = {old.key for old in plan.stored.get_parts(name) if old.is_compaction}
        self._added: list[IngestedPart] = []
        self._is_builder_valid = True

    def list_streams(self) -> list[Iterator[Callable[[], _Result]]]:
        """Return the tasks whose results `add_parts` takes."""
        read_parts = partial(read_group, table=self._table, nodes=self._builder.node_table)
        return [
            iter([partial(read_parts, group)]) if len(group) > 1 else self._iter_tasks(group[0])
            for group in self._groups
            if group[0] not in self._change.copied
        ]

    def add_parts(
        self, results: ReadAhead[_Result], estimated_row_count: int, advisor: PageCacheAdvisor
    ) -> tuple[IngestedPart, ...]:
        """Add the next streams of `results`, and return all parts, or raise `PlanChangedError`."""
        plan, kept = self._plan, self._change.kept
        if self._change.is_empty:
            return kept
        progress = ProgressLog(f"Reading {self._name}", estimated_row_count)
        for group in self._groups:
            if old := self._change.copied.get(group[0]):
                self._copy_part(old)
                continue
            with closing(results.iter_next_stream()) as stream:
                if len(group) == 1:
                    self._add_part(group[0], stream, progress)
                elif not self._try_add_group(group, stream, progress):
                    for part in group:
                        self._add_part(part, (read() for read in self._iter_tasks(part)), progress)
            for part in group:
                advisor.finish_part(part)
        stored = (*kept, *self._change.copied.values()) if kept else ()
        if has_refuted_assumption([p.formats for p in stored], [p.formats for p in self._added]):
            self._is_builder_valid &= plan.must_reread
            plan.must_reread = True
        if not self._is_builder_valid or plan.find_unusable(self._name, self._change):
            raise PlanChangedError
        if self._history:
            self._order_rows(self._history)
        return (*kept, *self._added)

    @property
    def _is_merged(self) -> bool:
        return is_merged(self._plan.source, self._name)

    def _order_rows(self, history: RowHistory) -> None:
        """Select each id's row, or raise `PlanChangedError` if that needs the whole table."""
        plan, builder, name = self._plan, self._builder, self._name
        assert name != "transfers"
        merged_count = len(self._change.copied) if self._is_merged else 0
        if merged_count and name in plan.unordered_tables:
            return  # The held table has its stored rows, which the history does not describe.
        kept, added = (*self._change.kept, *self._added[:merged_count]), self._added[merged_count:]
        positions = {part.key: history.rules.locate_part(part) for part in plan.parts[name]}
        stored = self._stored.describe_table(name) if self._stored else None
        selection = history.select_rows(kept, added, positions, stored)
        if name == "labels":
            builder.select_labels(selection.rows, selection.removed_keys)
        elif (selection.rows >= count_rows(kept)).all():
            builder.select_accounts(selection.rows - count_rows(kept), selection.removed_keys)
        else:
            plan.unordered_tables.add(name)
            raise PlanChangedError
        messages: tuple[str, ...] = ()
        if len(selection.conflicts):
            advisor = ConflictAdvisor(name, history.rules, selection.parts)
            messages = advisor.describe_conflicts(selection.conflicts, builder.read_account_ids)
        builder.record_order(name, selection.history_id, selection.conflicts, messages)

    def _add_batch(self, batch: Batch, *, is_ordered: bool = True) -> None:
        getattr(self._builder, f"add_{self._name}")(batch)
        if self._history and is_ordered and isinstance(batch, LabelBatch):
            self._history.add_batch(batch)

    def _copy_part(self, part: IngestedPart) -> None:
        """Add the stored rows of `part`, or hold the table if they conflict with the others."""
        assert self._stored is not None
        summaries: list[RowSummary] = []
        try:
            for batch in self._stored.iter_batches(self._name, part.key, is_merged=self._is_merged):
                summaries += getattr(batch, "summaries", [])
                self._add_batch(batch, is_ordered=not self._is_merged)
        except InputError as error:
            if self._name in self._plan.held_tables:
                raise
            if self._is_builder_valid:
                self._plan.hold_table(describe_error(self._name, None, error))
            raise PlanChangedError from error
        if self._name == "transfers":
            self._builder.finish_part(part.key, summaries)
        if (part.key, part.revision) in self._invalid_files:
            part = replace(part, is_refused=True)
        self._added.append(part)

    @cached_property
    def _invalid_files(self) -> set[tuple[str, str]]:
        """The key and revision of each file that is set aside."""
        return {(part.key, part.revision) for part in self._plan.invalid_parts}

    def _iter_tasks(self, part: Part) -> Iterator[Callable[[], _Result]]:
        def read_batch(read_chunk: Callable[[], Chunk]) -> _Result:
            chunk = read_chunk()
            return chunk, self._convert_frame(chunk.frame, part.name)

        return (partial(read_batch, read_chunk) for read_chunk in iter_chunks(part, self._table))

    def _convert_frame(self, frame: pl.DataFrame, origin: str) -> Batch:
        if self._name == "transfers":
            return convert_transfer_batch(frame, origin, self._builder.node_table)
        convert = convert_account_batch if self._name == "accounts" else convert_label_batch
        return convert(frame, origin)

    def _add_part(self, part: Part, stream: Iterable[_Result], progress: ProgressLog) -> None:
        """Add `part` or set it aside. The builder stays valid if it has received no batch of it."""
        summaries: list[RowSummary] = []
        formats: Formats = {}
        is_update = self._is_merged and self._endpoints.has_accounts()
        self._endpoints.start_part()
        try:
            for result, next_result in pairwise(chain(stream, [None])):
                assert result is not None
                chunk, batch = result
                if batch.row_count:
                    self._inspect_ids(chunk, part.name, is_update=is_update)
                if next_result is None:
                    # Before the last batch, so that a part of one chunk leaves the builder valid.
                    self._endpoints.check_spelling(part.name)
                if batch.row_count:
                    if self._name == "transfers" and not formats:
                        self._endpoints.check_transfers(chunk, part.name)
                    self._formats.add_file(part.name, formats := chunk.formats)
                summaries += getattr(batch, "summaries", [RowSummary(batch.row_count)])
                self._add_batch(batch)
                progress.add_items(batch.row_count)
            part.check_unchanged()
        except InputError as error:
            if isinstance(error, ColumnsError) and self._may_gain_columns():
                self._plan.must_reread = True
                raise PlanChangedError from error
            self._plan.set_aside(self._name, part, error)
            # Without a rewritten file, the table's stored rows may be kept.
            name = part.key
            if summaries or any(old.key == name for old in self._change.expired):
                self._is_builder_valid = False
        else:
            self._finish_part(part, summaries, formats)

    def _may_gain_columns(self) -> bool:
        """Return whether kept parts are JSON, and so would now be read with the table's columns."""
        kept_keys = {old.key for old in self._change.kept}
        kept_parts = (part for part in self._table.parts if part.key in kept_keys)
        return not self._plan.must_reread and any(map(has_records, kept_parts))

    def _inspect_ids(self, chunk: Chunk, origin: str, *, is_update: bool) -> None:
        """Check the sub-accounts of `chunk`, and sample its ids for the part's spelling check."""
        if self._name != "accounts" or self._is_merged:
            self._sub_accounts.check_ids(chunk.frame, chunk.formats, origin)
        if self._name == "transfers":
            self._endpoints.sample_endpoints(chunk)
        elif self._name == "labels":
            self._endpoints.sample_labels(chunk)
        elif self._is_merged:
            self._endpoints.sample_new_accounts(chunk)
            if is_update:
                self._endpoints.sample_updates(chunk)

    def _try_add_group(
        self, group: Sequence[Part], stream: Iterator[_Result], progress: ProgressLog
    ) -> bool:
        """Add all of `group`, or return False if its parts must be read one by one."""
        try:
            chunk, batch = next(stream)
            assert isinstance(batch, TransferBatch)
            if self._endpoints.may_refuse(chunk, [rows.row_count for rows in batch.summaries]):
                return False
            self._sub_accounts.check_ids(chunk.frame, chunk.formats, group[0].name)
            self._formats.add_file(group[0].name, chunk.formats)
        except InputError:
            return False
        self._builder.add_transfers(batch)
        progress.add_items(batch.row_count)
        for part, summary in zip(group, batch.summaries, strict=True):
            self._finish_part(part, [summary], chunk.formats)
        return True

    def _finish_part(self, part: Part, summaries: Sequence[RowSummary], formats: Formats) -> None:
        name, row_count = part.key, sum(rows.row_count for rows in summaries)
        if self._name == "transfers":
            self._builder.finish_part(name, summaries)
        elif self._name == "accounts":
            self._sub_accounts.add_account_formats(formats)
        delivered_at = self._delivery_times.get((name, part.revision))
        if delivered_at is None and part.is_compaction:
            delivered_at = max(self._delivery_times.values(), default=None)
        if delivered_at is None:
            delivered_at = min(time.time(), part.read_write_time())
        added = IngestedPart(
            name,
            part.size,
            part.revision,
            row_count,
            dict(formats),
            delivered_at,
            is_compaction=part.is_compaction or name in self._compacted_keys,
        )
        self._added.append(added)

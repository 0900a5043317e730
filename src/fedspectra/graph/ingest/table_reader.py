"""Addition of one table's new part files to the next snapshot."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from functools import partial

import polars as pl

from fedspectra.graph.ingest.batches import (
    Batch,
    TransferBatch,
    convert_account_batch,
    convert_label_batch,
    convert_transfer_batch,
)
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.ingest.changes import IngestedPart, TableChange, TableName, get_absolute_name
from fedspectra.graph.ingest.endpoints import EndpointChecker
from fedspectra.graph.ingest.groups import group_parts, read_group
from fedspectra.graph.ingest.page_cache import PageCacheAdvisor
from fedspectra.graph.ingest.plan import IngestPlan, PlanChangedError
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.row_summary import RowSummary
from fedspectra.protocol.errors import InputError
from fedspectra.tables import Part
from fedspectra.tables.chunks import Chunk, iter_chunks
from fedspectra.tables.context import Formats
from fedspectra.tables.formats import SharedFormats, has_refuted_assumption
from fedspectra.tables.parts import check_unchanged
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
    ) -> None:
        self._name, self._table, self._change = name, table, change
        self._builder, self._plan = builder, plan
        added = change.added
        self._groups = [*group_parts(added)] if name == "transfers" else [[part] for part in added]
        self._formats = SharedFormats((part.path, part.formats) for part in change.kept)
        self._endpoints = EndpointChecker(builder, table)
        self._added: list[IngestedPart] = []
        self._is_builder_valid = True

    def list_streams(self) -> list[Iterator[Callable[[], _Result]]]:
        """Return the tasks whose results `add_parts` takes."""
        read_parts = partial(read_group, table=self._table, nodes=self._builder.node_table)
        return [
            iter([partial(read_parts, group)]) if len(group) > 1 else self._iter_tasks(group[0])
            for group in self._groups
        ]

    def add_parts(
        self, results: ReadAhead[_Result], estimated_row_count: int, advisor: PageCacheAdvisor
    ) -> tuple[IngestedPart, ...]:
        """Add the next streams of `results`, and return all parts, or raise `PlanChangedError`."""
        plan, kept = self._plan, self._change.kept
        if not self._groups:
            return kept
        progress = ProgressLog(f"Reading {self._name}", estimated_row_count)
        for group in self._groups:
            with closing(results.iter_next_stream()) as stream:
                if len(group) == 1:
                    self._add_part(group[0], stream, progress)
                elif not self._try_add_group(group, stream, progress):
                    for part in group:
                        self._add_part(part, (read() for read in self._iter_tasks(part)), progress)
            for part in group:
                advisor.finish_part(part)
        if has_refuted_assumption([p.formats for p in kept], [p.formats for p in self._added]):
            self._is_builder_valid &= plan.must_reread
            plan.must_reread = True
        if not self._is_builder_valid or plan.find_unusable(self._name, self._change):
            raise PlanChangedError
        return (*kept, *self._added)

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
        try:
            for chunk, batch in stream:
                if batch.row_count:
                    if self._name == "transfers" and not formats:
                        self._endpoints.check_transfers(chunk.frame, part.name)
                    self._formats.add_file(part.name, formats := chunk.formats)
                summaries += getattr(batch, "summaries", [RowSummary(batch.row_count)])
                getattr(self._builder, f"add_{self._name}")(batch)
                progress.add_items(batch.row_count)
            check_unchanged(part)
        except InputError as error:
            self._plan.set_aside(self._name, part, error)
            # Without a rewritten file, the table's stored rows may be kept.
            name = get_absolute_name(part)
            if summaries or any(old.path == name for old in self._change.expired):
                self._is_builder_valid = False
        else:
            self._finish_part(part, summaries, formats)

    def _try_add_group(
        self, group: Sequence[Part], stream: Iterator[_Result], progress: ProgressLog
    ) -> bool:
        """Add all of `group`, or return False if its parts must be read one by one."""
        try:
            chunk, batch = next(stream)
            assert isinstance(batch, TransferBatch)
            if self._endpoints.may_refuse(
                chunk.frame, [rows.row_count for rows in batch.summaries]
            ):
                return False
            self._formats.add_file(group[0].name, chunk.formats)
        except InputError:
            return False
        self._builder.add_transfers(batch)
        progress.add_items(batch.row_count)
        for part, summary in zip(group, batch.summaries, strict=True):
            self._finish_part(part, [summary], chunk.formats)
        return True

    def _finish_part(self, part: Part, summaries: Sequence[RowSummary], formats: Formats) -> None:
        name, row_count = get_absolute_name(part), sum(rows.row_count for rows in summaries)
        if self._name == "transfers":
            self._builder.finish_part(name, summaries)
        self._added.append(
            IngestedPart(
                name, part.size, part.modified_ns, row_count, part.changed_ns, dict(formats)
            )
        )

"""Orders the rows that one ingest reads of a table, by what earlier ingests have saved.

The history is saved before the snapshot is published. After a kill between the two, their ids
differ, and the table is read again with the same result.
"""

import secrets
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
from msgspec.structs import replace

from fedspectra.arrays import Int64Array, UInt64Array
from fedspectra.graph.ingest.batches import AccountBatch, LabelBatch
from fedspectra.graph.ingest.changes import IngestedPart, count_rows, is_read_alike
from fedspectra.graph.order.entries import (
    INHERITED_ARRIVAL,
    IS_PRESENT,
    add_arrivals,
    collapse_rows,
    create_empty_entries,
    describe_rows,
    find_reloads,
    is_among,
    rehash_entries,
    renew_overwritten_exports,
    select_vanished,
)
from fedspectra.graph.order.files import HistoryFiles, Manifest, SavedPart
from fedspectra.graph.order.migration import StoredTable, contest_inherited_rows, inherit_entries
from fedspectra.graph.order.omissions import number_deliveries
from fedspectra.graph.order.parts import OrderRules, PartOrder, PartPosition
from fedspectra.graph.order.resolution import resolve_entries
from fedspectra.graph.storage.layout import READER_VERSION

_ABSENT_ID_SECONDS = 3600
"""How long the values of an id that no part has are remembered. It may have been erased."""
_PART_SCHEMA: dict[str, pl.DataType | type[pl.DataType]] = {
    "priority": pl.Int64,
    "mode": pl.String,
    "column": pl.String,
    "series": pl.String,
    "rank": pl.String,
    "is_declared": pl.Boolean,
    "is_upper_bound": pl.Boolean,
    "is_counter": pl.Boolean,
    "may_follow_restart": pl.Boolean,
    "family": pl.String,
    "readings": pl.List(pl.String),
    "suffix": pl.String,
    "part": pl.UInt32,
    "first_arrival": pl.UInt32,
    "is_rewrite": pl.Boolean,
    "id_count": pl.Int64,
    "part_arrival": pl.UInt32,
}


class Selection(NamedTuple):
    """How the next snapshot's table differs from the rows that were appended to it."""

    history_id: str
    rows: Int64Array
    """The newly selected rows, counted through all parts, in ascending order."""
    removed_keys: UInt64Array
    """The ids that have rows, but that a snapshot omits or a row deletes."""
    conflicts: pl.DataFrame
    """All of the table's, with `CONFLICT_SCHEMA`."""
    parts: Sequence[SavedPart]


class RowHistory:
    """The history of `table` in `directory`, for one ingest under `rules` and input `options`."""

    def __init__(self, directory: Path, table: str, rules: OrderRules, options: str) -> None:
        self.rules, self._table, self._options = rules, table, options
        self._files = HistoryFiles(directory, table)
        self._batches: list[pl.DataFrame] = []
        self._feature_names: Sequence[str] = ()
        self._unsaved: tuple[Manifest, pl.DataFrame, pl.DataFrame] | None = None

    def is_current(self, history_id: str) -> bool:
        """Return whether the stored table with `history_id` has what `rules` select."""
        saved = self._files.manifest
        return (saved.history_id, saved.rules) == (history_id, self.rules)

    def list_newest_parts(self) -> set[str]:
        """Return the keys of the saved parts with the latest arrival and, of those, version."""
        parts = self._files.manifest.parts
        orders = self.rules.order_parts([part.position for part in parts])
        ranks = {p.key: (p.arrival, order.version) for p, order in zip(parts, orders, strict=True)}
        latest = max(ranks.values(), default=None)
        return {key for key, rank in ranks.items() if rank == latest}

    def add_batch(self, batch: LabelBatch) -> None:
        """Record the next rows that are read."""
        self._batches.append(describe_rows(batch))
        if isinstance(batch, AccountBatch):
            self._feature_names = batch.feature_names

    def select_rows(
        self,
        kept: Sequence[IngestedPart],
        added: Sequence[IngestedPart],
        positions: Mapping[str, PartPosition],
        stored: StoredTable | None,
    ) -> Selection:
        """Resolve the ids that the recorded rows can affect.

        Args:
            kept: All parts of the saved history, which must be current, or else none.
            added: The parts of the recorded rows, which follow `kept`.
            positions: Those of the listed parts, by key.
            stored: The latest snapshot's table, which starts a missing history.
        """
        saved = self._files.manifest
        kept_parts = saved.parts if kept else ()
        counts = [part.row_count for part in added if part.size]
        arrival = max(saved.arrival, INHERITED_ARRIVAL) + 1
        added_parts = self._number_parts([p for p in added if p.size], positions, kept, arrival)
        rows = self._take_rows(added_parts, counts)
        earlier, entries = self._track_rows(rows, added_parts, arrival, kept, stored)
        del rows
        added_parts = self._mark_reloads(added_parts, entries, earlier, arrival, kept)
        parts = (*kept_parts, *_summarize_parts(added_parts, entries))
        orders = self.rules.order_parts([part.position for part in parts])
        frame = _tabulate_parts(parts, orders)
        is_local = bool(kept) and self._affects_own_ids_only(orders, frame)
        for is_local in [True, False] if is_local else [False]:  # noqa: B020
            if kept and not is_local:
                earlier = self._files.read_entries()
            unread = earlier.filter(IS_PRESENT & bool(kept))
            resolution = resolve_entries(pl.concat([unread, entries], how="diagonal"), frame)
            if not resolution.has_repeated_delivery:
                break
        present, conflicts = resolution.entries, resolution.conflicts
        vanished = select_vanished(earlier, present, int(time.time()))
        if is_local:
            others = self._files.read_conflicts().join(present, "key", "anti")
            conflicts = pl.concat([others, conflicts]).sort("key")
        manifest = Manifest(
            history_id=secrets.token_hex(8),
            arrival=arrival,
            rules=self.rules,
            options=self._options,
            reader_version=saved.reader_version if kept else READER_VERSION,
            parts=parts,
            next_part_number=max([saved.next_part_number, *(part.number + 1 for part in parts)]),
            segments=saved.segments if is_local else (),
            has_repeated_delivery=resolution.has_repeated_delivery,
            expires_at=saved.expires_at if is_local else _find_expiry(vanished, present),
        )
        self._unsaved = manifest, pl.concat([present, vanished], how="diagonal"), conflicts
        selected = present.filter("is_selected", ~pl.col("is_deletion"))
        removed_keys = present.select("key").join(selected, "key", "anti")["key"].unique()
        selected = selected.join(unread.filter("is_selected"), "row_hash", "anti")
        indices = _locate_rows(selected, parts, kept, added)
        return Selection(
            manifest.history_id, indices, removed_keys.to_numpy(writable=True), conflicts, parts
        )

    def save_selection(self) -> None:
        """Store the result of `select_rows`, if there is one."""
        if self._unsaved:
            self._files.save_history(*self._unsaved)
            self._unsaved = None

    def forget_absent_ids(self) -> None:
        """Delete the entries of the ids that no part has had for `_ABSENT_ID_SECONDS`."""
        saved, now = self._files.manifest, time.time()
        if saved.expires_at is None or now < saved.expires_at:
            return
        entries = self._files.read_entries()
        is_recent = IS_PRESENT | (pl.col("vanished_at") > now - _ABSENT_ID_SECONDS)
        entries = entries.filter(is_recent.any().over("key"))
        expires_at = _find_expiry(entries.filter(~IS_PRESENT), entries.filter(IS_PRESENT))
        manifest = replace(saved, segments=(), expires_at=expires_at)
        self._files.save_history(manifest, entries, self._files.read_conflicts())

    def _number_parts(
        self,
        added: Sequence[IngestedPart],
        positions: Mapping[str, PartPosition],
        kept: Sequence[IngestedPart],
        arrival: int,
    ) -> list[SavedPart]:
        """Return the `added` parts, each with its earlier number, also if its table has moved."""
        saved = self._files.manifest
        by_key = {part.key: part for part in saved.parts}
        missing_keys = by_key.keys() - {part.key for part in (*kept, *added)}
        by_name = {by_key[key].position.name: by_key[key] for key in missing_keys}
        last_sequence = max((part.position.sequence or 0 for part in saved.parts), default=0)
        parts = []
        for number, part in enumerate(added, saved.next_part_number):
            old = by_key.get(part.key)
            position = positions.get(part.key, old.position if old else PartPosition(part.key))
            old = old or by_name.pop(position.name, None)
            first_arrival = old.position.first_arrival if old else arrival
            position = position._replace(first_arrival=first_arrival)
            if position.sequence == 0 and (position.is_append or position.is_rewrite):
                # Its commit has expired. If the part is new, no saved one is known to follow it.
                sequence = old.position.sequence if old else last_sequence
                position = position._replace(sequence=sequence)
            if old and old.position.is_append:
                position = position._replace(is_rewrite=False, is_append=True)
            elif old and old.position.is_rewrite:  # The log does not show a reload.
                position = position._replace(is_rewrite=True, is_append=False)
            parts.append(
                SavedPart(old.number if old else number, part.key, part.revision, position)
            )
        return parts

    def _mark_reloads(
        self,
        parts: list[SavedPart],
        entries: pl.DataFrame,
        earlier: pl.DataFrame,
        arrival: int,
        kept: Sequence[IngestedPart],
    ) -> list[SavedPart]:
        """Return the added `parts`, with those of `find_reloads` as rewrites."""
        new_parts = (part for part in parts if part.position.first_arrival == arrival)
        appends = [part.number for part in new_parts if part.position.is_append]
        if not appends or not self._files.manifest.history_id:
            return parts
        present = pl.concat([earlier.filter(IS_PRESENT & bool(kept)), entries], how="diagonal")
        reloads = find_reloads(present, earlier, appends, int(time.time()))
        return [
            replace(part, position=part.position._replace(is_rewrite=True, is_append=False))
            if part.number in reloads
            else part
            for part in parts
        ]

    def _take_rows(self, parts: Sequence[SavedPart], counts: Sequence[int]) -> pl.DataFrame:
        """Return and release the recorded rows, with the `part` and `row` that `counts` give."""
        empty = create_empty_entries().select("key", "row_hash", "value", "is_deletion")
        rows, self._batches = pl.concat([empty, *self._batches], how="diagonal"), []
        starts = np.cumsum([0, *counts], dtype=np.uint32)[:-1].repeat(counts)
        return rows.with_columns(
            part=np.array([part.number for part in parts], np.uint32).repeat(counts),
            row=np.arange(len(rows), dtype=np.uint32) - starts,
        )

    def _track_rows(
        self,
        rows: pl.DataFrame,
        parts: Sequence[SavedPart],
        arrival: int,
        kept: Sequence[IngestedPart],
        stored: StoredTable | None,
    ) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the earlier entries, of `rows`' ids if any part is `kept`, and those of `rows`."""
        saved, entries = self._files.manifest, collapse_rows(rows)
        uncertain_parts: set[int] = set()
        if kept:
            earlier = self._files.read_entries(entries["key"].unique())
        elif not saved.history_id:
            earlier, uncertain_parts = inherit_entries(
                rows, entries, parts, self._files.directory, self._table, stored
            )
        else:
            earlier = contest_inherited_rows(self._files.read_entries(), saved, self._feature_names)
            digests = dict(entries.group_by("part").agg(pl.col("row_hash").bitwise_xor()).rows())
            revisions = {part.number: part.revision for part in parts}
            unchanged = [old for old in saved.parts if revisions.get(old.number) == old.revision]
            if is_rehashed := any(digests.get(old.number, 0) != old.digest for old in unchanged):
                is_unchanged = is_among("part", [old.number for old in unchanged])
                earlier = rehash_entries(earlier, rows.filter(is_unchanged))
            is_rehashed |= not is_read_alike(self._table, saved.options, self._options)
            if is_rehashed and len(unchanged) < len(saved.parts):
                uncertain_parts = revisions.keys() - {old.number for old in unchanged}
        entries = add_arrivals(entries, earlier, arrival, int(time.time()))
        if not kept:
            entries = renew_overwritten_exports(
                entries, earlier, arrival, self._list_reused_parts(parts)
            )
        # The rows that these parts may have copied are unknown, so none of their values is new.
        is_uncertain = is_among("part", uncertain_parts)
        introduced = pl.col("introduced").fill_null(pl.when(is_uncertain).then(0).cast(pl.UInt32))
        return earlier, entries.with_columns(introduced)

    def _list_reused_parts(self, parts: Sequence[SavedPart]) -> list[int]:
        """Return the numbers of the rewritten `parts` whose names a later export can take."""
        revisions = {part.number: part.revision for part in self._files.manifest.parts}
        orders = self.rules.order_parts([part.position for part in parts])
        return [
            part.number
            for part, order in zip(parts, orders, strict=True)
            if revisions.get(part.number, part.revision) != part.revision
            and (order.is_counter or (order.series is None and order.suffix is None))
        ]

    def _affects_own_ids_only(self, orders: Sequence[PartOrder], parts: pl.DataFrame) -> bool:
        """Return whether the `parts` after the saved ones leave the order of those as it is."""
        saved, count = self._files.manifest, len(self._files.manifest.parts)
        pairs = zip(self.rules.order_parts([p.position for p in saved.parts]), orders, strict=False)
        changed = {(old.series, new.series, new.version) for old, new in pairs if old != new}
        # The second version of a series gives the first one a version too, which orders no old row.
        starts_series = len(changed) == 1 and min(changed)[0] is None and not saved.conflicts
        deliveries = number_deliveries(parts)
        is_added = is_among("part", parts["part"][count:])
        return (
            not saved.has_repeated_delivery
            and all(order.mode != "snapshot" for order in orders[count:])
            and (not changed or starts_series)
            and deliveries.filter(is_added.n_unique().over("delivery") > 1).is_empty()
        )


def _summarize_parts(parts: Sequence[SavedPart], entries: pl.DataFrame) -> list[SavedPart]:
    """Return `parts` with the fields that describe their `entries`."""
    summaries = entries.group_by("part").agg(
        pl.max("arrival"), id_count=pl.sum("is_last"), digest=pl.col("row_hash").bitwise_xor()
    )
    fields = summaries.rows_by_key("part", named=True, unique=True)
    return [replace(part, **fields.get(part.number, {})) for part in parts]


def _tabulate_parts(parts: Sequence[SavedPart], orders: Sequence[PartOrder]) -> pl.DataFrame:
    """Return the argument `parts` of `resolve_entries`."""
    rows = [
        (*order, p.number, p.position.first_arrival, p.position.is_rewrite, p.id_count, p.arrival)
        for p, order in zip(parts, orders, strict=True)
    ]
    return pl.DataFrame(rows, _PART_SCHEMA, orient="row").with_columns(
        pl.col("column", "series", "family", "suffix").rank("dense"),
        pl.when(pl.col("series").is_not_null()).then(pl.col("rank").rank("dense")),
    )


def _find_expiry(vanished: pl.DataFrame, present: pl.DataFrame) -> int | None:
    """Return when the first id of `vanished` that is not `present` must be forgotten."""
    times = vanished.join(present, "key", "anti").group_by("key").agg(pl.max("vanished_at"))
    return times.select(pl.min("vanished_at") + _ABSENT_ID_SECONDS).item() or None


def _locate_rows(
    entries: pl.DataFrame,
    parts: Sequence[SavedPart],
    kept: Sequence[IngestedPart],
    added: Sequence[IngestedPart],
) -> Int64Array:
    """Return one row of the table for each `row_hash` of `entries`, in `added` if it has one."""
    table = (*kept, *added)
    starts = np.cumsum([0, *(part.row_count for part in table)]).tolist()
    starts_by_key = {part.key: start for part, start in zip(table, starts, strict=False)}
    start = pl.col("part").replace_strict(
        {part.number: starts_by_key[part.key] for part in parts}, return_dtype=pl.Int64
    )
    rows = entries.select("row_hash", index=start + pl.col("row").cast(pl.Int64))
    rows = rows.sort((pl.col("index") - count_rows(kept)) % max(starts[-1], 1))
    return rows.filter(pl.col("row_hash").is_first_distinct())["index"].sort().to_numpy()

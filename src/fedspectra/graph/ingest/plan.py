"""Decides which files an ingest reads, given the problems that reading has found so far."""

import time
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from fedspectra.graph.ingest.changes import (
    TABLE_NAMES,
    IngestedSource,
    SourceChange,
    TableChange,
    TableName,
    compare_table,
    count_rows,
    has_corrections,
    is_merged,
    is_read_alike,
)
from fedspectra.graph.ingest.problems import InputProblem, describe_error
from fedspectra.graph.ingest.shrinkage import IdCounts, Peak, find_shrinkage, is_superseded_expiry
from fedspectra.graph.order.history import RowHistory
from fedspectra.graph.order.parts import OrderRules
from fedspectra.protocol.errors import InputError
from fedspectra.tables import ArrivalLog, BankSource, Part, list_location
from fedspectra.tables.source import encode_options


class PlanChangedError(Exception):
    """What was read so far is not what the plan now asks for, so the ingest must start again."""


class IngestPlan:
    """The current files of `source`, and the parts and tables among them that cannot be used.

    It takes over the problems of the `previous` plan whose files are unchanged, so that an invalid
    file is not read again at every ingest.
    """

    def __init__(
        self,
        source: BankSource,
        ingested: IngestedSource,
        previous: "IngestPlan | None",
        arrivals: ArrivalLog | None = None,
    ) -> None:
        self.source = source
        options = encode_options(source)
        self.stored = ingested
        """The latest snapshot's parts, also if it was read under other options."""
        reusable_parts = (
            ingested.get_parts(table) if is_read_alike(table, ingested.options, options) else ()
            for table in TABLE_NAMES
        )
        self.ingested = IngestedSource(options, *reusable_parts)
        """Those of `stored` whose rows are valid under the options of `source`."""
        self.parts: dict[TableName, list[Part]] = {}
        self.invalid_parts: dict[Part, InputProblem] = {}
        self.held_tables: dict[TableName, InputProblem] = {}
        """The tables that keep their stored rows."""
        self.must_reread = False
        """Whether to read every file, although the stored rows could be kept."""
        self.unordered_tables: set[TableName] = set()
        """The tables that must be read whole, because other rows of theirs may be selected."""
        self.confirmed_counts: dict[TableName, int] = {}
        """The row counts that the bank has confirmed for shrunken tables."""
        self.shrunken_tables: set[TableName] = set()
        """The tables that an earlier ingest has held as shrunken."""
        for table in TABLE_NAMES:
            try:
                location = getattr(source, table) or ()
                listing = list_location(location, source, may_be_empty=table == "labels")
            except InputError as error:
                if arrivals:
                    arrivals.record_outage(table)
                self.parts[table] = []
                self.hold_table(describe_error(table, None, error))
            else:
                self.parts[table] = [*listing.parts]
                if has_corrections(source, table):
                    rules = OrderRules.from_source(source, table)
                    self.parts[table] = rules.remove_old_snapshots(listing.parts)
                if arrivals:
                    arrivals.record_listing(table, listing)
        if previous and previous.source == source:
            self._inherit_problems(previous)

    @property
    def has_other_options(self) -> bool:
        return self.ingested.options != self.stored.options

    def list_problems(self) -> list[InputProblem]:
        return [*self.held_tables.values(), *self.invalid_parts.values()]

    def may_repeat_transfers(self) -> bool:
        """Return whether transfers are read only because of other options, or of compactions."""
        if not self.ingested.transfers:
            return True
        stored_keys = {part.key for part in self.stored.transfers}
        new_parts = (part for part in self.parts["transfers"] if part.key not in stored_keys)
        return {part.is_compaction for part in new_parts} == {True}

    def date_compactions(self, ingested: IngestedSource) -> IngestedSource:
        """Return `ingested` with the new compactions of transfers as deliveries of unread rows."""
        new_keys = {p.key for p in ingested.transfers} - {p.key for p in self.stored.transfers}
        times = {
            part.key: min(time.time(), part.read_write_time())
            for part in self.parts["transfers"]
            if part.is_compaction and part.key in new_keys
        }
        transfers = (
            replace(part, delivered_at=times[part.key]) if part.key in times else part
            for part in ingested.transfers
        )
        return replace(ingested, transfers=tuple(transfers))

    def has_deleted_files(self) -> bool:
        """Return whether a file was deleted or moved after this plan had listed it."""
        return not all(part.exists() for parts in self.parts.values() for part in parts)

    def has_transfer_gap(self) -> bool:
        """Return whether the file of a stored transfer part is gone, but not an earlier one's."""
        names = {part.key for part in self.parts["transfers"]}
        is_listed = [part.key in names for part in self.ingested.transfers if part.row_count]
        return is_listed != sorted(is_listed)

    def set_aside(self, table: TableName, part: Part, error: InputError) -> None:
        if self.source.is_final:
            raise error
        self.invalid_parts[part] = describe_error(table, part, error)

    def hold_table(self, problem: InputProblem) -> None:
        """Keep the stored rows of the problem's table, or raise if no new snapshot can have them.

        The latest snapshot then stays as a whole.
        """
        self.held_tables[problem.table] = problem
        if self.source.is_final or not self.ingested.transfers or self._is_stale(problem.table):
            raise problem.create_error()

    def compute_change(self) -> SourceChange:
        """Return what to read and to drop, which is nothing for a held table."""
        change = {table: self._compare_table(table) for table in TABLE_NAMES}
        for table in TABLE_NAMES:
            if table not in self.held_tables and (
                problem := self.find_unusable(table, change[table])
            ):
                self.hold_table(problem)
        held = self.held_tables
        return change | {table: TableChange(kept=self.ingested.get_parts(table)) for table in held}

    def check_sizes(
        self,
        peaks: Mapping[TableName, Peak],
        result: IngestedSource,
        histories: Mapping[TableName, RowHistory],
        count_ids: Callable[[TableName], IdCounts],
    ) -> dict[TableName, Peak]:
        """Return `peaks` after `result`, or hold a shrunken table and raise `PlanChangedError`.

        `count_ids` compares a table's ids in the stored snapshot with those in `result`.
        """
        updated = {}
        for table in TABLE_NAMES:
            before, after = self.stored.get_parts(table), result.get_parts(table)
            may_expire = table not in self.shrunken_tables
            peak = peaks.get(table, Peak()).add_size(before, may_expire=may_expire)
            if not before or self.source.is_final:
                peak = Peak()
            elif table in self.confirmed_counts and table not in self.held_tables:
                peak = Peak(self.confirmed_counts[table], len(before))
                may_expire = True
            if table in histories and is_superseded_expiry(
                before, after, histories[table].list_newest_parts, partial(count_ids, table)
            ):
                peak = Peak()
            if problem := find_shrinkage(table, peak, before, after):
                self.hold_table(problem)
                raise PlanChangedError
            updated[table] = peak.add_size(after, may_expire=may_expire)
        return updated

    def find_unusable(self, table: TableName, change: TableChange) -> InputProblem | None:
        """Return the table's problem if all of its files are invalid, or most of a replacement."""
        parts = self.parts[table]
        if table in self.held_tables or (table == "labels" and not self.ingested.labels):
            return None
        invalid = [part for part in parts if part in self.invalid_parts]
        if table != "labels" and not any(part.size for part in parts):
            message = f"{parts[0].name}: the file is empty. It needs at least a header."
            return InputProblem(table, None, message, "incomplete")
        invalid_size = sum(part.size for part in invalid)
        valid_size = sum(part.size for part in parts) - invalid_size
        if invalid and (
            valid_size == 0
            or (not change.kept and not change.is_continued and invalid_size > valid_size)
        ):
            return replace(self.invalid_parts[invalid[0]], path=None)
        if invalid and change.copied and not change.is_continued and is_merged(self.source, table):
            # The stored rows of the invalid part cannot be separated from those that are replaced.
            return replace(self.invalid_parts[invalid[0]], path=None)
        listed_keys = {part.key for part in parts} if invalid else ()
        if invalid and any(old.row_count and old.key not in listed_keys for old in change.expired):
            # A new file that cannot be read may have the rows of the files that are gone.
            for part in invalid:
                is_unreadable = self.invalid_parts[part].cause == "unreadable"
                if part.is_rewrite or (is_unreadable and (part.is_remote or not change.kept)):
                    return replace(self.invalid_parts[part], path=None)
        if invalid and table == "transfers" and _mixes_exports(change):
            return replace(self.invalid_parts[invalid[0]], path=None)
        if invalid and self.ingested.transfers and self._is_stale(table):
            # The stored rows of an invalid part lack the features that the model now needs.
            stored_keys = {old.key for old in self.stored.get_parts(table) if old.row_count}
            if lost := [part for part in invalid if part.key in stored_keys]:
                return replace(self.invalid_parts[lost[0]], path=None)
        return None

    def _is_stale(self, table: TableName) -> bool:
        """Return whether the stored rows of `table` were read under options that affect it."""
        return len(self.ingested.get_parts(table)) < len(self.stored.get_parts(table))

    def _compare_table(self, table: TableName) -> TableChange:
        ingested = self.ingested.get_parts(table)
        return compare_table(
            self.source,
            table,
            self.parts[table],
            ingested,
            self.invalid_parts,
            may_append=table not in self.unordered_tables,
        )

    def _inherit_problems(self, previous: "IngestPlan") -> None:
        retried = {"unreadable"}
        has_other_accounts = self.ingested.accounts != previous.ingested.accounts
        if has_other_accounts or self.parts["accounts"] != previous.parts["accounts"]:
            retried.add("unmatched")
        if self.ingested != previous.ingested or self.parts["labels"] != previous.parts["labels"]:
            retried.add("ambiguous")  # One of the new parts may have determined the format.
        for table in {problem.table for problem in previous.list_problems()}:
            parts, known = self.parts[table], previous.invalid_parts
            inherited = {part: known[part] for part in parts if part in known}
            causes = {problem.cause for problem in inherited.values()}
            ingested = self.ingested.get_parts(table)
            is_unchanged = parts == previous.parts[table] and not causes & retried
            is_unchanged &= ingested == previous.ingested.get_parts(table)
            change = compare_table(self.source, table, parts, ingested, inherited)
            # A part can be invalid because of another, such as one with the same account.
            if is_unchanged or (change.kept and table == "transfers"):
                self.invalid_parts |= {
                    part: problem
                    for part, problem in inherited.items()
                    if problem.cause not in retried
                }
            held = previous.held_tables.get(table)
            if held and held.cause == "shrunken" and is_unchanged:
                self.hold_table(held)


def _mixes_exports(change: TableChange) -> bool:
    """Return whether `change` copies stored rows although it replaces most of the other rows.

    The parts of two exports of a sliding window overlap, which would look like duplicates.
    """
    if not change.copied or change.is_continued:
        return False
    files = {part.key: part for part in change.added_files}
    copied_paths = {old.key for old in change.copied.values()}
    others = [old for old in change.expired if old.key not in copied_paths]
    unchanged = [old for old in others if old.key in files and old.is_same_file(files[old.key])]
    return 2 * count_rows(unchanged) < count_rows(others)

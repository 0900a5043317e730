"""Comparison of a bank's current files with the files that a snapshot was built from."""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import dropwhile, takewhile
from typing import get_args

import msgspec

from fedspectra.protocol.signature import TableName as TableName
from fedspectra.tables import BankSource, Part
from fedspectra.tables.context import PARTITION_FORMAT

TABLE_NAMES: tuple[TableName, ...] = get_args(TableName)


class IngestedPart(msgspec.Struct, frozen=True, gc=False):
    """A part whose rows a snapshot has. `key`, `size` and `revision` are those of `Part`."""

    key: str
    size: int
    revision: str
    row_count: int
    formats: dict[str, str] = msgspec.field(default_factory=dict)
    delivered_at: float = 0
    """The Unix time of the revision's write by its source, or of its first read if earlier."""
    is_refused: bool = False
    """Only an earlier reader has accepted this revision, so it does not count as read."""
    is_compaction: bool = False
    """Whether it has copies of rows that can precede `delivered_at`."""

    def is_same_file(self, part: Part) -> bool:
        """Return whether `part` is unchanged, and so are the columns that its table adds to it."""
        names = self.formats.get(PARTITION_FORMAT)
        if names is not None and names != part.hash_partition_names():
            return False
        return self.revision == part.revision and not self.is_refused

    def describe_file(self) -> Part:
        """Return the file as it was when it was read."""
        return Part(self.key, self.size, self.revision)


class IngestedSource(msgspec.Struct, frozen=True):
    """Each table's part files, in the order of their rows in the snapshot."""

    options: str = ""
    accounts: tuple[IngestedPart, ...] = ()
    labels: tuple[IngestedPart, ...] = ()
    transfers: tuple[IngestedPart, ...] = ()

    def get_parts(self, table: TableName) -> tuple[IngestedPart, ...]:
        parts: tuple[IngestedPart, ...] = getattr(self, table)
        return parts


@dataclass(frozen=True)
class TableChange:
    """A table consists of the `kept` parts and the `added` ones. Without `kept`, it is replaced."""

    expired: tuple[IngestedPart, ...] = ()
    kept: tuple[IngestedPart, ...] = ()
    added: tuple[Part, ...] = ()
    kept_files: tuple[Part, ...] = ()
    """The current files of the `kept` parts, except those that have become invalid."""
    copied: Mapping[Part, IngestedPart] = field(default_factory=dict)
    """Those of `added` that have no usable file, so that their stored rows are copied."""
    is_continued: bool = False
    """Whether `added` begins with the parts that could have been kept."""

    def reread_parts(self, *, is_merged: bool) -> "TableChange":
        """Return the change that builds the same rows, in the same order, from an empty table.

        If `is_merged`, the stored rows of the parts cannot be separated: all or none are copied.
        """
        if not self.kept:
            return self
        files = {part.key: part for part in self.kept_files}
        if is_merged and len(files) < len(self.kept):
            files = {}
        copied = {old.describe_file(): old for old in self.kept if old.key not in files}
        parts = tuple(files.get(old.key) or old.describe_file() for old in self.kept)
        return TableChange(
            self.expired + self.kept, (), parts + self.added, copied=copied, is_continued=True
        )

    def reuse_unchanged_parts(self) -> "TableChange | None":
        """Return the equivalent of this replacement of all `expired` parts that reads fewer files.

        The leading unchanged parts are kept, and the later ones copied. The result is None if the
        first part with rows, which determines the columns, or most of the rows have changed.
        """
        stored = {old.key: old for old in self.expired}
        unchanged = {
            part: old
            for part in self.added
            if (old := stored.get(part.key)) and (part in self.copied or old.is_same_file(part))
        }
        remaining = dropwhile(lambda old: old.key != self.added[0].key, self.expired)
        pairs = zip(self.added, remaining, strict=False)
        kept = tuple(old for _, old in takewhile(lambda p: unchanged.get(p[0]) == p[1], pairs))
        if not count_rows(kept) or 2 * count_rows([*unchanged.values()]) <= count_rows(
            self.expired
        ):
            return None
        added, kept_keys = self.added[len(kept) :], {old.key for old in kept}
        copied = {part: unchanged[part] for part in added if part in unchanged}
        expired = tuple(old for old in self.expired if old.key not in kept_keys)
        return TableChange(expired, kept, added, copied=copied, is_continued=True)

    @property
    def added_files(self) -> tuple[Part, ...]:
        """The parts of `added` that are read from their files."""
        return tuple(part for part in self.added if part not in self.copied)

    @property
    def is_empty(self) -> bool:
        return not self.expired and not self.added


SourceChange = dict[TableName, TableChange]


def is_read_alike(table: str, options: str, other_options: str) -> bool:
    """Return whether two results of `encode_options` give the same rows of `table`."""
    if options == other_options or table == "accounts" or not (options and other_options):
        return options == other_options
    first, second = (
        msgspec.json.decode(each) | {"features": None} for each in (options, other_options)
    )
    return bool(first == second)


def has_corrections(source: BankSource, table: TableName) -> bool:
    """Return whether a row of `table` can replace an earlier one, so that their order matters."""
    return table == "labels" or is_merged(source, table)


def is_merged(source: BankSource, table: TableName) -> bool:
    """Return whether `table` stores only the selected row of each account."""
    return table == "accounts" and source.account_updates


def compare_table(
    source: BankSource,
    table: TableName,
    parts: Sequence[Part],
    ingested: tuple[IngestedPart, ...],
    invalid_parts: Container[Part],
    *,
    may_append: bool = True,
) -> TableChange:
    """Return what must be read and dropped to turn the `ingested` parts into the current `parts`.

    The stored rows are kept if no file with rows was rewritten and, of the transfers, only the
    oldest are gone, and if `may_append`. A file that was rewritten as one of `invalid_parts` keeps
    its stored rows in any case.
    """
    current = {part.key: part for part in parts}
    valid = {name: part for name, part in current.items() if part not in invalid_parts}
    kept: list[IngestedPart] = []
    expired: list[IngestedPart] = []
    is_incremental, may_expire = may_append, table == "transfers"
    for old in ingested:
        if old.key in current and (old.key not in valid or old.is_same_file(valid[old.key])):
            kept.append(old)
            may_expire &= old.row_count == 0
        else:
            expired.append(old)
            # A part without rows can still be the latest version of its series.
            is_empty = old.size == 0 if has_corrections(source, table) else old.row_count == 0
            is_incremental &= is_empty or (may_expire and old.key not in current)
    added = dict(valid)
    kept_files = tuple(added.pop(old.key) for old in kept if old.key in added)
    if not is_incremental:
        stored = {old.key: old for old in kept if old.key not in valid and old.row_count}
        usable = valid | {name: old.describe_file() for name, old in stored.items()}
        copied = {usable[name]: old for name, old in stored.items()}
        files = [usable[name] for name in current if name in usable]
        if is_merged(source, table):  # An update's ids are checked against the earlier parts'.
            indices = {old.key: index for index, old in enumerate(ingested)}
            files.sort(key=lambda part: indices.get(part.key, len(indices)))
        return TableChange(ingested, (), tuple(files), copied=copied)
    return TableChange(tuple(expired), tuple(kept), tuple(added.values()), kept_files)


def count_rows(parts: Sequence[IngestedPart]) -> int:
    return sum(part.row_count for part in parts)

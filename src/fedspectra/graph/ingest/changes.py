"""Comparison of a bank's current files with the files that a snapshot was built from."""

from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from fedspectra.graph.tables import BankSource, Part, TableOptions
from fedspectra.graph.tables.parts import list_paths, read_size_and_time, stat_part
from fedspectra.graph.tables.source import Location


class IngestedPart(msgspec.Struct, frozen=True, gc=False):
    path: str
    size: int
    modified_ns: int
    row_count: int


class IngestedSource(msgspec.Struct, frozen=True):
    """Each table's part files, in the order of their rows in the snapshot."""

    options: str = ""
    accounts: tuple[IngestedPart, ...] = ()
    labels: tuple[IngestedPart, ...] = ()
    transfers: tuple[IngestedPart, ...] = ()


@dataclass(frozen=True)
class TableChange:
    """A table consists of the `kept` parts and the `added` ones. Without `kept`, it is replaced."""

    expired: tuple[IngestedPart, ...]
    kept: tuple[IngestedPart, ...]
    added: tuple[Part, ...]

    def reread_parts(self) -> "TableChange":
        """Return the change that builds the same rows, in the same order, from an empty table."""
        kept = (Part(Path(part.path), part.size, part.modified_ns) for part in self.kept)
        return TableChange((), (), (*kept, *self.added))

    @property
    def is_empty(self) -> bool:
        return not self.expired and not self.added


@dataclass(frozen=True)
class SourceChange:
    options: str
    accounts: TableChange
    labels: TableChange
    transfers: TableChange

    @property
    def is_empty(self) -> bool:
        return self.accounts.is_empty and self.labels.is_empty and self.transfers.is_empty

    @property
    def added_bytes(self) -> int:
        tables = (self.accounts, self.labels, self.transfers)
        return sum(part.size for table in tables for part in table.added)

    def reread_parts(self) -> "SourceChange":
        tables = (self.accounts, self.labels, self.transfers)
        return SourceChange(self.options, *(table.reread_parts() for table in tables))

    def defer_last_part(self) -> "SourceChange | None":
        """Return this append without its last part, or None if it is no append of several."""
        if not self.transfers.kept or len(self.transfers.added) < 2:
            return None
        return replace(self, transfers=replace(self.transfers, added=self.transfers.added[:-1]))


def compare_source(source: BankSource, ingested: IngestedSource) -> SourceChange:
    """Return what must be read and dropped to turn `ingested` into the current `source`."""
    values = {name: getattr(source, name) for name in TableOptions.__struct_fields__}
    options = msgspec.json.encode(TableOptions(**values), order="deterministic").decode()
    if options != ingested.options:
        ingested = IngestedSource()
    return SourceChange(
        options,
        _compare_table(source.accounts, ingested.accounts, can_expire=False),
        _compare_table(source.labels or (), ingested.labels, can_expire=False),
        _compare_table(source.transfers, ingested.transfers, can_expire=True),
    )


def record_part(part: Part, row_count: int) -> IngestedPart:
    return IngestedPart(str(part.path.absolute()), part.size, part.modified_ns, row_count)


def _compare_table(
    location: Location, ingested: tuple[IngestedPart, ...], can_expire: bool
) -> TableChange:
    """Keep the ingested parts if only the oldest are gone and none was rewritten."""
    paths = list_paths(location)
    current = {path if path.startswith("/") else str(Path(path).absolute()): path for path in paths}
    kept = tuple(part for part in ingested if part.path in current)
    expired = ingested[: len(ingested) - len(kept)]
    is_incremental = (
        kept == ingested[len(expired) :]
        and (can_expire or not expired)
        and all(read_size_and_time(part.path) == (part.size, part.modified_ns) for part in kept)
    )
    if not is_incremental:
        expired, kept = ingested, ()
    kept_paths = {current[part.path] for part in kept}
    added = tuple(stat_part(Path(path)) for path in paths if path not in kept_paths)
    return TableChange(expired, kept, added)

"""Comparison of a bank's current files with the files that a snapshot was built from."""

from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from fedspectra.graph.tables import BankSource, Part, TableOptions, list_parts


class IngestedPart(msgspec.Struct, frozen=True):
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
    label_parts = [] if source.labels is None else list_parts(source.labels)
    return SourceChange(
        options,
        _compare_table(list_parts(source.accounts), ingested.accounts, can_expire=False),
        _compare_table(label_parts, ingested.labels, can_expire=False),
        _compare_table(list_parts(source.transfers), ingested.transfers, can_expire=True),
    )


def record_part(part: Part, row_count: int) -> IngestedPart:
    return IngestedPart(str(part.path.absolute()), part.size, part.modified_ns, row_count)


def _compare_table(
    parts: list[Part], ingested: tuple[IngestedPart, ...], can_expire: bool
) -> TableChange:
    """Keep the ingested parts if only the oldest are gone and none was rewritten."""
    current = {str(part.path.absolute()): part for part in parts}
    kept = tuple(part for part in ingested if part.path in current)
    expired = ingested[: len(ingested) - len(kept)]
    is_incremental = (
        kept == ingested[len(expired) :]
        and (can_expire or not expired)
        and all(record_part(current[part.path], part.row_count) == part for part in kept)
    )
    if not is_incremental:
        return TableChange(ingested, (), tuple(parts))
    kept_paths = {part.path for part in kept}
    added = tuple(part for part in parts if str(part.path.absolute()) not in kept_paths)
    return TableChange(expired, kept, added)

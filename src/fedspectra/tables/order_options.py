"""What a bank can declare about the order of its label rows and account updates."""

import re
from typing import Literal, NamedTuple

import msgspec
import polars as pl

from fedspectra.protocol.errors import ConfigurationError

VERSION_COLUMN = "version of the row"
"""The canonical frame's column for `VersionRule.column`, of type `VERSION_TYPE`."""
VERSION_TYPE = pl.Decimal(38, 9)
"""It is exact for 64-bit log sequence numbers, and for Unix seconds with their fractions."""
DELETED_COLUMN = "whether the row is a deletion"
"""The canonical frame's Boolean column that marks the rows which delete their id."""

Mode = Literal["snapshot", "changes"]


class VersionColumn(NamedTuple):
    """A part's declared column of versions, which compare only within their `priority`."""

    name: str
    priority: int = 0


class VersionRule(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Where a row's version is. Exactly one field is set."""

    column: str | None = None
    """A column of numbers or times."""
    pattern: str | None = None
    """A regular expression whose groups, in a file's name, are the version of all its rows."""

    def __post_init__(self) -> None:
        if bool(self.column) == bool(self.pattern):
            raise ConfigurationError("version needs either a column or a pattern.")
        try:
            has_group = not self.pattern or re.compile(self.pattern).groups > 0
        except re.error as error:
            raise ConfigurationError(f"Invalid version pattern '{self.pattern}': {error}") from None
        if not has_group:
            raise ConfigurationError(
                f"version pattern '{self.pattern}' has no group. Put parentheses around the "
                r"version, as in 'labels-(\d+)'."
            )


class SourceOrder(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The declared order of the files that match one glob. None leaves a setting undeclared."""

    mode: Mode | None = None
    """Whether each version replaces all earlier rows ("snapshot"), or only those of its ids."""
    version: Literal["row"] | VersionRule | None = None
    """ "row" orders the files by name, with numbers in numeric order, and then by row number."""
    priority: int | None = None
    """A row overrides all rows of a lower priority, whatever their versions. The default is 0."""

    def __post_init__(self) -> None:
        if self.mode not in (None, "snapshot", "changes"):
            raise ConfigurationError(f'Invalid mode "{self.mode}". Use "snapshot" or "changes".')
        if isinstance(self.version, str) and self.version != "row":
            raise ConfigurationError(
                f'Invalid version "{self.version}". Use "row", a column or a pattern.'
            )

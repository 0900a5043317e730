"""The state that the conversions of one file's batches share."""

from collections.abc import Callable, Iterator, Mapping, Set
from dataclasses import dataclass, field

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.source import TableOptions

ASSUMED_PREFIX = "assumed_"
PARTITION_FORMAT = "partition"
"""The format that holds `Part.hash_partition_names`, which can change while the file does not."""
DEBITS_FORMAT = "debits"
"""The format of a transfers file that starts with negative amounts alone."""
_QUOTED_VALUE_LIMIT = 60

Formats = Mapping[str, str]
"""What a file's values have determined, such as `{"date_order": "day-first"}`.

The name of a format that they left open, and that was needed, starts with `ASSUMED_PREFIX`.
"""


ValueTest = Callable[[str], bool]
"""Takes a normalized value. It is a cache key, so it must be a module-level function."""


class AmbiguityError(InputError):
    """A part's values allow several readings, and a later part of its table can decide."""


class LayoutError(InputError):
    """The rows together are not the expected kind of table, and no single row is at fault."""


class TableProbe:
    """What the rest of a table says about a batch. This base class is a table of one batch."""

    has_inferred_features: bool = False
    """Whether `TableOptions.features` come from the table's values, and not from a model."""

    def find_formats(self, name: str) -> Set[str]:
        """Return the values that the table's part files determine for the format `name`."""
        return frozenset()

    def has_value(self, column: str, test: ValueTest) -> bool:
        """Return whether a cell of `column` in any part file passes `test`."""
        return False

    def iter_related_batches(
        self, origin: str, column: str, test: ValueTest
    ) -> Iterator[tuple[pl.Series, pl.DataFrame]]:
        """Yield `column` and the canonical rows of the parts most closely related to `origin`.

        Parts without a cell of `column` that passes `test` are left out.
        """
        yield from ()

    def iter_stored_debits(self, origin: str, column: str) -> Iterator[pl.DataFrame]:
        """Yield the canonical rows of the stored `DEBITS_FORMAT` parts nearest to `origin`.

        `column` holds their amounts.
        """
        yield from ()

    def has_sibling_value(self, column: str, test: ValueTest) -> bool:
        """Return `has_value` of the labels table for the accounts table, and the reverse."""
        return False


@dataclass
class FileContext:
    """The position in a file, and the formats that its values have determined so far."""

    origin: str
    options: TableOptions
    separator: str | None = None
    """The field separator of a CSV file."""
    table: TableProbe = field(default_factory=TableProbe)
    has_records: bool = False
    """Whether the rows are JSON objects."""
    row_offset: int = 0
    """Number of data rows before the current batch."""
    record_offset: int = 0
    """The same for a CSV file's records, which include the header and rows of empty cells."""
    row_indices: pl.Series | None = None
    """If rows were removed from the batch, the index that each remaining row had in it."""
    kept_row_indices: pl.Series | None = None
    """The same for the latest converted frame, which also lacks the deleted rows."""
    formats: Formats = field(default_factory=dict)
    rejected_rows: pl.Series | None = None
    """After an error of `reject_values`, the indices of all rows that it is about in the batch."""
    exact_ids: Mapping[str, pl.Series] = field(default_factory=dict)
    """By role, the last batch's ids before loose matching. It is empty under other matching."""

    def get_format(self, name: str) -> str | None:
        """Return the format `name` if an option or an earlier value has fixed it."""
        option: str | None = getattr(self.options, name, None)
        return option or self.formats.get(name) or self.formats.get(ASSUMED_PREFIX + name)

    def set_format(self, name: str, value: str) -> None:
        self.formats = {**self.formats, name: value}  # Copies of the context share the mapping.

    def assume_format(self, name: str, default: str | None = None) -> str | None:
        """Fix and return a format that this file's values leave open.

        It is that of the other part files, or `default` if they leave it open too. The result is
        None if they disagree.
        """
        first, *others = self.table.find_formats(name) or (default,)
        if first is None or others:
            return None
        self.set_format(ASSUMED_PREFIX + name, first)
        return first

    def rebase_onto(self, assumed: "FileContext", actual: "FileContext") -> bool:
        """Continue `actual` with the rows that followed `assumed`, unless their formats differ."""
        self.row_offset += actual.row_offset - assumed.row_offset
        self.record_offset += actual.record_offset - assumed.record_offset
        return actual.formats.items() <= self.formats.items()

    def reject_values(
        self,
        values: pl.Series,
        is_invalid: pl.Series,
        problem: str,
        error_type: type[InputError] = InputError,
    ) -> None:
        """Raise an `error_type` that names the first of `values` for which `is_invalid` is true."""
        if not is_invalid.any():
            return
        indices = is_invalid.arg_true()
        value = values[indices[0]]
        text = "" if value is None else str(value)[:_QUOTED_VALUE_LIMIT]
        self.rejected_rows = indices if self.row_indices is None else self.row_indices[indices]
        row = self.rejected_rows[0]
        others = f" (and {len(indices) - 1} more)" if len(indices) > 1 else ""
        raise error_type(
            f'{self.origin}: column "{values.name}", data row {self.row_offset + row + 1}'
            f"{others}: {text!r} {problem}"
        )

    def create_type_error(self, values: pl.Series, expected: str) -> InputError:
        """Return the error for a column whose type cannot hold its role."""
        return InputError(
            f'{self.origin}: column "{values.name}" has type {values.dtype}. '
            f"Export it as {expected}."
        )


Decoder = Callable[[FileContext], pl.DataFrame]
"""Reads one batch of a file's columns. Any thread may call it, more than once."""

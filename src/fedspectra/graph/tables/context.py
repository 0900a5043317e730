"""The state that the conversions of one file's batches share."""

from collections.abc import Callable
from dataclasses import dataclass, field

import polars as pl

from fedspectra.graph.tables.source import DateOrder, DecimalSeparator, TableOptions
from fedspectra.protocol.errors import InputError

_MISSING_VALUES = ["", "-", "?", "na", "n/a", "#n/a", "<na>", "nan", "nat", "none", "null", r"\n"]
_QUOTED_VALUE_LIMIT = 60


@dataclass
class FileContext:
    """The position in a file, and the formats that its values have determined so far."""

    origin: str
    options: TableOptions
    separator: str | None = None
    """The field separator of a CSV file."""
    row_offset: int = 0
    """Number of data rows before the current batch."""
    record_offset: int = 0
    """The same for a CSV file's records, which include the header and rows of empty cells."""
    decimal_separator: DecimalSeparator | None = field(init=False)
    date_order: DateOrder | None = field(init=False)

    def __post_init__(self) -> None:
        self.decimal_separator = self.options.decimal_separator
        self.date_order = self.options.date_order

    def rebase_onto(self, assumed: "FileContext", actual: "FileContext") -> bool:
        """Continue `actual` with the rows that followed `assumed`, unless their formats differ."""
        self.row_offset += actual.row_offset - assumed.row_offset
        self.record_offset += actual.record_offset - assumed.record_offset
        is_same_separator = actual.decimal_separator in (None, self.decimal_separator)
        return is_same_separator and actual.date_order in (None, self.date_order)

    def reject_values(self, values: pl.Series, is_invalid: pl.Series, problem: str) -> None:
        """Raise an `InputError` that names the first of `values` for which `is_invalid` is true."""
        if not is_invalid.any():
            return
        indices = is_invalid.arg_true()
        value = values[indices[0]]
        text = "" if value is None else str(value)[:_QUOTED_VALUE_LIMIT]
        others = f" (and {len(indices) - 1} more)" if len(indices) > 1 else ""
        raise InputError(
            f'{self.origin}: column "{values.name}", data row {self.row_offset + indices[0] + 1}'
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


def is_text(values: pl.Series) -> bool:
    """Return whether `values` holds strings, directly or dictionary-encoded."""
    return values.dtype in (pl.String, pl.Categorical, pl.Enum)


def clean_text(values: pl.Series) -> pl.Series:
    """Return `values` as trimmed strings, with each spelling of a missing value as null."""
    text = values.cast(pl.String).str.strip_chars()
    return text.set(text.str.to_lowercase().is_in(_MISSING_VALUES).fill_null(False), None)

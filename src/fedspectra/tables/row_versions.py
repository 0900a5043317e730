"""Converts the column that a bank has declared as the version of its rows."""

import numpy as np
import polars as pl

from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import ASSUMED_PREFIX, FileContext
from fedspectra.tables.numeric_times import (
    MAX_CALENDAR_SECONDS,
    MIN_CALENDAR_SECONDS,
    find_date_notation,
    get_scale_name,
    reject_year_last_times,
)
from fedspectra.tables.order_options import VERSION_COLUMN, VERSION_TYPE
from fedspectra.tables.text import clean_text, is_text
from fedspectra.tables.timestamps import convert_timestamps

_LONG_INTEGER = r"^0*([1-9]\d{28,36})$"
_SAMPLE_SIZE = 1000


def convert_versions(values: pl.Series, priority: int, context: FileContext) -> pl.Series:
    """Return `VERSION_COLUMN`: numbers in their order, times as Unix seconds, and null if empty.

    The parts of one `priority` may not mix times with numbers other than Unix seconds.
    """
    name = f"scale of the versions in {normalize_name(values.name)}"
    name += f" at priority {priority}" if priority else ""
    cells = clean_text(values) if is_text(values) else values
    if cells.dtype.is_float():
        cells = cells.fill_nan(None)
    is_numeric = cells.dtype.is_numeric() or is_text(cells)
    versions = _parse_numbers(cells) if is_numeric else None
    if versions is None or versions.null_count() > cells.null_count():
        versions = _convert_times(values, context)
        if versions.count() and context.get_format(get_scale_name(values)) == "calendar times":
            context.set_format(name, "times")
        return versions
    sample = versions.filter(versions > 0).cast(pl.Float64).to_numpy()
    sample = sample[:: len(sample) // _SAMPLE_SIZE + 1]
    if np.all((sample >= MIN_CALENDAR_SECONDS) & (sample < MAX_CALENDAR_SECONDS)):
        return versions
    if not context.options.time_unit:
        reject_year_last_times(sample, context)
        # A counter passes through numbers such as 31122025 too, which its other values then show.
        is_date = find_date_notation(sample) not in (None, "compact")
        if is_date and not context.table.has_value(values.name, _is_counter):
            is_certain = context.table.has_value(values.name, _is_compact_date)
            context.set_format(name if is_certain else ASSUMED_PREFIX + name, "times")
            return _convert_times(values, context)
    context.set_format(name, "numbers")
    return versions


def _parse_numbers(cells: pl.Series) -> pl.Series:
    """Return `cells` as versions, or null. An integer of 29 to 37 digits keeps only its order."""
    numbers = cells.cast(VERSION_TYPE, strict=False)
    is_long = (numbers.is_null() | (numbers.abs().cast(pl.Float64) > 9e27)) & cells.is_not_null()
    if is_long.any() and not cells.dtype.is_float():
        digits = cells.cast(pl.String).str.extract(_LONG_INTEGER).str.zfill(37)
        scaled = "1" + digits.str.head(28) + "." + digits.str.tail(9)
        numbers = scaled.cast(VERSION_TYPE).fill_null(numbers)
    return numbers.alias(VERSION_COLUMN)


def _convert_times(values: pl.Series, context: FileContext) -> pl.Series:
    if values.dtype.is_numeric() or is_text(values):
        numbers = values.cast(pl.String).str.strip_chars().cast(pl.Float64, strict=False)
        is_long = numbers.fill_nan(None).abs() >= 1e28
        context.reject_values(values, is_long, "is too long. Use an integer of up to 37 digits.")
    seconds = convert_timestamps(values, context).fill_nan(None)
    versions = seconds.cast(VERSION_TYPE, strict=False)
    problem = "is too long. Use an integer of up to 37 digits, without separators."
    context.reject_values(values, versions.is_null() & seconds.is_not_null(), problem)
    return versions.alias(VERSION_COLUMN)


def _find_notation(value: str) -> str | None:
    """Return `find_date_notation` of the normalized `value`, or "other" for text, 0 and seconds."""
    if not value.isdecimal() or not float(value):
        return "other"
    if MIN_CALENDAR_SECONDS <= float(value) < MAX_CALENDAR_SECONDS:
        return "other"
    return find_date_notation(np.array([float(value)]))


def _is_counter(value: str) -> bool:
    return _find_notation(value) is None


def _is_compact_date(value: str) -> bool:
    return _find_notation(value) == "compact"

"""Finds a key that a topic's producer has renamed, which would be read as an empty column.

Writers also omit keys whose value is null, and records of different kinds have different keys. So
an unused key counts as a new name only if it is new, no record has it beside the used key with
another value, and the used key has become correspondingly rarer since it appeared.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import product
from typing import NamedTuple

import msgspec
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import FileContext
from fedspectra.tables.numbers import list_number_readings
from fedspectra.tables.source import TableOptions
from fedspectra.tables.text import clean_text
from fedspectra.tables.text_times import DATE_PREFIX
from fedspectra.tables.timestamps import convert_timestamps

_SLICE_ROW_COUNT = 4096
_MIN_RECORD_COUNT = 10
"""At its present share, the new key must be expected this often before and after it appeared."""


class UnusedKey(msgspec.Struct, frozen=True, array_like=True):
    """A key of a part that the table does not read."""

    first_row: int
    count: int
    exclusive_keys: dict[str, tuple[int, int]]
    """For each used key that no record has beside it with another value: the number of records
    with the used key before `first_row`, and the number with only the unused key."""


class KeyCounts(msgspec.Struct, frozen=True, array_like=True):
    """How many of a part's valid records have each key, by normalized name."""

    row_count: int
    used: dict[str, int]
    unused: dict[str, UnusedKey]


class RenamedKey(NamedTuple):
    """`record_count` records have the unused key `new_name`, and lack the used key `name`."""

    name: str
    new_name: str
    record_count: int


def count_keys(rows: pl.DataFrame, used_names: Collection[str]) -> KeyCounts:
    """Return the counts of `rows`, whose table reads the normalized `used_names`."""
    # Polars would take some names for patterns.
    columns = {normalize_name(column.name): column.alias("") for column in rows if column.count()}
    used = {name: column for name, column in columns.items() if name in used_names}
    unused = {}
    for name in sorted(columns.keys() - used.keys()):
        column = columns[name]
        first_row = (is_present := column.is_not_null()).arg_true()[0]
        exclusive_keys = {
            key: (other.head(first_row).count(), int((is_present & other.is_null()).sum()))
            for key, other in used.items()
            if other[first_row] in (None, column[first_row]) and not has_conflict(column, other)
        }
        unused[name] = UnusedKey(first_row, column.count(), exclusive_keys)
    return KeyCounts(len(rows), {name: column.count() for name, column in used.items()}, unused)


def has_conflict(first: pl.Series, second: pl.Series) -> bool:
    """Return whether a row has different values in the two columns, and not two notations of one.

    A column's type depends on the other records of its part, so it decides nothing.
    """
    rows = pl.DataFrame({"first": first, "second": second}).drop_nulls()
    if first.dtype == second.dtype:
        rows = rows.filter(pl.col("first") != pl.col("second"))
    return not all(_match_values(*each).all() for each in rows.iter_slices(_SLICE_ROW_COUNT))


def _match_values(first: pl.Series, second: pl.Series) -> pl.Series:
    """Return whether each row has the same text, number or time, or a missing marker."""
    left, right = (clean_text(each).str.replace(r"^(\d+)\.0+$", "${1}") for each in (first, second))
    is_equal = (left == right).fill_null(True)
    # A float cannot hold every id, and the ids "007" and "7" differ.
    is_number = ~(left.str.contains(r"^\d+$") & right.str.contains(r"^\d+$"))
    for numbers, others in product(*map(list_number_readings, (first, second))):
        is_equal |= (is_number & (numbers == others)).fill_null(False)
    if any(each.str.contains(DATE_PREFIX).any() for each in (left, right)):
        with suppress(InputError):
            times, others = (
                convert_timestamps(each, FileContext("", TableOptions(), has_records=True))
                for each in (first, second)
            )
            is_equal |= times == others
    return is_equal


def find_renamed_keys(parts: Sequence[KeyCounts], ignored: Collection[str]) -> list[RenamedKey]:
    """Return the keys that the latest records have under a new name that is not `ignored`."""
    first_indices: dict[str, int] = {}
    for index, part in enumerate(parts):
        for name in part.unused:
            first_indices.setdefault(name, index)
    used_names = sorted({name for part in parts for name in part.used})
    return [
        RenamedKey(name, new_name, record_count)
        for new_name, index in first_indices.items()
        if new_name not in ignored
        for name in used_names
        if (record_count := _count_renamed_records(parts, index, name, new_name))
    ]


def _count_renamed_records(parts: Sequence[KeyCounts], index: int, name: str, new_name: str) -> int:
    """Return how many records have `new_name` for `name`, or 0 unless the latest still have.

    `index` is that of the first of `parts` with `new_name`.
    """
    later, first, counts = parts[index:], parts[index].unused[new_name], []
    for part in later:
        if (key := part.unused.get(new_name)) is None:
            counts.append(0)
        elif name in part.used and name not in key.exclusive_keys:
            return 0
        else:
            counts.append(key.exclusive_keys[name][1] if name in part.used else key.count)
    row_count = sum(part.row_count for part in later) - first.first_row
    earlier_row_count = sum(part.row_count for part in parts[:index]) + first.first_row
    earlier_count = _sum_counts(parts[:index], name) + first.exclusive_keys.get(name, (0, 0))[0]
    share = sum(counts) / row_count
    if share * min(earlier_count, row_count) < _MIN_RECORD_COUNT:
        return 0
    later_count = _sum_counts(parts, name) - earlier_count
    if earlier_count / earlier_row_count - later_count / row_count < share / 2:
        return 0
    latest_row_count = 0
    for part, count in zip(reversed(later), reversed(counts), strict=True):
        if count:
            break
        latest_row_count += part.row_count
    has_ended = latest_row_count * sum(counts) >= _MIN_RECORD_COUNT * (row_count - latest_row_count)
    return 0 if has_ended else sum(counts)


def _sum_counts(parts: Sequence[KeyCounts], name: str) -> int:
    return sum(part.used.get(name, 0) for part in parts)

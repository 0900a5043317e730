"""Converts JSON objects, from a file or a topic, to columns that keep the types of their values."""

import json
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from types import NoneType
from typing import Any

import msgspec
import polars as pl

from fedspectra.tables.columns import normalize_name
from fedspectra.tables.text import NON_SCALAR_PREFIX, format_typed_number

Record = dict[str, Any]

_DECODER = msgspec.json.Decoder(Record)
_MAX_EXACT_FLOAT = 2**53


def decode_record(content: bytes) -> Record:
    """Return the JSON object `content`, which may have NaN and Infinity, or raise `ValueError`."""
    try:
        try:
            return _DECODER.decode(content)
        except msgspec.DecodeError:
            record = json.loads(content.decode())
            json.dumps(record, ensure_ascii=False).encode()  # A lone surrogate is not text.
    except RecursionError:
        raise ValueError("it is nested too deeply") from None
    if not isinstance(record, dict):
        raise ValueError("it is not an object")
    return record


def decode_lines(block: bytes) -> list[Record]:
    """Return `decode_record` of each line of `block` that is not blank."""
    try:
        return _DECODER.decode_lines(block)
    except (ValueError, RecursionError):
        return [decode_record(line) for line in block.split(b"\n") if line.strip()]


def list_columns(records: Sequence[Record]) -> dict[str, list[str]]:
    """Return the keys of `records` by the name of their column.

    Keys that `normalize_name` makes equal are one column, unless most of their records have
    several of them, as the rows of a table with the columns "id" and "ID" do.
    """
    groups: defaultdict[str, list[str]] = defaultdict(list)
    for key in dict.fromkeys(chain.from_iterable(records)):
        groups[normalize_name(key)].append(key)
    columns: dict[str, list[str]] = {}
    for keys in groups.values():
        counts = [len(record.keys() & keys) for record in records] if len(keys) > 1 else []
        if 2 * counts.count(1) < len(counts) - counts.count(0):
            columns |= {key: [key] for key in keys}
        else:
            columns[keys[0]] = keys
    return columns


def create_frame(records: Sequence[Record], names: Iterable[str] | None = None) -> pl.DataFrame:
    """Return the columns `names`, by default all, of `records`. An absent key is null."""
    columns = list_columns(records)
    by_name = {normalize_name(name): keys for name, keys in columns.items()}
    return pl.DataFrame(
        [
            _create_column(name, records, columns.get(name) or by_name.get(normalize_name(name)))
            for name in (columns if names is None else names)
        ]
    )


def _create_column(name: str, records: Sequence[Record], keys: list[str] | None) -> pl.Series:
    """Return Int64 or Float64 if that type holds all values of `keys` exactly, and else text."""
    key, *other_keys = keys or [name]
    if other_keys:
        values = [_merge_values(record, [key, *other_keys]) for record in records]
    else:
        values = [record.get(key) for record in records]
    types = {*map(type, values)} - {NoneType}
    if types <= {str}:
        return pl.Series(name, values, pl.String)
    if types == {float}:
        return pl.Series(name, values, pl.Float64)
    if types <= {int, float}:
        integers = [value for value in values if type(value) is int]
        magnitude = max(max(integers), -min(integers))
        if types == {int} and magnitude < 2**63:
            return pl.Series(name, values, pl.Int64)
        if magnitude < _MAX_EXACT_FLOAT:
            return pl.Series(name, values, pl.Float64)
    return pl.Series(name, [*map(_format_value, values)], pl.String)


def _merge_values(record: Record, keys: list[str]) -> object:
    """Return the value that `record` has for `keys`, or all of them as an object if they differ."""
    values = {key: record[key] for key in keys if record.get(key) is not None}
    first = next(iter(values.values()), None)
    return first if all(value == first for value in values.values()) else values


def _format_value(value: object) -> str | None:
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, float):
        is_exact_integer = value.is_integer() and abs(value) < _MAX_EXACT_FLOAT
        return str(int(value)) if is_exact_integer else format_typed_number(repr(value))
    text = msgspec.json.encode(value).decode()
    return text if isinstance(value, int) else NON_SCALAR_PREFIX + text

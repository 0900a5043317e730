"""Converts JSON objects, from a file or a topic, to columns that keep the types of their values."""

import json
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from operator import attrgetter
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


def read_known_columns(
    block: bytes, keys: tuple[str, ...], names: Sequence[str]
) -> pl.DataFrame | None:
    """Return `create_frame` of the lines of `block`, or None unless they have only `keys`.

    It is twice as fast, because it creates no dictionaries.
    """
    try:
        rows = _create_decoder(keys).decode_lines(block)
    except (ValueError, RecursionError):
        return None
    values = ([*map(attrgetter(f"field_{keys.index(name)}"), rows)] for name in names)
    return pl.DataFrame([*map(_create_column, names, values)])


@lru_cache(maxsize=64)
def _create_decoder(keys: tuple[str, ...]) -> msgspec.json.Decoder[Any]:
    names = {f"field_{index}": key for index, key in enumerate(keys)}
    fields = [(name, Any, None) for name in names]
    row_type = msgspec.defstruct("Row", fields, rename=names, gc=False, forbid_unknown_fields=True)
    return msgspec.json.Decoder(row_type)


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
    frame = []
    for name in columns if names is None else names:
        key, *other_keys = columns.get(name) or by_name.get(normalize_name(name)) or [name]
        if other_keys:
            values = [_merge_values(record, [key, *other_keys]) for record in records]
        else:
            values = [record.get(key) for record in records]
        frame.append(_create_column(name, values))
    return pl.DataFrame(frame)


def group_aliases(names: Sequence[str], aliases: Mapping[str, str]) -> dict[str, list[str]]:
    """Return those of `names` that are read as one column, by its name, which comes first.

    `aliases` has, by normalized name, the one that it is read as.
    """
    spellings, groups = {normalize_name(name): name for name in names}, dict[str, list[str]]()
    for name in names:
        if target := aliases.get(normalize_name(name)):
            own_names = [spellings[target]] if target in spellings else []
            groups.setdefault(spellings.get(target, target), own_names).append(name)
    return groups


def merge_columns(rows: pl.DataFrame, groups: Mapping[str, Sequence[str]]) -> pl.DataFrame:
    """Return `rows` with each row's first value in each of the `group_aliases` that it has."""
    if not groups:
        return rows
    columns = {column.name: column for column in rows}
    for name, names in groups.items():
        if names[0] in columns:
            merged, *others = map(columns.pop, names)
            for other in others:
                pairs = zip(merged.to_list(), other.to_list(), strict=True)
                merged = _create_column(name, [b if a is None else a for a, b in pairs])
            columns[name] = merged
    return pl.DataFrame(columns)


def _create_column(name: str, values: list[Any]) -> pl.Series:
    """Return Int64 or Float64 if that type holds all `values` exactly, and else text."""
    types = {*map(type, values)} - {NoneType}
    if types <= {str}:
        return pl.Series(name, values, pl.String)
    if types == {float}:
        return pl.Series(name, values, pl.Float64)
    if types == {int}:
        integers = pl.Series(name, values, pl.Int64, strict=False)
        if integers.null_count() == values.count(None):
            return integers
    elif types == {int, float} and all(abs(v) < _MAX_EXACT_FLOAT for v in values if type(v) is int):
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
        if not value.is_integer():
            return format_typed_number(repr(value))
        digits = str(int(value))
        return digits if abs(value) < _MAX_EXACT_FLOAT else format_typed_number(digits)
    try:
        text = msgspec.json.encode(value).decode()
    except RecursionError:
        text = "..."
    return text if isinstance(value, int) else NON_SCALAR_PREFIX + text

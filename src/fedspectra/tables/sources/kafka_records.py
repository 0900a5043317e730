"""Converts JSON records to rows, and finds the malformed ones."""

from collections.abc import Callable, Sequence

import msgspec
import polars as pl

_MAX_INVALID_ROW_COUNT = 100
"""More invalid rows in one part are a fault of the feed or of the options."""
_DECODER = msgspec.json.Decoder(dict[str, object])


def decode_records(
    values: Sequence[bytes], known_columns: Sequence[str]
) -> tuple[pl.DataFrame, list[int]]:
    """Return the JSON objects among `values` as String columns, and the index of each row's value.

    The rows have at least `known_columns`, because most writers omit a key whose value is null.
    """
    columns: dict[str, object] = dict.fromkeys(known_columns)
    indices = []
    for index, value in enumerate(values):
        try:
            record = _DECODER.decode(value)
        except (ValueError, RecursionError):
            continue
        if record:
            columns |= record
            indices.append(index)
    if not indices:
        return pl.DataFrame(), []
    lines = b"\n".join([values[index].replace(b"\n", b" ") for index in indices])
    return pl.read_ndjson(lines, schema=dict.fromkeys(columns, pl.String)), indices


def find_invalid_rows(rows: pl.DataFrame, is_valid: Callable[[pl.DataFrame], bool]) -> list[int]:
    """Return the indices of the `rows` that `is_valid` refuses by themselves, by bisection.

    The result is empty if those are many or half of all. The reader then reports the whole part,
    whose rows stay in the spool until the options fit them.
    """
    invalid: list[int] = []
    ranges = [(0, len(rows))]
    while ranges:
        start, stop = ranges.pop()
        if start == stop or is_valid(rows[start:stop]):
            continue
        if stop - start > 1:
            ranges += [(middle := (start + stop) // 2, stop), (start, middle)]
            continue
        invalid.append(start)
        if len(invalid) > _MAX_INVALID_ROW_COUNT or 2 * len(invalid) >= len(rows):
            return []
    return invalid

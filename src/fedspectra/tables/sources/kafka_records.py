"""Converts JSON records to rows."""

from collections.abc import Sequence

import msgspec
import polars as pl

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

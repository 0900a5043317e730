"""A plain batch of a CSV file."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.numbers import is_point_certain
from fedspectra.graph.tables.plain import csv_fields
from fedspectra.graph.tables.plain.conversion import NotPlainError, require_plain
from fedspectra.graph.tables.timestamps import parse_iso_timestamps


class CsvBatch:
    """The rows of `block`, which may start with the header. It advances `context` past them."""

    def __init__(self, block: pa.Buffer, names: list[str], context: FileContext) -> None:
        assert context.separator is not None
        self._names, self._context = names, context
        text, width = np.frombuffer(block, np.uint8), len(names)
        starts = csv_fields.find_fields(text, ord(context.separator), width)
        require_plain(len(starts))
        context.record_offset += (len(starts) - 1) // width
        first_row = text[: starts[width]].tobytes().decode().split(context.separator)
        if [cell.strip(' "\r\n') for cell in first_row] == names:
            starts = starts[width:]
        self.row_count = (len(starts) - 1) // width
        require_plain(self.row_count)
        self._fields = (text, starts, width)

    def read_ids(self, column: str) -> pa.Array:
        codes = np.empty(self.row_count, np.uint64)
        if csv_fields.parse_integers(*self._fields, self._names.index(column), codes):
            return pa.Array.from_buffers(pa.int64(), len(codes), [None, pa.py_buffer(codes)])
        return self._read_text(column)

    def read_numbers(self, columns: Sequence[str]) -> NDArray[np.float32]:
        values, is_decided = self._parse_numbers(columns, np.float32, self._get_decimal_separator())
        if is_decided:
            self._context.decimal_separator = self._context.decimal_separator or "."
        return values

    def read_labels(self, column: str) -> NDArray[np.float64]:
        return self._parse_numbers([column], np.float64, ".")[0].reshape(-1)

    def read_timestamps(self, column: str) -> NDArray[np.float64]:
        try:
            return self._parse_numbers([column], np.float64, self._get_decimal_separator())[0][:, 0]
        except NotPlainError:
            if (seconds := parse_iso_timestamps(self._read_text(column))) is None:
                raise
            return seconds

    def _get_decimal_separator(self) -> str:
        """Return the certain separator, or a character that no field has."""
        return "." if is_point_certain(self._context) else self._context.decimal_separator or "\n"

    def _parse_numbers(
        self, columns: Sequence[str], dtype: DTypeLike, decimal_separator: str
    ) -> tuple[NDArray[Any], bool]:
        indices = np.array([*map(self._names.index, columns)], np.int64)
        values = np.empty((self.row_count, len(columns)), dtype)
        is_plain, is_decided = csv_fields.parse_numbers(
            *self._fields, indices, ord(decimal_separator), values
        )
        require_plain(is_plain)
        return values, is_decided

    def _read_text(self, column: str) -> pa.Array:
        offsets, characters = csv_fields.copy_column(*self._fields, self._names.index(column))
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(characters)]
        return pa.Array.from_buffers(pa.large_string(), self.row_count, buffers)

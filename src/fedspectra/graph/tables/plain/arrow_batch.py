"""A plain batch of typed columns."""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from fedspectra.graph.compute import compile_kernel, view_words
from fedspectra.graph.tables.buffers import mark_nulls, view_values
from fedspectra.graph.tables.timestamps import convert_datetimes, parse_iso_timestamps

_COLUMN_GROUP_SIZE = 8
_TILE_ROW_COUNT = 256


class NotPlainError(Exception):
    """The batch needs the general conversion."""


def require_plain(is_plain: object) -> None:
    if not is_plain:
        raise NotPlainError


class ArrowBatch:
    """The columns of a batch, by name. A number is finite, or NaN if it is missing.

    It asks `read_columns` for a few columns at a time, which bounds the decoded bytes.
    """

    def __init__(self, row_count: int, read_columns: Callable[[Sequence[str]], pa.Table]) -> None:
        self.row_count = row_count
        self._read_columns = read_columns

    def read_ids(self, column: str) -> pa.Array:
        """Return integers, or a `LargeStringArray` that may be invalid UTF-8."""
        ids = self._read_array(column)
        if pa.types.is_integer(ids.type) or ids.type == pa.large_string():
            return ids
        require_plain(is_text_type(ids.type))
        return ids.cast(pa.large_string())

    def read_numbers(self, columns: Sequence[str]) -> NDArray[np.float32]:
        """Return [row, column]."""
        values = np.empty((self.row_count, len(columns)), np.float32)
        for first in range(0, len(columns), _COLUMN_GROUP_SIZE):
            group = self._read_arrays(columns[first : first + _COLUMN_GROUP_SIZE])
            arrays = [_convert_to_floats(array, np.float32) for array in group]
            addresses = np.array([(array.ctypes.data, array.nbytes // 4) for array in arrays])
            require_plain(_write_columns(addresses, values, first))
            del group, arrays
        return values

    def read_labels(self, column: str) -> NDArray[np.float64]:
        return _convert_to_floats(self._read_array(column), np.float64).astype(np.float64)

    def read_timestamps(self, column: str) -> NDArray[np.float64]:
        values = self._read_array(column)
        if pa.types.is_timestamp(values.type):
            return convert_datetimes(values)
        if is_text_type(values.type):
            if (seconds := parse_iso_timestamps(values)) is None:
                raise NotPlainError
            return seconds
        seconds = _convert_to_floats(values, np.float64).astype(np.float64, copy=False)
        require_plain(not np.isinf(seconds).any())
        return seconds

    def _read_array(self, column: str) -> pa.Array:
        return self._read_arrays([column])[0]

    def _read_arrays(self, columns: Sequence[str]) -> list[pa.Array]:
        table = self._read_columns(list(dict.fromkeys(columns)))
        # The kernels trust the lengths, which a damaged footer can misstate.
        require_plain(0 < table.num_rows == self.row_count)
        return [
            values.chunk(0) if values.num_chunks == 1 else values.combine_chunks()
            for values in map(table.column, columns)
        ]


def is_text_type(data_type: pa.DataType) -> bool:
    return data_type in (pa.string(), pa.large_string(), pa.string_view())


def is_number_type(data_type: pa.DataType) -> bool:
    return pa.types.is_integer(data_type) or data_type in (pa.float32(), pa.float64(), pa.bool_())


def _convert_to_floats(values: pa.Array, dtype: DTypeLike) -> NDArray[np.floating]:
    """Return floats in their own type, and other numbers in `dtype`."""
    require_plain(is_number_type(values.type))
    numbers = view_values(values)
    return mark_nulls(numbers if numbers.dtype.kind == "f" else numbers.astype(dtype), values)


@compile_kernel
def _write_columns(addresses: NDArray[np.int64], values: NDArray[np.float32], first: int) -> bool:
    """Fill `values[:, first:]` from float32 or float64 columns. Return whether none is infinite."""
    is_infinite = False
    for start in range(0, len(values), _TILE_ROW_COUNT):
        tile = values[start : start + _TILE_ROW_COUNT]
        for index in range(len(addresses)):
            words = view_words(addresses[index])
            if len(words) == len(values):
                is_infinite |= _write_tile(words.view(np.float32)[start:], tile, first + index)
            else:
                is_infinite |= _write_tile(words.view(np.float64)[start:], tile, first + index)
    return not is_infinite


@compile_kernel
def _write_tile(source: NDArray[np.floating], tile: NDArray[np.float32], column: int) -> bool:
    is_infinite = False
    for row in range(len(tile)):
        tile[row, np.uint64(column)] = value = np.float32(source[row])
        is_infinite |= abs(value) == np.inf
    return is_infinite

"""NumPy views of Arrow arrays. Arrow's own `to_numpy` imports pandas, which takes 0.3 s."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

MEMORY_POOL = pa.system_memory_pool()
"""It shares free memory with NumPy and between threads, which Arrow's default pool does not."""


def view_values(array: pa.Array) -> NDArray[Any]:
    """Return the numbers, Booleans or timestamp ticks of `array`. A null's value is undefined."""
    data_type, buffer = array.type, array.buffers()[1]
    if data_type == pa.bool_():
        return _unpack_bits(array, buffer)
    kind = "u" if pa.types.is_unsigned_integer(data_type) else "i"
    kind = "f" if pa.types.is_floating(data_type) else kind
    size = data_type.byte_width
    return np.frombuffer(buffer, f"{kind}{size}", len(array), array.offset * size)


def mark_nulls(numbers: NDArray[Any], array: pa.Array) -> NDArray[Any]:
    """Return the floats `numbers` with NaN wherever `array` is null."""
    if not array.null_count:
        return numbers
    return np.where(_unpack_bits(array, array.buffers()[0]), numbers, np.nan)


def _unpack_bits(array: pa.Array, buffer: pa.Buffer) -> NDArray[np.uint8]:
    bits = np.unpackbits(np.frombuffer(buffer, np.uint8), bitorder="little")
    return bits[array.offset :][: len(array)]

"""Kernels that find and parse the fields of a CSV block."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_inline_kernel, compile_kernel
from fedspectra.graph.digits import MAX_DIGIT_COUNT, MINUS, ZERO, Text, parse_integer, read_digits
from fedspectra.graph.vectors import LINE_BYTES, find_lowest_bit, mark_character

Starts = NDArray[np.int32]
"""Where each field starts, row by row, and then where one more would."""

_QUOTE, _LINE_FEED, _CARRIAGE_RETURN, _PLUS, _LOWER_E, _UPPER_E = b'"\n\r+eE'
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(23)])


@compile_kernel
def find_fields(text: Text, separator: int, width: int) -> Starts:
    """Return the fields of `text`, or an empty array unless it is a plain table of `width` columns.

    Plain text is ASCII, and a quote encloses a whole field without a separator, quote or line end.
    """
    line_count = separator_count = quote_count = return_count = high_count = np.int32(0)
    for index in range(len(text)):
        character = text[index]
        line_count = np.int32(line_count + (character == _LINE_FEED))
        separator_count = np.int32(separator_count + (character == np.uint8(separator)))
        quote_count = np.int32(quote_count + (character == _QUOTE))
        return_count = np.int32(return_count + (character == _CARRIAGE_RETURN))
        high_count = np.int32(high_count + (character >= 128))
    row_count = line_count + (text[-1] != _LINE_FEED)
    if high_count or separator_count != row_count * (width - 1):
        return np.empty(0, np.int32)
    starts = _split_fields(text, separator, row_count * width)
    for row in range(1, line_count + 1):
        end = starts[row * width] - 1
        if text[end] != _LINE_FEED:
            return starts[:0]
        return_count -= end > 0 and text[end - 1] == _CARRIAGE_RETURN
    if quote_count:
        for field in range(len(starts) - 1):
            quote_count -= 2 * (_get_field(text, starts, field)[0] > starts[field])
    return starts[:0] if quote_count or return_count else starts


@compile_kernel
def _split_fields(text: Text, separator: int, field_count: int) -> Starts:
    starts = np.empty(field_count + 1, np.int32)
    starts[0], starts[-1] = 0, len(text) + 1
    count = np.uint64(1)
    for first in range(0, len(text), LINE_BYTES):
        mask = mark_character(text, first, separator) | mark_character(text, first, _LINE_FEED)
        while mask:
            starts[count] = first + np.int64(find_lowest_bit(mask)) + 1
            count += np.uint64(1)
            mask &= mask - np.uint64(1)
    return starts


@compile_inline_kernel
def _get_field(text: Text, starts: Starts, field: int) -> tuple[int, int]:
    """Return the range of a field's value, without quotes or a carriage return."""
    first, end = int(starts[np.uint64(field)]), starts[np.uint64(field + 1)] - 1
    if end > first and text[np.uint64(end - 1)] == _CARRIAGE_RETURN:
        end -= 1
    if end > first + 1 and text[np.uint64(first)] == text[np.uint64(end - 1)] == _QUOTE:
        return first + 1, end - 1
    return first, end


@compile_kernel
def parse_integers(
    text: Text, starts: Starts, width: int, column: int, values: NDArray[np.uint64]
) -> bool:
    """Fill `values`, and return whether `column` has only signed 64-bit integers as printed."""
    for row in range(len(values)):
        first, end = _get_field(text, starts, row * width + column)
        is_integer, values[row] = parse_integer(text, first, end)
        if not is_integer:
            return False
    return True


@compile_kernel
def copy_column(
    text: Text, starts: Starts, width: int, column: int
) -> tuple[NDArray[np.int64], Text]:
    """Return the offsets and the characters of the values of `column`."""
    offsets = np.zeros((len(starts) - 1) // width + 1, np.int64)
    size = 0
    for field in range(column, len(starts) - 1, width):
        size += starts[field + 1] - starts[field]
    characters = np.empty(size, np.uint8)
    for row in range(len(offsets) - 1):
        first, end = _get_field(text, starts, row * width + column)
        source, target = text[first:end], characters[offsets[row] :]
        for index in range(len(source)):
            target[index] = source[index]
        offsets[row + 1] = offsets[row] + len(source)
    return offsets, characters


@compile_kernel
def parse_numbers(
    text: Text,
    starts: Starts,
    width: int,
    columns: NDArray[np.int64],
    decimal_separator: int,
    values: NDArray[np.floating],
) -> tuple[bool, bool]:
    """Fill `values[row, index]` from `columns[index]`, with NaN for an empty cell.

    Return whether all are plain numbers, and whether one has a `decimal_separator` that cannot
    separate thousands.
    """
    is_decided = False
    for row in range(len(values)):
        for index in range(len(columns)):
            first, end = _get_field(text, starts, row * width + columns[index])
            value, is_exact, fraction_size = _parse_number(text, first, end, decimal_separator)
            if not is_exact and (values.itemsize == 8 or not _is_float32_certain(value)):
                return False, False
            values[row, index] = value
            is_decided |= fraction_size > 0 and (fraction_size != 3 or not 1 <= abs(value) < 1000)
            if abs(values[row, index]) == np.inf:
                return False, False
    return True, is_decided


@compile_inline_kernel
def _parse_number(
    text: Text, first: int, end: int, decimal_separator: int
) -> tuple[float, bool, int]:
    """Return the value, whether it is correctly rounded, and its digits after the separator.

    An inexact value is within a few units in the last place, or is infinite if the text is not
    a plain number.
    """
    if first == end:
        return np.nan, True, 0
    is_negative = text[np.uint64(first)] == MINUS
    start = first + is_negative
    position, mantissa = read_digits(text, start, end, np.uint64(0))
    whole_size, fraction_size, exponent = position - start, 0, 0
    if whole_size == 0 or whole_size > MAX_DIGIT_COUNT:
        return np.inf, True, 0
    whole_size *= mantissa != 0
    if position + 1 < end and text[np.uint64(position)] == decimal_separator:
        start = position + 1
        position, mantissa = read_digits(text, start, end, mantissa)
        fraction_size = position - start
        while (
            whole_size <= 0 and whole_size + fraction_size > MAX_DIGIT_COUNT and text[start] == ZERO
        ):
            start, whole_size = start + 1, whole_size - 1
        if fraction_size == 0:
            return np.inf, True, 0
    if 1 < end - position <= 5 and text[position] in (_LOWER_E, _UPPER_E):
        sign = text[position + 1]
        start = position + 1 + (sign in (MINUS, _PLUS))
        if start < end:
            position, size = read_digits(text, start, end, np.uint64(0))
            exponent = int(np.int64(size)) * (-1 if sign == MINUS else 1)
    exponent -= fraction_size
    if position < end or whole_size + fraction_size > MAX_DIGIT_COUNT or abs(exponent) > 44:
        return np.inf, True, 0
    # Both operands of the one operation are exact, unless `is_exact` is false.
    value, is_exact = np.float64(mantissa), mantissa <= np.uint64(2**53) and abs(exponent) <= 22
    power = _POWERS_OF_TEN[min(abs(exponent), 22)] * _POWERS_OF_TEN[max(abs(exponent) - 22, 0)]
    value = value / power if exponent < 0 else value * power
    return -value if is_negative else value, bool(is_exact), fraction_size


@compile_inline_kernel
def _is_float32_certain(value: float) -> bool:
    """Return whether a few units in the last place of `value` cannot change its float32."""
    return bool(np.float32(value * (1 - 1e-15)) == np.float32(value * (1 + 1e-15)))

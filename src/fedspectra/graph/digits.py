"""Kernels that parse decimal numbers from UTF-8 text."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_inline_kernel
from fedspectra.graph.vectors import load_word

Text = NDArray[np.uint8]

MINUS, ZERO = b"-0"
MAX_DIGIT_COUNT = 19
"""The most digits that always fit 64 bits."""
_EACH_BYTE = 0x0101010101010101


@compile_inline_kernel
def read_digits(text: Text, position: int, end: int, value: np.uint64) -> tuple[int, np.uint64]:
    """Return where the digits from `position` end, and `value` followed by them, modulo 2**64."""
    while position + 8 <= end:
        word = load_word(text, position) - np.uint64(ZERO * _EACH_BYTE)
        if (word | word + np.uint64(0x76 * _EACH_BYTE)) & np.uint64(0x80 * _EACH_BYTE):
            break
        # Each step joins neighbouring groups of digits.
        word = (word * np.uint64(10) + (word >> np.uint64(8))) & np.uint64(0x00FF00FF00FF00FF)
        word = (word * np.uint64(100) + (word >> np.uint64(16))) & np.uint64(0x0000FFFF0000FFFF)
        word = (word * np.uint64(10**4) + (word >> np.uint64(32))) & np.uint64(0xFFFFFFFF)
        value = value * np.uint64(10**8) + word
        position += 8
    while position < end:
        digit = np.uint64(text[np.uint64(position)]) - np.uint64(ZERO)
        if digit > np.uint64(9):
            break
        value = value * np.uint64(10) + digit
        position += 1
    return position, value


@compile_inline_kernel
def parse_integer(text: Text, first: int, end: int) -> tuple[bool, np.uint64]:
    """Return whether `text[first:end]` is a signed 64-bit integer as printed, and its bits."""
    if first == end:
        return False, np.uint64(0)
    is_negative = text[np.uint64(first)] == MINUS
    start = first + is_negative
    if not 0 < end - start <= MAX_DIGIT_COUNT or (
        text[np.uint64(start)] == ZERO and end - first > 1
    ):
        return False, np.uint64(0)
    position, value = read_digits(text, start, end, np.uint64(0))
    is_integer = position == end and value < np.uint64(1 << 63) + np.uint64(is_negative)
    return bool(is_integer), np.uint64(0) - value if is_negative else value

"""Cuts a CSV stream into blocks of whole rows, which can then be parsed independently."""

import csv
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_inline_kernel, compile_kernel
from fedspectra.graph.tables.buffers import MEMORY_POOL
from fedspectra.graph.vectors import LINE_BYTES, find_lowest_bit, mark_character

_QUOTE, _LINE_FEED, _CARRIAGE_RETURN = b'"\n\r'
_MAX_ROW_BYTES = 1 << 24


def split_blocks(stream: pa.NativeFile, separator: str, block_size: int) -> Iterator[pa.Buffer]:
    """Yield the UTF-8 text of `stream` in blocks of about `block_size` bytes.

    The first is twice as large, because its values must determine the formats.
    """
    remainder, read_size = np.empty(0, np.uint8), 2 * block_size
    is_last = False
    while not is_last:
        block = pa.allocate_buffer(len(remainder) + read_size, MEMORY_POOL)
        text = np.frombuffer(block, np.uint8)
        size = len(remainder)
        text[:size] = remainder
        while size < len(text) and (count := stream.readinto(text[size:])):
            size += count
        is_last, read_size = size < len(text), block_size
        rows_end, is_quoted = _find_rows_end(text[:size], ord(separator))
        remainder = text[rows_end:size].copy()
        if (is_last and is_quoted) or len(remainder) > _MAX_ROW_BYTES:
            start = remainder[:80].tobytes().decode(errors="replace")
            raise csv.Error(f"the row that starts with {start!r} does not end")
        if end := size if is_last else rows_end:
            yield block[:end]


@compile_kernel
def _find_rows_end(text: NDArray[np.uint8], separator: int) -> tuple[int, bool]:
    """Return the length of the whole rows of `text`, and whether it ends inside quotes."""
    last_line_end, closed_at, is_quoted = -1, -2, False
    for first in range(0, len(text), LINE_BYTES):
        mask = _mark_quotes_and_line_ends(text, first)
        while mask:
            index = first + int(np.int64(find_lowest_bit(mask)))
            mask &= mask - np.uint64(1)
            if text[index] != _QUOTE:
                last_line_end = last_line_end if is_quoted else index
            elif is_quoted:
                is_quoted, closed_at = False, index
            else:
                # As in the parser, a quote is an ordinary character unless it starts a field or is
                # the second of an escaped pair.
                is_quoted = index - 1 in (last_line_end, closed_at) or text[index - 1] == separator
    return last_line_end + 1, is_quoted


@compile_inline_kernel
def _mark_quotes_and_line_ends(text: NDArray[np.uint8], first: int) -> np.uint64:
    mask = np.uint64(0)
    for character in (_QUOTE, _LINE_FEED, _CARRIAGE_RETURN):
        mask |= mark_character(text, first, character)
    return mask

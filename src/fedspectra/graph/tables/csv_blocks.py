"""Cuts a CSV stream into blocks of whole rows, which can then be parsed independently."""

import csv
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel

_QUOTE, _LINE_FEED, _CARRIAGE_RETURN = b'"\n\r'
_MAX_ROW_BYTES = 1 << 24


def split_blocks(stream: pa.NativeFile, separator: str, block_size: int) -> Iterator[pa.Buffer]:
    """Yield the UTF-8 text of `stream` in blocks of about `block_size` bytes."""
    remainder = np.empty(0, np.uint8)
    is_last = False
    while not is_last:
        block = pa.allocate_buffer(len(remainder) + block_size)
        text = np.frombuffer(block, np.uint8)
        size = len(remainder)
        text[:size] = remainder
        while size < len(text) and (count := stream.readinto(text[size:])):
            size += count
        is_last = size < len(text)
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
    has_quote = False
    for index in range(len(text)):
        has_quote |= text[index] == _QUOTE
    rows_end, closed_at, is_quoted = 0, -2, False
    if not has_quote:
        rows_end = len(text)
        while rows_end and not _is_line_end(text[rows_end - 1]):
            rows_end -= 1
        return rows_end, is_quoted
    for index in range(len(text)):
        if text[index] != _QUOTE:
            if _is_line_end(text[index]) and not is_quoted:
                rows_end = index + 1
        elif is_quoted:
            is_quoted, closed_at = False, index
        else:
            # As in the parser, a quote is an ordinary character unless it starts a field or is
            # the second of an escaped pair.
            is_quoted = index in (rows_end, closed_at + 1) or text[index - 1] == separator
    return rows_end, is_quoted


@compile_kernel
def _is_line_end(character: int) -> bool:
    return character in (_LINE_FEED, _CARRIAGE_RETURN)

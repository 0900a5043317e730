"""Cuts a CSV stream into blocks of whole rows, and refuses quotes that would merge rows."""

import csv
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.tables.source import Quoting

_QUOTE, _BACKSLASH, _LINE_FEED, _CARRIAGE_RETURN = b'"\\\n\r'
_MAX_ROW_BYTES = 1 << 24


class _Scan(NamedTuple):
    rows_end: int
    """The length of the whole rows."""
    merged_row_start: int
    """Where the first row starts whose quotes seem to enclose other rows, or -1."""
    misplaced_count: int
    """Quotes that neither start nor end a field, and are not escaped."""


def split_blocks(
    stream: pa.NativeFile,
    separator: str,
    field_count: int,
    quoting: Quoting | None,
    block_size: int,
) -> Iterator[pa.Buffer]:
    """Yield the UTF-8 text of `stream` in blocks of about `block_size` bytes.

    A quote that is escaped with a backslash, as Spark does, is rewritten as a doubled one.
    """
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
        if is_last and size:
            text[size], size = _LINE_FEED, size + 1
        text = text[:size]
        scan = _scan_block(text, ord(separator), field_count, quoting, is_last)
        remainder = text[scan.rows_end :].copy()
        if scan.merged_row_start >= 0:
            raise _create_error(text[scan.merged_row_start :], "has quotes around later rows")
        if len(remainder) > (0 if is_last else _MAX_ROW_BYTES):
            raise _create_error(remainder, "does not end")
        if scan.rows_end:
            yield block[: scan.rows_end]


@compile_kernel
def count_lines(text: NDArray[np.uint8]) -> int:
    """Return the number of lines of `text` that are terminated and not empty."""
    count = 0
    for index in range(len(text) - 1):
        count += _is_line_end(text[index + 1]) > _is_line_end(text[index])
    return count


def _create_error(text: NDArray[np.uint8], problem: str) -> csv.Error:
    start = text[:80].tobytes().decode(errors="replace")
    return csv.Error(f"the row that starts with {start!r} {problem}")


def _scan_block(
    text: NDArray[np.uint8],
    separator: int,
    field_count: int,
    quoting: Quoting | None,
    is_last: bool,
) -> _Scan:
    """Scan `text` under `quoting`, or else under the escape that leaves fewer faults."""

    def scan_text(text: NDArray[np.uint8], has_escapes: bool) -> _Scan:
        quote = -1 if quoting == "none" else _QUOTE
        # With the option, lines inside quotes are text even if they look like rows.
        row_separator_count = len(text) if quoting else field_count - 1
        return _Scan(*_scan_rows(text, separator, row_separator_count, quote, has_escapes))

    def count_faults(scan: _Scan) -> int:
        is_open = is_last and scan.rows_end < len(text)
        return scan.misplaced_count + (scan.merged_row_start >= 0) + is_open

    scan = scan_text(text, has_escapes=False)
    if quoting == "backslash" or (quoting is None and _has_escaped_quote(text)):
        escaped = scan_text(rewritten := text.copy(), has_escapes=True)
        if quoting or count_faults(escaped) < count_faults(scan):
            text[: escaped.rows_end] = rewritten[: escaped.rows_end]
            return escaped
    return scan


@compile_kernel
def _has_escaped_quote(text: NDArray[np.uint8]) -> bool:
    is_found = False
    for index in range(len(text) - 1):
        is_found |= (text[index] == _BACKSLASH) & (text[index + 1] == _QUOTE)
    return is_found


@compile_kernel
def _scan_rows(
    text: NDArray[np.uint8], separator: int, row_separator_count: int, quote: int, has_escapes: bool
) -> tuple[int, int, int]:
    """Return the fields of `_Scan`. With `has_escapes`, double the escaped quotes of `text`.

    A row of several lines is merged if text follows a closing quote, or if both its first and its
    last line have the `row_separator_count` separators of a whole row.
    """
    has_quote = False
    for index in range(len(text)):
        has_quote |= text[index] == quote
    if not has_quote:
        rows_end = len(text)
        while rows_end and not _is_line_end(text[rows_end - 1]):
            rows_end -= 1
        return rows_end, -1, 0
    rows_end, merged_row_start, misplaced_count, row_misplaced_count = 0, -1, 0, 0
    separator_count, first_line_count, closed_at, escaped_at, is_quoted = 0, -1, -2, -2, False
    for index in range(len(text)):
        character, following = text[index], text[min(index + 1, len(text) - 1)]
        if character == separator:
            separator_count += 1
        elif _is_line_end(character):
            if not is_quoted:
                is_row_like = min(first_line_count, separator_count) >= row_separator_count
                is_merged = first_line_count >= 0 and (is_row_like or row_misplaced_count > 0)
                if is_merged and merged_row_start < 0:
                    merged_row_start = rows_end
                misplaced_count += row_misplaced_count
                rows_end, first_line_count, row_misplaced_count = index + 1, -1, 0
            elif first_line_count < 0:
                first_line_count = separator_count
            separator_count = 0
        elif character == _BACKSLASH and has_escapes and is_quoted and index != escaped_at:
            escaped_at = index + 1
            if following == quote:
                text[index], is_quoted, closed_at = quote, False, index
        elif character == quote and is_quoted:
            is_quoted, closed_at = False, index
            is_field_end = following == separator or _is_line_end(following)
            row_misplaced_count += not (is_field_end or following == quote)
        elif character == quote:
            # As in the parser, a quote is an ordinary character unless it starts a field or is
            # the second of an escaped pair.
            is_quoted = index in (rows_end, closed_at + 1) or text[index - 1] == separator
            misplaced_count += not is_quoted
    return rows_end, merged_row_start, misplaced_count


@compile_kernel
def _is_line_end(character: int) -> bool:
    return (character == _LINE_FEED) | (character == _CARRIAGE_RETURN)

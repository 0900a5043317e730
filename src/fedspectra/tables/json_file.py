"""Streams a JSON lines file."""

import codecs
import io
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache, partial

import polars as pl

from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.compression import READ_ERRORS, open_decompressed
from fedspectra.tables.context import Decoder, FileContext
from fedspectra.tables.json_records import (
    Record,
    create_frame,
    decode_lines,
    decode_record,
    list_columns,
    read_known_columns,
)
from fedspectra.tables.parts import Part

_BLOCK_BYTES = 1 << 22
_JSON_NAME = re.compile(r".*\.(jsonl?|ndjson)(\.\w+)?", re.IGNORECASE | re.DOTALL)
_OBJECT_START = re.compile(rb'(\xef\xbb\xbf)?\s*\{\s*"[^"\n]*"\s*:')
_NULL_MEMBER = re.compile(rb'[^\\]"\s*:\s*null\s*[,}]')
_SIGNATURE_BYTES = 1 << 10


def is_json(part: Part) -> bool:
    """Return whether `part`, compressed or not, is named as JSON or starts with an object."""
    if _JSON_NAME.fullmatch(part.name):
        return True
    with suppress(*READ_ERRORS), open_decompressed(part) as stream:  # The reader reports them.
        return bool(_OBJECT_START.match(stream.read(_SIGNATURE_BYTES)))
    return False


def has_records(part: Part) -> bool:
    """Return whether the rows of `part` are JSON objects, and False if it cannot be opened."""
    with suppress(InputError, OSError):
        return part.has_records or is_json(part)
    return False


@lru_cache(maxsize=1 << 16)
def has_explicit_nulls(part: Part) -> bool:
    """Return whether `part` is a JSON file whose writer does not omit the keys that are null."""
    return is_json(part) and any(_NULL_MEMBER.search(block) for _, block in _iter_blocks(part))


class JsonFile:
    """The column names and the batches of a UTF-8 file that has one JSON object per line."""

    separator = None

    def __init__(self, part: Part) -> None:
        self._part = part
        self.names = _read_names(part)
        if not self.names:
            raise IncompleteFileError(f"{part.name}: the file is empty. It needs an object.")

    def iter_decoders(self, columns: Sequence[str]) -> Iterator[Decoder]:
        """Yield the decoders of `columns` in row order. An absent key is null."""
        for line_count, block in _iter_blocks(self._part):
            yield partial(self._parse_block, line_count, block, columns)

    def read_together(
        self, parts: Sequence[Part], columns: Sequence[str], context: FileContext
    ) -> tuple[pl.DataFrame, list[int]]:
        """Raise `InputError`, so that the caller reads each of `parts` by itself."""
        raise InputError(f"{self._part.name}: JSON files can differ in their keys.")

    def _parse_block(
        self, line_count: int, block: bytes, columns: Sequence[str], context: FileContext
    ) -> pl.DataFrame:
        if (frame := read_known_columns(block, (*self.names,), columns)) is not None:
            return frame
        return create_frame(_decode_block(self._part, line_count, block), columns)


@lru_cache(maxsize=1 << 16)
def _read_names(part: Part) -> list[str]:
    """Return the columns of all lines, because most writers omit a key whose value is null."""
    names: list[str] = []
    for line_count, block in _iter_blocks(part):
        if read_known_columns(block, (*names,), ()) is not None:
            continue
        known = {*map(normalize_name, names)}
        columns = list_columns(_decode_block(part, line_count, block))
        names += [name for name in columns if normalize_name(name) not in known]
    return names


def _decode_block(part: Part, line_count: int, block: bytes) -> list[Record]:
    """Return the objects of `block`, which follows `line_count` lines of `part`."""
    with suppress(ValueError):
        return decode_lines(block)
    for number, line in enumerate(block.split(b"\n"), line_count + 1):
        try:
            decode_record(line.strip() or b"{}")
        except ValueError as error:
            cause = getattr(error, "msg", error)
            raise InputError(
                f"{part.name}: line {number} is invalid JSON ({cause}): "
                f"{line[:80].decode(errors='replace')!r}. Write one object per line, in UTF-8."
            ) from error
    raise AssertionError("decode_lines has refused only valid lines")


def _iter_blocks(part: Part) -> Iterator[tuple[int, bytes]]:
    """Yield blocks of whole lines, each after the number of lines before it."""
    line_count = 0
    with _translate_errors(part), io.BufferedReader(open_decompressed(part)) as stream:
        while block := stream.read(_BLOCK_BYTES) + stream.readline():
            if not block.isspace():
                yield line_count, block.removeprefix(codecs.BOM_UTF8)
            line_count += block.count(b"\n")


@contextmanager
def _translate_errors(part: Part) -> Iterator[None]:
    try:
        yield
    except READ_ERRORS as error:
        raise IncompleteFileError(
            f"{part.name}: cannot read the file to its end ({error}). Export it again."
        ) from error

"""Splits a file into chunks that threads decode and convert at the same time."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from copy import copy
from functools import partial
from typing import TypeVar

import polars as pl

from fedspectra.graph.tables.columns import Header, get_required_names
from fedspectra.graph.tables.context import Decoder, FileContext
from fedspectra.graph.tables.conversion import Converter
from fedspectra.graph.tables.csv_file import CsvFile
from fedspectra.graph.tables.parquet_file import ParquetFile, is_parquet
from fedspectra.graph.tables.parts import Part, check_unchanged, open_part, wait_until_settled
from fedspectra.graph.tables.rows import Rows
from fedspectra.graph.tables.source import TableOptions
from fedspectra.protocol.errors import InputError

T = TypeVar("T", pl.DataFrame, Rows)

Conversion = Callable[[Converter, pl.DataFrame, FileContext], T]
"""`Converter.convert_batch` or `Converter.convert_rows`."""


def iter_chunks(
    part: Part, roles: Sequence[str], options: TableOptions, conversion: Conversion[T]
) -> Iterator[Callable[[], T]]:
    """Yield the chunks of `part` in row order, at least one.

    A chunk may wait for the earlier ones to be called. Once all have returned, the caller must
    check that the file is unchanged.
    """
    with _translate_errors(part):
        table, converter = open_table(part, roles, options)
        convert = partial(conversion, converter)
        known = FileContext(str(part.path), options, table.separator)
        boundaries: deque[Future[FileContext]] = deque([Future()])
        boundaries[0].set_result(known)
        for index, decode in enumerate(table.iter_decoders(converter.columns)):
            if index == 1 and converter.needs_first_batch:
                boundaries[-1].result()
            start = boundaries[-1]
            boundaries.append(Future())
            while boundaries[0].done():
                known = boundaries.popleft().result()
            yield partial(_convert_chunk, part, decode, convert, known, start, boundaries[-1])


def open_table(
    part: Part, roles: Sequence[str], options: TableOptions
) -> tuple[ParquetFile | CsvFile, Converter]:
    """Read the header of `part`, and match it to `roles`."""
    with _translate_errors(part):
        table: ParquetFile | CsvFile
        if is_parquet(file := open_part(part)):
            table = ParquetFile(part.path, file)
        else:
            wait_until_settled(part, options.settle_seconds)
            table = CsvFile(part.path, get_required_names(roles, options), options.encoding)
        return table, Converter(Header(str(part.path), table.names), roles, options)


def _convert_chunk(
    part: Part,
    decode: Decoder,
    convert_batch: Callable[[pl.DataFrame, FileContext], T],
    known: FileContext,
    start: Future[FileContext],
    end: Future[FileContext],
) -> T:
    """Return what a serial reader would, and set `end` to the context that follows the chunk.

    The chunk is converted in the `known` context, without waiting for the one at its `start`. That
    is repeated if it fails, as the message needs the row number, or if the formats differ.
    """

    def convert(initial: FileContext) -> tuple[T, FileContext]:
        context = copy(initial)
        rows = convert_batch(decode(context), context)
        context.row_offset += len(rows)
        return rows, context

    try:
        with _translate_errors(part):
            try:
                rows, context = convert(known)
                is_valid = context.rebase_onto(known, start.result())
            except InputError:
                is_valid = False
            if not is_valid:
                rows, context = convert(start.result())
    except BaseException as error:
        end.set_exception(error)
        raise
    end.set_result(context)
    return rows


@contextmanager
def _translate_errors(part: Part) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{part.path}: cannot read the file ({error}).") from error
    except InputError:
        # A concurrent write is the cause of whatever else was found.
        check_unchanged(part)
        raise

"""Splits a file into chunks that threads decode and convert at the same time."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from copy import copy
from functools import partial
from typing import NamedTuple

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.compression import has_content
from fedspectra.tables.context import Decoder, FileContext, Formats
from fedspectra.tables.conversion import Converter
from fedspectra.tables.parts import Part
from fedspectra.tables.table import OpenPart, Table, translate_read_errors


class Chunk(NamedTuple):
    """A canonical frame, and the formats of its file up to the frame's last row."""

    frame: pl.DataFrame
    formats: Formats
    exact_ids: Mapping[str, pl.Series]
    """By role, the ids of `frame` before loose matching. It is empty under other matching."""
    first_row: int = 0
    """The number of the file's data rows before the chunk."""
    row_indices: pl.Series | None = None
    """If rows were dropped, the index that each row of `frame` had in the chunk."""

    def compute_file_rows(self) -> pl.Series:
        """Return the data row in the file of each row of `frame`, from 1."""
        indices = self.row_indices
        indices = pl.int_range(self.frame.height, eager=True) if indices is None else indices
        return indices.cast(pl.Int64) + self.first_row + 1

    def select_ids(self, role: str) -> pl.DataFrame:
        """Return the column `role` as `id`, and its ids before loose matching as `exact_id`."""
        ids = self.frame[role]
        return pl.DataFrame({"id": ids, "exact_id": self.exact_ids.get(role, ids)})


def iter_chunks(part: Part, table: Table) -> Iterator[Callable[[], Chunk]]:
    """Yield the chunks of `part` in row order, at least one unless the file has no content.

    A chunk may wait for the earlier ones to be called. Once all have returned, the caller must
    check that the file is unchanged.
    """
    if not has_content(part) and table.skips_empty_files:
        return
    opened = OpenPart(table, part)
    converter, known = opened.converter, opened.context
    with translate_read_errors(part):
        boundaries: deque[Future[FileContext]] = deque([Future()])
        boundaries[0].set_result(known)
        for index, decode in enumerate(opened.iter_decoders()):
            if index == 1 and converter.needs_first_batch:
                boundaries[-1].result()
            start = boundaries[-1]
            boundaries.append(Future())
            while boundaries[0].done():
                known = boundaries.popleft().result()
            yield partial(_convert_chunk, part, decode, converter, known, start, boundaries[-1])


def _convert_chunk(
    part: Part,
    decode: Decoder,
    converter: Converter,
    known: FileContext,
    start: Future[FileContext],
    end: Future[FileContext],
) -> Chunk:
    """Return what a serial reader would, and set `end` to the context that follows the chunk.

    The chunk is converted in the `known` context, without waiting for the one at its `start`. That
    is repeated if it fails, as the message needs the row number, or if the formats differ.
    """

    def convert(initial: FileContext) -> tuple[pl.DataFrame, FileContext]:
        context = copy(initial)
        rows = converter.convert_batch(batch := decode(context), context)
        context.row_offset += len(batch)
        return rows, context

    try:
        with translate_read_errors(part):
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
    first_row = start.result().row_offset
    return Chunk(rows, context.formats, context.exact_ids, first_row, context.kept_row_indices)

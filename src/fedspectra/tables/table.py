"""A table's part files: how each is opened, and the formats that they share."""

import heapq
import os
import zlib
from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial
from itertools import accumulate

import msgspec
import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, get_required_names, normalize_name
from fedspectra.tables.context import Decoder, FileContext, Formats
from fedspectra.tables.conversion import Converter
from fedspectra.tables.csv_file import CsvFile
from fedspectra.tables.parquet_file import ParquetFile, is_parquet
from fedspectra.tables.parts import Part, check_unchanged, open_part, wait_until_settled
from fedspectra.tables.source import TableOptions, encode_options

_PROBED_PART_COUNT = 32
_PROBE_FORMATS = {"decimal_separator": {"."}, "date_order": {"day-first"}}
"""Arbitrary values, so that one ambiguous column does not hide what the next one determines."""


@dataclass(frozen=True)
class Table:
    parts: Sequence[Part]
    roles: tuple[str, ...]
    options: TableOptions
    may_be_empty: bool = False

    @cached_property
    def skips_empty_files(self) -> bool:
        """Whether a file of 0 bytes is a part without rows. Otherwise it is unfinished."""
        return self.may_be_empty or any(part.size for part in self.parts)

    def find_formats(self, name: str) -> Set[str]:
        """Return the values that a sample of the part files determines for the format `name`."""
        return {formats[name] for formats in self._probed_formats if name in formats}

    @cached_property
    def _probed_formats(self) -> list[Formats]:
        # A sample by hash spans the window, and changes little when the window slides.
        parts = heapq.nsmallest(
            _PROBED_PART_COUNT, self.parts, key=lambda part: zlib.crc32(os.fsencode(part.name))
        )
        return [_probe_formats(part, self.roles, encode_options(self.options)) for part in parts]


class OpenPart:
    """A part file of `table` whose header has been read and matched to the roles."""

    def __init__(self, table: Table, part: Part) -> None:
        options = table.options
        self._file: ParquetFile | CsvFile
        with translate_read_errors(part):
            if is_parquet(file := open_part(part)):
                self._file = ParquetFile(part.path, file)
            else:
                wait_until_settled(part, options.settle_seconds)
                self._file = CsvFile(part.path, get_required_names(table.roles, options), options)
            stored_names = {*map(normalize_name, self._file.names)}
            self._partition = {
                name: value
                for name, value in part.partition
                if normalize_name(name) not in stored_names
            }
            header = Header(part.name, [*self._file.names, *self._partition])
            self.converter = Converter(header, table.roles, options)
        self.context = FileContext(part.name, options, self._file.separator, table.find_formats)
        """The context of the first batch."""

    def iter_decoders(self) -> Iterator[Decoder]:
        """Yield the decoders of the converter's columns in row order, at least one."""
        columns = [name for name in self.converter.columns if name not in self._partition]
        for decode in self._file.iter_decoders(columns):
            yield partial(self._add_partition_columns, decode) if self._partition else decode

    def read_together(self, parts: Sequence[Part]) -> tuple[pl.DataFrame, list[int]]:
        """Return one canonical frame of `parts`, of which this is the first, and their row counts.

        Raise `InputError` if a part is invalid, or differs from this one in its layout or formats.
        """
        columns = [name for name in self.converter.columns if name not in self._partition]
        with translate_read_errors(parts[0]):
            frame, row_counts = self._file.read_together(parts, columns, self.context)
        for name in self._partition.keys() & self.converter.columns:
            values = pl.Series(name, [dict(part.partition)[name] for part in parts], pl.String)
            frame = frame.with_columns(values.gather(np.arange(len(parts)).repeat(row_counts)))
        for part in parts:
            check_unchanged(part)
        last_rows = [stop - 1 for stop in accumulate(row_counts)]
        self.converter.reject_total_rows(frame, last_rows, self.context)
        return self.converter.convert_batch(frame, self.context), row_counts

    def _add_partition_columns(self, decode: Decoder, context: FileContext) -> pl.DataFrame:
        columns = (pl.lit(value, pl.String).alias(name) for name, value in self._partition.items())
        return decode(context).with_columns(columns)


@contextmanager
def translate_read_errors(part: Part) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{part.name}: cannot read the file ({error}).") from error
    except InputError:
        # A concurrent write is the cause of whatever else was found.
        check_unchanged(part)
        raise


@lru_cache(maxsize=1 << 10)
def _probe_formats(part: Part, roles: tuple[str, ...], options: str) -> Formats:
    """Return the formats of the first batch of `part`, or none if that is invalid."""
    with suppress(InputError):
        opened = OpenPart(Table((), roles, msgspec.json.decode(options, type=TableOptions)), part)
        context = opened.context
        context.find_table_formats = lambda name: _PROBE_FORMATS.get(name, set())
        opened.converter.convert_batch(next(opened.iter_decoders())(context), context)
        return context.formats
    return {}

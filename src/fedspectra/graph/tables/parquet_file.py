"""Streams a Parquet file."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import polars as pl
import pyarrow as pa
import pyarrow.parquet

from fedspectra.graph.tables.buffers import MEMORY_POOL
from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.decoder import Decoder, RawBatch
from fedspectra.graph.tables.plain.arrow_batch import (
    ArrowBatch,
    is_number_type,
    is_text_type,
)
from fedspectra.protocol.errors import IncompleteFileError, InputError

Batch = TypeVar("Batch", bound=Sized)

_MAGIC = b"PAR1"
_BATCH_CELL_COUNT = 3 << 18
_MAX_GROUP_CELL_COUNT = 3 << 20
_MAX_EAGER_CELL_COUNT = 1 << 18
"""A larger batch is decoded a few columns at a time, which needs less memory but more calls."""
_STREAM_BUFFER_BYTES = 1 << 18
_MIN_BATCH_SIZE = 1 << 15
_DECODING_ERRORS = (
    pl.exceptions.PolarsError,
    pl.exceptions.PanicException,
    pa.ArrowException,
    OSError,
    UnicodeDecodeError,
)

# Polars panics on a column with an offset such as +05:30. Only the instant is read, never the zone.
os.environ.setdefault("POLARS_IGNORE_TIMEZONE_PARSE_ERROR", "1")


class ParquetFile:
    """The column names and the batches of one Parquet file.

    PyArrow decodes numbers, text and timestamps, because it does so on the calling thread. Polars
    decodes the files with other types, some of which PyArrow refuses or changes.
    """

    separator = None

    def __init__(self, path: Path, file: pa.NativeFile) -> None:
        self._path, self._file = path, file
        self._metadata = _read_metadata(file)
        if self._metadata is None and not _has_footer(file):
            raise IncompleteFileError(
                f"{path}: the Parquet file has no footer, so it is truncated or still being "
                "written. Write it under a name that ends in .tmp, then rename it."
            )
        with _translate_errors(path):
            if self._metadata is None:
                self.names = _scan_file(path).collect_schema().names()
            else:
                self._schema = self._metadata.schema.to_arrow_schema()
                self.names = self._schema.names
        self._indices = {name: index for index, name in enumerate(self.names)}

    def iter_decoders(self, columns: Sequence[str]) -> Iterator[Decoder]:
        """Yield the decoders of `columns` in row order, at least one."""
        indices = [self._indices[column] for column in columns]
        batch_size = max(_MIN_BATCH_SIZE, _BATCH_CELL_COUNT // len(columns))
        sizes = _list_group_sizes(self._path, self._metadata)
        is_plain = self._has_plain_types(indices)
        # A row group is decoded whole, and a very large one per thread would not fit.
        is_streamed = max(sizes, default=0) * len(columns) > _MAX_GROUP_CELL_COUNT
        with _translate_errors(self._path):
            if is_streamed and is_plain:
                reader = self._open_reader(_STREAM_BUFFER_BYTES)
                batches = reader.iter_batches(batch_size, range(len(sizes)), indices)
                for batch in _iter_checked_batches(batches, sum(sizes)):
                    table = pa.Table.from_batches([batch])
                    yield partial(self._wrap_columns, len(table), columns, table.select)
            elif is_streamed:
                frames = self._scan_columns(indices).collect_batches(chunk_size=batch_size)
                for frame in _iter_checked_batches(frames, sum(sizes)):
                    yield partial(self._collect_rows, frame.lazy(), len(frame))
            elif is_plain:
                for groups, rows in _join_groups(sizes, batch_size):
                    yield partial(self._read_groups, groups, len(rows), columns)
            else:
                scan = self._scan_columns(indices)
                for _, rows in _join_groups(sizes, batch_size):
                    yield partial(self._collect_rows, scan.slice(rows.start, len(rows)), len(rows))

    def _scan_columns(self, indices: Sequence[int]) -> pl.LazyFrame:
        return _scan_file(self._path).select(pl.nth(indices))

    def _has_plain_types(self, indices: Sequence[int]) -> bool:
        if self._metadata is None or self._metadata.num_columns != len(self.names):
            return False
        for index in indices:
            data_type = self._schema.field(index).type
            if pa.types.is_timestamp(data_type):
                if self._metadata.schema.column(index).physical_type == "INT96":
                    return False
            elif not is_number_type(data_type) and not is_text_type(data_type):
                return False
        return True

    def _open_reader(self, buffer_size: int = 0) -> pyarrow.parquet.ParquetReader:
        reader = pyarrow.parquet.ParquetReader(MEMORY_POOL)
        reader.open(
            self._file,
            metadata=self._metadata,
            pre_buffer=False,
            buffer_size=buffer_size,
            binary_type=pa.large_binary(),
            page_checksum_verification=True,
        )
        return reader

    def _read_groups(self, groups: range, row_count: int, columns: Sequence[str]) -> RawBatch:
        with _translate_errors(self._path):
            reader = self._open_reader()

        def read_columns(names: Sequence[str]) -> pa.Table:
            with _translate_errors(self._path):
                indices = [self._indices[name] for name in names]
                return reader.read_row_groups(groups, indices, use_threads=False)

        if row_count * len(columns) <= _MAX_EAGER_CELL_COUNT:
            return self._wrap_columns(row_count, columns, read_columns(columns).select)
        return self._wrap_columns(row_count, columns, read_columns)

    def _wrap_columns(
        self, row_count: int, columns: Sequence[str], read: Callable[[Sequence[str]], pa.Table]
    ) -> RawBatch:
        def read_frame(context: FileContext) -> pl.DataFrame:
            with _translate_errors(self._path):
                (table := read(columns)).validate(full=True)  # The decoder accepts invalid UTF-8.
                _check_row_count(len(table), row_count)
                return pl.DataFrame(table)

        return RawBatch(read_frame, ArrowBatch(row_count, read))

    def _collect_rows(self, rows: pl.LazyFrame, row_count: int) -> RawBatch:
        with _translate_errors(self._path):
            frame = rows.collect()
            _check_row_count(len(frame), row_count)
        return RawBatch(lambda context: frame)


def count_rows(path: Path, file: pa.NativeFile) -> int:
    metadata = _read_metadata(file)
    return metadata.num_rows if metadata else sum(_list_group_sizes(path, None))


def is_parquet(file: pa.NativeFile) -> bool:
    return bool(file.read_at(len(_MAGIC), 0) == _MAGIC)


def _has_footer(file: pa.NativeFile) -> bool:
    offset = file.size() - len(_MAGIC)
    return bool(offset > 0 and file.read_at(len(_MAGIC), offset) == _MAGIC)


def _read_metadata(file: pa.NativeFile) -> pyarrow.parquet.FileMetaData | None:
    """Return None for a damaged footer, or for the 128-bit integers that only Polars reads."""
    reader = pyarrow.parquet.ParquetReader(MEMORY_POOL)
    try:
        reader.open(file)
    except (pa.ArrowException, OSError):
        return None
    return reader.metadata


def _scan_file(path: Path) -> pl.LazyFrame:
    return pl.scan_parquet(path, glob=False, hive_partitioning=False)


def _list_group_sizes(path: Path, metadata: pyarrow.parquet.FileMetaData | None) -> list[int]:
    if metadata is None:
        with _translate_errors(path):
            return [_scan_file(path).select(pl.len()).collect().item()]
    return [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]


def _join_groups(sizes: Sequence[int], batch_size: int) -> Iterator[tuple[range, range]]:
    """Yield ranges of row groups with their rows: `batch_size` or more, except in the last."""
    first = start = stop = 0
    for index, size in enumerate(sizes):
        if stop - start >= batch_size:
            yield range(first, index), range(start, stop)
            first, start = index, stop
        stop += size
    yield range(first, len(sizes)), range(start, stop)


def _iter_checked_batches(batches: Iterable[Batch], expected_count: int) -> Iterator[Batch]:
    """Yield `batches`, then check that they had `expected_count` rows."""
    row_count = 0
    for batch in batches:
        row_count += len(batch)
        yield batch
    _check_row_count(row_count, expected_count)


def _check_row_count(row_count: int, expected_count: int) -> None:
    """Both decoders can stop at a damaged column without an error."""
    if row_count != expected_count:
        raise pa.ArrowInvalid(
            f"{row_count:,} rows were decoded, but the footer states {expected_count:,}"
        )


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except _DECODING_ERRORS as error:
        raise InputError(
            f"{path}: invalid Parquet data ({str(error).splitlines()[0]}). Export the file again."
        ) from error

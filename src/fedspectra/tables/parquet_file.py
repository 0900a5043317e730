"""Streams a Parquet file."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet

from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.tables.context import Decoder, FileContext
from fedspectra.tables.json_records import group_aliases, merge_columns
from fedspectra.tables.parts import MEMORY_POOL, Part, Projection

_MAGIC = b"PAR1"
_BATCH_CELL_COUNT = 3 << 18
_MAX_GROUP_CELL_COUNT = 3 << 20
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

    PyArrow decodes it, on the calling thread. Polars decodes a file with 128-bit integers, which
    PyArrow refuses.
    """

    separator = None

    def __init__(self, part: Part, file: pa.NativeFile) -> None:
        self._part, self._file = part, file
        self._metadata = _read_metadata(file)
        if self._metadata is None and not _has_footer(file):
            raise IncompleteFileError(
                f"{part.name}: the Parquet file has no footer, so it is truncated or still being "
                "written. Write it under a name that ends in .tmp, then rename it."
            )
        with _translate_errors(part):
            if self._metadata is None:
                fields = [pa.field(name, pa.null()) for name in _scan_file(part).collect_schema()]
            else:
                fields = [*self._metadata.schema.to_arrow_schema()]
            self.names: list[str] = [field.name for field in fields]
        self._stored_names: dict[str, str] = {}
        """Under column mapping, the name that each of `names` has in the file."""
        projection = part.projection or Projection()
        self._deleted_rows = np.frombuffer(projection.deleted_rows, np.int64)
        self.names = [name for name in self.names if name not in projection.hidden_columns]
        self._groups = group_aliases(self.names, dict(projection.aliases))
        for name, names in self._groups.items():
            self.names = [*(each for each in self.names if each not in names), name]
        if projection.columns is not None:
            keys = {
                key: field.name for field in fields for key in (field.name, _get_field_id(field))
            }
            self._stored_names = {
                name: keys[key] for key, name in projection.columns if key in keys
            }
            self.names = [*self._stored_names]
            if not self.names:
                raise InputError(
                    f"{part.name}: the file has no column of its table. Write it again."
                )

    def iter_decoders(self, columns: Sequence[str]) -> Iterator[Decoder]:
        """Yield the decoders of `columns` in row order, at least one."""
        columns = self._list_stored_names(columns)
        batch_size = max(_MIN_BATCH_SIZE, _BATCH_CELL_COUNT // len(columns))
        sizes = _list_group_sizes(self._part, self._metadata)
        # A row group is decoded whole, and a very large one per thread would not fit.
        if self._metadata and max(sizes, default=0) * len(columns) <= _MAX_GROUP_CELL_COUNT:
            for groups, rows in _join_groups(sizes, batch_size):
                yield partial(self._read_groups, groups, rows, columns)
            return
        row_count = 0
        with _translate_errors(self._part):
            for frame in self._stream_frames(columns, batch_size):
                yield partial(lambda frame, context: frame, self._project_rows(frame, row_count))
                row_count += len(frame)
            _check_row_count(row_count, sum(sizes))

    def _project_rows(self, frame: pl.DataFrame, start: int) -> pl.DataFrame:
        """Apply the part's `Projection` to `frame`, the file's rows from index `start`."""
        if len(self._deleted_rows):
            first, stop = self._deleted_rows.searchsorted([start, start + len(frame)])
            is_kept = np.ones(len(frame), np.bool_)
            is_kept[self._deleted_rows[first:stop] - start] = False
            frame = frame.filter(is_kept)
        names = {stored: name for name, stored in self._stored_names.items() if stored in frame}
        return merge_columns(frame.rename(names) if names else frame, self._groups)

    def _list_stored_names(self, columns: Sequence[str]) -> list[str]:
        groups = (
            self._groups.get(name) or [self._stored_names.get(name, name)] for name in columns
        )
        return [name for names in groups for name in names]

    def read_together(
        self, parts: Sequence[Part], columns: Sequence[str], context: FileContext
    ) -> tuple[pl.DataFrame, list[int]]:
        """Return `columns` of all `parts`, which need this file's schema, and their row counts."""
        tables, columns = [], self._list_stored_names(columns)
        if len(self._deleted_rows) or any(p.projection != self._part.projection for p in parts):
            raise InputError(f"{self._part.name}: a file with deleted rows must be read by itself.")
        with _translate_errors(self._part):
            for part in parts:
                reader, indices = _open_reader(part.open(), None, columns)
                if self._metadata is None or not reader.metadata.schema.equals(
                    self._metadata.schema
                ):
                    raise InputError(f"{part.name}: the schema is not that of {self._part.name}.")
                tables.append(reader.read_all(indices, use_threads=False))
                _check_row_count(len(tables[-1]), reader.metadata.num_rows)
            frame = _import_table(pa.concat_tables(tables).combine_chunks())
            return merge_columns(frame, self._groups), [*map(len, tables)]

    def _stream_frames(self, columns: Sequence[str], batch_size: int) -> Iterator[pl.DataFrame]:
        if self._metadata is None:
            scan = _scan_file(self._part).select(pl.nth([*map(self.names.index, columns)]))
            frames = iter(scan.collect_batches(chunk_size=batch_size))
            yield next(frames, scan.clear().collect())
            yield from frames
        else:
            reader, indices = _open_reader(
                self._file, self._metadata, columns, _STREAM_BUFFER_BYTES
            )
            groups = range(self._metadata.num_row_groups)
            yield from map(_import_table, reader.iter_batches(batch_size, groups, indices))

    def _read_groups(
        self, groups: range, rows: range, columns: Sequence[str], context: FileContext
    ) -> pl.DataFrame:
        with _translate_errors(self._part):
            reader, indices = _open_reader(self._file, self._metadata, columns)
            table = reader.read_row_groups(groups, indices, use_threads=False)
            _check_row_count(len(table), len(rows))
            return self._project_rows(_import_table(table), rows.start)


def _get_field_id(field: pa.Field) -> int:
    return int((field.metadata or {}).get(b"PARQUET:field_id", -1))


def _open_reader(
    file: pa.NativeFile,
    metadata: pyarrow.parquet.FileMetaData | None,
    columns: Sequence[str],
    buffer_size: int = 0,
) -> tuple[pyarrow.parquet.ParquetReader, list[int]]:
    """Return a reader for one thread, and the indices of the leaves of `columns`."""
    reader = pyarrow.parquet.ParquetReader(MEMORY_POOL)
    reader.open(
        file,
        metadata=metadata,
        pre_buffer=False,
        buffer_size=buffer_size,
        binary_type=pa.binary_view(),
        coerce_int96_timestamp_unit="us",  # Nanoseconds overflow after the year 2262.
        arrow_extensions_enabled=True,
        page_checksum_verification=True,
    )
    return reader, [i for i, path in enumerate(reader.column_paths) if path[0] in columns]


def _import_table(table: pa.Table | pa.RecordBatch) -> pl.DataFrame:
    table.validate(full=True)  # The decoder accepts invalid UTF-8.
    for index, field in enumerate(table.schema):
        if field.type == pa.uuid():
            digits = pl.Series(table.column(index).cast(pa.binary(16))).bin.encode("hex")
            text = digits.str.replace(r"(.{8})(.{4})(.{4})(.{4})", "${1}-${2}-${3}-${4}-")
            table = table.set_column(index, field.name, text.to_arrow())
        elif pa.types.is_decimal256(field.type):
            table = table.set_column(index, field.name, _narrow_decimals(table.column(index)))
    return pl.DataFrame(table)


def _narrow_decimals(values: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """Return 256-bit decimals, which Polars lacks, as exact integers or else as floats."""
    try:
        return values.cast(pa.decimal128(38, 0))
    except pa.ArrowInvalid:
        return values.cast(pa.string()).cast(pa.float64())


def read_row_count(part: Part, file: pa.NativeFile) -> int:
    metadata = _read_metadata(file)
    return metadata.num_rows if metadata else sum(_list_group_sizes(part, None))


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


def _scan_file(part: Part) -> pl.LazyFrame:
    return pl.scan_parquet(
        part.open().read() if part.is_remote else part.key, glob=False, hive_partitioning=False
    )


def _list_group_sizes(part: Part, metadata: pyarrow.parquet.FileMetaData | None) -> list[int]:
    if metadata is None:
        with _translate_errors(part):
            return [_scan_file(part).select(pl.len()).collect().item()]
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


def _check_row_count(row_count: int, expected_count: int) -> None:
    """Both decoders can stop at a damaged column without an error."""
    if row_count != expected_count:
        raise pa.ArrowInvalid(
            f"{row_count:,} rows were decoded, but the footer states {expected_count:,}"
        )


@contextmanager
def _translate_errors(part: Part) -> Iterator[None]:
    try:
        yield
    except _DECODING_ERRORS as error:
        raise InputError(
            f"{part.name}: invalid Parquet data ({str(error).splitlines()[0]}). "
            "Export the file again."
        ) from error

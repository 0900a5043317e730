"""Splits a Parquet file at its row groups."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet

from fedspectra.graph.tables.context import Decoder, FileContext
from fedspectra.protocol.errors import IncompleteFileError, InputError

PARQUET_MAGIC = b"PAR1"
_BATCH_CELL_COUNT = 3 << 18
_MAX_GROUP_CELL_COUNT = 1 << 23
_MIN_BATCH_SIZE = 1 << 15
_STREAM_BUFFER_BYTES = 1 << 20


class ParquetFile:
    """The column names and the batches of one Parquet file."""

    separator = None

    def __init__(self, path: Path) -> None:
        self._path = path
        with path.open("rb") as file:
            file.seek(-len(PARQUET_MAGIC), 2)
            if file.tell() == 0 or file.read() != PARQUET_MAGIC:
                raise IncompleteFileError(
                    f"{path}: the Parquet file has no footer, so it is truncated or still being "
                    "written. Write it under a name that ends in .tmp, then rename it."
                )
        self._metadata = None
        with self._open_file() as file:
            self._metadata = file.metadata
            self.names = file.schema_arrow.names

    def iter_decoders(self, columns: Sequence[str]) -> Iterator[Decoder]:
        """Yield the decoders of `columns` in row order, at least one."""
        batch_size = max(_MIN_BATCH_SIZE, _BATCH_CELL_COUNT // len(columns))
        metadata: Any = self._metadata
        sizes = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
        if max(sizes, default=0) * len(columns) > _MAX_GROUP_CELL_COUNT:
            # One such row group per thread would not fit in memory.
            with self._open_file() as file:
                for batch in file.iter_batches(batch_size, columns=list(columns)):
                    yield partial(self._convert_table, batch)
            return
        start = row_count = 0
        for index, size in enumerate(sizes):
            if row_count >= batch_size:
                yield partial(self._read_groups, range(start, index), columns)
                start, row_count = index, 0
            row_count += size
        yield partial(self._read_groups, range(start, len(sizes)), columns)

    def _read_groups(
        self, groups: range, columns: Sequence[str], context: FileContext
    ) -> pl.DataFrame:
        with self._open_file() as file:
            table = file.read_row_groups(groups, list(columns), use_threads=False)
        return self._convert_table(table, context)

    def _convert_table(self, table: Any, context: FileContext) -> pl.DataFrame:
        with self._translate_errors():
            return pl.DataFrame(table)

    @contextmanager
    def _open_file(self) -> Iterator[Any]:
        with self._translate_errors(), pa.OSFile(str(self._path)) as file:
            yield pyarrow.parquet.ParquetFile(
                file, metadata=self._metadata, buffer_size=_STREAM_BUFFER_BYTES, pre_buffer=False
            )

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (
            pa.ArrowException,
            pl.exceptions.PolarsError,
            pl.exceptions.PanicException,
        ) as error:
            raise InputError(
                f"{self._path}: invalid Parquet data ({str(error).splitlines()[0]}). "
                "Export the file again."
            ) from error

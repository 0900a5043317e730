"""Streams a Parquet file."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.parquet

from fedspectra.graph.tables.context import Decoder, FileContext
from fedspectra.protocol.errors import IncompleteFileError, InputError

PARQUET_MAGIC = b"PAR1"
_BATCH_CELL_COUNT = 3 << 18
_MAX_GROUP_CELL_COUNT = 1 << 23
_MIN_BATCH_SIZE = 1 << 15

# Polars panics on a column with an offset such as +05:30. Only the instant is read, never the zone.
os.environ.setdefault("POLARS_IGNORE_TIMEZONE_PARSE_ERROR", "1")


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
        with _translate_errors(self._path):
            self._scan = pl.scan_parquet(path, glob=False, hive_partitioning=False)
            self.names = self._scan.collect_schema().names()

    def iter_decoders(self, columns: Sequence[str]) -> Iterator[Decoder]:
        """Yield the decoders of `columns` in row order, at least one."""
        indices = {name: index for index, name in enumerate(self.names)}
        scan = self._scan.select(pl.nth([indices[column] for column in columns]))
        batch_size = max(_MIN_BATCH_SIZE, _BATCH_CELL_COUNT // len(columns))
        sizes = list_group_sizes(self._path)
        if max(sizes, default=0) * len(columns) > _MAX_GROUP_CELL_COUNT:
            # A row group is decoded whole, and one this large per thread would not fit.
            with _translate_errors(self._path):
                for batch in scan.collect_batches(chunk_size=batch_size):
                    yield partial(self._collect_rows, batch.lazy())
            return
        start = stop = 0
        for size in sizes:
            if stop - start >= batch_size:
                yield partial(self._collect_rows, scan.slice(start, stop - start))
                start = stop
            stop += size
        yield partial(self._collect_rows, scan.slice(start, stop - start))

    def _collect_rows(self, rows: pl.LazyFrame, context: FileContext) -> pl.DataFrame:
        with _translate_errors(self._path):
            return rows.collect()


def list_group_sizes(path: Path) -> list[int]:
    """Return the row count of each row group."""
    try:
        metadata = pyarrow.parquet.read_metadata(path)
    except (pa.ArrowException, OSError):
        # Polars does not expose row groups, but only it reads the 128-bit integers that it writes.
        with _translate_errors(path):
            return [pl.scan_parquet(path, glob=False).select(pl.len()).collect().item()]
    return [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException) as error:
        raise InputError(
            f"{path}: invalid Parquet data ({str(error).splitlines()[0]}). Export the file again."
        ) from error

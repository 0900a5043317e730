"""Streams a Parquet file."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import polars as pl

from fedspectra.protocol.errors import IncompleteFileError, InputError

PARQUET_MAGIC = b"PAR1"
_BATCH_CELL_COUNT = 1 << 23
_MIN_BATCH_SIZE = 1 << 15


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
        with self._translate_errors():
            self._scan = pl.scan_parquet(path, glob=False, hive_partitioning=False)
            self.names = self._scan.collect_schema().names()

    def iter_batches(self, columns: Sequence[str]) -> Iterator[pl.DataFrame]:
        """Yield `columns` in row order, in at least one batch."""
        indices = {name: index for index, name in enumerate(self.names)}
        scan = self._scan.select(pl.nth([indices[column] for column in columns]))
        batch_size = max(_MIN_BATCH_SIZE, _BATCH_CELL_COUNT // len(columns))
        with self._translate_errors():
            if self._scan.select(pl.len()).collect().item() <= batch_size:
                yield scan.collect()
            else:
                yield from scan.collect_batches(chunk_size=batch_size)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (pl.exceptions.PolarsError, pl.exceptions.PanicException) as error:
            raise InputError(
                f"{self._path}: invalid Parquet data ({str(error).splitlines()[0]}). "
                "Export the file again."
            ) from error

"""Streams a delimited text file as String columns."""

import csv
import io
import itertools
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.csv

from fedspectra.graph.tables.columns import normalize_name
from fedspectra.protocol.errors import IncompleteFileError, InputError

_SEPARATORS = ",;\t|"
_PADDING = ' \t"\xa0\x1a\ufeff'
_HEADER_LINE_LIMIT = 50
_LINE_LENGTH_LIMIT = 1 << 20
_BLOCK_SIZE = 1 << 24


class CsvFile:
    """The column names and the batches of one CSV file, compressed or not.

    The header is the first line that has `required_names` under one of the separators, which
    skips title rows without a guess.
    """

    def __init__(self, path: Path, required_names: set[str], encoding: str) -> None:
        self._path = path
        self._encoding = encoding
        self._invalid_row: Any = None
        with (
            self._translate_errors(),
            io.TextIOWrapper(pa.input_stream(path), encoding=encoding) as text,
        ):
            lines = iter(lambda: text.readline(_LINE_LENGTH_LIMIT).lstrip("\ufeff"), "")
            self._header_index, self.separator, self.names = _find_header(lines, required_names)
        if not self.names:
            raise IncompleteFileError(f"{path}: the file is empty. It needs at least a header.")

    def iter_batches(self, columns: Sequence[str]) -> Iterator[pl.DataFrame]:
        """Yield `columns` in row order, in at least one batch, with null for an empty cell."""
        selection = {column: pl.col(str(self.names.index(column))) for column in columns}
        has_rows = False
        with self._translate_errors(), self._open_reader() as reader, ThreadPoolExecutor(1) as pool:
            batches = (self._remove_non_data_rows(pl.DataFrame(block)) for block in reader)
            # The next block is parsed while the caller converts this one.
            future = pool.submit(next, batches, None)
            while (batch := future.result()) is not None:
                future = pool.submit(next, batches, None)
                if batch.height:
                    has_rows = True
                    yield batch.select(**selection)
        if not has_rows:
            yield pl.DataFrame(schema=dict.fromkeys(columns, pl.String))

    def _open_reader(self) -> Any:
        # The header is read as a row, so that a file without data rows is not an error.
        positions = [str(index) for index in range(len(self.names))]
        return pyarrow.csv.open_csv(
            pa.input_stream(self._path),
            pyarrow.csv.ReadOptions(
                column_names=positions,
                skip_rows=self._header_index,
                block_size=_BLOCK_SIZE,
                encoding=self._encoding,
                use_threads=False,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self.separator,
                newlines_in_values=True,
                invalid_row_handler=self._handle_invalid_row,
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(positions, pa.string()),
                null_values=[""],
                strings_can_be_null=True,
            ),
        )

    def _handle_invalid_row(self, row: Any) -> str:
        if not row.text.strip(_PADDING + self.separator):
            return "skip"
        self._invalid_row = row
        return "error"

    def _remove_non_data_rows(self, batch: pl.DataFrame) -> pl.DataFrame:
        """Remove blank rows and the header, which concatenated files repeat."""
        cells = [pl.col(name).str.strip_chars(_PADDING).fill_null("") for name in batch.columns]
        candidates = batch.with_row_index().filter(cells[0].is_in(["", self.names[0]]))
        is_blank = pl.all_horizontal(cell == "" for cell in cells)
        is_header = pl.all_horizontal(
            cell == name for cell, name in zip(cells, self.names, strict=True)
        )
        removed = candidates.filter(is_blank | is_header)["index"]
        if removed.is_empty():
            return batch
        return batch.filter(~pl.row_index().is_in(removed.implode()))

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (UnicodeError, pa.ArrowInvalid, csv.Error) as error:
            raise InputError(f"{self._path}: {self._describe_error(error)}") from error
        except OSError as error:
            raise IncompleteFileError(
                f"{self._path}: cannot read the file to its end ({error}). Export it again."
            ) from error

    def _describe_error(self, error: Exception) -> str:
        if row := self._invalid_row:
            return (
                f"row {row.number} has {row.actual_columns} fields but the header has "
                f"{row.expected_columns}: {row.text[:80]!r}. Complete or remove the row, and "
                f"quote values that contain {self.separator!r}."
            )
        if isinstance(error, UnicodeError) or "UTF8" in str(error):
            return (
                f"the file is not {self._encoding} text ({error}). Save it as UTF-8 CSV or "
                "Parquet, or pass its encoding, as in --encoding utf-16 or --encoding cp1252."
            )
        return f"invalid CSV data ({error}). Check for an unclosed quote."


def _find_header(lines: Iterator[str], required_names: set[str]) -> tuple[int, str, list[str]]:
    """Return the line index, separator and names; without a match, of the widest line."""
    widest: tuple[int, str, list[str]] = (0, ",", [])
    for index, line in enumerate(itertools.islice(lines, _HEADER_LINE_LIMIT)):
        for separator in _SEPARATORS:
            fields = next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])
            names = [field.strip(_PADDING) for field in fields]
            if required_names <= {normalize_name(name) for name in names}:
                return index, separator, names
            if len(names) > len(widest[2]):
                widest = index, separator, names
    return widest

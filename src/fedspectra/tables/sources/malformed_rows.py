"""Finds the rows of a spool that the reader refuses, so that they do not cost the other rows."""

import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from fedspectra.protocol.errors import InputError
from fedspectra.tables.context import AmbiguityError
from fedspectra.tables.reader import iter_account_parts, iter_transfers
from fedspectra.tables.source import BankSource, Location, TableOptions
from fedspectra.tables.urls import Url

_MAX_MALFORMED_ROW_COUNT = 100
"""More of them in one part are a fault of the feed or of the options."""


class RowChecker:
    """Reads rows of the table at `url` under `options`. Its temporary files are in `directory`."""

    def __init__(self, url: Url, options: TableOptions, directory: Path) -> None:
        self._options, self._directory = options, directory
        source = options if isinstance(options, BankSource) else None
        self._has_transfers = source is None or _has_url(source.transfers, url)
        self._has_totals = source is not None and _has_url(source.control_totals, url)

    def iter_ids(self, path: Path) -> Iterator[pl.DataFrame]:
        """Yield the columns of account ids in the part at `path`, in batches."""
        if self._has_transfers:
            return (frame.select("src", "dst") for frame in iter_transfers(path, self._options))
        options = replace(self._options, features=(), account_updates=True)
        return (frame.select("account_id") for frame in iter_account_parts([path], options))

    def find_error(self, path: Path) -> InputError | None:
        """Return why the reader refuses the part at `path`. Control totals are not checked."""
        try:
            with suppress(AmbiguityError):  # Other parts can determine the format.
                for _ in () if self._has_totals else self.iter_ids(path):
                    pass
        except InputError as error:
            return error
        return None

    def find_malformed_rows(self, rows: pl.DataFrame, max_count: int | None = None) -> list[int]:
        """Return the indices of the `rows` that the reader refuses by themselves, by bisection.

        The result is empty if they exceed `max_count`, by default if they are many or half of all.
        The reader then reports the whole part, which stays in the spool until the options fit it.
        """
        if max_count is None:
            max_count = min(_MAX_MALFORMED_ROW_COUNT, (len(rows) - 1) // 2)
        indices: list[int] = []
        ranges = [(0, len(rows))]
        while ranges:
            start, stop = ranges.pop()
            if start == stop or self._accepts_rows(rows[start:stop]):
                continue
            if stop - start > 1:
                ranges += [(middle := (start + stop) // 2, stop), (start, middle)]
                continue
            indices.append(start)
            if len(indices) > max_count:
                return []
        return indices

    def _accepts_rows(self, rows: pl.DataFrame) -> bool:
        with tempfile.NamedTemporaryFile(suffix=".parquet", dir=self._directory) as file:
            rows.write_parquet(file.name, compression="uncompressed", statistics=False)
            return self.find_error(Path(file.name)) is None


def _has_url(location: Location | None, url: Url) -> bool:
    return url in (location if isinstance(location, tuple) else (location,))

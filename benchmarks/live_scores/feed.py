"""A window of 75,000-row parts that slides by one part at a time."""

import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.bank_scale.dataset import OWN_BANK_CODE, Dataset
from benchmarks.repair.cases import CASES

PART_ROW_COUNT = 75_000


class PartFeed:
    """Its state is the names of the part files, so a later process continues it."""

    def __init__(self, directory: Path, account_count: int, **dataset_options: bool) -> None:
        self.dataset = Dataset(
            directory.absolute(),
            account_count,
            has_late_labels=True,
            has_bank_codes=True,
            part_row_count=PART_ROW_COUNT,
            **dataset_options,
        )
        self._directory = self.dataset.directory / "transfers"

    def count_delivered_parts(self) -> int:
        """Return the number of parts since the initial window. Each has expired another."""
        return int(min(path.stem for path in self._directory.glob("part-*")).removeprefix("part-"))

    def create_part(self, index: int, row_count: int = PART_ROW_COUNT) -> pl.DataFrame:
        """Return the rows of part `index` after the initial window."""
        start = self.dataset.transfer_count + index * PART_ROW_COUNT
        return self.dataset.create_transfers(start, start + row_count)

    def deliver_part(self, **options: int) -> tuple[pl.Series, float]:
        """Slide the window. Return the new part's accounts and the monotonic time of its rename."""
        account_ids, rename_part = self.prepare_part(**options)
        rename_part()
        return account_ids, time.monotonic()

    def prepare_part(
        self, *, has_duplicates: bool = False, row_count: int = PART_ROW_COUNT
    ) -> tuple[pl.Series, Callable[[], None]]:
        """Write the next part. Return its accounts, and the function that slides the window."""
        index = self.count_delivered_parts()
        rows = self.create_part(index, row_count)
        if has_duplicates:
            rows = CASES["duplicate"].corrupt_rows(rows, np.random.default_rng(index))
        rows.write_parquet(temporary_path := self._directory / ".next")
        number = -(-self.dataset.transfer_count // PART_ROW_COUNT) + index

        def rename_part() -> None:
            (self._directory / f"part-{index:05}.parquet").unlink()
            temporary_path.rename(self._directory / f"part-{number:05}.parquet")

        return _list_accounts(rows), rename_part

    def correct_part(self) -> tuple[pl.Series, float]:
        """Double the amounts of the part of an hour ago. Return the same as `deliver_part`."""
        path = sorted(self._directory.glob("part-*"))[-12]
        rows = pl.read_parquet(path).with_columns(pl.col("amount") * 2)
        account_ids = _list_accounts(rows)
        rows.write_parquet(temporary_path := self._directory / ".next")
        temporary_path.rename(path)
        return account_ids, time.monotonic()


def _list_accounts(rows: pl.DataFrame) -> pl.Series:
    sides = (rows.filter(pl.col(f"{side}_bank") == OWN_BANK_CODE)[side] for side in ("src", "dst"))
    return pl.concat(sides).unique()

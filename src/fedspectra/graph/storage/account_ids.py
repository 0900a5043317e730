"""Reads the accounts' original ids, which are stored as one Arrow IPC file per ingested batch."""

import itertools
from functools import cached_property

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array


def view_id_batch(content: NDArray[np.uint8]) -> pa.Array:
    """Return the ids of the Arrow IPC file `content`, without copying them."""
    return pa.ipc.open_file(pa.py_buffer(content)).get_batch(0).column(0)


class AccountIds:
    """Views of the files in `content`, each of which ends at one of the offsets `batch_ends`."""

    def __init__(self, content: NDArray[np.uint8], batch_ends: Int64Array) -> None:
        self._batches = [*map(view_id_batch, np.split(content, batch_ends[:-1]))]
        self._first_rows = np.cumsum([0, *map(len, self._batches[:-1])])

    def read_ids(self, rows: Int64Array | None) -> pl.Series:
        """Return the ids of the account `rows`, or of all accounts. The type is the same."""
        if rows is None:
            return self._concatenate_batches(self._batches)
        order = rows.argsort(kind="stable")
        sorted_rows = rows[order]
        groups = np.split(sorted_rows, sorted_rows.searchsorted(self._first_rows[1:]))
        selected = [
            batch.take(group - first_row)
            for batch, group, first_row in zip(self._batches, groups, self._first_rows, strict=True)
        ]
        positions = np.empty_like(order)
        positions[order] = np.arange(len(order))
        return self._concatenate_batches(selected).gather(positions)

    @cached_property
    def _dtype(self) -> pl.DataType:
        """A type that holds every id. Other programs cannot read Polars' Int128."""
        samples = {batch.type: batch[:0] for batch in self._batches}.values()
        frames = [pl.DataFrame({"id": pl.Series(sample)}) for sample in samples]
        dtype = pl.concat(frames, how="vertical_relaxed").dtypes[0]
        if dtype != pl.Int128:
            return dtype
        ids = [pl.Series(batch) for batch in self._batches]
        for dtype in (pl.Int64(), pl.UInt64()):
            if not any(each.cast(dtype, strict=False).has_nulls() for each in ids):
                return dtype
        return pl.String()

    def _concatenate_batches(self, batches: list[pa.Array]) -> pl.Series:
        return pl.concat(
            pl.Series("account_id", pa.chunked_array(list(group))).cast(self._dtype)
            for _, group in itertools.groupby(batches, lambda batch: batch.type)
        )

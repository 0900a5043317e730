"""Classifies each row by the other rows from its sender to its receiver."""

import math
from dataclasses import replace
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.copies import compare_rows, visit_pairs
from fedspectra.graph.row_keys import find_unique_keys, hash_rows
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.repair.buckets import Columns, KeyedTable, visit_buckets
from fedspectra.repair.rows import Rows, measure_time_range, sample_rows
from fedspectra.system import memory_limit

PairClasses = NDArray[np.uint8]

ONE_OFF = 0
"""The only row of its pair."""
RECURRING = 1
"""Its pair has other rows, but no earlier equal one."""
REPEATED = 2
"""Repeats an earlier row with its id."""
SIMULTANEOUS = 3
"""Follows an equal row without delay. Each later class has twice the delay of the one before."""
CLASS_COUNT = 32
"""The last class has delays from half of the window."""
_MAX_INDEXED_SHARE = 0.1
"""For more of the rows, a sequential pass over all rows is faster than the index."""
_MAX_MEMORY_SHARE = 1 / 32
"""Larger buckets would displace the cached rows, which costs more than further passes over them."""


class PairClassifier(NamedTuple):
    """Measures delays against the window's `span`, in time or, without timestamps, in rows."""

    span: float
    is_temporal: bool

    @classmethod
    def from_snapshot(cls, snapshot: Graph) -> Self:
        """Return the classifier for the window of `snapshot`."""
        sample = snapshot.read_transfers(sample_rows(range(snapshot.row_count)), ("timestamp",))
        if time_range := measure_time_range(sample):
            return cls(time_range[1] - time_range[0], is_temporal=True)
        return cls(snapshot.row_count, is_temporal=False)

    def classify_rows(self, snapshot: Graph, rows: Rows) -> PairClasses:
        """Return the class of each of `rows`, reading only the rows of their senders."""
        classes = np.empty(len(rows), np.uint8)

        def classify_pairs(transfers: Transfers, positions: Any, indices: Any) -> None:
            classes[indices] = self._classify_transfers(transfers)[positions]

        visit_pairs(snapshot, rows, snapshot.row_count, classify_pairs)
        return classes

    def classify_range(self, snapshot: Graph, rows: Rows | range) -> PairClasses:
        """Return the class of each of `rows`, which may be most of the snapshot."""
        if not isinstance(rows, range):
            is_large = len(rows) > _MAX_INDEXED_SHARE * snapshot.row_count
            return (
                self.classify_snapshot(snapshot)[rows]
                if is_large
                else self.classify_rows(snapshot, rows)
            )
        if len(rows) > _MAX_INDEXED_SHARE * snapshot.row_count:
            return self.classify_snapshot(snapshot)[rows.start : rows.stop]
        return self.classify_rows(snapshot, np.arange(rows.start, rows.stop, dtype=np.uint32))

    def classify_snapshot(self, snapshot: Graph) -> PairClasses:
        """Return the class of every row, reading the snapshot sequentially."""
        classes = np.empty(snapshot.row_count, np.uint8)
        names = ("row", "src", "dst", *snapshot.columns)

        def read_chunk(start: int, stop: int) -> tuple[UInt64Array, Columns]:
            transfers = snapshot.slice_transfers(start, stop)
            return hash_rows(transfers, ()), [getattr(transfers, name) for name in names]

        def classify_bucket(columns: Columns) -> None:
            transfers = Transfers(**dict(zip(names, columns, strict=True)))
            classes[transfers.row] = self._classify_transfers(transfers)

        table = KeyedTable(snapshot.row_count, read_chunk)
        max_bytes = math.ceil(_MAX_MEMORY_SHARE * memory_limit.read_memory_limit())
        visit_buckets("Repair: comparing transfers", [table], classify_bucket, max_bytes)
        return classes

    def _classify_transfers(self, transfers: Transfers) -> PairClasses:
        """Return the classes of `transfers`, which has every row of its pairs, in row order."""
        delays, is_repeated = compare_rows(transfers)
        if self.is_temporal and transfers.timestamp is not None:
            delays[np.isnan(transfers.timestamp)] = np.inf
        else:
            delays = compare_rows(replace(transfers, timestamp=transfers.row.astype(float))).delays
        classes = (~find_unique_keys(hash_rows(transfers, ()))).astype(np.uint8)
        indices = np.flatnonzero(np.isfinite(delays))
        exponents = np.frexp(delays[indices] / self.span)[1]
        classes[indices] = (CLASS_COUNT - 1 + exponents).clip(SIMULTANEOUS + 1, CLASS_COUNT - 1)
        classes[delays == 0] = SIMULTANEOUS
        classes[is_repeated] = REPEATED
        return classes

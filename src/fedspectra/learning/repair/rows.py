"""The status of a row, and selections and bounded samples of rows."""

import enum
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, get_thread_count, run_in_parallel
from fedspectra.graph.gather import concatenate_words
from fedspectra.graph.transfers import Column, Transfers
from fedspectra.graph.version import Graph
from fedspectra.signature.coverage import find_plausible_times
from fedspectra.signature.grouping import Mask
from fedspectra.signature.sampling import choose_nodes

Rows = NDArray[np.uint32]
RowStatuses = NDArray[np.uint8]

SAMPLE_ROW_COUNT = 1 << 18
_SCAN_ROW_COUNT = 1 << 20
_TAIL_SHARE = 0.001


class RowStatus(enum.IntEnum):
    """How a row relates to the other rows of its snapshot and to the other snapshot."""

    UNMATCHED = 0
    """Outside the overlap, without an equal row in the other snapshot."""
    CONFLICTING = 1
    """Inside the overlap, without an equal row in the other snapshot."""
    MATCHED = 2
    REPEATED_ID = 3
    """Equal to an earlier row in every column, including a transfer id."""
    CLOSED = 4
    """A trusted row of an account that the bank no longer has."""


@dataclass(frozen=True)
class RowSelection:
    """`rows` of a snapshot in one or two ascending runs, and the optional `columns` to read."""

    graph: Graph
    rows: Rows | range
    columns: tuple[Column, ...] = ()
    is_streamed: bool = False
    """Whether rows leave the page cache once they are read, so that they displace nothing."""

    def __len__(self) -> int:
        return len(self.rows)

    def read_transfers(self, start: int, stop: int) -> Transfers:
        """Return the transfers at `rows[start:stop]`, a chunk of an ascending parallel scan."""
        rows = self.rows[start:stop]
        # The other threads are still reading the preceding chunks.
        if self.is_streamed and (finished := start - 2 * get_thread_count() * len(rows)) > 0:
            self.graph.evict_rows(self.rows[finished])
        if isinstance(rows, range):
            return self.graph.slice_transfers(rows.start, rows.stop, self.columns)
        return self.graph.read_transfers(rows, self.columns)

    def copy_transfers(self) -> Transfers:
        """Return the transfers at all `rows`, which are read in one scan."""
        empty = self.graph.slice_transfers(0, 0, self.columns)
        columns = {
            name: np.empty(len(self), values.dtype)
            for name, values in vars(empty).items()
            if name != "row" and values is not None
        }

        def copy_chunk(start: int, stop: int) -> None:
            chunk = self.read_transfers(start, stop)
            for name, values in columns.items():
                values[start:stop] = getattr(chunk, name)

        chunk_count = self.graph.transfer_count // _SCAN_ROW_COUNT + 1
        run_in_parallel(copy_chunk, len(self), chunk_size=len(self) // chunk_count + 1)
        return Transfers(np.asarray(self.rows, np.uint32), **columns)

    def expand_values(self, values: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Return the selected rows' `values` by row of the snapshot, with 0 for the other rows."""
        if len(self) == self.graph.transfer_count:
            return values
        expanded = np.zeros(self.graph.transfer_count, np.uint8)

        def write_values(start: int, stop: int) -> None:
            expanded[self.rows[start:stop]] = values[start:stop]

        run_in_parallel(write_values, len(values))
        return expanded


def select_rows(row_count: int, create_mask: Callable[[slice], Mask]) -> Rows:
    """Return the ascending rows for which `create_mask`, given a range of rows, is true."""

    def scan_chunk(start: int, stop: int) -> Rows:
        return list_rows(create_mask(slice(start, stop)), start)

    return concatenate_words(run_in_parallel(scan_chunk, row_count, chunk_size=_SCAN_ROW_COUNT))


def count_rows(row_count: int, create_mask: Callable[[slice], Mask]) -> int:
    """Return the length of `select_rows(row_count, create_mask)`."""

    def count_chunk(start: int, stop: int) -> int:
        return int(np.count_nonzero(create_mask(slice(start, stop))))

    return sum(run_in_parallel(count_chunk, row_count, chunk_size=_SCAN_ROW_COUNT))


def count_statuses(statuses: RowStatuses, status: RowStatus) -> int:
    """Return the number of rows that have `status`."""
    return count_rows(len(statuses), lambda rows: statuses[rows] == status.value)


def find_rows(statuses: RowStatuses, status: RowStatus) -> Rows:
    """Return the ascending rows that have `status`."""
    return select_rows(len(statuses), lambda rows: statuses[rows] == status.value)


@compile_kernel
def list_rows(is_selected: Mask, first_row: int) -> Rows:
    """Return `first_row + np.flatnonzero(is_selected)`."""
    count = np.uint32(0)
    for index in range(len(is_selected)):
        count = np.uint32(count + is_selected[index])
    rows, position = np.empty(count + 1, np.uint32), np.uint64(0)
    for index in range(len(is_selected) if count else 0):
        rows[position] = first_row + index
        position += np.uint64(is_selected[index])
    return rows[:count]


def choose_senders(graph: Graph, snapshot: Graph) -> NDArray[np.uint32]:
    """Return the nodes in `graph` of the senders that have `SAMPLE_ROW_COUNT` in `snapshot`."""
    nodes = choose_nodes(graph, SAMPLE_ROW_COUNT / snapshot.transfer_count)
    return nodes[graph.out_degree[nodes] <= SAMPLE_ROW_COUNT].astype(np.uint32)


def sample_senders(snapshot: Graph) -> Transfers:
    """Return all rows of the senders of `choose_senders`."""
    return snapshot.gather_transfers(choose_senders(snapshot, snapshot), "outgoing").transfers


def measure_time_range(transfers: Transfers) -> tuple[float, float] | None:
    """Return the range of the timestamps without outliers and placeholders, or None if empty."""
    times = transfers.timestamp
    if times is None or not (is_plausible := find_plausible_times(times)).any():
        return None
    tails = [_TAIL_SHARE, 1 - _TAIL_SHARE]
    start, stop = np.quantile(times[is_plausible], tails, method="nearest")
    return (float(start), float(stop)) if start < stop else None

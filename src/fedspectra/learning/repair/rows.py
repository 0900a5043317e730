"""The status of a row, and bounded samples of rows."""

import enum
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.gather import concatenate_words
from fedspectra.graph.signature.grouping import Mask
from fedspectra.graph.signature.sampling import choose_nodes
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph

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
    ONE_OFF = 3
    """Unmatched, and the only row between its endpoints in either snapshot."""
    REPEATED_ID = 4
    """Equal to an earlier row in every column, including a transfer id."""
    CLOSED = 5
    """A trusted row of an account that the bank no longer has."""


def select_rows(row_count: int, create_mask: Callable[[slice], Mask]) -> Rows:
    """Return the ascending rows for which `create_mask`, given a range of rows, is true."""

    def scan_chunk(start: int, stop: int) -> Rows:
        return np.flatnonzero(create_mask(slice(start, stop))).astype(np.uint32) + start

    return concatenate_words(run_in_parallel(scan_chunk, row_count, chunk_size=_SCAN_ROW_COUNT))


def find_rows(statuses: RowStatuses, status: RowStatus) -> Rows:
    """Return the ascending rows that have `status`."""
    return select_rows(len(statuses), lambda rows: statuses[rows] == status.value)


def sample_senders(graph: Graph, snapshot: Graph) -> Transfers:
    """Return all rows in `graph` of the senders that have `SAMPLE_ROW_COUNT` in `snapshot`."""
    share = SAMPLE_ROW_COUNT / snapshot.transfer_count
    nodes = choose_nodes(graph, share)
    senders = nodes[graph.out_degree[nodes] <= SAMPLE_ROW_COUNT]
    return graph.gather_transfers(senders, "outgoing").transfers


def measure_time_range(transfers: Transfers) -> tuple[float, float] | None:
    """Return the first and last timestamp without outliers, or None if they do not vary."""
    if transfers.timestamp is None or not (is_known := np.isfinite(transfers.timestamp)).any():
        return None
    tails = [_TAIL_SHARE, 1 - _TAIL_SHARE]
    start, stop = np.quantile(transfers.timestamp[is_known], tails, method="nearest")
    return (float(start), float(stop)) if start < stop else None

"""Keys of rows that do not depend on a snapshot's numbering of its nodes."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, UInt64Array
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.slots import HOUR_SECONDS
from fedspectra.tables.keys import mix_codes

_MIN_CONFIRMED_ROW_COUNT = 3
"""Fewer appended copies are not worth reading all rows of their senders, which may be hubs."""


def hash_columns(keys: UInt64Array, *columns: NDArray[Any] | None) -> UInt64Array:
    """Return well-mixed `keys` combined, in order, with the bits of each column that is present."""
    for column in columns:
        if column is not None:
            keys = mix_codes(keys * np.uint64(3) + column.view(f"u{column.itemsize}"))
    return keys


def hash_payments(graph: Graph, transfers: Transfers) -> UInt64Array:
    """Return a key of each row's sender, receiver and amount."""
    senders, receivers = graph.node_keys[transfers.src], graph.node_keys[transfers.dst]
    return hash_columns(senders, receivers, transfers.amount)


def confirm_copies(
    graph: Graph, batch: Transfers, is_doubtful: BoolArray, has_repeated_id: BoolArray
) -> BoolArray:
    """Return whether `graph` has an original of each row of `batch` for which `is_doubtful` holds.

    The index also remembers rows that have left the files, so a part that is deleted and added
    again repeats them. An original is outside `batch` or earlier, and at most a slot away, or an
    hour with `has_repeated_id`.
    """
    is_confirmed = is_doubtful.copy()
    if np.count_nonzero(is_doubtful) < (_MIN_CONFIRMED_ROW_COUNT if graph.new_row_start else 1):
        return is_confirmed
    doubtful = batch.select_rows(is_doubtful)
    rows = graph.gather_transfers(np.unique(doubtful.src), "outgoing").transfers
    assert rows.timestamp is not None and doubtful.timestamp is not None
    start, end = doubtful.timestamp.min() - HOUR_SECONDS, doubtful.timestamp.max() + HOUR_SECONDS
    is_near = (rows.timestamp >= start) & (rows.timestamp <= end)
    times, rows = rows.timestamp[is_near], rows.select_rows(is_near)
    keys, is_in_batch = hash_payments(graph, rows), np.isin(rows.row, batch.row)
    order = np.lexsort((is_in_batch, times, keys))
    gaps = np.where(np.diff(keys[order]) == 0, np.diff(times[order]), np.inf)
    later_gaps = np.where(is_in_batch[order[1:]], np.inf, gaps)
    delays = np.minimum(np.append(np.inf, gaps), np.append(later_gaps, np.inf))
    row_numbers = rows.row[order]
    sorter = row_numbers.argsort()
    delays = delays[sorter[row_numbers.searchsorted(doubtful.row, sorter=sorter)]]
    limits = np.where(has_repeated_id[is_doubtful], HOUR_SECONDS, SLOT_SECONDS)
    is_confirmed[is_doubtful] = delays <= limits
    return is_confirmed

"""The one definition of equal rows, which the signature and the repair share.

Two rows are equal if their `src`, `dst` and `amount` are. Customers repeat payments, so an equal
row is evidence of a copy only through its delay. A row is repeated, and certainly a copy, if it
also has the timestamp and the non-empty `transfer_id` of an earlier row. A standing order that
reuses its reference every week is therefore not repeated.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array
from fedspectra.graph.row_keys import find_first_indices, hash_rows
from fedspectra.graph.transfers import ALL_COLUMNS, Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel

_CHUNK_SENDER_COUNT = 1 << 11


class Copies(NamedTuple):
    """How each row relates to the rows that are equal to it."""

    delays: NDArray[np.float64]
    """Time since the previous equal row, or infinity if there is none. Rows without a timestamp
    are compared only with each other, at a delay of 0."""
    is_repeated: NDArray[np.bool_]


def compare_rows(transfers: Transfers) -> Copies:
    """Compare the rows of `transfers` with each other. Of two simultaneous rows, the first is
    the original."""
    times = np.zeros(len(transfers)) if transfers.timestamp is None else transfers.timestamp
    groups = find_first_indices(hash_rows(transfers, ("amount",)))
    members = np.flatnonzero(np.bincount(groups)[groups] > 1)
    delays = _compute_delays(groups, times, members[np.argsort(times[members], kind="stable")])
    is_repeated = np.zeros(len(transfers), np.bool_)
    if transfers.transfer_key is not None:
        originals = find_first_indices(hash_rows(transfers.select_rows(members), ALL_COLUMNS))
        is_repeated[members] = originals != np.arange(len(members))
        is_repeated &= transfers.transfer_key != 0
    return Copies(delays, is_repeated)


def visit_pairs(
    graph: Graph,
    rows: NDArray[np.uint32],
    stop: int,
    visit: Callable[[Transfers, Int64Array, Int64Array], None],
) -> None:
    """Call `visit(transfers, positions, indices)` in parallel for groups of the distinct `rows`.

    `transfers` has, in row order, every row before `stop` that shares its sender and receiver with
    one of `rows[indices]`. Those rows themselves are at `positions`.
    """
    senders = graph.read_transfers(rows, ()).src
    order = np.argsort(senders)
    senders, starts = np.unique(senders[order], return_index=True)
    starts = np.append(starts, len(rows))

    def visit_senders(first: int, last: int) -> None:
        indices = order[starts[first] : starts[last]]
        related = graph.gather_rows(senders[first:last], "outgoing")[1]
        related = related[related < stop]
        keys = hash_rows(graph.read_transfers(np.concatenate((rows[indices], related)), ()), ())
        related = np.sort(related[find_first_indices(keys)[len(indices) :] < len(indices)])
        visit(graph.read_transfers(related), related.searchsorted(rows[indices]), indices)

    run_in_parallel(visit_senders, len(senders), chunk_size=_CHUNK_SENDER_COUNT)


@compile_kernel
def _compute_delays(
    groups: NDArray[np.uint32], times: NDArray[np.float64], order: NDArray[np.intp]
) -> NDArray[np.float64]:
    """Return each row's time since the previous row of its group. `order` sorts by time, NaN last,
    and may leave out the groups of one row."""
    delays, previous_indices = np.full(len(groups), np.inf), np.full(len(groups), -1)
    for index in order:
        previous, previous_indices[groups[index]] = previous_indices[groups[index]], index
        if previous >= 0 and np.isnan(times[previous]):
            delays[index] = 0
        elif previous >= 0 and not np.isnan(times[index]):
            delays[index] = times[index] - times[previous]
    return delays

"""Finds test fixtures: a few quiet accounts that have begun to pay each other all the time.

Their pairs recur, so `phantoms` does not judge them.
"""

import numpy as np

from fedspectra.arrays import BoolArray, UInt32Array
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph
from fedspectra.repair.rows import Rows, is_in_period, sample_rows

Period = tuple[float, float]

_MIN_DEGREE, _FANOUT = 12, 32
_MIN_PERIOD_SHARE = 0.7
"""Each endpoint of a block has at least this share of its rows in the incident."""
_MAX_WINDOW_SHARE = 0.4
"""In a longer incident, ordinary accounts can have `_MIN_PERIOD_SHARE` too."""
_MIN_ROW_SHARE = 0.01
_MIN_PARTNER_COUNT = 5
"""On average, for senders and for receivers. A fraud ring's chains and fans have fewer."""


def has_dense_block(snapshot: Graph, rows: Rows, period: Period) -> bool:
    """Return whether `find_block_rows` of the sample `rows` of an incident are test fixtures."""
    if (
        is_in_period(snapshot, sample_rows(range(snapshot.row_count)), period).mean()
        > _MAX_WINDOW_SHARE
    ):
        return False
    block = snapshot.read_transfers(rows[find_block_rows(snapshot, rows, period)], ())
    pairs = np.unique([block.src, block.dst], axis=1)
    node_count = max(len(np.unique(nodes)) for nodes in pairs)
    is_dense: bool = pairs.shape[1] >= _MIN_PARTNER_COUNT * node_count
    return is_dense and len(block) > _MIN_ROW_SHARE * len(rows)


def find_block_rows(snapshot: Graph, rows: Rows, period: Period) -> BoolArray:
    """Return whether each of `rows` is in `period`, and both endpoints are busy only then."""
    transfers, is_member = snapshot.read_transfers(rows, ()), is_in_period(snapshot, rows, period)
    is_member &= snapshot.out_degree[transfers.src] >= _MIN_DEGREE
    is_member &= snapshot.in_degree[transfers.dst] >= _MIN_DEGREE
    endpoints: dict[Direction, UInt32Array] = {"outgoing": transfers.src, "incoming": transfers.dst}
    for direction, all_nodes in endpoints.items():
        candidates = np.flatnonzero(is_member)
        nodes, indices = np.unique(all_nodes[candidates], return_inverse=True)
        offsets, sampled, _ = snapshot.sample_rows(nodes, direction, _FANOUT, seed=0)
        counts = np.diff(np.append(0, is_in_period(snapshot, sampled, period).cumsum())[offsets])
        is_member[candidates] = (counts >= _MIN_PERIOD_SHARE * np.diff(offsets))[indices]
    return is_member

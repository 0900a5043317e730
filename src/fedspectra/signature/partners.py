"""Samples of each node's transfers that depend on the rows' content, not on their order."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.index.selection import NO_FANOUT
from fedspectra.graph.transfers import Direction, Neighborhoods, Transfers
from fedspectra.graph.version import Graph
from fedspectra.signature.grouping import hash_columns

MAX_CANDIDATE_COUNT = 1 << 19


def hash_transfers(graph: Graph, transfers: Transfers) -> UInt64Array:
    """Return a hash of each transfer's endpoints, amount and timestamp."""
    keys = [graph.node_keys.take(nodes) for nodes in (transfers.src, transfers.dst)]
    values = [column for column in (transfers.amount, transfers.timestamp) if column is not None]
    return hash_columns(*keys, *values)


def sample_partners(
    graph: Graph, nodes: NDArray[np.uint32], direction: Direction, fanout: int
) -> Neighborhoods:
    """Return the `fanout` transfers of each of `nodes` that have the lowest hashes, with amounts.

    At most `MAX_CANDIDATE_COUNT` rows are compared. The busiest nodes, whose rows do not fit, are
    sampled by row position instead.
    """
    degrees = (graph.out_degree if direction == "outgoing" else graph.in_degree).take(nodes)
    ascending = np.sort(degrees)
    is_hub = np.isin(degrees, ascending[ascending.cumsum() > MAX_CANDIDATE_COUNT])
    offsets, rows, _ = graph.sample_rows(nodes[~is_hub], direction, NO_FANOUT, 0)
    hub_offsets, hub_rows, _ = graph.sample_rows(nodes[is_hub], direction, fanout, 0)
    rows, counts = np.append(rows, hub_rows), np.append(np.diff(offsets), np.diff(hub_offsets))
    owners = np.repeat(np.argsort(is_hub, kind="stable"), counts)
    hashes = hash_transfers(graph, graph.read_transfers(rows, ["amount", "timestamp"]))
    order = np.argsort(owners.astype(np.uint64) << 40 | hashes >> 24, kind="stable")
    counts = np.bincount(owners, minlength=len(nodes))
    ranks = np.arange(len(rows)) - np.repeat(counts.cumsum() - counts, counts)
    return Neighborhoods(
        np.append(0, np.minimum(counts, fanout).cumsum()),
        graph.read_transfers(rows[order[ranks < fanout]], ["amount"]),
    )

"""Samples of bounded size that hold every transfer of the chosen senders.

Senders are chosen by key, so consecutive snapshots, and an append and its rebuild, choose the same
ones. Copies of a row share its sender, so a sample has all of them or none.
"""

from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array, UInt64Array
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently, run_in_parallel
from fedspectra.signature.grouping import Groups, find_members, group_rows, hash_columns

SAMPLE_ROW_COUNT = 1 << 17
WEIGHT_CAP_MULTIPLE = 4
"""No sender weighs more than one with this multiple of the mean out-degree."""
MIN_WEIGHT = 1 / 16
"""A sender whose rows would weigh less is a hub, which is left out."""


class Sample:
    """All transfers of some senders, each sender's in row order."""

    def __init__(self, graph: Graph, transfers: Transfers) -> None:
        self.graph = graph
        self.transfers = transfers

    @cached_property
    def has_own_src(self) -> BoolArray:
        """Whether each row's sender is one of the bank's accounts."""
        return self.graph.account_rows.take(self.transfers.src) >= 0

    @cached_property
    def has_own_dst(self) -> BoolArray:
        return self.graph.account_rows.take(self.transfers.dst) >= 0

    @cached_property
    def pair_keys(self) -> UInt64Array:
        return hash_pairs(self.graph, self.transfers.src, self.transfers.dst)

    @cached_property
    def pairs(self) -> Groups:
        return group_rows(self.pair_keys)

    @cached_property
    def multiplicity(self) -> NDArray[np.intp]:
        """The number of rows of each row's pair."""
        return self.pairs.get_row_sizes()

    @cached_property
    def contents(self) -> Groups:
        """The groups of rows with the same pair and, if there is that column, the same amount."""
        if self.transfers.amount is None:
            return self.pairs
        return group_rows(hash_columns(self.pair_keys, self.transfers.amount))


class WeightedSample(Sample):
    """A sample without hubs, with a weight per row that keeps a payroll from dominating."""

    def __init__(self, graph: Graph, senders: NDArray[Any], sender_weights: Float64Array) -> None:
        order = np.argsort(graph.node_keys[senders])
        outgoing = graph.gather_transfers(senders[order], "outgoing")
        super().__init__(graph, outgoing.transfers)
        self.offsets, self.sender_weights = outgoing.offsets, sender_weights[order]
        self.weights = np.repeat(self.sender_weights, np.diff(self.offsets))
        # Every statistic starts with the pairs, so they are grouped in the meantime.
        self.reverse_keys: UInt64Array = run_concurrently(
            lambda: _hash_reversed_pairs(graph, senders), lambda: self.pairs.index
        )[0]

    @cached_property
    def is_reciprocated(self) -> BoolArray:
        """Whether the reverse of each row's pair exists."""
        distinct_keys = self.pair_keys[self.pairs.first_rows]
        return find_members(distinct_keys, self.reverse_keys)[self.pairs.index]

    def split_rows(self, rows: Int64Array) -> BoolArray:
        """Return which of two independent halves each of `rows` is in, with its reverse pair."""
        keys, transfers = self.graph.node_keys, self.transfers
        return np.asarray((keys[transfers.src[rows]] ^ keys[transfers.dst[rows]]) % 2 == 1)

    def order_pairs(self, first_row: int) -> NDArray[np.intp]:
        """Return the pairs in hash order, those with a row from `first_row` on before the rest."""
        is_old = np.ones(len(self.pairs.sizes), np.bool_)
        is_old[self.pairs.index[self.transfers.row >= first_row]] = False
        return np.argsort(is_old, kind="stable")

    def sum_by_sender(self, values: Float64Array) -> Float64Array:
        """Return, for each row, the sum of `values` over its sender's rows."""
        return np.repeat(np.add.reduceat(values, self.offsets[:-1]), np.diff(self.offsets))


def hash_pairs(graph: Graph, src: NDArray[Any], dst: NDArray[Any]) -> UInt64Array:
    """Return a key per directed pair of nodes that is the same in every snapshot."""
    return hash_columns(graph.node_keys.take(src), graph.node_keys.take(dst))


def _hash_reversed_pairs(graph: Graph, nodes: NDArray[Any]) -> NDArray[Any]:
    """Return the ascending pair keys of the transfers to `nodes`, with the endpoints swapped."""
    receivers = nodes[graph.in_degree[nodes] <= SAMPLE_ROW_COUNT]
    incoming = graph.gather_transfers(receivers, "incoming", ()).transfers
    return np.sort(hash_pairs(graph, incoming.dst, incoming.src))


def choose_nodes(graph: Graph, share: float) -> NDArray[np.intp]:
    """Return about `share` of the nodes. A smaller share chooses a subset."""
    limit = np.uint64(min(int(share * 2**64), 2**64 - 1))
    chunks = run_in_parallel(
        lambda start, stop: start + np.flatnonzero(graph.node_keys[start:stop] <= limit),
        graph.node_count,
        chunk_size=1 << 21,
    )
    return np.concatenate([np.empty(0, np.intp), *chunks])


def choose_accounts(graph: Graph, count: int) -> NDArray[np.uint32]:
    """Return the nodes of about `count` accounts, or of all if there are fewer, in key order."""
    nodes = choose_nodes(graph, count / max(graph.account_count, 1))
    nodes = nodes[graph.account_rows[nodes] >= 0]
    return nodes[np.argsort(graph.node_keys[nodes])].astype(np.uint32)


def draw_graph_sample(graph: Graph) -> WeightedSample:
    """Return a weighted sample of the whole graph."""
    share = SAMPLE_ROW_COUNT / max(graph.transfer_count, 1)
    senders, weights = _weigh_senders(graph, choose_nodes(graph, share))
    return _draw_senders(graph, senders, weights, share)


def draw_sender_sample(graph: Graph, candidates: NDArray[np.uint32]) -> WeightedSample:
    """Return a weighted sample of the distinct nodes `candidates`."""
    senders, weights = _weigh_senders(graph, candidates)
    row_count = np.sort(weights * graph.out_degree[senders]).sum()
    return _draw_senders(graph, senders, weights, SAMPLE_ROW_COUNT / max(row_count, 1))


def _weigh_senders(graph: Graph, nodes: NDArray[Any]) -> tuple[NDArray[Any], Float64Array]:
    """Return the senders among `nodes`, and the weight of each one's rows."""
    mean_degree = graph.transfer_count / max(int(np.count_nonzero(graph.out_degree)), 1)
    degrees = graph.out_degree[nodes]
    weights = np.minimum(WEIGHT_CAP_MULTIPLE * mean_degree / np.maximum(degrees, 1), 1.0)
    is_kept = (degrees > 0) & (degrees <= SAMPLE_ROW_COUNT) & (weights >= MIN_WEIGHT)
    return nodes[is_kept], weights[is_kept]


def _draw_senders(
    graph: Graph, senders: NDArray[Any], weights: Float64Array, share: float
) -> WeightedSample:
    """Keep every sender if `share` is at least 1, else each with probability `share * weight`."""
    if share >= 1:
        return WeightedSample(graph, senders, weights)
    chosen = senders[graph.node_keys[senders] <= share * weights * 2.0**64]
    return WeightedSample(graph, chosen, np.ones(len(chosen)))

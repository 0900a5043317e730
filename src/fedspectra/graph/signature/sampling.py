"""Samples of bounded size that hold every transfer of the chosen senders.

Senders are chosen by key, so consecutive snapshots, and an append and its rebuild, choose the same
ones. Copies of a row share its sender, so a sample has all of them or none.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Groups, Keys, group_rows, hash_columns
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph

SAMPLE_ROW_COUNT = 1 << 18
HUB_DEGREE = 1 << 15
"""Gathering a node with more transfers would exceed the sample's budget."""
WEIGHT_CAP_MULTIPLE = 4


@dataclass(frozen=True)
class Sample:
    """All transfers of some senders, each sender's in row order."""

    graph: Graph
    transfers: Transfers
    reverse_keys: Keys
    """The pair keys of the senders' incoming transfers, with the endpoints swapped."""

    @cached_property
    def pair_keys(self) -> Keys:
        keys = self.graph.node_keys
        return hash_columns(keys[self.transfers.src], keys[self.transfers.dst])

    @cached_property
    def pairs(self) -> Groups:
        return group_rows(self.pair_keys)

    @cached_property
    def senders(self) -> Groups:
        return group_rows(self.graph.node_keys[self.transfers.src])

    @cached_property
    def receivers(self) -> Groups:
        return group_rows(self.graph.node_keys[self.transfers.dst])

    @cached_property
    def weights(self) -> Floats:
        """Row weights that cap each sender, so that a payroll or a fraud ring cannot dominate."""
        out_degree = self.graph.out_degree
        mean_degree = self.graph.transfer_count / max(int(np.count_nonzero(out_degree)), 1)
        cap = WEIGHT_CAP_MULTIPLE * mean_degree
        return np.asarray(np.minimum(cap / out_degree[self.transfers.src], 1.0))


def sample_graph(graph: Graph) -> Sample:
    """Return about `SAMPLE_ROW_COUNT` rows at most; every row of a graph within that size."""
    limit = _compute_key_limit(graph.transfer_count)
    return _gather_senders(graph, np.flatnonzero(graph.node_keys <= limit))


def sample_new_rows(graph: Graph, senders: NDArray[np.uint32]) -> Sample:
    """Return a sample of the `senders` of new rows, with their older rows as context."""
    senders = np.flatnonzero(np.bincount(senders, minlength=graph.node_count)).astype(np.uint32)
    degrees = graph.out_degree[senders]
    limit = _compute_key_limit(int(degrees[degrees <= HUB_DEGREE].sum()))
    return _gather_senders(graph, np.asarray(senders[graph.node_keys[senders] <= limit], np.intp))


def _compute_key_limit(row_count: int) -> np.uint64:
    """Return the largest key to sample. Halving keeps the sample stable as a graph grows."""
    halvings = (max(row_count - 1, 0) // SAMPLE_ROW_COUNT).bit_length()
    return np.uint64((1 << (64 - halvings)) - 1)


def _gather_senders(graph: Graph, nodes: NDArray[np.intp]) -> Sample:
    nodes = nodes[np.argsort(graph.node_keys[nodes])]
    limit = HUB_DEGREE if graph.transfer_count > SAMPLE_ROW_COUNT else SAMPLE_ROW_COUNT
    senders = nodes[graph.out_degree[nodes] <= limit]
    transfers = graph.gather_transfers(senders, "outgoing").transfers
    receivers = senders[(graph.in_degree[senders] <= limit) & (graph.out_degree[senders] > 0)]
    incoming = graph.gather_transfers(receivers, "incoming", ()).transfers
    keys = graph.node_keys
    return Sample(graph, transfers, hash_columns(keys[incoming.dst], keys[incoming.src]))

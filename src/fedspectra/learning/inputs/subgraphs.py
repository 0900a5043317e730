"""The computation graph of some accounts, which needs no graph version once it is sampled."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.arrays import Int64Array
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import merge_partners
from fedspectra.learning.network import Block, Network


class Hop(NamedTuple):
    """The arrays of one `Block`, and the index of each target among the hop's sources."""

    target_indices: Int64Array
    source_indices: Int64Array
    edge_inputs: NDArray[Any]
    segment_offsets: Int64Array


@dataclass(frozen=True)
class Subgraph:
    """Everything that a network reads to classify some accounts, the targets of the last hop."""

    node_keys: NDArray[np.uint64]
    node_inputs: NDArray[Any]
    """[node, node_input_size]. These nodes are the sources of the first hop."""
    hops: tuple[Hop, ...]

    def select_accounts(self, indices: Int64Array) -> "Subgraph":
        """Return the subgraph of the accounts at `indices`, without the nodes that none reads.

        Nodes are numbered by first use, so the result is independent of the graph's numbering.
        """
        hops = []
        for hop in reversed(self.hops):
            bounds = hop.segment_offsets[2 * indices[:, None] + np.arange(3)]
            offsets = np.append(0, np.diff(bounds).cumsum())
            edges = np.repeat(bounds[:, 0] - offsets[:-1:2], bounds[:, 2] - bounds[:, 0])
            edges += np.arange(len(edges))
            sources = np.concatenate([hop.target_indices[indices], hop.source_indices[edges]])
            indices, inverse = _renumber_by_first_use(sources)
            target_indices, source_indices = np.split(inverse, [len(bounds)])
            hops.append(Hop(target_indices, source_indices, hop.edge_inputs[edges], offsets))
        return Subgraph(self.node_keys[indices], self.node_inputs[indices], tuple(hops[::-1]))

    def convert_inputs(self, convert: Callable[[NDArray[Any]], NDArray[Any]]) -> "Subgraph":
        """Return the subgraph with `convert` applied to its node inputs and its edge inputs."""
        hops = tuple(hop._replace(edge_inputs=convert(hop.edge_inputs)) for hop in self.hops)
        return Subgraph(self.node_keys, convert(self.node_inputs), hops)

    def find_dependent_accounts(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each account reads the inputs of a node whose key is in `keys`."""
        is_dependent = np.isin(self.node_keys, keys)
        for hop in self.hops:
            counts = np.append(0, is_dependent[hop.source_indices].cumsum())
            has_dependent_source = np.diff(counts[hop.segment_offsets[::2]]) > 0
            is_dependent = is_dependent[hop.target_indices] | has_dependent_source
        return is_dependent


def sample_subgraph(builder: InputBuilder, rows: Int64Array, hop_count: int) -> Subgraph:
    """Return the subgraph of the account `rows`. Each node's inputs are built once."""
    nodes, levels = builder.graph.account_nodes[rows], []
    for _ in range(hop_count):
        sample = builder.sample_transfers(nodes)
        edges = merge_partners(sample)
        sources, indices = np.unique(np.concatenate([nodes, edges.partners]), return_inverse=True)
        levels.append((nodes, sample, edges, indices))
        nodes = sources
    inputs, label_sets = builder.build_node_inputs(nodes)
    hops: list[Hop] = []
    for targets, sample, edges, indices in levels:
        target_indices, source_indices = np.split(indices, [len(targets)])
        labels = None if hops else (label_sets, nodes.searchsorted(edges.partners).astype("uint32"))
        block = builder.build_block(targets, sample, edges, source_indices, labels)
        hops.append(Hop(target_indices, source_indices, block.edge_inputs.numpy(), edges.offsets))
    return Subgraph(builder.graph.node_keys[nodes], inputs, tuple(hops[::-1]))


def apply_network(network: Network, subgraph: Subgraph) -> Tensor:
    """Return the [account, class] logits of `network` for the accounts of `subgraph`."""
    states = network.encode(torch.from_numpy(subgraph.node_inputs))
    for index, hop in enumerate(subgraph.hops):
        target_indices, *edges = map(torch.from_numpy, hop)
        targets = states.index_select(0, target_indices)
        states = network.propagate(index, states, targets, Block(*edges))
    return network.classify(states)


def concatenate_subgraphs(subgraphs: Sequence[Subgraph]) -> Subgraph:
    """Return the disjoint union of one or more `subgraphs`, with their accounts in order."""
    source_counts, hops = [len(each.node_keys) for each in subgraphs], []
    for level in zip(*(each.hops for each in subgraphs), strict=True):
        parts = list(zip(level, np.cumsum([0, *source_counts[:-1]]), strict=True))
        sizes = np.concatenate([np.diff(hop.segment_offsets) for hop in level])
        hops.append(
            Hop(
                np.concatenate([hop.target_indices + start for hop, start in parts]),
                np.concatenate([hop.source_indices + start for hop, start in parts]),
                np.concatenate([hop.edge_inputs for hop in level]),
                np.append(0, sizes.cumsum()),
            )
        )
        source_counts = [len(hop.target_indices) for hop in level]
    return Subgraph(
        np.concatenate([each.node_keys for each in subgraphs]),
        np.concatenate([each.node_inputs for each in subgraphs]),
        tuple(hops),
    )


def _renumber_by_first_use(indices: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the distinct `indices` in the order of first occurrence, and the inverse mapping."""
    positions = np.arange(len(indices))
    first_positions = np.full(indices.max(initial=0) + 1, len(indices))
    np.minimum.at(first_positions, indices, positions)
    is_first = first_positions[indices] == positions
    return indices[is_first], is_first.cumsum()[first_positions[indices]] - 1

"""Cuts a graph into parts of given sizes that keep its communities together."""

from typing import NamedTuple, Self

import numpy as np

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.kernels.compilation import compile_kernel

_MAX_SWEEP_COUNT = 15
SIZE_TOLERANCE = 0.15


class _WeightedGraph(NamedTuple):
    """An undirected graph as compressed rows; each edge is stored in both directions."""

    offsets: Int64Array
    src: Int64Array
    dst: Int64Array
    weights: Float64Array
    degrees: Float64Array

    @classmethod
    def create(
        cls, src: Int64Array, dst: Int64Array, weights: Float64Array, node_count: int
    ) -> Self:
        pairs, pair_indices = np.unique(src * node_count + dst, return_inverse=True)
        src, dst = np.divmod(pairs, node_count)
        weights = np.bincount(pair_indices, weights).astype(np.float64)
        degrees = np.bincount(src, weights, node_count).astype(np.float64)
        return cls(np.searchsorted(src, np.arange(node_count + 1)), src, dst, weights, degrees)


def split_by_community(
    src: Int64Array,
    dst: Int64Array,
    node_count: int,
    shares: Float64Array,
    rng: np.random.Generator,
) -> Int64Array:
    """Return the part of each node. Part i has `shares[i]` of the nodes, within 15%.

    Nodes are sorted by their path in a Louvain hierarchy and the order is cut into the parts.
    Single nodes then move between parts while that raises the modularity.
    """
    edges = np.append(src, dst), np.append(dst, src)
    graph = _WeightedGraph.create(*edges, np.ones(2 * len(src)), node_count)
    parts = np.empty(node_count, np.int64)
    ends = np.cumsum(shares)[:-1] * node_count
    parts[_order_by_community(graph, rng)] = np.searchsorted(ends, np.arange(node_count), "right")
    slack = (SIZE_TOLERANCE * np.bincount(parts)).astype(np.int64)
    _move_nodes(*graph, parts, slack, rng.permutation(node_count))
    return parts


def _order_by_community(graph: _WeightedGraph, rng: np.random.Generator) -> Int64Array:
    node_count = len(graph.degrees)
    keys = [rng.permutation(node_count)]
    assignment = np.arange(node_count)
    while True:
        communities = np.arange(node_count)
        _move_nodes(
            *graph, communities, np.full(node_count, node_count), rng.permutation(node_count)
        )
        distinct, communities = np.unique(communities, return_inverse=True)
        if len(distinct) == node_count:
            return np.lexsort(keys)
        node_count, assignment = len(distinct), communities[assignment]
        keys.append(rng.permutation(node_count)[assignment])
        graph = _WeightedGraph.create(
            communities[graph.src], communities[graph.dst], graph.weights, node_count
        )


@compile_kernel
def _move_nodes(
    offsets: Int64Array,
    src: Int64Array,
    dst: Int64Array,
    weights: Float64Array,
    degrees: Float64Array,
    communities: Int64Array,
    slack: Int64Array,
    visit_order: Int64Array,
) -> None:
    """Move each node to the adjacent community with the highest modularity gain, repeatedly.

    The node count of community i changes by at most `slack[i]`.
    """
    volumes = np.bincount(communities, degrees)
    total_volume = degrees.sum()
    size_changes = np.zeros_like(slack)
    link_weights = np.zeros_like(volumes)
    for _ in range(_MAX_SWEEP_COUNT):
        move_count = 0
        for node in visit_order:
            best = current = communities[node]
            if size_changes[current] <= -slack[current]:
                continue
            edges = range(offsets[node], offsets[node + 1])
            for edge in edges:
                if src[edge] != dst[edge]:
                    link_weights[communities[dst[edge]]] += weights[edge]
            volumes[current] -= degrees[node]
            volume_share = degrees[node] / total_volume
            best_gain = link_weights[current] - volume_share * volumes[current]
            for edge in edges:
                candidate = communities[dst[edge]]
                gain = link_weights[candidate] - volume_share * volumes[candidate]
                if gain > best_gain and size_changes[candidate] < slack[candidate]:
                    best, best_gain = candidate, gain
                link_weights[candidate] = 0
            communities[node] = best
            volumes[best] += degrees[node]
            size_changes[best] += 1
            size_changes[current] -= 1
            move_count += best != current
        if move_count == 0:
            break

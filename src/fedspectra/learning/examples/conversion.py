"""Presents stored examples to another model than the one that they were captured for."""

from dataclasses import replace
from functools import lru_cache

import numpy as np

from fedspectra.learning.examples.segment import quantize_inputs, restore_inputs
from fedspectra.learning.inputs.builder import get_network_shape
from fedspectra.learning.inputs.subgraphs import Hop, Subgraph
from fedspectra.learning.inputs.transfer_statistics import EDGE_STATISTIC_COUNT
from fedspectra.protocol.feature_layout import FeatureMapping
from fedspectra.protocol.model import ModelSpec

_get_mapping = lru_cache(maxsize=8)(FeatureMapping)


def convert_subgraph(
    subgraph: Subgraph, source: ModelSpec, target: ModelSpec, hop_count: int
) -> Subgraph:
    """Return the quantized `subgraph` of the model `source`, for `target` with `hop_count` hops.

    What `source` lacks is unknown: a feature is an empty cell, a class has no labelled partner,
    and a node at the border of `subgraph` has no edges. The accounts must be distinct.
    """
    while len(subgraph.hops) > hop_count:
        nodes, hops = subgraph.hops[0].target_indices, subgraph.hops[1:]
        subgraph = Subgraph(subgraph.node_keys[nodes], subgraph.node_inputs[nodes], hops)
    while len(subgraph.hops) < hop_count:
        hop = _create_outer_hop(subgraph.hops[0], len(subgraph.node_keys))
        subgraph = replace(subgraph, hops=(hop, *subgraph.hops))
    if source.feature_names != target.feature_names:
        mapping = _get_mapping(source.feature_names, target.feature_names)
        inputs = mapping.convert_node_inputs(restore_inputs(subgraph.node_inputs))
        subgraph = replace(subgraph, node_inputs=quantize_inputs(inputs))
    if source.class_count != target.class_count:
        size = get_network_shape(target).edge_input_size
        hops = tuple(
            hop._replace(edge_inputs=np.pad(hop.edge_inputs, ((0, 0), (0, size)))[:, :size])
            for hop in subgraph.hops
        )
        subgraph = replace(subgraph, hops=hops)
    return subgraph


def _create_outer_hop(hop: Hop, node_count: int) -> Hop:
    """Return a hop whose targets are all `node_count` sources of `hop`, with the edges of `hop`."""
    edge_counts = np.zeros((node_count, 2), np.int64)
    edge_counts[hop.target_indices] = np.diff(hop.segment_offsets).reshape(-1, 2)
    owners = np.repeat(hop.target_indices, np.diff(hop.segment_offsets[::2]))
    edges = np.argsort(owners, kind="stable")
    edge_inputs = hop.edge_inputs[edges]
    edge_inputs[:, EDGE_STATISTIC_COUNT:] = 0  # Only the last hop shows labels.
    offsets = np.append(0, edge_counts.cumsum())
    return Hop(np.arange(node_count), hop.source_indices[edges], edge_inputs, offsets)

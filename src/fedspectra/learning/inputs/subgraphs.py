"""Sampled mini-batches: the computation graph of a few accounts."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import run_in_parallel
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import (
    Edges,
    Nodes,
    TransferSample,
    merge_partners,
    slice_sample,
)
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.network import Block


@dataclass(frozen=True)
class Subgraph:
    """Everything that the logits of some accounts depend on."""

    shared_inputs: Tensor
    input_indices: NDArray[np.int64]
    """The rows of `shared_inputs` that are the sources of the first hop."""
    input_keys: NDArray[np.uint64]
    """Their node keys. Dropout by key is the same after an append and after a rebuild."""
    hops: list[tuple[Tensor, Block]]
    """Per hop: the index of each target among the hop's sources, and the edges."""
    other_label_counts: Tensor


@dataclass(frozen=True)
class _Hop:
    targets: Nodes
    sample: TransferSample
    edges: Edges
    sources: Nodes
    indices: NDArray[np.int64]
    """The index in `sources` of each target, then of each edge's partner."""


def sample_subgraphs(
    builder: InputBuilder, batches: Sequence[AccountRows], hop_count: int
) -> list[Subgraph]:
    """Return the subgraph of each batch of account rows.

    The batches of a round overlap heavily, so each node's inputs are built once for all of them.
    """
    batch_hops = _expand_hops(builder, batches, hop_count)
    nodes = np.sort(np.concatenate([hops[0].sources for hops in batch_hops]))
    nodes = nodes[np.diff(nodes, prepend=-1) > 0]  # np.unique hashes, which is slower here.
    inputs, label_sets = builder.build_node_inputs(nodes)

    def build_subgraph(index: int, _: int) -> Subgraph:
        hops = batch_hops[index]
        blocks = []
        for hop in hops:
            target_indices, source_indices = np.split(hop.indices, [len(hop.targets)])
            labels = None
            if hop is hops[-1]:
                labels = (
                    label_sets,
                    np.searchsorted(nodes, hop.sources).astype(np.uint32)[source_indices],
                )
            block = builder.build_block(hop.targets, hop.sample, hop.edges, source_indices, labels)
            blocks.append((torch.from_numpy(target_indices), block))
        input_indices = np.searchsorted(nodes, hops[0].sources)
        label_counts = builder.count_other_labels(builder.labels[batches[index]])
        keys = builder.graph.node_keys[hops[0].sources]
        return Subgraph(torch.from_numpy(inputs), input_indices, keys, blocks, label_counts)

    return run_in_parallel(build_subgraph, len(batches), chunk_size=1)


def _expand_hops(
    builder: InputBuilder, batches: Sequence[AccountRows], hop_count: int
) -> list[list[_Hop]]:
    """Return the hops that end at each batch, in the order of their evaluation."""
    targets = [builder.graph.account_nodes[rows] for rows in batches]
    levels = []
    for _ in range(hop_count):
        levels.append(_sample_hop(builder, targets))
        targets = [hop.sources for hop in levels[-1]]
    return [list(hops) for hops in zip(*levels[::-1], strict=True)]


def _sample_hop(builder: InputBuilder, targets: list[Nodes]) -> list[_Hop]:
    transfers = builder.sample_transfers(np.concatenate(targets))
    offsets = np.cumsum([0, *map(len, targets)])

    def create_hop(index: int, _: int) -> _Hop:
        sample = slice_sample(transfers, offsets[index], offsets[index + 1])
        edges = merge_partners(sample)
        nodes = np.concatenate([targets[index], edges.partners])
        return _Hop(targets[index], sample, edges, *np.unique(nodes, return_inverse=True))

    return run_in_parallel(create_hop, len(targets), chunk_size=1)

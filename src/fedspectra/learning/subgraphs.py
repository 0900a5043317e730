"""Sampled mini-batches: the computation graph of a few accounts."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from fedspectra.learning.inputs import InputBuilder, Nodes
from fedspectra.learning.labels import Rows
from fedspectra.learning.network import Block
from fedspectra.learning.sampling import TransferSample


@dataclass(frozen=True)
class Subgraph:
    """Everything that the logits of some accounts depend on."""

    shared_inputs: Tensor
    input_indices: Tensor
    """The rows of `shared_inputs` that are the sources of the first hop."""
    hops: list[tuple[Tensor, Block]]
    """Per hop: the index of each target among the hop's sources, and the edges."""
    other_label_counts: Tensor


@dataclass(frozen=True)
class _Hop:
    targets: Nodes
    sample: TransferSample
    sources: Nodes
    indices: Rows
    """The index in `sources` of each target, then of each edge's partner."""


def sample_subgraphs(
    builder: InputBuilder, batches: Sequence[Rows], hop_count: int
) -> list[Subgraph]:
    """Return the subgraph of each batch of account rows.

    The batches of a round overlap heavily, so each node's inputs are built once for all of them.
    """
    batch_hops = [
        _expand_hops(builder, builder.graph.account_nodes[rows], hop_count) for rows in batches
    ]
    nodes = np.unique(np.concatenate([hops[0].sources for hops in batch_hops]))
    inputs = builder.build_node_inputs(nodes)
    subgraphs = []
    for rows, hops in zip(batches, batch_hops, strict=True):
        blocks = []
        for hop in hops:
            target_indices, source_indices = np.split(hop.indices, [len(hop.targets)])
            label_sets = None
            if hop is hops[-1]:
                source_rows = np.searchsorted(nodes, hop.sources)
                label_sets = inputs.label_sets.take(source_rows[source_indices], axis=0)
            block = builder.build_block(hop.targets, hop.sample, source_indices, label_sets)
            blocks.append((torch.from_numpy(target_indices), block))
        input_indices = torch.from_numpy(np.searchsorted(nodes, hops[0].sources))
        subgraphs.append(
            Subgraph(inputs.values, input_indices, blocks, builder.count_other_labels(rows))
        )
    return subgraphs


def _expand_hops(builder: InputBuilder, targets: Nodes, hop_count: int) -> list[_Hop]:
    """Return the hops that end at `targets`, in the order of their evaluation."""
    hops = []
    for _ in range(hop_count):
        sample = builder.sampler.sample_transfers(targets)
        sources, indices = np.unique(
            np.concatenate([targets, sample.partners]), return_inverse=True
        )
        hops.append(_Hop(targets, sample, sources, indices))
        targets = sources
    return hops[::-1]

"""The stages of inference for any `Network`, each for one chunk of nodes.

A stage leaves two records per node: the columns that its partners read, with its label sets as
tags, and its whole state.
"""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.arrays import UInt32Array
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.label_evidence import LabelSets, get_evidence_size
from fedspectra.learning.inputs.sampling import merge_partners
from fedspectra.learning.network import Network
from fedspectra.learning.states import allocate_state_records, decode_states, encode_states
from fedspectra.protocol.errors import ConfigurationError


class NetworkStages:
    """Calls the methods of `network`. The nodes' own records are `targets[indices]`."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._widths: dict[int, int] = {}
        """The column count of the states that each hop reads."""

    def encode_nodes(
        self, builder: InputBuilder, nodes: UInt32Array
    ) -> tuple[UInt32Array, UInt32Array]:
        """Return the records that the first hop reads."""
        inputs, label_sets = builder.build_node_inputs(nodes)
        return self._encode_records(0, self._network.encode(torch.from_numpy(inputs)), label_sets)

    def propagate_states(
        self,
        hop: int,
        builder: InputBuilder,
        nodes: UInt32Array,
        sources: UInt32Array,
        targets: UInt32Array,
        indices: UInt32Array,
    ) -> tuple[UInt32Array, UInt32Array]:
        """Return the records that the hop after `hop` reads."""
        states = self._call_network(hop, builder, nodes, sources, targets, indices)
        label_sets = sources[nodes, : get_evidence_size(builder.shape.class_count)]
        return self._encode_records(hop + 1, states, label_sets)

    def classify_accounts(
        self,
        builder: InputBuilder,
        nodes: UInt32Array,
        sources: UInt32Array,
        targets: UInt32Array,
        indices: UInt32Array,
    ) -> NDArray[np.float32]:
        """Return the logits of `nodes`, after the last hop."""
        hop = self._network.hop_count - 1
        states = self._call_network(hop, builder, nodes, sources, targets, indices)
        logits, expected = self._network.classify(states), (len(nodes), builder.shape.class_count)
        if logits.shape != expected:  # The caller's kernel checks no bounds.
            raise ConfigurationError(
                f"{type(self._network).__name__}.classify returned shape {tuple(logits.shape)}, "
                f"but must return [account, class_count], which is {expected}."
            )
        return logits.numpy()

    def _call_network(
        self,
        hop: int,
        builder: InputBuilder,
        nodes: UInt32Array,
        sources: UInt32Array,
        targets: UInt32Array,
        indices: UInt32Array,
    ) -> Tensor:
        sample, width = builder.sample_transfers(nodes), self._widths[hop]
        edges, tag_count = merge_partners(sample), get_evidence_size(builder.shape.class_count)
        source_states = _decode_records(
            sources, edges.partners, self._get_source_size(width), tag_count
        )
        labels = (sources, edges.partners) if hop == self._network.hop_count - 1 else None
        block = builder.build_block(nodes, sample, edges, np.arange(len(source_states)), labels)
        return self._network.propagate(
            hop, source_states, _decode_records(targets, indices, width, 0), block
        )

    def _encode_records(
        self, hop: int, states: Tensor, label_sets: LabelSets
    ) -> tuple[UInt32Array, UInt32Array]:
        values = states.contiguous().numpy()
        self._widths[hop] = width = values.shape[1]
        return (
            _encode_columns(values, self._get_source_size(width), label_sets),
            _encode_columns(values, width, np.empty((0, 0), np.uint32)),
        )

    def _get_source_size(self, width: int) -> int:
        return min(self._network.source_size or width, width)


def _encode_columns(states: NDArray[np.float32], width: int, tags: UInt32Array) -> UInt32Array:
    records = allocate_state_records(len(states), width, tags.shape[1])
    encode_states(states, width, np.ascontiguousarray(tags), records)
    return records


def _decode_records(
    records: UInt32Array, indices: UInt32Array, width: int, tag_count: int
) -> Tensor:
    states = np.empty((len(indices), width), np.float32)
    decode_states(records, indices, width, tag_count, states)
    return torch.from_numpy(states)

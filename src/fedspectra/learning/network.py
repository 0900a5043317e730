"""The interface of a message-passing network, and the default one."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import cached_property

import torch
from torch import Tensor, nn

from fedspectra.learning.pooling import pool_messages

EDGE_INPUT_GAIN = 3.0


@dataclass(frozen=True)
class NetworkShape:
    """The sizes that a network is constructed from."""

    node_input_size: int
    edge_input_size: int
    hidden_size: int
    class_count: int


@dataclass(frozen=True)
class Block:
    """The edges of one hop, in the layout of PyG's bipartite layers."""

    source_indices: Tensor
    """int64 [edge]: an index into the sources."""
    edge_inputs: Tensor
    """float32 [edge, edge_input_size]. Label columns are zero except in the last hop."""
    segment_offsets: Tensor
    """int64 [2 * target + 1]. Edges are grouped by target: its payees, then its payers."""

    @cached_property
    def edge_index(self) -> Tensor:
        """int64 [2, edge]: an index into the sources, and an index into the targets."""
        target_indices = torch.repeat_interleave(self.segment_offsets[::2].diff())
        return torch.stack([self.source_indices, target_indices])


class Network(nn.Module, ABC):
    """A GNN in three stages, so that inference can run one hop at a time over a whole graph.

    Each stage must compute a row without reading the other rows of its batch, and all state must
    be float32 parameters: a buffer of batch statistics would carry feature statistics off the bank.
    """

    hop_count: int = 1
    """Calls of `propagate`. Node inputs already summarize one more hop."""
    source_size: int | None = None
    """If `propagate` reads only this many leading columns of `sources`, inference loads no more."""

    @abstractmethod
    def encode(self, node_inputs: Tensor) -> Tensor:
        """Map [node, node_input_size] inputs to [node, any] states."""

    @abstractmethod
    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        """Return the next state of each row of `targets`. `hop` counts from 0."""

    @abstractmethod
    def classify(self, states: Tensor) -> Tensor:
        """Map the last states to [account, class_count] logits."""


class DefaultNetwork(Network):
    """Edge-conditioned messages, pooled separately over payees and payers.

    A state is a node's message, then its own path to the classifier. Projecting the message in
    `encode` costs one matrix row per node and not one per edge.
    """

    def __init__(self, shape: NetworkShape) -> None:
        super().__init__()
        size = shape.hidden_size
        self.source_size = self._message_size = size // 2
        self.encoder = nn.Linear(shape.node_input_size, size)
        self.projection = nn.Linear(size, self._message_size)
        self.edge_encoder = nn.Linear(shape.edge_input_size, self._message_size, bias=False)
        self.update = nn.Linear(size + 4 * self._message_size, size)
        self.classifier = nn.Linear(size, shape.class_count)

    def encode(self, node_inputs: Tensor) -> Tensor:
        hidden = self.encoder(node_inputs).relu_()
        return torch.cat([self.projection(hidden), hidden], dim=1)

    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        # The gain speeds up learning from the few edge inputs, labels among them.
        edge_terms = block.edge_inputs @ (self.edge_encoder.weight.T * EDGE_INPUT_GAIN)
        sums, maxima = pool_messages(
            sources, block.source_indices, edge_terms, block.segment_offsets
        )
        combined = torch.cat([targets[:, self._message_size :], sums.log1p(), maxima], dim=1)
        return torch.relu_(self.update(combined))

    def classify(self, states: Tensor) -> Tensor:
        logits: Tensor = self.classifier(states)
        return logits

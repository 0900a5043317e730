"""The interface of a message-passing network, and the default one."""

from abc import ABC, abstractmethod
from dataclasses import dataclass

import torch
from torch import Tensor, nn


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

    edge_index: Tensor
    """int64 [2, edge]: an index into the sources, and an index into the targets."""
    edge_inputs: Tensor
    """float32 [edge, edge_input_size]. Label columns are zero except in the last hop."""
    segment_offsets: Tensor
    """int64 [2 * target + 1]. Edges are grouped by target: its payees, then its payers."""


class Network(nn.Module, ABC):
    """A GNN in three stages, so that inference can run one hop at a time over a whole graph.

    Each stage must compute a row without reading the other rows of its batch, and all state must
    be float32 parameters: a buffer of batch statistics would carry feature statistics off the bank.
    """

    hop_count: int = 1
    """Calls of `propagate`. Node inputs already summarize one more hop."""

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
    """Edge-conditioned messages, pooled separately over payees and payers."""

    def __init__(self, shape: NetworkShape) -> None:
        super().__init__()
        size = shape.hidden_size
        self.encoder = nn.Linear(shape.node_input_size, size)
        self.source_message = nn.Linear(size, size, bias=False)
        self.edge_message = nn.Linear(shape.edge_input_size, size)
        self.update = nn.Linear(5 * size, 2 * size)
        self.classifier = nn.Linear(2 * size, shape.class_count)

    def encode(self, node_inputs: Tensor) -> Tensor:
        return torch.relu(self.encoder(node_inputs))

    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        messages = self.source_message(sources).index_select(0, block.edge_index[0])
        messages = torch.relu(messages + self.edge_message(block.edge_inputs))
        sizes = block.segment_offsets.diff()
        segments = torch.repeat_interleave(sizes)
        empty = messages.new_zeros(len(sizes), messages.shape[1])
        means = empty.index_add(0, segments, messages) / sizes.clamp(min=1)[:, None]
        maxima = empty.scatter_reduce(0, segments[:, None].expand_as(messages), messages, "amax")
        pooled = torch.cat([means, maxima], dim=1).view(len(targets), 4 * messages.shape[1])
        return torch.relu(self.update(torch.cat([targets, pooled], dim=1)))

    def classify(self, states: Tensor) -> Tensor:
        logits: Tensor = self.classifier(states)
        return logits

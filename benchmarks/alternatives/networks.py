"""Architectures that lost to the default one. journal/model-architecture.md has the numbers.

Pass one to `register_architecture` to train it.
"""

import torch
from torch import Tensor, nn

from examples.custom_model.attention_network import AttentionNetwork
from fedspectra.learning import Block, NetworkShape
from fedspectra.learning.network import DefaultNetwork


class FixedAggregationNetwork(DefaultNetwork):
    """No learned messages: an MLP on the node inputs and the means of the edge inputs."""

    def __init__(self, shape: NetworkShape) -> None:
        super().__init__(shape)
        self.update = nn.Linear(shape.hidden_size + 2 * shape.edge_input_size, shape.hidden_size)

    def encode(self, node_inputs: Tensor) -> Tensor:
        return torch.relu(self.encoder(node_inputs))

    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        means = torch.segment_reduce(
            block.edge_inputs, "mean", offsets=block.segment_offsets, initial=0
        )
        return torch.relu(self.update(torch.cat([targets, 3 * means.view(len(targets), -1)], 1)))


class TwoHopNetwork(DefaultNetwork):
    """The default network with one more learned hop before its own."""

    hop_count = 2

    def __init__(self, shape: NetworkShape) -> None:
        super().__init__(shape)
        self.first = DefaultNetwork(shape)

    def encode(self, node_inputs: Tensor) -> Tensor:
        return self.first.encode(node_inputs)

    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        if hop == 1:
            return super().propagate(hop, sources, targets, block)
        hidden = self.first.propagate(hop, sources, targets, block)
        hidden = hidden + targets[:, -hidden.shape[1] :]
        return torch.cat([self.projection(hidden), hidden], dim=1)


ARCHITECTURES = {
    "fixed_aggregation": FixedAggregationNetwork,
    "two_hops": TwoHopNetwork,
    "attention": AttentionNetwork,
}

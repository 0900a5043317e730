"""A custom architecture: two graph attention layers from PyG.

Install this directory at every bank, and name the architecture `attention` in the policy.
"""

import torch
from torch import Tensor, nn
from torch_geometric.nn import GATv2Conv

from fedspectra.learning import Block, Network, NetworkShape


class AttentionNetwork(Network):
    hop_count = 2

    def __init__(self, shape: NetworkShape) -> None:
        super().__init__()
        size = shape.hidden_size
        self.encoder = nn.Linear(shape.node_input_size, size)
        self.convolutions = nn.ModuleList(
            GATv2Conv(
                (size, size),
                size,
                edge_dim=shape.edge_input_size,
                add_self_loops=False,  # Sources and targets are numbered separately.
                residual=True,
            )
            for _ in range(self.hop_count)
        )
        self.classifier = nn.Linear(size, shape.class_count)

    def encode(self, node_inputs: Tensor) -> Tensor:
        return torch.relu(self.encoder(node_inputs))

    def propagate(self, hop: int, sources: Tensor, targets: Tensor, block: Block) -> Tensor:
        convolution = self.convolutions[hop]
        return torch.relu(convolution((sources, targets), block.edge_index, block.edge_inputs))

    def classify(self, states: Tensor) -> Tensor:
        return self.classifier(states)

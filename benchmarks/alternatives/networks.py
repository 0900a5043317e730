"""Architectures that lost to the default one. journal/model-architecture.md has the numbers.

`python -m benchmarks.alternatives.networks` trains each on a generated consortium.
"""

import json

import numpy as np
import torch
from sklearn.metrics import average_precision_score
from torch import Tensor, nn

from benchmarks.quality.federation import Federation
from examples.custom_model.attention_network import AttentionNetwork
from fedspectra.graph.build import build_graph
from fedspectra.learning import Block, NetworkShape, predict_scores, register_architecture
from fedspectra.learning.network import DefaultNetwork
from fedspectra.protocol.model import ModelSpec
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT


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


def main() -> None:
    settings = GenerationSettings(bank_count=8, size_ratio=10, snapshot_count=1)
    banks = list(generate_consortium(settings))
    graphs = [
        build_graph(bank.snapshots[0].accounts, bank.snapshots[0].clean_transfers) for bank in banks
    ]
    labels = np.concatenate([bank.labels["label"] for bank in banks])
    is_withheld = np.concatenate([graph.labels < 0 for graph in graphs])
    precisions = {}
    for network in (DefaultNetwork, FixedAggregationNetwork, TwoHopNetwork, AttentionNetwork):
        register_architecture(network.__name__, network)
        model = ModelSpec(feature_names=graphs[0].feature_names, architecture=network.__name__)
        federation = Federation(model, "fedavg", seed=0)
        federation.ingest_snapshots(graphs)
        federation.run_rounds(CONVERGENCE_ROUND_COUNT)
        scores = np.vstack(
            [predict_scores(graph, federation.parameters, model) for graph in graphs]
        )
        precisions[network.__name__] = average_precision_score(
            labels[is_withheld], scores[is_withheld, 1]
        )
    print(json.dumps(precisions))


if __name__ == "__main__":
    main()

"""Test accuracy of one method under FedSDR's protocol."""

from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.quality.federation import Federation
from benchmarks.quality.node_clients import TRAINING, Client, create_clients, measure_accuracies
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.learning import adapt_parameters, predict_scores
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT

NODE_METHODS = ("fidelity", "fidelity_without_edges")
_ROUNDS_PER_EVALUATION = 2


def measure_node_method(
    dataset: str, method: str, seed: int, data_directory: Path
) -> dict[str, float]:
    """Return the accuracy at the best validation round, and at the last one."""
    clients = create_clients(data_directory / dataset, seed)
    class_count = int(max(client.labels.max() for client in clients)) + 1
    graphs = [_convert_client(client, has_edges=method == "fidelity") for client in clients]
    model = ModelSpec(feature_names=graphs[0].feature_names, class_count=class_count)
    federation = Federation(model, "fidelity", seed)
    federation.ingest_snapshots(graphs)
    accuracies = []
    for _ in range(CONVERGENCE_ROUND_COUNT // _ROUNDS_PER_EVALUATION):
        federation.run_rounds(_ROUNDS_PER_EVALUATION)
        parameters = federation.parameters
        predictions = [predict_scores(graph, parameters, model).argmax(axis=1) for graph in graphs]
        accuracies.append(measure_accuracies(clients, predictions))
    best_accuracy = max(accuracies, key=lambda pair: pair[0])[1]
    predictions = [
        predict_scores(
            graph, adapt_parameters(graph, parameters, model, TrainingSpec()), model
        ).argmax(axis=1)
        for graph in graphs
    ]
    return {
        "accuracy": best_accuracy,
        "last_accuracy": accuracies[-1][1],
        "adapted_last_accuracy": measure_accuracies(clients, predictions)[1],
    }


def _convert_client(client: Client, has_edges: bool) -> Graph:
    """Return the client as a bank that has only its training labels."""
    accounts = pl.DataFrame(client.features).with_columns(
        account_id=np.arange(len(client.labels)),
        label=pl.when(pl.Series(client.splits == TRAINING)).then(
            pl.Series(client.labels, dtype=pl.Int16)
        ),
    )
    edges = client.edges if has_edges else client.edges[:0]
    return build_graph(accounts, pl.DataFrame({"src": edges[:, 0], "dst": edges[:, 1]}))

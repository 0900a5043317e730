"""FedSDR's experimental protocol: Louvain clients in which half of the edges are replaced."""

from dataclasses import dataclass
from pathlib import Path

import networkx as nx
import numpy as np
import polars as pl

REPLACED_EDGE_SHARE = 0.5


@dataclass(frozen=True)
class Protocol:
    client_count: int
    training_share: float
    validation_share: float


PROTOCOLS = {
    "pubmed": Protocol(10, 0.2, 0.4),
    "coauthor_cs": Protocol(50, 0.2, 0.4),
    "actor": Protocol(20, 0.5, 0.25),
}
TRAINING, VALIDATION, TEST = range(3)


@dataclass(frozen=True)
class Client:
    """One client's nodes. `edges` is [edge, 2], and has each undirected edge once."""

    features: np.ndarray
    labels: np.ndarray
    splits: np.ndarray
    edges: np.ndarray


def create_clients(directory: Path, seed: int) -> list[Client]:
    """Return the corrupted clients of the dataset in `directory`."""
    protocol = PROTOCOLS[directory.name]
    generator = np.random.default_rng(seed)
    accounts = pl.read_parquet(directory / "accounts.parquet").sort("account_id")
    features = accounts.drop("account_id", "label").cast(pl.Float32).to_numpy(order="c")
    labels = accounts["label"].to_numpy().astype(np.int64)
    edges = pl.read_parquet(directory / "transfers.parquet").select("src", "dst").to_numpy()
    owners = _assign_nodes(len(labels), edges, protocol.client_count, seed)
    thresholds = np.cumsum([protocol.training_share, protocol.validation_share])

    clients = []
    for index in range(protocol.client_count):
        nodes = np.flatnonzero(owners == index)
        own_edges = np.searchsorted(nodes, edges[(owners[edges] == index).all(axis=1)])
        own_edges = generator.permutation(own_edges)
        replaced_count = int(REPLACED_EDGE_SHARE * len(own_edges))
        own_edges[:replaced_count] = generator.integers(len(nodes), size=(replaced_count, 2))
        splits = np.searchsorted(thresholds, generator.permutation(len(nodes)) / len(nodes))
        clients.append(Client(features[nodes], labels[nodes], splits, np.sort(own_edges, axis=1)))
    return clients


def measure_accuracies(clients: list[Client], predictions: list[np.ndarray]) -> tuple[float, float]:
    """Return the validation and the test accuracy over the nodes of all clients."""
    is_correct = np.concatenate(predictions) == np.concatenate([each.labels for each in clients])
    splits = np.concatenate([each.splits for each in clients])
    return is_correct[splits == VALIDATION].mean(), is_correct[splits == TEST].mean()


def _assign_nodes(node_count: int, edges: np.ndarray, client_count: int, seed: int) -> np.ndarray:
    """Pack Louvain communities, largest first, into the emptiest client; split what overflows."""
    graph = nx.empty_graph(node_count)
    graph.add_edges_from(edges.tolist())
    capacity = -(-node_count // client_count)
    owners = np.empty(node_count, np.int64)
    sizes = np.zeros(client_count, np.int64)
    for community in sorted(nx.community.louvain_communities(graph, seed=seed), key=len)[::-1]:
        nodes = sorted(community)
        while nodes:
            client = sizes.argmin()
            count = min(len(nodes), capacity - sizes[client])
            owners[nodes[:count]] = client
            sizes[client] += count
            nodes = nodes[count:]
    return owners

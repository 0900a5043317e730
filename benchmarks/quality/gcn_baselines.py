"""FedSDR and FedAvg with their two-layer GCN, written from FedSDR's formulas.

Accuracy is that of each client's locally trained model on its own graph, at the best validation
round. The hyperparameters are the usual ones of a GCN.
"""

import numpy as np
import scipy.sparse
import torch
from torch import Tensor

from benchmarks.quality.node_clients import TRAINING, Client, measure_accuracies

ROUND_COUNT = 100
_LOCAL_EPOCH_COUNT = 3
_HIDDEN_SIZE = 64
_PRUNED_SHARE = 0.3


class _SparseProduct(torch.autograd.Function):
    """Multiplies a constant SciPy matrix with a tensor; many times faster than `torch.sparse`."""

    @staticmethod
    def forward(context, matrix: scipy.sparse.csr_array, values: Tensor) -> Tensor:
        context.matrix = matrix
        return torch.from_numpy(matrix @ values.detach().numpy())

    @staticmethod
    def backward(context, gradient: Tensor) -> tuple[None, Tensor]:
        return None, torch.from_numpy(context.matrix.T @ gradient.numpy())


class _Trainer:
    """One client's GCN, optimizer and current edges."""

    def __init__(self, client: Client, parameters: list[Tensor]) -> None:
        self.client = client
        self.parameters = [tensor.clone().requires_grad_() for tensor in parameters]
        self._optimizer = torch.optim.Adam(self.parameters, 0.01, weight_decay=5e-4, fused=True)
        self._features = scipy.sparse.csr_array(client.features)
        self.set_edges(client.edges)

    def set_edges(self, edges: np.ndarray) -> None:
        self._edges = edges
        size = len(self.client.labels)
        matrix = scipy.sparse.csr_array((np.ones(len(edges)), edges.T), (size, size))
        matrix = (matrix + matrix.T + scipy.sparse.eye_array(size)).sign()
        scale = scipy.sparse.diags_array(matrix.sum(axis=1) ** -0.5)
        self._adjacency = (scale @ matrix @ scale).astype(np.float32)

    def compute_degree_laplacian(self) -> float:
        degrees = np.bincount(self._edges.ravel()).astype(np.float64)
        return (np.diff(degrees[self._edges]) ** 2).sum() / (degrees**2).sum()

    @torch.no_grad()
    def repair_edges(self) -> None:
        """Replace the least similar of the ingested edges by the most similar non-edges."""
        edges = self.client.edges
        self.set_edges(edges)
        embeddings = torch.nn.functional.normalize(self._embed_nodes())
        similarities = (embeddings @ embeddings.T).triu_(1).numpy()
        count = int(_PRUNED_SHARE * len(edges))
        kept = edges[np.argsort(similarities[*edges.T])[count:]]
        similarities[*edges.T] = -1
        added = torch.from_numpy(similarities).view(-1).topk(count).indices.numpy()
        self.set_edges(np.vstack([kept, np.stack(np.divmod(added, len(similarities)), axis=1)]))

    def train_epochs(self) -> np.ndarray:
        """Train, and return the predicted classes."""
        is_training = self.client.splits == TRAINING
        labels = torch.from_numpy(self.client.labels[is_training])
        for _ in range(_LOCAL_EPOCH_COUNT):
            self._optimizer.zero_grad()
            logits = self._classify_nodes(dropout=0.5)[is_training]
            torch.nn.functional.cross_entropy(logits, labels).backward()
            self._optimizer.step()
        with torch.no_grad():
            return self._classify_nodes(dropout=0).argmax(dim=1).numpy()

    def _embed_nodes(self) -> Tensor:
        projected = _SparseProduct.apply(self._features, self.parameters[0])
        return torch.relu(_SparseProduct.apply(self._adjacency, projected) + self.parameters[1])

    def _classify_nodes(self, dropout: float) -> Tensor:
        projected = torch.nn.functional.dropout(self._embed_nodes(), dropout) @ self.parameters[2]
        return _SparseProduct.apply(self._adjacency, projected) + self.parameters[3]


def train_gcn(clients: list[Client], class_count: int, use_fedsdr: bool, seed: int) -> float:
    """Return the test accuracy at the best validation round."""
    torch.manual_seed(seed)
    parameters = [
        torch.nn.init.xavier_uniform_(torch.empty(clients[0].features.shape[1], _HIDDEN_SIZE)),
        torch.zeros(_HIDDEN_SIZE),
        torch.nn.init.xavier_uniform_(torch.empty(_HIDDEN_SIZE, class_count)),
        torch.zeros(class_count),
    ]
    trainers = [_Trainer(client, parameters) for client in clients]
    sizes = np.array([len(client.labels) for client in clients])
    accuracies = []
    for round_index in range(ROUND_COUNT):
        predictions = []
        for trainer in trainers:
            for local, shared in zip(trainer.parameters, parameters, strict=True):
                local.data.copy_(shared)
            if use_fedsdr and round_index > 0:
                trainer.repair_edges()
            predictions.append(trainer.train_epochs())
        accuracies.append(measure_accuracies(clients, predictions))
        weights = sizes
        if use_fedsdr:
            scores = np.array([trainer.compute_degree_laplacian() for trainer in trainers])
            deviations = np.abs(scores - np.average(scores, weights=sizes))
            weights = np.exp(-deviations / deviations.max())
        parameters = [torch.zeros_like(tensor) for tensor in parameters]
        for trainer, weight in zip(trainers, weights / weights.sum(), strict=True):
            for shared, local in zip(parameters, trainer.parameters, strict=True):
                shared.add_(local.data, alpha=weight)
    return max(accuracies, key=lambda pair: pair[0])[1]

"""Training and evaluation of the link head, whose similarity drives repair."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.arrays import UInt32Array
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.model import LINK_EMBEDDING_SIZE, LinkHead, instantiate_model
from fedspectra.learning.optimizer import Adam
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_LEARNING_RATE = 0.005
_WEIGHT_DECAY = 0.05
_PAIRS_PER_STEP = 256
_CHUNK_SIZE = 8192


def train_link_head(
    link_head: LinkHead,
    builder: InputBuilder,
    step_count: int,
    generator: np.random.Generator,
) -> None:
    """Train `link_head` on transfers between the bank's own accounts, if there are enough."""
    batches = _sample_link_batches(builder, step_count, generator)
    if batches is not None:
        optimizer = Adam(link_head.parameters(), _LEARNING_RATE, weight_decay=_WEIGHT_DECAY)
        for pair_inputs in batches:
            optimizer.minimize_loss(_compute_link_loss(link_head, pair_inputs))


def _sample_link_batches(
    builder: InputBuilder, step_count: int, generator: np.random.Generator
) -> Tensor | None:
    """Return link inputs of real pairs as [step, payer or payee, pair, input]; None if too few."""
    graph = builder.graph
    payer_count = min(graph.account_count, step_count * _PAIRS_PER_STEP // 2)
    nodes = graph.account_nodes[generator.choice(graph.account_count, payer_count, replace=False)]
    transfers = graph.sample_transfers(nodes, "outgoing", 16, int(generator.integers(2**31)), ())
    payers, payees = transfers.transfers.src, transfers.transfers.dst
    candidates = np.flatnonzero((payers != payees) & (graph.account_rows[payees] >= 0))
    if len(candidates) < _PAIRS_PER_STEP // 8:
        return None
    pairs = generator.choice(candidates, (step_count, _PAIRS_PER_STEP))
    inputs = builder.build_link_inputs(np.stack([payers[pairs], payees[pairs]], axis=1).ravel())
    return torch.from_numpy(inputs).view(step_count, 2, _PAIRS_PER_STEP, -1)


def _compute_link_loss(link_head: LinkHead, pair_inputs: Tensor) -> Tensor:
    """Return the logistic loss of telling real pairs from the same endpoints paired at random."""
    embeddings = link_head(pair_inputs.flatten(0, 1))
    payers, payees = embeddings[:_PAIRS_PER_STEP, 0], embeddings[_PAIRS_PER_STEP:, 1]
    real, shuffled = (payers * payees).sum(1), (payers * payees.roll(1, 0)).sum(1)
    return torch.nn.functional.softplus(torch.cat([-real, shuffled])).mean()


class LinkScorer:
    """The link head of one model version, applied to one graph version."""

    def __init__(self, graph: Graph, parameters: Tensors, model: ModelSpec) -> None:
        self._builder = InputBuilder(graph, model, labels=graph.labels)
        self._link_head = instantiate_model(model, parameters).link_head

    @torch.inference_mode()
    def embed_nodes(self, nodes: UInt32Array) -> NDArray[np.float32]:
        """Return [node, 2, LINK_EMBEDDING_SIZE]: each node as a payer, and as a payee.

        `payer . payee` is the log-odds that a transfer between two accounts is real.
        """
        if len(nodes) and not 0 <= nodes.min() <= nodes.max() < self._builder.graph.node_count:
            raise IndexError(f"nodes ranges from {nodes.min()} to {nodes.max()}, outside the graph")
        embeddings = np.empty((len(nodes), 2, LINK_EMBEDDING_SIZE), np.float32)
        for start in range(0, len(nodes), _CHUNK_SIZE):
            chunk = slice(start, start + _CHUNK_SIZE)
            inputs = self._builder.build_link_inputs(np.array(nodes[chunk], np.uint32))
            embeddings[chunk] = self._link_head(torch.from_numpy(inputs)).numpy()
        return embeddings

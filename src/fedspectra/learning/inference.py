"""Class probabilities for all accounts of a graph, or for a few."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs import InputBuilder, Nodes
from fedspectra.learning.label_evidence import LabelSets
from fedspectra.learning.labels import Rows
from fedspectra.learning.model import load_model
from fedspectra.learning.network import Network
from fedspectra.learning.subgraphs import sample_subgraphs
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_CHUNK_SIZE = 2048

T = TypeVar("T", bound=np.floating)


@torch.inference_mode()
def predict_accounts(
    graph: Graph, parameters: Tensors, model: ModelSpec, rows: Rows
) -> NDArray[np.float32]:
    """Return [row, class] probabilities of account `rows`, reading only their neighborhoods."""
    module = load_model(model, parameters)
    builder = InputBuilder(graph, model)
    probabilities = np.empty((len(rows), model.class_count), np.float32)
    for start in range(0, len(rows), _CHUNK_SIZE):
        chunk = slice(start, start + _CHUNK_SIZE)
        (subgraph,) = sample_subgraphs(builder, [rows[chunk]], module.network.hop_count)
        probabilities[chunk] = torch.softmax(module(subgraph), dim=1).numpy()
    return probabilities


def predict_scores(graph: Graph, parameters: Tensors, model: ModelSpec) -> NDArray[np.float32]:
    """Return [account, class] probabilities. None depends on its own account's label.

    Each hop is computed once for all nodes, in chunks. Between hops only one float16 state per
    node is kept, so memory does not grow with the transfer count.
    """
    module = load_model(model, parameters)
    network = module.network
    builder = InputBuilder(graph, model)
    label_sets = np.empty((graph.node_count, 2, model.class_count), np.uint32)

    def encode_nodes(nodes: Nodes) -> Tensor:
        inputs = builder.build_node_inputs(nodes)
        label_sets[nodes] = inputs.label_sets
        return network.encode(inputs.values)

    nodes = np.arange(graph.node_count, dtype=np.uint32)
    states = _map_nodes(encode_nodes, nodes, np.float16)
    last_hop = network.hop_count - 1
    for hop in range(last_hop):
        propagate = partial(_propagate_states, network, builder, hop, states, None)
        states = _map_nodes(propagate, nodes, np.float16)

    def classify_accounts(nodes: Nodes) -> Tensor:
        last_states = _propagate_states(network, builder, last_hop, states, label_sets, nodes)
        label_counts = builder.count_other_labels(graph.account_rows[nodes])
        return torch.softmax(module.compute_logits(last_states, label_counts), dim=1)

    return _map_nodes(classify_accounts, graph.account_nodes, np.float32)


def _propagate_states(
    network: Network,
    builder: InputBuilder,
    hop: int,
    states: NDArray[np.float16],
    label_sets: LabelSets | None,
    targets: Nodes,
) -> Tensor:
    sample = builder.sampler.sample_transfers(targets)
    partners = sample.partners
    partner_label_sets = None if label_sets is None else label_sets.take(partners, axis=0)
    block = builder.build_block(targets, sample, np.arange(len(partners)), partner_label_sets)
    source_states, target_states = (
        torch.from_numpy(states.take(nodes, axis=0)).float() for nodes in (partners, targets)
    )
    return network.propagate(hop, source_states, target_states, block)


def _map_nodes(compute: Callable[[Nodes], Tensor], nodes: Nodes, dtype: type[T]) -> NDArray[T]:
    """Return the rows that `compute` gives for `nodes`, computed in parallel chunks."""
    with torch.inference_mode():
        width = compute(nodes[:1]).shape[1]
    output = np.empty((len(nodes), width), dtype)

    @torch.inference_mode()
    def compute_chunk(start: int, stop: int) -> None:
        torch.from_numpy(output[start:stop]).copy_(compute(nodes[start:stop]))

    run_in_parallel(compute_chunk, len(nodes), chunk_size=_CHUNK_SIZE)
    return output

"""Class probabilities for all accounts of a graph, or for a few."""

from collections.abc import Callable
from functools import partial

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.builder import InputBuilder, Nodes
from fedspectra.learning.inputs.label_evidence import LabelSets
from fedspectra.learning.inputs.sampling import FANOUT
from fedspectra.learning.inputs.subgraphs import sample_subgraphs
from fedspectra.learning.intercept import fit_intercept
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.model import FederatedModel, instantiate_model
from fedspectra.learning.network import Network, NetworkShape
from fedspectra.learning.states import StateTable
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_CHUNK_VALUE_COUNT = 12_000_000
"""Bounds the inputs of a chunk. Smaller chunks lose more to handing over the GIL."""


@torch.inference_mode()
def predict_accounts(
    graph: Graph, parameters: Tensors, model: ModelSpec, rows: AccountRows
) -> NDArray[np.float32]:
    """Return [row, class] probabilities of account `rows`, reading only their neighborhoods.

    They lack the bank's intercept, which does not change a binary ranking within the bank.
    """
    module = instantiate_model(model, parameters)
    builder = InputBuilder(graph, model)
    probabilities = np.empty((len(rows), model.class_count), np.float32)
    # Here every partner has node inputs too.
    chunk_size = _get_chunk_size(builder.shape) // 4
    for start in range(0, len(rows), chunk_size):
        chunk = slice(start, start + chunk_size)
        (subgraph,) = sample_subgraphs(builder, [rows[chunk]], module.network.hop_count)
        probabilities[chunk] = torch.softmax(module(subgraph), dim=1).numpy()
    return probabilities


def predict_scores(graph: Graph, parameters: Tensors, model: ModelSpec) -> NDArray[np.float32]:
    """Return [account, class] probabilities.

    An account's own label only enters the intercept, which shifts all of the bank's logits alike.
    """
    if graph.account_count == 0:
        return np.empty((0, model.class_count), np.float32)
    builder = InputBuilder(graph, model).with_cached_sketches()
    scores = _compute_all_logits(instantiate_model(model, parameters), builder)
    intercept = fit_intercept(scores, builder.labels)

    def convert_logits(start: int, stop: int) -> None:
        scores[start:stop] = (torch.from_numpy(scores[start:stop]) + intercept).softmax(1).numpy()

    run_in_parallel(convert_logits, len(scores))
    return scores


def _compute_all_logits(module: FederatedModel, builder: InputBuilder) -> NDArray[np.float32]:
    """Compute each hop once for all nodes, in parallel chunks.

    Between hops only one quantized state per node is kept, and nothing per transfer.
    """
    graph, network = builder.graph, module.network
    logits = np.empty((graph.account_count, builder.shape.class_count), np.float32)
    label_sets = builder.allocate_label_sets(graph.node_count)

    def encode_nodes(nodes: Nodes) -> Tensor:
        inputs = builder.allocate_inputs(len(nodes))
        builder.write_node_inputs(nodes, inputs, label_sets[nodes[0] : nodes[0] + len(nodes)])
        return network.encode(torch.from_numpy(inputs))

    states = _compute_states(encode_nodes, builder)
    last_hop = network.hop_count - 1
    for hop in range(last_hop):
        propagate = partial(_propagate_states, network, builder, hop, states, None)
        states = _compute_states(propagate, builder)

    @torch.inference_mode()
    def classify_accounts(start: int, stop: int) -> None:
        nodes = graph.account_nodes[start:stop]
        last_states = _propagate_states(network, builder, last_hop, states, label_sets, nodes)
        label_counts = builder.count_other_labels(np.arange(start, stop))
        logits[start:stop] = module.compute_logits(last_states, label_counts).numpy()

    run_in_parallel(
        classify_accounts, graph.account_count, chunk_size=_get_chunk_size(builder.shape)
    )
    return logits


def _get_chunk_size(shape: NetworkShape) -> int:
    return _CHUNK_VALUE_COUNT // (shape.node_input_size + 2 * FANOUT * shape.edge_input_size)


def _propagate_states(
    network: Network,
    builder: InputBuilder,
    hop: int,
    states: StateTable,
    label_sets: LabelSets | None,
    targets: Nodes,
) -> Tensor:
    sample = builder.sample_transfers(targets)
    partners = sample.partners
    partner_label_sets = None if label_sets is None else gather_values(label_sets, partners)
    block = builder.build_block(targets, sample, np.arange(len(partners)), partner_label_sets)
    sources = states.read_states(partners, network.source_size)
    return network.propagate(hop, sources, states.read_states(targets), block)


def _compute_states(compute: Callable[[Nodes], Tensor], builder: InputBuilder) -> StateTable:
    """Return the states that `compute` gives for all nodes, in chunks of consecutive nodes."""
    node_count = builder.graph.node_count
    with torch.inference_mode():
        states = StateTable(node_count, width=compute(np.zeros(1, np.uint32)).shape[1])

    @torch.inference_mode()
    def compute_chunk(start: int, stop: int) -> None:
        states.write_states(start, compute(np.arange(start, stop, dtype=np.uint32)))

    run_in_parallel(compute_chunk, node_count, chunk_size=_get_chunk_size(builder.shape))
    return states

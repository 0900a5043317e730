"""Class probabilities for all accounts of a graph, or for a few."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import run_concurrently, run_in_parallel
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.builder import InputBuilder, Nodes
from fedspectra.learning.inputs.sampling import FANOUT, TransferSample
from fedspectra.learning.inputs.subgraphs import Subgraph, sample_subgraphs
from fedspectra.learning.intercept import fit_intercept
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.model import FederatedModel, instantiate_model
from fedspectra.learning.network import Network, NetworkShape
from fedspectra.learning.states import StateFile, Words
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_CHUNK_VALUE_COUNT = 12_000_000
"""Bounds the inputs of a chunk. Smaller chunks lose more to handing over the GIL."""
_MAX_BATCH_SIZE = 1 << 17
"""Nodes whose transfers one thread reads at once. The more, the closer together their rows are."""
_MIN_BATCH_COUNT = 256
_SHARED_BATCH_COUNT = 16
"""Mini-batches that read the store together, which is one pass over it at worst."""

_Stage = Callable[[Nodes, TransferSample], tuple[Tensor, Words]]
"""Returns the states and the label sets of some nodes."""


def predict_accounts(
    graph: Graph, parameters: Tensors, model: ModelSpec, rows: AccountRows
) -> NDArray[np.float32]:
    """Return [row, class] probabilities of account `rows`, reading only their neighborhoods.

    They lack the bank's intercept, which does not change a binary ranking within the bank.
    """
    module = instantiate_model(model, parameters)
    builder = InputBuilder(graph, model)

    @torch.inference_mode()
    def classify_accounts(subgraph: Subgraph) -> NDArray[np.float32]:
        return torch.softmax(module(subgraph), dim=1).numpy()

    size = _get_chunk_size(builder.shape) // 8  # Here every partner has node inputs too.
    batches = np.split(rows, range(size, len(rows), size))
    probabilities = []
    for start in range(0, len(batches), _SHARED_BATCH_COUNT):
        group = batches[start : start + _SHARED_BATCH_COUNT]
        subgraphs = sample_subgraphs(builder, group, module.network.hop_count)
        probabilities += run_concurrently(*(partial(classify_accounts, each) for each in subgraphs))
    return np.concatenate(probabilities)


def predict_scores(
    graph: Graph, parameters: Tensors, model: ModelSpec, temporary_directory: Path | None = None
) -> NDArray[np.float32]:
    """Return [account, class] probabilities.

    An account's own label only enters the intercept, which shifts all of the bank's logits alike.
    The nodes' states are in an unnamed file in `temporary_directory`, by default the system's.
    """
    if graph.account_count == 0:
        return np.empty((0, model.class_count), np.float32)
    builder = InputBuilder(graph, model)
    scores = _compute_all_logits(instantiate_model(model, parameters), builder, temporary_directory)
    intercept = fit_intercept(scores, builder.labels)

    def convert_logits(start: int, stop: int) -> None:
        scores[start:stop] = (torch.from_numpy(scores[start:stop]) + intercept).softmax(1).numpy()

    run_in_parallel(convert_logits, len(scores))
    return scores


def _compute_all_logits(
    module: FederatedModel, builder: InputBuilder, directory: Path | None
) -> NDArray[np.float32]:
    """Compute each hop once for all nodes. Only one table of a cache line per node is in memory."""
    graph, network = builder.graph, module.network
    logits = np.empty((graph.account_count, builder.shape.class_count), np.float32)
    with ExitStack() as stack:

        def compute_states(stage: _Stage) -> StateFile:
            return _compute_states(
                stage, builder, stack.enter_context(TemporaryFile(dir=directory))
            )

        states = compute_states(partial(_encode_nodes, network, builder.with_partner_table()))
        for hop in range(network.hop_count - 1):
            states = compute_states(_Hop(network, builder, hop, states).propagate_states)
        last_hop = _Hop(network, builder, network.hop_count - 1, states)

        def classify_accounts(nodes: Nodes, sample: TransferSample) -> None:
            rows = graph.account_rows[nodes]
            last_states, _ = last_hop.propagate_states(nodes, sample)
            label_counts = builder.count_other_labels(rows)
            logits[rows] = module.compute_logits(last_states, label_counts).numpy()

        _visit_nodes("Scoring accounts", classify_accounts, builder, graph.account_rows >= 0)
    return logits


def _encode_nodes(
    network: Network, builder: InputBuilder, nodes: Nodes, sample: TransferSample
) -> tuple[Tensor, Words]:
    inputs = builder.allocate_inputs(len(nodes))
    label_sets = builder.allocate_label_sets(len(nodes))
    builder.write_node_inputs(nodes, sample, inputs, label_sets)
    return network.encode(torch.from_numpy(inputs)), label_sets.reshape(len(nodes), -1)


class _Hop:
    """One call of `Network.propagate`, for any chunk of targets."""

    def __init__(
        self, network: Network, builder: InputBuilder, index: int, states: StateFile
    ) -> None:
        self._network, self._builder, self._index, self._states = network, builder, index, states
        self._sources = states.load_table(network.source_size)

    def propagate_states(self, targets: Nodes, sample: TransferSample) -> tuple[Tensor, Words]:
        """Return the next states of ascending `targets`, and their label sets."""
        sources, partner_tags = self._sources.read_states(sample.partners)
        label_sets = None
        if self._index == self._network.hop_count - 1:
            label_sets = partner_tags.reshape(len(sources), 3, self._builder.shape.class_count)
        block = self._builder.build_block(targets, sample, np.arange(len(sources)), label_sets)
        states, tags = self._states.read_states(targets)
        return self._network.propagate(self._index, sources, states, block), tags


def _compute_states(stage: _Stage, builder: InputBuilder, file: BinaryIO) -> StateFile:
    """Return the results of `stage` for all nodes, stored in `file`."""
    node_count, first_node = builder.graph.node_count, np.zeros(1, np.uint32)
    with torch.inference_mode():
        first_state, first_tags = stage(first_node, builder.sample_transfers(first_node))
    states = StateFile(file, node_count, first_state.shape[1], first_tags.shape[1])
    _visit_nodes(
        "Encoding nodes",
        lambda nodes, sample: states.write_states(int(nodes[0]), *stage(nodes, sample)),
        builder,
        np.ones(node_count, np.bool_),
    )
    return states


def _visit_nodes(
    step: str,
    visit: Callable[[Nodes, TransferSample], None],
    builder: InputBuilder,
    is_selected: NDArray[np.bool_],
) -> None:
    """Call `visit` in parallel for ascending chunks of the selected nodes."""
    chunk_size = _get_chunk_size(builder.shape)
    progress = ProgressLog(step, int(np.count_nonzero(is_selected)))

    @torch.inference_mode()
    def visit_batch(start: int, stop: int) -> None:
        nodes = (start + np.flatnonzero(is_selected[start:stop])).astype(np.uint32)
        batch = builder.read_batch(nodes)
        for first in range(0, len(nodes), chunk_size):
            visit(nodes[first : first + chunk_size], batch.create_sample(first, first + chunk_size))
        progress.add_items(len(nodes))

    batch_size = min(max(len(is_selected) // _MIN_BATCH_COUNT, chunk_size), _MAX_BATCH_SIZE)
    run_in_parallel(visit_batch, len(is_selected), chunk_size=batch_size)


def _get_chunk_size(shape: NetworkShape) -> int:
    return _CHUNK_VALUE_COUNT // (shape.node_input_size + 2 * FANOUT * shape.edge_input_size)

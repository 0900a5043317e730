"""Builds a network's node inputs and blocks from one graph version."""

import copy

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.features import FeatureEncoder, get_encoded_size, get_sketch_size
from fedspectra.learning.inputs.label_evidence import (
    LabelSets,
    collect_label_sets,
    get_evidence_size,
    write_label_evidence,
)
from fedspectra.learning.inputs.sampling import (
    ACCOUNT_ROW,
    ATTRIBUTE_COUNT,
    DEGREES,
    LABEL,
    NodeAttributes,
    SampledBatch,
    TransferSample,
    TransferSampler,
)
from fedspectra.learning.inputs.transfer_statistics import (
    EDGE_STATISTIC_COUNT,
    NODE_STATISTIC_COUNT,
    summarize_edges,
    summarize_nodes,
)
from fedspectra.learning.labels import resolve_labels
from fedspectra.learning.network import Block, NetworkShape
from fedspectra.learning.states import StateTable, encode_records
from fedspectra.protocol.model import ModelSpec

Nodes = NDArray[np.uint32]

_CONTEXT_SIZE = 2


def get_network_shape(model: ModelSpec) -> NetworkShape:
    """Return the sizes of the inputs that `InputBuilder` builds for `model`."""
    feature_count = len(model.feature_names)
    feature_size = get_encoded_size(feature_count) + 2 * get_sketch_size(feature_count)
    return NetworkShape(
        node_input_size=feature_size + NODE_STATISTIC_COUNT + _CONTEXT_SIZE,
        edge_input_size=EDGE_STATISTIC_COUNT + get_evidence_size(model.class_count),
        hidden_size=model.hidden_size,
        class_count=model.class_count,
    )


def get_link_input_size(model: ModelSpec) -> int:
    """Return the column count of `InputBuilder.build_link_inputs`."""
    return get_sketch_size(len(model.feature_names)) + 3


class InputBuilder:
    """Holds one bank's normalization statistics. Its methods may run in several threads."""

    def __init__(self, graph: Graph, model: ModelSpec, seed: int = 0) -> None:
        self.graph = graph
        self.labels = resolve_labels(graph, model.class_count)
        self._sampler = TransferSampler(graph, seed)
        self._phantom_rate = 0.0
        self.shape = get_network_shape(model)
        self._encoder = FeatureEncoder(graph, model.feature_names)
        self._partner_table: StateTable | None = None
        self._sketch_size = get_sketch_size(len(model.feature_names))
        self._encoded_size = get_encoded_size(len(model.feature_names))
        self._tables = (graph.account_rows, self.labels, graph.out_degree, graph.in_degree)
        self._class_counts = np.array(
            [np.count_nonzero(self.labels == label) for label in range(model.class_count)]
        )

    def with_phantoms(self, rate: float) -> "InputBuilder":
        """Return a builder that sees `rate` invented transfers per real one, for training."""
        builder = copy.copy(self)
        builder._phantom_rate = rate
        return builder

    def with_partner_table(self) -> "InputBuilder":
        """Return a builder for a pass over all nodes, which reads each node as a partner often.

        It first copies what a partner contributes into a table of one cache line per node.
        """
        table = StateTable(self.graph.node_count, self._sketch_size, ATTRIBUTE_COUNT)

        def write_records(start: int, stop: int) -> None:
            nodes = np.arange(start, stop, dtype=np.uint32)
            sketches, attributes = self._describe_nodes(nodes, np.arange(len(nodes) + 1))
            table.write_records(start, encode_records(sketches, attributes))

        run_in_parallel(write_records, self.graph.node_count, chunk_size=1 << 14)
        builder = copy.copy(self)
        builder._partner_table = table
        return builder

    def read_batch(self, nodes: Nodes) -> SampledBatch:
        """Return the sampled transfers of `nodes`, for use in chunks."""
        return self._sampler.read_batch(nodes, self._phantom_rate)

    def sample_transfers(self, nodes: Nodes) -> TransferSample:
        """Return the sampled transfers and edges of `nodes`."""
        return self.read_batch(nodes).create_sample(0, len(nodes))

    def allocate_inputs(self, node_count: int) -> NDArray[np.float32]:
        """Return zeroed storage for `write_node_inputs`."""
        return np.zeros((node_count, self.shape.node_input_size), np.float32)

    def allocate_label_sets(self, node_count: int) -> LabelSets:
        """Return zeroed storage for `write_node_inputs`."""
        return np.zeros((node_count, 3, self.shape.class_count), np.uint32)

    def write_node_inputs(
        self,
        nodes: Nodes,
        sample: TransferSample,
        inputs: NDArray[np.float32],
        label_sets: LabelSets,
    ) -> None:
        """Write each node's features, its partners' mean features and its transfer statistics."""
        own = _gather_attributes(nodes, self._phantom_rate, *self._tables)
        table = self._partner_table
        describe_partners = table.average_states if table else self._describe_nodes
        sketches, partners = describe_partners(sample.partners, sample.edge_offsets)
        start, width = self._encoded_size, 2 * sketches.shape[1]
        rows = _get_rows(own)
        self._encoder.encode_accounts(rows, inputs)
        inputs[:, start : start + width] = sketches.reshape(len(nodes), width)
        inputs[:, start + width] = rows < 0
        # Amounts are relative to the bank's median; this makes absolute thresholds learnable.
        inputs[:, start + width + 1] = (np.log2(self._sampler.median_amount) - 6) / 4
        summarize_nodes(sample, own, partners, inputs)
        collect_label_sets(sample.edge_offsets, own, partners, label_sets)

    def build_block(
        self,
        targets: Nodes,
        sample: TransferSample,
        source_indices: NDArray[np.int64],
        partner_label_sets: LabelSets | None,
    ) -> Block:
        """Return the edges of `sample`, which was drawn for `targets`.

        Pass `partner_label_sets` (one row per edge) in the last hop only. In an earlier hop a
        label would reach its own account through a partner's state.
        """
        edge_inputs = np.zeros((len(sample.partners), self.shape.edge_input_size), np.float32)
        summarize_edges(sample, edge_inputs)
        if partner_label_sets is not None:
            rows = self.graph.account_rows
            write_label_evidence(targets, rows, sample, partner_label_sets, edge_inputs)
        return Block(*map(torch.from_numpy, (source_indices, edge_inputs, sample.edge_offsets)))

    def build_link_inputs(self, nodes: Nodes) -> torch.Tensor:
        """Return each node's own features and degrees.

        They include nothing about its partners: an invented transfer would vouch for itself.
        """
        sketches, attributes = self._describe_nodes(nodes, np.arange(len(nodes) + 1))
        log_degrees = np.log1p(attributes[:, DEGREES:], dtype=np.float32) / 2 - 1
        is_external = _get_rows(attributes)[:, None] < 0
        return torch.from_numpy(np.hstack([sketches, log_degrees, is_external]))

    def count_other_labels(self, rows: NDArray[np.integer]) -> torch.Tensor:
        """Return, for each account of `rows`, the bank's label counts without its own label."""
        is_own_label = self.labels[rows, None] == np.arange(self.shape.class_count)
        return torch.from_numpy((self._class_counts - is_own_label).astype(np.float32))

    def _describe_nodes(
        self, nodes: Nodes, offsets: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NodeAttributes]:
        """Return the mean sketch of each segment of `nodes`, and the attributes of `nodes`."""
        attributes = _gather_attributes(nodes, self._phantom_rate, *self._tables)
        return self._encoder.average_sketches(_get_rows(attributes), offsets), attributes


def _get_rows(attributes: NodeAttributes) -> NDArray[np.int32]:
    return attributes[:, ACCOUNT_ROW].astype(np.int32)


@compile_kernel
def _gather_attributes(
    nodes: Nodes,
    phantom_rate: float,
    account_rows: NDArray[np.int32],
    account_labels: NDArray[np.int16],
    out_degree: NDArray[np.uint32],
    in_degree: NDArray[np.uint32],
) -> NodeAttributes:
    attributes = np.empty((len(nodes), ATTRIBUTE_COUNT), np.uint32)
    last = len(nodes) - 1
    for index, node in enumerate(nodes):
        upcoming_node = nodes[min(index + PREFETCH_DISTANCE, last)]
        prefetch(account_rows, upcoming_node)
        prefetch(out_degree, upcoming_node)
        prefetch(in_degree, upcoming_node)
        attributes[index, ACCOUNT_ROW] = account_rows[node]
        attributes[index, DEGREES] = out_degree[node] * (1 + phantom_rate) + 0.5
        attributes[index, DEGREES + 1] = in_degree[node] * (1 + phantom_rate) + 0.5
    for index in range(len(nodes)):
        prefetch(account_labels, attributes[min(index + PREFETCH_DISTANCE, last), ACCOUNT_ROW])
        row = np.int32(attributes[index, ACCOUNT_ROW])
        attributes[index, LABEL] = account_labels[row] if row >= 0 else -1
    return attributes

"""Builds a network's node inputs and blocks from one graph version."""

from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.learning.features import FeatureEncoder, get_encoded_size, get_sketch_size
from fedspectra.learning.label_evidence import (
    LabelSets,
    collect_label_sets,
    get_evidence_size,
    write_label_evidence,
)
from fedspectra.learning.labels import resolve_labels
from fedspectra.learning.network import Block, NetworkShape
from fedspectra.learning.sampling import TransferSample, TransferSampler
from fedspectra.learning.transfer_statistics import (
    EDGE_STATISTIC_COUNT,
    NODE_STATISTIC_COUNT,
    summarize_edges,
    summarize_nodes,
)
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


@dataclass(frozen=True)
class NodeInputs:
    """What a network reads about each node of a batch."""

    values: torch.Tensor
    label_sets: LabelSets


class InputBuilder:
    """Holds one bank's normalization statistics. Its methods may run in several threads."""

    def __init__(self, graph: Graph, model: ModelSpec, seed: int = 0) -> None:
        self.graph = graph
        self.labels = resolve_labels(graph, model.class_count)
        self.sampler = TransferSampler(graph, seed)
        self._encoder = FeatureEncoder(graph, model.feature_names)
        self._shape = get_network_shape(model)
        self._encoded_size = get_encoded_size(len(model.feature_names))
        self._class_counts = np.array(
            [np.count_nonzero(self.labels == label) for label in range(model.class_count)]
        )

    def build_node_inputs(self, nodes: Nodes) -> NodeInputs:
        """Return each node's features, its partners' mean features and its transfer statistics."""
        rows = self.graph.account_rows.take(nodes)
        sample = self.sampler.sample_transfers(nodes)
        partner_rows = self.graph.account_rows.take(sample.partners)
        sketches = self._encoder.average_sketches(partner_rows, sample.edge_offsets)
        sketch_end = self._encoded_size + 2 * sketches.shape[1]

        values = np.zeros((len(nodes), self._shape.node_input_size), np.float32)
        self._encoder.encode_accounts(rows, values)
        values[:, self._encoded_size : sketch_end] = sketches.reshape(
            len(nodes), 2 * sketches.shape[1]
        )
        summarize_nodes(
            sample,
            self._gather_degrees(nodes),
            self._gather_degrees(sample.partners),
            partner_rows,
            values[:, sketch_end:],
        )
        values[:, -2] = rows < 0
        # Amounts are relative to the bank's median; this makes absolute thresholds learnable.
        values[:, -1] = (np.log2(self.sampler.median_amount) - 6) / 4
        label_sets = collect_label_sets(
            sample.edge_offsets,
            partner_rows,
            self._gather_labels(partner_rows),
            self._shape.class_count,
        )
        return NodeInputs(torch.from_numpy(values), label_sets)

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
        edge_inputs = np.zeros((len(sample.partners), self._shape.edge_input_size), np.float32)
        summarize_edges(sample, edge_inputs)
        if partner_label_sets is not None:
            partner_rows = self.graph.account_rows.take(sample.partners)
            write_label_evidence(
                self.graph.account_rows.take(targets),
                sample.edge_offsets,
                partner_rows,
                self._gather_labels(partner_rows),
                partner_label_sets,
                edge_inputs[:, EDGE_STATISTIC_COUNT:],
            )
        target_indices = np.repeat(np.arange(len(targets)), np.diff(sample.edge_offsets[::2]))
        return Block(
            edge_index=torch.from_numpy(np.stack([source_indices, target_indices])),
            edge_inputs=torch.from_numpy(edge_inputs),
            segment_offsets=torch.from_numpy(sample.edge_offsets),
        )

    def build_link_inputs(self, nodes: Nodes) -> torch.Tensor:
        """Return each node's own features and degrees.

        They include nothing about its partners: an invented transfer would vouch for itself.
        """
        rows = self.graph.account_rows.take(nodes)
        sketches = self._encoder.average_sketches(rows, np.arange(len(nodes) + 1))
        degrees = np.log1p(self._gather_degrees(nodes), dtype=np.float32) / 2 - 1
        return torch.from_numpy(np.hstack([sketches, degrees, rows[:, None] < 0]))

    def count_other_labels(self, rows: NDArray[np.integer]) -> torch.Tensor:
        """Return, for each account of `rows`, the bank's label counts without its own label."""
        is_own_label = self.labels[rows, None] == np.arange(self._shape.class_count)
        return torch.from_numpy((self._class_counts - is_own_label).astype(np.float32))

    def _gather_degrees(self, nodes: Nodes) -> NDArray[np.uint32]:
        return np.stack([self.graph.out_degree.take(nodes), self.graph.in_degree.take(nodes)], 1)

    def _gather_labels(self, rows: NDArray[np.int32]) -> NDArray[np.int16]:
        return np.where(rows < 0, np.int16(-1), self.labels.take(rows))

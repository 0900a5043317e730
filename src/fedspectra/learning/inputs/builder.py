"""Builds a network's node inputs and blocks from one graph version."""

import copy
import math

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import view_read_only
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import Labels, read_bank_labels
from fedspectra.learning.inputs.cutoff import count_degrees_until, estimate_degrees_until
from fedspectra.learning.inputs.faults import (
    FaultRates,
    FaultSimulation,
    draw_simulation,
    simulate_fault,
)
from fedspectra.learning.inputs.features import create_feature_encoder
from fedspectra.learning.inputs.label_evidence import (
    PADDING_SIZE,
    LabelSets,
    get_evidence_size,
    write_edge_inputs,
)
from fedspectra.learning.inputs.node_inputs import (
    CONTEXT_SIZE,
    LINK_STATISTIC_COUNT,
    PARTNER_WORD_COUNT,
    NodeTables,
    describe_partners,
    write_link_inputs,
    write_node_inputs,
)
from fedspectra.learning.inputs.normalization import Normalization, estimate_normalization
from fedspectra.learning.inputs.sampling import (
    NO_ADDITIONS,
    Edges,
    TransferSample,
    TransferSampler,
    merge_partners,
    sample_nodes,
    sort_distinct,
)
from fedspectra.learning.inputs.transfer_statistics import (
    EDGE_STATISTIC_COUNT,
    NODE_STATISTIC_COUNT,
)
from fedspectra.learning.network import Block, NetworkShape
from fedspectra.protocol.feature_layout import get_feature_input_size, get_sketch_size
from fedspectra.protocol.model import ModelSpec

_CHUNK_SIZE = 2048
_MIN_TABLE_SHARE = 0.2
"""For a batch with this share of all nodes, a partner table is faster than a read per edge."""
_MIN_SINGLE_BATCH_ROW_COUNT = 1 << 26
"""A store this large may not be in the page cache, so it is read in one pass, not per chunk."""


def get_network_shape(model: ModelSpec) -> NetworkShape:
    """Return the sizes of the inputs that `InputBuilder` builds for `model`."""
    feature_size = get_feature_input_size(len(model.feature_names))
    return NetworkShape(
        node_input_size=feature_size + NODE_STATISTIC_COUNT + CONTEXT_SIZE,
        edge_input_size=EDGE_STATISTIC_COUNT + get_evidence_size(model.class_count),
        hidden_size=model.hidden_size,
        class_count=model.class_count,
    )


def get_link_input_size(model: ModelSpec) -> int:
    """Return the column count of `InputBuilder.build_link_inputs`."""
    return get_sketch_size(len(model.feature_names)) + LINK_STATISTIC_COUNT


class InputBuilder:
    """Holds one bank's normalization statistics. Its methods may run in several threads.

    The inputs show `labels`, by default the bank's, and the transfers up to the data time `cutoff`.
    They are scaled by `normalization`, by default that of those transfers and the accounts.
    """

    def __init__(
        self,
        graph: Graph,
        model: ModelSpec,
        labels: Labels | None = None,
        cutoff: float | None = None,
        normalization: Normalization | None = None,
    ) -> None:
        self.graph = graph
        normalization = normalization or estimate_normalization(graph, model.feature_names, cutoff)
        self.shape = get_network_shape(model)
        self._link_input_size = get_link_input_size(model)
        self.sampler = TransferSampler(graph, normalization.transfers, cutoff)
        self._fault: FaultSimulation | None = None
        self._degree_cutoff = cutoff
        """None if `tables` has the right degrees. Otherwise each batch estimates its own."""
        self.tables = NodeTables(
            create_feature_encoder(graph, model.feature_names, normalization.features),
            graph.account_rows,
            view_read_only(graph.node_keys),
            read_bank_labels(graph, model.class_count).inputs if labels is None else labels,
            (graph.out_degree, graph.in_degree),
            degree_factor=1.0,
            degree_offset=0.0,
            amount_level=float(np.log2(normalization.transfers.median_amount) - 6) / 4,
            partner_records=np.empty((0, PARTNER_WORD_COUNT), np.uint32),
        )

    def with_tables(
        self, tables: NodeTables, sampler: TransferSampler | None = None
    ) -> "InputBuilder":
        """Return a builder for an edited graph, of which `tables` and `sampler` are a view."""
        builder = copy.copy(self)
        builder.tables, builder.sampler = tables, sampler or self.sampler
        return builder

    def with_counted_degrees(self) -> "InputBuilder":
        """Return a builder that has all degrees at its cutoff, which is faster for many batches."""
        if self._degree_cutoff is None:
            return self
        builder, degrees = copy.copy(self), count_degrees_until(self.graph, self._degree_cutoff)
        builder.tables, builder._degree_cutoff = self.tables._replace(degrees=degrees), None
        return builder

    def with_fault(
        self, rates: FaultRates, period: tuple[float, float] = (-math.inf, math.inf), seed: int = 0
    ) -> "InputBuilder":
        """Return a builder that simulates a fault during `period`, where the window is 0 to 1."""
        if not any(rates):
            return self
        builder, (start, end) = copy.copy(self), np.clip(period, 0, 1).tolist()
        builder._fault = draw_simulation(self.graph, self.sampler, rates, seed, period)
        builder.tables = self.tables._replace(
            degree_factor=1.0 + (rates.join_phantom - rates.drop) * (end - start),
            degree_offset=builder._fault.uniform_phantoms_per_node,
        )
        return builder

    def create_partner_table(self) -> NDArray[np.uint32]:
        """Return what each node contributes to the inputs of its partners."""
        records = np.empty((self.graph.node_count, PARTNER_WORD_COUNT), np.uint32)

        def write_records(start: int, stop: int) -> None:
            nodes = np.arange(start, stop, dtype=np.uint32)
            describe_partners(self.tables, nodes, records[start:stop])

        run_in_parallel(write_records, len(records), chunk_size=1 << 15)
        return records

    def with_partner_table(self, records: NDArray[np.uint32]) -> "InputBuilder":
        """Return a builder that reads the result of `create_partner_table`, for the same inputs."""
        builder = copy.copy(self)
        builder.tables = self.tables._replace(partner_records=records)
        return builder

    def sample_transfers(self, nodes: UInt32Array) -> TransferSample:
        """Return the sampled transfers of `nodes`. A call reads a page of the store once."""
        sample = self.sampler.sample_transfers(nodes)
        return simulate_fault(self._fault, nodes, sample) if self._fault else sample

    def sample_stored_transfers(self, nodes: UInt32Array) -> TransferSample:
        """Return `sample_transfers(nodes)` from one kernel. It ignores a cutoff and a fault."""
        return sample_nodes(self.sampler.tables, nodes, NO_ADDITIONS)

    def sample_edges(self, nodes: UInt32Array) -> Edges:
        """Return the distinct sampled partners of `nodes`, in parallel and in little memory."""

        def sample_chunk(start: int, stop: int) -> Edges:
            return merge_partners(self.sample_transfers(nodes[start:stop]))

        chunks = run_in_parallel(sample_chunk, max(len(nodes), 1), chunk_size=_CHUNK_SIZE)
        sizes = np.concatenate([np.diff(each.offsets) for each in chunks])
        partners = np.concatenate([each.partners for each in chunks])
        return Edges(np.append(0, sizes.cumsum()), partners)

    def build_node_inputs(self, nodes: UInt32Array) -> tuple[NDArray[np.float32], LabelSets]:
        """Return the inputs and the label sets of `nodes`."""
        inputs, label_sets = self._allocate_inputs(len(nodes))
        builder = copy.copy(self)
        if (cutoff := self._degree_cutoff) is not None:
            related = sort_distinct(nodes, self.sample_edges(nodes).partners)
            degrees = estimate_degrees_until(self.graph, related, cutoff)
            builder.tables = self.tables._replace(degrees=degrees)
        has_table = len(self.tables.partner_records) > 0
        if not has_table and len(nodes) > _MIN_TABLE_SHARE * self.graph.node_count:
            builder = builder.with_partner_table(builder.create_partner_table())

        def write_batch(start: int, stop: int) -> None:
            batch = slice(start, stop)
            sample = self.sample_transfers(nodes[batch])
            arguments = (builder.tables, nodes[batch], sample, inputs[batch], label_sets[batch])
            run_in_parallel(write_node_inputs, stop - start, *arguments, chunk_size=_CHUNK_SIZE)

        is_large = self.graph.row_count >= _MIN_SINGLE_BATCH_ROW_COUNT
        batch_size = max(len(nodes), 1) if is_large else _CHUNK_SIZE
        run_in_parallel(write_batch, len(nodes), chunk_size=batch_size)
        return inputs, label_sets

    def build_sampled_inputs(
        self, nodes: UInt32Array, sample: TransferSample
    ) -> tuple[NDArray[np.float32], LabelSets]:
        """Return `build_node_inputs(nodes)` from their `sample`. It ignores a cutoff."""
        inputs, label_sets = self._allocate_inputs(len(nodes))
        write_node_inputs(0, len(nodes), self.tables, nodes, sample, inputs, label_sets)
        return inputs, label_sets

    def _allocate_inputs(self, node_count: int) -> tuple[NDArray[np.float32], LabelSets]:
        return (
            np.empty((node_count, self.shape.node_input_size), np.float32),
            np.empty((node_count, get_evidence_size(self.shape.class_count)), np.uint32),
        )

    def build_block(
        self,
        targets: UInt32Array,
        sample: TransferSample,
        edges: Edges,
        source_indices: NDArray[np.int64],
        partner_labels: tuple[LabelSets, NDArray[np.uint32]] | None,
    ) -> Block:
        """Return the `edges` of `sample`, which was drawn for `targets`.

        `partner_labels` is a table of label sets, and each edge's row in it. Pass it in the last
        hop only: in an earlier one, a label would reach its own account through a partner's state.
        """
        edge_count, size = len(edges.partners), self.shape.edge_input_size
        label_sets, indices = partner_labels or (
            np.zeros((1, size - EDGE_STATISTIC_COUNT), np.uint32),
            np.zeros(edge_count, np.uint32),
        )
        columns = np.empty((size, edge_count + PADDING_SIZE), np.float32)
        write_edge_inputs(
            targets, self.tables.node_keys, sample, edges, label_sets, indices, columns
        )
        edge_inputs = np.ascontiguousarray(columns[:, :edge_count].T)
        return Block(*map(torch.from_numpy, (source_indices, edge_inputs, edges.offsets)))

    def build_link_inputs(self, nodes: UInt32Array) -> NDArray[np.float32]:
        """Return each node's own features and degrees.

        They include nothing about its partners: an invented transfer would vouch for itself.
        """
        inputs = np.empty((len(nodes), self._link_input_size), np.float32)
        write_link_inputs(self.tables, nodes, inputs)
        return inputs

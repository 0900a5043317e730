"""Inference of `DefaultNetwork` in two kernels, which keep all intermediate values in the cache.

Through PyTorch, each operation reads and writes a whole chunk, about 700 bytes per edge in all.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.learning.dense import LINEAR, RELU, allocate_outputs, apply_layer, pack_layer
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.label_evidence import get_evidence_size, write_edge_inputs
from fedspectra.learning.inputs.node_inputs import BLOCK_SIZE, NodeTables, write_node_inputs
from fedspectra.learning.inputs.sampling import FANOUT, TransferSample, merge_partners, slice_sample
from fedspectra.learning.inputs.transfer_statistics import EDGE_STATISTIC_COUNT
from fedspectra.learning.network import EDGE_INPUT_GAIN, DefaultNetwork
from fedspectra.learning.pooling import write_pooled_messages
from fedspectra.learning.states import allocate_state_records, decode_states, encode_states

_TARGET_BLOCK_SIZE = 48
_ZERO: Any = np.int64(0)
"""A literal argument would make Numba compile the callee again."""


class _Layers(NamedTuple):
    encoder: Float32Array
    projection: Float32Array
    edge_encoder: Float32Array
    update: Float32Array
    classifier: Float32Array
    hidden_size: int
    message_size: int


class FusedStages:
    """The stages of inference for a `DefaultNetwork`."""

    def __init__(self, network: DefaultNetwork) -> None:
        self._layers = _Layers(
            pack_layer(network.encoder.weight, network.encoder.bias),
            pack_layer(network.projection.weight, network.projection.bias),
            pack_layer(network.edge_encoder.weight * EDGE_INPUT_GAIN, None),
            pack_layer(network.update.weight, network.update.bias),
            pack_layer(network.classifier.weight, network.classifier.bias),
            network.projection.in_features,
            network.projection.out_features,
        )

    def encode_nodes(
        self, builder: InputBuilder, nodes: UInt32Array
    ) -> tuple[UInt32Array, UInt32Array]:
        """Return the records of the messages of `nodes`, and of their hidden states."""
        layers, tag_count = self._layers, get_evidence_size(builder.shape.class_count)
        sources = allocate_state_records(len(nodes), layers.message_size, tag_count)
        targets = allocate_state_records(len(nodes), layers.hidden_size, 0)
        sample = builder.sample_transfers(nodes)
        _encode_nodes(layers, builder.tables, nodes, sample, tag_count, sources, targets)
        return sources, targets

    def classify_accounts(
        self,
        builder: InputBuilder,
        nodes: UInt32Array,
        sources: UInt32Array,
        targets: UInt32Array,
        indices: UInt32Array,
    ) -> Float32Array:
        """Return the logits of `nodes`, whose own records are `targets[indices]`."""
        logits = allocate_outputs(self._layers.classifier, len(nodes))
        sample, rows = builder.sample_transfers(nodes), builder.tables.account_rows
        _classify_accounts(self._layers, rows, nodes, sample, sources, targets, indices, logits)
        return logits[:, : builder.shape.class_count]


@compile_kernel
def _encode_nodes(
    layers: _Layers,
    tables: NodeTables,
    nodes: UInt32Array,
    sample: TransferSample,
    tag_count: int,
    sources: UInt32Array,
    targets: UInt32Array,
) -> None:
    inputs = np.empty((BLOCK_SIZE, layers.encoder.shape[1] - 1), np.float32)
    label_sets, no_tags = np.empty((BLOCK_SIZE, tag_count), np.uint32), np.empty((0, 0), np.uint32)
    hidden = allocate_outputs(layers.encoder, BLOCK_SIZE)
    messages = allocate_outputs(layers.projection, BLOCK_SIZE)
    for start in range(0, len(nodes), BLOCK_SIZE):
        stop = min(start + BLOCK_SIZE, len(nodes))
        count, block = stop - start, slice_sample(sample, start, stop)
        write_node_inputs(_ZERO, count, tables, nodes[start:stop], block, inputs, label_sets)
        apply_layer(layers.encoder, inputs, count, RELU, hidden)
        apply_layer(layers.projection, hidden, count, LINEAR, messages)
        encode_states(messages, layers.message_size, label_sets, sources[start:stop])
        encode_states(hidden, layers.hidden_size, no_tags, targets[start:stop])


@compile_kernel
def _classify_accounts(
    layers: _Layers,
    account_rows: NDArray[np.int32],
    nodes: UInt32Array,
    sample: TransferSample,
    sources: UInt32Array,
    targets: UInt32Array,
    target_indices: UInt32Array,
    logits: Float32Array,
) -> None:
    hidden_size, size = layers.hidden_size, layers.message_size
    capacity, edge_input_size = 2 * FANOUT * _TARGET_BLOCK_SIZE, layers.edge_encoder.shape[1] - 1
    edge_inputs = np.empty((edge_input_size, capacity + 3 * simd.LANE_COUNT // 2), np.float32)
    messages, edge_terms = (
        np.empty((capacity, size), np.float32),
        allocate_outputs(layers.edge_encoder, capacity),
    )
    combined = np.empty((_TARGET_BLOCK_SIZE, hidden_size + 4 * size), np.float32)
    states, edge_indices = allocate_outputs(layers.update, _TARGET_BLOCK_SIZE), np.arange(capacity)
    for start in range(0, len(nodes), _TARGET_BLOCK_SIZE):
        stop = min(start + _TARGET_BLOCK_SIZE, len(nodes))
        count, block = stop - start, slice_sample(sample, start, stop)
        edges = merge_partners(block)
        decode_states(
            sources, edges.partners, size, edge_input_size - EDGE_STATISTIC_COUNT, messages
        )
        write_edge_inputs(
            nodes[start:stop], account_rows, block, edges, sources, edges.partners, edge_inputs
        )
        apply_layer(layers.edge_encoder, edge_inputs.T, len(edges.partners), LINEAR, edge_terms)
        decode_states(targets, target_indices[start:stop], hidden_size, _ZERO, combined)
        write_pooled_messages(messages, edge_indices, edge_terms, edges.offsets, size, combined)
        for index in range(count):
            for offset in range(0, 2 * size, simd.LANE_COUNT):
                position, lane_count = (index, hidden_size + offset), 2 * size - offset
                sums = simd.load(combined, position, lane_count)
                simd.store(combined, position, _compute_logarithm(1 + sums), lane_count)
        apply_layer(layers.update, combined, count, RELU, states)
        apply_layer(layers.classifier, states, count, LINEAR, logits[start:stop])


@compile_inline_kernel
def _compute_logarithm(values: simd.Vector) -> simd.Vector:
    """Return the natural logarithm of `values` from 1 up, with an error below 2e-5."""
    bits = simd.view_as_integer(values)
    mantissas = simd.view_as_float(bits & 0x007FFFFF | 0x3F800000)
    ratios = (mantissas - 1) / (mantissas + 1)
    squares = ratios * ratios
    series = 2 + squares * (2 / 3 + squares * (2 / 5 + squares * (2 / 7)))
    return ((bits >> 23) - 127) * np.log(2.0) + ratios * series

"""`DefaultNetwork` as kernels, whose inputs stay in the CPU cache and which never take the GIL."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch import nn

from fedspectra.arrays import Float32Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.gather import allocate_records, gather_records
from fedspectra.kernels.memory import prefetch
from fedspectra.kernels.simd import Vector, multiply_add
from fedspectra.learning.inputs.label_evidence import (
    PADDING_SIZE,
    SET_COUNT,
    LabelSets,
    write_edge_inputs,
)
from fedspectra.learning.inputs.node_inputs import NodeTables, write_node_inputs
from fedspectra.learning.inputs.sampling import TransferSample, merge_partners, slice_sample
from fedspectra.learning.network import EDGE_INPUT_GAIN, DefaultNetwork, Network
from fedspectra.learning.states import compute_scale, quantize_values

MESSAGE_SIZE, _HIDDEN_SIZE = 32, 64
_STATE_SIZE = MESSAGE_SIZE + _HIDDEN_SIZE
STATE_WORD_COUNT = 1 + _HIDDEN_SIZE // 4
"""A record of `states.py` without the message columns, which an account does not read of itself."""
_BLOCK_SIZE = 126
"""Nodes whose inputs and edges fit the L2 cache, in whole tiles of six rows."""
_load_message, _broadcast_message, _ = simd.define_vectors(MESSAGE_SIZE)
_load_hidden, _, _ = simd.define_vectors(_HIDDEN_SIZE)
_TILE_SIZE = _HIDDEN_SIZE if simd.HAS_WIDE_REGISTERS else 16
"""The columns of a matrix product of which six rows fill the registers."""
_load_tile, _, _ = simd.define_vectors(_TILE_SIZE)
_MESSAGE_TILE_SIZE = min(_TILE_SIZE, MESSAGE_SIZE)
_load_message_tile, _, _ = simd.define_vectors(_MESSAGE_TILE_SIZE)


class Weights(NamedTuple):
    """A layer is [input + 1, output] with its bias in the last row, unless noted."""

    encoder: Float32Array
    projection: Float32Array
    edge_encoder: Float32Array
    """[input, output], including the gain."""
    update: Float32Array
    classifier: Float32Array
    """[class, input + 1]"""


def create_weights(network: Network) -> Weights | None:
    """Return the weights of `network`, or None unless it is the default one of the default size."""
    if type(network) is not DefaultNetwork or network.encoder.out_features != _HIDDEN_SIZE:
        return None

    def stack_layer(layer: nn.Linear) -> Float32Array:
        return np.vstack([layer.weight.detach().numpy().T, layer.bias.detach().numpy()])

    def align_matrix(values: Float32Array) -> Float32Array:
        aligned = allocate_records(1, values.size)[0, : values.size].view(np.float32)
        aligned[:] = values.ravel()
        return aligned.reshape(values.shape)

    matrices = (
        stack_layer(network.encoder),
        stack_layer(network.projection),
        (network.edge_encoder.weight.T * EDGE_INPUT_GAIN).detach().numpy(),
        stack_layer(network.update),
        stack_layer(network.classifier).T,
    )
    return Weights(*map(align_matrix, matrices))


def get_message_word_count(weights: Weights) -> int:
    """Return the words of a message record: label sets, scale and values, without padding."""
    return SET_COUNT * len(weights.classifier) + 1 + MESSAGE_SIZE // 4


@compile_kernel
def encode_nodes(
    tables: NodeTables,
    weights: Weights,
    nodes: UInt32Array,
    sample: TransferSample,
    messages: UInt32Array,
    indices: UInt32Array,
    states: UInt32Array,
) -> None:
    """Write the message records of `nodes`, which have `sample`, to `messages[indices]`.

    `states` gets the [node, `STATE_WORD_COUNT`] records of `score_nodes`, unless it has no rows.
    """
    size, tag_count = min(_BLOCK_SIZE, len(nodes)), SET_COUNT * len(weights.classifier)
    inputs = np.empty((size, len(weights.encoder) - 1), np.float32)
    label_sets = np.empty((size, tag_count), np.uint32)
    for start in range(0, len(nodes), _BLOCK_SIZE):
        stop = min(start + _BLOCK_SIZE, len(nodes))
        count, block = stop - start, slice_sample(sample, start, stop)
        write_node_inputs(0, count, tables, nodes[start:stop], block, inputs, label_sets)
        encode_inputs(
            weights, inputs[:count], label_sets, messages, indices[start:stop], states[start:stop]
        )


@compile_kernel
def encode_inputs(
    weights: Weights,
    inputs: Float32Array,
    label_sets: LabelSets,
    messages: UInt32Array,
    indices: UInt32Array,
    states: UInt32Array,
) -> None:
    """Do what `encode_nodes` does for the nodes that have `inputs` and `label_sets`."""
    values = np.empty((min(_BLOCK_SIZE, len(inputs)), _STATE_SIZE), np.float32)
    message_scales, message_codes = messages.view(np.float32), messages.view(np.int8)
    state_scales, state_codes = states.view(np.float32), states.view(np.int8)
    tag_count = label_sets.shape[1]
    for start in range(0, len(inputs), _BLOCK_SIZE):
        stop = min(start + _BLOCK_SIZE, len(inputs))
        for index in indices[start:stop]:
            prefetch(messages, index)
        _apply_hidden_layer(inputs[start:stop], weights.encoder, values)
        _project_states(values[: stop - start], weights.projection)
        for row in range(start, stop):
            index, message = indices[row], _load_message(values, (row - start, 0))
            for column in range(tag_count):
                messages[index, column] = label_sets[row, column]
            message_scales[index, tag_count] = scale = compute_scale(simd.absolute(message))
            simd.store(message_codes, (index, 4 * tag_count + 4), quantize_values(message, scale))
            if len(states):
                hidden = _load_hidden(values, (row - start, MESSAGE_SIZE))
                state_scales[row, 0] = scale = simd.maximum(scale, compute_scale(hidden))
                simd.store(state_codes, (row, 4), quantize_values(hidden, scale))


@compile_kernel
def score_nodes(
    tables: NodeTables,
    weights: Weights,
    nodes: UInt32Array,
    sample: TransferSample,
    messages: UInt32Array,
    states: UInt32Array,
    logits: Float32Array,
) -> None:
    """Write the [node, class] `logits` of `nodes`. The partners of `sample` index `messages`."""
    size, classifier = min(_BLOCK_SIZE, len(nodes)), weights.classifier
    combined = np.empty((size, len(weights.update) - 1), np.float32)
    values = np.empty((size, _STATE_SIZE), np.float32)
    scales, codes = states.view(np.float32), states.view(np.int8)
    for start in range(0, len(nodes), _BLOCK_SIZE):
        stop = min(start + _BLOCK_SIZE, len(nodes))
        block = slice_sample(sample, start, stop)
        edges = merge_partners(block)
        sources = gather_records(messages, edges.partners)
        indices = np.arange(len(sources)).astype(np.uint32)
        inputs = np.empty((len(weights.edge_encoder), len(sources) + PADDING_SIZE), np.float32)
        write_edge_inputs(
            nodes[start:stop], tables.node_keys, block, edges, sources, indices, inputs
        )
        _pool_messages(edges.offsets, _compute_edge_messages(weights, sources, inputs), combined)
        for row in range(start, stop):
            simd.store(combined, (row - start, 0), _load_hidden(codes, (row, 4)) * scales[row, 0])
        _apply_hidden_layer(combined[: stop - start], weights.update, values)
        for row in range(stop - start):
            hidden = _load_hidden(values, (row, MESSAGE_SIZE))
            for label in range(len(classifier)):
                product = simd.reduce_sum(hidden * _load_hidden(classifier, (label, 0)))
                logits[start + row, label] = product + classifier[label, _HIDDEN_SIZE]


@compile_kernel
def _compute_edge_messages(
    weights: Weights, sources: UInt32Array, edge_inputs: Float32Array
) -> Float32Array:
    """Return the message of each edge before its ReLU, from its partner's record in `sources`."""
    scales, codes = sources.view(np.float32), sources.view(np.int8)
    matrix, tag_count = weights.edge_encoder, SET_COUNT * len(weights.classifier)
    messages, inputs = np.empty((len(sources), MESSAGE_SIZE), np.float32), edge_inputs.T
    for first in range(0, len(sources), 6):
        rows = _clip_rows(first, len(sources) - 1)
        for tile in range(0, MESSAGE_SIZE, _MESSAGE_TILE_SIZE):
            a, b, c = _decode_messages(scales, codes, rows[:3], tag_count, tile)
            d, e, f = _decode_messages(scales, codes, rows[3:], tag_count, tile)
            for column in range(np.uint64(0), np.uint64(len(matrix))):
                weight = _load_message_tile(matrix, (column, np.uint64(tile)))
                a, b, c = _add_products(weight, inputs, rows[:3], column, (a, b, c))
                d, e, f = _add_products(weight, inputs, rows[3:], column, (d, e, f))
            _store_rows(messages, rows[:3], tile, (a, b, c))
            _store_rows(messages, rows[3:], tile, (d, e, f))
    return messages


@compile_inline_kernel
def _decode_messages(
    scales: Float32Array,
    codes: NDArray[np.int8],
    rows: tuple[np.uint64, ...],
    tag_count: int,
    tile: int,
) -> tuple[Vector, Vector, Vector]:
    column, scale_column = np.uint64(4 * tag_count + 4 + tile), np.uint64(tag_count)
    return (
        _load_message_tile(codes, (rows[0], column)) * scales[rows[0], scale_column],
        _load_message_tile(codes, (rows[1], column)) * scales[rows[1], scale_column],
        _load_message_tile(codes, (rows[2], column)) * scales[rows[2], scale_column],
    )


@compile_kernel
def _pool_messages(offsets: Int64Array, messages: Float32Array, combined: Float32Array) -> None:
    """Write each segment's compressed sum and maximum after the hidden columns of `combined`."""
    for segment in range(len(offsets) - 1):
        sums = maxima = _broadcast_message(0.0)
        for edge in range(np.uint64(offsets[segment]), np.uint64(offsets[segment + 1])):
            message = simd.maximum(0, _load_message(messages, (edge, 0)))
            sums, maxima = sums + message, simd.maximum(maxima, message)
        column = _HIDDEN_SIZE + MESSAGE_SIZE * (segment & 1)
        simd.store(combined, (segment >> 1, column), _compute_log1p(sums))
        simd.store(combined, (segment >> 1, column + 2 * MESSAGE_SIZE), maxima)


@compile_inline_kernel
def _compute_log1p(values: Vector) -> Vector:
    """Return log(1 + `values`) from the exponent and a series for the mantissa. NaN stays NaN."""
    bits = simd.view_as_integer(values + 1)
    fraction = simd.to_float(bits & 0x7FFFFF) * np.float32(2.0**-23)
    ratio = fraction / (fraction + 2)
    series = values * 0
    for power in range(13, 0, -2):
        series = multiply_add(series, ratio * ratio, 2 / power)
    return multiply_add(simd.to_float((bits >> 23) - 127), np.float32(np.log(2)), ratio * series)


@compile_kernel
def _apply_hidden_layer(inputs: Float32Array, layer: Float32Array, states: Float32Array) -> None:
    """Write the layer's ReLU to the hidden columns of `states`."""
    last, groups = len(inputs) - 1, _list_nonzero_groups(inputs)
    for tile in range(0, _HIDDEN_SIZE, _TILE_SIZE):
        for first in range(0, len(inputs), 6):
            a = b = c = d = e = f = _load_tile(layer, (inputs.shape[1], np.uint64(tile)))
            rows = _clip_rows(first, last)
            for group in range(len(groups)):
                for column in range(groups[group, 0], groups[group, 1]):
                    weight = _load_tile(layer, (column, np.uint64(tile)))
                    a, b, c = _add_products(weight, inputs, rows[:3], column, (a, b, c))
                    d, e, f = _add_products(weight, inputs, rows[3:], column, (d, e, f))
            for index, sums in enumerate((a, b, c, d, e, f)):
                simd.store(states, (rows[index], MESSAGE_SIZE + tile), simd.maximum(0, sums))


@compile_kernel
def _list_nonzero_groups(inputs: Float32Array) -> UInt64Array:
    """Return [group, (start, stop)] of the columns. An external node's features are all 0."""
    words, width, count = inputs.view(np.int32), inputs.shape[1], 0
    groups = np.empty((width // simd.LANE_COUNT + 1, 2), np.uint64)
    for start in range(0, width, simd.LANE_COUNT):
        for row in range(len(words)):
            if (
                simd.count_true_lanes(simd.load(words, (row, start), width - start) == 0)
                < simd.LANE_COUNT
            ):
                if count == 0 or groups[count - 1, 1] != start:
                    groups[count, 0], count = start, count + 1
                groups[count - 1, 1] = min(start + simd.LANE_COUNT, width)
                break
    return groups[:count]


@compile_kernel
def _project_states(states: Float32Array, layer: Float32Array) -> None:
    """Write the message columns of `states` from their hidden columns."""
    last = len(states) - 1
    for tile in range(0, MESSAGE_SIZE, _MESSAGE_TILE_SIZE):
        for first in range(0, len(states), 6):
            a = b = c = d = e = f = _load_message_tile(layer, (_HIDDEN_SIZE, tile))
            rows = _clip_rows(first, last)
            for index in range(_HIDDEN_SIZE):
                weight = _load_message_tile(layer, (index, tile))
                column = np.uint64(MESSAGE_SIZE + index)
                a, b, c = _add_products(weight, states, rows[:3], column, (a, b, c))
                d, e, f = _add_products(weight, states, rows[3:], column, (d, e, f))
            _store_rows(states, rows[:3], tile, (a, b, c))
            _store_rows(states, rows[3:], tile, (d, e, f))


@compile_inline_kernel
def _store_rows(
    output: Float32Array,
    rows: tuple[np.uint64, ...],
    column: int,
    sums: tuple[Vector, Vector, Vector],
) -> None:
    simd.store(output, (rows[0], np.uint64(column)), sums[0])
    simd.store(output, (rows[1], np.uint64(column)), sums[1])
    simd.store(output, (rows[2], np.uint64(column)), sums[2])


@compile_inline_kernel
def _clip_rows(first: int, last: int) -> tuple[np.uint64, ...]:
    return (
        np.uint64(first),
        np.uint64(min(first + 1, last)),
        np.uint64(min(first + 2, last)),
        np.uint64(min(first + 3, last)),
        np.uint64(min(first + 4, last)),
        np.uint64(min(first + 5, last)),
    )


@compile_inline_kernel
def _add_products(
    weight: Vector,
    inputs: Float32Array,
    rows: tuple[np.uint64, ...],
    column: int | np.uint64,
    sums: tuple[Vector, Vector, Vector],
) -> tuple[Vector, Vector, Vector]:
    return (
        multiply_add(weight, inputs[rows[0], column], sums[0]),
        multiply_add(weight, inputs[rows[1], column], sums[1]),
        multiply_add(weight, inputs[rows[2], column], sums[2]),
    )

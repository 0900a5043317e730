"""`DefaultNetwork.encode` of gathered inputs with dropout, as one operation for training.

It is nine tenths of a step's arithmetic. Blocks of rows run on all threads and stay in the cache,
and the gathered inputs are never stored.
"""

from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph import simd
from fedspectra.graph.compute import compile_inline_kernel, compile_kernel, run_in_parallel
from fedspectra.graph.simd import LANE_COUNT
from fedspectra.learning.dense import LINEAR, RELU, allocate_outputs, apply_layer, pack_layer
from fedspectra.learning.dropout import DroppedRows, write_rows
from fedspectra.learning.network import DefaultNetwork

_BLOCK_SIZE = 128
_CHUNK_MULTIPLICATION_COUNT = 1 << 25
"""About 0.3 ms, which is worth waking a thread for."""

Floats = NDArray[np.float32]


def encode_rows(network: DefaultNetwork, rows: DroppedRows) -> Tensor:
    """Return `network.encode(gather_rows(rows))`."""
    parameters = (*network.encoder.parameters(), *network.projection.parameters())
    states: Tensor = _Encoder.apply(rows, *parameters)  # type: ignore[no-untyped-call]
    return states


class _Encoder(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, rows: DroppedRows, *parameters: Tensor) -> Tensor:
        encoder, projection = pack_layer(*parameters[:2]), pack_layer(*parameters[2:])
        message_size, hidden_size = parameters[2].shape
        states = np.empty((len(rows.indices), message_size + hidden_size), np.float32)
        context.chunk_size = max(_CHUNK_MULTIPLICATION_COUNT // encoder.size, 4 * _BLOCK_SIZE)
        arguments = (rows, encoder, projection, states)
        run_in_parallel(_encode_rows, len(states), *arguments, chunk_size=context.chunk_size)
        context.rows, result = rows, torch.from_numpy(states)
        context.save_for_backward(parameters[2], result)
        return result

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        weight, states = context.saved_tensors
        arguments = (
            context.rows,
            pack_layer(weight.T, None),
            states.detach().numpy(),
            gradients[0].contiguous().numpy(),
        )
        chunks = run_in_parallel(
            _compute_gradients, len(states), *arguments, chunk_size=context.chunk_size
        )
        results = []
        for size, parts in zip(weight.shape[::-1], zip(*chunks, strict=True), strict=True):
            total = sum(parts[1:], parts[0])
            results += [total[:-1, :size].T, total[-1, :size]]
        return None, *map(torch.from_numpy, results)


class _Gradients(NamedTuple):
    """Of each layer, as [input + 1, padded output]. The bias is last."""

    encoder: Floats
    projection: Floats


@compile_kernel
def _encode_rows(
    start: int, stop: int, rows: DroppedRows, encoder: Floats, projection: Floats, states: Floats
) -> None:
    inputs = np.empty((_BLOCK_SIZE, rows.values.shape[1]), np.float32)
    hidden, messages = (
        allocate_outputs(encoder, _BLOCK_SIZE),
        allocate_outputs(projection, _BLOCK_SIZE),
    )
    hidden_size = projection.shape[1] - 1
    message_size = states.shape[1] - hidden_size
    for first in range(start, stop, _BLOCK_SIZE):
        count = min(_BLOCK_SIZE, stop - first)
        write_rows(rows, first, first + count, inputs)
        apply_layer(encoder, inputs, count, RELU, hidden)
        apply_layer(projection, hidden, count, LINEAR, messages)
        _copy_columns(messages[:count], 0, message_size, states[first:], 0)
        _copy_columns(hidden[:count], 0, hidden_size, states[first:], message_size)


@compile_kernel
def _compute_gradients(
    start: int,
    stop: int,
    rows: DroppedRows,
    transposed_projection: Floats,
    states: Floats,
    gradient: Floats,
) -> _Gradients:
    message_size = transposed_projection.shape[1] - 1
    hidden_size = states.shape[1] - message_size
    # A last input that is always 1 gives the gradient of the bias.
    inputs = np.ones((_BLOCK_SIZE, rows.values.shape[1] + 1), np.float32)
    hidden = np.ones((_BLOCK_SIZE, hidden_size + 1), np.float32)
    hidden_gradient = allocate_outputs(transposed_projection, _BLOCK_SIZE)
    totals = _Gradients(
        np.zeros((inputs.shape[1], hidden_gradient.shape[1]), np.float32),
        np.zeros((hidden_size + 1, message_size + -message_size % LANE_COUNT), np.float32),
    )
    for first in range(start, stop, _BLOCK_SIZE):
        count = min(_BLOCK_SIZE, stop - first)
        block_gradient = gradient[first : first + count]
        write_rows(rows, first, first + count, inputs)
        _copy_columns(states[first : first + count], message_size, hidden_size, hidden, 0)
        apply_layer(transposed_projection, block_gradient, count, LINEAR, hidden_gradient)
        for row in range(count):
            for column in range(0, hidden_size, LANE_COUNT):
                own = simd.load(block_gradient, (row, message_size + column), hidden_size - column)
                is_active = simd.load(hidden, (row, column), hidden_size - column) > 0
                total = simd.load(hidden_gradient, (row, column)) + own
                simd.store(hidden_gradient, (row, column), simd.where(is_active, total, 0))
        _add_weight_gradient(inputs, hidden_gradient[:count], totals.encoder)
        _add_weight_gradient(hidden, block_gradient, totals.projection)
    return totals


@compile_kernel
def _add_weight_gradient(inputs: Floats, gradient: Floats, total: Floats) -> None:
    """Add `inputs.T @ gradient` to `total`, with one block of `gradient` at a time as a layer."""
    layer = np.zeros((1, len(gradient) + 1, LANE_COUNT), np.float32)
    product = allocate_outputs(layer, len(total))
    for column in range(0, total.shape[1], LANE_COUNT):
        _copy_columns(gradient, column, min(gradient.shape[1] - column, LANE_COUNT), layer[0], 0)
        apply_layer(layer, inputs.T, len(total), LINEAR, product)
        for row in range(len(total)):
            simd.store(
                total, (row, column), simd.load(total, (row, column)) + simd.load(product, (row, 0))
            )


@compile_inline_kernel
def _copy_columns(
    source: Floats, source_column: int, count: int, target: Floats, target_column: int
) -> None:
    for row in range(len(source)):
        for offset in range(0, count, LANE_COUNT):
            values = simd.load(source, (row, source_column + offset), count - offset)
            simd.store(target, (row, target_column + offset), values, count - offset)

"""A linear layer that kernels can call, so that its inputs and outputs stay in the cache."""

import numpy as np
from torch import Tensor

from fedspectra.arrays import Float32Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.simd import LANE_COUNT, load, maximum, multiply_add, store

LINEAR, RELU = -np.inf, 0.0
"""Lower bounds of a layer's outputs."""


def pack_layer(weight: Tensor, bias: Tensor | None) -> Float32Array:
    """Return [output block, input + 1, lane] from an `nn.Linear`'s tensors. The bias is last."""
    output_size, input_size = weight.shape
    layer = np.zeros((output_size + -output_size % LANE_COUNT, input_size + 1), np.float32)
    layer[:output_size, :input_size] = weight.detach().numpy()
    if bias is not None:
        layer[:output_size, input_size] = bias.detach().numpy()
    return np.ascontiguousarray(layer.reshape(-1, LANE_COUNT, input_size + 1).transpose(0, 2, 1))


@compile_kernel
def allocate_outputs(layer: Float32Array, row_count: int) -> Float32Array:
    """Return storage for `apply_layer`, whose rows are padded to whole vectors."""
    return np.empty((row_count, len(layer) * LANE_COUNT), np.float32)


@compile_kernel
def apply_layer(
    layer: Float32Array,
    inputs: Float32Array,
    row_count: int,
    lower_bound: float,
    outputs: Float32Array,
) -> None:
    """Write `max(layer(inputs), lower_bound)` for the first `row_count` rows."""
    input_size = layer.shape[1] - 1
    for block in range(len(layer)):
        # Four rows share each load of the weights, and their sums hide the latency of an FMA.
        for start in range(0, row_count, 4):
            row_0, row_1 = np.uint64(start), np.uint64(min(start + 1, row_count - 1))
            row_2, row_3 = (
                np.uint64(min(start + 2, row_count - 1)),
                np.uint64(min(start + 3, row_count - 1)),
            )
            sum_0 = sum_1 = sum_2 = sum_3 = load(layer, (block, input_size, 0))
            for column in range(np.uint64(input_size)):
                weights = load(layer, (block, column, 0))
                sum_0 = multiply_add(weights, inputs[row_0, column], sum_0)
                sum_1 = multiply_add(weights, inputs[row_1, column], sum_1)
                sum_2 = multiply_add(weights, inputs[row_2, column], sum_2)
                sum_3 = multiply_add(weights, inputs[row_3, column], sum_3)
            store(outputs, (row_0, block * LANE_COUNT), maximum(lower_bound, sum_0))
            store(outputs, (row_1, block * LANE_COUNT), maximum(lower_bound, sum_1))
            store(outputs, (row_2, block * LANE_COUNT), maximum(lower_bound, sum_2))
            store(outputs, (row_3, block * LANE_COUNT), maximum(lower_bound, sum_3))

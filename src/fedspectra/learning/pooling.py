"""Fused message pooling. PyTorch's scatter operations take several passes over the edges."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_kernel


def pool_messages(
    sources: Tensor, source_indices: Tensor, edge_terms: Tensor, segment_offsets: Tensor
) -> tuple[Tensor, Tensor]:
    """Return the sum and the maximum of each segment's messages, each as [target, 2 * size].

    A message is `relu(sources[source_indices, :size] + edge_terms)`, with `size` the column count
    of `edge_terms`. An empty segment gives 0.
    """
    pooled = _Pooling.apply(sources, source_indices, edge_terms, segment_offsets)  # type: ignore[no-untyped-call]
    sums, maxima = pooled.chunk(2, dim=1)
    return sums, maxima


class _Pooling(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, *inputs: Tensor) -> Tensor:
        sources, indices, edge_terms, offsets = _convert_tensors(inputs)
        size = edge_terms.shape[1]
        pooled = np.empty((len(offsets) // 2, 4 * size), np.float32)
        write_pooled_messages(sources, indices, edge_terms, offsets, size, pooled)
        result = torch.from_numpy(pooled)
        context.save_for_backward(*inputs, result)
        return result

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None, Tensor, None]:
        arrays = _convert_tensors((*context.saved_tensors, *gradients))
        source_gradient, edge_gradient = map(torch.from_numpy, _distribute_gradients(*arrays))
        return source_gradient, None, edge_gradient, None


def _convert_tensors(tensors: tuple[Tensor, ...]) -> list[NDArray[Any]]:
    return [tensor.detach().contiguous().numpy() for tensor in tensors]


@compile_kernel
def write_pooled_messages(
    sources: Float32Array,
    source_indices: Int64Array,
    edge_terms: Float32Array,
    offsets: Int64Array,
    size: int,
    pooled: Float32Array,
) -> None:
    """Write each target's two sums and two maxima to the last `4 * size` columns of `pooled`."""
    for segment in range(len(offsets) - 1):
        target, first_sum = segment >> 1, pooled.shape[1] - (4 - (segment & 1)) * size
        for column in range(0, size, simd.LANE_COUNT):
            count, sums, maxima = size - column, simd.broadcast(0.0), simd.broadcast(0.0)
            for edge in range(np.uint64(offsets[segment]), np.uint64(offsets[segment + 1])):
                source = simd.load(sources, (source_indices[edge], column), count)
                messages = simd.maximum(0, source + simd.load(edge_terms, (edge, column), count))
                sums, maxima = sums + messages, simd.maximum(maxima, messages)
            simd.store(pooled, (target, first_sum + column), sums, count)
            simd.store(pooled, (target, first_sum + 2 * size + column), maxima, count)


@compile_kernel
def _distribute_gradients(
    sources: Float32Array,
    source_indices: Int64Array,
    edge_terms: Float32Array,
    offsets: Int64Array,
    pooled: Float32Array,
    pooled_gradient: Float32Array,
) -> tuple[Float32Array, Float32Array]:
    source_gradient = np.zeros(sources.shape, np.float32)
    edge_gradient, size = np.empty(edge_terms.shape, np.float32), edge_terms.shape[1]
    for segment in range(len(offsets) - 1):
        target, first_sum = segment >> 1, (segment & 1) * size
        for column in range(0, size, simd.LANE_COUNT):
            count, max_position = size - column, (target, first_sum + 2 * size + column)
            sum_gradient = simd.load(pooled_gradient, (target, first_sum + column), count)
            maxima = simd.load(pooled, max_position, count)
            # Of tied maxima, only the first gets the gradient.
            remaining = simd.load(pooled_gradient, max_position, count)
            for edge in range(offsets[segment], offsets[segment + 1]):
                position = (source_indices[edge], column)
                messages = simd.load(sources, position, count) + simd.load(
                    edge_terms, (edge, column), count
                )
                share = simd.where(messages == maxima, remaining, 0)
                remaining = remaining - share
                gradient = simd.where(messages > 0, sum_gradient + share, 0)
                simd.store(edge_gradient, (edge, column), gradient, count)
                accumulated = simd.load(source_gradient, position, count) + gradient
                simd.store(source_gradient, position, accumulated, count)
    return source_gradient, edge_gradient

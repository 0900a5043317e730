"""Fused message pooling. PyTorch's scatter operations take several passes over the edges."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel

Floats = NDArray[np.float32]
Indices = NDArray[np.int64]


def pool_messages(
    sources: Tensor, source_indices: Tensor, edge_terms: Tensor, segment_offsets: Tensor
) -> tuple[Tensor, Tensor]:
    """Return the sum and the maximum of each segment's messages, each as [target, 2 * size].

    A message is `relu(sources[source_indices, :size] + edge_terms)`, with `size` the column count
    of `edge_terms`. An empty segment gives 0.
    """
    sums, maxima = _Pooling.apply(sources, source_indices, edge_terms, segment_offsets)  # type: ignore[no-untyped-call]
    shape = (len(sums) // 2, 2 * edge_terms.shape[1])
    return sums.view(shape), maxima.view(shape)


class _Pooling(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, *inputs: Tensor) -> tuple[Tensor, Tensor]:
        sums, maxima = map(torch.from_numpy, _pool_messages(*_convert_tensors(inputs)))
        context.save_for_backward(*inputs, maxima)
        return sums, maxima

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None, Tensor, None]:
        arrays = _convert_tensors((*context.saved_tensors, *gradients))
        source_gradient, edge_gradient = map(torch.from_numpy, _distribute_gradients(*arrays))
        return source_gradient, None, edge_gradient, None


def _convert_tensors(tensors: tuple[Tensor, ...]) -> list[NDArray[Any]]:
    return [tensor.detach().contiguous().numpy() for tensor in tensors]


@compile_kernel
def _pool_messages(
    sources: Floats, source_indices: Indices, edge_terms: Floats, offsets: Indices
) -> tuple[Floats, Floats]:
    size = edge_terms.shape[1]
    sums = np.zeros((len(offsets) - 1, size), np.float32)
    maxima = np.zeros_like(sums)
    for segment in range(len(sums)):
        for edge in range(offsets[segment], offsets[segment + 1]):
            source, terms = sources[source_indices[edge]], edge_terms[edge]
            for column in range(size):
                message = max(source[column] + terms[column], np.float32(0))
                sums[segment, column] += message
                maxima[segment, column] = max(maxima[segment, column], message)
    return sums, maxima


@compile_kernel
def _distribute_gradients(
    sources: Floats,
    source_indices: Indices,
    edge_terms: Floats,
    offsets: Indices,
    maxima: Floats,
    sum_gradient: Floats,
    max_gradient: Floats,
) -> tuple[Floats, Floats]:
    source_gradient, edge_gradient = np.zeros_like(sources), np.empty_like(edge_terms)
    size = edge_terms.shape[1]
    remaining = np.empty(size, np.float32)
    for segment in range(len(maxima)):
        # Of tied maxima, only the first gets the gradient.
        for column in range(size):
            remaining[column] = max_gradient[segment, column]
        for edge in range(offsets[segment], offsets[segment + 1]):
            index = source_indices[edge]
            source, terms, gradient = sources[index], edge_terms[edge], edge_gradient[edge]
            for column in range(size):
                message = source[column] + terms[column]
                share = remaining[column] * np.float32(message == maxima[segment, column])
                remaining[column] -= share
                gradient[column] = (sum_gradient[segment, column] + share) * np.float32(message > 0)
            accumulated = source_gradient[index]
            for column in range(size):
                accumulated[column] += gradient[column]
    return source_gradient, edge_gradient

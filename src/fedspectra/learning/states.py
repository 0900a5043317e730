"""Vectors of all nodes during inference, at one byte per value."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel, prefetch

_SCALE_SIZE = 4
_CACHE_LINE_SIZE = 64
_PREFETCH_DISTANCE = 24

Floats = NDArray[np.float32]


class StateTable:
    """Rows of int8 values, each preceded by its float32 scale so that both load together."""

    def __init__(self, node_count: int, width: int) -> None:
        self._width = width
        word_count = -(-width // _SCALE_SIZE) + 1
        self._words = np.empty((node_count, word_count), np.float32)

    def write_states(self, start: int, states: Tensor) -> None:
        """Store `states` for the consecutive nodes from `start`."""
        words = self._words[start : start + len(states)]
        _quantize_rows(states.contiguous().numpy(), words.view(np.int8), words)

    def read_states(self, nodes: NDArray[np.uint32], width: int | None = None) -> Tensor:
        """Return the first `width` columns of `nodes`, within 0.4% of a row's largest value."""
        words = self._words
        return torch.from_numpy(
            _gather_rows(words.view(np.int8), words, nodes, width or self._width)
        )

    def average_states(self, rows: NDArray[np.int32], offsets: NDArray[np.int64]) -> Floats:
        """Return the mean state of each segment of `rows`, ignoring row -1."""
        return _average_rows(self._words.view(np.int8), self._words, rows, offsets, self._width)


@compile_kernel
def _quantize_rows(states: Floats, codes: NDArray[np.int8], words: Floats) -> None:
    # Non-negative floats order like their bits, and an integer maximum vectorizes.
    bits = states.view(np.int32)
    for index in range(len(states)):
        largest_bits = np.int32(0)
        for column in range(states.shape[1]):
            largest_bits = max(largest_bits, np.int32(bits[index, column] & 0x7FFFFFFF))
        scale = np.int32(largest_bits).view(np.float32) / np.float32(127) + np.float32(1e-30)
        words[index, 0] = scale
        row, row_codes = states[index], codes[index, _SCALE_SIZE:]
        for column in range(states.shape[1]):
            row_codes[column] = np.int32(row[column] / scale + np.float32(128.5)) - 128


@compile_kernel
def _gather_rows(
    codes: NDArray[np.int8], words: Floats, nodes: NDArray[np.uint32], width: int
) -> Floats:
    states = np.empty((len(nodes), width), np.float32)
    cells, row_size = codes.reshape(-1), codes.shape[1]
    last_offset = _SCALE_SIZE + width - 1
    for index, node in enumerate(nodes):
        upcoming = nodes[min(index + _PREFETCH_DISTANCE, len(nodes) - 1)] * row_size
        for offset in range(0, last_offset + _CACHE_LINE_SIZE, _CACHE_LINE_SIZE):
            prefetch(cells, upcoming + min(offset, last_offset))
        scale = words[node, 0]
        for column in range(width):
            states[index, column] = np.float32(codes[node, _SCALE_SIZE + column]) * scale
    return states


@compile_kernel
def _average_rows(
    codes: NDArray[np.int8],
    words: Floats,
    rows: NDArray[np.int32],
    offsets: NDArray[np.int64],
    width: int,
) -> Floats:
    means = np.zeros((len(offsets) - 1, width), np.float32)
    cells, row_size = codes.reshape(-1), codes.shape[1]
    for segment in range(len(means)):
        row_count = 0
        for index in range(offsets[segment], offsets[segment + 1]):
            upcoming = max(rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)], 0) * row_size
            prefetch(cells, upcoming)
            prefetch(cells, upcoming + row_size - 1)
            row = rows[index]
            if row >= 0:
                row_count += 1
                scale = words[row, 0]
                for column in range(width):
                    means[segment, column] += np.float32(codes[row, _SCALE_SIZE + column]) * scale
        for column in range(width):
            means[segment, column] /= np.float32(max(row_count, 1))
    return means

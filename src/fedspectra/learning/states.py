"""The states of all nodes between two hops of inference, at one byte per value."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel, prefetch

_SCALE_SIZE = 4
_CACHE_LINE_SIZE = 64
_PREFETCH_DISTANCE = 12


class StateTable:
    """Rows of int8 values, each followed by its float32 scale so that both load together."""

    def __init__(self, node_count: int, width: int) -> None:
        self._width = width
        word_count = -(-width // _SCALE_SIZE) + 1
        self._words = np.empty((node_count, word_count), np.float32)

    def write_states(self, start: int, states: Tensor) -> None:
        """Store `states` for the consecutive nodes from `start`."""
        words = self._words[start : start + len(states)]
        _quantize_rows(states.contiguous().numpy(), words.view(np.int8), words)

    def read_states(self, nodes: NDArray[np.uint32]) -> Tensor:
        """Return the states of `nodes`. A value is within 0.4% of its row's largest magnitude."""
        words = self._words
        return torch.from_numpy(_gather_rows(words.view(np.int8), words, nodes, self._width))


@compile_kernel
def _quantize_rows(
    states: NDArray[np.float32], codes: NDArray[np.int8], words: NDArray[np.float32]
) -> None:
    for index, row in enumerate(states):
        # Non-negative floats order like their bits, and an integer maximum vectorizes.
        bits = row.view(np.int32)
        largest_bits = np.int32(0)
        for column in range(len(bits)):
            largest_bits = max(largest_bits, np.int32(bits[column] & 0x7FFFFFFF))
        scale = np.int32(largest_bits).view(np.float32) / np.float32(127) + np.float32(1e-30)
        words[index, -1] = scale
        for column in range(len(row)):
            codes[index, column] = np.int32(np.rint(row[column] / scale))


@compile_kernel
def _gather_rows(
    codes: NDArray[np.int8], words: NDArray[np.float32], nodes: NDArray[np.uint32], width: int
) -> NDArray[np.float32]:
    states = np.empty((len(nodes), width), np.float32)
    cells, row_size = codes.reshape(-1), codes.shape[1]
    for index, node in enumerate(nodes):
        upcoming = nodes[min(index + _PREFETCH_DISTANCE, len(nodes) - 1)] * row_size
        for offset in range(0, row_size + _CACHE_LINE_SIZE - 1, _CACHE_LINE_SIZE):
            prefetch(cells, upcoming + min(offset, row_size - 1))
        scale = words[node, -1]
        for column in range(width):
            states[index, column] = np.float32(codes[node, column]) * scale
    return states

"""The states of all nodes between two hops of inference, at one byte per value."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import compile_kernel, prefetch

_SCALE_SIZE = 4
_CACHE_LINE_SIZE = 64
_PREFETCH_DISTANCE = 24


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


@compile_kernel
def _quantize_rows(
    states: NDArray[np.float32], codes: NDArray[np.int8], words: NDArray[np.float32]
) -> None:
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
    codes: NDArray[np.int8], words: NDArray[np.float32], nodes: NDArray[np.uint32], width: int
) -> NDArray[np.float32]:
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

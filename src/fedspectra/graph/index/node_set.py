"""A set of nodes as a bitmap, which also maps a member to its index in ascending order."""

from collections.abc import Iterable
from typing import Self

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.simd import count_bits


class NodeSet:
    """Takes two bits per node of the graph, so that a lookup usually hits the CPU cache."""

    def __init__(self, bitmap: UInt32Array) -> None:
        counts = np.bitwise_count(bitmap)
        self._first_indices = np.append(np.uint32(0), counts.cumsum(dtype=np.uint32))
        self._bitmap = bitmap

    @classmethod
    def from_arrays(cls, arrays: Iterable[UInt32Array], node_count: int) -> Self:
        """Return the union of `arrays`, whose values are below `node_count`."""
        bitmap = np.zeros(node_count // 32 + 1, np.uint32)
        for nodes in arrays:
            _set_bits(nodes, bitmap)
        return cls(bitmap)

    @classmethod
    def from_count(cls, node_count: int) -> Self:
        """Return the set of all nodes below `node_count`."""
        bitmap = np.full(node_count // 32 + 1, 0xFFFFFFFF, np.uint32)
        bitmap[-1] = (1 << node_count % 32) - 1
        return cls(bitmap)

    def __len__(self) -> int:
        return int(self._first_indices[-1])

    def list_nodes(self, start: int, stop: int) -> UInt32Array:
        """Return the members from index `start` to `stop`."""
        first_word = int(self._first_indices.searchsorted(np.uint32(start), side="right")) - 1
        first_index = int(self._first_indices[first_word])
        return _list_bits(self._bitmap, first_word, stop - first_index)[start - first_index :]

    def find_indices(self, nodes: UInt32Array) -> UInt32Array:
        """Return the number of members below each of `nodes`, which for a member is its index."""
        return _count_lower_bits(self._bitmap, self._first_indices, nodes)


def list_distinct_nodes(arrays: Iterable[UInt32Array], node_count: int) -> UInt32Array:
    """Return the ascending union of `arrays`, whose values are below `node_count`."""
    nodes = NodeSet.from_arrays(arrays, node_count)
    return nodes.list_nodes(0, len(nodes))


@compile_kernel
def _set_bits(nodes: UInt32Array, bitmap: UInt32Array) -> None:
    for node in nodes:
        bitmap[node >> 5] |= 1 << (node & 31)


@compile_kernel
def _list_bits(bitmap: UInt32Array, word_index: int, count: int) -> UInt32Array:
    nodes, word = np.empty(count, np.uint32), 0
    for index in range(count):
        while word == 0:
            word = int(np.int64(bitmap[word_index]))
            word_index += 1
        nodes[index] = 32 * (word_index - 1) + count_bits(np.uint32((word & -word) - 1))
        word &= word - 1
    return nodes


@compile_kernel
def _count_lower_bits(
    bitmap: UInt32Array, first_indices: UInt32Array, nodes: UInt32Array
) -> UInt32Array:
    counts = np.empty(len(nodes), np.uint32)
    for index, node in enumerate(nodes):
        lower_bits = np.uint32(bitmap[node >> 5] & ((1 << (node & 31)) - 1))
        counts[index] = first_indices[node >> 5] + count_bits(lower_bits)
    return counts

"""A hash table from node keys to node indices."""

import threading

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel

MISSING = 0xFFFFFFFF
_SLOTS_PER_KEY = 2


class NodeTable:
    """Numbers keys in order of first appearance, with linear probing.

    A slot holds a node index only, and the key is compared through `keys`. That keeps the table at
    8 to 16 bytes per node, and prefetching hides the second memory access. Any thread may
    look keys up while one thread adds keys.
    """

    def __init__(self, keys: NDArray[np.uint64]) -> None:
        """Index the distinct `keys`, so that `keys[node]` maps to `node`."""
        self._lock = threading.Lock()
        self._keys = keys
        self._slots = np.empty(0, np.uint32)
        self.node_count = len(keys)
        self.reserve(len(keys))

    @property
    def keys(self) -> NDArray[np.uint64]:
        return self._keys[: self.node_count]

    def find_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
        """Return the node of each key, or `MISSING`."""
        nodes = np.empty(len(keys), np.uint32)
        with self._lock:
            run_in_parallel(_find_nodes, len(keys), keys, self._slots, self._keys, nodes)
        return nodes

    def assign_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
        """Return the node of each key, adding a node for each new key."""
        nodes = self.find_nodes(keys)
        missing = np.flatnonzero(nodes == MISSING)
        if len(missing):
            self.reserve(self.node_count + len(missing))
            with self._lock:
                nodes[missing] = self._insert_keys(keys[missing])
        return nodes

    def reserve(self, node_count: int) -> None:
        """Grow the table, if necessary, so that it holds `node_count` nodes."""
        if node_count * _SLOTS_PER_KEY < len(self._slots):
            return
        with self._lock:
            keys = self.keys
            slot_count = 1 << (node_count * _SLOTS_PER_KEY).bit_length()
            self._slots = np.full(slot_count, MISSING, np.uint32)
            self._keys = np.empty(slot_count // _SLOTS_PER_KEY + 1, np.uint64)
            self.node_count = 0
            self._insert_keys(keys)

    def _insert_keys(self, keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
        nodes = np.empty(len(keys), np.uint32)
        self.node_count = _insert_keys(keys, self._slots, self._keys, self.node_count, nodes)
        return nodes


@compile_kernel
def _find_nodes(
    start: int,
    stop: int,
    keys: NDArray[np.uint64],
    slots: NDArray[np.uint32],
    node_keys: NDArray[np.uint64],
    nodes: NDArray[np.uint32],
) -> None:
    mask = np.uint64(len(slots) - 1)
    for index in range(start, stop):
        if index + 2 * PREFETCH_DISTANCE < stop:
            prefetch(slots, keys[index + 2 * PREFETCH_DISTANCE] & mask)
            slot = keys[index + PREFETCH_DISTANCE] & mask
            prefetch(node_keys, min(slots[slot], len(node_keys)))
        key = keys[index]
        slot = key & mask
        while slots[slot] != MISSING and node_keys[slots[slot]] != key:
            slot = (slot + np.uint64(1)) & mask
        nodes[index] = slots[slot]


@compile_kernel
def _insert_keys(
    keys: NDArray[np.uint64],
    slots: NDArray[np.uint32],
    node_keys: NDArray[np.uint64],
    node_count: int,
    nodes: NDArray[np.uint32],
) -> int:
    mask = np.uint64(len(slots) - 1)
    for index in range(len(keys)):
        if index + 2 * PREFETCH_DISTANCE < len(keys):
            prefetch(slots, keys[index + 2 * PREFETCH_DISTANCE] & mask)
            slot = keys[index + PREFETCH_DISTANCE] & mask
            prefetch(node_keys, min(slots[slot], len(node_keys)))
        key = keys[index]
        slot = key & mask
        while slots[slot] != MISSING and node_keys[slots[slot]] != key:
            slot = (slot + np.uint64(1)) & mask
        if slots[slot] == MISSING:
            slots[slot] = node_count
            node_keys[node_count] = key
            node_count += 1
        nodes[index] = slots[slot]
    return node_count

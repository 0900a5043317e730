"""A hash table from node keys to node indices."""

from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel
from fedspectra.graph.index.atomics import load_acquire, store_if_zero, store_release

MISSING = 0xFFFFFFFF
_INITIAL_LOAD = 0.45
_MAX_LOAD = 0.7
_MAX_SLOT_COUNT = 2**32 - 1


class NodeTable:
    """Numbers keys in order of first appearance, with linear probing.

    A slot is three words (both halves of the key, and the node plus 1), so a lookup is one memory
    access. Any thread may look keys up while one thread adds keys: the node is stored last and
    loaded first, and a larger table is filled before it replaces the old one.
    """

    def __init__(self, keys: NDArray[np.uint64]) -> None:
        """Number `keys`. If they are distinct, `keys[node]` maps to `node`."""
        self._slots = np.zeros((1, 3), np.uint32)
        self.node_count = 0
        self.assign_nodes(keys)

    @classmethod
    def from_distinct_keys(cls, keys: NDArray[np.uint64]) -> Self:
        """Return the table in which `keys[node]` maps to `node`, built on all threads."""
        table = cls(keys[:0])
        if len(keys):
            table.reserve(len(keys))
            run_in_parallel(
                _insert_distinct_keys, len(keys), keys, table._slots, chunk_size=1 << 18
            )
            table.node_count = len(keys)
        return table

    def find_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
        """Return the node of each key, or `MISSING`."""
        nodes = np.empty(len(keys), np.uint32)
        run_in_parallel(_find_nodes, len(keys), keys, self._slots, nodes, chunk_size=1 << 18)
        return nodes

    def assign_nodes(
        self, keys: NDArray[np.uint64]
    ) -> tuple[NDArray[np.uint32], NDArray[np.uint64]]:
        """Return the node of each key, and the keys of the nodes that this call added."""
        nodes, new_keys = np.empty(len(keys), np.uint32), np.empty_like(keys)
        if len(keys) == 0:
            return nodes, new_keys
        self.reserve(self.node_count + len(keys))
        new_count = _insert_keys(keys, self._slots, self.node_count, nodes, new_keys)
        self.node_count += new_count
        return nodes, new_keys[:new_count]

    def reserve(self, node_count: int) -> None:
        """Grow the table, if necessary, so that it holds `node_count` nodes."""
        if node_count >= _MAX_LOAD * len(self._slots):
            slot_count = min(int(node_count / _INITIAL_LOAD) + 1, _MAX_SLOT_COUNT)
            slots = np.empty((slot_count, 3), np.uint32)
            # With `zeros`, the one thread that inserts would take all the page faults.
            run_in_parallel(
                lambda start, stop: slots[start:stop].fill(0), slot_count, chunk_size=1 << 19
            )
            if self.node_count:
                _move_slots(self._slots, slots)
            self._slots = slots


@compile_kernel
def _get_home_slot(key: np.uint64, slots: NDArray[np.uint32]) -> np.uint64:
    return ((key >> np.uint64(32)) * np.uint64(len(slots))) >> np.uint64(32)


@compile_kernel
def _prefetch_slots(key: np.uint64, slots: NDArray[np.uint32]) -> None:
    slot = _get_home_slot(key, slots)
    prefetch(slots, slot)
    prefetch(slots, slot + np.uint64(2))


@compile_kernel
def _find_slot(key: np.uint64, slots: NDArray[np.uint32]) -> tuple[np.uint64, np.uint32]:
    """Return the slot of `key` and its node plus 1, or the empty slot where it belongs and 0."""
    slot = _get_home_slot(key, slots)
    while True:
        value = load_acquire(slots, (slot, np.uint64(2)))
        if (np.uint64(slots[slot, 1]) << np.uint64(32) | slots[slot, 0]) == key or value == 0:
            return slot, value
        slot += np.uint64(1)
        if slot == len(slots):
            slot = np.uint64(0)


@compile_kernel
def _find_nodes(
    start: int,
    stop: int,
    keys: NDArray[np.uint64],
    slots: NDArray[np.uint32],
    nodes: NDArray[np.uint32],
) -> None:
    for index in range(start, stop):
        _prefetch_slots(keys[min(index + PREFETCH_DISTANCE, stop - 1)], slots)
        nodes[index] = _find_slot(keys[index], slots)[1] - 1


@compile_kernel
def _insert_keys(
    keys: NDArray[np.uint64],
    slots: NDArray[np.uint32],
    node_count: int,
    nodes: NDArray[np.uint32],
    new_keys: NDArray[np.uint64],
) -> int:
    new_count = 0
    for index in range(len(keys)):
        _prefetch_slots(keys[min(index + PREFETCH_DISTANCE, len(keys) - 1)], slots)
        key = keys[index]
        slot, value = _find_slot(key, slots)
        if value == 0:
            new_keys[new_count] = key
            new_count += 1
            slots[slot, 0], slots[slot, 1] = key, key >> np.uint64(32)
            store_release(slots, (slot, np.uint64(2)), np.uint32(node_count + new_count))
        nodes[index] = slots[slot, 2] - 1
    return new_count


@compile_kernel
def _insert_distinct_keys(
    start: int, stop: int, keys: NDArray[np.uint64], slots: NDArray[np.uint32]
) -> None:
    for index in range(start, stop):
        _prefetch_slots(keys[min(index + PREFETCH_DISTANCE, stop - 1)], slots)
        key = keys[index]
        slot = _get_home_slot(key, slots)
        while not store_if_zero(slots, (slot, np.uint64(2)), np.uint32(index + 1)):
            slot = (slot + np.uint64(1)) % np.uint64(len(slots))
        slots[slot, 0], slots[slot, 1] = key, key >> np.uint64(32)


@compile_kernel
def _move_slots(source: NDArray[np.uint32], target: NDArray[np.uint32]) -> None:
    for index in range(len(source)):
        if source[index, 2]:
            key = np.uint64(source[index, 1]) << np.uint64(32) | np.uint64(source[index, 0])
            slot, _ = _find_slot(key, target)
            for word in range(3):
                target[slot, word] = source[index, word]

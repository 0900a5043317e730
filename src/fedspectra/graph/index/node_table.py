"""A hash table from node keys to node indices."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.atomics import fetch_and_add, load_acquire, store_release
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.gather import allocate_records
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.memory import PREFETCH_BURST, PREFETCH_DISTANCE, prefetch
from fedspectra.kernels.threads import run_in_parallel

Buckets = NDArray[np.uint32]
"""[bucket, word]: five 64-bit keys, their five nodes, and the number of used slots."""

MISSING = 0xFFFFFFFF
_SLOT_COUNT = 5
_FIRST_NODE_WORD = 10
_COUNT_WORD = 15
_WORD_COUNT = 16
_TILE_SIZE = 2048
_INITIAL_KEYS_PER_BUCKET = 3.0
_MAX_KEYS_PER_BUCKET = 3.8
_MIN_GROWTH_FACTOR = 1.5


class Lookup(NamedTuple):
    """The nodes of some ids, except those that the table did not have yet."""

    nodes: NDArray[np.uint32]
    missing_rows: NDArray[np.int64]
    missing_keys: NDArray[np.uint64]


class NodeLookup(NamedTuple):
    """The argument of `find_node`: the tables of a snapshot's nodes and of those of its overlay."""

    stored: Buckets
    stored_count: int
    """Later snapshots share `stored`, and add nodes from this index up."""
    added: Buckets


class NodeTable:
    """Numbers keys in order of first appearance.

    A bucket is one cache line, which a lookup searches without a branch. A full bucket overflows
    into the next. Any thread may look keys up while one thread adds keys: a bucket's count is
    stored last and loaded first, and a larger table is filled before it replaces the old one.
    """

    def __init__(self, keys: NDArray[np.uint64]) -> None:
        """Number `keys`. If they are distinct, `keys[node]` maps to `node`."""
        self._buckets = allocate_records(1, _WORD_COUNT)
        self.node_count = 0
        self.assign_nodes(keys)

    @classmethod
    def from_distinct_keys(cls, keys: NDArray[np.uint64]) -> Self:
        """Return the table in which `keys[node]` maps to `node`, built on all threads."""
        table = cls(keys[:0])
        if len(keys):
            table.reserve(len(keys))
            run_in_parallel(
                _insert_distinct_keys, len(keys), keys, table._buckets, chunk_size=1 << 18
            )
            table.node_count = len(keys)
        return table

    def find_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
        """Return the node of each key, or `MISSING`."""
        nodes = np.empty(len(keys), np.uint32)
        run_in_parallel(_find_nodes, len(keys), keys, self._buckets, nodes, chunk_size=1 << 18)
        return nodes

    def create_lookup(self, node_count: int, added: "NodeTable") -> NodeLookup:
        """Return the lookup of the first `node_count` nodes, which those of `added` follow."""
        return NodeLookup(self._buckets, node_count, added._buckets)

    def find_codes(self, codes: NDArray[np.uint64]) -> Lookup:
        """Look up the keys of id codes, on this thread."""
        nodes = np.empty(len(codes), np.uint32)
        return Lookup(nodes, *_find_codes(view_read_only(codes), self._buckets, nodes))

    def assign_nodes(
        self, keys: NDArray[np.uint64]
    ) -> tuple[NDArray[np.uint32], NDArray[np.uint64]]:
        """Return the node of each key, and the keys of the nodes that this call added."""
        nodes, new_keys = np.empty(len(keys), np.uint32), np.empty_like(keys)
        if len(keys) == 0:
            return nodes, new_keys
        self.reserve(self.node_count + len(keys))
        new_count = _insert_keys(keys, self._buckets, self.node_count, nodes, new_keys)
        self.node_count += new_count
        return nodes, new_keys[:new_count]

    def reserve(self, node_count: int) -> None:
        """Grow the table, if necessary, so that it holds `node_count` nodes."""
        if node_count >= _MAX_KEYS_PER_BUCKET * len(self._buckets):
            count = max(
                node_count / _INITIAL_KEYS_PER_BUCKET, _MIN_GROWTH_FACTOR * len(self._buckets)
            )
            buckets = allocate_records(int(count) + 1, _WORD_COUNT)
            # Otherwise the one thread that inserts would take all the page faults.
            run_in_parallel(
                lambda start, stop: buckets[start:stop].fill(0), len(buckets), chunk_size=1 << 16
            )
            if self.node_count:
                run_in_parallel(_move_keys, len(self._buckets), self._buckets, buckets)
            self._buckets = buckets


@compile_kernel
def _get_home_bucket(key: np.uint64, buckets: Buckets) -> np.uint64:
    return ((key >> np.uint64(32)) * np.uint64(len(buckets))) >> np.uint64(32)


@compile_kernel
def _get_next_bucket(bucket: np.uint64, buckets: Buckets) -> np.uint64:
    return np.uint64(0) if bucket == np.uint64(len(buckets) - 1) else bucket + np.uint64(1)


@compile_kernel
def _get_key(buckets: Buckets, bucket: np.uint64, slot: int) -> np.uint64:
    low, high = np.uint64(buckets[bucket, 2 * slot]), np.uint64(buckets[bucket, 2 * slot + 1])
    return high << np.uint64(32) | low


@compile_kernel
def _write_slot(buckets: Buckets, bucket: np.uint64, slot: int, key: np.uint64, node: int) -> None:
    buckets[bucket, 2 * slot], buckets[bucket, 2 * slot + 1] = key, key >> np.uint64(32)
    buckets[bucket, _FIRST_NODE_WORD + slot] = node


@compile_kernel
def _find_key(key: np.uint64, buckets: Buckets) -> tuple[np.uint64, np.uint32]:
    """Return the bucket and the node of `key`, or the bucket where it belongs and `MISSING`."""
    bucket = _get_home_bucket(key, buckets)
    while True:
        count = load_acquire(buckets, (bucket, np.uint64(_COUNT_WORD)))
        match = np.uint64(_SLOT_COUNT)
        for slot in range(_SLOT_COUNT - 1, -1, -1):
            match = np.uint64(slot) if _get_key(buckets, bucket, slot) == key else match
        if match < min(count, np.uint32(_SLOT_COUNT)):
            return bucket, buckets[bucket, np.uint64(_FIRST_NODE_WORD) + match]
        if count < _SLOT_COUNT:
            return bucket, np.uint32(MISSING)
        bucket = _get_next_bucket(bucket, buckets)


@compile_kernel
def find_node(lookup: NodeLookup, key: np.uint64) -> int:
    """Return the node of `key`, or -1."""
    node = np.int64(_find_key(key, lookup.stored)[1])
    if node >= lookup.stored_count:
        node = np.int64(_find_key(key, lookup.added)[1])
        node = np.int64(-1) if node == MISSING else node + lookup.stored_count
    return int(node)


@compile_kernel
def _find_nodes(
    start: int, stop: int, keys: NDArray[np.uint64], buckets: Buckets, nodes: NDArray[np.uint32]
) -> None:
    for first in range(start, stop, PREFETCH_BURST):
        burst = keys[first : min(first + PREFETCH_BURST, stop)]
        for index in range(len(burst)):
            prefetch(buckets, _get_home_bucket(burst[index], buckets))
        for index in range(len(burst)):
            nodes[np.uint64(first + index)] = _find_key(burst[index], buckets)[1]


@compile_kernel
def _find_codes(
    codes: NDArray[np.uint64], buckets: Buckets, nodes: NDArray[np.uint32]
) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
    """Fill `nodes`, and return the rows and the keys that are `MISSING`."""
    keys, missing_count = np.empty(_TILE_SIZE, np.uint64), 0
    for first in range(0, len(codes), _TILE_SIZE):
        tile, tile_nodes = codes[first : first + _TILE_SIZE], nodes[first : first + _TILE_SIZE]
        for index in range(len(tile)):
            keys[index] = mix_bits(tile[index])
        _find_nodes(0, len(tile), keys, buckets, tile_nodes)
        for index in range(len(tile)):
            missing_count += tile_nodes[index] == MISSING
    rows, keys = np.empty(missing_count + 1, np.int64), np.empty(missing_count, np.uint64)
    count = np.uint64(0)
    for row in range(len(nodes) if missing_count else 0):
        rows[count] = row
        count += np.uint64(nodes[row] == MISSING)
    for index in range(missing_count):
        keys[index] = mix_bits(codes[rows[index]])
    return rows[:missing_count], keys


@compile_kernel
def _insert_keys(
    keys: NDArray[np.uint64],
    buckets: Buckets,
    node_count: int,
    nodes: NDArray[np.uint32],
    new_keys: NDArray[np.uint64],
) -> int:
    new_count = 0
    for index in range(len(keys)):
        ahead = keys[min(index + PREFETCH_DISTANCE, len(keys) - 1)]
        prefetch(buckets, _get_home_bucket(ahead, buckets))
        key = keys[index]
        bucket, nodes[index] = _find_key(key, buckets)
        if nodes[index] == MISSING:
            nodes[index], new_keys[new_count] = node_count + new_count, key
            slot = buckets[bucket, _COUNT_WORD]
            _write_slot(buckets, bucket, slot, key, node_count + new_count)
            store_release(buckets, (bucket, np.uint64(_COUNT_WORD)), np.uint32(slot + 1))
            new_count += 1
    return new_count


@compile_kernel
def _claim_slot(buckets: Buckets, key: np.uint64, node: int) -> None:
    """Add a key that no other thread adds. The count of a full bucket can exceed its slots."""
    bucket, word = _get_home_bucket(key, buckets), np.uint64(_COUNT_WORD)
    while True:
        slot = fetch_and_add(buckets, (bucket, word), np.uint32(1))
        if slot < _SLOT_COUNT:
            _write_slot(buckets, bucket, slot, key, node)
            return
        bucket = _get_next_bucket(bucket, buckets)


@compile_kernel
def _insert_distinct_keys(
    start: int, stop: int, keys: NDArray[np.uint64], buckets: Buckets
) -> None:
    for index in range(start, stop):
        prefetch(buckets, _get_home_bucket(keys[min(index + PREFETCH_DISTANCE, stop - 1)], buckets))
        _claim_slot(buckets, keys[index], index)


@compile_kernel
def _move_keys(start: int, stop: int, source: Buckets, target: Buckets) -> None:
    for bucket in range(start, stop):
        for slot in range(min(source[bucket, _COUNT_WORD], _SLOT_COUNT)):
            key = _get_key(source, np.uint64(bucket), slot)
            _claim_slot(target, key, source[bucket, _FIRST_NODE_WORD + slot])

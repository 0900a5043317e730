"""Hash keys of rows, and linear-time kernels that compare keys within a core's cache."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, UInt32Array, UInt64Array
from fedspectra.graph.transfers import ALL_COLUMNS, Column, Transfers
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.hashing import mix_bits

_ABSENT_COLUMNS: tuple[NDArray[Any], ...] = (
    np.empty(0, np.uint32),
    np.empty(0, np.uint64),
    np.empty(0, np.uint64),
)


def hash_rows(transfers: Transfers, columns: Sequence[Column]) -> UInt64Array:
    """Return a key of each row's directed pair and of those `columns` that `transfers` has."""
    bits = [
        absent
        if name not in columns or (column := getattr(transfers, name)) is None
        else column.view(absent.dtype)
        for name, absent in zip(ALL_COLUMNS, _ABSENT_COLUMNS, strict=True)
    ]
    return _hash_columns(transfers.src, transfers.dst, *bits)


@compile_kernel
def _hash_columns(
    payers: UInt32Array,
    payees: UInt32Array,
    amounts: NDArray[np.uint32],
    timestamps: UInt64Array,
    ids: UInt64Array,
) -> UInt64Array:
    keys = np.empty(len(payers), np.uint64)
    has_amounts, has_timestamps, has_ids = len(amounts) > 0, len(timestamps) > 0, len(ids) > 0
    for index in range(len(keys)):
        key = _hash_pair(payers[index], payees[index])
        if has_amounts:
            key = mix_bits(key + np.uint64(amounts[index]))
        if has_timestamps:
            key = mix_bits(key + timestamps[index])
        if has_ids:
            key = mix_bits(key + ids[index])
        keys[index] = key
    return keys


@compile_kernel
def _hash_pair(first: np.uint32, second: np.uint32) -> np.uint64:
    return mix_bits(np.uint64(first) << np.uint64(32) | np.uint64(second))


@compile_kernel
def draw_uniform(rows: NDArray[np.uint32]) -> NDArray[np.float64]:
    """Return a number in [0, 1) for each row, the same in every repair of a snapshot."""
    values = np.empty(len(rows))
    for index, row in enumerate(rows):
        values[index] = (mix_bits(np.uint64(row)) >> np.uint64(11)) * 2.0**-53
    return values


@compile_kernel
def find_first_indices(keys: UInt64Array) -> UInt32Array:
    """Return, for each of `keys`, the index of its first occurrence.

    Probing a hash table mispredicts a branch for every other key. Here the first key of a slot
    takes it, and the keys that collide with it try again with another hash function.
    """
    first_indices, pending = np.empty(len(keys), np.uint32), np.empty(len(keys), np.uint32)
    for index in range(len(keys)):
        pending[index] = index
    table = np.empty(2 * len(keys), np.uint32)
    multiplier, pending_count = np.uint64(0), len(keys)
    while pending_count:
        multiplier = mix_bits(multiplier) | np.uint64(1)
        size, shift = np.uint64(min(len(table), 8 * pending_count)), np.uint64(32)
        for position in range(pending_count):
            current = pending[np.uint64(pending_count - 1 - position)]
            table[(keys[current] * multiplier >> shift) * size >> shift] = current
        collision_count = np.uint64(0)
        for position in range(pending_count):
            current = pending[position]
            first = table[(keys[current] * multiplier >> shift) * size >> shift]
            first_indices[current], pending[collision_count] = first, current
            collision_count += np.uint64(keys[first] != keys[current])
        pending_count = int(np.int64(collision_count))
    return first_indices


@compile_kernel
def find_unique_keys(keys: UInt64Array) -> BoolArray:
    """Return whether each key occurs exactly once."""
    first_indices, is_unique = find_first_indices(keys), np.empty(len(keys), np.bool_)
    for index in range(len(keys)):
        is_unique[index] = is_unique[first_indices[index]] = first_indices[index] == index
    return is_unique


def match_keys(keys: UInt64Array, candidates: UInt64Array) -> NDArray[np.int32]:
    """Return the index of an equal candidate for each key, or -1.

    Each candidate is used once, and equal keys take equal candidates in order.
    """
    return match_later_keys(np.concatenate((candidates, keys)), len(candidates))


@compile_kernel
def match_later_keys(keys: UInt64Array, candidate_count: int) -> NDArray[np.int32]:
    """Return `match_keys(keys[candidate_count:], keys[:candidate_count])`."""
    groups = find_first_indices(keys)
    # Linked lists of the unused candidates, by index plus 1. Entry 0 ends each list.
    heads, successors = np.zeros(len(keys), np.uint32), np.zeros(candidate_count + 1, np.uint32)
    for position in range(candidate_count):
        index = np.uint32(candidate_count - 1 - position)
        successors[index + 1], heads[groups[index]] = heads[groups[index]], index + 1
    groups = groups[candidate_count:]
    matches = np.empty(len(groups), np.int32)
    for position in range(len(groups)):
        head = heads[groups[position]]
        matches[position], heads[groups[position]] = head - 1, successors[head]
    return matches

"""Hash keys of rows, and linear-time kernels that compare them."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, mix_bits, prefetch
from fedspectra.graph.signature.grouping import Floats, Keys, Mask
from fedspectra.graph.transfers import Column, Transfers

Nodes = NDArray[np.uint32]


@compile_kernel
def hash_node_pairs(payers: Nodes, payees: Nodes) -> Keys:
    """Return a key for each directed pair. Distinct pairs have distinct keys."""
    keys = np.empty(len(payers), np.uint64)
    for index in range(len(keys)):
        keys[index] = mix_bits(np.uint64(payers[index]) << np.uint64(32) | np.uint64(payees[index]))
    return keys


def extend_keys(keys: Keys, transfers: Transfers, columns: Sequence[Column]) -> Keys:
    """Return `keys` hashed with those `columns` that `transfers` has."""
    for name in columns:
        if (column := getattr(transfers, name)) is not None:
            keys = _mix_column(keys, column.view(f"u{column.itemsize}"))
    return keys


@compile_kernel
def _mix_column(keys: Keys, bits: NDArray[Any]) -> Keys:
    mixed = np.empty_like(keys)
    for index in range(len(keys)):
        mixed[index] = mix_bits(keys[index] + np.uint64(bits[index]))
    return mixed


@compile_kernel
def draw_uniform(rows: NDArray[np.uint32]) -> Floats:
    """Return a number in [0, 1) for each row, the same in every repair of a snapshot."""
    values = np.empty(len(rows))
    for index, row in enumerate(rows):
        values[index] = (mix_bits(np.uint64(row)) >> np.uint64(11)) * 2.0**-53
    return values


@compile_kernel
def _find_first_indices(keys: Keys) -> NDArray[np.uint32]:
    """Return, for each of the well-mixed `keys`, the index of its first occurrence."""
    size = 2
    while size < 2 * len(keys):
        size *= 2
    mask = np.uint64(size - 1)
    table = np.zeros(size, np.uint32)  # An index plus 1.
    first_indices = np.empty(len(keys), np.uint32)
    for index, key in enumerate(keys):
        prefetch(table, keys[min(index + PREFETCH_DISTANCE, len(keys) - 1)] & mask)
        slot = key & mask
        while table[slot] and keys[table[slot] - 1] != key:
            slot = (slot + np.uint64(1)) & mask
        if not table[slot]:
            table[slot] = index + 1
        first_indices[index] = table[slot] - 1
    return first_indices


@compile_kernel
def find_repeated_keys(keys: Keys) -> Mask:
    """Return whether each key occurs at an earlier index."""
    return _find_first_indices(keys) != np.arange(len(keys))  # type: ignore[no-any-return]


@compile_kernel
def find_unique_keys(keys: Keys) -> Mask:
    """Return whether each key occurs exactly once."""
    is_unique = np.ones(len(keys), np.bool_)
    for index, first_index in enumerate(_find_first_indices(keys)):
        is_unique[index] = is_unique[first_index] = first_index == index
    return is_unique


@compile_kernel
def match_keys(keys: Keys, candidates: Keys) -> NDArray[np.int32]:
    """Return the index of an equal candidate for each key, or -1.

    Each candidate is used once, and equal keys take equal candidates in order.
    """
    groups = _find_first_indices(np.concatenate((candidates, keys)))
    heads = np.full(len(groups), -1, np.int32)
    successors = np.empty(len(candidates), np.int32)
    for index in range(len(candidates) - 1, -1, -1):
        successors[index] = heads[groups[index]]
        heads[groups[index]] = index
    matches = np.empty(len(keys), np.int32)
    for index, group in enumerate(groups[len(candidates) :]):
        matches[index] = heads[group]
        if heads[group] >= 0:
            heads[group] = successors[heads[group]]
    return matches

"""Pairs the rows of a snapshot with equal rows of the trusted snapshot."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.signature.grouping import Keys, hash_columns
from fedspectra.graph.transfers import Column, Transfers
from fedspectra.graph.version import Graph


def select_identity_columns(snapshot: Graph, trusted: Graph) -> tuple[Column, ...]:
    """Return the columns that, with the endpoints, identify a row in both snapshots.

    An export can renumber its rows, so ids are used only if there are no timestamps.
    """
    shared = tuple(name for name in snapshot.columns if name in trusted.columns)
    return tuple(name for name in shared if name != "transfer_key" or "timestamp" not in shared)


def compute_pair_keys(graph: Graph, payers: NDArray[np.uint32], payees: NDArray[np.uint32]) -> Keys:
    """Return a hash of each pair of nodes that is the same in every snapshot."""
    keys = graph.node_keys
    return hash_columns(gather_values(keys, payers), gather_values(keys, payees))


def compute_row_keys(pair_keys: Keys, transfers: Transfers, columns: Sequence[Column]) -> Keys:
    """Return a hash of each row's pair and of those `columns` that `transfers` has."""
    values = [getattr(transfers, name) for name in columns]
    return hash_columns(pair_keys, *(column for column in values if column is not None))


@compile_kernel
def match_keys(keys: Keys, candidates: Keys) -> NDArray[np.int32]:
    """Return the index of an equal candidate for each key, or -1.

    Each candidate is used once, and equal keys take equal candidates in order.
    """
    size = 2
    while size < 2 * len(candidates):
        size *= 2
    mask = np.uint64(size - 1)
    owners = np.full(size, -1, np.int32)
    heads = np.full(size, -1, np.int32)
    successors = np.empty(len(candidates), np.int32)
    for index in range(len(candidates) - 1, -1, -1):
        slot = candidates[index] & mask
        while owners[slot] >= 0 and candidates[owners[slot]] != candidates[index]:
            slot = (slot + np.uint64(1)) & mask
        successors[index] = heads[slot]
        owners[slot] = heads[slot] = index
    matches = np.empty(len(keys), np.int32)
    for index, key in enumerate(keys):
        slot = key & mask
        while owners[slot] >= 0 and candidates[owners[slot]] != key:
            slot = (slot + np.uint64(1)) & mask
        matches[index] = heads[slot]
        if heads[slot] >= 0:
            heads[slot] = successors[heads[slot]]
    return matches

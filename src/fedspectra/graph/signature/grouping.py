"""Grouping of rows by equal values."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]
Keys = NDArray[np.uint64]

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class Groups:
    """A partition of rows. Groups are numbered in the order of their keys."""

    index: NDArray[np.intp]
    """Each row's group."""
    first_rows: NDArray[np.intp]
    """Each group's first row."""
    sizes: NDArray[np.intp]

    def get_row_sizes(self) -> NDArray[np.intp]:
        """Return the size of each row's group."""
        return self.sizes[self.index]

    def find_repeats(self) -> Mask:
        """Return whether each row has an earlier row in its group."""
        return np.asarray(self.first_rows[self.index] != np.arange(len(self.index)))


def hash_columns(*columns: NDArray[Any]) -> Keys:
    """Return a 64-bit hash of each row's bits. The order of `columns` matters."""
    keys = np.zeros(len(columns[0]), np.uint64)
    for column in columns:
        keys = (keys + column.view(f"u{column.itemsize}")) * _MULTIPLIER
        keys ^= keys >> np.uint64(29)
        keys *= _MULTIPLIER
        keys ^= keys >> np.uint64(32)
    return keys


def group_rows(keys: NDArray[Any]) -> Groups:
    """Return the groups of equal `keys`."""
    # `np.unique` needs a stable sort for the first rows, which is several times slower.
    order = np.argsort(keys)
    ordered = keys[order]
    is_start = np.ones(len(keys), np.bool_)
    is_start[1:] = ordered[1:] != ordered[:-1]
    starts = np.flatnonzero(is_start)
    index = np.empty(len(keys), np.intp)
    index[order] = np.cumsum(is_start) - 1
    return Groups(index, np.minimum.reduceat(order, starts), np.diff(starts, append=len(keys)))


def find_members(keys: Keys, candidates: Keys) -> Mask:
    """Return whether each of `keys` is among `candidates`."""
    groups = group_rows(np.concatenate([candidates, keys]))
    return groups.first_rows[groups.index[len(candidates) :]] < len(candidates)


def compute_delays(keys: Keys, times: Floats) -> Floats:
    """Return the time since the previous row with the same key; infinity if there is none."""
    order = np.lexsort((times, keys))
    ordered_keys = keys[order]
    delays = np.full(len(order), np.inf)
    delays[order[1:]] = np.where(
        ordered_keys[1:] == ordered_keys[:-1], np.diff(times[order]), np.inf
    )
    return delays

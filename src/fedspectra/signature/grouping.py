"""Grouping of rows by equal values."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Int64Array, UInt64Array
from fedspectra.kernels.compilation import compile_kernel

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class Groups:
    """A partition of rows. Groups are numbered in the order of their keys."""

    index: Int64Array
    """Each row's group."""
    first_rows: Int64Array
    """Each group's first row."""
    sizes: Int64Array

    def get_row_sizes(self) -> Int64Array:
        """Return the size of each row's group."""
        return self.sizes[self.index]


def hash_columns(*columns: NDArray[Any]) -> UInt64Array:
    """Return a 64-bit hash of each row's bits. The order of `columns` matters."""
    keys = np.zeros(len(columns[0]), np.uint64)
    for column in columns:
        keys += column.view(f"u{column.itemsize}")
        _mix_keys(keys)
    return keys


@compile_kernel
def _mix_keys(keys: UInt64Array) -> None:
    for index in range(len(keys)):
        key = keys[index] * _MULTIPLIER
        key = (key ^ key >> np.uint64(29)) * _MULTIPLIER
        keys[index] = key ^ key >> np.uint64(32)


def group_rows(keys: NDArray[Any]) -> Groups:
    """Return the groups of equal unsigned `keys`."""
    # `np.unique` needs a stable sort for the first rows, which is several times slower.
    keys = np.require(keys, np.uint64, ["C", "W"])
    return Groups(*_number_groups(keys, np.argsort(keys)))


@compile_kernel
def _number_groups(
    keys: UInt64Array, order: Int64Array
) -> tuple[Int64Array, Int64Array, Int64Array]:
    index, first_rows = np.empty(len(keys), np.intp), np.full(len(keys), len(keys), np.intp)
    sizes = np.zeros(len(keys), np.intp)
    count = 0
    for position, row in enumerate(order):
        count += (position == 0) | (keys[row] != keys[order[position - 1]])
        index[row] = count - 1
        first_rows[count - 1] = min(first_rows[count - 1], row)
        sizes[count - 1] += 1
    return index, first_rows[:count], sizes[:count]


def find_members(keys: NDArray[Any], candidates: NDArray[Any]) -> BoolArray:
    """Return whether each of `keys` is among the ascending `candidates`."""
    if len(candidates) == 0:
        return np.zeros(len(keys), np.bool_)
    return np.asarray(candidates.take(candidates.searchsorted(keys), mode="clip") == keys)

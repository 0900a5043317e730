"""Replacement of the labels and features of existing accounts."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.graph.ingest.batches import AccountBatch
from fedspectra.graph.storage.arrays import ArrayStorage
from fedspectra.graph.storage.layout import AccountsLayout, ArrayReference

_CHUNK_ROW_COUNT = 1 << 18


def apply_updates(
    storage: ArrayStorage,
    accounts: AccountsLayout,
    batches: Sequence[AccountBatch],
    account_rows: NDArray[np.int32],
    order: NDArray[np.intp],
) -> AccountsLayout:
    """Return `accounts` with new arrays, in which each account has its last row of `batches`.

    `account_rows` has the row of `accounts` that each row of `batches` replaces. `order` lists
    the rows of `batches` that apply, from first to last.
    """
    rows, reversed_indices = np.unique(account_rows[order[::-1]], return_index=True)

    def copy_array(role: str, array: ArrayReference, columns: list[NDArray[Any]]) -> ArrayReference:
        replacements = np.concatenate(columns)[order[::-1][reversed_indices]]
        values = storage.load_array(array).reshape(accounts.nodes.length, *replacements.shape[1:])
        result = storage.create_array(role, array.dtype)
        for start in range(0, len(values), _CHUNK_ROW_COUNT):
            chunk = values[start : start + _CHUNK_ROW_COUNT].copy()
            first, last = rows.searchsorted([start, start + _CHUNK_ROW_COUNT])
            chunk[rows[first:last] - start] = replacements[first:last]
            result = storage.append_values(result, chunk)
        return result

    times = [batch.get_label_times() for batch in batches]
    return replace(
        accounts,
        features=copy_array("features", accounts.features, [batch.features for batch in batches]),
        labels=copy_array("labels", accounts.labels, [batch.labels for batch in batches]),
        label_times=accounts.label_times and copy_array("label_times", accounts.label_times, times),
    )

"""The effective label of each account, from the accounts table and the labels table."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class LabelRows(NamedTuple):
    """Rows of the labels table: node keys, classes (-1 if withdrawn) and times (NaN if none)."""

    keys: NDArray[np.uint64]
    classes: NDArray[np.int16]
    times: NDArray[np.float64]


class Labels(NamedTuple):
    """`classes` and `times` by account row, and the labels of ids that are not accounts."""

    classes: NDArray[np.int16]
    times: NDArray[np.float64] | None
    unmatched: LabelRows = LabelRows(np.empty(0, np.uint64), np.empty(0, np.int16), np.empty(0))


def apply_label_rows(
    labels: Labels,
    rows: LabelRows,
    find_accounts: Callable[[NDArray[np.uint64]], NDArray[np.int32]],
) -> Labels:
    """Return the accounts table's `labels`, replaced by the labels table's `rows`.

    `find_accounts` returns the account row of each node key, or -1. Of an id's rows, the one with
    the latest time applies. The later row applies if the times are equal or the last has none.
    """
    is_last = np.zeros(len(rows.keys), np.bool_)
    is_last[::-1][np.unique(rows.keys[::-1], return_index=True)[1]] = True
    ranks = np.where(np.isnan(rows.times), np.where(is_last, np.inf, -np.inf), rows.times)
    order = np.argsort(ranks, kind="stable")[::-1]
    keys, first_indices = np.unique(rows.keys[order], return_index=True)
    classes, times = rows.classes[order[first_indices]], rows.times[order[first_indices]]

    accounts = find_accounts(keys)
    is_matched = accounts >= 0
    result = Labels(
        labels.classes.copy(),
        None if labels.times is None else labels.times.copy(),
        LabelRows(keys[~is_matched], classes[~is_matched], times[~is_matched]),
    )
    result.classes[accounts[is_matched]] = classes[is_matched]
    if result.times is not None:
        result.times[accounts[is_matched]] = times[is_matched]
    return result

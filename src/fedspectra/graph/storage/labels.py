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


class CompactLabels(NamedTuple):
    """`Labels` with the times of only the accounts whose class is positive, or NaN."""

    classes: NDArray[np.int16]
    positive_times: NDArray[np.float64]
    unmatched: LabelRows


def compact_labels(labels: Labels) -> CompactLabels:
    rows = np.flatnonzero(labels.classes > 0)
    times = np.full(len(rows), np.nan) if labels.times is None else labels.times[rows]
    return CompactLabels(labels.classes, times, labels.unmatched)


def select_latest_rows(keys: NDArray[np.uint64], times: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the row that applies for each of the distinct `keys`, in ascending order of those.

    It has the latest of `times`, or is the later row if they are equal or the last one is NaN.
    """
    is_last = np.zeros(len(keys), np.bool_)
    is_last[::-1][np.unique(keys[::-1], return_index=True)[1]] = True
    ranks = np.where(np.isnan(times), np.where(is_last, np.inf, -np.inf), times)
    order = np.argsort(ranks, kind="stable")[::-1]
    return order[np.unique(keys[order], return_index=True)[1]]


def apply_label_rows(
    labels: Labels,
    rows: LabelRows,
    find_accounts: Callable[[NDArray[np.uint64]], NDArray[np.int32]],
) -> Labels:
    """Return the accounts table's `labels`, replaced by `rows`, which have each id once.

    `find_accounts` returns the account row of each node key, or -1.
    """
    keys, classes, times = rows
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

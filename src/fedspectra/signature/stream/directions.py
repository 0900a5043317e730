"""Outbound and inbound rows, and a history that lacks one of the two."""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

_MIN_ROW_COUNT = 1000
_MIN_SHARE = 0.005


def count_directions(rows: Rows, is_counted: BoolArray) -> Float64Array:
    """Return `[2, slot]`: the outbound and the inbound routine rows that `is_counted` selects."""
    is_outbound, is_counted = rows.is_own[:, 0], rows.is_routine & is_counted
    return np.array([rows.sum_by_slot(is_counted & each) for each in (is_outbound, ~is_outbound)])


def lacks_direction(history: Rows) -> bool:
    """Return whether `history` has internal transfers, but interbank ones in one direction only.

    Without routing columns it is False, because the table may be no bank's whole ledger.
    """
    if history.transfers.src_bank is None or history.is_own.all(axis=1).mean() < _MIN_SHARE:
        return False
    smaller, larger = np.sort(_count_interbank_rows(history).sum(axis=1))
    return bool(larger >= _MIN_ROW_COUNT and smaller < _MIN_SHARE * larger)


def measure_one_way_flow(rows: Rows) -> Moments:
    """Count the interbank rows of the slots in which they nearly all have the same direction."""
    smaller, larger = np.sort(_count_interbank_rows(rows), axis=0)
    return Moments(np.maximum(larger - 10 * smaller, 0), 2 * larger)


def _count_interbank_rows(rows: Rows) -> Float64Array:
    """Return `[2, slot]`: the rows whose only own account is the sender, and the receiver."""
    is_sender, is_receiver = rows.is_own.T
    masks = (is_sender & ~is_receiver, is_receiver & ~is_sender)
    return np.array([rows.sum_by_slot(mask) for mask in masks])

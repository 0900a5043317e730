"""Finds the part of the ledger that a snapshot and the trusted snapshot both cover.

Windows may be disjoint, sliding, cumulative or appended to, and nothing declares which. The rows
that occur in both snapshots show it.
"""

from dataclasses import dataclass

import numpy as np

from fedspectra.graph.signature.grouping import Floats, Keys, Mask, group_rows
from fedspectra.graph.signature.sampling import Sample
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.matching import (
    compute_row_keys,
    match_keys,
    select_identity_columns,
)

_MIN_MATCH_COUNT = 30
_MIN_MATCH_SHARE = 0.3
_MIN_ORDER_CORRELATION = 0.8
_MIN_EXCLUDED_SHARE = 0.02
_WINDOW_COUNT = 200
_MIN_WINDOW_SIZE = 30
_TAIL_SHARE = 0.001


@dataclass(frozen=True)
class Interval:
    """An open interval of timestamps, or of row indices. A boundary day can be incomplete."""

    start: float = 0.0
    stop: float = 0.0
    is_temporal: bool = False

    def contains(self, transfers: Transfers) -> Mask:
        positions = transfers.timestamp if self.is_temporal else transfers.row
        assert positions is not None
        return (positions > self.start) & (positions < self.stop)


@dataclass(frozen=True)
class Overlap:
    """The common part in each snapshot. The default is empty."""

    current: Interval = Interval()
    trusted: Interval = Interval()


def measure_time_range(transfers: Transfers) -> tuple[float, float] | None:
    """Return the first and last timestamp without outliers, or None if they do not vary."""
    if transfers.timestamp is None or not (is_known := np.isfinite(transfers.timestamp)).any():
        return None
    tails = [_TAIL_SHARE, 1 - _TAIL_SHARE]
    start, stop = np.quantile(transfers.timestamp[is_known], tails, method="nearest")
    return (float(start), float(stop)) if start < stop else None


def find_overlap(current: Sample, trusted: Sample) -> Overlap:
    """Return the overlap of two samples of the same senders."""
    columns = select_identity_columns(current.graph, trusted.graph)
    current_keys, current_rows = _select_unique_rows(
        compute_row_keys(current.pair_keys, current.transfers, columns), current.transfers
    )
    trusted_keys, trusted_rows = _select_unique_rows(
        compute_row_keys(trusted.pair_keys, trusted.transfers, columns), trusted.transfers
    )
    matches = match_keys(current_keys, trusted_keys)
    is_current_matched = matches >= 0
    if np.count_nonzero(is_current_matched) < _MIN_MATCH_COUNT:
        return Overlap()
    is_trusted_matched = np.zeros(len(trusted_rows), np.bool_)
    is_trusted_matched[matches[is_current_matched]] = True

    current_range, trusted_range = map(measure_time_range, (current.transfers, trusted.transfers))
    if trusted_rows.timestamp is not None and current_range and trusted_range:
        start = _find_matched_range(trusted_rows.timestamp, is_trusted_matched).start
        if start == 0:
            return Overlap()
        # A window that is shorter than the trusted one may have lost its first days.
        shortfall = np.ptp(trusted_range) - np.ptp(current_range)
        if shortfall > _MIN_EXCLUDED_SHARE * np.ptp(trusted_range):
            start = min(start, current_range[0] - shortfall)
        interval = Interval(start, trusted_range[1], is_temporal=True)
        return Overlap(interval, interval)

    # Without timestamps the row order stands for time, unless the file is sorted otherwise.
    first, second = current_rows.row[is_current_matched], trusted_rows.row[matches[matches >= 0]]
    overlap = Overlap(
        _find_matched_range(current_rows.row.astype(np.float64), is_current_matched),
        _find_matched_range(trusted_rows.row.astype(np.float64), is_trusted_matched),
    )
    shares = overlap.current.contains(current_rows), overlap.trusted.contains(trusted_rows)
    has_step = min(share.mean() for share in shares) < 1 - _MIN_EXCLUDED_SHARE
    is_inside = overlap.current.contains(current_rows)[is_current_matched]
    is_inside &= overlap.trusted.contains(trusted_rows)[matches[matches >= 0]]
    if not has_step or np.count_nonzero(is_inside) < _MIN_MATCH_COUNT:
        return Overlap()
    is_ordered = np.corrcoef(first[is_inside], second[is_inside])[0, 1] > _MIN_ORDER_CORRELATION
    return overlap if is_ordered else Overlap()


def _select_unique_rows(keys: Keys, transfers: Transfers) -> tuple[Keys, Transfers]:
    """Return the rows whose key occurs once. A repeated one can match in any window."""
    is_unique = group_rows(keys).get_row_sizes() == 1
    return keys[is_unique], transfers.select_rows(is_unique)


def _find_matched_range(positions: Floats, is_matched: Mask) -> Interval:
    """Return the smallest interval outside which the share of matched rows is low."""
    order = np.argsort(positions)[: np.count_nonzero(np.isfinite(positions))]
    size = max(_MIN_WINDOW_SIZE, len(order) // _WINDOW_COUNT)
    totals = np.concatenate([[0], np.cumsum(is_matched[order])])
    shares = (totals[size:] - totals[:-size]) / size
    if len(shares) == 0 or shares.max() < _MIN_MATCH_SHARE:
        return Interval()
    high_share = np.median(shares[shares >= 0.7 * shares.max()])
    windows = np.flatnonzero(shares >= 0.7 * high_share)
    start = positions[order[windows[0] + size // 2]] if windows[0] > 0 else -np.inf
    is_last = windows[-1] == len(shares) - 1
    return Interval(start, np.inf if is_last else positions[order[windows[-1] + size // 2]])

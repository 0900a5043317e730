"""Finds the part of the ledger that a snapshot and the trusted snapshot both cover.

Windows may be disjoint, sliding, cumulative or appended to, and nothing declares which. The rows
that occur in both snapshots show it.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Keys, Mask
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.keys import find_unique, match_keys
from fedspectra.learning.repair.rows import measure_time_range

_MIN_MATCH_COUNT = 30
_MIN_MATCH_SHARE = 0.3
_PLATEAU_SHARE = 0.7
_MIN_ORDER_CORRELATION = 0.8
_MIN_EXCLUDED_SHARE = 0.02
_WINDOW_COUNT = 200
_MIN_WINDOW_SIZE = 50


@dataclass(frozen=True)
class Interval:
    """Timestamps or row indices. The ends are excluded, because a day there can be incomplete."""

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


def find_overlap(
    current: Transfers, current_keys: Keys, trusted: Transfers, trusted_keys: Keys
) -> Overlap:
    """Return the overlap of two samples of the same senders, given each row's identity."""
    time_ranges = measure_time_range(current), measure_time_range(trusted)
    # A repeated identity, such as a standing order without a date, matches in any window.
    is_unique = find_unique(current_keys), find_unique(trusted_keys)
    current, trusted = current.select_rows(is_unique[0]), trusted.select_rows(is_unique[1])
    matches = match_keys(trusted_keys[is_unique[1]], current_keys[is_unique[0]])
    if np.count_nonzero(matches >= 0) < _MIN_MATCH_COUNT:
        return Overlap()
    if trusted.timestamp is None or time_ranges[0] is None or time_ranges[1] is None:
        return _find_row_overlap(current, trusted, matches)

    matched_range = _find_matched_range(trusted.timestamp, matches >= 0)
    if matched_range is None:
        return Overlap()
    (current_start, current_stop), (trusted_start, trusted_stop) = time_ranges[0], time_ranges[1]
    start, length = matched_range[0], trusted_stop - trusted_start
    if current_stop - current_start < (1 - _MIN_EXCLUDED_SHARE) * length:
        start = min(start, current_stop - length)  # The window has lost its first days.
    interval = Interval(start, trusted_stop, is_temporal=True)
    return Overlap(interval, interval)


def _find_row_overlap(
    current: Transfers, trusted: Transfers, matches: NDArray[np.int32]
) -> Overlap:
    """Let the row order stand for time, unless the files are shuffled or sorted by account."""
    is_matched = matches >= 0
    is_current_matched = np.zeros(len(current), np.bool_)
    is_current_matched[matches[is_matched]] = True
    current_range = _find_matched_range(current.row.astype(np.float64), is_current_matched)
    trusted_range = _find_matched_range(trusted.row.astype(np.float64), is_matched)
    if current_range is None or trusted_range is None:
        return Overlap()
    overlap = Overlap(Interval(*current_range), Interval(*trusted_range))
    is_inside = overlap.current.contains(current), overlap.trusted.contains(trusted)
    has_step = min(mask.mean() for mask in is_inside) < 1 - _MIN_EXCLUDED_SHARE
    is_pair = is_matched & is_inside[1] & is_inside[0][matches]
    if not has_step or np.count_nonzero(is_pair) < _MIN_MATCH_COUNT:
        return Overlap()
    correlation = np.corrcoef(current.row[matches[is_pair]], trusted.row[is_pair])[0, 1]
    return overlap if correlation > _MIN_ORDER_CORRELATION else Overlap()


def _find_matched_range(positions: Floats, is_matched: Mask) -> tuple[float, float] | None:
    """Return the smallest range outside which the moving share of matched rows is low."""
    order = np.argsort(positions)[: np.count_nonzero(np.isfinite(positions))]
    size = max(_MIN_WINDOW_SIZE, len(order) // _WINDOW_COUNT)
    totals = np.concatenate([[0], np.cumsum(is_matched[order])])
    shares = (totals[size:] - totals[:-size]) / size
    if len(shares) == 0 or shares.max() < _MIN_MATCH_SHARE:
        return None
    plateau = np.median(shares[shares >= _PLATEAU_SHARE * shares.max()])
    first, last = np.flatnonzero(shares >= _PLATEAU_SHARE * plateau)[[0, -1]]
    return (
        positions[order[first + size // 2]] if first > 0 else -np.inf,
        positions[order[last + size // 2]] if last < len(shares) - 1 else np.inf,
    )

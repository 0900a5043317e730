"""Finds the part of the ledger that a snapshot and the trusted snapshot both cover.

Windows may be disjoint, sliding, cumulative or appended to, and nothing declares which. The rows
that occur in both snapshots show it.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, UInt64Array
from fedspectra.graph.row_keys import find_unique_keys, match_keys
from fedspectra.graph.transfers import Transfers
from fedspectra.repair.rows import measure_time_range
from fedspectra.signature.coverage import find_plausible_times

_MIN_MATCH_COUNT = 30
_MIN_WINDOW_MATCH_SHARE = 0.3
_MIN_OVERLAP_MATCH_SHARE = 0.6
_MAX_STEP_RATIO = 0.75
_ANCHOR_SIZE = 15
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

    def contains(self, transfers: Transfers) -> BoolArray:
        positions = transfers.timestamp if self.is_temporal else transfers.row
        assert positions is not None
        return (positions > self.start) & (positions < self.stop)


@dataclass(frozen=True)
class Overlap:
    """The common part in each snapshot. The default is empty."""

    current: Interval = Interval()
    trusted: Interval = Interval()


def find_overlap(
    current: Transfers, current_keys: UInt64Array, trusted: Transfers, trusted_keys: UInt64Array
) -> Overlap:
    """Return the overlap of two samples of the same senders, given each row's identity."""
    time_ranges = measure_time_range(current), measure_time_range(trusted)
    # A repeated identity, such as a standing order without a date, matches in any window.
    is_unique = find_unique_keys(current_keys), find_unique_keys(trusted_keys)
    current, trusted = current.select_rows(is_unique[0]), trusted.select_rows(is_unique[1])
    matches = match_keys(trusted_keys[is_unique[1]], current_keys[is_unique[0]])
    if np.count_nonzero(matches >= 0) < _MIN_MATCH_COUNT:
        return Overlap()
    if trusted.timestamp is None or time_ranges[0] is None or time_ranges[1] is None:
        return _find_row_overlap(current, trusted, matches)

    start = _find_first_matched_time(trusted.timestamp, matches >= 0)
    if start is None:
        return Overlap()
    (current_start, current_stop), (trusted_start, trusted_stop) = time_ranges[0], time_ranges[1]
    # The matches do not show a slide of less than half a window of `_find_first_matched_time`.
    start, length = max(start, current_start), trusted_stop - trusted_start
    if current_stop - current_start < (1 - _MIN_EXCLUDED_SHARE) * length:
        start = min(start, current_stop - length)  # The window has lost its first days.
    interval = Interval(start, trusted_stop, is_temporal=True)
    return Overlap(interval, interval)


def _find_first_matched_time(times: NDArray[np.float64], is_matched: BoolArray) -> float | None:
    """Return the time from which rows are matched. Placeholder dates do not move it."""
    order = np.argsort(times)
    order = order[find_plausible_times(times)[order]]
    size = max(_MIN_WINDOW_SIZE, len(order) // _WINDOW_COUNT)
    totals = np.concatenate([[0], np.cumsum(is_matched[order])])
    shares = (totals[size:] - totals[:-size]) / size
    if len(shares) == 0 or shares.max() < _MIN_WINDOW_MATCH_SHARE:
        return None
    first = int(np.argmax(shares >= shares.max() / 2))
    return float(times[order[first + size // 2]]) if first > 0 else -np.inf


def _find_row_overlap(
    current: Transfers, trusted: Transfers, matches: NDArray[np.int32]
) -> Overlap:
    """Let the row order stand for time, unless the files are shuffled or sorted by account.

    The overlap runs from the snapshot's oldest matched rows to the trusted snapshot's newest.
    Elsewhere a row can match by chance, which is why a share of matched rows is not used.
    """
    pairs = np.stack([current.row[matches[matches >= 0]], trusted.row[matches >= 0]], axis=1)
    for step in (1, -1):  # A file can list its oldest or its newest rows first.
        oldest = pairs[np.argsort(pairs[:, 0])[::step][:_ANCHOR_SIZE]]
        newest = pairs[np.argsort(pairs[:, 1])[::-step][:_ANCHOR_SIZE]]
        ends = np.stack([np.median(oldest, axis=0), np.median(newest, axis=0)])[::step]
        overlap = Overlap(Interval(*ends[:, 0]), Interval(*ends[:, 1]))
        inside_pairs = pairs[((pairs > ends[0]) & (pairs < ends[1])).all(axis=1)]
        sides = [
            (overlap.current.contains(current), np.isin(current.row, pairs[:, 0])),
            (overlap.trusted.contains(trusted), matches >= 0),
        ]
        inside_count = min(np.count_nonzero(is_inside) for is_inside, _ in sides)
        if (
            len(inside_pairs) >= max(_MIN_MATCH_COUNT, _MIN_OVERLAP_MATCH_SHARE * inside_count)
            and any(_has_step(is_inside, is_matched) for is_inside, is_matched in sides)
            and np.corrcoef(inside_pairs.T)[0, 1] > _MIN_ORDER_CORRELATION
        ):
            return overlap
    return Overlap()


def _has_step(is_inside: BoolArray, is_matched: BoolArray) -> bool:
    """Return whether there are rows outside the interval, and clearly fewer of them match."""
    if is_inside.mean() > 1 - _MIN_EXCLUDED_SHARE:
        return False
    return bool(is_matched[~is_inside].mean() < _MAX_STEP_RATIO * is_matched[is_inside].mean())

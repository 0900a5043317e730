"""Dates the end of a fault that was open at a verdict which precedes the ledger's window."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.history import PairHistory, find_covered_rows
from fedspectra.matching.ledger import PEER, UNMATCHED, Records
from fedspectra.matching.shares import CODE_COUNT

_EXCLUDED_PEER_COUNT = 8
"""The search is repeated without each of so many peers with the most unmatched rows."""


def select_dating_rows(
    pair: PairHistory, judged_slot: int, slot: int, idle_slot_count: int
) -> Records:
    """Return the single rows of `pair` after `judged_slot`, with slots relative to that one.

    The other arguments are those of `select_unjudged_rows`.
    """
    rows = pair.rows[find_covered_rows(pair.rows, slot)]
    rows["slot"] -= judged_slot + idle_slot_count + (pair.offset or 0) * (rows["holder"] == PEER)
    is_single = (rows["is_bulk"] == 0) & (rows["is_repeat"] == 0)
    return np.asarray(rows[(rows["slot"] > 0) & is_single])


def find_last_faulty_index(
    rows: Records,
    shares: NDArray[np.float64],
    ratio_table: NDArray[np.float32],
    window_ratios: NDArray[np.float32],
    window_start: int,
    level: float,
) -> int:
    """Return the slots after the verdict for which the fault has lasted.

    Without evidence of it, that is 0, because a closed incident deletes the examples of its period.
    The fault must show without any one peer, whose own faults of that time are unknown.

    Args:
        rows: Those of `select_dating_rows` that have the fault's holder and direction.
        shares: By peer: the usual unmatched share of `rows`.
        ratio_table: The fault's rate of `build_ratio_table`.
        window_ratios: The ledger's log likelihood ratios at that rate, from the oldest slot on.
        window_start: The slots from the verdict to that slot.
        level: The evidence that shows a return of the fault.
    """
    rows = rows[rows["slot"] < window_start]
    codes = np.minimum(np.sqrt(shares) * CODE_COUNT, CODE_COUNT - 1).astype(int)[rows["peer"]]
    is_unmatched = rows["state"] == UNMATCHED
    ratios = ratio_table[codes, codes, is_unmatched.astype(int)]
    peers = np.bincount(rows["peer"], is_unmatched, 1).argsort()[-_EXCLUDED_PEER_COUNT:]
    sums = (np.bincount(rows["slot"], ratios * (rows["peer"] != i), window_start) for i in peers)
    return min(_find_last_peak(np.append(each, window_ratios), level) for each in sums)


def _find_last_peak(ratios: NDArray[np.float64], level: float) -> int:
    """Return the end of the last period of `ratios` with the sum `level`, or else of the first."""
    totals = ratios.cumsum()
    later_peaks = np.maximum.accumulate(totals[::-1])[::-1]
    start = int(np.flatnonzero(later_peaks - totals >= level).max(initial=0))
    return start + int(totals[start:].argmax())

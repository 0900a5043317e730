"""Groups the periods that differ from their totals into episodes of one fault."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.source_totals.comparison import Comparison

_RECOVERY_ROW_COUNT = 8.0
"""An episode ends once agreeing periods would have had this many faulty rows at its rate."""
_RECOVERY_SECONDS = 1800
"""They must also reach this far beyond it, so that an intermittent fault stays one episode."""


class Episode(NamedTuple):
    """Consecutive periods with a fault, from the data time `start` to `end`."""

    start: float
    end: float
    overdue_row_count: float
    rate: float
    has_ended: bool


def find_episodes(
    periods: Comparison, faulty_counts: Float64Array, is_agreeing: BoolArray, is_overdue: BoolArray
) -> list[Episode]:
    """Return the episodes of `periods`, oldest first.

    A period with neither `faulty_counts` nor `is_agreeing` is undecided, and no evidence.
    """
    episodes: list[Episode] = []
    indices = np.flatnonzero(faulty_counts)
    if not len(indices):
        return episodes
    # Both arrays describe the agreeing periods between one faulty period and the next.
    agreeing_counts = np.add.reduceat(periods.expected_counts * is_agreeing, indices)
    agreeing_ends = np.maximum.reduceat(np.where(is_agreeing, periods.ends, -np.inf), indices)
    start, faulty_count, overdue_count, row_count = np.inf, 0.0, 0.0, 0.0
    for index, agreeing_count, agreeing_end in zip(
        indices, agreeing_counts, agreeing_ends, strict=True
    ):
        start, end = min(start, periods.starts[index]), periods.ends[index]
        faulty_count += faulty_counts[index]
        overdue_count += faulty_counts[index] * is_overdue[index]
        row_count += periods.expected_counts[index]
        rate = float(faulty_count / max(row_count, faulty_count))
        has_ended = (
            rate * agreeing_count >= _RECOVERY_ROW_COUNT and agreeing_end >= end + _RECOVERY_SECONDS
        )
        if has_ended or index == indices[-1]:
            episodes.append(Episode(start, end, overdue_count, rate, has_ended))
            start, faulty_count, overdue_count, row_count = np.inf, 0.0, 0.0, 0.0
        else:
            row_count += agreeing_count
    return episodes

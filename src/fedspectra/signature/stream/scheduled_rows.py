"""Whether a window has rows that were future-dated when they were written."""

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.signature.stream.reader import History
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import HOUR_SECONDS, LATE_SECONDS, is_calendar_time

_MIN_BLOCK_ROW_COUNT = 20
_MIN_LEAD_SECONDS = 6 * HOUR_SECONDS
_MAX_SCHEDULED_SHARE = 0.2
"""If more rows lead their neighbors, the order of the rows is not that of their creation."""
_MIN_NEW_PAIR_EXCESS = 0.1
_MIN_NEW_PAIR_DEVIATION = 5.0


def find_scheduled_hours(
    history: History, is_healthy: BoolArray, rows_per_slot: float
) -> tuple[int, ...]:
    """Return the hours of the day for which `history` shows scheduled payments.

    `is_healthy` selects its rows outside incidents, and a slot has `rows_per_slot` on average.
    """
    if _has_scheduled_rows(history, rows_per_slot):
        return tuple(range(24))
    return _find_batch_hours(history.rows, is_healthy)


def _has_scheduled_rows(history: History, rows_per_slot: float) -> bool:
    """Return whether `rows_per_slot` rows of `history` are future-dated, or are far later than the
    rows around them in the files, as executed scheduled payments are."""
    if np.count_nonzero(history.later_rows.times > history.end + LATE_SECONDS) >= rows_per_slot:
        return True
    timestamps = history.timestamps
    times, size = (
        timestamps[is_calendar_time(timestamps)],
        max(int(rows_per_slot), _MIN_BLOCK_ROW_COUNT),
    )
    blocks = times[: len(times) // size * size].reshape(-1, size)
    medians = np.median(blocks, axis=1)
    limits = np.max([medians[:-2], medians[1:-1], medians[2:]], axis=0) + _MIN_LEAD_SECONDS
    count = np.count_nonzero(blocks[1:-1] > limits[:, None])
    return bool(size <= count <= _MAX_SCHEDULED_SHARE * len(times))


def _find_batch_hours(history: Rows, is_healthy: BoolArray) -> tuple[int, ...]:
    """Return the hours of the day at which the `is_healthy` rows had a batch of new pairs.

    In a window that is sorted by time, only such a batch shows executed scheduled payments.
    """
    is_used = is_healthy & history.has_lookback & history.is_timed
    if not is_used.any():
        return ()
    hours = (history.times[is_used] // HOUR_SECONDS).astype(np.int64)
    first_hour = hours.min()
    row_counts = np.bincount(hours - first_hour)
    new_counts = np.bincount(hours - first_hour, history.is_new_pair[is_used])
    indices = np.flatnonzero(row_counts)
    shares = new_counts[indices] / row_counts[indices]
    max_errors = 0.5 / np.sqrt(row_counts[indices])
    limits = np.median(shares) + _MIN_NEW_PAIR_EXCESS + _MIN_NEW_PAIR_DEVIATION * max_errors
    return tuple(np.unique((first_hour + indices[shares > limits]) % 24).tolist())

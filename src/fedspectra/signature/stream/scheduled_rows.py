"""Whether a window has rows that were future-dated when they were written."""

import numpy as np

from fedspectra.signature.stream.reader import History
from fedspectra.signature.stream.slots import HOUR_SECONDS, LATE_SECONDS, is_calendar_time

_MIN_BLOCK_ROW_COUNT = 20
_MIN_LEAD_SECONDS = 6 * HOUR_SECONDS
_MAX_SCHEDULED_SHARE = 0.2
"""If more rows lead their neighbors, the order of the rows is not that of their creation."""


def has_scheduled_rows(history: History, rows_per_slot: float) -> bool:
    """Return whether `rows_per_slot` rows of `history` are future-dated, or are far later than the
    rows around them in the files, as executed scheduled payments are."""
    if np.count_nonzero(history.later_rows.times > history.end + LATE_SECONDS) >= rows_per_slot:
        return True
    timestamps = history.sample.transfers.timestamp
    assert timestamps is not None
    times, size = (
        timestamps[is_calendar_time(timestamps)],
        max(int(rows_per_slot), _MIN_BLOCK_ROW_COUNT),
    )
    blocks = times[: len(times) // size * size].reshape(-1, size)
    medians = np.median(blocks, axis=1)
    limits = np.max([medians[:-2], medians[1:-1], medians[2:]], axis=0) + _MIN_LEAD_SECONDS
    count = np.count_nonzero(blocks[1:-1] > limits[:, None])
    return bool(size <= count <= _MAX_SCHEDULED_SHARE * len(times))

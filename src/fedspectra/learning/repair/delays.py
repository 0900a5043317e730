"""How soon each row follows an earlier row with the same endpoints and amount."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Keys, compute_delays
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.rows import measure_time_range

CLASS_COUNT = 32
"""Class 0 has no earlier row, class 1 a delay of 0, and each later class twice the delay of the
one before, up to the whole window."""


class DelayScale:
    """Delays are in time, or in rows if there are no timestamps."""

    def __init__(self, sample: Transfers, row_count: int) -> None:
        time_range = measure_time_range(sample)
        self._is_temporal = time_range is not None
        self._span = row_count if time_range is None else time_range[1] - time_range[0]

    def classify_rows(self, transfers: Transfers, content_keys: Keys) -> NDArray[np.uint8]:
        """Return the delay class of each row."""
        positions = transfers.timestamp if self._is_temporal else transfers.row.astype(np.float64)
        assert positions is not None
        delays = compute_delays(content_keys, positions)
        _, exponents = np.frexp(delays / self._span)
        classes = np.where(delays == 0, 1, np.clip(exponents + CLASS_COUNT - 1, 2, CLASS_COUNT - 1))
        return np.asarray(classes * np.isfinite(delays), np.uint8)

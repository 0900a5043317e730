"""How soon each row follows an earlier row with the same endpoints and amount."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Keys
from fedspectra.graph.signature.sampling import Sample
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.matching import compute_row_keys
from fedspectra.learning.repair.overlap import measure_time_range

CLASS_COUNT = 32
"""Class 0 has no earlier row, class 1 a delay of 0, and each later class twice the delay of the
one before, up to the whole window."""


@dataclass(frozen=True)
class DelayScale:
    """Delays are in time, or in rows if there are no timestamps."""

    span: float
    is_temporal: bool

    @classmethod
    def from_sample(cls, sample: Sample) -> "DelayScale":
        if time_range := measure_time_range(sample.transfers):
            return cls(time_range[1] - time_range[0], is_temporal=True)
        return cls(sample.graph.transfer_count, is_temporal=False)

    def classify_rows(self, transfers: Transfers, pair_keys: Keys) -> NDArray[np.uint8]:
        """Return the delay class of each row."""
        positions = transfers.timestamp if self.is_temporal else transfers.row.astype(np.float64)
        assert positions is not None
        delays = compute_delays(compute_row_keys(pair_keys, transfers, ("amount",)), positions)
        _, exponents = np.frexp(delays / self.span)
        classes = np.where(delays == 0, 1, np.clip(exponents + CLASS_COUNT - 1, 2, CLASS_COUNT - 1))
        return np.asarray(classes * np.isfinite(delays), np.uint8)


def compute_delays(keys: Keys, times: Floats) -> Floats:
    """Return each row's delay after the previous row with its key, or infinity."""
    order = np.lexsort((times, keys))
    delays = np.full(len(order), np.inf)
    delays[order[1:]] = np.where(np.diff(keys[order]) == 0, np.diff(times[order]), np.inf)
    return delays

"""Holes in the sequences of timestamps and transfer ids."""

import numpy as np

from fedspectra.graph.transfers import Transfers
from fedspectra.protocol.signature import Signature

MINIMUM_ID_DENSITY = 0.25
"""Sparser ids are not one bank's counter, and their gaps say nothing."""
TIME_BIN_COUNT = 50


def measure_coverage(transfers: Transfers, row_count: int) -> Signature:
    """Return the statistics that the columns allow. `transfers` is a sample of `row_count` rows."""
    scores: Signature = {}
    if transfers.timestamp is not None:
        times = np.sort(transfers.timestamp[np.isfinite(transfers.timestamp)])
        trim = len(times) // 500
        gaps = np.sort(np.diff(np.unique(times[trim : len(times) - trim])))
        if len(gaps) >= 3:
            span = gaps.sum()
            bin_width = max(gaps[0], span / TIME_BIN_COUNT)
            scores["time_resolution"] = gaps[0] / bin_width
            # Nights and weekends recur, so only the excess over the next gap is a hole.
            scores["time_gaps"] = -np.log1p(-min((gaps[-1] - gaps[-2]) / span, 0.99))
            scores["time_span"] = np.log(span)
            scores["time_coverage"] = np.log(np.minimum(gaps, bin_width).sum())
    if transfers.transfer_key is not None and transfers.transfer_key.any():
        ids = transfers.transfer_key[transfers.transfer_key != 0]
        density = row_count / (int(ids.max()) - int(ids.min()) + 1)
        if density >= MINIMUM_ID_DENSITY:
            scores["id_gaps"] = max(-np.log(density), 0.0)
    return scores

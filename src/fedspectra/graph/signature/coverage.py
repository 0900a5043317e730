"""Holes in the sequences of timestamps and transfer ids."""

import numpy as np

from fedspectra.graph.signature.sampling import Sample
from fedspectra.protocol.signature import Signature

MINIMUM_ID_DENSITY = 0.25
"""Sparser ids are not one bank's counter, and their gaps say nothing."""


def measure_coverage(sample: Sample) -> Signature:
    """Return the statistics that the sample's columns allow."""
    scores: Signature = {}
    timestamps, ids = sample.transfers.timestamp, sample.transfers.transfer_key
    if timestamps is not None:
        times = np.sort(timestamps[np.isfinite(timestamps)])
        trim = len(times) // 500
        gaps = np.sort(np.diff(np.unique(times[trim : len(times) - trim])))
        if len(gaps) >= 3:
            span = gaps.sum()
            # Nights and weekends recur, so only the excess over the next gap is a hole.
            scores["time_gaps"] = -np.log1p(-(gaps[-1] - gaps[-2]) / span)
            scores["time_coverage"] = np.log(np.minimum(gaps, max(gaps[0], span / 50)).sum())
    if ids is not None:
        density = sample.graph.transfer_count / (int(ids.max()) - int(ids.min()) + 1)
        if density >= MINIMUM_ID_DENSITY:
            scores["id_gaps"] = max(-np.log(density), 0.0)
    return scores

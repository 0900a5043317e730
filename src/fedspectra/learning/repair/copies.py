"""Selects duplicates that have a new id or timestamp, and leaves legitimate repeats."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Mask
from fedspectra.learning.repair.delays import CLASS_COUNT, DelayScale
from fedspectra.learning.repair.keys import draw_uniform, extend_keys, hash_node_pairs
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import Rows, RowStatus, select_rows

_LAST_COPY_CLASS = CLASS_COUNT - 4
"""Delays of up to an eighth of the window."""
_MIN_COPY_SHARE = 0.4
_RATE_MARGIN = 1.1


def select_copies(analysis: RowAnalysis, rate: float) -> Rows:
    """Return the rows that are probably copies.

    Inside the overlap, these are all rows that repeat another and that the trusted snapshot
    lacks. Outside it, each delay class loses only the rows beyond its legitimate repeats.
    """
    probabilities = _estimate_copy_probabilities(analysis, rate)

    def create_mask(rows: slice) -> Mask:
        classes, statuses = analysis.delay_classes[rows], analysis.statuses[rows]
        is_copy = (classes > 0) & (statuses <= RowStatus.CONFLICTING.value)
        indices = np.flatnonzero(is_copy & (statuses == RowStatus.UNMATCHED.value)).astype(
            np.uint32
        )
        is_copy[indices] = draw_uniform(indices + rows.start) < probabilities[classes[indices]]
        return is_copy

    return select_rows(len(analysis.statuses), create_mask)


def _estimate_copy_probabilities(analysis: RowAnalysis, rate: float) -> Floats:
    """Return, by delay class, the share of copies among the unmatched rows.

    The trusted snapshot shows how many legitimate repeats a class has. Without one, the classes
    are taken from the shortest delay on, until `rate` is reached.
    """
    rows, history = analysis.sample.row, analysis.history
    is_unmatched = np.isin(analysis.statuses[rows], (RowStatus.UNMATCHED, RowStatus.ONE_OFF))
    unmatched_counts = np.bincount(
        analysis.delay_classes[rows[is_unmatched]], minlength=CLASS_COUNT
    )
    if history and not history.is_flagged and history.graph.columns == analysis.snapshot.columns:
        sample = history.sample
        content_keys = extend_keys(hash_node_pairs(sample.src, sample.dst), sample, ("amount",))
        scale = DelayScale(sample, history.graph.transfer_count)
        legitimate_shares = _compute_shares(scale.classify_rows(sample, content_keys))
        # Chance matches outside the overlap would bias the classes, so they count too.
        is_new = ~history.overlap.current.contains(analysis.sample)
        is_new &= analysis.statuses[rows] != RowStatus.REPEATED_ID
        counts = np.bincount(analysis.delay_classes[rows[is_new]], minlength=CLASS_COUNT)
        excess = counts - legitimate_shares * _count_distant_rows(counts)
    else:
        counts = unmatched_counts
        # Legitimate repeats are about uniform in delay, and each class is half as wide as the next.
        halvings = _LAST_COPY_CLASS + 1 - np.arange(CLASS_COUNT)
        excess = np.maximum(counts - counts[_LAST_COPY_CLASS + 1] / 2.0**halvings, 0)
        excess[0] = 0
        limit = _RATE_MARGIN * counts.sum() * rate / (1 + rate)
        excess = np.diff(np.cumsum(excess).clip(max=limit), prepend=0)
    probabilities = np.clip(excess / np.maximum(unmatched_counts, 1), 0, 1)
    probabilities[excess < _MIN_COPY_SHARE * counts] = 0
    probabilities[0] = probabilities[_LAST_COPY_CLASS + 1 :] = 0
    return np.asarray(probabilities)


def _count_distant_rows(counts: NDArray[np.intp]) -> int:
    """Return the number of rows without a short delay, which copies do not change."""
    return int(counts[0] + counts[_LAST_COPY_CLASS + 1 :].sum())


def _compute_shares(classes: NDArray[np.uint8]) -> Floats:
    counts = np.bincount(classes, minlength=CLASS_COUNT)
    return np.asarray(counts / max(_count_distant_rows(counts), 1))

"""Selects duplicates that have a new id or timestamp, and leaves legitimate repeats."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Mask
from fedspectra.learning.repair.delays import CLASS_COUNT, DelayScale
from fedspectra.learning.repair.keys import draw_uniform, extend_keys, hash_pairs
from fedspectra.learning.repair.rows import Rows, Status, select_rows
from fedspectra.learning.repair.survey import Survey

_LAST_COPY_CLASS = CLASS_COUNT - 4
"""Delays of up to an eighth of the window."""
_MIN_COPY_SHARE = 0.4
_RATE_MARGIN = 1.1


def select_copies(survey: Survey, rate: float) -> Rows:
    """Return the rows that are probably copies.

    Inside the overlap, these are all rows that repeat another and that the trusted snapshot
    lacks. Outside it, each delay class loses only the rows beyond its legitimate repeats.
    """
    probabilities = _estimate_copy_probabilities(survey, rate)

    def create_mask(rows: slice) -> Mask:
        classes, statuses = survey.delay_classes[rows], survey.statuses[rows]
        is_copy = (classes > 0) & (statuses <= Status.CONFLICTING.value)
        indices = np.flatnonzero(is_copy & (statuses == Status.UNMATCHED.value)).astype(np.uint32)
        is_copy[indices] = draw_uniform(indices + rows.start) < probabilities[classes[indices]]
        return is_copy

    return select_rows(len(survey.statuses), create_mask)


def _estimate_copy_probabilities(survey: Survey, rate: float) -> Floats:
    """Return, by delay class, the share of copies among the unmatched rows.

    The trusted snapshot shows how many legitimate repeats a class has. Without one, the classes
    are taken from the shortest delay on, until `rate` is reached.
    """
    rows, history = survey.sample.row, survey.history
    is_open = np.isin(survey.statuses[rows], (Status.UNMATCHED, Status.ONE_OFF))
    open_counts = np.bincount(survey.delay_classes[rows[is_open]], minlength=CLASS_COUNT)
    if history and not history.is_flagged and history.graph.columns == survey.snapshot.columns:
        sample = history.sample
        content_keys = extend_keys(hash_pairs(sample.src, sample.dst), sample, ("amount",))
        scale = DelayScale(sample, history.graph.transfer_count)
        legitimate_shares = _compute_shares(scale.classify_rows(sample, content_keys))
        # Chance matches outside the overlap would bias the classes, so they count too.
        is_new = ~history.overlap.current.contains(survey.sample)
        is_new &= survey.statuses[rows] != Status.REPEATED_ID
        counts = np.bincount(survey.delay_classes[rows[is_new]], minlength=CLASS_COUNT)
        excess = counts - legitimate_shares * _count_distant_rows(counts)
    else:
        counts = open_counts
        # Legitimate repeats are about uniform in delay, and each class is half as wide as the next.
        halvings = _LAST_COPY_CLASS + 1 - np.arange(CLASS_COUNT)
        excess = np.maximum(counts - counts[_LAST_COPY_CLASS + 1] / 2.0**halvings, 0)
        excess[0] = 0
        limit = _RATE_MARGIN * counts.sum() * rate / (1 + rate)
        excess = np.diff(np.cumsum(excess).clip(max=limit), prepend=0)
    probabilities = np.clip(excess / np.maximum(open_counts, 1), 0, 1)
    probabilities[excess < _MIN_COPY_SHARE * counts] = 0
    probabilities[0] = probabilities[_LAST_COPY_CLASS + 1 :] = 0
    return np.asarray(probabilities)


def _count_distant_rows(counts: NDArray[np.intp]) -> int:
    """Return the number of rows without a short delay, which copies do not change."""
    return int(counts[0] + counts[_LAST_COPY_CLASS + 1 :].sum())


def _compute_shares(classes: NDArray[np.uint8]) -> Floats:
    counts = np.bincount(classes, minlength=CLASS_COUNT)
    return np.asarray(counts / max(_count_distant_rows(counts), 1))

"""Selects duplicates that have a new id or timestamp, and leaves legitimate repeats."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.row_keys import draw_uniform
from fedspectra.learning.repair.delays import CLASS_COUNT, DelayClasses, DelayScale
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import (
    Rows,
    RowStatus,
    RowStatuses,
    count_rows,
    list_rows,
    select_rows,
)
from fedspectra.signature.grouping import Floats, Mask

_LAST_COPY_CLASS = CLASS_COUNT - 4
"""Delays of up to an eighth of the window."""
_MIN_CLASS_SHARE = 0.4
_MIN_TOTAL_SHARE = 0.0002
"""Of all rows. Fewer copies are a tenth of the smallest change, and not worth a pass."""
_RATE_MARGIN = 1.1


def select_copies(analysis: RowAnalysis, rate: float) -> tuple[Rows, Rows]:
    """Return the rows that are probably copies, and the conflicting rows that are not.

    Inside the overlap, the copies are all rows that repeat another and that the trusted snapshot
    lacks. Outside it, each delay class loses only the rows beyond its legitimate repeats.
    """
    statuses, probabilities = analysis.statuses, _estimate_copy_probabilities(analysis, rate)

    def is_suspect(rows: slice) -> Mask:
        is_conflicting = statuses[rows] == RowStatus.CONFLICTING.value
        if not probabilities.any():
            return np.asarray(is_conflicting)
        return np.asarray(is_conflicting | (statuses[rows] == RowStatus.UNMATCHED.value))

    if count_rows(len(statuses), is_suspect) == 0:
        return np.empty(0, np.uint32), np.empty(0, np.uint32)
    classes = analysis.classify_delays(is_suspect)

    def is_copy(rows: slice) -> Mask:
        return _mark_copies(rows.start, statuses[rows], classes[rows], probabilities)

    def is_backdated(rows: slice) -> Mask:
        return np.asarray((statuses[rows] == RowStatus.CONFLICTING.value) & (classes[rows] == 0))

    return select_rows(len(statuses), is_copy), select_rows(len(statuses), is_backdated)


@compile_kernel
def _mark_copies(
    first_row: int, statuses: RowStatuses, classes: DelayClasses, probabilities: Floats
) -> Mask:
    is_repeat = classes > 0
    is_copy: Mask = is_repeat & (statuses == RowStatus.CONFLICTING.value)
    indices = list_rows(is_repeat & (statuses == RowStatus.UNMATCHED.value), 0)
    draws = draw_uniform(indices + np.uint32(first_row))
    for position, index in enumerate(indices):
        is_copy[index] = draws[position] < probabilities[classes[index]]
    return is_copy


def _estimate_copy_probabilities(analysis: RowAnalysis, rate: float) -> Floats:
    """Return, by delay class, the share of copies among the unmatched rows.

    The trusted snapshot shows how many legitimate repeats a class has. Without one, the classes
    are taken from the shortest delay on, until `rate` is reached.
    """
    rows, history = analysis.sample.row, analysis.history
    classes, statuses = analysis.sample_delay_classes, analysis.statuses[rows]
    unmatched_counts = np.bincount(classes[statuses == RowStatus.UNMATCHED], minlength=CLASS_COUNT)
    if history and not history.is_flagged and history.graph.columns == analysis.snapshot.columns:
        sample = history.sample
        scale = DelayScale(sample, history.graph.transfer_count)
        legitimate_shares = _compute_shares(scale.classify_rows(sample))
        # Chance matches outside the overlap would bias the classes, so they count too.
        is_new = ~history.overlap.current.contains(analysis.sample)
        is_new &= statuses != RowStatus.REPEATED_ID
        counts = np.bincount(classes[is_new], minlength=CLASS_COUNT)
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
    probabilities[excess < _MIN_CLASS_SHARE * counts] = 0
    probabilities[0] = probabilities[_LAST_COPY_CLASS + 1 :] = 0
    if probabilities @ unmatched_counts < _MIN_TOTAL_SHARE * len(rows):
        probabilities[:] = 0
    return np.asarray(probabilities)


def _count_distant_rows(counts: NDArray[np.intp]) -> int:
    """Return the number of rows without a short delay, which copies do not change."""
    return int(counts[0] + counts[_LAST_COPY_CLASS + 1 :].sum())


def _compute_shares(classes: NDArray[np.uint8]) -> Floats:
    counts = np.bincount(classes, minlength=CLASS_COUNT)
    return np.asarray(counts / max(_count_distant_rows(counts), 1))

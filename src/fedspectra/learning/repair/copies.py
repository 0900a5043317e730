"""Selects duplicates that have a new id or timestamp, and leaves legitimate repeats."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.signature.grouping import Floats, hash_columns
from fedspectra.learning.repair.changes import Rows
from fedspectra.learning.repair.delays import CLASS_COUNT, DelayScale
from fedspectra.learning.repair.survey import Status, Survey, find_rows

_LAST_COPY_CLASS = CLASS_COUNT - 4
"""A sixteenth of the window."""
_MIN_COPY_PROBABILITY = 0.5
_RATE_MARGIN = 1.25
_CHUNK_SIZE = 1 << 20


def select_copies(survey: Survey, rate: float) -> Rows:
    """Return the unmatched rows that more probably than not are copies.

    With a trusted snapshot, its delays say how many legitimate repeats each class has. Without
    one, the classes are taken from the shortest delay on, until `rate` is reached.
    """
    rows = survey.sample.transfers.row
    is_open = np.isin(survey.statuses[rows], (Status.UNMATCHED, Status.ONE_OFF))
    if not is_open.any():
        return np.empty(0, np.uint32)
    shares = _compute_class_shares(survey.delay_classes[rows[is_open]])
    trusted_sample = survey.trusted_sample
    if trusted_sample is not None and trusted_sample.graph.columns == survey.snapshot.columns:
        scale = DelayScale.from_sample(trusted_sample)
        classes = scale.classify_rows(trusted_sample.transfers, trusted_sample.pair_keys)
        excess = shares - _compute_class_shares(classes)
    else:
        true_share = shares.sum() / (1 + rate)
        excess = _limit_total(shares - _estimate_repeats(shares), _RATE_MARGIN * rate * true_share)
    excess[0] = excess[_LAST_COPY_CLASS + 1 :] = 0
    probabilities = np.clip(excess / np.maximum(shares, 1e-12), 0, 1)
    probabilities[probabilities < _MIN_COPY_PROBABILITY] = 0

    def mark_chunk(start: int, stop: int) -> None:
        statuses = survey.statuses[start:stop]
        indices = np.flatnonzero((statuses == 0) & (survey.delay_classes[start:stop] > 0))
        limits = probabilities[survey.delay_classes[start:stop][indices]]
        statuses[indices[draw_uniform(indices + start) < limits]] = Status.COPY

    if probabilities.any():
        run_in_parallel(mark_chunk, len(survey.statuses), chunk_size=_CHUNK_SIZE)
    return find_rows(survey.statuses, Status.COPY)


def draw_uniform(rows: NDArray[np.integer]) -> Floats:
    """Return a number in [0, 1) for each row, the same in every repair of a snapshot."""
    return np.asarray((hash_columns(rows.astype(np.uint64) + 1) >> 11) / 2.0**53)


def _compute_class_shares(classes: NDArray[np.uint8]) -> Floats:
    """Return each class's rows per row without a short delay, which copies do not change."""
    counts = np.bincount(classes, minlength=CLASS_COUNT)
    return np.asarray(counts / max(counts[0] + counts[_LAST_COPY_CLASS + 1 :].sum(), 1))


def _estimate_repeats(shares: Floats) -> Floats:
    """Extrapolate the first class that is too late for copies: each class is half as wide."""
    halvings = np.maximum(_LAST_COPY_CLASS + 1 - np.arange(CLASS_COUNT), 0)
    repeats = shares[_LAST_COPY_CLASS + 1] / 2.0**halvings
    return np.where((halvings > 0) & (np.arange(CLASS_COUNT) > 0), repeats, shares)


def _limit_total(excess: Floats, total: float) -> Floats:
    return np.asarray(np.diff(np.cumsum(np.maximum(excess, 0)).clip(max=total), prepend=0))

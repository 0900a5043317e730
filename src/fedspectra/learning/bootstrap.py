"""AUPRC and precision among the top alerts of several rankings, with a paired bootstrap."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array

_RESAMPLE_COUNT = 1000


def bootstrap_metrics(
    is_positive: NDArray[np.bool_], rankings: Sequence[NDArray[np.floating]], alert_count: float
) -> Float64Array:
    """Return [sample, ranking, (AUPRC, precision among the top `alert_count`)].

    Each of `rankings` has a score for each account of `is_positive`. Sample 0 is those accounts,
    and the others are Poisson resamples of them, the same for all rankings.
    """
    # Accounts between the same positives in every ranking are interchangeable, so a resample draws
    # one count for each such cell, and not for each of millions of accounts.
    levels = [_compute_levels(scores, scores[is_positive]) for scores in rankings]
    shape = (2, *(each.max() + 1 for each in levels))
    cells, sizes = np.unique(
        np.ravel_multi_index((is_positive, *levels), shape), return_counts=True
    )
    is_positive_cell, *cell_levels = np.unravel_index(cells, shape)
    generator, counts = np.random.default_rng(0), sizes
    metrics: list[list[tuple[float, float]]] = []
    while len(metrics) <= _RESAMPLE_COUNT:
        if (positive_counts := counts * is_positive_cell).any():
            metrics.append(
                [
                    _compute_metrics(
                        np.bincount(each, positive_counts), np.bincount(each, counts), alert_count
                    )
                    for each in cell_levels
                ]
            )
        counts = generator.poisson(sizes)
    return np.array(metrics)


def _compute_levels(
    scores: NDArray[np.floating], thresholds: NDArray[np.floating]
) -> NDArray[np.int64]:
    """Number the distinct `thresholds` and the gaps around them, descending; place each score."""
    thresholds = np.unique(-thresholds)
    return thresholds.searchsorted(-scores, "left") + thresholds.searchsorted(-scores, "right")


def _compute_metrics(
    positive_counts: NDArray[np.number], counts: NDArray[np.number], alert_count: float
) -> tuple[float, float]:
    """Return both metrics from the positive and all accounts at each level."""
    true_counts, total_counts = positive_counts.cumsum(), counts.cumsum()
    auprc = np.average(true_counts / total_counts.clip(min=1), weights=positive_counts)
    true_alert_count = np.interp(alert_count, np.append(0, total_counts), np.append(0, true_counts))
    return float(auprc), float(true_alert_count / min(alert_count, total_counts[-1]))

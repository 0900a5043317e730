"""Quality metrics on held-out labels."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.learning.labels import HELD_OUT_PERCENT
from fedspectra.protocol.model import ValidationMetrics

MIN_LABEL_COUNT = 10
MIN_POSITIVE_COUNT = 2


def compute_average_precision(
    is_positive: NDArray[np.bool_], scores: NDArray[np.float32], weights: NDArray[np.floating]
) -> float:
    """Return the area under the weighted precision-recall curve."""
    precisions = compute_precisions(is_positive, scores, weights)
    return min(float(np.average(precisions, weights=weights[is_positive])), 1.0)


def compute_precisions(
    is_positive: NDArray[np.bool_], scores: NDArray[np.float32], weights: NDArray[np.floating]
) -> NDArray[np.float64]:
    """Return the weighted precision at each positive's score. Tied scores share a threshold."""
    _, thresholds = np.unique(-scores, return_inverse=True)
    positives = np.bincount(thresholds, weights * is_positive).cumsum()
    precisions = positives / np.bincount(thresholds, weights).cumsum()
    return np.asarray(precisions[thresholds[is_positive]], np.float64)


def estimate_average_precision(
    is_positive: NDArray[np.bool_],
    scores: NDArray[np.float32],
    weights: NDArray[np.floating],
    pending_share: float = 0.0,
) -> float:
    """Return the AUPRC of the accounts that a held-out sample with `weights` stands for.

    Among few positives, counting each one toward its own precision would inflate the result, so it
    counts as one account and not as all that it stands for. `pending_share` of the positives are
    taken to be among the negatives too, because their labels have not arrived.
    """
    _, thresholds = np.unique(-scores, return_inverse=True)
    true_counts, false_counts = (
        np.bincount(thresholds, weights * mask).cumsum()[thresholds[is_positive]]
        for mask in (is_positive, ~is_positive)
    )
    true_counts -= (1 - HELD_OUT_PERCENT / 100) * weights[is_positive]
    false_counts = np.maximum(false_counts - pending_share * true_counts, 0)
    precisions = true_counts / (true_counts + false_counts)
    return min(float(np.average(precisions, weights=weights[is_positive])), 1.0)


def compute_metrics(
    labels: NDArray[np.int16],
    probabilities: NDArray[np.float32],
    weights: NDArray[np.floating],
    pending_share: float = 0.0,
) -> ValidationMetrics:
    """Return the AUPRC of class 1 (the mean over classes if there are more than 2) and the loss.

    `probabilities` is [account, class]. See `estimate_average_precision` for the other arguments.
    """
    if len(labels) < MIN_LABEL_COUNT:
        return ValidationMetrics()
    likelihoods = probabilities[np.arange(len(labels)), labels]
    class_count = probabilities.shape[1]
    precisions = [
        estimate_average_precision(labels == label, probabilities[:, label], weights, pending_share)
        for label in ([1] if class_count == 2 else range(class_count))
        if MIN_POSITIVE_COUNT <= np.count_nonzero(labels == label) < len(labels)
    ]
    return ValidationMetrics(
        auprc=float(np.mean(precisions)) if precisions else None,
        loss=float(np.average(-np.log(np.maximum(likelihoods, 1e-12)), weights=weights)),
    )

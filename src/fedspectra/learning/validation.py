"""Quality metrics on held-out labels."""

import numpy as np
from numpy.typing import NDArray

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


def compute_metrics(
    labels: NDArray[np.int16], probabilities: NDArray[np.float32], weights: NDArray[np.floating]
) -> ValidationMetrics:
    """Return the AUPRC of class 1 (the mean over classes if there are more than 2) and the loss."""
    if len(labels) < MIN_LABEL_COUNT:
        return ValidationMetrics()
    likelihoods = probabilities[np.arange(len(labels)), labels]
    class_count = probabilities.shape[1]
    precisions = [
        compute_average_precision(labels == label, probabilities[:, label], weights)
        for label in ([1] if class_count == 2 else range(class_count))
        if MIN_POSITIVE_COUNT <= np.count_nonzero(labels == label) < len(labels)
    ]
    return ValidationMetrics(
        auprc=float(np.mean(precisions)) if precisions else None,
        loss=float(np.average(-np.log(np.maximum(likelihoods, 1e-12)), weights=weights)),
    )

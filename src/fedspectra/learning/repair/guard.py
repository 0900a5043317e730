"""Tests a change on the bank's own labels."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.learning.inference import predict_accounts
from fedspectra.learning.labels import (
    draw_balanced_sample,
    group_labelled_accounts,
    resolve_labels,
)
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

MIN_CLASS_SIZE = 8
_TARGET_CLASS_SIZE = 300
_SAMPLE_SIZE = 16384

Precisions = NDArray[np.float64]


class Guard:
    """Compares graph versions by the precision at each fraud account, whose mean is the AUPRC.

    It uses the held-out labels. A class with too few of them is filled up with training labels;
    an account's score never depends on its own label.
    """

    def __init__(self, snapshot: Graph, parameters: Tensors, model: ModelSpec) -> None:
        self._parameters, self._model = parameters, model
        labels = resolve_labels(snapshot, model.class_count)
        training_rows, class_rows = group_labelled_accounts(snapshot, labels, model.class_count)
        if min(map(len, class_rows)) < _TARGET_CLASS_SIZE:
            class_rows = list(map(np.concatenate, zip(class_rows, training_rows, strict=True)))
        sample = draw_balanced_sample(class_rows, _SAMPLE_SIZE, np.random.default_rng(0))
        self._rows, self._labels = sample.rows, labels[sample.rows]
        self._weights = 1 / sample.inclusion_rates[self._labels].astype(np.float64)
        sizes = np.array([len(rows) for rows in class_rows])
        self.has_enough_labels = np.count_nonzero(sizes >= MIN_CLASS_SIZE) >= 2

    def measure_precisions(self, graph: Graph) -> Precisions:
        """Return the precision at the score of each labelled account of a positive class."""
        probabilities = predict_accounts(graph, self._parameters, self._model, self._rows)
        precisions = []
        for label in range(1 if self._model.class_count == 2 else 0, self._model.class_count):
            is_positive = self._labels == label
            _, thresholds = np.unique(-probabilities[:, label], return_inverse=True)
            positives = np.bincount(thresholds, self._weights * is_positive).cumsum()
            totals = np.bincount(thresholds, self._weights).cumsum()
            precisions.append((positives / totals)[thresholds[is_positive]])
        return np.concatenate(precisions)


def compute_evidence(before: Precisions, after: Precisions) -> float:
    """Return the mean gain in precision over its standard error."""
    gains = after - before
    return float(gains.mean() / max(gains.std(ddof=1) / np.sqrt(len(gains)), 1e-9))

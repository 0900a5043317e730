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
from fedspectra.learning.repair.history import History
from fedspectra.learning.validation import compute_precisions
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

MIN_CLASS_SIZE = 8
_TARGET_CLASS_SIZE = 300
_SAMPLE_SIZE = 16384
_SUSPECT_COUNT = 2048
_MIN_UNLABELLED_SHARE = 0.05

Precisions = NDArray[np.float64]


class Guard:
    """Compares graph versions by the precision at each fraud account, whose mean is the AUPRC.

    It uses the held-out labels. If a class has too few of them, it uses the training labels too;
    an account's score never depends on its own label.
    """

    def __init__(self, snapshot: Graph, parameters: Tensors, model: ModelSpec) -> None:
        self._snapshot, self._parameters, self._model = snapshot, parameters, model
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
        labels = [1] if self._model.class_count == 2 else range(self._model.class_count)
        return np.concatenate(
            [
                compute_precisions(self._labels == label, probabilities[:, label], self._weights)
                for label in labels
            ]
        )

    def measure_persistence(self, history: History) -> float:
        """Return the score of unlabelled suspects on their old rows, over that of labelled ones.

        Labels arrive late, so labelled fraud is old and gains from old rows. The result is near 1
        if that holds for the undetected fraud too, and near 0 if that fraud is new.
        """
        labels = self._snapshot.labels
        is_unlabelled = labels < 0
        rows = np.flatnonzero(
            is_unlabelled if is_unlabelled.mean() > _MIN_UNLABELLED_SHARE else labels <= 0
        )
        rows = np.random.default_rng(0).choice(rows, min(len(rows), _SAMPLE_SIZE), replace=False)
        unlabelled_score = self._average_earlier_scores(history, rows, np.ones(len(rows)))
        labelled_score = self._average_earlier_scores(history, self._rows, self._weights)
        return unlabelled_score / max(labelled_score, 1e-9)

    def _average_earlier_scores(
        self, history: History, rows: NDArray[np.int64], weights: NDArray[np.float64]
    ) -> float:
        """Return the mean score that the present suspects among `rows` have on their old rows."""
        snapshot, earlier = self._snapshot, history.graph
        probabilities = predict_accounts(snapshot, self._parameters, self._model, rows)
        classes = 1 + probabilities[:, 1:].argmax(axis=1)
        weights = weights * probabilities[:, 1:].max(axis=1) ** 2
        suspects = np.argsort(-weights)[:_SUSPECT_COUNT]
        total_weight = max(weights[suspects].sum(), 1e-30)
        nodes = history.trusted_nodes[snapshot.account_nodes[rows[suspects]]]
        earlier_rows = np.where(nodes >= 0, earlier.account_rows[nodes], -1)
        suspects, earlier_rows = suspects[earlier_rows >= 0], earlier_rows[earlier_rows >= 0]
        earlier = history.hide_shared_rows(earlier.account_nodes[earlier_rows])
        scores = predict_accounts(earlier, self._parameters, self._model, earlier_rows)
        return float(
            weights[suspects] @ scores[np.arange(len(scores)), classes[suspects]] / total_weight
        )


def compute_z_score(before: Precisions, after: Precisions) -> float:
    """Return the mean gain in precision over its standard error."""
    gains = after - before
    return float(gains.mean() / max(gains.std(ddof=1) / np.sqrt(len(gains)), 1e-9))

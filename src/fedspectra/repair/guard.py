"""Tests each change to a full export on the bank's own labels, and keeps those that pass."""

import logging

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.learning import predict_accounts
from fedspectra.learning.labels import draw_balanced_sample, group_labelled_accounts, resolve_labels
from fedspectra.learning.validation import compute_precisions
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.repair.changes import Action, Change, apply_changes
from fedspectra.repair.rows import Reason

logger = logging.getLogger(__name__)

REQUIRED_Z_SCORES: dict[Reason, float] = {
    "restored": -1.0,
    "copy": -1.0,
    "backdated": 0.0,
    "phantom": 0.0,
    "imputed": 0.0,
}
"""The z-score that a change needs. It is lower where the rows themselves are stronger evidence."""
_LOSSLESS_REASONS = ("repeated_id", "restored")
_MIN_CHANGED_SHARE = 0.002
_MIN_CLASS_SIZE = 8
_TARGET_CLASS_SIZE = 300
SAMPLE_SIZE = 16384


class Guard:
    """Compares graph versions by the precision at each fraud account, whose mean is the AUPRC.

    It uses the held-out labels. If a class has too few of them, it uses the training labels too;
    an account's score never depends on its own label. Added rows come from `earlier`.
    """

    def __init__(
        self, snapshot: Graph, earlier: Graph | None, parameters: Tensors, model: ModelSpec
    ) -> None:
        self._snapshot, self._earlier = snapshot, earlier
        self._parameters, self._model = parameters, model
        labels = resolve_labels(snapshot, model.class_count)
        training_rows, class_rows = group_labelled_accounts(snapshot, labels, model.class_count)
        if min(map(len, class_rows)) < _TARGET_CLASS_SIZE:
            class_rows = list(map(np.concatenate, zip(class_rows, training_rows, strict=True)))
        sample = draw_balanced_sample(class_rows, SAMPLE_SIZE, np.random.default_rng(0))
        self.account_rows, self._labels = sample.rows, labels[sample.rows]
        self.weights = 1 / sample.inclusion_rates[self._labels].astype(np.float64)
        self.has_enough_labels = sum(len(rows) >= _MIN_CLASS_SIZE for rows in class_rows) >= 2
        self.changes: list[Change] = []
        """The changes that have been applied so far."""
        self._graph: Graph | None = snapshot
        self._precisions: NDArray[np.float64] | None = None

    def is_significant(self, row_count: float) -> bool:
        """Return whether a change of `row_count` rows is large enough to be tested."""
        return row_count > _MIN_CHANGED_SHARE * self._snapshot.row_count

    def count_rows(self, action: Action) -> int:
        """Return the number of rows that the applied changes have hidden, or added."""
        return sum(len(change.rows) for change in self.changes if change.action == action)

    def try_change(self, change: Change) -> None:
        """Apply `change` if it passes the test or, where there can be no test, is lossless."""
        is_applied = change.reason in _LOSSLESS_REASONS
        is_significant = self.is_significant(len(change.rows))
        if len(change.rows) == 0 or not (is_applied or is_significant):
            return
        graph, precisions, outcome = None, None, "not tested"
        if is_significant and self.has_enough_labels and change.reason in REQUIRED_Z_SCORES:
            if self._precisions is None:
                self._precisions = self._measure_precisions(self.build_graph())
            self._graph = None  # A version can take gigabytes, so only one exists at a time.
            graph = apply_changes(self._snapshot, [*self.changes, change], self._earlier)
            precisions = self._measure_precisions(graph)
            z_score = compute_z_score(precisions - self._precisions)
            is_applied = z_score >= REQUIRED_Z_SCORES[change.reason]
            outcome = f"guard z-score {z_score:+.1f}"
        logger.info(
            "Repair of snapshot %d: %d %s rows are %s%s (%s)",
            self._snapshot.snapshot,
            len(change.rows),
            change.reason,
            "" if is_applied else "not ",
            change.action,
            outcome,
        )
        if is_applied:
            self.changes.append(change)
            self._graph, self._precisions = graph, precisions

    def build_graph(self) -> Graph:
        """Return the snapshot with the applied changes."""
        self._graph = self._graph or apply_changes(self._snapshot, self.changes, self._earlier)
        return self._graph

    def predict_accounts(self, graph: Graph, rows: NDArray[np.int64]) -> NDArray[np.float32]:
        """Return the global model's [row, class] probabilities for the account `rows`."""
        return predict_accounts(graph, self._parameters, self._model, rows)

    def _measure_precisions(self, graph: Graph) -> NDArray[np.float64]:
        """Return the precision at the score of each labelled account of a positive class."""
        probabilities = self.predict_accounts(graph, self.account_rows)
        labels = [1] if self._model.class_count == 2 else range(self._model.class_count)
        return np.concatenate(
            [
                compute_precisions(self._labels == label, probabilities[:, label], self.weights)
                for label in labels
            ]
        )


def compute_z_score(gains: NDArray[np.float64]) -> float:
    """Return the mean of `gains` over its standard error."""
    return float(gains.mean() / max(gains.std(ddof=1) / np.sqrt(len(gains)), 1e-9))

"""Tests whether rows from an earlier period say anything about the fraud that is still undetected.

Labels arrive late, so labelled fraud is old and always gains from old rows. The guard alone would
therefore approve them even where they harm exactly the accounts that matter.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.transfers import Overlay
from fedspectra.repair.guard import SAMPLE_SIZE, Guard
from fedspectra.repair.history import UNMATCHED, History

MIN_PERSISTENCE = 0.5
"""Measured: about 1 for fraud that continues, and about 0.2 for fraud that is new."""
_SUSPECT_COUNT = 2048
_MIN_UNLABELLED_SHARE = 0.05


def is_fraud_persistent(history: History, guard: Guard) -> bool:
    """Return whether unlabelled suspects score about as high on their old rows as labelled ones."""
    labels = history.snapshot.labels
    rows = np.flatnonzero(
        labels < 0 if np.mean(labels < 0) > _MIN_UNLABELLED_SHARE else labels <= 0
    )
    rows = np.random.default_rng(0).choice(rows, min(len(rows), SAMPLE_SIZE), replace=False)
    unlabelled_score = _average_earlier_scores(history, guard, rows, np.ones(len(rows)))
    labelled_score = _average_earlier_scores(history, guard, guard.account_rows, guard.weights)
    return unlabelled_score > MIN_PERSISTENCE * max(labelled_score, 1e-9)


def _average_earlier_scores(
    history: History, guard: Guard, rows: NDArray[np.int64], weights: NDArray[np.float64]
) -> float:
    """Return the mean score that the present suspects among `rows` have on the imputable rows."""
    snapshot, earlier = history.snapshot, history.graph
    probabilities = guard.predict_accounts(snapshot, rows)
    classes = 1 + probabilities[:, 1:].argmax(axis=1)
    weights = weights * probabilities[:, 1:].max(axis=1) ** 2
    suspects = np.argsort(-weights)[:_SUSPECT_COUNT]
    total_weight = max(weights[suspects].sum(), 1e-30)
    nodes = earlier.find_nodes(snapshot.node_keys[snapshot.account_nodes[rows[suspects]]])
    earlier_rows = np.where(nodes >= 0, earlier.account_rows[nodes], -1)
    suspects, earlier_rows = suspects[earlier_rows >= 0], earlier_rows[earlier_rows >= 0]
    endpoints = earlier.account_nodes[earlier_rows]
    transfers = np.concatenate(
        [earlier.gather_rows(endpoints, direction)[1] for direction in ("outgoing", "incoming")]
    )
    transfers = transfers[transfers < earlier.snapshot_row_count]
    earlier = earlier.with_overlay(Overlay(transfers[history.statuses[transfers] != UNMATCHED]))
    scores = guard.predict_accounts(earlier, earlier_rows)
    return float(
        weights[suspects] @ scores[np.arange(len(scores)), classes[suspects]] / total_weight
    )

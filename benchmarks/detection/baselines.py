"""Four outlier scores to compare with. Each has one row per snapshot and one column per bank."""

from functools import cache

import numpy as np

from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.protocol.model import ModelSpec, TrainingSpec

BASELINES = ("fedsdr", "row_count", "update_norm", "krum")
KRUM_NEIGHBOR_SHARE = 0.95


def compute_update(graph):
    """Return the flattened update of one round of local training from the initial model."""
    model, parameters = _create_model(graph.feature_names)
    delta = train_update(graph, parameters, model, TrainingSpec(), 0).delta
    return np.concatenate([delta[name].ravel() for name in sorted(delta)]).astype(np.float16)


def score_baselines(histories):
    """Return the scores by name. Without updates, the last two are absent."""
    snapshots = list(zip(*histories, strict=True))

    def collect(read):
        return np.array([[read(report) for report in reports] for reports in snapshots])

    accounts = collect(lambda report: report.account_count)
    laplacian = collect(lambda report: report.scores["degree_laplacian"])
    distance = np.abs(laplacian - np.average(laplacian, 1, accounts, keepdims=True))
    rows = np.log((collect(lambda report: report.transfer_count) + 1) / accounts)
    scores = {
        "fedsdr": distance / distance.max(axis=1, keepdims=True),
        # Rows per account against the other banks, then their change against the others' change.
        "row_count": _standardize(np.diff(rows, axis=0, prepend=0)),
    }
    if snapshots[0][0].update is not None:
        updates = collect(lambda report: report.update).astype(np.float32)
        scores["update_norm"] = _standardize(np.linalg.norm(updates, axis=2))
        scores["krum"] = np.array([_score_krum(each) for each in updates])
    return scores


def _standardize(values):
    deviations = np.abs(values - np.median(values, axis=1, keepdims=True))
    return deviations / (np.median(deviations, axis=1, keepdims=True) + 1e-9)


def _score_krum(updates):
    squares = np.square(updates).sum(axis=1)
    distances = np.sort(squares[:, None] + squares - 2 * updates @ updates.T)
    totals = distances[:, : int(KRUM_NEIGHBOR_SHARE * len(updates)) - 1].sum(axis=1)
    return totals / np.median(totals)


@cache
def _create_model(feature_names):
    model = ModelSpec(feature_names=feature_names)
    return model, create_initial_parameters(model, 0)

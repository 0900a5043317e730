"""AUPRC of one method on one case, over the accounts whose labels the banks lack."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from sklearn.metrics import average_precision_score

from benchmarks.quality.consortia import Bank, Case, load_banks
from benchmarks.quality.federation import Federation, predict_fraud
from benchmarks.quality.trees import predict_with_trees
from fedspectra.learning import predict_scores
from fedspectra.protocol.manifest import summarize_validation
from fedspectra.protocol.model import ModelSpec
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT

TREE_METHODS = {
    "features_only": "features",
    "trees": "aggregates",
    "trees_with_labels": "aggregates_and_labels",
}
CLEAN_METHODS = ("fidelity", *TREE_METHODS)
FAULT_METHODS = ("fidelity", "oracle", "fedavg", "fedsdr")
_FIRST_SNAPSHOT_ROUND_COUNT = 2

Scores = list[np.ndarray]


def measure_fraud_method(
    case: Case, method: str, seed: int, data_directory: Path | None
) -> dict[str, float]:
    """Return the pooled AUPRC of the healthy banks, their mean AUPRC, and the corrupted bank's."""
    banks = load_banks(case, seed, data_directory)
    model = ModelSpec(feature_names=banks[0].graphs[0].feature_names)
    if method in TREE_METHODS:
        graphs = [bank.graphs[-1] for bank in banks]
        return _evaluate_scores(banks, predict_with_trees(graphs, TREE_METHODS[method], seed))

    members = [bank for bank in banks if method != "oracle" or not bank.is_corrupted]
    federation = Federation(model, "fedavg" if method == "oracle" else method, seed)
    federation.ingest_snapshots([bank.graphs[0] for bank in members])
    federation.run_rounds(_FIRST_SNAPSHOT_ROUND_COUNT)
    federation.ingest_snapshots([bank.graphs[1] for bank in members])
    federation.run_rounds(CONVERGENCE_ROUND_COUNT - _FIRST_SNAPSHOT_ROUND_COUNT)
    graphs, parameters = [bank.graphs[-1] for bank in banks], federation.averaged_parameters
    figures = _evaluate_scores(banks, [predict_fraud(graph, parameters, model) for graph in graphs])
    shared_scores = [predict_scores(graph, parameters, model)[:, 1] for graph in graphs]
    for name, value in _evaluate_scores(banks, shared_scores).items():
        figures[f"unadapted_{name}"] = value
    if not case.fault:
        figures["validation"] = summarize_validation(federation.contributors).auprc or np.nan
    if case.fault:
        contributors = zip(members, federation.contributors, strict=True)
        figures["corrupted_weight"] = sum(
            contributor.weight for bank, contributor in contributors if bank.is_corrupted
        )
    return figures


def _evaluate_scores(banks: Sequence[Bank], scores: Scores) -> dict[str, float]:
    groups: dict[str, list[np.ndarray]] = {}
    for bank, bank_scores in zip(banks, scores, strict=True):
        pairs = np.stack([bank.true_labels, bank_scores])[:, bank.graphs[-1].labels < 0]
        groups.setdefault("corrupted" if bank.is_corrupted else "healthy", []).append(pairs)
    figures = {name: average_precision_score(*np.hstack(group)) for name, group in groups.items()}
    figures["healthy_per_bank"] = np.mean(
        [average_precision_score(*pairs) for pairs in groups["healthy"] if pairs[0].any()]
    )
    return figures

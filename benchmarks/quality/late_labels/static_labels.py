"""Undated labels on one window: closed fraud accounts, and a long run."""

import numpy as np
import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.quality.late_labels.consortium import Consortium
from fedspectra.graph.build import build_graph
from fedspectra.simulation.dataset import Bank
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT

_CLOSED_PER_ACTIVE = 6


def generate_static_banks(seed: int) -> list[Bank]:
    """Return six healthy banks of `generate`, with one snapshot each."""
    settings = GenerationSettings(
        bank_count=6,
        min_account_count=2000,
        size_ratio=4,
        snapshot_count=1,
        faults=FaultSettings(corrupted_share=0),
        seed=seed,
    )
    return list(generate_consortium(settings))


def export_tables(bank: Bank, has_closed_accounts: bool) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the bank's tables with 5% dormant accounts, and optionally closed fraud accounts."""
    accounts = bank.snapshots[0].accounts
    closed = [accounts.filter(label=1)] * _CLOSED_PER_ACTIVE * has_closed_accounts
    added = pl.concat([accounts.filter(label=0).head(len(accounts) // 20), *closed])
    added = added.with_columns(account_id=-1 - pl.int_range(pl.len()))
    return pl.concat([accounts, added]), bank.snapshots[0].transfers


def select_withheld(banks: list[Bank], ids: pl.Series, scores: np.ndarray) -> np.ndarray:
    """Return [true label or score, account] for the accounts whose labels `banks` lack."""
    truth = pl.concat(bank.labels for bank in banks).filter("withheld")
    table = truth.join(pl.DataFrame({"account_id": ids, "score": scores}), "account_id")
    return table.sort("account_id").select("label", "score").to_numpy().T


def measure_closed_accounts(seed: int) -> dict[str, float]:
    """Return the AUPRC with the closed accounts, and its ratio to that without them."""
    banks, figures = generate_static_banks(seed), []
    for has_closed_accounts in (False, True):
        consortium = _train_banks(banks, has_closed_accounts, CONVERGENCE_ROUND_COUNT, seed)
        figures.append(average_precision_score(*_score_withheld(banks, consortium)))
    validation = consortium.get_validation_auprc()
    return {"auprc": figures[1], "ratio": figures[1] / figures[0], "validation": validation}


def measure_long_run(seed: int) -> dict[str, float]:
    """Return the calibration after 1,000 rounds, and the mean change of the top 1% per version."""
    banks, alerts = generate_static_banks(seed), []
    consortium = _train_banks(banks, False, 990, seed)
    for _ in range(10):
        consortium.run_rounds(1)
        labels, scores = _score_withheld(banks, consortium)
        alerts.append(scores > np.quantile(scores, 0.99))
    return {
        "auprc": average_precision_score(labels, scores),
        "predicted_over_actual": float(scores.sum() / labels.sum()),
        "alert_change": float(np.diff(alerts, axis=0).sum() / 2 / np.sum(alerts[1:])),
    }


def _train_banks(
    banks: list[Bank], has_closed_accounts: bool, round_count: int, seed: int
) -> Consortium:
    graphs = [build_graph(*export_tables(bank, has_closed_accounts)) for bank in banks]
    consortium = Consortium(graphs, seed)
    consortium.run_rounds(round_count)
    return consortium


def _score_withheld(banks: list[Bank], consortium: Consortium) -> np.ndarray:
    ids = pl.concat(graph.read_account_ids() for graph in consortium.graphs)
    return select_withheld(banks, ids, consortium.predict_fraud())

"""A healthy bank that is flagged without a clean history fits a correction for no fault."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.learning import predict_accounts
from fedspectra.learning.distillation import (
    ResidualFault,
    distill_parameters,
    is_confirmed_by_labels,
)
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.learning.validation import compute_average_precision
from tests.support.learning.small_banks import MODEL, create_frames, create_graph, train_federated

LABELLED_COUNT, ACCOUNT_COUNT = 300, 3000
MAX_LOSS = 0.002


@pytest.mark.xfail(
    reason="a bank's labels can confirm a correction that harms its other accounts",
    raises=AssertionError,
    strict=True,
)
def test_confirmed_correction_keeps_the_auprc_of_healthy_banks(monkeypatch):
    monkeypatch.setattr("fedspectra.learning.distillation._DRAW_COUNT", 3)
    shared = train_federated([create_graph(100), create_graph(101)])
    nodes, fault = (
        np.arange(LABELLED_COUNT, ACCOUNT_COUNT),
        ResidualFault(FaultRates(0, 0, 0.8), None),
    )
    for seed in range(20):
        accounts, rows = create_frames(seed, ACCOUNT_COUNT)
        label = pl.when(pl.col("account_id") < LABELLED_COUNT).then("label")
        graph = build_graph(accounts.with_columns(label=label), rows)
        corrected = distill_parameters(graph, shared, MODEL, fault)
        if is_confirmed_by_labels(graph, shared, corrected, MODEL, None):
            is_fraud = accounts["label"].to_numpy()[nodes] > 0
            before, after = (
                compute_average_precision(
                    is_fraud, predict_accounts(graph, each, MODEL, nodes)[:, 1], np.ones(len(nodes))
                )
                for each in (shared, corrected)
            )
            assert after > before - MAX_LOSS, f"seed {seed}"

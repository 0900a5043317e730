import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.learning import predict_accounts
from fedspectra.learning.distillation import ResidualFault, distill_parameters
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.simulation.injection import Fault, inject_fault
from tests.learning.small_banks import MODEL, create_frames, train_federated


@pytest.mark.parametrize("start_time", [1.706e9, None], ids=["clean_history", "no_clean_history"])
def test_scores_under_phantoms_approach_those_without_them(start_time, monkeypatch):
    monkeypatch.setattr("fedspectra.learning.distillation._DRAW_COUNT", 3)
    accounts, rows = create_frames(0)
    is_faulty, clean = pl.col("timestamp") > (start_time or 0), build_graph(accounts, rows)
    faulty_rows = inject_fault(
        rows.filter(is_faulty), accounts["account_id"], Fault("uniform_phantom", 0.8), seed=0
    )
    faulty = build_graph(accounts, pl.concat([rows.remove(is_faulty), faulty_rows]))
    shared, fault = train_federated([clean]), ResidualFault(FaultRates(0, 0, 0.8), start_time)

    distilled = distill_parameters(faulty, shared, MODEL, fault)

    expected, before, after = (
        predict_accounts(graph, parameters, MODEL, np.arange(accounts.height))[:, 1]
        for graph, parameters in ((clean, shared), (faulty, shared), (faulty, distilled))
    )
    assert np.mean((after - expected) ** 2) < 0.9 * np.mean((before - expected) ** 2)

"""`build_graph` takes no labels table, so the API reads it from the bank's state."""

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra import api
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.scorer import AccountScorer


@pytest.mark.parametrize("is_joined", [False, True])
@pytest.mark.parametrize("is_dated", [False, True])
def test_api_agrees_with_predict_beside_a_labels_table(tmp_path, files, is_dated, is_joined):
    transfers = pl.read_parquet(files.source.transfers / "0.parquet")
    labels = files.accounts.select("account_id", "label")
    if is_dated:
        labels = labels.with_columns(labelled_at=transfers["timestamp"].max())
    files.source = replace(files.source, labels=tmp_path / "labels.parquet")
    labels.write_parquet(files.source.labels)
    files.accounts.drop("label").write_parquet(files.source.accounts)
    files.ingest_into(graphs := ScoredGraphs(state := tmp_path / "state"))
    current, version = graphs.current, files.create_version(1)
    expected = AccountScorer(current.graph, version, current.derived.examples).score_rows()

    accounts = files.accounts if is_joined else files.accounts.drop("label")
    graph = api.build_graph(accounts.reverse(), transfers.reverse())
    actual = api.score_accounts(graph, version, state).reverse()
    explanation = api.explain_account(graph, version, expected["account_id"][0], state)

    assert actual["account_id"].equals(expected["account_id"])
    np.testing.assert_allclose(actual["score"], expected["score"], rtol=1e-4)
    assert explanation.score == pytest.approx(expected["score"][0], rel=1e-3)

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.learning.window import estimate_window


@pytest.mark.parametrize("outlier", [np.nan, 0, 4e9])
@pytest.mark.parametrize("outlier_index", [0, 255, 256, 30_000, -1])
@pytest.mark.parametrize("latest_index", [1, 257, 20_001, -2])
def test_exact_end_is_the_latest_time_without_outliers(outlier, outlier_index, latest_index):
    times = np.random.default_rng(0).uniform(1.7e9, 1.71e9, 50_000)
    times[[latest_index, outlier_index]] = 1.71e9, outlier
    transfers = pl.DataFrame({"src": 0, "dst": 1, "timestamp": times}, nan_to_null=True)
    accounts = pl.DataFrame({"account_id": [0, 1]})
    graph = build_graph(accounts, transfers[:40_000])
    graph = build_graph(accounts, transfers[40_000:], graph, append=True)
    assert estimate_window(graph, has_exact_end=True).end == 1.71e9

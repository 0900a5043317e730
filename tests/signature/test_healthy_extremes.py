"""Healthy tables with unusual distributions leave no trace of a fault."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.signature.degrees import measure_caps

ACCOUNT_COUNT = 2000


def draw_transfers(rng, row_count):
    return pl.DataFrame(rng.integers(ACCOUNT_COUNT, size=(row_count, 2)), ["src", "dst"])


@pytest.mark.parametrize("row_count", [6000, 15_000, 60_000])
def test_uniform_degrees_are_not_flat_hubs(row_count):
    rng, accounts = np.random.default_rng(0), pl.DataFrame({"account_id": range(ACCOUNT_COUNT)})
    graphs = [build_graph(accounts, draw_transfers(rng, row_count)) for _ in range(30)]
    assert [measure_caps(graph)["flat_hubs"] for graph in graphs] == [0] * 30


def test_largest_of_many_equal_rates_are_not_flat_hubs_by_chance():
    rng, accounts = np.random.default_rng(0), pl.DataFrame({"account_id": range(300)})
    draws = (rng.integers(300, size=(40_000, 2)) for _ in range(40))
    graphs = (build_graph(accounts, pl.DataFrame(each, ["src", "dst"])) for each in draws)
    assert {measure_caps(graph)["flat_hubs"] for graph in graphs} == {0}


@pytest.mark.parametrize("sentinel", [3e38, -1e20, 999_999_999])
def test_sentinel_in_a_feature_leaves_the_labels_separable(sentinel):
    rng, ids = np.random.default_rng(0), np.arange(ACCOUNT_COUNT)
    labels, transfers = (ids % 10 == 0).astype(int), draw_transfers(rng, 6000)
    balances = rng.normal(100 + 20 * labels, 10)

    def measure_separation(value):
        columns = {"account_id": ids, "label": labels}
        accounts = pl.DataFrame(columns | {"balance": np.where(ids % 37 == 0, value, balances)})
        return compute_signature(build_graph(accounts, transfers))["label_separation"]

    assert measure_separation(sentinel) > measure_separation(np.nan) - 0.15 > 0.5

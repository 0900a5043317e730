import numpy as np
import polars as pl
import pytest
import scipy.sparse
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.sparse.csgraph import laplacian

from fedspectra.graph.build import build_graph
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT, validate_signature
from fedspectra.signature import compute_signature, degrees

GRAPH_SIZE = 12


def build_from_edges(edges, account_count=8):
    transfers = pl.DataFrame(edges, {"src": pl.Int64, "dst": pl.Int64}, orient="row")
    return build_graph(pl.DataFrame({"account_id": range(account_count)}), transfers)


def compute_with_scipy(edges):
    src, dst = np.array(edges, np.int64).reshape(-1, 2).T
    directed = scipy.sparse.coo_array((np.ones(len(src)), (src, dst)), (GRAPH_SIZE, GRAPH_SIZE))
    adjacency = (directed + directed.T).tocsr()
    degree = adjacency.sum(axis=1)
    return degree @ laplacian(adjacency) @ degree / (degree @ degree) if edges else 0.0


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(*[st.integers(0, GRAPH_SIZE - 1)] * 2), max_size=60))
def test_degree_laplacian_agrees_with_scipy(edges):
    scores = compute_signature(build_from_edges(edges))
    validate_signature(scores)
    expected = compute_with_scipy(edges)
    assert degrees.compute_degree_laplacian(build_from_edges(edges)) == pytest.approx(expected)
    assert scores["degree_laplacian"] == pytest.approx(expected, rel=0.005)


@pytest.mark.parametrize(
    "edges",
    [[], [(0, 0)], [(0, 0)] * 30, [(0, 1)] * 30 + [(1, 2)], [(10, 11)] * 25 + [(11, 9)]],
    ids=["empty", "self-transfer", "only self-transfers", "multi-edge", "only external"],
)
def test_degenerate_graph_has_valid_signature(edges):
    scores = compute_signature(build_from_edges(edges))
    validate_signature(scores)
    expected = compute_with_scipy(edges)
    assert degrees.compute_degree_laplacian(build_from_edges(edges)) == pytest.approx(expected)
    assert scores["degree_laplacian"] == pytest.approx(expected, rel=0.005)


def test_estimate_for_large_graph_is_close_to_exact_value(monkeypatch):
    edges = np.random.default_rng(0).zipf(1.5, (50_000, 2)) % 5000
    graph = build_from_edges(edges, 5000)
    exact = degrees.compute_degree_laplacian(graph, includes_hubs=True)
    monkeypatch.setattr(degrees, "EXACT_ROW_COUNT", 0)
    monkeypatch.setattr(degrees, "SPACED_ROW_COUNT", 20_000)
    estimate = degrees.compute_degree_laplacian(graph, includes_hubs=True)
    assert estimate == pytest.approx(exact, rel=0.03)


@pytest.mark.parametrize("exact_row_count", [0, 10**6])
def test_hubs_of_all_chunks_are_omitted(monkeypatch, exact_row_count):
    edges = np.random.default_rng(0).zipf(1.5, (5000, 2)) * 7919 % 1000
    degree = np.bincount(edges.ravel()).astype(float)
    degree[degree > np.sort(degree)[-MIN_ACCOUNT_COUNT]] = 0
    sent, received = degree[edges].T
    expected = np.square(sent - received)[sent * received > 0].sum() / (degree @ degree)
    monkeypatch.setattr(degrees, "EXACT_ROW_COUNT", exact_row_count)
    monkeypatch.setattr(degrees, "SPACED_ROW_COUNT", len(edges))
    monkeypatch.setattr(degrees, "_CHUNK_SIZE", 90)

    assert degrees.compute_degree_laplacian(build_from_edges(edges, 1000)) == pytest.approx(
        expected
    )

from collections import Counter

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.build import build_graph
from fedspectra.learning.inputs.sampling import FANOUT, TransferSampler
from fedspectra.learning.inputs.transfer_statistics import compare_transfers
from tests.learning.small_banks import create_graph

ENDPOINTS = st.integers(0, 7)


def build_from_rows(rows, account_count):
    schema = {"src": pl.Int64, "dst": pl.Int64, "timestamp": pl.Float64, "amount": pl.Float32}
    accounts = pl.DataFrame({"account_id": np.arange(account_count)})
    return build_graph(accounts, pl.DataFrame(rows, schema, orient="row"))


def sample_accounts(graph, phantom_rate=0):
    batch = TransferSampler(graph, seed=0).read_batch(graph.account_nodes, phantom_rate)
    return batch.create_sample(0, graph.account_count)


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(ENDPOINTS, ENDPOINTS, st.integers(0, 9), st.just(1)), max_size=FANOUT))
def test_edges_are_the_distinct_partners_with_their_counts_and_reciprocity(rows):
    graph = build_from_rows(rows, account_count=8)
    sample = sample_accounts(graph)
    pairs = Counter((src, dst) for src, dst, _, _ in rows)
    for segment in range(16):
        account, direction = divmod(segment, 2)
        expected = sorted(
            (pair[1 - direction], count, pair[::-1] in pairs)
            for pair, count in pairs.items()
            if pair[direction] == account
        )
        edges = slice(*sample.edge_offsets[segment : segment + 2])
        partners = graph.account_rows[sample.partners[edges]]
        actual = zip(
            partners, sample.repeat_counts[edges], sample.is_reciprocal[edges], strict=True
        )
        assert sorted(actual) == expected
        times = sample.times[slice(*sample.transfer_offsets[segment : segment + 2])]
        assert (np.diff(times) >= 0).all()


def test_hub_contributes_only_the_fanout():
    graph = build_from_rows([(payer, 0, 0, 1) for payer in range(1, 5000)], account_count=1)
    sample = sample_accounts(graph)
    assert sample.transfer_offsets.tolist() == [0, 0, FANOUT]


def test_phantoms_add_the_given_rate_of_transfers():
    graph = create_graph(0)
    real, noisy = (sample_accounts(graph, rate) for rate in (0, 0.3))
    assert len(noisy.times) / len(real.times) == pytest.approx(1.3, abs=0.03)
    assert (np.diff(noisy.transfer_offsets) >= np.diff(real.transfer_offsets)).all()


def test_forwarded_payment_is_closer_to_its_counterpart_than_an_unrelated_one():
    graph = build_from_rows([(1, 0, 10, 500), (0, 2, 11, 495), (0, 3, 900, 20)], account_count=1)
    sample = sample_accounts(graph)
    forwarded, unrelated, received = compare_transfers(sample)[:, 1:]
    assert (forwarded > unrelated + 1).all()
    np.testing.assert_array_equal(received, forwarded)


def test_sample_of_a_node_is_independent_of_its_batch():
    graph = create_graph(0)
    sampler, nodes = TransferSampler(graph, seed=0), graph.account_nodes
    expected = sampler.read_batch(nodes[7:20], phantom_rate=0).create_sample(0, 13)
    actual = sampler.read_batch(nodes, phantom_rate=0).create_sample(7, 20)
    np.testing.assert_equal(actual, expected)

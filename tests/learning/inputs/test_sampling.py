import numpy as np
import polars as pl
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import (
    TransferSampler,
    estimate_transfer_scale,
    merge_partners,
)
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.transfer_codes import AMOUNT_BIT_COUNT
from tests.support.learning.small_banks import MODEL, create_frames, create_graph

ENDPOINTS = st.integers(0, 7)


def build_from_rows(rows, account_count):
    schema = {"src": pl.Int64, "dst": pl.Int64, "timestamp": pl.Float64, "amount": pl.Float32}
    accounts = pl.DataFrame({"account_id": np.arange(account_count)})
    return build_graph(accounts, pl.DataFrame(rows, schema, orient="row"))


def sample_accounts(graph):
    return TransferSampler(graph, estimate_transfer_scale(graph)).sample_transfers(
        graph.account_nodes
    )


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(ENDPOINTS, ENDPOINTS, st.integers(0, 9), st.just(1)), max_size=FANOUT))
def test_edges_are_the_distinct_partners_of_transfers_in_time_order(rows):
    graph = build_from_rows(rows, account_count=8)
    sample = sample_accounts(graph)
    edges, keys = merge_partners(sample), graph.node_keys[graph.account_nodes]
    for segment in range(16):
        account, direction = divmod(segment, 2)
        own_rows = sorted(
            (row for row in rows if row[direction] == account),
            key=lambda row: (row[2], keys[row[1 - direction]]),
        )
        expected = [row[1 - direction] for row in own_rows]
        transfers = slice(*sample.offsets[account : account + 2, direction])
        assert graph.account_rows[sample.partners[transfers]].tolist() == expected
        assert (np.diff(sample.codes[transfers].astype(int) >> AMOUNT_BIT_COUNT) >= 0).all()
        partners = edges.partners[slice(*edges.offsets[segment : segment + 2])]
        assert graph.account_rows[partners].tolist() == list(dict.fromkeys(expected))


def test_hub_contributes_only_the_fanout():
    graph = build_from_rows([(payer, 0, 0, 1) for payer in range(1, 5000)], account_count=1)
    assert np.diff(sample_accounts(graph).offsets, axis=0).tolist() == [[0, FANOUT]]


def test_sample_of_a_node_is_independent_of_its_batch():
    graph = create_graph(0)
    sampler, nodes = InputBuilder(graph, MODEL).sampler, graph.account_nodes
    part, whole = (sampler.sample_transfers(each) for each in (nodes[7:20], nodes))
    indices = np.concatenate([np.arange(*bounds) for bounds in whole.offsets[[7, 20]].T])
    np.testing.assert_equal(part[1:], (whole.codes[indices], whole.partners[indices]))


def test_counted_degrees_at_a_cutoff_give_the_inputs_of_estimated_ones():
    accounts, transfers = create_frames(0)
    graph = build_graph(accounts, transfers.sort("timestamp"))
    graph = graph.with_overlay(Overlay(np.arange(0, graph.row_count, 7)))
    builder = InputBuilder(graph, MODEL, cutoff=1.706e9)

    counted = builder.with_counted_degrees().build_node_inputs(graph.account_nodes)

    np.testing.assert_equal(counted, builder.build_node_inputs(graph.account_nodes))

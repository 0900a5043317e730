"""Id mapping and the accounts table."""

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.build import build_graph
from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import encode_ids

NO_TRANSFERS = pl.DataFrame(schema={"src": pl.String, "dst": pl.String})


@settings(deadline=None, derandomize=True)
@given(st.lists(st.integers(-(2**63), 2**63 - 1)))
def test_integer_id_and_its_text_are_the_code_itself(values):
    ids = pl.Series([-(2**63), 2**63 - 1, 0, *values], dtype=pl.Int64)
    assert encode_ids(ids).view(np.int64).tolist() == ids.to_list()
    assert encode_ids(ids.cast(pl.String)).view(np.int64).tolist() == ids.to_list()


def test_similar_ids_stay_distinct():
    ids = ["7", "007", "+7", "7.000", "-7", "0", "-0", "00", "-", "", "-1", "é", "a", "\0a", "a\0"]
    ids += [str(value) for value in (2**63, -(2**63), 2**64 - 1, 2**64 + 7, 2**53, 2**53 + 1)]
    graph = build_graph(pl.DataFrame({"account_id": ids}), NO_TRANSFERS)
    assert graph.node_count == len(ids)
    assert graph.read_account_ids().to_list() == ids


def test_integer_column_joins_text_column():
    accounts = pl.DataFrame({"account_id": pl.Series([7, 2**64 - 1], dtype=pl.UInt64)})
    transfers = pl.DataFrame({"src": ["7", "007"], "dst": [str(2**64 - 1), "7"]})
    graph = build_graph(accounts, transfers)
    (chunk,) = graph.iter_transfers()
    assert graph.account_rows[chunk.src].tolist() == [0, -1]
    assert graph.account_rows[chunk.dst].tolist() == [1, 0]


def test_duplicate_account_ids_are_named():
    with pytest.raises(InputError, match=r"duplicate account_id 'b', 'c' \(2 in total\)"):
        build_graph(pl.DataFrame({"account_id": list("abcbdc")}), NO_TRANSFERS)


def test_empty_endpoint_is_reported():
    with pytest.raises(InputError, match='column "dst" is empty in 1 rows'):
        build_graph(pl.DataFrame({"account_id": [1]}), pl.DataFrame({"src": 1, "dst": [1, None]}))


def test_missing_values_become_nan_and_unlabelled():
    accounts = pl.DataFrame({"account_id": [1, 2], "label": [None, 1], "x": [0.5, None], "y": 3})
    graph = build_graph(accounts, NO_TRANSFERS)
    assert graph.labels.tolist() == [-1, 1]
    assert graph.feature_names == ("x", "y")
    np.testing.assert_array_equal(graph.features, [[0.5, 3], [np.nan, 3]])


def test_accounts_without_transfers_are_nodes():
    accounts = pl.DataFrame({"account_id": range(100)})
    graph = build_graph(accounts, pl.DataFrame({"src": [0], "dst": [1]}))
    assert graph.node_count == len(graph.out_degree) == len(graph.in_degree) == 100
    sample = graph.sample_transfers(graph.account_nodes, "incoming", fanout=2, seed=0)
    assert np.diff(sample.offsets).tolist() == [0, 1] + [0] * 98


def test_empty_graph_has_no_nodes():
    graph = build_graph(pl.DataFrame(schema={"account_id": pl.String}), NO_TRANSFERS)
    assert (graph.node_count, graph.transfer_count, len(graph.out_degree)) == (0, 0, 0)
    assert graph.read_account_ids().is_empty()
    assert graph.find_nodes(np.array([1], np.uint64)).tolist() == [-1]


def test_append_leaves_the_previous_graph_unchanged():
    accounts = pl.DataFrame({"account_id": [1, 2]})
    first = build_graph(accounts, pl.DataFrame({"src": [1], "dst": [2]}))
    for external_id in (3, 4):
        part = pl.DataFrame({"src": [1], "dst": [external_id]})
        second = build_graph(accounts, part, first, append=True)
        assert (second.snapshot, second.new_row_start, second.node_count) == (2, 1, 3)
    assert (first.transfer_count, first.node_count) == (1, 2)

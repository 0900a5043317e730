import numpy as np
import pytest

from fedspectra.graph.differences import find_changed_nodes
from fedspectra.graph.transfers import Overlay
from fedspectra.learning import fused, messages
from fedspectra.learning.inference import Predictor, estimate_calibration
from fedspectra.learning.messages import MessageTable
from fedspectra.system import memory_limit
from tests.support.learning.small_banks import MODEL, create_graph, train_federated

ROWS = np.arange(3000)


@pytest.fixture(scope="module")
def predictors():
    """Of one graph under one calibration, before and after it gains 1% of its rows."""
    graph = create_graph(0, account_count=len(ROWS))
    parameters = train_federated([graph], round_count=3)
    calibration = estimate_calibration(graph, MODEL, None)
    earlier = graph.with_overlay(Overlay(np.arange(0, graph.row_count, 100)))
    return [
        Predictor(each, parameters, MODEL, calibration=calibration) for each in (earlier, graph)
    ]


def advance_table(before, after):
    table = MessageTable(before)
    table.predict_probabilities(ROWS)
    assert table.advance_graph(after, find_changed_nodes(after.builder.graph, before.builder.graph))
    return table


@pytest.mark.parametrize("spare_bytes_per_node", [0, 100, 1000])
def test_scores_equal_those_of_the_predictor_with_any_memory(
    predictors, monkeypatch, spare_bytes_per_node
):
    graph = predictors[1].builder.graph
    limit = graph.storage.client_bytes + spare_bytes_per_node * graph.node_count
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: limit)
    table = advance_table(*predictors)

    for rows in (ROWS[:0], ROWS[:1], ROWS[::-7], ROWS):
        expected = predictors[1].predict_probabilities(rows)
        np.testing.assert_allclose(table.predict_probabilities(rows), expected, rtol=1e-5)


def test_table_ends_before_its_revision_overflows(predictors):
    table, no_nodes = MessageTable(predictors[0]), np.empty(0, np.uint32)
    table.revision = 0xFFFE

    assert table.advance_graph(predictors[0], no_nodes)
    table.predict_probabilities(ROWS[:1])
    assert table.get_revisions().max() == 0xFFFF
    assert not table.advance_graph(predictors[0], no_nodes)


def test_large_change_encodes_only_its_own_nodes_and_a_pass_each_partner_once(
    predictors, monkeypatch
):
    monkeypatch.setattr(messages, "_MAX_REFRESHED_NODE_COUNT", 0)
    table, graph = advance_table(*predictors), predictors[1].builder.graph
    expected, encoded_counts = predictors[1].predict_probabilities(ROWS), []
    nodes = find_changed_nodes(graph, predictors[0].builder.graph)
    rows = np.setdiff1d(graph.account_rows[nodes], -1)

    def encode_nodes(*arguments):
        encoded_counts.append(len(arguments[2]))
        fused.encode_nodes(*arguments)

    monkeypatch.setattr(messages, "encode_nodes", encode_nodes)
    approximate = table.predict_probabilities(rows)
    assert 0 < sum(encoded_counts) <= len(nodes)
    encoded_counts.clear()
    batches = [table.predict_probabilities(each, table.revision) for each in np.split(ROWS, 30)]

    assert 0 < np.abs(approximate - expected[rows]).max() < 0.02
    assert sum(encoded_counts) <= graph.node_count + graph.account_count
    np.testing.assert_allclose(np.concatenate(batches), expected, rtol=1e-5)

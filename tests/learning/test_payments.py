import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.learning import create_initial_parameters, register_architecture
from fedspectra.learning import payments as payments_module
from fedspectra.learning.inference import Predictor, estimate_calibration
from fedspectra.learning.inputs.sampling import NO_NODE
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.payments import PaymentPredictor, Payments
from fedspectra.tables.keys import compute_node_keys
from tests.support.learning.small_banks import MODEL, TwoHopNetwork, create_frames, train_federated

# Accounts 0 to 2 are hubs, 650 is a known external node, and 9999 an unknown one.
ENDPOINTS = [(5, 9), (5, 9), (9, 5), (7, 7), (0, 1), (650, 5), (9999, 5), (2, 9999)]


@pytest.mark.parametrize(
    ("architecture", "columns"),
    [("default", ["amount", "timestamp"]), ("default", []), ("two_hops", ["amount", "timestamp"])],
)
def test_each_payment_of_a_batch_scores_as_if_it_alone_were_appended(architecture, columns):
    register_architecture("two_hops", TwoHopNetwork)
    accounts, transfers = create_frames(0)
    hub_transfers = transfers.with_columns(pl.col("src") % 3, pl.col("dst") % 50)
    transfers = pl.concat([transfers, hub_transfers]).select("src", "dst", *columns)
    graph, model = build_graph(accounts, transfers), replace(MODEL, architecture=architecture)
    parameters, calibration = (
        train_federated([graph], round_count=2),
        estimate_calibration(graph, model, None),
    )
    added = pl.DataFrame(ENDPOINTS, ["src", "dst"], orient="row").with_columns(
        amount=np.geomspace(1, 1e5, len(ENDPOINTS), dtype=np.float32),
        timestamp=np.linspace(1.705e9, 1.711e9, len(ENDPOINTS)),
    )
    keys = compute_node_keys(pl.Series(np.ravel(ENDPOINTS)))
    nodes = np.where((nodes := graph.find_nodes(keys)) < 0, graph.node_count, nodes).astype(
        np.uint32
    )
    values = (np.array(each * (1 if each.name in columns else np.nan)) for each in added[:, 2:])
    payments = Payments(nodes.reshape(-1, 2), keys.reshape(-1, 2), *values)
    indices, sides = np.nonzero(np.array(ENDPOINTS) < len(accounts))
    rows = np.array(ENDPOINTS)[indices, sides]
    predictor = Predictor(graph, parameters, model, calibration=calibration)

    actual = PaymentPredictor(predictor).predict_probabilities(payments, indices, rows)

    for index, row, probabilities in zip(indices.tolist(), rows, actual, strict=True):
        appended = build_graph(
            accounts, pl.concat([transfers, added[index].select(transfers.columns)])
        )
        exact = Predictor(appended, parameters, model, calibration=calibration)
        np.testing.assert_allclose([probabilities], exact.predict_probabilities(row[None]), 1e-5)
    is_changed = np.abs(actual / predictor.predict_probabilities(rows) - 1)[:, 1] > 2e-5
    assert is_changed[rows > 2].all()  # A hub samples a late or undated payment only by chance.
    assert np.count_nonzero(~is_changed) <= 1


SAMPLED_BY_CHANCE = pytest.mark.xfail(
    reason="a busy account samples a payment that is not among its 8 latest only by chance",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_dated", [False, pytest.param(True, marks=SAMPLED_BY_CHANCE)])
def test_amount_changes_the_score_without_timestamps_or_beside_postdated_transfers(is_dated):
    accounts, transfers = create_frames(0)
    history = transfers.with_columns(pl.col("src") * 0)
    postdated = history.head(10).with_columns(timestamp=1.71e9 + 86_400)
    transfers = pl.concat([transfers, history, postdated])
    graph = build_graph(accounts, transfers if is_dated else transfers.drop("timestamp"))
    predictor = PaymentPredictor(Predictor(graph, train_federated([graph], round_count=2), MODEL))
    nodes, times = graph.account_nodes[[[0, 9], [0, 9]]], np.full(2, 1.71e9 if is_dated else np.nan)
    payments = Payments(nodes, graph.node_keys[nodes], np.array([10, 1e6], np.float32), times)
    small, large = predictor.predict_probabilities(payments, np.arange(2), np.zeros(2, np.int64))
    assert small[1] != large[1]


def test_a_partner_table_changes_no_bit_of_a_score_and_is_skipped_without_memory(monkeypatch):
    graph = build_graph(*create_frames(0))
    predictor = Predictor(graph, train_federated([graph], round_count=2), MODEL)
    random = np.random.default_rng(0)
    # A scored account may also be a partner of an endpoint, or of one of its partners.
    rows = random.integers(graph.account_count, size=(300, 3))
    nodes = graph.account_nodes[rows[:, :2]]
    keys = graph.node_keys[nodes]
    nodes[::10, 1], nodes[1::10, 0], nodes[2::10, 0] = graph.node_count, NO_NODE, nodes[2::10, 1]
    nodes[1::10, 1] = NO_NODE
    payments = Payments(nodes, keys, np.full(300, 5000, np.float32), np.full(300, 1.71e9))
    arguments = payments, np.arange(300).repeat(3), rows.ravel()
    with_table, without_table = PaymentPredictor(predictor), PaymentPredictor(predictor)

    actual = with_table.predict_probabilities(*arguments)
    monkeypatch.setattr(Graph, "has_spare_memory", lambda *_: False)

    np.testing.assert_array_equal(actual, without_table.predict_probabilities(*arguments))
    assert len(with_table.tables.partner_records) == graph.node_count
    assert len(without_table.tables.partner_records) == 0


@pytest.mark.xfail(
    reason="each score samples all partners again, so `serve` misses its p99 beside the client",
    raises=AssertionError,
    strict=True,
)
def test_a_repeated_payment_samples_no_more_transfers_than_two_hubs_have(monkeypatch):
    accounts, transfers = create_frames(0)
    hub_transfers = transfers.with_columns(pl.col("src") % 50, pl.col("dst") % 49)
    graph = build_graph(accounts, pl.concat([transfers, hub_transfers]))
    predictor = PaymentPredictor(Predictor(graph, create_initial_parameters(MODEL, seed=0), MODEL))
    rows, encode_nodes, transfer_counts = np.array([5, 9]), payments_module.encode_nodes, []
    nodes = graph.account_nodes[rows][None]
    payments = Payments(nodes, graph.node_keys[nodes], np.float32([5000]), np.array([1.71e9]))
    predictor.predict_probabilities(payments, np.zeros_like(rows), rows)

    def count_transfers(tables, weights, indices, sample, *outputs):
        transfer_counts.append(len(sample.partners))
        encode_nodes(tables, weights, indices, sample, *outputs)

    kernel = payments_module.compute_payment_logits
    monkeypatch.setattr(payments_module, "compute_payment_logits", kernel.py_func)
    monkeypatch.setattr(payments_module, "encode_nodes", count_transfers)
    predictor.predict_probabilities(payments, np.zeros_like(rows), rows)

    assert max(transfer_counts) <= 2 * 2 * FANOUT

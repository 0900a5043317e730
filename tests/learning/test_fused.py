import numba
import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay
from fedspectra.learning import (
    ascending_pass,
    create_initial_parameters,
    layerwise,
    messages,
    register_architecture,
)
from fedspectra.learning.ascending_pass import AscendingPass
from fedspectra.learning.fused import create_weights
from fedspectra.learning.inference import Predictor, estimate_calibration
from fedspectra.learning.inputs.approximations import encode_count, encode_packed_count, pack_count
from fedspectra.learning.inputs.sampling import (
    NO_NODE,
    Additions,
    TransferSampler,
    estimate_transfer_scale,
    sample_nodes,
)
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.learning.messages import MessageTable
from fedspectra.learning.network import DefaultNetwork
from tests.support.learning.small_banks import MODEL, create_frames, train_federated


class UnfusedNetwork(DefaultNetwork):
    """A subclass runs in PyTorch."""


def create_frames_with_hubs(columns):
    accounts, transfers = create_frames(0)
    hub_transfers = transfers.with_columns(pl.col("src") % 3, pl.col("dst") % 50)
    return accounts, pl.concat([transfers, hub_transfers]).select("src", "dst", *columns)


@pytest.mark.parametrize(("class_count", "columns"), [(2, ["amount", "timestamp"]), (12, [])])
def test_kernels_give_the_scores_of_pytorch(class_count, columns):
    register_architecture("unfused", UnfusedNetwork)
    accounts, transfers = create_frames_with_hubs(columns)
    labels = pl.col("label") * (1 + pl.col("account_id") % (class_count - 1))
    graph = build_graph(accounts.with_columns(labels.cast(pl.Int16)), transfers)
    hidden_rows, model = np.arange(0, graph.row_count, 7), replace(MODEL, class_count=class_count)
    graph = graph.with_overlay(Overlay(hidden_rows, graph.read_transfers(hidden_rows[:99])))
    parameters = train_federated([graph], model, round_count=3)
    calibration = estimate_calibration(graph, model, None)
    own, reference = (
        Predictor(graph, parameters, replace(model, architecture=name), calibration=calibration)
        for name in ("default", "unfused")
    )
    assert create_weights(own.network) and not create_weights(reference.network)

    for rows in (np.arange(len(accounts)), np.array([599, 300, 1])):
        expected = reference.predict_probabilities(rows)
        errors = np.abs(own.predict_probabilities(rows) / expected - 1)
        # A last-bit difference can move a state to the adjacent one-byte code.
        assert np.median(errors) < 1e-5 and errors.max() < 5e-3
        np.testing.assert_allclose(
            MessageTable(reference).predict_probabilities(rows), expected, 1e-5
        )


@pytest.mark.parametrize("architecture", ["default", "unfused"])
def test_networks_that_share_their_inputs_have_the_logits_of_each_alone(architecture, monkeypatch):
    register_architecture("unfused", UnfusedNetwork)
    monkeypatch.setattr(layerwise, "_INPUT_BLOCK_SIZE", 100)
    graph = build_graph(*create_frames_with_hubs(["amount", "timestamp"]))
    model, rows = replace(MODEL, architecture=architecture), np.arange(599, 0, -9)
    predictors = [
        Predictor(graph, create_initial_parameters(model, seed), model) for seed in (0, 1)
    ]
    networks, nodes = [each.network for each in predictors], graph.account_nodes[rows]

    logits = compute_network_logits(networks, predictors[0].builder, nodes, None)

    np.testing.assert_array_equal(logits, [each.compute_logits(rows) for each in predictors])
    assert (logits[0] != logits[1]).all()


@pytest.mark.parametrize("architecture", ["default", "unfused"])
@pytest.mark.parametrize("kept_bytes_per_account", [0, 150, 1000])
def test_pass_has_the_scores_of_the_predictor_with_any_share_of_kept_accounts(
    monkeypatch, architecture, kept_bytes_per_account
):
    register_architecture("unfused", UnfusedNetwork)
    monkeypatch.setattr(ascending_pass, "_CHUNK_SIZE", 130)
    monkeypatch.setattr(ascending_pass, "_MAX_KEPT_BYTES_PER_ACCOUNT", kept_bytes_per_account)
    accounts, transfers = create_frames_with_hubs(["amount", "timestamp"])
    graph = build_graph(accounts[:400], transfers)  # The other ids are external.
    model, rows = replace(MODEL, architecture=architecture), np.arange(graph.account_count)
    predictor = Predictor(graph, create_initial_parameters(model, 0), model)
    current = AscendingPass(MessageTable(predictor, is_deferred=True), 1)

    while not current.has_scores:
        (current.fill_scores if current.has_messages else current.fill_messages)(lambda: True)

    expected = predictor.predict_probabilities(rows)
    monkeypatch.delattr(MessageTable, "encode_nodes")  # No score may be missing.
    np.testing.assert_allclose(current.predict_probabilities(rows), expected, 1e-5)


def test_pass_gives_pytorch_at_most_a_batch_of_accounts_at_once(monkeypatch):
    monkeypatch.setattr(messages, "BATCH_SIZE", 100)
    graph, model = build_graph(*create_frames(0)), replace(MODEL, hidden_size=128)
    predictor, row_counts = Predictor(graph, create_initial_parameters(model, 0), model), []
    predictor.network.classifier.register_forward_hook(
        lambda _, inputs, logits: row_counts.append(len(logits))
    )
    current = AscendingPass(MessageTable(predictor), 1)

    while not current.has_scores:
        (current.fill_scores if current.has_messages else current.fill_messages)(lambda: False)

    assert sum(row_counts) == graph.account_count and max(row_counts) <= 100


@numba.njit
def encode_both_ways(count):
    return encode_count(count), encode_packed_count(pack_count(count) | 0xFF)


def test_packed_degree_is_exact_below_65536_and_close_for_any_hub():
    for count in (0, 1, 7, 1000, 65_535):
        exact, packed = encode_both_ways(count)
        assert packed == exact
    for count in (65_536, 1_234_567, 2**32 - 1):
        exact, packed = encode_both_ways(count)
        assert packed == pytest.approx(exact, abs=2e-5)


def test_addition_is_sampled_as_a_row_of_the_graph():
    accounts, transfers = create_frames_with_hubs(["amount", "timestamp"])
    graph = build_graph(accounts, transfers)
    sampler = TransferSampler(graph, estimate_transfer_scale(graph))
    nodes, times = np.array([0, 0, 70, 1], np.uint32), np.array([1.72e9, 1.7e9, 1.71e9, 1.72e9])
    partners = np.array([[9, NO_NODE], [9, NO_NODE], [NO_NODE, 2], [1, 1]], np.uint32)
    keys = graph.node_keys[np.where(partners == NO_NODE, 0, partners)]

    actual = sample_nodes(sampler.tables, nodes, Additions(partners, keys, np.ones(4, "f4"), times))

    for index, node in enumerate(nodes):
        dst, src = np.where(partners[index] == NO_NODE, node, partners[index]).tolist()
        row = pl.DataFrame([(src, dst, 1.0, times[index])], transfers.schema, orient="row")
        appended = TransferSampler(
            build_graph(accounts, pl.concat([transfers, row])), sampler.scale
        )
        expected = appended.sample_transfers(nodes[[index]])
        for side in range(2):
            own, other = (
                slice(*actual.offsets[index : index + 2, side]),
                slice(*expected.offsets[:, side]),
            )
            assert actual.codes[own].tolist() == expected.codes[other].tolist()
            assert actual.partners[own].tolist() == expected.partners[other].tolist()

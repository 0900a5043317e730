import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from fedspectra.graph.build import build_graph
from fedspectra.learning import (
    create_initial_parameters,
    predict_accounts,
    predict_scores,
    register_architecture,
)
from fedspectra.learning.inference import Predictor, estimate_calibration
from fedspectra.learning.inputs.subgraphs import apply_network, sample_subgraph
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.model import ModelSpec
from tests.support.file_limits import limit_file_size
from tests.support.learning.small_banks import (
    MODEL,
    TwoHopNetwork,
    compute_log_odds,
    create_frames,
    create_graph,
    train_federated,
)


@pytest.fixture(scope="module")
def parameters():
    return train_federated([create_graph(0)], round_count=2)


@pytest.mark.parametrize("architecture", ["default", "two_hops"])
@pytest.mark.parametrize("row_count", [1, 40, 3000])
def test_chosen_accounts_get_the_scores_of_a_pass_over_all(parameters, architecture, row_count):
    register_architecture("two_hops", TwoHopNetwork)
    model = replace(MODEL, architecture=architecture)
    accounts, transfers = create_frames(1, account_count=5000)
    graph = build_graph(accounts, pl.concat([transfers, transfers.with_columns(pl.col("src") % 3)]))
    rows = np.random.default_rng(0).integers(5000, size=row_count)
    expected = predict_scores(graph, parameters, model)[rows]
    predictor = Predictor(graph, parameters, model)
    for _ in range(2):  # Only the first call fits the bias.
        np.testing.assert_allclose(predictor.predict_probabilities(rows), expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("feature_count", "hidden_size", "class_count", "columns"),
    [
        (0, 64, 2, ()),
        (1, 2, 2, ("amount",)),
        (32, 64, 2, ("amount", "timestamp")),
        (45, 75, 3, ("timestamp",)),
        (130, 200, 40, ("amount", "timestamp")),
    ],
)
def test_inference_computes_the_function_that_is_trained(
    feature_count, hidden_size, class_count, columns
):
    generator = np.random.default_rng(feature_count)
    features = {f"feature_{index}": generator.normal(size=600) for index in range(feature_count)}
    labels = generator.integers(class_count, size=600)
    accounts = pl.DataFrame({"account_id": np.arange(600), "label": labels, **features})
    transfers = create_frames(0)[1].select("src", "dst", *columns)
    graph = build_graph(accounts, pl.concat([transfers, transfers.with_columns(pl.col("src") % 3)]))
    model = ModelSpec(
        feature_names=tuple(features), hidden_size=hidden_size, class_count=class_count
    )
    parameters = create_initial_parameters(model, seed=0)
    predictor, rows = Predictor(graph, parameters, model), np.arange(600)
    (logits,) = compute_network_logits(
        [predictor.network], predictor.builder, graph.account_nodes, None
    )
    expected = apply_network(predictor.network, sample_subgraph(predictor.builder, rows, 1))
    np.testing.assert_allclose(logits, expected.detach(), atol=0.01)


@pytest.mark.parametrize(
    ("setting", "value"), [("_MIN_TABLE_SHARE", 2), ("_MIN_SINGLE_BATCH_ROW_COUNT", 0)]
)
def test_access_pattern_of_a_large_bank_gives_the_same_scores(
    parameters, monkeypatch, setting, value
):
    graph, rows = create_graph(1, account_count=5000), np.arange(5000)
    expected = predict_accounts(graph, parameters, MODEL, rows)
    monkeypatch.setattr(f"fedspectra.learning.inputs.builder.{setting}", value)
    np.testing.assert_array_equal(predict_accounts(graph, parameters, MODEL, rows), expected)


def test_no_rows_of_a_large_bank_give_no_scores(parameters, monkeypatch):
    monkeypatch.setattr("fedspectra.learning.inputs.builder._MIN_SINGLE_BATCH_ROW_COUNT", 0)
    assert predict_accounts(create_graph(1), parameters, MODEL, np.arange(0)).shape == (0, 2)


@pytest.fixture
def predict_with_file(parameters, monkeypatch):
    """Score a graph as a large bank's custom network does, with a file in the given directory."""
    register_architecture("two_hops", TwoHopNetwork)
    graph, model = create_graph(1), replace(MODEL, architecture="two_hops")
    expected = predict_scores(graph, parameters, model)
    monkeypatch.setattr("fedspectra.learning.hop_states._MAX_MEMORY_TARGET_COUNT", 0)

    def predict_and_compare(directory):
        predictor = Predictor(graph, parameters, model, temporary_directory=directory)
        scores = predictor.predict_probabilities(np.arange(graph.account_count))
        np.testing.assert_array_equal(scores, expected)

    return predict_and_compare


def test_full_temporary_directory_is_reported(predict_with_file, tmp_path):
    predict_with_file(tmp_path)
    with pytest.raises(StorageError, match="free space") as raised, limit_file_size(30_000):
        predict_with_file(tmp_path)
    assert str(tmp_path) in str(raised.value)


def test_missing_temporary_directory_is_reported(predict_with_file, tmp_path):
    with pytest.raises(StorageError, match="missing: cannot use the temporary files"):
        predict_with_file(tmp_path / "missing")


@pytest.mark.parametrize("row", range(4))
def test_score_is_independent_of_its_own_label_but_not_of_other_labels(parameters, row):
    accounts, transfers = create_frames(1, account_count=60)
    # Self-transfers, reciprocal pairs and a sampled hub are the paths back to an account.
    transfers = pl.concat(
        [
            transfers,
            transfers.with_columns(dst="src"),
            transfers.with_columns(src="dst", dst="src"),
            transfers.with_columns(pl.col("dst") * 0),
        ]
    )
    scores, rows = [], np.arange(60)
    calibration = estimate_calibration(build_graph(accounts, transfers), MODEL, None)
    for label in (0, 1, None):
        accounts[row, "label"] = label
        graph = build_graph(accounts, transfers)
        fixed = Predictor(graph, parameters, MODEL, calibration=calibration).predict_probabilities(
            rows
        )
        scores.append(np.hstack([predict_accounts(graph, parameters, MODEL, rows), fixed]))
        log_odds = compute_log_odds(predict_scores(graph, parameters, MODEL))
        np.testing.assert_allclose(log_odds, compute_log_odds(fixed), atol=1e-4)
    assert scores[0][row].tolist() == scores[1][row].tolist() == scores[2][row].tolist()
    assert (scores[0] != scores[1]).any(axis=0).all()


def test_labels_reach_accounts_that_share_an_external_payee():
    def create_rings(seed):
        labels = np.repeat(np.random.default_rng(seed).random(200) < 0.3, 5).astype(np.int16)
        accounts = pl.DataFrame({"account_id": np.arange(1000), "label": labels})
        accounts = accounts.with_columns(
            label=pl.when(pl.col("account_id") % 5 > 0).then("label"), risk=0.0, balance=0.0
        )
        transfers = pl.DataFrame({"src": np.arange(1000), "dst": 5000 + np.arange(1000) // 5})
        return build_graph(accounts, transfers), labels

    parameters = train_federated([create_rings(0)[0]])
    graph, labels = create_rings(1)
    assert roc_auc_score(labels[::5], predict_scores(graph, parameters, MODEL)[::5, 1]) > 0.98


def test_feature_column_order_and_extra_columns_do_not_change_scores(parameters):
    accounts, transfers = create_frames(1)
    reordered = accounts.select("account_id", pl.lit(1.0).alias("age"), "balance", "label", "risk")
    expected, actual = (
        predict_scores(build_graph(table, transfers), parameters, MODEL)
        for table in (accounts, reordered)
    )
    np.testing.assert_array_equal(actual, expected)


def test_time_unit_does_not_change_scores(parameters):
    accounts, transfers = create_frames(1)
    expected, actual = (
        predict_scores(build_graph(accounts, table), parameters, MODEL)
        for table in (transfers, transfers.with_columns(pl.col("timestamp") * 1000))
    )
    np.testing.assert_allclose(actual, expected, atol=0.02)

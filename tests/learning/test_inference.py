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
from fedspectra.learning.network import DefaultNetwork
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.model import ModelSpec
from tests.file_limits import limit_file_size
from tests.learning.small_banks import (
    MODEL,
    compute_log_odds,
    create_frames,
    create_graph,
    train_federated,
)


@pytest.fixture(scope="module")
def parameters():
    return train_federated([create_graph(0)], round_count=2)


def test_whole_graph_inference_matches_mini_batch_inference(parameters):
    accounts, transfers = create_frames(1, account_count=5000)
    graph = build_graph(accounts, pl.concat([transfers, transfers.with_columns(pl.col("src") % 3)]))
    rows = np.random.default_rng(0).permutation(5000)
    np.testing.assert_allclose(
        compute_log_odds(predict_scores(graph, parameters, MODEL)[rows]),
        compute_log_odds(predict_accounts(graph, parameters, MODEL, rows)),
        atol=0.02,
    )


class UnfusedNetwork(DefaultNetwork):
    """Inference calls the methods of a subclass."""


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
def test_fused_kernels_compute_the_default_network(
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
    register_architecture("unfused", UnfusedNetwork)
    fused = predict_scores(graph, parameters, model)
    unfused = predict_scores(graph, parameters, replace(model, architecture="unfused"))
    np.testing.assert_allclose(fused, unfused, rtol=2e-3)
    batch_scores = predict_accounts(graph, parameters, model, np.arange(600))
    np.testing.assert_allclose(compute_log_odds(fused), compute_log_odds(batch_scores), atol=0.02)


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


@pytest.mark.parametrize("byte_count", [0, 30_000], ids=["transfer table", "states"])
def test_full_temporary_directory_is_reported(parameters, tmp_path, byte_count):
    graph = create_graph(1)
    predict_scores(graph, parameters, MODEL, tmp_path)  # Compiling a kernel writes its cache.
    with pytest.raises(StorageError, match="free space") as raised, limit_file_size(byte_count):
        predict_scores(graph, parameters, MODEL, tmp_path)
    assert str(tmp_path) in str(raised.value)


def test_missing_temporary_directory_is_reported(parameters, tmp_path):
    with pytest.raises(StorageError, match="missing: cannot use the temporary files"):
        predict_scores(create_graph(1), parameters, MODEL, tmp_path / "missing")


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
    scores = []
    for label in (0, 1, None):
        accounts[row, "label"] = label
        graph = build_graph(accounts, transfers)
        batch_scores = predict_accounts(graph, parameters, MODEL, np.arange(60))
        scores.append(batch_scores[:, 1])
        log_odds = compute_log_odds(predict_scores(graph, parameters, MODEL))
        np.testing.assert_allclose(log_odds, compute_log_odds(batch_scores), atol=0.02)
    assert scores[0][row] == scores[1][row] == scores[2][row]
    assert not np.array_equal(scores[0], scores[1])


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

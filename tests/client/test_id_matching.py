"""Stored examples stay reachable after a bank changes `id_matching`."""

import shutil
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import polars as pl
import pytest
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.client.examples import open_example_store
from fedspectra.client.loose_keys import LooseKeyResolver
from fedspectra.client.scored_graphs import ScoredGraphs
from tests.support.client.id_matching import (
    ACCOUNT_COUNT,
    EXTERNAL_NUMBER,
    FRAUD_COUNT,
    Bank,
    list_ids,
)
from tests.support.learning.examples.streams import MODEL, get_time


@pytest.fixture(params=[False, True], ids=["plain", "qualified"])
def bank(tmp_path, request):
    return Bank(tmp_path, request.param)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_correction_reaches_the_examples_of_exact_ids(bank, is_deleted):
    if is_deleted:
        bank.write_accounts(range(6, ACCOUNT_COUNT))
        bank.write_labels("0", range(6, FRAUD_COUNT), 1)
    bank.set_loose_matching()
    bank.ingest_files()
    bank.write_labels("1", range(6), 0)
    bank.ingest_files()

    entries = (examples := bank.load_examples()).log.entries
    expected = bank.compute_keys(range(6, FRAUD_COUNT), is_loose=True)
    assert set(entries["key"][entries["label"] > 0]) == set(expected)
    exact_keys = bank.compute_keys(range(ACCOUNT_COUNT), is_loose=False)
    assert not examples.find_stored_keys(exact_keys).any()


@pytest.mark.parametrize("is_ingested", [False, True])
def test_erase_reaches_the_examples_of_exact_ids(bank, is_ingested):
    numbers = [*range(6), EXTERNAL_NUMBER]
    keys = np.concatenate([bank.compute_keys(numbers, is_loose=each) for each in (False, True)])
    bank.write_accounts(range(3, ACCOUNT_COUNT))
    bank.write_labels("0", range(3, FRAUD_COUNT), 1)
    bank.set_loose_matching()
    if is_ingested:
        bank.ingest_files()
    assert bank.load_examples().find_stored_keys(keys).sum() >= len(numbers)

    ids = [bank.prefix + each for each in list_ids(numbers)]
    if is_ingested:  # These accounts are in the tables, and `predict` prints their loose ids.
        ids[3:6] = (f"{bank.prefix}AC{number:04}" for number in range(3, 6))
    result = CliRunner().invoke(app, ["erase", str(bank.config_path), *ids])

    assert "No label or example" not in result.output
    assert not bank.load_examples().find_stored_keys(keys).any()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_correction_reaches_the_examples_of_loose_ids(tmp_path, is_deleted):
    bank = Bank(tmp_path, is_qualified=False)
    exact_config = bank.config_path.read_text()
    bank.set_loose_matching()
    bank.ingest_files()
    if is_deleted:
        bank.write_accounts(range(6, ACCOUNT_COUNT))
        bank.write_labels("0", range(6, FRAUD_COUNT), 1)
        bank.ingest_files()
    bank.config_path.write_text(exact_config)
    bank.write_labels("1", range(6), 0)
    bank.ingest_files()

    entries = bank.load_examples().log.entries
    assert np.count_nonzero(entries["label"]) == FRAUD_COUNT - 6


def rewrite_corrected_labels(bank):
    for name, count, label in (("0", FRAUD_COUNT, 1), ("1", 6, 0), ("0", FRAUD_COUNT, 1)):
        bank.write_part(f"labels/{name}", account_id=list_ids(range(count)), label=label)
        bank.ingest_files()


def count_fraud_labels(bank):
    bank.ingest_files()
    graph = ScoredGraphs.open_or_reset(bank.directory / "state").current.graph
    return np.count_nonzero(graph.labels > 0)


def test_compacted_labels_keep_their_order_under_loose_matching(bank):
    rewrite_corrected_labels(bank)
    bank.set_loose_matching()
    assert count_fraud_labels(bank) == FRAUD_COUNT - 6


def test_compacted_labels_keep_their_order_after_loose_matching(tmp_path):
    bank = Bank(tmp_path, is_qualified=False)
    exact_config = bank.config_path.read_text()
    bank.set_loose_matching()
    rewrite_corrected_labels(bank)
    bank.config_path.write_text(exact_config)
    assert count_fraud_labels(bank) == FRAUD_COUNT - 6


def delete_accounts_under_loose_matching(bank):
    """Delete the first 6 accounts from all tables, and then return to exact matching."""
    exact_config = bank.config_path.read_text()
    bank.set_loose_matching()
    bank.ingest_files()
    bank.write_accounts(range(6, ACCOUNT_COUNT))
    bank.write_labels("0", range(6, FRAUD_COUNT), 1)
    path, ids = bank.directory / "transfers/0.parquet", list_ids([*range(6), EXTERNAL_NUMBER])
    is_deleted = pl.any_horizontal(pl.col("src", "dst").is_in(ids))
    pl.read_parquet(path).filter(~is_deleted).write_parquet(path)
    for _ in range(2):
        bank.write_labels("2", [ACCOUNT_COUNT - 1], 0)
        bank.ingest_files()
    bank.config_path.write_text(exact_config)
    bank.ingest_files()


def test_later_correction_reaches_the_examples_of_deleted_loose_ids(bank):
    delete_accounts_under_loose_matching(bank)
    assert np.count_nonzero(bank.load_examples().log.entries["label"]) == FRAUD_COUNT
    bank.write_labels("1", range(6), 0)
    bank.ingest_files()

    examples = bank.load_examples()
    assert np.count_nonzero(examples.log.entries["label"]) == FRAUD_COUNT - 6
    assert not examples.find_stored_keys(bank.compute_keys(range(6), is_loose=True)).any()


def test_erase_reaches_the_examples_of_loose_ids(bank):
    delete_accounts_under_loose_matching(bank)
    numbers = [*range(6), EXTERNAL_NUMBER]
    keys = np.concatenate([bank.compute_keys(numbers, is_loose=each) for each in (False, True)])
    assert bank.load_examples().find_stored_keys(keys).sum() >= len(numbers)

    ids = [bank.prefix + each for each in list_ids(numbers)]
    result = CliRunner().invoke(app, ["erase", str(bank.config_path), *ids])

    assert "No label or example" not in result.output
    assert not (examples := bank.load_examples()).find_stored_keys(keys).any()
    assert not np.isin(examples.aliases, keys).any()


def test_erase_keeps_another_spelling_if_matching_was_never_loose(tmp_path):
    bank = Bank(tmp_path, is_qualified=False)
    bank.write_part("labels/1", account_id=["AC0001"], label=1, labelled_at=get_time(20))
    bank.write_part("accounts/1", account_id=["AC0001"], **dict.fromkeys(MODEL.feature_names, 0.0))
    bank.ingest_files()

    CliRunner().invoke(app, ["erase", str(bank.config_path), "ac-0001"])

    assert bank.load_examples().find_stored_keys(bank.compute_keys([1], is_loose=True)).all()


def store_loose_state_of_release_0_2(bank, monkeypatch):
    """Delete the first 6 accounts under loose matching, and keep only what release 0.2 stored."""
    bank.set_loose_matching()
    bank.ingest_files()
    bank.write_accounts(range(6, ACCOUNT_COUNT))
    bank.write_labels("0", range(6, FRAUD_COUNT), 1)
    with monkeypatch.context() as patch:
        for module in ("store", "ingest.builder"):
            patch.setattr(f"fedspectra.graph.{module}.READER_VERSION", 2)
        bank.ingest_files()
    store = open_example_store(bank.directory / "state")
    store.update_examples(lambda stored: replace(stored, origin=None, aliases=stored.aliases[:0]))


@pytest.mark.parametrize("is_upgraded_first", [False, True])
def test_corrections_reach_the_loose_examples_of_release_0_2(bank, monkeypatch, is_upgraded_first):
    exact_config = bank.config_path.read_text()
    store_loose_state_of_release_0_2(bank, monkeypatch)
    if is_upgraded_first:
        bank.ingest_files()
    bank.config_path.write_text(exact_config)
    bank.ingest_files()
    assert np.count_nonzero(bank.load_examples().log.entries["label"]) == FRAUD_COUNT
    (bank.directory / "labels/invalid.parquet").write_text("PAR1")
    bank.write_labels("1", range(3, 9), 0)
    bank.ingest_files()

    entries = (examples := bank.load_examples()).log.entries
    assert set(entries["key"][entries["label"] > 0]) == {
        *bank.compute_keys(range(3), is_loose=True),
        *bank.compute_keys(range(9, FRAUD_COUNT), is_loose=False),
    }
    loose_keys = bank.compute_keys(range(ACCOUNT_COUNT), is_loose=True)
    assert not examples.find_stored_keys(loose_keys[3:]).any()
    ids = [bank.prefix + each for each in list_ids(range(3))]
    CliRunner().invoke(app, ["erase", str(bank.config_path), *ids])
    assert not (examples := bank.load_examples()).find_stored_keys(loose_keys).any()
    assert not np.isin(examples.aliases, loose_keys).any()


def test_loose_examples_of_release_0_2_are_corrected_after_an_interrupted_ingest(bank, monkeypatch):
    exact_config = bank.config_path.read_text()
    store_loose_state_of_release_0_2(bank, monkeypatch)
    bank.config_path.write_text(exact_config)
    bank.write_labels("1", range(3, 9), 0)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(LooseKeyResolver, "resolve_keys", Mock(side_effect=KeyboardInterrupt))
        bank.ingest_files()
    bank.ingest_files()

    assert np.count_nonzero(bank.load_examples().log.entries["label"]) == FRAUD_COUNT - 6


def test_loose_examples_of_release_0_2_are_corrected_by_a_part_that_is_ambiguous_alone(
    bank, monkeypatch
):
    exact_config = bank.config_path.read_text()
    store_loose_state_of_release_0_2(bank, monkeypatch)
    bank.config_path.write_text(exact_config)
    bank.write_labels("0", range(6, FRAUD_COUNT), pl.Series(["T"] * (FRAUD_COUNT - 6)))
    bank.write_labels("1", range(6), pl.Series(["F"] * 6))
    bank.ingest_files()

    assert np.count_nonzero(bank.load_examples().log.entries["label"]) == FRAUD_COUNT - 6


@pytest.mark.parametrize("has_graph_store", [True, False])
def test_erase_reaches_the_loose_examples_of_release_0_2_before_the_first_ingest(
    bank, monkeypatch, has_graph_store
):
    exact_config = bank.config_path.read_text()
    store_loose_state_of_release_0_2(bank, monkeypatch)
    if not has_graph_store:
        shutil.rmtree(bank.directory / "state/graphs")
    bank.config_path.write_text(exact_config)
    keys = bank.compute_keys(range(3, 9), is_loose=True)
    assert bank.load_examples().find_stored_keys(keys).all()

    ids = [bank.prefix + each for each in list_ids(range(3, 9))]
    result = CliRunner().invoke(app, ["erase", str(bank.config_path), *ids])

    assert "No label or example" not in result.output
    assert not bank.load_examples().find_stored_keys(keys).any()


@pytest.mark.parametrize("is_upgraded_first", [False, True])
def test_loose_examples_of_release_0_2_are_corrected_without_its_graph_store(
    bank, monkeypatch, is_upgraded_first
):
    exact_config = bank.config_path.read_text()
    store_loose_state_of_release_0_2(bank, monkeypatch)
    shutil.rmtree(bank.directory / "state/graphs")
    if is_upgraded_first:
        bank.ingest_files()
    bank.config_path.write_text(exact_config)
    bank.write_labels("1", range(6), 0)
    bank.ingest_files()

    entries = bank.load_examples().log.entries
    corrected_keys = bank.compute_keys(range(6), is_loose=True)
    assert not entries["label"][np.isin(entries["key"], corrected_keys)].any()
    assert np.count_nonzero(entries["label"]) == FRAUD_COUNT - 6


def test_exact_examples_of_release_0_2_ignore_other_spellings_without_its_graph_store(tmp_path):
    bank = Bank(tmp_path, is_qualified=False)
    ids = [f"AC{number:04}" for number in range(500, 520)]
    features = dict.fromkeys(MODEL.feature_names, 0.0)
    bank.write_part("accounts/1", account_id=ids, **features)
    bank.write_part("labels/1", account_id=ids, label=1, labelled_at=get_time(20))
    bank.ingest_files()
    assert (
        bank.load_examples()
        .find_stored_keys(bank.compute_keys(range(500, 520), is_loose=True))
        .all()
    )
    store = open_example_store(tmp_path / "state")
    store.update_examples(lambda stored: replace(stored, origin=None))
    shutil.rmtree(tmp_path / "state/graphs")
    (tmp_path / "accounts/1.parquet").unlink()
    bank.write_accounts([*range(ACCOUNT_COUNT), *range(500, 520)])
    bank.write_labels("1", range(500, 520), 0)
    bank.ingest_files()

    assert bank.load_examples().origin.loose_at is None

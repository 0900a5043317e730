import itertools
import threading
import time
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import polars as pl
import pytest

from fedspectra.client.derived_data import DerivedStores
from fedspectra.client.scoring import publisher
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.graph.transfers import Overlay
from fedspectra.kernels import threads
from fedspectra.learning.messages import MessageTable
from fedspectra.protocol.errors import StorageError
from fedspectra.repair import Repair
from tests.support.client.scoring.published import has_scores, read_latest_scores
from tests.support.client.scoring.publisher import (
    ACCOUNT_COUNT,
)
from tests.support.file_limits import limit_file_size


def test_accounts_of_a_part_come_first_then_all(bank):
    bank.deliver_transfer(5, 9)

    changed, _ = bank.publish_once()

    expected = bank.predict_scores()
    assert changed.columns == ["account_id", "score", "model_version", "scored_at"]
    assert sorted(changed["account_id"]) == [5, 9]
    np.testing.assert_allclose(changed["score"], expected["score"][changed["account_id"]], 1e-5)
    assert not has_scores(bank.output_directory, expected)
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, expected)


def test_new_updated_and_relabelled_accounts_come_first(bank):
    new_account = bank.accounts[0].with_columns(pl.col("account_id") + 100_000)
    bank.deliver_part("accounts", new_account)
    assert bank.publish_once()[0]["account_id"].to_list() == [100_000]
    bank.deliver_part("accounts", bank.accounts[7].with_columns(pl.col("risk") + 1))
    assert bank.publish_once()[0]["account_id"].to_list() == [7]
    label = bank.accounts[8].select("account_id", label=1 - pl.col("label"))
    bank.deliver_part("labels", label)
    assert bank.publish_once()[0]["account_id"].to_list() == [8]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("change", ["dropped_rows", "payee", "amount", "deleted_part"])
def test_correction_rescores_exactly_the_accounts_that_it_touches(bank, change, restarts):
    part = bank.transfers.filter(pl.col("src") < ACCOUNT_COUNT).sample(60, seed=0)
    bank.deliver_part("transfers", part)
    bank.deliver_transfer(1, 2)
    bank.publish_until_idle()
    path, old_rows = bank.directory / "transfers" / "1.parquet", part.head(20)
    new_rows = {
        "payee": old_rows.with_columns((pl.col("dst") + 1) % ACCOUNT_COUNT),
        "amount": old_rows.with_columns(pl.col("amount") * 2),
    }.get(change, old_rows.clear())
    pl.concat([new_rows, part[20:]]).write_parquet(path)
    if change == "deleted_part":
        path.unlink()
        old_rows = part
    if restarts:
        bank.restart_publisher()
    bank.graphs.ingest_snapshot(bank.source, bank.model_version)

    changed = pl.concat(bank.publish_once()[:-1])

    touched = pl.concat([old_rows, new_rows])
    assert set(changed["account_id"]) == {*touched["src"], *touched["dst"]}
    expected = bank.predict_scores()["score"][changed["account_id"]]
    np.testing.assert_allclose(changed["score"], expected, 1e-5)


def test_repair_rescores_the_accounts_of_its_hidden_rows(bank):
    rows = np.array([3, 400], np.uint32)
    bank.graphs.publish_repair(Repair(bank.graphs.current.graph.with_overlay(Overlay(rows))))

    changed, _ = bank.publish_once()

    endpoints = {*bank.transfers["src"][rows], *bank.transfers["dst"][rows]}
    assert set(changed["account_id"]) == endpoints & {*range(ACCOUNT_COUNT)}


@pytest.mark.parametrize("change", ["part", "version"])
def test_pass_finishes_in_time_while_changes_occupy_the_scorer(bank, monkeypatch, change):
    clock = itertools.count(time.monotonic(), 0.001)
    monkeypatch.setattr(publisher, "time", Mock(monotonic=lambda: next(clock)))
    monkeypatch.setattr(publisher, "_MAX_PASS_DELAY", 2.0)
    scored_ids = set()

    for _ in range(2 if change == "part" else 6):  # A pass has 6 files.
        bank.deliver_transfer(5, 9)
        if change == "version":
            bank.model_version = replace(bank.model_version, version=bank.model_version.version + 1)
        clock = itertools.count(next(clock) + 10, 0.001)
        scored_ids.update(pl.concat(bank.publish_once())["account_id"])

    assert len(scored_ids) == ACCOUNT_COUNT


def test_pass_yields_to_a_part_after_one_batch_and_then_continues(bank, monkeypatch):
    monkeypatch.setattr(publisher, "_MAX_PASS_DELAY", 3600)
    predict_probabilities = MessageTable.predict_probabilities

    def announce_part(*arguments):
        bank.publisher.is_part_expected = True
        return predict_probabilities(*arguments)

    bank.model_version = replace(bank.model_version, version=2)
    with monkeypatch.context() as patch:
        patch.setattr(threads, "_thread_count", 1)
        patch.setattr(MessageTable, "predict_probabilities", announce_part)
        (scores,) = bank.publish_once()

    assert 0 < len(scores) < 80 and not bank.publisher.is_due(bank.model_version)
    bank.publisher.is_part_expected = False
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, bank.predict_scores())


def score_offers(bank, monkeypatch):
    """Take a step of the publisher during each ingest, and return the list of its files."""
    files = []

    def take_step(event, timeout):
        files.extend(bank.publish_once())

    bank.publisher.accept_offers()
    event_type = type("StepEvent", (threading.Event,), {"wait": take_step})
    monkeypatch.setattr(publisher, "threading", Mock(Event=event_type))
    return files


def test_offered_part_is_scored_once_and_follows_a_new_version_if_its_ingest_fails(
    bank, monkeypatch
):
    files = score_offers(bank, monkeypatch)
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(DerivedStores, "record_examples", Mock(side_effect=OSError))
        bank.deliver_transfer(5, 9)

    assert sorted(files[0]["account_id"]) == [5, 9]
    assert all(len(scores) > 2 for scores in bank.publish_once())
    bank.model_version = replace(bank.model_version, version=2)
    bank.publish_until_idle()
    assert set(read_latest_scores(bank.output_directory)["model_version"]) == {2}
    bank.graphs.ingest_snapshot(bank.source, bank.model_version)
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, bank.predict_scores())


def test_corrected_part_is_scored_during_its_ingest(bank, monkeypatch):
    bank.deliver_transfer(5, 9)
    bank.deliver_transfer(1, 2)
    bank.publish_until_idle()
    files, path = score_offers(bank, monkeypatch), bank.directory / "transfers" / "1.parquet"
    pl.read_parquet(path).with_columns(pl.col("dst") + 1).write_parquet(path)

    bank.graphs.ingest_snapshot(bank.source, bank.model_version)

    assert sorted(files[0]["account_id"]) == [5, 9, 10]
    expected = bank.predict_scores()["score"][files[0]["account_id"]]
    np.testing.assert_allclose(files[0]["score"], expected, 1e-5)


@pytest.mark.parametrize("cause", ["doubled_transfers", "erasure"])
def test_offered_part_is_not_scored_under_an_epoch_that_has_ended(bank, monkeypatch, cause):
    files = score_offers(bank, monkeypatch)
    if cause == "erasure":
        EpochStore(bank.directory / "state").erase_epochs()
    bank.deliver_part("transfers", bank.transfers[: 1 if cause == "erasure" else None])

    assert all(len(scores) > 2 for scores in files) if cause == "erasure" else not files
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, bank.predict_scores())


def test_first_text_id_does_not_break_the_query(bank):
    bank.deliver_part("accounts", bank.accounts[0].with_columns(account_id=pl.lit("new")))
    bank.publish_once()

    latest = read_latest_scores(bank.output_directory)
    assert sorted(latest["account_id"]) == sorted(["new", *map(str, range(ACCOUNT_COUNT))])


def test_part_without_own_accounts_changes_no_id(bank):
    bank.deliver_transfer(100_000, 100_001)
    bank.publish_until_idle()

    assert has_scores(bank.output_directory, bank.predict_scores())


def test_part_that_was_ingested_but_not_scored_comes_first_after_a_restart(bank):
    bank.deliver_transfer(5, 9)
    bank.restart_publisher()

    assert sorted(bank.publish_once()[0]["account_id"]) == [5, 9]


def test_part_comes_first_after_a_failed_write(bank):
    bank.deliver_transfer(1, 2)
    bank.publish_once()
    bank.deliver_transfer(5, 9)
    with pytest.raises(StorageError, match="free space"), limit_file_size(10):
        bank.publish_once()

    assert sorted(bank.publish_once()[0]["account_id"]) == [5, 9]


def test_directory_stays_bounded_and_complete_under_constant_changes_and_restarts(bank):
    for index in range(20):
        bank.restart_publisher()
        bank.deliver_transfer(index, index + 1)
        bank.publish_once()
        account_ids = pl.read_parquet(bank.output_directory)["account_id"]
        assert account_ids.n_unique() == ACCOUNT_COUNT
        assert len(account_ids) < 2.5 * ACCOUNT_COUNT
    bank.publish_until_idle()

    assert pl.read_parquet(bank.output_directory).height == ACCOUNT_COUNT


def test_deleted_account_loses_its_score_when_the_table_is_reordered_during_a_pass(bank):
    bank.deliver_transfer(5, 9)
    bank.publish_once()
    bank.accounts[1:].reverse().write_parquet(bank.directory / "accounts" / "0.parquet")
    bank.deliver_transfer(1, 2)
    bank.publish_until_idle()

    assert 0 not in bank.predict_scores()["account_id"]
    assert has_scores(bank.output_directory, bank.predict_scores())


def test_conflict_of_an_unlabelled_account_reaches_the_scores_of_its_partners(bank):
    labels = pl.when(pl.col("label") == 1, pl.col("account_id") != 5).then("label")
    bank.accounts.with_columns(labels).write_parquet(bank.directory / "accounts" / "0.parquet")
    bank.deliver_transfer(1, 2)
    bank.publish_until_idle()
    for label, name in enumerate(("a", "b")):
        rows = pl.DataFrame({"account_id": [5], "label": [label]})
        rows.write_parquet(bank.directory / "labels" / f"{name}.parquet")
    bank.deliver_transfer(1, 2)

    bank.publish_until_idle()

    assert bank.graphs.current.graph.undecided_accounts.tolist() == [5]
    assert has_scores(bank.output_directory, bank.predict_scores())

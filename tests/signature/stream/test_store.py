import shutil
from dataclasses import replace

import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream import files, store
from fedspectra.signature.stream.store import StreamStore
from fedspectra.tables import BankSource
from tests.support.signature.stream.feeds import HISTORY_END, create_feed


class Bank:
    incidents = ()

    def __init__(self, directory):
        self.directory, self.feed = directory, create_feed(history_days=2)
        (directory / "parts").mkdir(parents=True)
        self.feed.account_ids.to_frame("account_id").write_parquet(directory / "accounts.parquet")
        self.source = BankSource(
            accounts=directory / "accounts.parquet", transfers=directory / "parts"
        )
        self.restart()
        history = self.feed.transfers.filter(step=0).drop("step")
        history[:5000].write_parquet(directory / "parts" / "0.parquet")
        history[5000:].write_parquet(directory / "parts" / "0_rest.parquet")
        self.record_snapshot()

    def restart(self):
        self.graphs = GraphStore(self.directory / "graphs")
        self.stream = StreamStore(self.directory / "stream")

    def write_part(self, step, suffix=""):
        rows = self.feed.transfers.filter(pl.col("step") == step).drop("step")
        rows.write_parquet(self.directory / "parts" / f"{step}{suffix}.parquet")

    def record_snapshot(self):
        snapshot = self.graphs.ingest(self.source) or self.graphs.get_latest()
        return self.stream.record_snapshot(snapshot, self.incidents)

    def append_part(self, step, suffix=""):
        self.write_part(step, suffix)
        return self.record_snapshot()


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path / "bank")


def list_scored_steps(report):
    steps = [(interval.end_time - HISTORY_END) // 300 for interval in report.intervals]
    return [step for step in steps if step > 0]


def test_bank_without_an_append_stores_and_reports_nothing(bank):
    assert bank.record_snapshot().feed is None
    assert not (bank.directory / "stream").exists()


def test_history_that_ends_in_small_parts_is_a_feed_before_its_first_append(bank):
    for step in range(1, 7):
        bank.write_part(step)
    shutil.rmtree(bank.directory / "graphs")
    bank.restart()
    feed = bank.record_snapshot().feed
    assert (feed.latest_time, feed.is_suspended) == (HISTORY_END + 1800, False)


def test_restart_of_a_large_bank_does_not_suspend_its_dead_feed(bank, monkeypatch):
    report = bank.append_part(1)
    bank.restart()
    monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    assert bank.record_snapshot() == report
    bank.stream._scan.result()


def test_large_bank_scores_its_first_append_at_once_without_background_scans(bank, monkeypatch):
    monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    monkeypatch.setattr(StreamStore, "scans_in_background", False)
    assert bank.append_part(1).intervals[-1].snapshot == 2


def test_restart_repeats_the_report_and_continues_with_the_same_scores(bank, tmp_path):
    report = bank.append_part(1)
    bank.restart()
    assert bank.stream.load_report(bank.graphs.get_latest()) == report == bank.record_snapshot()
    uninterrupted = Bank(tmp_path / "other")
    uninterrupted.append_part(1)
    scores, expected = (each.append_part(2).intervals[-1].scores for each in (bank, uninterrupted))
    assert scores.keys() == expected.keys()
    assert all(abs(scores[name].deviation - expected[name].deviation) <= 0.5 for name in scores)


def test_rebuilt_graph_store_scores_exactly_the_parts_that_are_new(bank):
    bank.append_part(1)
    bank.append_part(2)
    shutil.rmtree(bank.directory / "graphs")
    bank.write_part(2, "_again")
    bank.restart()
    report = bank.record_snapshot()
    assert list_scored_steps(report) == [1, 2, 2]
    assert report.intervals[-1].scores["identical_rows"].rate == 1.0


def test_rewritten_part_is_not_scored_again_and_leaves_no_gap(bank):
    bank.append_part(1)
    bank.feed = replace(bank.feed, transfers=bank.feed.transfers.reverse())
    bank.write_part(1)
    report = bank.append_part(2)
    assert (list_scored_steps(report), report.feed.is_suspended) == ([1, 2], False)
    assert list_scored_steps(bank.append_part(3)) == [1, 2, 3]


def test_expiry_of_the_oldest_part_changes_no_position(bank):
    bank.append_part(1)
    (bank.directory / "parts" / "0.parquet").unlink()
    assert list_scored_steps(bank.append_part(2)) == [1, 2]
    bank.restart()
    report = bank.append_part(3)
    assert list_scored_steps(report) == [1, 2, 3]
    assert report.feed.has_baseline


@pytest.mark.parametrize("pattern", ["stream.msgpack", "history-*"])
def test_damaged_log_is_learned_again(bank, pattern, caplog):
    bank.append_part(1)
    (path,) = (bank.directory / "stream").glob(pattern)
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    bank.restart()
    assert list_scored_steps(bank.append_part(2)) == [1, 2]
    assert "Learning the baseline again" in caplog.text


def test_failed_write_scores_the_part_once_when_it_is_retried(bank, monkeypatch):
    bank.append_part(1)

    def fail_write(*_):
        raise OSError("no space left")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="no space"):
        patch.setattr(files, "write_atomically", fail_write)
        bank.append_part(2)
    report = bank.record_snapshot()
    assert list_scored_steps(report) == [1, 2]
    assert report.intervals[-1].scores["identical_rows"].deviation <= 0


def test_large_history_is_read_in_the_background(bank, monkeypatch):
    monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    assert not bank.append_part(1).intervals
    bank.stream._scan.result()
    assert list_scored_steps(bank.append_part(2)) == [1, 2]


def test_accepted_change_becomes_the_baseline(bank):
    bank.append_part(1)
    bank.feed = replace(bank.feed, transfers=pl.concat([bank.feed.transfers] * 2))
    assert bank.append_part(2).intervals[-1].scores["near_copies"].deviation > 5
    times = {"started_at": HISTORY_END + 300, "ended_at": HISTORY_END + 600}
    versions = {"first_snapshot": 3, "opened_version": 3, "closed_version": 4}
    bank.incidents = (
        Incident(kind="duplicate", rate=1, evidence={}, is_accepted=True, **times, **versions),
    )
    report = bank.append_part(3)
    assert not report.feed.has_baseline
    unrelated_names = {"reversed_roles", "reversed_pairs", "scaled_amounts"}
    assert report.intervals[-2].scores.keys() == unrelated_names
    assert all(score.deviation <= 0 for score in report.intervals[-1].scores.values())

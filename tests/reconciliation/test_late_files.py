"""Missing rows wait for a declared `allowed_lateness` in the counts and in matching."""

import numpy as np
import polars as pl
import pytest

from benchmarks.matching.network import START_TIME, MatchingNetwork
from benchmarks.stream_detection.feeds import Feed
from benchmarks.stream_detection.replay import replay_consortium
from fedspectra.client.feed import FeedObserver
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.protocol.update import ModelVersion
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.tables import BankSource
from tests.support.counted_rows import ACCOUNTS, create_rows
from tests.support.matching import BANK_IDS, create_payments, select_faulty
from tests.support.reconciliation import Network, Rounds
from tests.support.weighting.rounds import create_policy

STEP_COUNT = 36
LATE_SLOT_COUNT = 10


@pytest.fixture(scope="module")
def runs():
    """In steps 10 and 11, a quarter of the first bank's rows is late. The second loses as many in
    steps 10 to 12."""
    payments, step = create_payments(8, 600, STEP_COUNT, 2 * 288), pl.col("step")
    bank_ids, feeds = BANK_IDS[:8], []
    for index, bank_id in enumerate(bank_ids):
        rows = payments.filter((pl.col("src_bank") == bank_id) | (pl.col("dst_bank") == bank_id))
        if index == 0:
            rows = rows.with_columns(step + LATE_SLOT_COUNT * select_faulty(0.25, 10, 11))
        elif index == 1:
            rows = rows.filter(~select_faulty(0.25, 10, 12, seed=1))
        accounts, rows = pl.Series(index * 10**6 + np.arange(5000)), rows.sort("step", "timestamp")
        schedule = FeedSchedule(allowed_lateness=300 * LATE_SLOT_COUNT)
        feeds.append(Feed(bank_id, accounts, rows, STEP_COUNT, START_TIME, schedule=schedule))
    return replay_consortium(feeds, MatchingNetwork(bank_ids))


def test_late_rows_of_two_slots_open_no_incident(runs):
    assert [each.bank_id for each in runs if each.incidents] == [BANK_IDS[1]]


def test_drop_that_has_ended_within_the_allowed_lateness_is_flagged_after_it(runs):
    (incident,) = runs[1].incidents.values()
    assert incident.kind == "drop" and {"missing_rows", "unrecorded_rows"} <= {*incident.evidence}
    assert 0 <= incident.opened_version - (11 + LATE_SLOT_COUNT) <= 1
    assert incident.started_at == pytest.approx(START_TIME + 300 * 9, abs=300)
    assert 12 <= (incident.ended_at - START_TIME) / 300 <= 19  # As without `allowed_lateness`.


@pytest.mark.xfail(
    reason="a long window dilutes the ended drop to a weak one", raises=AssertionError, strict=True
)
@pytest.mark.parametrize(
    ("field_name", "expected", "tolerance"),
    [("ended_at", START_TIME + 300 * 12, 600), ("rate", 0.25, 0.1)],
)
def test_short_strong_drop_has_its_end_and_rate(runs, field_name, expected, tolerance):
    (incident,) = runs[1].incidents.values()
    assert getattr(incident, field_name) == pytest.approx(expected, abs=tolerance)


UNSTORED_QUEUE = pytest.mark.xfail(
    reason="the queue of alarms is not stored", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("has_restarted", [False, pytest.param(True, marks=UNSTORED_QUEUE)])
def test_drop_is_flagged_after_a_restart_within_the_allowed_lateness(has_restarted):
    network = Network((1,) * 4, 40, 0.0, 300)
    network.late_slot_count = 24
    network.scale_rows(1, 0.9, 5, 9)
    rounds = Rounds(network).run_steps(range(26))
    if has_restarted:
        rounds.restart_banks(["b01"], keeps_memory=True)
    assert [*rounds.run_steps(range(26, 40)).incidents] == ["b01"]


@pytest.mark.parametrize(("allowed_lateness", "expected"), [(None, 0), (900, 900)])
def test_timeline_of_a_client_has_its_declared_lateness(tmp_path, allowed_lateness, expected):
    accounts, transfers = tmp_path / "accounts.parquet", tmp_path / "transfers.parquet"
    ACCOUNTS.write_parquet(accounts)
    create_rows(np.arange(START_TIME - 30_000, START_TIME)).write_parquet(transfers)
    schedule = FeedSchedule(allowed_lateness=allowed_lateness)
    graphs = ScoredGraphs(tmp_path, feed=FeedObserver(tmp_path, schedule, lambda: START_TIME))
    columns = {name: name for name in ("src_bank", "dst_bank")}
    source = BankSource(accounts=accounts, transfers=transfers, columns=columns)
    graphs.ingest_snapshot(source, ModelVersion(0, create_policy(), {}, None))
    assert graphs.current.derived.timeline.wait_seconds == expected

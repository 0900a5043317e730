"""Rows that are only late, and what a declared lateness or a watermark changes."""

import polars as pl
import pytest

from fedspectra.signature.feed.schedule import FeedObservation, FeedSchedule
from tests.support.signature.stream import running_bank
from tests.support.signature.stream.running_bank import FAULTS, RunningBank


@pytest.mark.parametrize("order", ["oldest_first", "newest_first", "random"])
@pytest.mark.parametrize("pause_count", [8, 30])
def test_backlog_that_drains_beside_live_rows_is_no_incident(tmp_path, pause_count, order):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    bank.run_steps(pause_count, pl.DataFrame.clear)
    rows = pl.concat(map(bank.get_rows, range(13, 13 + pause_count)))
    rows = {"oldest_first": rows, "newest_first": rows.reverse()}.get(
        order, rows.sample(fraction=1, shuffle=True, seed=0)
    )
    bank.run_steps(2)
    for piece in rows.iter_slices(len(rows) // 12 + 1):
        bank.append_part(f"backlog-{bank.step}", piece)
        bank.run_steps(1)
    bank.run_steps(12)
    assert bank.describe_incidents() == []
    assert bank.entry.cursors["stream"].time >= bank.time - 600


def test_few_live_rows_beside_a_backlog_advance_the_feed(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    bank.run_steps(30, pl.DataFrame.clear)
    entry = bank.run_steps(1, lambda rows: pl.concat([bank.get_rows(13), rows.tail(5)]))[0]
    assert entry.feed.latest_time == bank.time


@pytest.mark.parametrize("fault", ["truncation", "lost_inbound"])
def test_sudden_drop_is_flagged_within_15_minutes_if_no_row_may_be_late(tmp_path, fault):
    bank = RunningBank(tmp_path, schedule=FeedSchedule(allowed_lateness=0))
    bank.run_steps(12)
    assert bank.run_steps(4, fault)[-1].flagged


@pytest.mark.parametrize(
    ("watermark_lag", "step_count", "is_flagged"), [(0, 4, True), (3600, 11, False)]
)
def test_watermark_replaces_the_allowed_lateness(
    tmp_path, monkeypatch, watermark_lag, step_count, is_flagged
):
    def observe_feed(time, arrived_at, _, schedule):
        return FeedObservation(time, arrived_at, time - watermark_lag, schedule)

    monkeypatch.setattr(running_bank, "FeedObservation", observe_feed)
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    assert bank.run_steps(step_count, "lost_inbound")[-1].flagged == is_flagged
    assert bank.run_steps(8, "lost_inbound")[-1].flagged


def test_drop_in_an_hourly_export_is_flagged_before_the_next_one(tmp_path):
    bank = RunningBank(tmp_path)
    for hour in range(4):
        rows = pl.concat(bank.get_rows(12 * hour + step) for step in range(1, 13))
        bank.step += 12
        bank.append_part(f"part-{hour}", FAULTS["lost_inbound" if hour == 3 else "healthy"](rows))
        bank.run_round()
    assert not bank.entry.flagged and bank.run_steps(1, pl.DataFrame.clear)[-1].flagged


def test_return_from_a_shift_back_is_no_pause_and_ends_the_incident_there(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    bank.run_steps(20, "shift_behind")
    corrected_at = bank.time
    (incident,) = bank.run_steps(20)[-1].incidents
    assert incident.kind == "time_shift" and 0 <= incident.ended_at - corrected_at <= 1800


def test_pause_that_interrupts_a_draining_backlog_is_no_incident(tmp_path):
    bank = RunningBank(tmp_path, step_count=144)
    bank.run_steps(12)
    bank.run_steps(20, pl.DataFrame.clear)
    bank.run_steps(2)
    bank.run_steps(20, pl.DataFrame.clear)
    for step in (*range(13, 33), *range(35, 55)):
        bank.append_part(f"backlog-{step}", bank.get_rows(step))
        bank.run_steps(1)
    bank.run_steps(12)
    assert bank.describe_incidents() == []
    assert bank.entry.cursors["stream"].time >= bank.time - 600

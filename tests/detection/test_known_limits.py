"""Healthy changes that open an incident, and faults that open none: see docs/detection.md."""

import copy
from dataclasses import replace

import polars as pl
import pytest

from benchmarks.stream_detection.replay import decide_consortium, report_feed
from fedspectra.protocol.policy import WeightingPolicy
from tests.support.detection.known_limits import (
    expect_failure,
)
from tests.support.detection.streams import STEP, replay_rows, report_healthy_bank
from tests.support.signature.stream.feeds import create_feed
from tests.support.signature.stream.running_bank import FAULTS, RunningBank, sample_share


@expect_failure("K14: under a day of rows from before the incident is left")
def test_phantom_incident_that_outlasts_its_lookback_closes_after_a_restart(tmp_path):
    bank = RunningBank(tmp_path, history_days=2)
    bank.run_steps(12, "wrong_mapping")
    for path in sorted(bank.parts.glob("day-*"))[:2]:
        path.unlink()
    bank.poll()
    bank.graphs.confirm_shrinkage()
    bank.poll()
    bank.restart()
    assert not bank.run_steps(20)[-1].flagged


@expect_failure("K15: a bank's own table cannot tell stopped business from lost rows")
def test_quarter_of_the_customers_that_stops_paying_is_no_incident():
    rows = create_feed().transfers
    assert not replay_rows(rows.filter((STEP < 10) | (pl.col("src") % 4 > 0))).incidents


def test_scaled_amounts_during_a_surge_are_an_incident():
    surge = create_feed(3, rows_per_slot=1600).transfers.filter(STEP.is_between(10, 30))
    rows = pl.concat([create_feed().transfers, surge])
    factor = 1 + 99 * STEP.is_between(10, 30)
    assert replay_rows(rows.with_columns(pl.col("amount") * factor)).incidents


def test_dead_feeds_at_most_banks_lose_trust():
    feeds = [create_feed(seed) for seed in (1, 2)]
    runs = [
        report_feed(replace(each, transfers=each.transfers.filter(STEP < 10))) for each in feeds
    ]
    decide_consortium([*runs, copy.deepcopy(report_healthy_bank(0))], WeightingPolicy())
    assert all(run.trusts[-1] < 0.5 for run in runs)


@expect_failure("Drop delay: for 25 minutes, lost rows are the same files as late ones")
def test_sudden_drop_is_flagged_within_15_minutes(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    assert bank.run_steps(4, "truncation")[-1].flagged


@expect_failure("K8: an alarm ends on slots in which its fault has become too weak to show")
def test_drop_that_becomes_weak_stays_an_incident(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    bank.run_steps(16, "random_drop")
    assert bank.run_steps(24, lambda rows: sample_share(rows, 0.93))[-1].flagged


def test_weak_drop_with_counter_ids_stays_one_incident():
    rows = create_feed().transfers.with_columns(transfer_id=pl.int_range(1, pl.len() + 1))
    drop_percent = pl.when(STEP > 24).then(4).when(STEP > 12).then(65).otherwise(0)
    run = replay_rows(rows.filter(pl.col("transfer_id").hash(1) % 100 >= drop_percent))
    assert all(run.flags[run.flags.index(True) :])


def test_export_that_pauses_for_3_hours_is_no_incident():
    rows = create_feed().transfers
    delivery_step = pl.when(STEP.is_between(10, 46)).then(46).otherwise(STEP)
    assert not replay_rows(rows.with_columns(step=delivery_step)).incidents


@expect_failure("False alarms: the outage's slots get only its credits, like a lost channel")
def test_outage_whose_credits_keep_the_payers_time_is_no_incident():
    rows, time = create_feed().transfers, pl.col("timestamp")
    delay = 16 * STEP.is_between(12, 27)
    rows = rows.with_columns(time + 300 * delay * (pl.col("src") < 10_000), STEP + delay)
    assert not replay_rows(rows).incidents


@expect_failure("K16: a payday has new pairs and reversed roles too")
@pytest.mark.parametrize("fault", ["wrong_mapping", "swapped"])
def test_wrong_accounts_during_a_surge_are_an_incident(fault):
    surge = create_feed(3, rows_per_slot=400).transfers.filter(STEP.is_between(10, 30))
    assert replay_rows(pl.concat([create_feed().transfers, FAULTS[fault](surge)])).incidents


@expect_failure("K16: before the first append, the files equal those of a bank with full windows")
def test_dead_feed_before_the_first_append_is_an_incident(tmp_path):
    bank = RunningBank(tmp_path, history_days=2, rows_per_slot=60)
    assert bank.run_steps(48, lambda rows: rows.clear())[-1].flagged

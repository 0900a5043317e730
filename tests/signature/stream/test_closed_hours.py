"""Faults and trust at banks that have rows only from 06:00 to 14:00."""

from dataclasses import replace
from itertools import islice
from random import Random

import polars as pl
import pytest

from benchmarks.stream_detection.replay import decide_consortium, report_feed
from benchmarks.stream_detection.scenarios import generate_feeds
from fedspectra.detection.incidents import compute_faulty_share
from fedspectra.protocol.evidence import HourRange
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.policy import WeightingPolicy
from tests.support.signature.stream.clock_limits import mark_open_bug
from tests.support.signature.stream.closed_hours import (
    swap_rows,
)
from tests.support.signature.stream.nightly_pauses import (
    CLOSING_STEP,
    HOUR,
    OPENING_STEP,
    create_bank,
    create_weekday_bank,
    select_business_hours,
)
from tests.support.signature.stream.running_bank import (
    DAY,
    DST,
    KINDS,
    SRC,
    STEP,
    TIME,
    RunningBank,
)

MONDAY = 4 * DAY


def add_returns(rows):
    """Return the rows of the business hours, with those of the last hour reversed."""
    is_return = TIME % DAY >= 13 * HOUR
    return select_business_hours(rows).with_columns(
        src=pl.when(is_return).then(DST).otherwise(SRC),
        dst=pl.when(is_return).then(SRC).otherwise(DST),
    )


def list_closed_hours(bank):
    return [hour for each in bank.report.feed.closed_hours for hour in range(each.start, each.stop)]


@pytest.mark.parametrize("fault", ["amount_scale", "swapped", "wrong_mapping"])
@pytest.mark.parametrize("onset_step", [CLOSING_STEP - 12, OPENING_STEP])
def test_fault_in_the_first_or_last_business_hour_is_flagged(tmp_path, fault, onset_step):
    bank = create_bank(tmp_path)
    assert not any(each.flagged for each in bank.run_steps(onset_step, select_business_hours))
    assert bank.run_steps(12, fault)[-1].flagged
    assert bank.describe_incidents() == [(KINDS.get(fault, fault), True)]


def test_healthy_rise_of_new_pairs_before_the_closing_time_is_no_incident():
    (feed,) = islice(generate_feeds(100, 6, 576, min_account_count=15_000, size_ratio=4), 1, 2)
    rows = feed.transfers.filter((TIME % DAY).is_between(8 * HOUR, 18 * HOUR, "left"))
    run = report_feed(replace(feed, transfers=rows.filter(STEP <= 108), step_count=108))
    decide_consortium([run], WeightingPolicy())
    assert not run.incidents


def test_daily_returns_are_no_incident_and_a_swap_of_three_times_their_length_is_one(tmp_path):
    bank = RunningBank(tmp_path / "healthy", prepare_history=add_returns, history_days=7)
    assert not any(each.flagged for each in bank.run_steps(CLOSING_STEP, add_returns))
    bank = RunningBank(tmp_path / "faulty", prepare_history=add_returns, history_days=7)
    assert not bank.run_steps(12, "swapped")[-1].flagged, "these rows equal returns that run early"
    assert bank.run_steps(24, "swapped")[-1].flagged
    bank.run_steps(CLOSING_STEP - 36, add_returns)
    assert [kind for kind, _ in bank.describe_incidents()] == ["swapped"]


@pytest.mark.parametrize("weekday", range(7))
def test_weekly_returns_before_the_closing_time_do_not_hide_a_longer_swap(tmp_path, weekday):
    def add_returns(rows):
        is_return = (TIME % DAY >= 12.5 * HOUR) & (weekday == TIME // DAY % 7)
        return select_business_hours(rows).with_columns(
            src=pl.when(is_return).then(DST).otherwise(SRC),
            dst=pl.when(is_return).then(SRC).otherwise(DST),
        )

    bank = RunningBank(tmp_path, prepare_history=add_returns, history_days=28)
    assert bank.run_steps(3 * 18, "swapped")[-1].flagged


@pytest.mark.parametrize("seed", range(2))
def test_weekly_batch_at_the_opening_does_not_hide_a_swap_before_the_closing_time(tmp_path, seed):
    def add_refunds(rows):
        rows = rows.filter((TIME % DAY).is_between(2 * HOUR, 10 * HOUR, "left"))
        payments = rows.filter((TIME // DAY % 7 == 1) & (TIME % DAY < 3 * HOUR))
        refunds = [
            payments.with_columns(pl.col("amount") * share, src=DST, dst=SRC)
            for share in (0.9, 0.5)
        ]
        return pl.concat([rows, *refunds]).sort(TIME)

    bank = RunningBank(tmp_path, seed, prepare_history=add_refunds, history_days=14)
    assert bank.run_steps(12, lambda rows: swap_rows(rows, TIME % 5 < 3))[-1].flagged


@pytest.mark.parametrize("early_minutes", [0, 15, 30, 60])
def test_weekly_returns_that_begin_early_are_no_incident(tmp_path, early_minutes):
    def add_weekly_returns(rows):
        is_return = (TIME % DAY >= 12.5 * HOUR) & (TIME // DAY % 7 == 6)
        return swap_rows(select_business_hours(rows), is_return)

    bank = RunningBank(tmp_path, prepare_history=add_weekly_returns, history_days=15)
    start = 12.5 * HOUR - 60 * early_minutes
    is_return = (TIME % DAY).is_between(start, start + 1.5 * HOUR, "left")
    entries = bank.run_steps(CLOSING_STEP, lambda rows: swap_rows(rows, is_return))
    assert not any(each.flagged for each in entries)


def test_daily_batch_of_returns_within_the_closed_hours_is_no_incident(tmp_path):
    def add_batch(rows):
        batch = rows.filter((TIME % DAY).is_between(20 * HOUR, 22 * HOUR, "left"))
        return pl.concat([select_business_hours(rows), swap_rows(batch, TIME > 0)]).sort(TIME)

    bank = RunningBank(tmp_path, prepare_history=add_batch, step_count=288)
    bank.run_steps(CLOSING_STEP + 96, add_batch)
    assert bank.describe_incidents() == []
    assert not {20, 21} & {hour % 24 for hour in list_closed_hours(bank)}


def test_scaled_amounts_at_a_bank_that_is_open_for_two_hours_are_flagged(tmp_path):
    def select_open_rows(rows):
        return rows.filter((TIME % DAY).is_between(9 * HOUR, 11 * HOUR, "left"))

    bank = RunningBank(tmp_path, prepare_history=select_open_rows, history_days=7)
    bank.run_steps(6)
    assert bank.run_steps(12, "amount_scale")[-1].flagged


@pytest.mark.parametrize(
    "onset_step",
    [24, pytest.param(CLOSING_STEP - 12, marks=mark_open_bug("Healthy closings have as many"))],
)
def test_wrong_mapping_of_a_third_of_the_rows_is_flagged(tmp_path, onset_step):
    def replace_receivers(rows):
        return rows.with_columns(dst=pl.when(TIME % 3 == 0).then(DST ^ 7).otherwise(DST))

    bank = RunningBank(tmp_path, prepare_history=select_business_hours, rows_per_slot=300)
    bank.run_steps(onset_step)
    assert bank.run_steps(12, replace_receivers)[-1].flagged


def test_feed_lists_nights_and_weekends_as_closed_hours(tmp_path):
    bank = create_weekday_bank(tmp_path)
    bank.run_steps(1)
    expected = [hour for hour in range(168) if hour >= 120 or not 6 <= hour % 24 < 14]
    assert list_closed_hours(bank) == expected
    bank.restart()
    bank.run_steps(1)
    assert list_closed_hours(bank) == expected


@pytest.mark.parametrize("has_dates", [False, True])
def test_bank_with_rows_at_night_has_no_closed_hours(tmp_path, has_dates):
    bank = RunningBank(tmp_path, has_dates=has_dates)
    assert bank.run_steps(2)[-1].feed.closed_hours == ()


def test_faulty_rows_within_the_closed_hours_lower_trust(tmp_path):
    bank = create_weekday_bank(tmp_path)
    bank.run_steps(CLOSING_STEP)
    assert bank.run_steps(24, "duplicate")[-1].flagged
    entry = bank.run_steps(24)[-1]
    assert not entry.flagged and entry.trust < 0.9


def test_trust_after_a_fault_follows_its_share_of_the_business_hours(tmp_path):
    bank = create_weekday_bank(tmp_path)
    bank.run_steps(6)
    bank.run_steps(24, "duplicate")
    entry = bank.run_steps(18)[-1]
    faulty_share = 0.5 * 2 / (5 * 8 + 4)
    assert entry.trust == pytest.approx(1 - 10 * faulty_share, abs=0.05)


@pytest.mark.parametrize("seed", range(20))
def test_faulty_share_equals_the_share_of_the_open_slots(seed):
    random = Random(seed)
    ranges = [HourRange(*sorted(random.sample(range(169), 2))) for _ in range(seed % 4)]
    first, onset, end, last = sorted(random.sample(range(-5000, 5000), 4))
    open_slots = [
        slot
        for slot in range(first, last)
        if not any(each.start <= slot // 12 % 168 < each.stop for each in ranges)
    ]
    incident = Incident(
        kind="duplicate",
        rate=0.5,
        evidence={},
        first_snapshot=1,
        opened_version=1,
        started_at=MONDAY + 300 * onset,
        ended_at=MONDAY + 300 * end,
    )
    share = compute_faulty_share([incident], MONDAY + 300 * first, MONDAY + 300 * last, ranges)
    faulty_count = sum(onset <= slot < end for slot in open_slots)
    assert share == pytest.approx(0.5 * faulty_count / max(len(open_slots), 1))

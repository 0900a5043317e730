"""Healthy days that have the rows of a fault: short days, batches, and routines that move."""

from dataclasses import replace

import polars as pl
import pytest

from tests.support.signature.stream.clock_limits import mark_open_bug
from tests.support.signature.stream.closed_hours import swap_rows
from tests.support.signature.stream.running_bank import DAY, STEP, TIME, RunningBank, sample_share
from tests.support.signature.stream.working_days import (
    HOUR,
    MONDAY,
    WEEKDAYS,
    create_scheduled_feed,
    replay_feed,
)


def test_saturday_that_closes_early_is_no_drop():
    feed = create_scheduled_feed((WEEKDAYS | {5: (7, 18)}, 0, 0, 5, 7), 22, step_count=600)
    rows = feed.transfers.filter(~(TIME - MONDAY).is_between(5 * DAY + 12 * HOUR, 6 * DAY))
    assert not replay_feed(replace(feed, transfers=rows)).incidents


@mark_open_bug("A rate that halves at once equals a random drop")
def test_saturday_batch_whose_rate_halves_is_no_drop():
    feed = create_scheduled_feed((WEEKDAYS | {5: (8, 13)}, 0, 0, 5, 7), 15, 0, 72, 200)
    rows = feed.transfers.filter((STEP <= 48) | (pl.int_range(pl.len()) % 2 == 0))
    assert not replay_feed(replace(feed, transfers=rows)).incidents


def test_first_fit_on_monday_with_five_days_of_history_is_no_drop():
    assert not replay_feed(create_scheduled_feed((WEEKDAYS, 0, 0, 0, 8), 5)).incidents


@pytest.mark.parametrize(
    "end_hour",
    [9, 9.5],
)
def test_end_of_the_morning_peak_is_no_drop(end_hour):
    feed = create_scheduled_feed((WEEKDAYS, 0, 0, 2, 8), 15, step_count=36, rows_per_slot=300)
    is_peak = HOUR * pl.when(STEP > 0).then(end_hour).otherwise(9.5) > TIME % DAY
    rows = pl.concat(
        [feed.transfers.filter(is_peak), sample_share(feed.transfers.filter(~is_peak), 0.55)]
    )
    assert not replay_feed(replace(feed, transfers=rows.sort(TIME))).incidents


@pytest.mark.parametrize(
    "history_days",
    [10, 15],
)
def test_returns_of_every_saturday_are_no_incident(history_days):
    feed = create_scheduled_feed((WEEKDAYS | {5: (8, 12)}, 0, 0, 5, 8), history_days)
    rows = swap_rows(feed.transfers, (TIME - MONDAY) // DAY % 7 == 5)
    assert not replay_feed(replace(feed, transfers=rows)).incidents


@pytest.mark.parametrize(
    "hours",
    [
        WEEKDAYS | {5: (7, 18)},
        WEEKDAYS,
    ],
)
def test_usual_saturday_is_no_drop(hours):
    feed = create_scheduled_feed((hours, 0, 0.03, 5, 5), 9, step_count=72, rows_per_slot=200)
    usual = create_scheduled_feed((WEEKDAYS, 0, 0.03, 5, 5), 9, step_count=72, rows_per_slot=200)
    rows = pl.concat([feed.transfers.filter(STEP == 0), usual.transfers.filter(STEP > 0)])
    run = replay_feed(replace(feed, transfers=rows))
    assert not run.incidents and min(run.trusts) > 0.6


@pytest.mark.parametrize("history_days", [4, 8])
def test_monday_is_no_dense_block(history_days):
    feed = create_scheduled_feed(
        (WEEKDAYS, 0, 0, 3, 12), history_days, seed=4, step_count=1224, rows_per_slot=60
    )
    assert "phantom" not in [each.kind for each in replay_feed(feed).incidents.values()]


@pytest.mark.parametrize("usual_hour", [24 + 17, 48 + 7])
def test_returns_at_the_opening_are_no_incident(usual_hour):
    feed = create_scheduled_feed((WEEKDAYS, 0, 0, 2, 7), 22)
    week_hour = (TIME - MONDAY) // HOUR % (7 * 24)
    is_return = week_hour == pl.when(TIME >= MONDAY).then(48 + 7).otherwise(usual_hour)
    rows = swap_rows(feed.transfers, is_return)
    assert not replay_feed(replace(feed, transfers=rows)).incidents


WEEK_HOUR = (TIME - MONDAY) // HOUR % (7 * 24)


@pytest.mark.parametrize(
    "return_hours",
    [
        [120 + 12],
        [96 + 17, 120 + 12],
    ],
)
def test_returns_of_friday_on_a_saturday_are_no_incident(return_hours):
    feed = create_scheduled_feed((WEEKDAYS | {5: (8, 13)}, 0, 0, 5, 11), 15)
    is_return = pl.when(TIME >= MONDAY).then(WEEK_HOUR.is_in(return_hours))
    rows = swap_rows(feed.transfers, is_return.otherwise(WEEK_HOUR == 96 + 17))
    assert not replay_feed(replace(feed, transfers=rows)).incidents


@pytest.mark.parametrize("is_skipped", [False, True])
def test_swap_from_the_opening_is_flagged_once_it_outlasts_a_routine(is_skipped):
    feed = create_scheduled_feed((WEEKDAYS, 0, 0, 2, 7), 22, step_count=36)
    is_return = (WEEK_HOUR == 24 + 17) & TIME.lt(MONDAY if is_skipped else feed.start_time)
    rows = swap_rows(feed.transfers, is_return | TIME.ge(feed.start_time))
    assert replay_feed(replace(feed, transfers=rows)).flags[-1]


@pytest.mark.parametrize("is_skipped", [False, True])
def test_routine_is_known_after_a_restart(tmp_path, is_skipped):
    def add_returns(rows):
        rows = rows.filter((TIME % DAY).is_between(2 * HOUR, 10 * HOUR, "left"))
        return swap_rows(rows, (WEEK_HOUR == 48 + 2) & TIME.lt(MONDAY + 7 * DAY * (not is_skipped)))

    bank = RunningBank(tmp_path, prepare_history=add_returns, history_days=22, rows_per_slot=60)
    bank.run_steps(1)
    bank.restart()
    assert not bank.run_steps(11, lambda rows: swap_rows(rows, TIME % 5 < 3))[-1].incidents


def test_first_hour_of_a_swap_has_the_rows_of_returns_that_were_moved():
    feed = create_scheduled_feed((WEEKDAYS, 0, 0, 2, 7), 22, step_count=36)
    is_past_return = (WEEK_HOUR == 24 + 17) & (TIME < MONDAY)
    moved = swap_rows(feed.transfers, is_past_return | ((TIME >= MONDAY) & (WEEK_HOUR == 48 + 7)))
    swapped = swap_rows(feed.transfers, is_past_return | TIME.ge(feed.start_time))
    is_in_first_hour = TIME.lt(feed.start_time + HOUR)
    assert moved.filter(is_in_first_hour).equals(swapped.filter(is_in_first_hour))
    assert not replay_feed(replace(feed, transfers=moved)).incidents
    assert replay_feed(replace(feed, transfers=swapped)).flags[-1]

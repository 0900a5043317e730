"""Faults and healthy days at banks whose working days are not Monday to Friday in UTC."""

from dataclasses import replace

import msgspec
import numpy as np
import polars as pl
import pytest

from benchmarks.stream_detection.replay import decide_consortium, report_feed
from fedspectra.protocol.policy import WeightingPolicy
from tests.signature.stream.feeds import HISTORY_END, create_feed
from tests.signature.stream.running_bank import DAY, FAULTS, KINDS, STEP, TIME, RunningBank
from tests.signature.stream.test_clock_limits import mark_open_bug

HOUR = 3600
MONDAY = (HISTORY_END // DAY - 2) * DAY
WEEKDAYS = dict.fromkeys(range(5), (7, 18))

# Name: the local opening hours by day from Monday, the UTC offset in hours, the share of the rows
# that remain in the other hours, and the local day and hour at which the history ends.
SCHEDULES = {
    "monday_to_saturday": (WEEKDAYS | {5: (7, 18)}, 0, 0, 5, 10),
    "half_saturday": (WEEKDAYS | {5: (8, 13)}, 0, 0, 5, 10),
    "sunday_to_thursday": (dict.fromkeys((6, 0, 1, 2, 3), (7, 18)), 3, 0, 6, 10),
    "thursday_to_sunday": (dict.fromkeys((3, 4, 5, 6), (7, 18)), 0, 0, 3, 10),
    "quiet_sunday": (dict.fromkeys(range(6), (0, 24)), 0, 0.25, 5, 10),
    "utc_plus_12": (WEEKDAYS, 12, 0, 0, 9),
    "utc_minus_10": (WEEKDAYS, -10, 0, 4, 14.5),
}


def create_scheduled_feed(schedule, history_days, seed=0, step_count=24, rows_per_slot=80):
    """Return a feed that has the rows of `schedule`, a value of `SCHEDULES`."""
    hours, utc_offset, closed_share, end_day, end_hour = schedule
    feed = create_feed(seed, step_count, history_days, rows_per_slot)
    end = int(MONDAY + end_day * DAY + (end_hour - utc_offset) * HOUR)
    local_time = TIME + utc_offset * HOUR - MONDAY
    is_open = [
        (local_time % (7 * DAY) - day * DAY).is_between(start * HOUR, stop * HOUR, "left")
        for day, (start, stop) in hours.items()
    ]
    is_kept = pl.any_horizontal(*is_open, pl.int_range(pl.len()) % 100 < 100 * closed_share)
    rows = feed.transfers.with_columns(TIME + end - HISTORY_END).filter(is_kept)
    return replace(feed, transfers=rows, start_time=end)


def replay_feed(feed, fault="healthy"):
    """Return the decisions on `feed`, whose rows have `fault` from step 7."""
    rows = pl.concat(
        [feed.transfers.filter(STEP < 7), FAULTS[fault](feed.transfers.filter(STEP >= 7))]
    )
    run = report_feed(replace(feed, transfers=rows))
    decide_consortium([run], WeightingPolicy())
    return run


@pytest.mark.parametrize("fault", ["amount_scale", "swapped", "wrong_mapping"])
@pytest.mark.parametrize("history_days", [8, 22])
@pytest.mark.parametrize("name", SCHEDULES)
def test_fault_on_any_working_day_is_flagged(name, history_days, fault):
    run = replay_feed(create_scheduled_feed(SCHEDULES[name], history_days), fault)
    assert not any(run.flags[:7]) and run.flags[-1]
    assert [each.kind for each in run.incidents.values()] == [KINDS.get(fault, fault)]

"""A weekly routine that is postponed from the closing time to the next opening."""

from dataclasses import replace

import polars as pl
import pytest

from tests.signature.stream.running_bank import TIME
from tests.signature.stream.test_clock_limits import mark_open_bug
from tests.signature.stream.test_closed_hours import swap_rows
from tests.signature.stream.test_working_days import (
    HOUR,
    MONDAY,
    WEEKDAYS,
    create_scheduled_feed,
    replay_feed,
)


@pytest.mark.parametrize(
    "usual_hour",
    [
        pytest.param(
            24 + 17, marks=mark_open_bug("The extra error applies only near the usual time of day")
        ),
        48 + 7,
    ],
)
def test_returns_at_the_opening_are_no_incident(usual_hour):
    feed = create_scheduled_feed((WEEKDAYS, 0, 0, 2, 7), 22)
    week_hour = (TIME - MONDAY) // HOUR % (7 * 24)
    is_return = week_hour == pl.when(TIME >= MONDAY).then(48 + 7).otherwise(usual_hour)
    rows = swap_rows(feed.transfers, is_return)
    assert not replay_feed(replace(feed, transfers=rows)).incidents

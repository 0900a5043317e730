"""Clock shifts at a bank that has rows only from 06:00 to 14:00."""

import polars as pl
import pytest

from tests.signature.stream.running_bank import DAY, TIME, RunningBank
from tests.signature.stream.test_clock_limits import mark_open_bug

HOUR = 3600
CLOSING_STEP, OPENING_STEP = 60, 252


def select_business_hours(rows):
    return rows.filter((TIME % DAY).is_between(6 * HOUR, 14 * HOUR, "left"))


def create_bank(directory):
    return RunningBank(
        directory, prepare_history=select_business_hours, rows_per_slot=40, step_count=288
    )


@pytest.mark.parametrize("shift_hours", [4, 5, 9])
def test_shift_forward_before_the_closing_time_is_flagged_until_it_ends(tmp_path, shift_hours):
    bank = create_bank(tmp_path)
    assert bank.run_steps(CLOSING_STEP - 30)[-1].feed.max_pause > 16 * HOUR
    bank.run_steps(10, lambda rows: rows.with_columns(TIME + shift_hours * HOUR))
    assert bank.describe_incidents()[-1:] == [("time_shift", True)]
    assert not bank.run_steps(20)[-1].flagged


@pytest.mark.parametrize("early_step_count", [0, 30])
def test_night_is_no_unusual_jump_even_after_an_early_closing(tmp_path, early_step_count):
    bank = create_bank(tmp_path)
    steps = range(1, CLOSING_STEP - early_step_count + 1)
    bank.append_part("day", pl.concat(map(bank.get_rows, steps)))
    bank.append_part("morning", bank.get_rows(OPENING_STEP + 1))
    bank.append_part("next", bank.get_rows(OPENING_STEP + 2))
    assert bank.report.feed.clock_jump >= 16 * HOUR and not bank.report.feed.is_unusual_jump


@mark_open_bug("A jump that skips under 90 minutes of business hours equals an early closing")
def test_shift_forward_in_the_last_hour_before_the_closing_time_is_flagged(tmp_path):
    bank = create_bank(tmp_path)
    bank.run_steps(CLOSING_STEP - 12)
    bank.run_steps(12, lambda rows: rows.with_columns(TIME + 5 * HOUR))
    assert bank.describe_incidents()[-1:] == [("time_shift", True)]

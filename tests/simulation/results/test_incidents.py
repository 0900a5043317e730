import polars as pl
import pytest

from fedspectra.simulation.results.incidents import summarize_incidents


def summarize_day(faulty, flagged, rate=0.2):
    return summarize_incidents(
        pl.DataFrame(
            {
                "bank_id": "a",
                "due_at": [300.0 * index for index in range(288)],
                "fault_rate": [rate if index in faulty else None for index in range(288)],
                "flagged": [index in flagged for index in range(288)],
            }
        )
    )


@pytest.mark.parametrize(
    ("first_flag", "rate", "caught", "in_time", "false_alarms"),
    [
        (13, 0.2, 1, 1, 0),
        (14, 0.2, 1, 0, 0),
        (14, 0.1, 1, 1, 0),
        (31, 0.2, 1, 0, 0),
        (32, 0.2, 0, 0, 1),
    ],
)
def test_delay_decides_whether_a_flag_is_in_time_late_or_false(
    first_flag, rate, caught, in_time, false_alarms
):
    summary = summarize_day(range(10, 20), range(first_flag, 50), rate)
    assert (summary.caught_count, summary.in_time_count) == (caught, in_time)
    assert summary.false_alarm_count == false_alarms
    assert summary.median_delay_seconds == (300 * (first_flag - 10) if caught else None)


def test_consecutive_flags_are_one_false_alarm():
    assert summarize_day((), (5, 6, 7, 100)).false_alarms_per_400_bank_days == 800

"""Shifted timestamps under random export periods, phases, delays and opening hours."""

import numpy as np
import pytest

from fedspectra.signature.feed.schedule import FeedObservation, FeedSchedule
from fedspectra.signature.feed.timing import FeedTiming
from tests.support.signature.exports import DAY, HOUR, MONDAY, ExportJob

SEEDS = range(6)
PERIODS = (300, 900, 1800, HOUR)
ALL_DAY, DAYTIME = (0, 24), (8, 18)
CLOSED, OPEN = [("time_shift", False)], [("time_shift", True)]


def check_incidents(expected, **settings):
    for seed in SEEDS:
        assert ExportJob(seed, **settings).run().describe_incidents() == expected, seed


@pytest.mark.parametrize("rows_per_hour", [0.5, 4, 240])
@pytest.mark.parametrize("row_hours", [ALL_DAY, DAYTIME])
@pytest.mark.parametrize("period", [*PERIODS, 4 * HOUR, DAY])
def test_healthy_feed_has_no_incident(period, row_hours, rows_per_hour):
    settings = {"row_hours": row_hours, "rows_per_hour": rows_per_hour, "max_delay": 600}
    check_incidents([], period=period, **settings)


@pytest.mark.parametrize("hours", [-5, -2, 2, 5, 24])
@pytest.mark.parametrize("row_hours", [ALL_DAY, DAYTIME])
@pytest.mark.parametrize("period", PERIODS)
def test_shift_is_one_incident_that_ends_with_it(period, row_hours, hours):
    check_incidents(
        CLOSED, period=period, row_hours=row_hours, shift=(35, 59, hours), max_delay=600
    )


@pytest.mark.parametrize("period", [300, HOUR])
@pytest.mark.parametrize(("hours", "end"), [(-2, 43), (-2, 50), (-2, 74), (-2, 999), (-24, 47)])
def test_shift_back_is_flagged_until_it_ends_by_day_or_night(period, hours, end):
    expected = OPEN if end == 999 else CLOSED
    check_incidents(expected, period=period, row_hours=DAYTIME, shift=(35, end, hours))


@pytest.mark.parametrize("hours", [-2, 2, 5, 24])
def test_shift_that_begins_at_night_is_flagged_until_it_ends(hours):
    check_incidents(CLOSED, row_hours=DAYTIME, shift=(24, 38, hours))


def test_shift_in_the_last_hour_before_the_closing_time_is_flagged():
    check_incidents(OPEN, row_hours=DAYTIME, shift=(41, 999, 5))


def test_shift_before_the_first_night_stays_flagged():
    check_incidents(OPEN, row_hours=DAYTIME, shift=(13, 999, -2))


@pytest.mark.parametrize("period", [300, 1800, HOUR])
@pytest.mark.parametrize("healthy_count", [2, 3])
def test_shift_after_the_first_appends_is_flagged_until_it_ends(period, healthy_count):
    onset = 12.01 + healthy_count * period / HOUR
    check_incidents(CLOSED, period=period, shift=(onset, onset + 5, 3))


def test_shift_forward_by_one_export_period_is_flagged_until_it_ends():
    check_incidents(CLOSED, period=HOUR, shift=(35, 40, 1))


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param({"shift": (26, 38, 1)}, id="like-daylight-saving-time"),
        pytest.param({"shift": (35, 40, -1), "period": HOUR}, id="like-a-second-file"),
        pytest.param({"shift": (12, 17, 3)}, id="like-a-gap-after-the-history"),
        pytest.param({"shift": (12.1, 17, 3)}, id="like-a-last-part-of-the-history"),
    ],
)
def test_correction_of_a_missed_shift_leaves_no_open_incident(settings):
    for seed in SEEDS:
        assert OPEN[0] not in ExportJob(seed, **settings).run().describe_incidents()


@pytest.mark.parametrize(("zone", "expected"), [("America/New_York", []), ("Europe/Zurich", OPEN)])
def test_declared_time_zone_decides_a_shift_of_one_hour_at_night(zone, expected):
    """New York changes to summer time on 2026-03-08, and Zurich three weeks later."""
    schedule = FeedSchedule(time_zone=zone)
    check_incidents(expected, start=130, end=160, shift=(146, 999, 1), schedule=schedule)


@pytest.mark.parametrize(("end", "expected"), [(48, CLOSED), (999, OPEN)])
def test_lost_state_during_a_shift_does_not_change_its_end(end, expected):
    job = ExportJob(row_hours=(7, 15), shift=(33, end, -1), lost_state_at=48)
    assert (outcome := job.run()).describe_incidents() == expected
    assert (outcome.incidents[0][2] or 55) < 56


def test_usual_opening_after_a_late_one_ends_a_corrected_shift():
    check_incidents(CLOSED, row_hours=DAYTIME, closed=(24, 33), shift=(35, 47, -1))


@pytest.mark.parametrize("period", [300, HOUR])
def test_shift_after_held_exports_is_flagged_until_it_ends(period):
    check_incidents(CLOSED, period=period, held=(30, 33), shift=(35, 40, 2))


@pytest.mark.parametrize("period", PERIODS)
@pytest.mark.parametrize(
    "settings",
    [
        pytest.param({"closed": (35, 36)}, id="lost-export"),
        pytest.param({"closed": (35, 40)}, id="outage"),
        pytest.param({"held": (35, 40)}, id="backlog"),
        pytest.param({"lag": (35, 60, 2)}, id="lasting-delay"),
        pytest.param({"lag": (24, 60, 2), "row_hours": DAYTIME}, id="delay-from-the-morning"),
        pytest.param({"closed": (39, 48), "row_hours": DAYTIME}, id="early-closing"),
        pytest.param({"closed": (24, 48), "row_hours": DAYTIME}, id="holiday"),
    ],
)
def test_late_or_absent_rows_are_no_shift(period, settings):
    check_incidents([], period=period, **settings)


def list_offsets(deliveries):
    """Return the published offset after each arrival time and its rows' times, from noon."""
    timing, offsets, noon = FeedTiming(), [], MONDAY + 12 * HOUR
    for arrival, times in deliveries:
        observation = FeedObservation(noon + arrival, noon + arrival)
        timing.record_delivery([noon + times], observation, True, False)
        offsets.append(timing.offsets.get_offset())
    return offsets


def create_part(step):
    return 300.0 * step - np.arange(0, 300, 10)


@pytest.mark.parametrize("speed", [2, 10, 300])
def test_replay_faster_than_real_time_shows_no_jump(speed):
    steps = [*range(100), *range(200, 300)]
    offsets = list_offsets((300 * i / speed, create_part(step)) for i, step in enumerate(steps))
    assert not any(each and each.jump_time for each in offsets)


@pytest.mark.parametrize("error", [-2 * HOUR, 2 * HOUR])
def test_correction_of_the_clients_own_clock_shows_no_jump(error):
    offsets = list_offsets((300 * s + error * (s > 20), create_part(s)) for s in range(40))
    assert (offsets[-1].seconds, offsets[-1].jump_time) == (-error, None)


def test_slower_source_that_outlasts_the_live_one_shows_no_jump():
    def create_rows(step):
        return np.concatenate([create_part(step - 24), create_part(step)][: 1 + (step < 40)])

    offsets = list_offsets((300 * step, create_rows(step)) for step in range(64))
    assert offsets[-1] and offsets[-1].jump_time is None


@pytest.mark.parametrize("seed", range(20))
def test_batch_posting_with_the_times_of_its_orders_shows_no_jump(seed):
    rng = np.random.default_rng(seed)
    live = [(300 * step, create_part(step)[::10]) for step in range(12)]
    posting = [(300 * step, rng.uniform(-12 * HOUR, 0, 12)) for step in range(12, 36)]
    assert list_offsets(live + posting)[-1].jump_time is None


def test_backlog_that_drains_between_sparse_live_rows_shows_no_jump():
    live = [(300 * step, create_part(step)[:2]) for step in (*range(6), *range(52, 56))]
    backlog = [(300 * step, create_part(step - 46)[:2]) for step in range(56, 62)]
    assert list_offsets(live + backlog)[-1].jump_time is None


@pytest.mark.xfail(reason="the larger series becomes the live one", strict=True)
def test_backlog_that_drains_beside_the_first_live_rows_shows_no_jump():
    def create_rows(step):
        return np.concatenate([create_part(step - 24), create_part(step)[::2]][step > 2 :])

    offsets = list_offsets((300 * step, np.sort(create_rows(step))) for step in range(12))
    assert (offsets[-1].seconds, offsets[-1].jump_time) == (0, None)

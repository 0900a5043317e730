"""The checker's clock, written from docs/weighting.md, agrees with the detector's."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fedspectra.detection.clocks import align_clock, observe_feed
from fedspectra.protocol.evidence import FeedStatus, Interval
from tests.faults.checker.detector.clocks import Clock

JUMPS = (-86_400, -7200, -3600, -1800, 1800, 3600, 7200, 36_000)


def test_shift_and_offset_agree_for_random_jumps_and_periods():
    seen = set()
    for seed in range(400):
        random, clock, model = Random(seed), None, Clock(reported_at=0, delivered_at=0)
        period, peer_period = random.choice([300, 900, 3600]), random.choice([300, 3600])
        now = shift = previous_shift = jump = 0
        for time in range(period, 60 * period, period):
            if (draw := random.random()) < 0.08:
                jump = random.choice(JUMPS)
                previous_shift, shift = shift, shift + jump
            elif draw < 0.12:
                jump, shift = random.choice([0, previous_shift - shift]), previous_shift
            feed = FeedStatus(
                window_start=0,
                latest_time=time + shift,
                clock_jump=jump,
                max_pause=76_800 * (seed % 2),
            )
            clock, interval = observe_feed(clock, feed, True, now, Interval(token="", snapshot=1))
            expected = model.observe_feed(
                msgspec.to_builtins(feed), True, now, {"start_time": None, "end_time": None}
            )
            deviation = interval.scores["clock_offset"].deviation
            assert deviation == expected["scores"]["clock_offset"][0], seed
            now = max(now, (time - period * (random.random() < 0.2)) // peer_period * peer_period)
            clock = align_clock(clock, now)
            model.align_offset(now)
            assert (clock.is_shifted, clock.offset) == (model.is_shifted, model.offset), seed
            seen.add((clock.has_partial_shift, bool(clock.interrupted_shift)))
    assert {(True, False), (False, True)} <= seen


@pytest.mark.parametrize("has_usual_opening", [False, True])
def test_night_that_the_time_has_mostly_passed_is_routine_with_a_usual_opening(has_usual_opening):
    clock, model = None, Clock(reported_at=0, delivered_at=0)
    times = {"start_time": None, "end_time": None}
    evening = FeedStatus(window_start=0, latest_time=0, max_pause=76_800)
    morning = replace(
        evening, latest_time=57_600, clock_jump=57_600, has_usual_opening=has_usual_opening
    )
    for now in range(0, 36_001, 3600):
        feed = morning if now == 36_000 else evening
        clock, _ = observe_feed(clock, feed, False, now, Interval(token="", snapshot=1))
        model.observe_feed(msgspec.to_builtins(feed), False, now, times)
    assert clock.has_routine_jump == model.is_routine == has_usual_opening


@pytest.mark.parametrize(("step_hours", "stale_hour"), [(14, 8), (38, 8), (18, 4)])
def test_holiday_in_one_step_leaves_a_third_of_the_routine_pause(step_hours, stale_hour):
    clock, model = None, Clock(reported_at=0, delivered_at=0)
    feed = FeedStatus(window_start=0, latest_time=0, max_pause=614_400, weekday_pause=76_800)
    times, is_stale = {"start_time": None, "end_time": None}, []
    for hour in (0, *range(step_hours, step_hours + 12)):
        clock, interval = observe_feed(
            clock, feed, False, 3600 * hour, Interval(token="", snapshot=1)
        )
        expected = model.observe_feed(msgspec.to_builtins(feed), False, 3600 * hour, times)
        assert (interval and interval.weight) == (expected and expected["weight"])
        is_stale.append(interval is not None)
    # The first hour beyond the routine pause is the initial export period.
    assert is_stale[1:].index(True) == stale_hour + 1

"""Feeds with random opening hours, export periods and delays."""

from random import Random

import pytest

from tests.support.signature.exports import HOUR, ExportJob

PERIODS = (300, 900, 1800, HOUR)
CLOSED, OPEN = [("time_shift", False)], [("time_shift", True)]


def run_job(seed, periods=PERIODS, **settings):
    random = Random(seed)
    row_hours = (random.randint(5, 9), random.randint(17, 22))
    return ExportJob(
        seed, random.choice(periods), row_hours=row_hours, max_delay=600, **settings
    ).run()


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        pytest.param({}, [], id="healthy"),
        pytest.param({"closed": (24, 48)}, [], id="holiday"),
        pytest.param({"shift": (35, 59, 2)}, CLOSED, id="shift-forward"),
        pytest.param({"shift": (24, 999, 24)}, OPEN, id="wrong-date-from-the-night"),
    ],
)
def test_incidents_do_not_depend_on_the_opening_hours(settings, expected):
    for seed in range(12):
        assert run_job(seed, **settings).describe_incidents() == expected, seed


@pytest.mark.parametrize(("period", "end"), [(300, 59), (300, 74), (300, 999), (HOUR, 43)])
def test_shift_back_is_flagged_until_it_ends(period, end):
    for seed in range(30):
        outcome = run_job(seed, [period], shift=(35, end, -2))
        assert outcome.describe_incidents() == (OPEN if end == 999 else CLOSED), seed


@pytest.mark.parametrize("seed", [13, 28])
def test_lasting_shift_back_of_hourly_exports_stays_flagged_through_the_evening(seed):
    assert run_job(seed, [HOUR], shift=(59, 999, -2)).describe_incidents() == OPEN


@pytest.mark.parametrize("period", PERIODS)
def test_outage_of_5_hours_lowers_trust_until_it_ends(period):
    for seed in range(6):
        outcome = ExportJob(seed, period, held=(35, 40), max_delay=600).run()
        assert (outcome.incidents, outcome.trusts[39], outcome.trusts[41.5]) == ([], 0.25, 1), seed


@pytest.mark.parametrize("period", [300, HOUR])
def test_timestamps_of_another_time_zone_cost_no_trust(period):
    outcome = ExportJob(period=period, shift=(-999, 999, -5)).run()
    assert (outcome.incidents, min(outcome.trusts.values())) == ([], 1)


@pytest.mark.parametrize("lead_hours", [6, 30 * 24])
def test_one_part_from_the_future_neither_opens_an_incident_nor_hides_a_dead_feed(lead_hours):
    outcome = ExportJob(shift=(34.99, 35.08, lead_hours), held=(37, 999)).run()
    assert outcome.describe_incidents() == [("stale", True)]
    assert outcome.trusts[37] == 1 and outcome.trusts[37.5] < 0.5

"""A silent feed loses trust soon, and is an incident only once a schedule has been missed."""

import msgspec
import pytest

from fedspectra.signature.feed.schedule import FeedSchedule
from tests.support.signature.exports import DAY, HOUR, ExportJob

SEEDS = range(6)
DAYTIME = (8, 18)


@pytest.mark.parametrize("period", [300, 1800, HOUR])
def test_dead_feed_loses_trust_and_is_an_incident_within_a_day(period):
    for seed in SEEDS:
        outcome = ExportJob(seed, period, held=(35, 70)).run()
        ((kind, opened_at, closed_at),) = outcome.incidents
        due_at = 35 + period / HOUR
        assert outcome.trusts[35] == 1 and outcome.trusts[round(12 * due_at + 5) / 12] < 0.5
        assert kind == "stale" and 55 < opened_at <= due_at + 24 and closed_at == 70


def test_outage_of_5_hours_lowers_trust_until_it_ends():
    outcome = ExportJob(held=(35, 40)).run()
    assert (outcome.incidents, outcome.trusts[39], outcome.trusts[40]) == ([], 0.25, 1)


def test_feed_that_does_not_start_in_the_morning_loses_trust_within_an_hour():
    outcome = ExportJob(rows_per_hour=999, row_hours=DAYTIME, row_day_count=5, held=(20, 999)).run()
    assert outcome.trusts[32] == 1 and outcome.trusts[33] < 0.5
    assert 56 < outcome.incidents[0][1] < 58


def test_dead_daily_export_is_an_incident_a_day_after_it_was_due():
    for seed in SEEDS:
        outcome = ExportJob(seed, DAY, start=0, end=330, held=(216, 999)).run()
        overdue_at = min(hour for hour, trust in outcome.trusts.items() if trust < 1)
        assert 216 < overdue_at < 241 and outcome.incidents[0][1] < overdue_at + 26


@pytest.mark.parametrize("period", [300, HOUR, 4 * HOUR])
@pytest.mark.parametrize("rows_per_hour", [2, 240])
@pytest.mark.parametrize("start", [12, 108])
def test_job_that_runs_only_in_business_hours_is_no_incident(period, rows_per_hour, start):
    settings = {"export_hours": DAYTIME, "export_day_count": 5, "start": start, "end": start + 340}
    for seed in range(2):
        outcome = ExportJob(seed, period, rows_per_hour, **settings).run()
        trusts = [trust for hour, trust in outcome.trusts.items() if hour > start + 170]
        assert outcome.incidents == []
        assert sum(trust < 0.5 for trust in trusts) <= 0.02 * len(trusts), "it has been learned"


def test_small_bank_keeps_its_trust_in_its_first_night_and_weekend_without_exports():
    job = ExportJob(rows_per_hour=60, export_hours=DAYTIME, export_day_count=5, end=200)
    assert min(job.run().trusts.values()) == 1


@pytest.mark.parametrize("day", [1, 4, 7])
@pytest.mark.parametrize("period", [300, HOUR, DAY])
def test_single_holiday_is_no_incident(day, period):
    settings = {"row_hours": DAYTIME, "row_day_count": 5, "closed": (24 * day, 24 * day + 24)}
    for seed in SEEDS:
        assert ExportJob(seed, period, end=230, **settings).run().incidents == [], seed


@pytest.mark.parametrize("day", [1, 3, 7])
@pytest.mark.parametrize("period", [300, HOUR, DAY])
def test_two_holidays_of_a_small_bank_are_no_incident_unlike_a_third_day(day, period):
    settings = {"row_hours": DAYTIME, "row_day_count": 5, "rows_per_hour": 40, "end": 400}
    for seed in SEEDS:
        job = ExportJob(seed, period, closed=(24 * day, 24 * day + 48), **settings)
        assert job.run().incidents == [], seed
    ((kind, opened_at, _),) = ExportJob(0, period, held=(24 * 8, 999), **settings).run().incidents
    assert kind == "stale" and opened_at < 24 * 11 + period / HOUR


def test_lost_state_neither_delays_nor_ends_the_incident_of_a_dead_feed():
    expected = ExportJob(held=(35, 80)).run()
    assert all(ExportJob(held=(35, 80), lost_state_at=h).run() == expected for h in (40, 70))


@pytest.mark.parametrize("period", [300, HOUR])
@pytest.mark.parametrize(("stop", "due_at"), [(35, 35), (20, 32)])
def test_declared_export_is_missed_after_its_allowed_lateness(period, stop, due_at):
    schedule = FeedSchedule(
        time_zone="Europe/Zurich",
        export_interval=period,
        allowed_lateness=900,
        business_hours=("Mon-Fri 09:00-19:00",),
    )
    job = ExportJob(period=period, export_hours=DAYTIME, held=(stop, 999), schedule=schedule)
    ((kind, opened_at, _),) = job.run().incidents
    assert kind == "stale" and due_at + 0.25 <= opened_at <= due_at + (period + 1500) / HOUR


@pytest.mark.parametrize("rows_per_hour", [1, 10, 240])
@pytest.mark.parametrize("row_hours", [(0, 24), DAYTIME])
def test_declared_interval_is_quiet_in_hours_without_rows(rows_per_hour, row_hours):
    schedule = FeedSchedule(export_interval=300)
    for seed in SEEDS:
        job = ExportJob(seed, 300, rows_per_hour, row_hours, max_delay=600, schedule=schedule)
        assert job.run().incidents == [], seed


@pytest.mark.parametrize("export_interval", [None, 300])
def test_declared_holidays_cost_no_trust(export_interval):
    holidays = ["2026-03-03", "2026-03-04"]
    settings = {"time_zone": "UTC", "holidays": holidays, "export_interval": export_interval}
    schedule = msgspec.convert(settings, FeedSchedule)
    outcome = ExportJob(row_hours=DAYTIME, closed=(24, 72), schedule=schedule).run()
    assert outcome.incidents == [] and min(outcome.trusts.values()) == 1

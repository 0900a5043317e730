"""The rate of an incident that only the daily totals of a stream show."""

import pytest

from tests.detection.reconciliation.network import Rounds
from tests.detection.reconciliation.test_interruptions import MIDNIGHT, DailyNetwork

PARTIAL_FIRST_DAY = pytest.mark.xfail(
    reason="daily_incident_keeps_first_rate: later days do not update the first day's estimate",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("first_step", [MIDNIGHT, pytest.param(60, marks=PARTIAL_FIRST_DAY)])
def test_daily_incident_has_the_rate_of_its_drop_after_three_days(first_step):
    network = DailyNetwork(3)
    network.scale_rows(1, 0.6, first_step)
    (incident,) = Rounds(network).run_steps(range(0, network.step_count, 12)).incidents["b01"]
    assert incident.rate == pytest.approx(0.4, abs=0.1)

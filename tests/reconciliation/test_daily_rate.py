"""The rate of an incident that only the daily totals show."""

import pytest

from tests.support.reconciliation import MIDNIGHT, DailyNetwork, Rounds


@pytest.mark.parametrize("is_stream", [True, False])
@pytest.mark.parametrize("first_step", [MIDNIGHT, 12, 60, 100])
def test_daily_incident_has_the_rate_of_its_drop_after_three_days(first_step, is_stream):
    network = DailyNetwork(3, is_stream=is_stream)
    network.scale_rows(1, 0.6, first_step)
    (incident,) = Rounds(network).run_steps(range(0, network.step_count, 12)).incidents["b01"]
    assert incident.rate == pytest.approx(0.4, abs=0.1)

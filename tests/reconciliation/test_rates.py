"""The rate and the onset of an incident that the counts show."""

import pytest

from tests.support.reconciliation import MIDNIGHT, DailyNetwork, Network, Rounds


@pytest.mark.parametrize("is_stream", [True, False])
@pytest.mark.parametrize("first_step", [MIDNIGHT, 12, 60, 100])
def test_daily_incident_has_the_rate_of_its_drop_after_three_days(first_step, is_stream):
    network = DailyNetwork(3, is_stream=is_stream)
    network.scale_rows(1, 0.6, first_step)
    (incident,) = Rounds(network).run_steps(range(0, network.step_count, 12)).incidents["b01"]
    assert incident.rate == pytest.approx(0.4, abs=0.1)


@pytest.mark.parametrize("rate", [0.2, 0.5])
def test_first_rate_of_a_drop_omits_the_partly_healthy_slot_of_its_onset(rate):
    network = Network(step_count=7, row_count=1000)
    network.scale_rows(1, 1 - 0.4 * rate, 4, 5)
    network.scale_rows(1, 1 - rate, 5)
    (incident,) = Rounds(network).run_steps().incidents["b01"]
    assert incident.rate == pytest.approx(rate, rel=0.12)

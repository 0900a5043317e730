"""The rate and the onset of an incident that the counts show."""

import statistics
from types import SimpleNamespace

import pytest

from fedspectra.detection.incident_reports import create_reports, format_incident_time
from tests.support.reconciliation import MIDNIGHT, START, DailyNetwork, Network, Rounds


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


@pytest.mark.parametrize("first_step", [-START, MIDNIGHT])
def test_onset_is_unknown_if_the_drop_spans_all_compared_days(first_step):
    network = DailyNetwork(2)
    network.scale_rows(1, 0.6, first_step)
    (incident,) = Rounds(network).run_steps(range(0, network.step_count, 12)).incidents["b01"]
    entry = SimpleNamespace(client_id="b01", incidents=[incident], counterparty_counts=None)
    (report,) = create_reports(entry, current_time=0)
    is_unknown = first_step == -START
    assert (format_incident_time(report, "started_at") == "unknown") == is_unknown
    assert report.summary.endswith("or earlier") == is_unknown


@pytest.mark.xfail(reason="references with the same drop count until they are flagged", strict=True)
def test_first_rates_of_a_drop_that_30_percent_of_the_banks_share_are_unbiased():
    network = Network((1,) * 30, step_count=7, row_count=60)
    for bank in range(9):
        network.scale_rows(bank, 0.8, 4)
    rates = [each.rate for (each,) in Rounds(network).run_steps().incidents.values()]
    assert statistics.median(rates) == pytest.approx(0.2, rel=0.1)

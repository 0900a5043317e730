"""A stream with dates only, whose days are its only reconciled periods."""

import pytest

from fedspectra.protocol.incident import Incident
from fedspectra.reconciliation.incidents import summarize_incidents
from tests.support.reconciliation import MIDNIGHT, DailyNetwork, Rounds


@pytest.mark.parametrize("last_step", [MIDNIGHT + 72, MIDNIGHT + 84])
def test_incident_closes_with_the_snapshot_that_appends_the_missing_rows(last_step):
    network = DailyNetwork(1)
    true_counts = network.counts.copy()
    network.scale_rows(1, 0.6, 0, MIDNIGHT)
    rounds = Rounds(network).run_steps(range(0, last_step + 1, 12))
    assert [each.is_open for each in rounds.incidents["b01"]] == [True]
    network.counts = true_counts
    rounds.run_steps([last_step + 12] * 4)
    assert {key: [i.is_open for i in each] for key, each in rounds.incidents.items()} == {
        "b01": [False]
    }


def test_stale_incident_explains_missing_rows_only_at_a_bank_with_slots():
    stale = Incident(kind="stale", rate=1.0, evidence={}, first_snapshot=1, opened_version=1)
    assert summarize_incidents([stale], has_slots=True).open_signs == (True, False)
    assert summarize_incidents([stale], has_slots=False).open_signs == (False, False)


@pytest.mark.parametrize("lost_slot_count", [10, 14, 18, 24])
def test_incident_of_a_short_loss_closes_after_clean_days(lost_slot_count):
    network = DailyNetwork(4, sizes=(1,) * 4, row_count=20)
    network.scale_rows(1, 0, 24, 24 + lost_slot_count)
    incidents = Rounds(network).run_steps(range(0, MIDNIGHT + 2 * 288 + 96, 24)).incidents
    assert [each.is_open for each in incidents["b01"]] == [False]

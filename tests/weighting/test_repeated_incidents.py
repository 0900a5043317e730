"""Later incidents neither undo an acceptance nor hide the faulty rows that are in the window."""

import pytest

from fedspectra.detection.incidents import MAX_INCIDENT_COUNT
from tests.support.weighting.readmission import WINDOW_SLOT_COUNT, send_slots
from tests.support.weighting.rounds import Consortium


def send_incidents(consortium, count):
    for _ in range(count):
        assert send_slots(consortium, 3, True).flagged
        entry = send_slots(consortium, 40, False)  # A longer time than any pause of one fault.
    return entry


def test_acceptance_outlasts_the_limit_of_incidents():
    consortium = Consortium(0)
    send_slots(consortium, 5, True)
    send_slots(consortium, 1, True, accepted_baselines=["bank"])
    accepted, *others = send_incidents(consortium, MAX_INCIDENT_COUNT + 2).incidents
    assert accepted.is_accepted and len(others) == MAX_INCIDENT_COUNT - 1


def test_trust_follows_a_month_of_nightly_faults():
    consortium = Consortium(0)
    entry = send_incidents(consortium, 30)
    faulty_share = 0.5 * 3 * 30 / (WINDOW_SLOT_COUNT + consortium.version)
    assert entry.trust == pytest.approx(1 - 10 * faulty_share, abs=0.03)

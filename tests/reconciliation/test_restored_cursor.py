"""After a restore or an outage, an incident ends with its fault, and not with that gap."""

import copy

import pytest

from tests.support.reconciliation import FIRST_SLOT, START, Network, Rounds


@pytest.mark.parametrize("event", ["restore", "outage"])
@pytest.mark.parametrize("periods", [[(3, 10)], [(3, 100)], [(3, 10), (60, 70)]], ids=str)
def test_incident_ends_with_the_last_faulty_slot_of_a_gap(periods, event):
    network = Network((1,) * 5, 136)
    for period in periods:
        network.scale_rows(1, 0.8, *period)
    rounds = Rounds(network).run_steps(range(9))
    backup = copy.deepcopy(rounds.state)
    rounds.run_steps(range(9, 130, 12), lambda bank, step: bank != 1 or event == "restore")
    if event == "restore":
        rounds.state = backup
    else:
        rounds.restart_banks(["b01"], keeps_memory=True)
    ((name, (incident,)),) = rounds.run_steps(range(130, 136)).incidents.items()
    assert name == "b01" and not incident.is_open
    assert 0 <= incident.ended_at // 300 - FIRST_SLOT - START - periods[-1][1] <= 6


def test_incident_stays_open_if_its_fault_has_returned_by_the_end_of_a_gap():
    network = Network((1,) * 5, 136)
    for period in ((3, 10), (120, 136)):
        network.scale_rows(1, 0.8, *period)
    rounds = Rounds(network).run_steps(range(9)).run_steps(range(130, 136))
    (incident,) = rounds.incidents["b01"]
    assert incident.is_open

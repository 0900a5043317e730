"""A streaming bank whose key is replaced keeps its accepted changes and its faulty periods."""

import pytest

from fedspectra.detection.incident_reports import create_reports
from fedspectra.reconciliation.incidents import NEVER, summarize_incidents
from tests.support.weighting.readmission import (
    WINDOW_SLOT_COUNT,
    revoke_bank,
    send_slots,
)
from tests.support.weighting.rounds import Consortium, create_contribution, create_policy


@pytest.mark.parametrize("aggregation", ["fidelity", "fedavg"])
def test_readmitted_bank_keeps_its_acceptance(aggregation):
    consortium = Consortium(0)
    assert send_slots(consortium, 5, True).flagged
    incidents = send_slots(consortium, 1, True, accepted_baselines=["bank"]).incidents
    consortium.policy = create_policy(aggregation=aggregation)
    revoke_bank(consortium)
    assert [each.is_accepted for each in incidents] == [True]
    assert send_slots(consortium, 1, False).incidents == incidents


@pytest.mark.parametrize("healthy_slot_count", [0, 20])
def test_trust_of_readmitted_bank_follows_its_faulty_rows(healthy_slot_count):
    consortium = Consortium(0)
    send_slots(consortium, 20, True)
    if healthy_slot_count:
        assert not send_slots(consortium, healthy_slot_count, False).flagged
    revoke_bank(consortium)
    entry = send_slots(consortium, 1, False)
    faulty_share = 0.5 * 20 / (WINDOW_SLOT_COUNT + 21 + healthy_slot_count)
    assert not entry.flagged and entry.trust == pytest.approx(1 - 10 * faulty_share, abs=0.03)
    (report,) = create_reports(entry, 0)
    assert report.resolution == ("fixed" if healthy_slot_count else "revoked")


def test_fault_that_outlasts_a_revocation_is_a_new_incident():
    consortium = Consortium(0)
    send_slots(consortium, 5, True)
    revoke_bank(consortium)
    closed = send_slots(consortium, 1, False).incidents
    assert summarize_incidents(closed, has_slots=True).explained_days == (NEVER, NEVER)
    assert [each.is_open for each in send_slots(consortium, 5, True).incidents] == [False, True]


def test_acceptance_covers_the_part_of_a_change_before_a_revocation():
    consortium = Consortium(0)
    send_slots(consortium, 20, True)
    revoke_bank(consortium)
    first, second = send_slots(consortium, 5, True, age=20).incidents
    assert second.started_at == first.ended_at
    send_slots(consortium, 1, True, accepted_baselines=["bank"])
    assert send_slots(consortium, 1, False).trust == 1


def test_acceptance_does_not_cover_a_revoked_fault_that_was_fixed():
    consortium = Consortium(0)
    send_slots(consortium, 20, True)
    revoke_bank(consortium)
    send_slots(consortium, 20, False)
    send_slots(consortium, 1, False, accepted_baselines=["bank"])
    send_slots(consortium, 5, True)
    entry = send_slots(consortium, 1, True, accepted_baselines=["bank"])
    assert [each.is_accepted for each in entry.incidents] == [False, True]


@pytest.mark.parametrize("is_absent", [False, True])
def test_acceptance_beside_a_revocation_takes_effect(is_absent):
    consortium, changes = Consortium(0), {"accepted_baselines": ["bank"]}
    send_slots(consortium, 20, True)
    revoke_bank(consortium)
    if is_absent:
        consortium.run_round([create_contribution("other")], **changes)
    entry = send_slots(consortium, 1, not is_absent, **{} if is_absent else changes)
    assert [each.is_accepted for each in entry.incidents] == [True] and entry.trust == 1

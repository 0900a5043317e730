"""A drop is found whatever the export periods of the bank and of its counterparties."""

import pytest

from tests.support.reconciliation import Network, Rounds

ONSET_STEP = 36


def run_exports(network, periods, is_subject_first):
    """Run two rounds per step. In the first, only b01 or only the others have the step's export."""
    rounds = Rounds(network)
    for step in range(network.step_count):
        for is_complete in (False, True):
            sent = {}
            for bank, (name, period) in enumerate(zip(network.ids, periods, strict=True)):
                has_step = is_complete or (bank == 1) == is_subject_first
                exported = max(step - (not has_step), 0) // period * period
                sent[name] = network.create_counts(bank, exported)
            rounds.run_round(sent)
    return rounds


@pytest.mark.parametrize("is_subject_first", [False, True])
@pytest.mark.parametrize(("own_period", "other_period"), [(1, 6), (6, 1), (6, 6), (1, 3), (3, 6)])
def test_drop_is_flagged_within_an_hour(own_period, other_period, is_subject_first):
    network = Network((1,) * 5, step_count=ONSET_STEP + 14)
    network.scale_rows(1, 0.75, ONSET_STEP)
    periods = [own_period if bank == 1 else other_period for bank in range(5)]
    ((name, (incident,)),) = run_exports(network, periods, is_subject_first).incidents.items()
    assert name == "b01" and incident.opened_version > 2 * ONSET_STEP

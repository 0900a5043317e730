"""Rows that arrive hours after their timestamps open no incident, and hide no drop."""

import numpy as np
import pytest

from fedspectra.reconciliation.series import CREDIT, DEBIT
from tests.support.reconciliation import START, Network, Rounds

BATCH_PERIOD = 72


class LateNetwork(Network):
    """The `late_rows` of b01, by [slot, direction, counterparty], arrive every `BATCH_PERIOD`."""

    def delay_rows(self, share, direction, first_step=-START):
        self.late_rows = np.zeros_like(self.counts[:, 1])
        span = slice(START + first_step, None), direction
        self.late_rows[span] = self.rng.binomial(self.counts[:, 1][span], share)
        self.counts[:, 1] -= self.late_rows

    def create_counts(self, bank, step):
        if bank != 1:
            return super().create_counts(bank, step)
        stop = START + (step + 12) // BATCH_PERIOD * BATCH_PERIOD - 24
        self.counts[:stop, 1] += self.late_rows[:stop]
        counts = super().create_counts(bank, step)
        self.counts[:stop, 1] -= self.late_rows[:stop]
        return counts


def create_payer_time_network(step_count, first_late_step=-START):
    """40% of the credits settle in batches. Only b01 stamps them with the payer's time."""
    network = LateNetwork((1,) * 5, step_count, batch_share=0.4)
    network.counts[:, 1, CREDIT] = network.counts[:, :, DEBIT, 1]
    network.delay_rows(0.4, CREDIT, first_late_step)
    return network


@pytest.mark.parametrize("first_late_step", [-START, 8])
def test_credits_with_the_payers_time_open_no_incident_after_a_start(first_late_step):
    rounds = Rounds(create_payer_time_network(70, first_late_step))
    assert rounds.run_steps(range(0, 70, 2)).incidents == {}


def test_drop_at_a_bank_whose_credits_have_the_payers_time_is_found_and_ends():
    network = create_payer_time_network(190)
    network.scale_rows(1, 0.85, 140, 165)
    steps = [*range(0, 140, 4), *range(140, 190)]
    ((name, (incident,)),) = Rounds(network).run_steps(steps).incidents.items()
    assert name == "b01" and "missing_rows" in incident.evidence
    assert 140 < steps[incident.opened_version - 1] <= 152
    assert not incident.is_open


def test_restarted_bank_remembers_that_a_source_is_late():
    network = LateNetwork((1,) * 5, 260)
    network.delay_rows(0.3, slice(None))
    rounds = Rounds(network).run_steps(range(0, 200, 4))
    incidents = rounds.incidents
    assert not any(each.is_open for listed in incidents.values() for each in listed)
    rounds.restart_banks(["b01"], keeps_memory=True)
    assert rounds.run_steps(range(200, 260, 4)).incidents == incidents


def test_slow_backlog_of_earlier_days_opens_no_incident():
    network = Network((1,) * 5, 500, batch_share=0.3, row_count=30)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0, 60, 480)
    rounds.run_steps(range(0, 61, 12))
    rounds.run_steps(range(72, 480, 96), lambda bank, step: bank != 1)
    for step in range(480, 500):
        stop = START + 60 + step - 480
        network.counts[:stop] = true_counts[:stop]
        assert not rounds.run_steps([step]).incidents


@pytest.mark.parametrize("batch_share", [0.0, 0.3])
def test_live_rows_beside_the_backlog_of_a_short_pause_open_no_incident(batch_share):
    network = Network((1,) * 5, 40, batch_share=batch_share)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0.2, 10, 19)
    network.scale_rows(1, 0, 11, 18)
    rounds.run_steps(range(11)).run_steps(range(11, 20), lambda bank, step: bank != 1)
    for step in range(20, 40):
        stop = START + step - 10
        network.counts[:stop] = true_counts[:stop]
        assert not rounds.run_steps([step]).incidents


@pytest.mark.parametrize(
    ("row_count", "batch_share", "delayed_share"),
    [
        (600, 0, 0.05),
        (600, 0, 0.55),
        (600, 0.3, 0.3),
        (600, 0, 0.12),
        (600, 0, 0.2),
    ],
)
def test_delay_at_the_clearing_house_opens_no_incident(row_count, batch_share, delayed_share):
    network = Network((1,) * 8, 44, batch_share, row_count)
    credits = network.counts[START + 6 : START + 26, :, CREDIT]
    delayed = network.rng.binomial(credits, delayed_share)
    credits -= delayed
    released = network.rng.multinomial(delayed.sum(axis=0), [1 / 12] * 12)
    network.counts[START + 26 : START + 38, :, CREDIT] += np.moveaxis(released, -1, 0)
    assert Rounds(network).run_steps().incidents == {}

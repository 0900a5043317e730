"""A slot with many times the usual rows at all banks is evidence, unless they are postings."""

import numpy as np
import pytest

from fedspectra.reconciliation.series import CREDIT, DEBIT
from tests.support.reconciliation import START, Network, Rounds

SURGE_SLOT = 5
"""It is complete in the step after it."""


def create_surge_network(bank_count, row_count, batch_share=0.0, step_count=10, surge_factor=30):
    """All banks have `surge_factor` times their rows in `SURGE_SLOT`."""
    network = Network((1,) * bank_count, step_count, batch_share, row_count)
    surge_row_count = surge_factor * 4 * row_count / 3  # The daily cycle is at 4/3 of its mean.
    debits = network.rng.poisson(surge_row_count / bank_count * (1 - np.eye(bank_count)))
    network.counts[START + SURGE_SLOT, :, DEBIT] = debits
    credits = network.rng.binomial(debits.T, 0.994 * (1 - batch_share))
    network.counts[START + SURGE_SLOT, :, CREDIT] = credits
    return network


@pytest.mark.parametrize(("row_count", "batch_share"), [(300, 0.0), (1000, 0.3)])
def test_fault_is_flagged_with_one_usual_slot_and_a_surge(row_count, batch_share):
    network = create_surge_network(12, row_count, batch_share)
    for bank, factor in ((2, 0.8), (5, 0.8), (7, 0.5), (8, 0.8)):
        network.scale_rows(bank, factor, SURGE_SLOT - 1)
    incidents = Rounds(network).run_steps(range(SURGE_SLOT + 2)).incidents
    assert {name: each.kind for name, (each,) in incidents.items()} == dict.fromkeys(
        ("b02", "b05", "b07", "b08"), "drop"
    )


SMALL_SURGE = pytest.mark.xfail(
    reason="with few references or with batches, it is less evidence than a usual slot",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("surge_factor", [1, pytest.param(3, marks=SMALL_SURGE)])
@pytest.mark.parametrize(("row_count", "batch_share"), [(300, 0.0), (1000, 0.3)])
def test_threefold_surge_delays_no_flag(row_count, batch_share, surge_factor):
    network = create_surge_network(12, row_count, batch_share, surge_factor=surge_factor)
    for bank, factor in ((2, 0.8), (5, 0.8), (7, 0.5), (8, 0.8)):
        network.scale_rows(bank, factor, SURGE_SLOT - 1)
    incidents = Rounds(network).run_steps(range(SURGE_SLOT + 2)).incidents
    assert sorted(incidents) == ["b02", "b05", "b07", "b08"]


@pytest.mark.xfail(reason="late files have the same counts", strict=True)
@pytest.mark.parametrize(("factor", "kind"), [(0.8, "drop"), (1.2, "phantom")])
def test_fault_of_the_surge_alone_is_flagged_once_its_rows_cannot_be_late(factor, kind):
    network = create_surge_network(12, 300)
    network.scale_rows(1, factor, SURGE_SLOT, SURGE_SLOT + 1)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert (name, incident.kind) == ("b01", kind)


@pytest.mark.parametrize(
    ("late_share", "late_round_count", "late_bank_count"),
    [(0.0, 1, 1), (0.2, 1, 1), (0.5, 1, 1), (0.06, 5, 1), (0.2, 5, 1), (0.25, 4, 8)],
)
def test_surge_with_late_files_opens_no_incident(late_share, late_round_count, late_bank_count):
    network = create_surge_network(12, 300, step_count=14)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    for bank in range(1, 1 + late_bank_count):
        network.scale_rows(bank, 1 - late_share, SURGE_SLOT, SURGE_SLOT + 1)
    arrival_step = SURGE_SLOT + 1 + late_round_count
    rounds.run_steps(range(arrival_step))
    network.counts = true_counts
    assert rounds.run_steps(range(arrival_step, 14)).incidents == {}


UNKNOWN_LATENESS = pytest.mark.xfail(
    reason="the counts do not know allowed_lateness", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("late_slot_count", [1, pytest.param(2, marks=UNKNOWN_LATENESS)])
def test_files_of_usual_slots_that_are_at_most_15_minutes_late_open_no_incident(late_slot_count):
    network = Network(step_count=12)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0.75, 4, 4 + late_slot_count)
    flagged_ids = set()
    for step in range(12):
        if step == 8:  # Slot 4 is complete in step 5.
            network.counts = true_counts
        flagged_ids.update(rounds.run_steps([step]).incidents)
    assert flagged_ids == set()


WEAK_BURST = pytest.mark.xfail(reason="a posting near BURST_FACTOR becomes the level", strict=True)


@pytest.mark.parametrize(
    ("batch_share", "poster_count", "size"),
    [(0.0, 9, 1.0), (0.3, 11, 1.0), pytest.param(0.3, 11, 0.7, marks=WEAK_BURST)],
)
def test_postings_of_most_banks_for_90_minutes_open_no_incident(batch_share, poster_count, size):
    network = Network((1,) * 12, 36, batch_share, 600, seed=2)
    usual = network.counts[START : START + 6, -poster_count:].mean(axis=0)
    rows = network.counts[START + 6 : START + 24, -poster_count:]
    rows += network.rng.poisson(size * usual, rows.shape)
    assert Rounds(network).run_steps().incidents == {}

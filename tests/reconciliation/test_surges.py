"""A slot with many times the usual rows at all banks is evidence, unless they are postings."""

import numpy as np
import pytest

from fedspectra.reconciliation.series import CREDIT, DEBIT
from tests.support.reconciliation import FIRST_SLOT, START, Network, Rounds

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


@pytest.mark.parametrize(
    ("factor", "kind", "declared_slot_count", "delay"),
    [(0.8, "drop", None, 5), (0.8, "drop", 2, 2), (1.2, "phantom", 2, 5), (1.2, "phantom", 7, 7)],
)
def test_fault_of_the_surge_alone_is_flagged_once_its_rows_cannot_be_late(
    factor, kind, declared_slot_count, delay
):
    network = create_surge_network(12, 300, step_count=18)
    network.late_slot_count = declared_slot_count
    network.scale_rows(1, factor, SURGE_SLOT, SURGE_SLOT + 1)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert (name, incident.kind) == ("b01", kind)
    assert incident.opened_version == SURGE_SLOT + 3 + delay
    assert incident.started_at == 300 * (FIRST_SLOT + START + SURGE_SLOT)
    assert incident.ended_at - incident.started_at <= 900


@pytest.mark.xfail(reason="it is too little evidence", raises=AssertionError, strict=True)
def test_fault_of_a_fivefold_surge_alone_is_flagged():
    network = create_surge_network(12, 300, step_count=14, surge_factor=5)
    network.scale_rows(1, 0.8, SURGE_SLOT, SURGE_SLOT + 1)
    assert [*Rounds(network).run_steps().incidents] == ["b01"]


def test_rows_of_a_surge_that_are_booked_in_other_slots_open_no_incident():
    network = create_surge_network(12, 300, step_count=16)
    for bank, (share, offset) in enumerate([(0.03, -1), (0.01, 1), (0.03, 1), (0.2, 3)]):
        moved = network.rng.binomial(network.counts[START + SURGE_SLOT, bank], share)
        network.counts[START + SURGE_SLOT, bank] -= moved
        network.counts[START + SURGE_SLOT + offset, bank] += moved
    assert Rounds(network).run_steps().incidents == {}


def test_surge_of_a_product_that_a_bank_never_exports_opens_no_incident():
    network = create_surge_network(12, 1000, 0.3, step_count=16)
    network.scale_rows(1, 0.95)
    network.scale_rows(1, 0.85, SURGE_SLOT, SURGE_SLOT + 1)
    assert Rounds(network).run_steps().incidents == {}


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
    reason="a drop begins with the same counts", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    ("late_slot_count", "declared_slot_count"),
    [(1, None), (2, 3), (3, 5), pytest.param(2, None, marks=UNKNOWN_LATENESS)],
)
def test_files_of_usual_slots_that_are_at_most_15_minutes_late_open_no_incident(
    late_slot_count, declared_slot_count
):
    network = Network(step_count=12)
    network.late_slot_count = declared_slot_count
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0.75, 4, 4 + late_slot_count)
    flagged_ids = set()
    for step in range(12):
        if step == 8:  # Slot 4 is complete in step 5.
            network.counts = true_counts
        flagged_ids.update(rounds.run_steps([step]).incidents)
    assert flagged_ids == set()


@pytest.mark.parametrize(
    ("factor", "stop_step", "declared_slot_count", "delay"),
    [(0.75, 12, 3, 3), (0.75, 6, 5, 5), (0.75, 6, 12, 12), (0.75, 7, 18, 18), (1.25, 12, 5, 0)],
)
def test_only_missing_rows_wait_for_the_declared_lateness(
    factor, stop_step, declared_slot_count, delay
):
    def run_fault(late_slot_count):
        network = Network((1,) * 6, step_count=32)
        network.late_slot_count = late_slot_count
        network.scale_rows(1, factor, 4, stop_step)
        ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
        assert name == "b01" and not incident.is_open
        return incident

    prompt, delayed = run_fault(None), run_fault(declared_slot_count)
    assert delayed.opened_version == prompt.opened_version + delay
    assert delayed.started_at == prompt.started_at
    assert delayed.ended_at == pytest.approx(prompt.ended_at, abs=900)


def test_late_rows_delay_no_alarm_of_wrong_rows():
    network = Network((1,) * 6, step_count=14)
    network.late_slot_count = 24
    network.scale_rows(1, 0.75, 2, 4)
    network.scale_rows(1, 1.25, 8)
    assert [each.kind for each in Rounds(network).run_steps().incidents["b01"]] == ["phantom"]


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

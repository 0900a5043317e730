"""Faults that began before the first append, and lasting differences that are none."""

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME
from fedspectra.detection.incidents import accept_open_incident
from tests.support.matching import Consortium, create_payments, select_faulty

DAY_SECONDS = 86_400
LAST_FAULTY_STEP = 30
IS_CREDIT = pl.col("dst_bank") == "banka"


@pytest.fixture(scope="module")
def payments():
    return create_payments(10, 150, 60, history_step_count=7 * 288)


def select_since(rate, day_count):
    is_recent = pl.col("timestamp") > START_TIME - day_count * DAY_SECONDS
    return select_faulty(rate, 0, LAST_FAULTY_STEP) & is_recent


def change_amounts(is_selected):
    return lambda rows: rows.with_columns(pl.col("amount") + is_selected)


@pytest.mark.parametrize(
    ("change", "day_count"),
    [
        (change_amounts(select_since(0.15, 8)), 7),
        (lambda rows: rows.filter(~select_since(0.3, 8)), 7),
        (lambda rows: rows.filter(~select_since(0.15, 2)), 2),
        (lambda rows: rows.filter(~(select_since(1, 8) & IS_CREDIT)), 7),
    ],
    ids=["wrong_amounts", "large_loss", "recent_loss", "loss_of_all_credits"],
)
def test_fault_in_the_history_is_flagged_at_once_until_it_ends(payments, change, day_count):
    ((bank_id, (incident,)),) = (
        Consortium({"banka": change}, payments).run_steps(60).get_incidents().items()
    )
    assert bank_id == "banka" and incident.opened_version <= 3
    assert abs(START_TIME - incident.started_at - day_count * DAY_SECONDS) <= 1.01 * DAY_SECONDS
    assert incident.has_unknown_onset == (day_count == 7)
    assert LAST_FAULTY_STEP < incident.closed_version <= LAST_FAULTY_STEP + 12


@pytest.mark.parametrize(
    "change",
    [
        change_amounts(select_faulty(0.2, 0, 60) & IS_CREDIT),
        lambda rows: rows.filter(~select_faulty(0.12, 0, 60)),
        lambda rows: rows.with_columns(
            pl.col("src", "dst") + 10**9,
            end_to_end_id=pl.when(~select_faulty(0.3, 0, 60)).then("end_to_end_id"),
        ),
    ],
    ids=["fee_on_credits", "unexported_product", "lost_references"],
)
def test_lasting_convention_flags_nobody(payments, change):
    consortium = Consortium({"banka": change}, payments).run_steps(15)
    assert not consortium.get_incidents()
    assert 15 in consortium.scored_steps["banka"]


def test_fault_that_spans_the_history_survives_a_restart_and_then_ends(payments):
    consortium = Consortium({"banka": change_amounts(select_since(0.15, 8))}, payments)
    consortium.run_steps(10).network.restart_bank("banka")
    (incident,) = consortium.run_steps(60).get_incidents()["banka"]
    assert LAST_FAULTY_STEP < incident.closed_version <= LAST_FAULTY_STEP + 12


def test_accepted_difference_is_not_found_again(payments):
    consortium = Consortium({"banka": change_amounts(select_faulty(0.15, 0, 60))}, payments)
    state = consortium.run_steps(10).states["banka"]
    state.incidents = accept_open_incident(state.incidents, 10, START_TIME + 3000)
    state.accumulators.clear()
    assert consortium.run_steps(30).get_incidents() == {"banka": state.incidents[:1]}
    assert 30 in consortium.scored_steps["banka"]

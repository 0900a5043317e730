"""Only rows that match again close an incident, whatever else happens during the fault."""

import copy

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.protocol.evidence import DAY_SECONDS, Cursor
from tests.support.matching import (
    BANK_IDS,
    Consortium,
    copy_rows,
    create_payments,
    drop_rows,
    restart_banks,
    select_faulty,
)

STEP = pl.col("step")
EVENT_STEP, PAUSE_STEP_COUNT = 45, 450
FAULTS = {
    "weak_alteration": lambda last: (
        lambda rows: rows.with_columns(pl.col("amount") + select_faulty(0.05, 10, last))
    ),
    "lost_credits": lambda last: (
        lambda rows: rows.remove(select_faulty(0.3, 10, last) & (pl.col("dst_bank") == "banka"))
    ),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("event", ["restart", "upgrade", "peer_restarts", "new_mailbox", "weekend"])
def test_incident_stays_open_until_its_fault_ends(event, fault):
    pause = PAUSE_STEP_COUNT * (event == "weekend")
    delay = pause * (STEP > EVENT_STEP)
    payments = create_payments(4, 150, 110).with_columns(
        pl.col("timestamp") + 300 * delay, STEP + delay
    )
    consortium = Consortium({"banka": FAULTS[fault](70 + pause)}, payments).run_steps(EVENT_STEP)
    assert consortium.get_incidents().keys() == {"banka"}
    if event == "upgrade":  # A token of release 0.4 has no direction.
        cursors = consortium.states["banka"].cursors
        prefix, _, verdict = cursors["matching"].token.rpartition("-")
        cursors["matching"] = Cursor(f"{prefix}-{int(verdict) & 3}", cursors["matching"].time)
    if event in ("restart", "upgrade", "peer_restarts"):
        for name in BANK_IDS[1:4] if event == "peer_restarts" else BANK_IDS[:1]:
            consortium.network.restart_bank(name)
    if event == "new_mailbox":
        consortium.network.mailbox = Mailbox()
    consortium.run_steps(EVENT_STEP + pause, stride=3).run_steps(110 + pause)
    ((incident,),) = consortium.get_incidents().values()
    assert incident.closed_version > 70 + pause


@pytest.mark.parametrize("has_restarted", [False, True])
def test_restored_incident_ends_with_its_fault(has_restarted):
    changes = {"banka": drop_rows(0.3, 10, 25)}
    consortium = Consortium(changes, create_payments(4, 150, 110)).run_steps(24)
    backup = copy.deepcopy(consortium.states)
    assert backup["banka"].incidents[0].is_open
    consortium.run_steps(90).states = backup
    if has_restarted:
        consortium.network.restart_bank("banka")
    (incident,) = consortium.run_steps(110).get_incidents()["banka"]
    assert incident.ended_at == pytest.approx(START_TIME + 25 * 300, abs=900)


@pytest.mark.parametrize(
    ("periods", "restart_step"),
    [
        ([(10, 60)], 90),
        ([(10, 25), (55, 70)], 90),
        ([(10, 25)], 520),
        ([(10, 25), (55, 70)], 620),
    ],
    ids=str,
)
def test_incident_ends_with_the_last_faulty_slot_of_a_downtime(periods, restart_step):
    is_faulty = pl.any_horizontal(select_faulty(0.3, *each) for each in periods)
    payments = create_payments(4, 150, restart_step + 20)
    consortium = Consortium({"banka": lambda rows: rows.remove(is_faulty)}, payments).run_steps(24)
    consortium.step = restart_step
    consortium.network.restart_bank("banka")
    ((incident,),) = consortium.run_steps(restart_step + 20).get_incidents().values()
    assert incident.ended_at == pytest.approx(START_TIME + periods[-1][1] * 300, abs=900)


HEALTHY_BY_CHANCE = pytest.mark.xfail(
    reason="14 slots in a row favor no fault", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=HEALTHY_BY_CHANCE)])
def test_incident_from_the_history_stays_open_at_a_lower_rate(seed):
    is_recent = pl.col("timestamp") > START_TIME - 2 * DAY_SECONDS
    is_copied = (select_faulty(0.12, 0, 0, seed) & is_recent) | select_faulty(0.02, 1, 80, seed)
    changes = {"banka": lambda rows: pl.concat([rows, rows.filter(is_copied)])}
    consortium = Consortium(changes, create_payments(7, 150, 80, 5 * 288)).run_steps(24)
    assert [each.is_open for each in consortium.get_incidents()["banka"]] == [True]


@pytest.mark.parametrize("restart_step", [90, 470])
def test_incident_of_lost_credits_does_not_end_before_its_fault(restart_step):
    last_faulty_step, last_step = restart_step - 30, restart_step + 45
    changes = {"banka": FAULTS["lost_credits"](last_faulty_step)}
    consortium = Consortium(changes, create_payments(4, 150, last_step)).run_steps(30)
    consortium.step = restart_step
    consortium.network.restart_bank("banka")
    ((incident,),) = consortium.run_steps(last_step).get_incidents().values()
    assert incident.ended_at >= START_TIME + (last_faulty_step - 3) * 300


@pytest.mark.parametrize("last_faulty_step", [36, 110])
def test_restart_while_closed_neither_closes_nor_backdates_lost_credits(last_faulty_step):
    is_closed = pl.any_horizontal(pl.col("src_bank", "dst_bank") == "banka")
    payments = create_payments(4, 150, 110).remove(is_closed & STEP.is_between(50, 75))
    changes = {"banka": FAULTS["lost_credits"](last_faulty_step)}
    consortium = restart_banks(Consortium(changes, payments).run_steps(30), 70)
    ((incident,),) = consortium.run_steps(110).get_incidents().values()
    expected_end = pytest.approx(START_TIME + 36 * 300, abs=900)
    assert incident.ended_at == (expected_end if last_faulty_step == 36 else None)


def test_fault_of_a_peer_during_a_long_downtime_does_not_extend_an_incident():
    changes = {"banka": drop_rows(0.3, 10, 40), "bankb": copy_rows(0.8, 100, 160, 1)}
    consortium = Consortium(changes, create_payments(4, 150, 640)).run_steps(24)
    consortium.step = 620
    consortium.network.restart_bank("banka")
    (incident,) = consortium.run_steps(640).get_incidents()["banka"]
    assert incident.ended_at == pytest.approx(START_TIME + 40 * 300, abs=900)


def test_incident_ends_at_its_last_verdict_if_no_history_has_its_fault():
    consortium = Consortium({"banka": drop_rows(0.3, 10, 60)}, create_payments(4, 100, 2400))
    consortium.run_steps(24).step = 2370
    consortium.network.restart_bank("banka")
    (incident,) = consortium.run_steps(2400).get_incidents()["banka"]
    assert incident.ended_at == pytest.approx(START_TIME + 24 * 300, abs=900)


@pytest.mark.parametrize("last_faulty_step", [30, 70])
def test_incident_that_closes_after_a_restart_and_a_weekend_covers_its_fault(last_faulty_step):
    pause_step = max(last_faulty_step, 41)
    delay = PAUSE_STEP_COUNT * 2 * STEP.gt(pause_step)
    payments = create_payments(4, 150, 100).with_columns(
        pl.col("timestamp") + 300 * delay, STEP + delay
    )
    consortium = Consortium({"banka": drop_rows(0.3, 10, last_faulty_step)}, payments).run_steps(24)
    restart_banks(consortium, 40).run_steps(pause_step)
    consortium.run_steps(pause_step + 2 * PAUSE_STEP_COUNT, stride=9)
    ((incident,),) = consortium.run_steps(100 + 2 * PAUSE_STEP_COUNT).get_incidents().values()
    assert incident.ended_at >= START_TIME + (last_faulty_step - 3) * 300
    assert last_faulty_step > 40 or incident.ended_at <= START_TIME + (last_faulty_step + 3) * 300


@pytest.mark.parametrize("last_faulty_step", [200, 1470])
def test_usual_differences_keep_no_incident_open_after_five_days_of_downtime(last_faulty_step):
    add_fault, lose_rows = copy_rows(0.3, 10, last_faulty_step), drop_rows(0.04, 0, 1470, 1)
    changes = dict.fromkeys(BANK_IDS, lose_rows) | {"banka": add_fault}
    consortium = Consortium(changes, create_payments(4, 100, 1470)).run_steps(30)
    consortium.step = 1400
    consortium.network.restart_bank("banka")
    (incident,) = consortium.run_steps(1470).get_incidents()["banka"]
    expected_end = pytest.approx(START_TIME + 200 * 300, abs=900)
    assert incident.ended_at == (expected_end if last_faulty_step == 200 else None)

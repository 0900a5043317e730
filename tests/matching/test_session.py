"""Which banks matching flags, through the real keys, envelopes, mailbox and accumulators."""

import itertools
import random
from collections import defaultdict

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME, create_bank_key
from benchmarks.matching.replay import SnapshotSeries
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.detection.incidents import accept_open_incident
from fedspectra.graph.transfers import TransferPart, find_appended_start
from fedspectra.pki.keys import create_private_key
from fedspectra.protocol.mailbox import Item
from tests.support.matching import (
    BANK_IDS,
    STEP_COUNT,
    Consortium,
    create_payments,
    drop_rows,
    select_faulty,
)

STEP = pl.col("step")
IS_FAULTY = select_faulty(0.3, 30, 50)


def pseudonymize_accounts(rows):
    return rows.with_columns(pl.col("src", "dst") + 10**9)


def assert_only_incident(consortium, first_step, last_step, bank_ids=("banka",), max_delay=6):
    incidents = consortium.get_incidents()
    assert incidents.keys() == set(bank_ids)
    for (incident,) in incidents.values():
        assert first_step <= incident.opened_version <= first_step + max_delay
        if last_step is None:
            assert incident.is_open
        else:
            assert last_step < incident.closed_version <= last_step + 12
    return incident


@pytest.mark.parametrize(
    ("change", "statistics"),
    [
        (drop_rows(0.3, 30, 50), {"unrecorded_rows"}),
        (lambda rows: pseudonymize_accounts(rows.filter(~IS_FAULTY)), {"unrecorded_rows"}),
        (lambda rows: pl.concat([rows, rows.filter(IS_FAULTY)]), {"unmatched_rows"}),
        (
            lambda rows: rows.with_columns(pl.col("src", "dst") + IS_FAULTY),
            {"unmatched_rows", "unrecorded_rows"},
        ),
    ],
    ids=["drop", "drop_by_reference", "duplicate", "wrong_account_at_right_bank"],
)
def test_fault_flags_only_its_bank_while_it_lasts(change, statistics):
    incident = assert_only_incident(Consortium({"banka": change}).run_steps(70), 30, 50)
    assert incident.evidence.keys() == statistics
    assert 0.2 <= incident.rate <= 0.35
    assert incident.started_at % 300 == incident.ended_at % 300 == 0
    assert abs(incident.started_at - (START_TIME + 300 * 29)) <= 600
    assert abs(incident.ended_at - (START_TIME + 300 * 50)) <= 600


def test_shared_defect_at_three_of_ten_banks_flags_only_those():
    changes = {name: drop_rows(0.3, 30, 50, seed) for seed, name in enumerate(BANK_IDS[:3])}
    consortium = Consortium(changes, create_payments(10, 600, 70)).run_steps(70)
    assert_only_incident(consortium, 30, 50, BANK_IDS[:3])


def test_shared_defect_at_the_largest_banks_flags_only_those():
    is_large = pl.col("src_bank").is_in(BANK_IDS[:3]) | pl.col("dst_bank").is_in(BANK_IDS[:3])
    payments = create_payments(8, 600, 50).filter(is_large | select_faulty(0.3, 0, 50, seed=9))
    changes = {
        name: lambda rows, seed=seed: pl.concat(
            [rows, rows.filter(select_faulty(0.4, 30, 50, seed))]
        )
        for seed, name in enumerate(BANK_IDS[:3])
    }
    assert_only_incident(Consortium(changes, payments).run_steps(50), 30, None, BANK_IDS[:3])


def test_banks_that_lose_the_same_counterparties_do_not_get_those_flagged():
    is_lost = pl.col("src_bank").is_in(BANK_IDS[7:]) | pl.col("dst_bank").is_in(BANK_IDS[7:])
    changes = dict.fromkeys(BANK_IDS[:3], lambda rows: rows.filter(~is_lost | (STEP < 30)))
    consortium = Consortium(changes, create_payments(10, 600, 55)).run_steps(55)
    assert_only_incident(consortium, 30, None, BANK_IDS[:3])


def test_disagreement_with_one_counterparty_flags_neither_bank():
    is_lost = (STEP > 20) & ((pl.col("src_bank") == "bankb") | (pl.col("dst_bank") == "bankb"))
    consortium = Consortium({"banka": lambda rows: rows.filter(~is_lost)}).run_steps()
    assert not consortium.get_incidents()
    assert STEP_COUNT in consortium.scored_steps["banka"]


@pytest.mark.parametrize(
    "arrival_step",
    [
        pl.when(STEP.is_between(20, 44)).then(45).otherwise(STEP),
        pl.when(STEP.is_between(20, 44)).then(45 + 2 * (STEP - 20)).otherwise(STEP),
        pl.when(STEP.is_between(20, 44)).then(45 + 2 * (44 - STEP)).otherwise(STEP),
        (STEP + 11) // 12 * 12,
        STEP + 5 * (STEP > 0),
        pl.when((pl.col("dst_bank") == "banka") & STEP.is_between(20, 39)).then(40).otherwise(STEP),
    ],
    ids=[
        "pause",
        "backlog_beside_live_rows",
        "backlog_from_its_end",
        "hourly_exports",
        "lag",
        "posting_outage",
    ],
)
def test_late_rows_flag_nobody(arrival_step):
    consortium = Consortium({"banka": lambda rows: rows.with_columns(step=arrival_step)})
    assert not consortium.run_steps().get_incidents()
    assert STEP_COUNT in consortium.scored_steps["banka"]


def test_slow_batch_credits_that_carry_the_time_of_their_debits_flag_nobody():
    is_batch = select_faulty(0.4, 1, STEP_COUNT)

    def delay_credits(name, delay):
        is_delayed = is_batch & (pl.col("dst_bank") == name) & (pl.col("src_bank") != "bankf")
        return lambda rows: rows.with_columns(step=STEP + delay * is_delayed)

    changes = {name: delay_credits(name, 90 if name == "banka" else 20) for name in BANK_IDS[:6]}
    assert not Consortium(changes).run_steps().get_incidents()


def test_partial_loss_of_instant_credits_is_flagged():
    is_lost = select_faulty(0.3, 30, 70) & (pl.col("dst_bank") == "banka")
    consortium = Consortium({"banka": lambda rows: rows.filter(~is_lost)}).run_steps(60)
    assert_only_incident(consortium, 30, None, max_delay=12)


def test_payday_at_a_bank_that_books_payrolls_as_one_debit_flags_nobody():
    payments = create_payments(step_count=90)
    is_paid = (pl.col("src_bank") == "banka") & STEP.is_between(20, 31)
    batches = [payments.filter(is_paid).with_columns(pl.col("src", "dst") + i) for i in range(1, 6)]
    salaries = pl.concat(batches).with_columns(amount=pl.lit(2000.0), end_to_end_id=None)
    changes = {"banka": lambda rows: rows.filter(pl.col("amount") < 2000)}
    consortium = Consortium(changes, pl.concat([payments, salaries], how="vertical_relaxed"))
    assert not consortium.run_steps(90).get_incidents()


def test_round_budget_delays_rows_but_flags_no_healthy_bank_and_hides_no_fault(monkeypatch):
    monkeypatch.setattr("fedspectra.matching.outbox.ROUND_BYTES", 600)
    consortium = Consortium({"banka": drop_rows(0.3, 30, 50)}).run_steps(70)
    assert_only_incident(consortium, 30, 50)
    sizes = [size for each in consortium.network.request_bytes.values() for size in each[8:]]
    assert 500 < max(sizes) <= 600
    assert sum(step == 40 and name == "bankb" for step, name, _ in consortium.traffic) < 5


@pytest.mark.parametrize(("first_step", "delay"), [(0, 9), (20, 9)])
def test_lasting_delay_in_the_mailbox_is_no_clock_offset_and_flags_nobody(first_step, delay):
    consortium, queue = Consortium(payments=create_payments(4, 200, 70)), defaultdict(list)
    senders = itertools.cycle(consortium.series)

    def delay_items(step, items):
        sender = next(senders)
        queue[sender, step + delay * (step >= first_step)] += items
        return queue.pop((sender, step), [])

    assert not consortium.run_steps(70, delay_items).get_incidents()
    assert 70 in consortium.scored_steps["banka"]


def test_bank_without_consent_gets_no_item_and_harms_nobody():
    consortium = Consortium({"banka": drop_rows(0.5, 20, 40)}, member_ids=BANK_IDS[1:6])
    assert not consortium.run_steps(50).get_incidents()
    assert {item.bank for _, _, item in consortium.traffic} == set(BANK_IDS[1:6])


@pytest.mark.parametrize("failure", ["lost", "repeated", "reordered", "corrupted", "truncated"])
def test_unreliable_mailbox_flags_no_healthy_bank_and_hides_no_fault(failure):
    generator = random.Random(0)

    def change_items(step, items):
        if failure == "reordered":
            return (items * 2)[::-1]
        changed = []
        for item in items:
            index = generator.randrange(len(item.content))
            head, byte, tail = item.content[:index], item.content[index], item.content[index + 1 :]
            contents = {
                "lost": [],
                "repeated": [item.content] * 3,
                "corrupted": [head + bytes([byte ^ 1]) + tail],
                "truncated": [head],
            }[failure]
            is_intact = generator.random() > 0.15
            changed += [item] if is_intact else [Item(item.bank, each) for each in contents]
        return changed

    consortium = Consortium({"banka": drop_rows(0.4, 80, STEP_COUNT)})
    assert consortium.run_steps(change_items=change_items).get_incidents().keys() == {"banka"}
    assert consortium.get_incidents()["banka"][0].opened_version >= 80


def test_replay_of_all_earlier_items_changes_nothing():
    consortium = Consortium({"banka": drop_rows(0.3, 50, 70)}).run_steps(20)
    network = consortium.network
    network.restart_bank("bankb")
    for _, sender, item in consortium.run_steps(48).traffic:
        network.sent_items.setdefault(sender, []).append(item)
    network.deliver_items(48)
    assert_only_incident(consortium.run_steps(90), 50, 70)


@pytest.mark.parametrize("outage_step_count", [1, 45])
def test_matching_resumes_after_the_mailbox_is_lost(outage_step_count):
    consortium = Consortium({"banka": drop_rows(0.3, 95, STEP_COUNT)}).run_steps(15)
    consortium.run_steps(15 + outage_step_count, lambda step, items: [])
    consortium.network.mailbox = Mailbox()
    assert_only_incident(consortium.run_steps(), 95, None)


@pytest.mark.parametrize("bank_id", ["banka", "bankb"])
@pytest.mark.parametrize("event", ["restart", "new_key", "corrected_part"])
def test_lost_state_neither_opens_nor_closes_an_incident(bank_id, event):
    consortium = Consortium({"banka": drop_rows(0.3, 20, 70)}).run_steps(40)
    network, series = consortium.network, consortium.series[bank_id]
    if event == "corrected_part":
        series.parts = (series.parts[0]._replace(digest="new"), *series.parts[1:])
    elif event == "new_key":
        network.keys[bank_id] = create_bank_key(network.authority, bank_id, create_private_key())
        network.restart_bank(bank_id)
    else:
        network.restart_bank(bank_id)
    assert_only_incident(consortium.run_steps(90), 20, 70)
    assert 55 in consortium.scored_steps[bank_id]


def test_accepted_difference_becomes_the_baseline():
    payments = create_payments(5, 40, 950)
    consortium = Consortium({"banka": drop_rows(0.3, 20, 950)}, payments).run_steps(60)
    state = consortium.states["banka"]
    assert_only_incident(consortium, 20, None, max_delay=20)
    state.incidents = accept_open_incident(state.incidents, 60, START_TIME + 300 * 60)
    state.accumulators.clear()
    assert consortium.run_steps(950).get_incidents() == {"banka": state.incidents[:1]}
    assert 950 in consortium.scored_steps["banka"]


@pytest.mark.parametrize(
    ("names", "expected"),
    [("abc", 30), ("abcd", 30), ("cde", 10), ("de", None), ("acd", None), ("ab", None), ("", None)],
)
def test_new_rows_are_found_only_after_appends_and_expiries(names, expected):
    earlier, parts = (
        tuple(
            TransferPart(name, "", 10 * index, 10 * index + 10) for index, name in enumerate(each)
        )
        for each in ("abc", names)
    )
    assert find_appended_start(earlier, parts) == expected


def test_full_exports_send_no_history():
    consortium = Consortium()
    graphs = {name: each.get_snapshot(3) for name, each in consortium.series.items()}
    sent_items = []
    for step in range(6):
        consortium.network.run_round(step, graphs, {}, lambda _, new: sent_items.extend(new) or [])
    assert not sent_items


def test_large_loss_is_flagged_in_its_second_round():
    consortium = Consortium({"banka": drop_rows(0.4, 30, 50)}, create_payments(6, 600, 35))
    assert_only_incident(consortium.run_steps(35), 31, None, max_delay=0)


@pytest.mark.parametrize("has_expiries", [False, True])
def test_extra_rows_are_the_phantoms_and_neither_of_two_copies(has_expiries):
    def add_rows(rows):
        phantoms = rows.filter(IS_FAULTY).with_columns(pl.col("amount") + 10**4)
        return pl.concat([rows, phantoms, rows.filter(select_faulty(0.1, 30, 50, seed=1))])

    consortium = Consortium({"banka": add_rows}).run_steps(40)
    series = consortium.series["banka"]
    is_phantom = series.get_snapshot(45).get_column("amount") > 10**4
    if has_expiries:
        count = series.parts[10].start
        rows = consortium.rows["banka"][count:]
        expired = SnapshotSeries(pl.Series(range(5000)), rows, [len(rows)])
        expired.parts = tuple(
            each._replace(start=max(each.start - count, 0), stop=max(each.stop - count, 0))
            for each in series.parts
        )
        consortium.series["banka"], is_phantom = expired, is_phantom[count:]
    found = consortium.run_steps(45).network.sessions["banka"].matching.matched_rows.extra
    assert is_phantom[found.rows].all()
    assert len(found.rows) > 0.9 * is_phantom[: found.parts[-1].stop].sum()


def test_further_round_in_one_slot_counts_no_verdict_again():
    consortium = Consortium({"banka": drop_rows(0.3, 10, 20)}).run_steps(15)
    consortium.step = 15
    assert consortium.run_steps(16).scored_steps["banka"][-3:] == [14, 15, 16]

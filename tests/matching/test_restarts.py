"""The rows of a downtime or a start are evidence, and a restart flags no healthy bank."""

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME
from fedspectra.matching import matcher
from fedspectra.matching.ledger import OWN
from fedspectra.protocol.evidence import DAY_SECONDS
from tests.support.matching import (
    BANK_IDS,
    Consortium,
    copy_rows,
    create_payments,
    drop_rows,
    restart_banks,
)

STEP = pl.col("step")


@pytest.mark.parametrize("last_stopped_step", [7, 8, 20])
def test_restarted_bank_has_a_verdict_without_a_further_part(last_stopped_step):
    consortium = Consortium(payments=create_payments(4, 100, 24)).run_steps(7)
    restart_banks(consortium, last_stopped_step).run_steps(24)
    assert not consortium.get_incidents()
    assert consortium.scored_steps["banka"][6:] == [*range(last_stopped_step + 1, 25)]


@pytest.mark.parametrize("restarted_count", [1, 6])
@pytest.mark.parametrize(
    ("change", "statistic"), [(drop_rows, "unrecorded_rows"), (copy_rows, "unmatched_rows")]
)
def test_fault_in_the_rows_of_a_downtime_is_flagged_at_the_start(
    change, statistic, restarted_count
):
    consortium = Consortium({"banka": change(0.3, 9, 19)}, create_payments(6, 200, 22))
    restart_banks(consortium.run_steps(7), 19, BANK_IDS[:restarted_count]).run_steps(22)
    assert consortium.get_incidents().keys() == {"banka"}
    (incident,) = consortium.get_incidents()["banka"]
    assert (incident.opened_version, incident.evidence.keys()) == (20, {statistic})
    assert 0.2 <= incident.rate <= 0.35


@pytest.mark.xfail(reason="a verdict describes the present", raises=AssertionError, strict=True)
@pytest.mark.parametrize("restarted_count", [1, 6])
@pytest.mark.parametrize("change", [drop_rows, copy_rows])
def test_fault_that_ends_during_a_downtime_is_recorded(change, restarted_count):
    consortium = Consortium({"banka": change(0.3, 9, 17)}, create_payments(6, 200, 46))
    restart_banks(consortium.run_steps(7), 30, BANK_IDS[:restarted_count]).run_steps(33)
    assert "banka" in consortium.get_incidents()
    (incident,) = consortium.get_incidents()["banka"]
    period = [(each - START_TIME) / 300 for each in (incident.started_at, incident.ended_at)]
    assert period == pytest.approx([8, 17], abs=2)
    assert consortium.run_steps(46).get_incidents() == {"banka": (incident,)}


def test_fault_in_the_first_append_is_flagged():
    consortium = Consortium({"banka": copy_rows(0.3, 1, 12)}, create_payments(6, 200, 15))
    consortium.run_steps(0).step = 12
    consortium.run_steps(15)
    assert consortium.get_incidents().keys() == {"banka"}


def test_rows_of_a_closed_incident_are_not_judged_again():
    consortium = Consortium({"banka": drop_rows(0.4, 8, 14)}, create_payments(6, 200, 36))
    incidents = consortium.run_steps(26).get_incidents()
    assert not incidents["banka"][0].is_open
    assert restart_banks(consortium, 28).run_steps(36).get_incidents() == incidents


def test_restarted_bank_is_not_blamed_for_the_defect_of_banks_that_start_with_it():
    changes = {name: copy_rows(0.3, 9, 40, seed) for seed, name in enumerate(BANK_IDS[:3])}
    consortium = Consortium(changes, create_payments(10, 600, 28)).run_steps(7)
    restart_banks(consortium, 19, BANK_IDS).run_steps(28)
    assert consortium.get_incidents().keys() == set(BANK_IDS[:3])


def test_histories_of_a_restarted_minority_are_not_searched_for_a_fault(monkeypatch):
    """Among few counterparties, even the best can lack some rows."""
    consortium = Consortium(payments=create_payments(10, 100, 19)).run_steps(15)
    pair_counts, find_faults = set(), matcher.find_history_faults

    def record_search(pairs, *arguments):
        pair_counts.add(len(pairs))
        return find_faults(pairs, *arguments)

    monkeypatch.setattr(matcher, "find_history_faults", record_search)
    restart_banks(consortium, 16, BANK_IDS[:4]).run_steps(19)
    assert 9 in pair_counts and 4 not in pair_counts


def delay_pause(arrival_step):
    return pl.when(STEP.is_between(10, 29)).then(arrival_step).otherwise(STEP)


@pytest.mark.parametrize("restart_step", [25, 31])
@pytest.mark.parametrize(
    ("own_step", "peer_step"),
    [
        (delay_pause(30), STEP),
        (delay_pause(30 + 2 * (STEP - 10)), STEP),
        (delay_pause(30 + 2 * (29 - STEP)), STEP),
        ((STEP + 11) // 12 * 12, STEP),
        (STEP + 5 * (STEP > 0), STEP),
        (STEP, STEP + 8 * (STEP > 0)),
        (STEP, delay_pause(30)),
    ],
    ids=["pause", "backlog", "reversed_backlog", "hourly", "lag", "lagging_peers", "paused_peers"],
)
def test_restart_beside_late_rows_flags_nobody(own_step, peer_step, restart_step):
    changes = dict.fromkeys(BANK_IDS, lambda rows: rows.with_columns(step=peer_step))
    changes["banka"] = lambda rows: rows.with_columns(step=own_step)
    consortium = Consortium(changes, create_payments(5, 150, 50)).run_steps(8)
    assert not restart_banks(consortium, restart_step - 1).run_steps(50).get_incidents()
    assert 50 in consortium.scored_steps["banka"]


def test_restart_while_all_peers_drain_a_backlog_flags_nobody():
    step = pl.when(STEP.is_between(10, 21)).then(22 + 3 * (STEP - 10)).otherwise(STEP)
    changes = dict.fromkeys(BANK_IDS[1:], lambda rows: rows.with_columns(step=step))
    consortium = Consortium(changes, create_payments(5, 150, 56)).run_steps(7)
    assert not restart_banks(consortium, 36).run_steps(40).get_incidents()


def test_restart_while_closed_does_not_hide_the_lag_of_the_peers():
    is_closed = pl.any_horizontal(pl.col("src_bank", "dst_bank") == "banka")
    payments = create_payments(5, 150, 50).filter(~(is_closed & STEP.is_between(10, 29)))
    late_step = ((pl.col("timestamp") - START_TIME) // 300 + 9).cast(int).clip(0)
    changes = dict.fromkeys(BANK_IDS[1:], lambda rows: rows.with_columns(step=late_step))
    consortium = Consortium(changes, payments).run_steps(8)
    session = restart_banks(consortium, 24).run_steps(30).network.sessions["banka"]
    assert session.matching._exchange.matcher._lags.lags[OWN].min() >= 8


def test_restart_at_a_part_that_is_dated_ahead_costs_two_parts():
    def add_orders(rows):
        orders = rows.head(20).with_columns(
            src_bank=pl.lit("banka"),
            dst_bank=pl.lit("banka"),
            timestamp=float(START_TIME + 30 * DAY_SECONDS),
            step=pl.lit(8, pl.Int64),
        )
        return pl.concat([rows.with_columns(STEP + (STEP == 8)), orders])

    consortium = Consortium({"banka": add_orders}, create_payments(4, 100, 18)).run_steps(7)
    assert not restart_banks(consortium, 7).run_steps(18).get_incidents()
    assert {*range(11, 19)} <= {*consortium.scored_steps["banka"]}


def test_bank_with_nothing_to_judge_logs_the_reason_once(caplog):
    consortium = Consortium(payments=create_payments(4, 100, 4))
    with caplog.at_level("INFO", "fedspectra.reconciliation.session"):
        for _ in range(8):
            consortium.step = 0
            consortium.run_steps(0)
        consortium.run_steps(4)
    assert [each for each in caplog.messages if each.startswith("banka")] == [
        "banka: matching has nothing to judge: it starts with the next export that only adds rows",
        "banka: matching has nothing to judge: "
        "no counterparty has sent a history with about a day of matching rows",
        "banka: matching has rows to judge",
    ]

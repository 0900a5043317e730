"""Other incidents, operator changes and unusual counts neither open nor hide an incident."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedspectra.detection.state import BankState
from fedspectra.protocol.evidence import Evidence, Interval, Score
from fedspectra.protocol.incident import Incident
from fedspectra.reconciliation.daily_faults import DailyNorm, DailySums, Limits, find_fault
from fedspectra.reconciliation.series import CREDIT, DEBIT
from tests.support import reconciliation as network_module
from tests.support.reconciliation import (
    DAY,
    FIRST_SLOT,
    MIDNIGHT,
    START,
    DailyNetwork,
    Network,
    Rounds,
    create_contribution,
)


def add_stream_fault(monkeypatch, name, steps):
    """Let the own slots of b01 show a fault of the statistic `name` during `steps`."""

    def create_with_evidence(client_id, snapshot):
        time = (FIRST_SLOT + START + snapshot) * 300
        interval = Interval(
            token=str(snapshot),
            snapshot=snapshot,
            start_time=time - 300,
            end_time=time,
            weight=12,
            scores={name: Score(6, 0.01, 0.2) if snapshot - 1 in steps else Score(0)},
        )
        evidence = {"stream": Evidence(intervals=(interval,))} if client_id == "b01" else {}
        contribution = create_contribution(client_id, snapshot)
        return replace(contribution, evidence=evidence)

    monkeypatch.setattr(network_module, "create_contribution", create_with_evidence)


def list_open_evidence(rounds):
    return {
        name: set(each[-1].evidence) for name, each in rounds.incidents.items() if each[-1].is_open
    }


@pytest.mark.parametrize(
    ("name", "day_count"), [("repeated_ids", 0), ("scaled_amounts", 0), ("id_gaps", 1)]
)
def test_closed_incident_hides_no_later_daily_drop(monkeypatch, name, day_count):
    add_stream_fault(monkeypatch, name, range(12, 36))
    network = DailyNetwork(2)
    network.scale_rows(1, 0.6, 60)
    rounds = Rounds(network).run_steps(range(0, MIDNIGHT + day_count * DAY + 60, 12))
    assert list_open_evidence(rounds) == {"b01": {"missing_daily_rows"}}


@pytest.mark.parametrize(("name", "factor"), [("repeated_ids", 1.3), ("id_gaps", 0.7)])
def test_days_of_a_closed_incident_open_no_second_one(monkeypatch, name, factor):
    add_stream_fault(monkeypatch, name, range(12, 120))
    network = DailyNetwork(4)
    network.scale_rows(1, factor, 12, 120)
    rounds = Rounds(network).run_steps(range(0, network.step_count, 12))
    assert {name: len(each) for name, each in rounds.incidents.items()} == {"b01": 1}


@pytest.mark.parametrize(
    ("name", "is_flagged"), [("scaled_amounts", True), ("repeated_ids", True), ("id_gaps", False)]
)
def test_acceptance_covers_only_its_own_sign(monkeypatch, name, is_flagged):
    add_stream_fault(monkeypatch, name, range(12, 48))
    network = DailyNetwork(4)
    network.scale_rows(1, 0.6, MIDNIGHT if is_flagged else 12)
    rounds = Rounds(network).run_steps(range(0, 48, 12))
    rounds.run_round({"b01": network.create_counts(1, 36)}, ("b01",))
    assert rounds.incidents["b01"][-1].is_accepted
    rounds.run_steps(range(48, network.step_count, 12))
    assert list_open_evidence(rounds) == ({"b01": {"missing_daily_rows"}} if is_flagged else {})


def test_extra_rows_do_not_outlast_an_incident_of_copies(monkeypatch):
    add_stream_fault(monkeypatch, "repeated_ids", range(10, 40))
    network = Network((1,) * 5, step_count=60, batch_share=0.4, row_count=40)
    network.scale_rows(1, 1.2, 9, 39)
    (incident,) = Rounds(network).run_steps().incidents["b01"]
    assert incident.kind == "duplicate" and incident.closed_version == 41


@pytest.mark.parametrize("row_count", [30, 100])
@pytest.mark.parametrize(("factor", "opposite"), [(0.7, "extra_rows"), (1.3, "missing_rows")])
def test_recurring_fault_in_the_history_is_no_baseline(factor, opposite, row_count):
    network = Network((1,) * 4, step_count=40, row_count=row_count)
    for step in range(-START, -24, 24):
        network.scale_rows(1, factor, step, step + 8)
    rounds = Rounds(network)
    for step in range(network.step_count):
        sent = {name: network.create_counts(bank, step) for bank, name in enumerate(network.ids)}
        sent["b01"].days.is_known[:] = False  # Its days would show the fault.
        rounds.run_round(sent)
        for each in rounds.entries["b01"].evidence.values():
            assert each.intervals[0].scores.get(opposite, Score(0)).deviation < 3


def test_incident_that_ended_in_the_future_hides_no_drop():
    network = Network((1,) * 5, step_count=16)
    network.scale_rows(1, 0.7, 8)
    rounds = Rounds(network).run_steps(range(4))
    times = {"started_at": (FIRST_SLOT + 10**5) * 300, "ended_at": (FIRST_SLOT + 10**5 + 9) * 300}
    rounds.state.banks["b01"].incidents = (
        Incident(
            kind="time_shift",
            rate=1.0,
            evidence={},
            first_snapshot=1,
            opened_version=1,
            closed_version=2,
            **times,
        ),
    )
    assert "missing_rows" in list_open_evidence(rounds.run_steps(range(4, 16)))["b01"]


def test_day_before_the_counted_one_is_no_evidence():
    network = DailyNetwork(1)
    rounds = Rounds(network).run_steps([0, 0, MIDNIGHT, MIDNIGHT])
    cursor = rounds.state.banks["b01"].cursors["daily_reconciliation"]
    rounds.restart_banks()
    for _ in range(3):
        assert rounds.run_steps([12]).state.banks["b01"].cursors["daily_reconciliation"] == cursor


def test_daily_incident_ends_with_its_first_healthy_day():
    network = DailyNetwork(3)
    network.counts[:, :, CREDIT] = network.counts[:, :, DEBIT].swapaxes(1, 2)
    network.scale_rows(1, 0.6, 12, MIDNIGHT)
    (incident,) = Rounds(network).run_steps(range(0, network.step_count, 12)).incidents["b01"]
    assert incident.started_at < incident.ended_at == (FIRST_SLOT + START + MIDNIGHT) * 300


def test_day_that_a_bank_completes_too_early_is_counted_again():
    network = DailyNetwork(1)
    create_counts = network.create_counts

    def create_early_counts(bank, step):
        if bank != 1 or not 100 <= step < MIDNIGHT:
            return create_counts(bank, step)
        counts, network.counts = network.counts, network.counts.copy()
        network.counts[START + step :] = 0
        early, network.counts = create_counts(bank, MIDNIGHT), counts
        return early

    network.create_counts = create_early_counts
    assert Rounds(network).run_steps(range(0, network.step_count, 12)).incidents == {}


def test_credits_that_arrive_hours_after_their_timestamps_open_no_incident():
    network = Network((1,) * 6, step_count=100)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0.6, -36, direction=CREDIT)
    rounds.run_steps([0])
    for step in range(1, 100):
        if step % 36 == 1:  # A batch of credits has the times at which their payers sent them.
            network.counts[: START + step] = true_counts[: START + step]
        assert not rounds.run_steps([step]).incidents


def test_backlog_that_drains_after_midnight_opens_no_incident():
    network = DailyNetwork(1, row_count=300)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0, 100, 170)
    rounds.run_steps(range(0, 171, 10))
    for step in range(171, 220):
        stop = START + 100 + 2 * (step - 170)
        network.counts[:stop] = true_counts[:stop]
        assert not rounds.run_steps([step]).incidents


@pytest.mark.parametrize(
    ("effects", "sizes", "common_effects"),
    [
        # It books its debits at once, and its references only after the weekend.
        (
            [[-0.8, -0.62], *[[1.2, -0.1]] * 3, *[[0, 0]] * 3],
            [90, 30, 30, 30, 80, 80, 80],
            [0, 0.2, 0.2, 0.2],
        ),
        # Unlike most banks, it has no debits in flight over the weekend.
        ([*[[0, -0.24]] * 3, *[[0, 0]] * 3], [1000] * 3 + [5000] * 3, [0.3] * 3),
    ],
)
def test_rows_in_flight_over_a_weekend_are_no_daily_fault(effects, sizes, common_effects):
    sizes, common = np.outer(sizes, [1.0, 1.0]), np.zeros((len(sizes), 2))
    common[: len(common_effects)] = np.outer(common_effects, [1, -0.5])
    no_pairs, variances = np.zeros((len(sizes), 0, 2)), 0.02**2 + 0.3 / sizes
    days = np.arange(len(sizes))[::-1]
    daily = DailySums(days, effects * sizes, sizes, common, variances, no_pairs, no_pairs)
    norm = DailyNorm(Limits(common, variances**0.5, 0.3, 0.3), 0.0, np.zeros(2), None)
    assert find_fault(daily, norm).level < 0.8
    lost = daily._replace(
        differences=-0.4 * sizes * (days >= len(days) - 3)[:, None], common_effects=0 * common
    )
    assert find_fault(lost, norm).level > 1


def test_flagged_bank_keeps_its_baseline_through_a_new_bank_code():
    network = Network((1,) * 6, step_count=100)
    network.scale_rows(1, 0.75, 14, 72)
    rounds = Rounds(network).run_steps(range(24))
    network.recount_serial += 1
    ((name, (incident,)),) = rounds.run_steps(range(24, 100)).incidents.items()
    assert name == "b01" and 72 < incident.closed_version < 90


@pytest.mark.parametrize("seed", range(3))
def test_faults_at_half_of_the_banks_stay_flagged_and_flag_no_other(seed):
    network = DailyNetwork(16, (2, 1, 2, 2, 1, 1), is_stream=False, row_count=2, seed=seed)
    for bank, factor, day in ((0, 1.2, 1), (2, 0.8, 0), (3, 1.2, 2)):
        network.scale_rows(bank, factor, MIDNIGHT + day * DAY)
    steps = [step for step in range(MIDNIGHT, network.step_count, DAY) for _ in range(2)]
    rounds = Rounds(network).run_steps(steps)
    rounds.restart_banks()  # Only the limit is left to judge the faults.
    incidents = rounds.run_steps(steps[-2:] * 2).incidents
    assert {name: [each.is_open for each in listed] for name, listed in incidents.items()} == {
        name: [True] for name in ("b00", "b02", "b03")
    }


def test_days_are_scored_although_every_bank_is_flagged():
    network = DailyNetwork(8, (1,) * 8, is_stream=False)
    for bank, factor in enumerate([0.5, 1.5, 0.7, 1.9]):
        network.scale_rows(bank, factor, MIDNIGHT + bank * DAY, MIDNIGHT + 6 * DAY)
    rounds = Rounds(network)
    rounds.run_steps([MIDNIGHT + day * DAY for day in range(6) for _ in range(2)])
    assert len(list_open_evidence(rounds)) == 4
    incident = Incident(kind="drop", rate=0.5, evidence={}, first_snapshot=1, opened_version=1)
    entries = dict.fromkeys(network.ids, BankState(incidents=(incident,)))
    counts = {
        name: network.create_counts(i, MIDNIGHT + 5 * DAY) for i, name in enumerate(network.ids)
    }
    findings = rounds.exchange_counts(counts, entries)
    for name, is_faulty in (("b00", True), ("b04", False)):
        (interval,) = findings[name].evidence["daily_reconciliation"].intervals
        assert any(score.deviation for score in interval.scores.values()) == is_faulty


@pytest.mark.xfail(reason="K10: its counts equal those of a history-long drop", strict=True)
def test_unexported_product_is_not_flagged():
    network = Network((1,) * 6, step_count=6)
    network.scale_rows(1, 0.9)
    assert Rounds(network).run_steps().incidents == {}

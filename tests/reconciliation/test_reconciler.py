import random
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedspectra.detection.reconciliation.statistics import SLOT_SOURCE
from fedspectra.reconciliation import reconciler
from tests.support.reconciliation import DAY, MIDNIGHT, DailyNetwork, Network, Rounds


def test_restarted_bank_computes_the_same_verdicts():
    network = Network(batch_share=0.3)
    network.scale_rows(3, 0.7, 2)
    first, second = (Rounds(network).run_steps(range(10)) for _ in range(2))
    second.restart_banks(["b03", "b04"])
    for name, deviation, rate in (("b03", 9, 0.3), ("b04", 0, 0)):
        for rounds in (first, second):
            (interval,) = (
                rounds.run_steps(range(rounds.version, rounds.version + 3))
                .entries[name]
                .evidence[SLOT_SOURCE]
                .intervals
            )
            score = interval.scores["missing_rows"]
            assert (score.deviation, score.rate) == (deviation, pytest.approx(rate, abs=0.06))


def test_repeated_or_older_counts_are_not_scored_again():
    rounds = Rounds(Network()).run_steps([*range(10), 9])
    for step in (9, 5):
        assert not any(entry.evidence for entry in rounds.run_steps([step]).entries.values())


def test_lost_state_of_all_banks_is_learned_again_and_an_open_incident_stays_open():
    network = Network()
    network.scale_rows(1, 0.9, 5)
    network.scale_rows(2, 0.9, 30)
    rounds = Rounds(network).run_steps(range(20))
    rounds.restart_banks()
    incidents = rounds.run_steps(range(20, 48)).incidents
    assert {name: [each.is_open for each in listed] for name, listed in incidents.items()} == {
        "b01": [True],
        "b02": [True],
    }


@pytest.mark.parametrize("lost_state", ["process", "graph"])
def test_lost_state_opens_no_second_incident_for_the_fault_of_the_day_before(lost_state):
    network = Network((1,) * 6, step_count=240)
    network.scale_rows(1, 0.8, 8, 150)
    rounds = Rounds(network).run_steps(range(0, 200, 4))
    if lost_state == "process":
        rounds.restart_banks()
    else:  # A graph that is built again has no appended parts.
        rebuilt = replace(network.create_counts(1, 197), late_share=None)
        rounds.run_round({"b01": rebuilt})
    incidents = rounds.run_steps(range(200, 240, 4)).incidents
    assert [(name, each.is_open) for name in incidents for each in incidents[name]] == [
        ("b01", False)
    ]


def test_bank_that_joins_later_is_reconciled_without_the_history_of_the_others():
    network = Network(batch_share=0.3, step_count=80)
    network.scale_rows(11, 0.8, 70)
    rounds = Rounds(network).run_steps(is_present=lambda bank, step: bank < 11 or step >= 10)
    ((name, (incident,)),) = rounds.incidents.items()
    assert name == "b11" and incident.opened_version > 70


def test_revocation_and_new_bank_codes_cause_no_evidence():
    network = Network(step_count=70)
    network.scale_rows(4, 0.9, 55)
    rounds = Rounds(network).run_steps(range(30))
    rounds.revoked_ids = {network.ids.pop()}
    network.counts = network.counts[:, :-1, :, :-1]
    network.recount_serial += 1
    ((name, (incident,)),) = rounds.run_steps(range(30, 70)).incidents.items()
    assert name == "b04" and incident.opened_version > 55


def corrupt_values(value, rng):
    """Return the decoded MessagePack `value` with some of its numbers replaced."""
    if isinstance(value, list) and len(value) > 20:
        values = np.array(value)
        is_replaced = (rng.random(len(values)) < 0.5) & (values > 16)
        return np.where(is_replaced, rng.choice([0, 1, 30, 2**31 - 1]), values).tolist()
    if isinstance(value, list):
        return [corrupt_values(each, rng) for each in value]
    if type(value) is int and rng.random() < 0.04:
        return int(rng.choice([0, 1, 2, value + 3, 10**7, 2**30 - 1, 2**31 - 1, -(2**31) + 1]))
    return value


@pytest.mark.parametrize("seed", range(12))
def test_arbitrary_counts_of_one_bank_neither_fail_a_round_nor_flag_another(seed):
    network = Network((1,) * (1, 2, 3, 8)[seed % 4], seed=seed)

    def change_envelope(sender, recipient, content):
        if sender != "b00":
            return [content]
        return [
            msgspec.msgpack.encode(corrupt_values(msgspec.msgpack.decode(content), network.rng))
        ]

    assert Rounds(network, change_envelope).run_steps().incidents.keys() <= {"b00"}


@pytest.mark.parametrize("seed", range(40))
def test_arbitrary_counts_and_acceptances_fail_no_round(seed):
    network = Network((1,) * (1, 2, 4)[seed % 3], step_count=12, seed=seed)
    rng, rounds = network.rng, Rounds(network)

    def corrupt_periods(periods):
        values = rng.choice([0, 1, 30, 6 * 10**7], rng.integers(1, 4))
        corrupt = replace(
            periods,
            end=int(rng.choice([0, 1, 10**7, periods.end, periods.end])),
            values=rng.choice(values, periods.values.shape).astype(np.int32),
            is_known=rng.random(len(periods.is_known)) < rng.choice([0, 0.5, 1, 1]),
        )
        return rng.choice([periods, corrupt])

    for step in range(network.step_count):
        sent = {}
        for bank in np.flatnonzero(rng.random(len(network.ids)) < 0.8):
            counts = network.create_counts(bank, step)
            slots = corrupt_periods(counts.slots) if rng.random() < 0.8 else None
            sent[network.ids[bank]] = replace(
                counts, days=corrupt_periods(counts.days), slots=slots
            )
        rounds.run_round(sent, [name for name in sent if rng.random() < 0.3])
        for entry in rounds.entries.values():  # The replicas would refuse an invalid score.
            assert msgspec.json.decode(msgspec.json.encode(entry), type=type(entry)) == entry


@pytest.mark.parametrize("failure", ["lost", "repeated", "delayed", "truncated"])
def test_unreliable_mailbox_flags_no_healthy_bank_and_hides_no_fault(failure):
    network, generator, held = Network((1,) * 8, batch_share=0.2), random.Random(0), {}
    network.scale_rows(3, 0.8, 30)

    def change_envelope(sender, recipient, content):
        earlier = held.pop((sender, recipient), [])
        if generator.random() > 0.2:
            return [content, *earlier]
        if failure == "delayed":
            held[sender, recipient] = [content]
        return {"repeated": [content] * 3, "truncated": [content[:-3]]}.get(failure, []) + earlier

    ((name, (incident,)),) = Rounds(network, change_envelope).run_steps().incidents.items()
    assert name == "b03" and 30 < incident.opened_version <= 40


def test_bank_gets_the_counts_of_its_largest_counterparties_only(monkeypatch):
    monkeypatch.setattr(reconciler, "BUSY_SUBSCRIPTION", (4, 1))
    network, pairs = Network((8, 7, 6, 5, 4, 1, 1, 1), step_count=24), set()
    network.scale_rows(7, 0.7, 12)
    rounds = Rounds(network).run_steps(range(4))
    rounds.change_envelope = lambda *pair: pairs.add(pair[:2]) or [pair[2]]
    assert [*rounds.run_steps(range(4, 24)).incidents] == ["b07"]
    assert {sender for sender, recipient in pairs if recipient == "b07"} == set(network.ids[:4])
    assert not any(sender == "b07" for sender, _ in pairs)


def test_quiet_bank_gets_counts_every_half_hour_and_its_drop_is_found():
    network, recipients = Network((100,) * 4 + (0.5,), step_count=120, row_count=3), []
    network.scale_rows(4, 0.4, 60)
    rounds = Rounds(network).run_steps(range(6))
    rounds.change_envelope = lambda _, recipient, content: recipients.append(recipient) or [content]
    assert not rounds.run_steps(range(6, 60)).incidents
    assert recipients.count("b04") <= 4 * 54 / 6 + 4
    assert [*rounds.run_steps(range(60, 120)).incidents] == ["b04"]


@pytest.mark.parametrize("keeps_memory", [True, False])
def test_accepted_difference_stays_accepted_after_a_restart(keeps_memory):
    network = DailyNetwork(6, is_stream=False)
    network.scale_rows(1, 0.7, MIDNIGHT)
    steps = [step for step in range(MIDNIGHT, network.step_count, DAY) for _ in range(2)]
    rounds = Rounds(network).run_steps(steps[:4])
    rounds.run_round({"b01": network.create_counts(1, steps[3])}, ["b01"])
    rounds.run_steps(steps[4:10]).restart_banks(keeps_memory=keeps_memory)
    ((name, (incident,)),) = rounds.run_steps(steps[10:]).incidents.items()
    assert name == "b01" and incident.is_accepted


def test_drop_beyond_an_accepted_one_is_flagged_until_all_rows_are_restored():
    network = DailyNetwork(0, is_stream=False)
    true_counts, rounds = network.counts.copy(), Rounds(network)
    network.scale_rows(1, 0.85)
    rounds.run_steps([0] * 3).run_round({"b01": network.create_counts(1, 0)}, ["b01"])
    rounds.run_steps([0] * 2)
    network.scale_rows(1, 0.6)
    assert [each.is_open for each in rounds.run_steps([1] * 2).incidents["b01"]] == [False, True]
    network.counts = true_counts
    assert [each.is_open for each in rounds.run_steps([2]).incidents["b01"]] == [False, False]

from types import SimpleNamespace

import pytest

from fedspectra.coordinator.pipeline.clock import RoundClock
from fedspectra.coordinator.rounds.admission import UpdateKey
from fedspectra.coordinator.rounds.sealing import decide_seal
from fedspectra.coordinator.rounds.state import apply_records
from fedspectra.protocol.policy import RoundPolicy
from tests.support.coordinator.rounds.states import commit_round, create_batch, create_state

POLICY = SimpleNamespace(rounds=RoundPolicy(round_interval=300.0))


@pytest.mark.parametrize(("arrival_time", "is_awaited"), [(74.0, True), (76.0, False)])
def test_paced_round_waits_only_for_a_late_client_that_can_be_in_time(
    monkeypatch, arrival_time, is_awaited
):
    time = SimpleNamespace(now=0.0, monotonic=lambda: time.now, time=lambda: 0.0)
    monkeypatch.setattr("fedspectra.coordinator.pipeline.clock.time", time)
    names = [f"bank-{index}" for index in range(50)]
    latest = SimpleNamespace(punctual_clients=frozenset(names), policy=POLICY)
    clock = RoundClock(SimpleNamespace(versions=[5], latest=latest), lambda _: 0.0)
    counts = dict.fromkeys(names, 1)
    clock.observe_state(state := create_state(counts, names[1:], version=5))
    clock.observe_state(state := commit_round(state))
    time.now = arrival_time
    clock.observe_state(apply_records(state, [create_batch(UpdateKey(names[0], 5, "x"))]))
    clock.observe_state(state := create_state(counts, names[1:], version=7))
    decision = decide_seal(state, POLICY.rounds, set(names), clock.arrivals, clock.late_durations)
    assert decision.due == (75 if is_awaited else 0)


def test_only_punctual_clients_prolong_the_wait_for_the_others():
    latest = SimpleNamespace(punctual_clients=frozenset("abc"), policy=POLICY)
    chain = SimpleNamespace(versions=[5], latest=latest)
    clock, arrivals = RoundClock(chain, lambda _: 0.0), ["a", "b", "straggler"]
    for count in (1, 2, 3):
        clock.get_elapsed = lambda count=count: float(count)
        clock.observe_state(create_state(dict.fromkeys(arrivals, 1), arrivals[:count], version=5))
    assert clock.arrivals == (1.0, 2.0)

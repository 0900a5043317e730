"""Exhaustive checks of the start rule over small logs, with one rolled-back disk."""

from itertools import combinations, combinations_with_replacement

import pytest

from fedspectra.coordinator.etcd.quorums import MemberStatus, can_bootstrap, can_start
from fedspectra.coordinator.etcd.wal import LogPosition

TERM = 2


def iter_subsets(items):
    for size in range(len(items) + 1):
        yield from map(frozenset, combinations(sorted(items), size))


def iter_scenarios(names):
    """Yield the log lengths after a rollback, the rolled-back name, and the commit index."""
    for lengths in combinations_with_replacement((1, 2, 3), len(names)):
        for faulty_name, length in zip(names, lengths, strict=True):
            for old_length in range(1, length + 1):
                logs = {**dict(zip(names, lengths, strict=True)), faulty_name: old_length}
                yield logs, faulty_name, lengths[len(names) // 2]


def create_statuses(logs, running, answering):
    return {
        name: MemberStatus(is_voting=name in running, position=LogPosition(TERM, logs[name]))
        for name in answering
    }


def find_unsafe_quorum(names, start_rule):
    """Search every order of starts, and every set of answers that each replica may get."""
    for logs, faulty_name, commit_index in iter_scenarios(names):
        pending = list(iter_subsets(set(names) - {faulty_name}))
        reached = set(pending)
        while pending:
            running = pending.pop()
            for quorum in combinations(running, len(names) // 2 + 1):
                if max(logs[name] for name in quorum) < commit_index:
                    return logs, quorum
            for name in set(names) - running:
                if running | {name} not in reached and any(
                    start_rule(name, create_statuses(logs, running, others | {name}), names)
                    for others in iter_subsets(set(names) - {name})
                ):
                    reached.add(running | {name})
                    pending.append(running | {name})
    return None


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_no_quorum_forms_without_the_committed_writes(names):
    assert find_unsafe_quorum(names, can_start) is None


def test_search_finds_the_loss_when_answers_alone_admit_a_member():
    assert find_unsafe_quorum("abc", lambda _, statuses, names: len(statuses) == len(names))


@pytest.mark.parametrize(("names", "lost_count"), [("abc", 0), ("abcde", 0), ("abcde", 1)])
def test_a_quorum_forms_after_any_subset_restarts(names, lost_count):
    for logs, _, _ in iter_scenarios(names):
        for alive in map(set, combinations(names, len(names) - lost_count)):
            for running in iter_subsets(alive):
                for _ in alive:
                    statuses = create_statuses(logs, running, alive)
                    running |= {name for name in alive if can_start(name, statuses, names)}
                assert len(running) > len(names) // 2, (logs, alive)


def test_bootstrap_needs_every_replica_to_be_without_history():
    statuses = {"a": MemberStatus(), "b": MemberStatus(position=LogPosition(1, 3))}
    assert not can_bootstrap(statuses, "abc")
    assert can_bootstrap({**statuses, "c": MemberStatus()}, "abc")
    assert not can_bootstrap({**statuses, "c": MemberStatus(position=LogPosition(2, 4))}, "abc")
    assert not can_bootstrap({**statuses, "c": MemberStatus(epoch=1)}, "abc")

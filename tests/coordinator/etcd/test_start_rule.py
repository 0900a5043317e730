"""Exhaustive checks of the start rule over small logs, with rolled-back and empty disks."""

from itertools import combinations, combinations_with_replacement, product

import pytest

from fedspectra.coordinator.etcd.start_rule import (
    NO_LOG,
    MemberStatus,
    can_bootstrap,
    can_exclude_restore,
    can_start,
    select_epoch,
)
from fedspectra.coordinator.etcd.wal import LogPosition

TERM = 2


def iter_subsets(items):
    for size in range(len(items) + 1):
        yield from map(frozenset, combinations(sorted(items), size))


def iter_scenarios(names):
    """Yield the log lengths, the names with faulty disks, and the commit index.

    A minority of the disks is faulty: at most one is rolled back, and the others are empty.
    """
    minority = len(names) // 2
    for lengths in combinations_with_replacement((1, 2, 3), len(names)):
        true_logs = dict(zip(names, lengths, strict=True))
        for faulty_names in iter_subsets(names):
            if len(faulty_names) > minority:
                continue
            logs = true_logs | dict.fromkeys(faulty_names, 0)
            yield logs, faulty_names, lengths[minority]
            for name in faulty_names:
                for old_length in range(1, true_logs[name]):
                    yield logs | {name: old_length}, faulty_names, lengths[minority]


def create_statuses(logs, running, answering):
    return {
        name: MemberStatus(
            is_voting=name in running,
            position=LogPosition(TERM, logs[name]) if logs[name] else NO_LOG,
        )
        for name in answering
    }


def find_unsafe_quorum(names, start_rule):
    """Search every order of starts, and every set of answers that each replica may get."""
    answer_sets = list(iter_subsets(names))
    for logs, faulty_names, commit_index in iter_scenarios(names):
        pending = list(iter_subsets(set(names) - faulty_names))
        reached = set(pending)
        while pending:
            running = pending.pop()
            for quorum in combinations(running, len(names) // 2 + 1):
                if max(logs[name] for name in quorum) < commit_index:
                    return logs, quorum
            for name in names:
                if (
                    logs[name]
                    and running | {name} not in reached
                    and any(
                        start_rule(name, create_statuses(logs, running, answering), names)
                        for answering in answer_sets
                        if name in answering
                    )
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
        if lost_count and not all(logs.values()):
            continue  # With a lost replica, an empty disk makes a restart halt.
        for alive in map(set, combinations(names, len(names) - lost_count)):
            startable = {name for name in alive if logs[name]}
            for running in iter_subsets(startable):
                while len(running) <= len(names) // 2:
                    statuses = create_statuses(logs, running, alive)
                    started = {n for n in startable - running if can_start(n, statuses, names)}
                    assert started, (logs, alive, running)
                    running |= started


def test_bootstrap_needs_every_replica_to_be_without_history():
    statuses = {"a": MemberStatus(), "b": MemberStatus(position=LogPosition(1, 3))}
    assert not can_bootstrap(statuses, "abc")
    assert can_bootstrap({**statuses, "c": MemberStatus()}, "abc")
    assert not can_bootstrap({**statuses, "c": MemberStatus(position=LogPosition(2, 4))}, "abc")
    assert not can_bootstrap({**statuses, "c": MemberStatus(epoch=1)}, "abc")


RESTORED = MemberStatus(epoch=1, is_tentative=True, position=LogPosition(TERM, 1))
STOPPED = MemberStatus(position=LogPosition(TERM, 9))
RESUMED = MemberStatus(may_postdate_restore=True, position=LogPosition(TERM, 9))
RUNNING = MemberStatus(is_voting=True, has_leader=True)
EMPTY = MemberStatus()


def iter_answers(statuses):
    for answering in iter_subsets(range(len(statuses))):
        yield {str(index): statuses[index] for index in answering}


@pytest.mark.parametrize("replica_count", [3, 5])
def test_restore_takes_effect_unless_a_majority_may_have_committed_after_it(replica_count):
    for others in product([RESTORED, STOPPED, RESUMED, RUNNING, EMPTY], repeat=replica_count - 1):
        answer_sets = iter_answers([RESTORED, *others])
        epochs = {select_epoch(statuses, replica_count) for statuses in answer_sets}
        has_old_majority = others.count(RESUMED) + others.count(RUNNING) > replica_count // 2
        assert epochs == ({0} if has_old_majority else {0, 1}), others


def test_confirmed_restore_holds_against_any_older_data():
    confirmed = MemberStatus(epoch=1, position=LogPosition(TERM, 1))
    assert select_epoch({"a": confirmed, "b": RESUMED, "c": RUNNING}, 3) == 1


def test_unusable_log_does_not_block_a_restore():
    damaged = MemberStatus(may_postdate_restore=True)
    assert select_epoch({"a": RESTORED, "b": damaged, "c": RESUMED}, 3) == 1


def test_only_the_answers_of_all_replicas_exclude_a_restore():
    statuses = {"a": STOPPED, "b": RUNNING}
    assert not can_exclude_restore(statuses, 0, 3)
    assert not can_exclude_restore({**statuses, "c": RESTORED}, 0, 3)
    assert can_exclude_restore({**statuses, "c": EMPTY}, 0, 3)

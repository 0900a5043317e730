"""Exhaustive checks of the start rule over small logs, with rolled-back and empty disks."""

from itertools import combinations, combinations_with_replacement, product

import pytest

from fedspectra.coordinator.etcd.start_rule import (
    NO_LOG,
    MemberStatus,
    can_bootstrap,
    can_start,
    select_epoch,
)
from fedspectra.coordinator.etcd.storage import EpochTerm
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


RESTORED = MemberStatus(epoch=1, replaced_term=EpochTerm(0, TERM), position=LogPosition(TERM, 1))
STOPPED = MemberStatus(position=LogPosition(TERM, 9))
RESUMED = MemberStatus(position=LogPosition(TERM + 1, 10))
RUNNING = MemberStatus(is_voting=True, has_leader=True)
EMPTY = MemberStatus()


def select_among(statuses, replica_count):
    return select_epoch({str(index): each for index, each in enumerate(statuses)}, replica_count)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_restore_never_replaces_a_majority_that_has_resumed(replica_count):
    """The restored disk is one lost disk, so with 5 replicas another one may be empty."""
    minority = replica_count // 2
    for others in product([STOPPED, RESUMED, RUNNING], repeat=replica_count - 1):
        if others.count(STOPPED) >= minority:
            continue
        for empty_count in range(minority):
            statuses = [RESTORED, *[EMPTY] * empty_count, *others[empty_count:]]
            for answering in iter_subsets(range(replica_count)):
                assert select_among([statuses[i] for i in answering], replica_count) == 0, statuses


@pytest.mark.parametrize("replica_count", [3, 5])
def test_either_cluster_can_form_once_all_replicas_answer(replica_count):
    for others in product([RESTORED, STOPPED, RESUMED, RUNNING, EMPTY], repeat=replica_count - 1):
        later_count = others.count(RESUMED) + others.count(RUNNING)
        can_resume = later_count > 0 and later_count + others.count(STOPPED) > replica_count // 2
        assert select_among([RESTORED, *others], replica_count) == (0 if can_resume else 1), others


def test_restore_on_an_empty_disk_needs_a_majority_without_data():
    restored = MemberStatus(epoch=1, replaced_term=EpochTerm(0, 0), position=LogPosition(TERM, 1))
    assert select_among([restored, STOPPED, STOPPED], 3) == 0
    assert select_among([restored, STOPPED, EMPTY], 3) == 1


def test_data_from_before_a_confirmed_restore_counts_as_lost():
    confirmed = MemberStatus(epoch=1, position=LogPosition(TERM, 1))
    assert select_among([confirmed, RESUMED, RUNNING], 3) == 1
    restored = MemberStatus(epoch=2, replaced_term=EpochTerm(0, 0), position=LogPosition(TERM, 1))
    assert select_among([restored, confirmed, RESUMED], 3) == 2


def test_rolled_back_disk_does_not_hide_a_majority_that_has_resumed():
    statuses = [RESTORED, STOPPED, STOPPED, RESUMED, RESUMED]
    for answering in iter_subsets(range(5)):
        assert select_among([statuses[index] for index in answering], 5) == 0


def test_restore_without_a_remaining_log_gives_way():
    joining = MemberStatus(epoch=1, replaced_term=EpochTerm(0, TERM))
    assert select_among([EMPTY, joining, STOPPED, STOPPED, STOPPED], 5) == 0


def test_later_of_two_restores_takes_effect():
    later = MemberStatus(epoch=2, replaced_term=EpochTerm(0, TERM), position=LogPosition(TERM, 1))
    assert select_among([RESTORED, later, STOPPED], 3) == 2

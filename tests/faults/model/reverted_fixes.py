"""The product's decision functions as they were before a fix. The search must find each bug."""

import contextlib
import pkgutil
from unittest import mock

import msgspec

from fedspectra.coordinator.etcd.wal import NO_LOG
from tests.faults.model.search import Bounds, SearchResult, search_states


def count_any_failure_as_damage(record_failure):
    return lambda record, _: record._replace(damage_report_count=record.damage_report_count + 1)


def ignore_excluded_replicas(select_initial_cluster):
    def select_among_adopters(name, statuses, configuration):
        adopters = {n: s for n, s in statuses.items() if s.epoch == statuses[name].epoch}
        return select_initial_cluster(name, adopters, configuration)

    return select_among_adopters


def prefer_seed_to_verified_members(select_latest_member):
    def select_without_history_ids(statuses):
        seeds = [status for status in statuses.values() if status.is_seed]
        return max([*seeds, select_latest_member(statuses)], key=lambda status: status.epoch)

    return select_without_history_ids


def inherit_adopted_summary(get_inherited_summary):
    return lambda disk: disk.state.restore_summary


def save_only_on_leader(list_checkpoint_holders):
    return lambda leader, quorum: [leader]


def accept_empty_witnesses(has_committed_writes):
    def check_with_empty_witnesses(quorum, statuses, replica_count):
        shortest = NO_LOG._replace(log_index=1)
        statuses = {
            name: msgspec.structs.replace(status, position=max(status.position, shortest))
            for name, status in statuses.items()
        }
        return has_committed_writes(quorum, statuses, replica_count)

    return check_with_empty_witnesses


def return_false(predicate):
    return lambda *arguments: False


def count_every_member(select_counted_members):
    return lambda name, statuses, configuration: (statuses, configuration.names)


def remove_without_placeholder(plan_removal):
    return lambda members, obsolete_ids, _, recorded_id: plan_removal(
        members, obsolete_ids, 1, recorded_id
    )


def ignore_recorded_removal(plan_removal):
    return lambda members, obsolete_ids, majority, _: plan_removal(members, obsolete_ids, majority)


def return_empty_list(function):
    return lambda *arguments: []


def ignore_lost_replica(select_counted_members):
    def select_as_if_running(name, statuses, configuration):
        change = configuration.change and msgspec.structs.replace(
            configuration.change, is_lost=False
        )
        return select_counted_members(
            name, statuses, msgspec.structs.replace(configuration, change=change)
        )

    return select_as_if_running


def accept_one_record(find_proven_demotion):
    return lambda name, statuses, _: find_proven_demotion(name, statuses, 1)


_FAILED_START = {"failures.record_failure": count_any_failure_as_damage}
_UNCONDITIONAL_DISCARD = {"decisions.describe_later_data": return_false}

_SNAPSHOT_FAULTS = ("snapshot and crash", "version", "snapshot rollback")
CONCURRENT_REJOINS = Bounds(5, 0, ("two empty disks", "delayed removal", *_SNAPSHOT_FAULTS))
ROLLBACK_INTO_RESTORE = Bounds(4, 1, ("restore beside empty disks", "rollback"))
RESTORE_BESIDE_DAMAGE = Bounds(3, 1, ("damaged disk", "restore"))
ADDITION_BESIDE_DEMOTION = Bounds(
    3, 0, ("lost replica", "settled demotion", "add", "version", "rollback")
)
SEQUENCES = [
    ROLLBACK_INTO_RESTORE,
    CONCURRENT_REJOINS,
    RESTORE_BESIDE_DAMAGE,
]
"""The bounds within which release 0.2 lost versions."""

REVERTED_FIXES = {
    "concurrent rejoins lower the quorum": (
        {"member_rule.plan_removal": ignore_recorded_removal},
        CONCURRENT_REJOINS,
        "can be elected without a committed version",
    ),
    "damaged replica has no say in a restore": (
        _UNCONDITIONAL_DISCARD,
        RESTORE_BESIDE_DAMAGE,
        "discards a committed version",
    ),
    "failed start hides a log, 3 replicas": (
        _FAILED_START,
        Bounds(3, 1, ("rollback", "crash loop")),
        "can be elected without a committed version",
    ),
    "failed start hides a log, 5 replicas": (
        _FAILED_START,
        Bounds(5, 1, ("rollback", "crash loop", "crash loop")),
        "can be elected without a committed version",
    ),
    "failed start halts a replacement": (
        _FAILED_START,
        Bounds(3, 0, ("empty disk", "crash loop")),
        "never commits again",
    ),
    "restore replaces an old majority that still commits": (
        _UNCONDITIONAL_DISCARD,
        Bounds(3, 1, ("restore beside a running majority",)),
        "discards a committed version",
    ),
    "header is signed before a majority has its checkpoint": (
        {"tests.faults.model.raft.list_checkpoint_holders": save_only_on_leader},
        Bounds(3, 2, ("restore",)),
        "lacks a committed version",
    ),
    "second restore inherits a summary without its versions": (
        {"tests.faults.model.faults.get_inherited_summary": inherit_adopted_summary},
        Bounds(3, 1, ("restore", "restore")),
        "discards a committed version",
    ),
    "backup outvotes a survivor that answers": (
        {"decisions.select_initial_cluster": ignore_excluded_replicas},
        Bounds(3, 1, ("empty disk", "restore")),
        "restores without a version",
    ),
    "empty replica is a witness": (
        {"start_rule._has_committed_writes": accept_empty_witnesses},
        Bounds(5, 1, ("empty disk", "rollback")),
        "can be elected without a committed version",
    ),
    "rolled-back seed starts over beside verified members": (
        {"decisions.select_latest_member": prefer_seed_to_verified_members},
        Bounds(3, 1, ("restore", "rollback")),
        "restores without a version",
    ),
    "log from before a change votes": (
        {"decisions.is_outdated": return_false},
        Bounds(3, 1, ("move", "rollback")),
        "can be elected without a committed version",
    ),
    "3 voters start as if they were 4": (
        {"decisions.select_counted_members": count_every_member},
        Bounds(3, 1, ("add", "rollback")),
        "can be elected without a committed version",
    ),
    "rejoin lowers the quorum of 4 replicas": (
        {"member_rule.plan_removal": remove_without_placeholder},
        Bounds(4, 1, ("move", "rollback")),
        "can be elected without a committed version",
    ),
    "dead replica halts its own removal": (
        {"decisions.select_counted_members": ignore_lost_replica},
        Bounds(4, 1, ("remove lost", "crash")),
        "never commits again",
    ),
    "replica is promoted before a quorum has deleted its records": (
        {"tests.faults.model.demotions.list_deleting_voters": save_only_on_leader},
        Bounds(3, 1, ("demotion", "rollback")),
        "can be elected without a committed version",
    ),
    "own record of a demotion permits a start": (
        {"start_rule.find_proven_demotion": accept_one_record},
        Bounds(3, 1, ("demotion", "rollback")),
        "can be elected without a committed version",
    ),
    "restart ignores a demotion": (
        {"start_rule.find_proven_demotion": return_false},
        Bounds(3, 1, ("lost replica", "settled demotion", "crash")),
        "never commits again",
    ),
    "fourth replica joins two voters without the placeholder": (
        {"member_rule.needs_placeholder": return_false},
        ADDITION_BESIDE_DEMOTION,
        "can be elected without a committed version",
    ),
}
"""Name to the replaced functions, the bounds that suffice, and the expected violation."""


def search_without_fix(name: str) -> SearchResult:
    replacements, bounds, _ = REVERTED_FIXES[name]
    with contextlib.ExitStack() as patches:
        for function, create_replacement in replacements.items():
            package = "" if function.startswith("tests.") else "fedspectra.coordinator.etcd."
            target = package + function
            replacement = create_replacement(pkgutil.resolve_name(target))
            patches.enter_context(mock.patch(target, replacement))
        return search_states(bounds)

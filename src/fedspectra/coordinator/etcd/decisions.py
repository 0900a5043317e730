"""What a stopped member does next, given the replicas' statuses. Pure functions.

`admission` applies these decisions to processes and disks, and the tests to a model of them.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from fedspectra.coordinator.etcd.failures import FailureRecord
from fedspectra.coordinator.etcd.halts import describe_halt
from fedspectra.coordinator.etcd.member_rule import ClusterMember
from fedspectra.coordinator.etcd.restore_rule import (
    StoredContent,
    describe_later_data,
    has_adopted_restore,
    is_initial_member,
    select_initial_cluster,
    select_latest_member,
)
from fedspectra.coordinator.etcd.start_rule import (
    BOOTSTRAP_TERM,
    DEFAULT_CLUSTER_TOKEN,
    can_bootstrap,
    can_rule_out_rollback,
    can_start,
    find_blocking_sets,
    is_outdated,
    list_demoted_names,
    select_counted_members,
)
from fedspectra.coordinator.etcd.status import InitialCluster, MemberData, MemberState, MemberStatus
from fedspectra.coordinator.etcd.wal import NO_LOG
from fedspectra.protocol.configuration import Configuration


@dataclass(frozen=True)
class Wait:
    """Keep etcd stopped, and decide again later."""

    reason: str


@dataclass(frozen=True)
class Bootstrap:
    """Start as a member of a new cluster of all replicas."""


@dataclass(frozen=True)
class Adopt:
    """Retire the present data, record `state`, which has a restore's epoch, and decide again."""

    state: MemberState


@dataclass(frozen=True)
class BootstrapRestore:
    """Retire the present data, record `state`, and start as a member of `cluster`.

    If `state.is_seed`, the epoch is first raised to one that no earlier attempt has used.
    """

    state: MemberState
    cluster: InitialCluster


@dataclass(frozen=True)
class Resume:
    """Start on the present data."""

    is_proven: bool = True
    """If false, a rolled-back disk may have lost versions, so the numbers skip to the floor."""


@dataclass(frozen=True)
class Unblock:
    """Stop the members of any one of `blocking_sets`, whose votes prevent a start."""

    blocking_sets: tuple[tuple[str, ...], ...]


@dataclass(frozen=True)
class Follow:
    """Have `peer`, which has a leader, commit a write. Then call `decide_rejoin`."""

    peer: str
    peer_status: MemberStatus


@dataclass(frozen=True)
class Replace:
    """Discard the present data, record `state`, and join as a learner."""

    state: MemberState


StartDecision = Wait | Bootstrap | Adopt | BootstrapRestore | Resume | Unblock | Follow


def decide_start(
    name: str,
    statuses: Mapping[str, MemberStatus],
    configuration: Configuration,
    *,
    awaits_silent_replicas: bool,
    content: StoredContent | None = None,
) -> StartDecision:
    """Return the next step of the stopped member `name`.

    `statuses` has the replicas that answered, `name` included. With `awaits_silent_replicas`, the
    member is not the first to vote unless all answered. A replica of another history counts as
    silent, and prevents a start while its etcd could replicate into this one.
    `content` describes the member's checkpoint. It is used only if another epoch is in effect.
    """
    own = statuses[name]
    other_names = [other for other, status in statuses.items() if _is_other_history(own, status)]
    can_be_overwritten = any(
        statuses[other].is_voting and not _has_other_cluster_id(own, statuses[other])
        for other in other_names
    )
    statuses = {other: status for other, status in statuses.items() if other not in other_names}
    decision = _decide_within_history(
        name, statuses, configuration, awaits_silent_replicas, content
    )
    if can_be_overwritten or (other_names and isinstance(decision, Wait)):
        return Wait(describe_other_history(other_names))
    return decision


def describe_other_history(names: Collection[str]) -> str:
    """Return the waiting reason of a replica whose peers `names` have another history."""
    return (
        f"the etcd data of {', '.join(sorted(names))} is of another history than this "
        "replica's, as after a start on empty disks. Start each replica on its real data "
        "directory; if that is lost, the consortium needs `fedspectra restore`"
    )


def can_replace_unreadable_data(
    own: MemberStatus, target: MemberStatus, peer_statuses: Collection[MemberStatus]
) -> bool:
    """Return whether a member may discard partly unreadable data for the cluster of `target`.

    `own` describes the readable part, which must prove that the data is of that cluster. A write
    without the member then shows that the others hold all that it has acknowledged.
    """
    if any(status.is_seed for status in (own, *peer_statuses)):
        return False
    if own.epoch or own.history_id:
        return (own.epoch, own.history_id) == (target.epoch, target.history_id)
    # With the default token, every history of the same kits has the same cluster id.
    tokens = {s.cluster_token for s in peer_statuses if s.cluster_id == target.cluster_id}
    has_unique_id = bool(target.epoch or tokens - {None, DEFAULT_CLUSTER_TOKEN})
    return has_unique_id and 0 != own.cluster_id == target.cluster_id


def _is_other_history(own: MemberStatus, other: MemberStatus) -> bool:
    """Return whether `own` has data of another cluster of the same epoch than `other`.

    Data that only releases before 0.3 have used has a `root_digest`, but no `history_id`.
    """
    if own.epoch != other.epoch:
        return False
    if own.history_id and other.history_id not in (None, own.history_id):
        return True
    if own.root_digest and other.root_digest not in (None, own.root_digest):
        return True
    may_hold_writes = own.is_damaged or own.position.term > BOOTSTRAP_TERM
    return may_hold_writes and _has_other_cluster_id(own, other)


def _has_other_cluster_id(own: MemberStatus, other: MemberStatus) -> bool:
    return bool(own.cluster_id) and other.cluster_id not in (0, own.cluster_id)


def _decide_within_history(
    name: str,
    statuses: Mapping[str, MemberStatus],
    configuration: Configuration,
    awaits_silent_replicas: bool,
    content: StoredContent | None,
) -> StartDecision:
    replica_names = configuration.names
    if reason := _find_configuration_obstacle(name, statuses, configuration):
        return Wait(reason)
    silent_names = ", ".join(other for other in replica_names if other not in statuses)
    epoch = (latest := select_latest_member(statuses)).epoch
    changes_cluster = (
        statuses[name].epoch != epoch
        and latest != MemberStatus()
        and not has_adopted_restore(statuses[name], content, latest)
    )
    if changes_cluster and (later_data := describe_later_data(content, latest)):
        return Wait(
            f"{name} may have versions or operator changes that the restore lacks ({later_data}), "
            "so it keeps its data and stays out. To keep them, stop every replica and run "
            f"`fedspectra restore` on {name}, with the restored replica's data directory as "
            f"--source. To discard them, stop {name} and move etcd/ out of its data directory"
        )
    if (peer := find_peer_with_leader(statuses, epoch)) is not None:
        if configuration.sequence and not statuses[peer].configuration_sequence:
            return Wait(f"{peer} has not saved any configuration, and may lead another cluster")
        return Follow(peer, statuses[peer])
    if latest.is_seed:
        if awaits_silent_replicas and silent_names:
            return Wait(f"the restore waits briefly for {silent_names}, which may have later data")
        return _decide_restore_step(name, statuses, configuration, latest)
    is_new = not (statuses[name].has_log or configuration.sequence)
    if is_new and can_bootstrap(statuses, replica_names):
        return Bootstrap()
    # A replica of another epoch is not a member of this cluster, so it counts as empty.
    members = {other: s if s.epoch == epoch else MemberStatus() for other, s in statuses.items()}
    has_voter = any(status.is_voting for status in members.values())
    can_vote = _can_vote(members[name], configuration) and name not in list_demoted_names(members)
    if can_vote and not (awaits_silent_replicas and silent_names and not has_voter):
        counted = select_counted_members(name, members, configuration)
        if can_start(name, *counted):
            return Resume(can_rule_out_rollback(*counted))
        if sets := find_blocking_sets(name, *counted):
            return Unblock(tuple(sets))
    return Wait(describe_halt(statuses, configuration))


def _decide_restore_step(
    name: str,
    statuses: Mapping[str, MemberStatus],
    configuration: Configuration,
    seed: MemberStatus,
) -> Wait | Adopt | BootstrapRestore:
    """Return the next step of `name` while no member in the epoch of `seed` is verified."""
    state = MemberState(epoch=seed.epoch, restore_summary=seed.restore_summary)
    if statuses[name].epoch != seed.epoch:
        if seed.initial_cluster and is_initial_member(name, seed):
            return BootstrapRestore(state, seed.initial_cluster)
        return Adopt(state)
    if statuses[name].is_seed and (
        cluster := select_initial_cluster(name, statuses, configuration)
    ):
        state = msgspec.structs.replace(state, is_seed=True, initial_cluster=cluster)
        return BootstrapRestore(state, cluster)
    if names := ", ".join(sorted(n for n in statuses if statuses[n].epoch != seed.epoch)):
        return Wait(
            f"{names} may have versions or operator changes that the restore lacks. If this lasts, "
            f"follow the advice in the log of {names}"
        )
    return Wait("waiting for a majority of the replicas to start the restored cluster")


def decide_rejoin(
    name: str,
    follow: Follow,
    data: MemberData,
    failures: FailureRecord,
    members: Sequence[ClusterMember],
    configuration: Configuration,
) -> Resume | Replace | Wait:
    """Return how the stopped member `name` with `data` joins the cluster of `follow.peer`.

    `members` is that cluster's member list, as of a write that it committed without this member.
    The other members therefore hold everything that this one ever acknowledged.
    """
    target, log = follow.peer_status, data.log
    own_url = next(each.peer_url for each in configuration.replicas if each.name == name)
    own = next((member for member in members if member.peer_url == own_url), None)
    own_voter_id = own.member_id if own and not own.is_learner else None
    is_same_epoch = data.state.epoch == target.epoch
    other_ids = [member.member_id for member in members if member is not own]
    is_foreign = data.state.replica_name not in (None, name) or (
        log and is_same_epoch and log.member_id in other_ids
    )
    if is_foreign and own_voter_id is not None:
        # Another process may run this replica's member, whose removal could cost the quorum.
        return Wait(describe_foreign_data(data.state.replica_name or "another replica"))
    is_unusable = data.is_damaged or data.state.is_joining or failures.needs_new_data
    is_current = (
        log
        and log.position != NO_LOG
        and is_same_epoch
        and not is_outdated(target.epoch, log.position, configuration)
    )
    if log and log.member_id == own_voter_id and is_current and not is_unusable:
        return Resume()
    if name == configuration.leaving_name:
        return Wait("this replica is leaving")
    summary = target.restore_summary
    return Replace(MemberState(epoch=target.epoch, is_joining=True, restore_summary=summary))


def describe_foreign_data(owner: str) -> str:
    """Return the waiting reason of a replica whose etcd data belongs to the replica `owner`."""
    return (
        f"the etcd data in this data directory belongs to {owner}. Start each replica on its own "
        "data directory. If this one is a copy, stop the replica and move etcd/ out of it"
    )


def is_fenced(name: str, statuses: Mapping[str, MemberStatus]) -> bool:
    """Return whether the running member `name` must stop, because `statuses` show a restore."""
    latest, epoch = select_latest_member(statuses), statuses[name].epoch
    return latest.epoch > epoch or (latest.is_seed and latest.epoch != epoch)


def find_peer_with_leader(statuses: Mapping[str, MemberStatus], epoch: int) -> str | None:
    """Return the first result of `list_peers_with_leader`, or None."""
    return min(list_peers_with_leader(statuses, epoch), default=None)


def list_peers_with_leader(statuses: Mapping[str, MemberStatus], epoch: int) -> list[str]:
    """Return the replicas of `epoch` that have a leader."""
    return [name for name, s in statuses.items() if s.epoch == epoch and s.has_leader]


def _can_vote(status: MemberStatus, configuration: Configuration) -> bool:
    return status.has_log and not is_outdated(status.epoch, status.position, configuration)


def _find_configuration_obstacle(
    name: str, statuses: Mapping[str, MemberStatus], configuration: Configuration
) -> str | None:
    """Return why `name` cannot act on `configuration` yet, or None if it can."""
    sequences = [s.configuration_sequence for other, s in statuses.items() if other != name]
    if max(sequences, default=0) > configuration.sequence:
        return "another replica has a later configuration"
    # A replica whose disk is rolled back must hear of a new voter from the replicas that it knows.
    is_known = sequences.count(configuration.sequence) > (len(configuration.replicas) - 1) // 2
    if name == configuration.joining_name and not (
        _can_vote(statuses[name], configuration) or is_known
    ):
        return "waiting for a majority of the other replicas to save the configuration"
    return None

"""The model of a replica's supervisor. Every status and every decision comes from the product."""

import functools
from collections.abc import Iterator, Sequence
from itertools import combinations

import msgspec

from fedspectra.coordinator.etcd import decisions, member_rule
from fedspectra.coordinator.etcd.decisions import (
    Adopt,
    Bootstrap,
    BootstrapRestore,
    Follow,
    Replace,
    Resume,
    Unblock,
)
from fedspectra.coordinator.etcd.failures import EtcdExitedError, FailureRecord
from fedspectra.coordinator.etcd.member_rule import ClusterMember, find_other_learner
from fedspectra.coordinator.etcd.restore_rule import StoredContent
from fedspectra.coordinator.etcd.start_rule import is_adding_fourth_replica
from fedspectra.coordinator.etcd.status import (
    InitialCluster,
    MemberState,
    MemberStatus,
    describe_member,
)
from fedspectra.coordinator.etcd.wal import LogPosition
from fedspectra.protocol.configuration import Configuration
from tests.faults.model import changes, demotions, raft
from tests.faults.model.faults import repeat_failure
from tests.faults.model.state import (
    Disk,
    Entry,
    Replica,
    Role,
    Step,
    ViolationError,
    World,
    create_address,
)

DAMAGE_REPORT = EtcdExitedError("panic: invalid page type\n\ngoroutine 1:\ngo.etcd.io/bbolt.(*DB)")
_ANY_CLUSTER = InitialCluster((), ())
"""Stands in a seed's state for the replicas with `is_initial_member`, and names no index."""

Statuses = tuple[MemberStatus | None, ...]
"""By replica index; None for a dead replica."""


class Supervisors:
    """Yields the steps of all supervisors. An instance caches the product's answers."""

    def __init__(self) -> None:
        self._describe_member = functools.cache(_describe_member)
        self._list_decisions = functools.lru_cache(1 << 18)(_list_decisions)
        self._find_conflict = functools.lru_cache(1 << 18)(_find_conflict)

    def iter_steps(self, world: World) -> Iterator[Step]:
        leaders = raft.list_leaders(world)
        followers = [i for leader in leaders for i in next(raft.iter_quorums(world, leader))]
        # Behind a partition, a running member may know no leader although there is one.
        connected, partitioned = (
            tuple(
                None
                if each.is_dead or each.disk.unreadable_part
                else self._describe_member(
                    each.disk,
                    each.failures,
                    each.is_running,
                    index in indices,
                )
                for index, each in enumerate(world.replicas)
            )
            for indices in (followers, ())
        )
        connected, partitioned = (_name_initial_members(world, s) for s in (connected, partitioned))
        for index, replica in enumerate(world.replicas):
            configuration = world.get_configuration(replica.disk.sequence)
            if replica.is_dead or not replica.parts[replica.disk.sequence]:
                continue
            if replica.disk.unreadable_part:
                for target in _list_unreadable_targets(index, replica, connected, configuration):
                    yield from _iter_rejoins(world, index, target, is_recovery=True)
            elif not replica.is_running:
                options = self._list_decisions(
                    index, connected, partitioned, configuration, replica.disk.read_content()
                )
                for decision, is_recovery in options.items():
                    if is_recovery or not world.is_connected:
                        yield from _apply_decision(world, index, decision, is_recovery)
            elif len(world.terms) > 1 and self._find_conflict(index, connected, configuration):
                result = world.replace_replicas({index: replica.stop_etcd()}, is_connected=True)
                yield Step(f"{index} stops for another epoch", result, is_recovery=True)
            elif replica.disk.state.is_seed and _is_bootstrap_stuck(world, index):
                result = world.replace_replicas({index: replica.stop_etcd()})
                yield Step(f"{index} stops without a leader", result, is_recovery=True)
        for leader in leaders:
            yield from _iter_fourth_voter_records(world, leader)
            yield from _iter_promotions(world, leader)
            if world.has_demotions:
                yield from demotions.iter_demoter_steps(world, leader)
            yield from _iter_verifications(world, leader)


def is_restore_contested(world: World) -> bool:
    """Return whether a checkpoint has a version that the latest restore lacks.

    The operator must then choose between the two, so the cluster may halt.
    """
    disks = [each.disk for each in world.replicas]
    latest = max(disks, key=lambda disk: disk.state.epoch).state
    digests = dict(latest.restore_summary.version_ranges) if latest.restore_summary else {}
    return any(
        disk.state.restore_summary != latest.restore_summary
        and disk.read_content().header_digests - digests.keys()
        for disk in disks
    )


def _name_initial_members(world: World, statuses: Statuses) -> Statuses:
    names = tuple(str(index) for index, r in enumerate(world.replicas) if r.is_initial_member)
    return tuple(
        msgspec.structs.replace(status, initial_cluster=InitialCluster((), names))
        if status and status.initial_cluster and status.epoch == len(world.terms) - 1
        else status
        for status in statuses
    )


def _describe_member(
    disk: Disk,
    failures: FailureRecord,
    is_running: bool,
    has_leader: bool,
) -> MemberStatus:
    return describe_member(
        disk.read_data(),
        failures,
        is_active=is_running,
        has_leader=has_leader,
        configuration_sequence=disk.sequence,
    )


_decide_start = functools.partial(decisions.decide_start, awaits_silent_replicas=False)


def _find_conflict(index: int, statuses: Statuses, configuration: Configuration) -> bool:
    names = {str(index), *configuration.names}
    answers = {name: status for name in names if (status := statuses[int(name)])}
    return decisions.is_fenced(str(index), answers)


def _list_decisions(
    index: int,
    connected: Statuses,
    partitioned: Statuses,
    configuration: Configuration,
    content: StoredContent,
) -> dict[object, bool]:
    """Return the decisions of replica `index` for all sets of answers, true where all answer."""
    peers = [
        other for other in map(int, configuration.names) if other != index and connected[other]
    ]
    results = {}
    for statuses in dict.fromkeys([connected, partitioned]):
        for count in range(len(peers), -1, -1):
            for answering in combinations(peers, count):
                answers = {str(other): statuses[other] for other in (index, *answering)}
                decision = _decide_start(str(index), answers, configuration, content=content)
                if isinstance(decision, Follow):
                    decision = Follow("peer", decision.peer_status)
                results.setdefault(
                    None if isinstance(decision, decisions.Wait) else decision, not results
                )
    return results


def _list_unreadable_targets(
    index: int, replica: Replica, statuses: Statuses, configuration: Configuration
) -> list[MemberStatus]:
    """Return the peers that may replace the unreadable data of `replica`, for any answers."""

    def add_ids(status: MemberStatus) -> MemberStatus:
        history_id = None if status.epoch else "history"
        return msgspec.structs.replace(
            status, cluster_id=status.epoch + 1, history_id=history_id, cluster_token=history_id
        )

    own = _describe_member(replica.disk, replica.failures, False, False)
    identified = msgspec.structs.replace(own, cluster_id=replica.disk.state.epoch + 1)
    if replica.disk.unreadable_part == "log":
        identified = msgspec.structs.replace(add_ids(own), cluster_id=0)
    names, targets = [name for name in configuration.names if statuses[int(name)]], {}
    for count in range(1, len(names) + 1):
        for answering in combinations(names, count):
            answers = {name: statuses[int(name)] for name in answering}
            decision = _decide_start(
                str(index),
                {**answers, str(index): own},
                configuration,
                content=replica.disk.read_content(),
            )
            if isinstance(decision, Follow) and decisions.can_replace_unreadable_data(
                identified, add_ids(decision.peer_status), [*map(add_ids, answers.values())]
            ):
                targets[decision.peer_status] = None
    return list(targets)


def _apply_decision(
    world: World, index: int, decision: object, is_recovery: bool
) -> Iterator[Step]:
    match decision:
        case Bootstrap() if any(r.disk.log and not r.disk.state.is_joining for r in world.replicas):
            raise ViolationError(f"{index} creates a new cluster beside existing data")
        case Adopt(state):
            result = _discard_data(world, index, _find_seed(world, state).checkpoint, state)
            yield Step(f"{index} adopts epoch {state.epoch}", result, is_recovery)
        case BootstrapRestore(state, cluster) if state.is_seed:
            result = _bootstrap_seed(world, index, state, cluster, is_recovery)
            yield Step(f"{index} bootstraps {cluster.started_names}", result, is_recovery)
        case BootstrapRestore(state):
            versions = _find_seed(world, state).checkpoint
            result = _discard_data(world, index, versions, state)
            result = _start_initial_member(result, index, versions)
            yield Step(f"{index} starts in epoch {state.epoch}", result, is_recovery)
        case Resume():
            yield Step(f"{index} starts", _start_etcd(world, index), is_recovery)
        case Unblock(blocking_sets):
            for blocking_names in blocking_sets:
                stopped = {
                    int(name): world.replicas[int(name)].stop_etcd() for name in blocking_names
                }
                result = _start_etcd(world.replace_replicas(stopped), index)
                yield Step(f"{index} stops {[*stopped]} and starts", result, is_recovery)
        case Follow(_, status):
            yield from _iter_rejoins(world, index, status, is_recovery)


def _find_seed(world: World, state: MemberState) -> Disk:
    disks = (each.disk for each in world.replicas)
    return next(disk for disk in disks if disk.state.is_seed and disk.state.epoch == state.epoch)


def _bootstrap_seed(
    world: World, index: int, state: MemberState, cluster: InitialCluster, have_all_answered: bool
) -> World:
    seed = world.replicas[index]
    versions, entry = seed.disk.checkpoint, Entry(len(world.terms), LogPosition(1, 1))
    replicas = {}
    for other, replica in enumerate(world.replicas):
        is_member = replica.parts[seed.disk.sequence]
        is_heard = have_all_answered and not (replica.is_dead or replica.disk.unreadable_part)
        if is_member and is_heard and replica.disk.checkpoint & world.required_versions - versions:
            raise ViolationError(f"{index} restores without a version of {other}, which answers")
        roles = (*replica.roles, Role(entry, len(replica.roles))) if is_member else replica.roles
        is_started = str(other) in cluster.started_names
        replicas[other] = replica._replace(roles=roles, is_initial_member=is_started)
    # Partitions could otherwise make the seed start over without end.
    is_connected = world.is_connected or seed.disk.state.initial_cluster is not None
    world = world.replace_replicas(replicas, terms=(*world.terms, 1), is_connected=is_connected)
    state = msgspec.structs.replace(state, epoch=entry.epoch, initial_cluster=_ANY_CLUSTER)
    return _start_initial_member(_discard_data(world, index, versions, state), index, versions)


def _start_initial_member(world: World, index: int, versions: frozenset[Entry]) -> World:
    replica = world.replicas[index]
    role = next(each for each in replica.roles if each.entry.epoch == replica.disk.state.epoch)
    disk = replica.disk._replace(
        member_id=role.member_id, log=(role.entry,), restored_versions=versions
    )
    return world.replace_replicas({index: replica.write_disk(disk, is_running=True)})


def _is_bootstrap_stuck(world: World, seed: int) -> bool:
    """Return whether the seed times out. A crash covers a timeout at any other step."""
    running, quorum_size = raft.find_running_voters(world, seed)
    disk = world.replicas[seed].disk
    is_new = disk.position.term == 1 and disk.state.epoch == len(world.terms) - 1
    starting_count = sum(
        is_new and each.is_initial_member and each.disk.state.epoch != disk.state.epoch
        for each in world.replicas
    )
    return len(running) + starting_count < quorum_size


def _start_etcd(world: World, index: int) -> World:
    replica = world.replicas[index]
    if replica.disk.is_damaged:
        return world.replace_replicas({index: repeat_failure(replica, DAMAGE_REPORT)})
    return world.replace_replicas({index: replica._replace(is_running=True)})


def _iter_rejoins(
    world: World, index: int, status: MemberStatus, is_recovery: bool
) -> Iterator[Step]:
    """Yield the outcomes of a write without replica `index`, by the cluster of `status`."""
    for leader in raft.list_leaders(world):
        if world.replicas[leader].disk.state.epoch == status.epoch:
            yield from _iter_leader_rejoins(world, index, status, leader, is_recovery)


def _iter_leader_rejoins(
    world: World, index: int, status: MemberStatus, leader: int, is_recovery: bool
) -> Iterator[Step]:
    replica = world.replicas[index]
    roles = raft.list_roles(world, leader)
    members = [
        ClusterMember(
            role.member_id if other == index else -1,
            create_address(other).peer_url,
            role.is_learner,
        )
        for other, role in roles.items()
    ]
    decision = decisions.decide_rejoin(
        str(index),
        Follow("peer", status),
        replica.disk.read_data(),
        replica.failures,
        members,
        world.get_configuration(replica.disk.sequence),
    )
    for basis, quorum in raft.iter_commits(world, leader):
        result = raft.replicate_log(basis, leader, quorum)
        if isinstance(decision, Resume):
            yield Step(
                f"{index} starts after a write by {quorum}", _start_etcd(result, index), is_recovery
            )
        elif isinstance(decision, Replace):
            result = _discard_data(
                result, index, world.replicas[leader].disk.list_versions(), decision.state
            )
            # The peer has the latest configuration, because it has just committed a write.
            may_join = replica.parts[-1] and world.get_configuration().leaving_name != str(index)
            learner = find_other_learner(members, create_address(index).peer_url)
            obsolete = [i for i, m in zip(roles, members, strict=True) if m is learner]
            if may_join and not any(world.replicas[each].is_running for each in obsolete):
                obsolete.append(index)
                majority = (
                    len(world.get_configuration(world.replicas[leader].disk.sequence).replicas) // 2
                    + 1
                )
                if "delayed removal" in world.remaining_faults[:1]:
                    yield from _iter_delayed_plans(result, index, leader, quorum, majority)
                while removed := changes.remove_member(result, leader, quorum, obsolete, majority):
                    result = removed
                    if "crash" in world.remaining_faults[:1]:
                        crashed = result._replace(remaining_faults=world.remaining_faults[1:])
                        yield Step(f"{index} crashes while {quorum} remove its member", crashed)
                if index not in raft.list_roles(result, leader):
                    result = _add_learner(result, index, leader, quorum)
            yield Step(f"{index} discards its data after a write by {quorum}", result, is_recovery)


def _iter_delayed_plans(
    world: World, index: int, leader: int, quorum: Sequence[int], majority: int
) -> Iterator[Step]:
    """Yield a pause of the peer that is about to remove the member of replica `index`."""
    removed = changes.remove_member(world, leader, quorum, [index], majority)
    role = raft.list_roles(world, leader).get(index)
    if role and removed and index not in raft.list_roles(removed, leader):
        replica = world.replicas[index]._replace(delayed_removal_id=role.member_id)
        result = world.replace_replicas(
            {index: replica}, remaining_faults=world.remaining_faults[1:]
        )
        yield Step(f"a peer plans the removal of {index}, and pauses", result)


def _discard_data(world: World, index: int, kept: frozenset[Entry], state: MemberState) -> World:
    """Replace the etcd data of replica `index` by `state`, whose cluster has `kept`."""
    replica = world.replicas[index]
    disk, is_same_epoch = replica.disk, state.epoch == replica.disk.state.epoch
    is_complete = disk.log and not disk.state.is_joining
    versions = disk.list_versions() if is_same_epoch and is_complete else disk.checkpoint
    if (versions & world.required_versions) - kept:
        raise ViolationError(f"{index} discards a committed version that epoch {state.epoch} lacks")
    replica = replica.write_disk(
        Disk(state, sequence=disk.sequence, **_get_checkpoint_fields(disk)),
        failures=FailureRecord(),
        disk_fault=replica.disk_fault if is_same_epoch else "lost",
    )
    return world.replace_replicas({index: replica})


def _get_checkpoint_fields(disk: Disk) -> dict[str, object]:
    return {name: getattr(disk, name) for name in disk._fields if name.startswith("checkpoint")}


def _add_learner(world: World, index: int, leader: int, quorum) -> World:
    replica, entry = world.replicas[index], raft.create_entry(world, leader)
    role = Role(entry, len(replica.roles), is_learner=True)
    world = raft.replicate_log(world, leader, quorum, entry)
    disk = world.replicas[leader].disk._replace(
        state=replica.disk.state,
        member_id=role.member_id,
        sequence=replica.disk.sequence,
        **_get_checkpoint_fields(replica.disk),
    )
    replica = replica.write_disk(disk, roles=(*replica.roles, role), is_running=True)
    return world.replace_replicas({index: replica})


def _update_state(world: World, index: int, **fields) -> World:
    replica = world.replicas[index]
    state = msgspec.structs.replace(replica.disk.state, **fields)
    return world.replace_replicas({index: replica.write_disk(replica.disk._replace(state=state))})


def _iter_fourth_voter_records(world: World, leader: int) -> Iterator[Step]:
    configuration = world.get_configuration()
    running, quorum_size = raft.find_running_voters(world, leader)
    if not is_adding_fourth_replica(configuration) or quorum_size < world.majority:
        return
    disks = {index: world.replicas[index].disk for index in running}
    indices = [
        index
        for index, disk in disks.items()
        if disk.state.fourth_voter_sequence < disk.sequence == configuration.sequence
    ]
    for recording in (
        dict.fromkeys([tuple(indices), *((index,) for index in indices)]) if indices else ()
    ):
        result = raft.apply_membership(world, leader, running)
        for index in recording:
            result = _update_state(result, index, fourth_voter_sequence=configuration.sequence)
        yield Step(f"{recording} record the fourth voter", result, is_recovery=True)


def _iter_promotions(world: World, leader: int) -> Iterator[Step]:
    for index, role in raft.list_roles(world, leader).items():
        replica = world.replicas[index]
        if (
            not (role.is_learner and replica.is_running)
            or raft.list_roles(world, index).get(index) != role
        ):
            continue
        if replica.disk.state.is_joining:
            result = _update_state(world, index, is_joining=False)
            yield Step(f"{index} has caught up", result, is_recovery=True)
            continue
        members = demotions.list_cluster_members(world, leader)
        if member_rule.needs_placeholder(members, world.get_configuration(), str(index)):
            for basis, quorum in raft.iter_commits(world, leader):
                result = changes.add_placeholder(basis, leader, quorum)
                yield Step(f"{quorum} add the placeholder for {index}", result, is_recovery=True)
            continue
        entry = raft.create_entry(world, leader)
        replica = replica._replace(roles=(*replica.roles, Role(entry, role.member_id)))
        for deleted in demotions.iter_record_deletions(world, leader):
            for basis, quorum in raft.iter_commits(deleted, leader):
                result = basis.replace_replicas({index: replica})
                result = raft.replicate_log(result, leader, quorum, entry)
                yield Step(f"{quorum} promote {index}", result, is_recovery=True)


def _iter_verifications(world: World, leader: int) -> Iterator[Step]:
    """Yield the verification of all running voters, and of the first one after a restore."""
    running, _ = raft.find_running_voters(world, leader)
    if len(running) < world.majority:
        return
    world = raft.replicate_log(world, leader, running)
    states = {index: world.replicas[index].disk.state for index in running}
    is_first = states[leader].epoch and not any(each.history_id for each in states.values())
    for indices in (running, *([index] for index in running if is_first)):
        result = world
        if any(world.replicas[index].disk.has_unpublished_restore for index in indices):
            result = world._replace(serving_epochs=world.serving_epochs | {states[leader].epoch})
        result = raft.save_checkpoints(result, leader, indices)
        replicas = {
            index: result.replicas[index]._replace(disk_fault=None, failures=FailureRecord())
            for index in indices
        }
        yield Step(f"{indices} become ready", result.replace_replicas(replicas), indices is running)

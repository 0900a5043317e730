"""The model of the operator's changes of the replicas. Every decision comes from the product.

Only the first phase of a change is a fault kind. Its later steps may follow at any time, or never.
"""

from collections.abc import Collection, Iterator, Sequence

from fedspectra.coordinator.etcd import member_rule
from fedspectra.coordinator.etcd.member_rule import PLACEHOLDER_URL, ClusterMember, RemoveMember
from fedspectra.operator.change_rules import plan_change
from fedspectra.protocol.errors import InputError
from tests.faults.model import raft
from tests.faults.model.state import Disk, Phase, Replica, Role, Step, World


def iter_first_phases(world: World, action: str, is_lost: bool = False) -> Iterator[Step]:
    """Begin `action` on each replica. A lost one is either dead for good, or only cut off."""
    members = world.list_members()
    for leader in _list_serving_leaders(world):
        for index in [len(world.replicas)] if action == "add-replica" else members:
            ready_names = _list_ready_names(world, leader) - ({str(index)} if is_lost else set())
            try:
                change = plan_change(world.get_configuration(), action, str(index), ready_names)
            except InputError:
                continue
            bases = [_add_machine(world) if change.is_joining else world]
            if change.is_lost:
                lost = world.replicas[index]
                lost = lost._replace(disk_fault=lost.disk_fault or "lost")
                dead = lost.kill_process()._replace(is_dead=True)
                bases = [world.replace_replicas({index: each}) for each in (lost, dead)]
            phase = Phase(action, change.is_joining, change.is_lost, world.phases[-1].position)
            for basis in bases:
                if leader in raft.list_leaders(basis) and phase != world.phases[-1]:
                    yield from _publish_phase(basis, leader, phase, {*members, index}, index)


def iter_change_steps(world: World) -> Iterator[Step]:
    """Yield the spread of the configuration, and the next step of the change in progress."""
    latest = len(world.phases) - 1
    for index, replica in enumerate(world.replicas):
        if replica.disk.sequence < latest and not replica.is_dead:
            result = _save_configuration(world, [index])
            yield Step(f"{index} saves configuration {latest}", result, is_recovery=True)
    if any(each.delayed_removal_id is not None for each in world.replicas):
        for leader in raft.list_leaders(world):
            yield from _iter_delayed_removals(world, leader)
    for leader in _list_serving_leaders(world):
        if world.phases[-1].action:
            yield from _advance_change(world, leader)
        else:
            yield from _iter_removals(world, leader, (), world.majority)


def remove_member(
    world: World, leader: int, quorum: Sequence[int], indices: Collection[int], majority: int
) -> World | None:
    """Commit the next change that removes the members `indices`; return None if none is left."""
    roles = raft.list_roles(world, leader)
    placeholder = _find_placeholder(world)
    members = [
        ClusterMember(index, PLACEHOLDER_URL if index == placeholder else "", role.is_learner)
        for index, role in roles.items()
    ]
    delayed = (i for i in roles if world.replicas[i].delayed_removal_id == roles[i].member_id)
    step = member_rule.plan_removal(members, indices, majority, next(delayed, None))
    if isinstance(step, RemoveMember):
        return commit_role(world, leader, quorum, step.member.member_id, is_removed=True)
    if step is None or placeholder in roles:  # etcd refuses a second member at one URL.
        return None
    return add_placeholder(world, leader, quorum)


def add_placeholder(world: World, leader: int, quorum: Sequence[int]) -> World:
    if (index := _find_placeholder(world)) is None:
        index, world = len(world.replicas), _add_machine(world, is_dead=True)
    return commit_role(world, leader, quorum, index, is_removed=False)


def _find_placeholder(world: World) -> int | None:
    return next((index for index, each in enumerate(world.replicas) if not any(each.parts)), None)


def commit_role(
    world: World, leader: int, quorum: Sequence[int], index: int, *, is_removed: bool
) -> World:
    entry = raft.create_entry(world, leader)
    world = raft.replicate_log(world, leader, quorum, entry)
    replica = world.replicas[index].stop_etcd() if index in quorum else world.replicas[index]
    roles = (*replica.roles, Role(entry, len(replica.roles), is_removed=is_removed))
    return world.replace_replicas({index: replica._replace(roles=roles, delayed_removal_id=None)})


def _iter_delayed_removals(world: World, leader: int) -> Iterator[Step]:
    for index, role in raft.list_roles(world, leader).items():
        if world.replicas[index].delayed_removal_id == role.member_id:
            for basis, quorum in raft.iter_commits(world, leader):
                result = commit_role(basis, leader, quorum, index, is_removed=True)
                yield Step(f"{quorum} commit the delayed removal of {index}", result)


def _iter_removals(
    world: World, leader: int, indices: Collection[int], majority: int
) -> Iterator[Step]:
    for basis, quorum in raft.iter_commits(world, leader):
        if (result := remove_member(basis, leader, quorum, indices, majority)) is None:
            return
        yield Step(f"{quorum} change the members to {[*raft.list_roles(result, leader)]}", result)


def _advance_change(world: World, leader: int) -> Iterator[Step]:
    """Yield the outcomes of `coordinator.replica_changes.advance_change`, one entry at a time."""
    configuration, phase = world.get_configuration(), world.phases[-1]
    members, index = set(world.list_members()), int(configuration.change.name)
    saved = {str(i) for i in members if world.replicas[i].disk.sequence == configuration.sequence}
    if not member_rule.has_copied_files(configuration, saved & _list_ready_names(world, leader)):
        return
    leaving = set() if phase.is_joining else {index}
    if steps := list(_iter_removals(world, leader, leaving, configuration.copy_count)):
        roles = raft.list_roles(world, leader)
        obsolete = [
            ClusterMember(i, "", role.is_learner)
            for i, role in roles.items()
            if i in leaving or i not in members
        ]
        if member_rule.can_remove_members(obsolete, len(saved), world.majority):
            yield from steps
    elif leaving.isdisjoint(raft.list_roles(world, leader)):
        entry = raft.create_entry(world, leader)
        following = Phase(position=(entry.epoch, *entry.position))
        if leaving and phase.action == "move-replica":
            following = following._replace(action=phase.action, is_joining=True)
            index, world = len(world.replicas), _add_machine(world, disk_fault="lost")
        yield from _publish_phase(world, leader, following, {*members, index} - leaving, index)


def _publish_phase(
    world: World, leader: int, phase: Phase, members: Collection[int], changing_index: int
) -> Iterator[Step]:
    parts = dict.fromkeys(members, "member") | (
        {changing_index: "changing"} if phase.action else {}
    )
    replicas = [r._replace(parts=(*r.parts, parts.get(i))) for i, r in enumerate(world.replicas)]
    world = world._replace(replicas=tuple(replicas), phases=(*world.phases, phase))
    for basis, quorum in raft.iter_commits(world, leader):
        result = raft.replicate_log(basis, leader, quorum, raft.create_entry(world, leader))
        description = f"{quorum} commit {phase} of {changing_index}"
        yield Step(description, _save_configuration(result, quorum))
        if result.remaining_writes:
            result = result._replace(remaining_writes=result.remaining_writes - 1)
            yield Step(
                f"{description}; only {leader} saves it", _save_configuration(result, [leader])
            )


def _save_configuration(world: World, indices: Collection[int]) -> World:
    changes = {}
    for index in indices:
        replica = world.replicas[index]
        replica = replica.write_disk(replica.disk._replace(sequence=len(world.phases) - 1))
        changes[index] = replica if replica.parts[-1] else replica.stop_etcd()
    return world.replace_replicas(changes)


def _add_machine(world: World, **fields) -> World:
    disk, parts = Disk(sequence=len(world.phases) - 1), (None,) * len(world.phases)
    return world._replace(replicas=(*world.replicas, Replica(disk, (), parts, **fields)))


def _list_serving_leaders(world: World) -> list[int]:
    return [each for each in raft.list_leaders(world) if raft.can_commit_versions(world, each)]


def _list_ready_names(world: World, leader: int) -> set[str]:
    running, _ = raft.find_running_voters(world, leader)
    return {str(index) for index in running if not world.replicas[index].disk_fault}

"""The model of a silent voter's demotion. Every decision comes from the product.

The model has no clock, so any replica can count as silent, also one that is running.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedspectra.coordinator.etcd import member_rule
from fedspectra.coordinator.etcd.member_rule import PLACEHOLDER_URL, ClusterMember
from fedspectra.coordinator.etcd.status import Demotion
from tests.faults.model import changes, raft
from tests.faults.model.state import Step, World, create_address


def list_cluster_members(world: World, leader: int) -> list[ClusterMember]:
    """Return the members in the log of `leader`. Each id is the replica's index."""
    return [
        ClusterMember(
            index,
            create_address(index).peer_url if any(world.replicas[index].parts) else PLACEHOLDER_URL,
            role.is_learner,
        )
        for index, role in raft.list_roles(world, leader).items()
    ]


def iter_demotions(world: World) -> Iterator[Step]:
    for leader in raft.list_leaders(world):
        for index in world.list_members():
            yield from _iter_removals(world, leader, index)


def iter_lost_replicas(world: World) -> Iterator[Step]:
    for index in world.list_members():
        if not (replica := world.replicas[index]).is_dead:
            dead = replica.kill_process()._replace(is_dead=True)
            yield Step(f"{index} is lost", world.replace_replicas({index: dead}))


def iter_settled_demotions(world: World) -> Iterator[Step]:
    """Demote a lost replica, and record that on every running voter."""
    for leader in raft.list_leaders(world):
        for index in (each for each in world.list_members() if world.replicas[each].is_dead):
            for step in _iter_removals(world, leader, index):
                running, _ = raft.find_running_voters(step.world, leader)
                result = _write_records(step.world, leader, running, running)
                yield Step(f"{step.description}, and {running} record that", result)


def iter_demoter_steps(world: World, leader: int) -> Iterator[Step]:
    """Yield the records of an absent member, and the exit of a removed one that is running."""
    roles, epoch = raft.list_roles(world, leader), world.replicas[leader].disk.state.epoch
    for index, replica in enumerate(world.replicas):
        if replica.is_running and replica.disk.state.epoch == epoch and index not in roles:
            result = world.replace_replicas({index: replica.stop_etcd()})
            yield Step(f"{index} learns of its removal", result, is_recovery=True)
    if len(roles) == len(world.replicas):
        return
    for basis, quorum in raft.iter_commits(world, leader):
        for indices in (quorum, *([index] for index in quorum)):
            if (result := _write_records(basis, leader, quorum, indices)) is not basis:
                yield Step(f"{indices} record the demotion after a write by {quorum}", result)


def iter_record_deletions(world: World, leader: int) -> Iterator[World]:
    """Yield `world` after each smallest quorum, and every running voter, has deleted its record."""
    has_record = any(each.disk.state.demotion for each in world.replicas)
    for quorum in raft.iter_quorums(world, leader) if has_record else [()]:
        yield _set_demotions(world, dict.fromkeys(list_deleting_voters(leader, quorum)))


def list_deleting_voters(leader: int, quorum: Sequence[int]) -> Sequence[int]:
    """Return the voters that have deleted their records when `leader` promotes a learner."""
    return quorum


def _iter_removals(world: World, leader: int, index: int) -> Iterator[Step]:
    running, _ = raft.find_running_voters(world, leader)
    following_names = {str(each) for each in running if each != index}
    # The demoting replica may lack the latest configuration.
    sequences = {world.replicas[each].disk.sequence for each in running if each != index}
    members = list_cluster_members(world, leader)
    if any(
        member_rule.plan_demotion(
            members, world.get_configuration(s), [str(index)], following_names
        )
        for s in sequences
    ):
        for basis, quorum in raft.iter_commits(world, leader):
            result = changes.commit_role(basis, leader, quorum, index, is_removed=True)
            yield Step(f"{quorum} demote {index}", result)


def _write_records(
    world: World, leader: int, quorum: Sequence[int], indices: Sequence[int]
) -> World:
    """Return `world` itself if none of the replicas `indices` has a record to write."""
    members, names = list_cluster_members(world, leader), {}
    for index in indices:
        disk = world.replicas[index].disk
        name = member_rule.find_absent_name(members, world.get_configuration(disk.sequence))
        if name and not (disk.state.demotion and disk.state.demotion.name == name):
            names[index] = name
    if not names:
        return world
    world = raft.apply_membership(world, leader, quorum)
    position = world.replicas[leader].disk.position
    return _set_demotions(world, {index: Demotion(names[index], position) for index in names})


def _set_demotions(world: World, demotions: dict[int, Demotion | None]) -> World:
    replicas = {}
    for index, demotion in demotions.items():
        disk = world.replicas[index].disk
        disk = disk._replace(state=replace(disk.state, demotion=demotion))
        replicas[index] = world.replicas[index].write_disk(disk)
    return world.replace_replicas(replicas)

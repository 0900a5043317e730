"""The model of etcd: elections and commits, under the membership in the leader's own log."""

from collections.abc import Iterator, Sequence
from itertools import combinations

from msgspec.structs import replace

from fedspectra.coordinator.etcd.wal import LogPosition
from tests.faults.model.state import Entry, Role, Step, ViolationError, World


def list_roles(world: World, index: int, end: int | None = None) -> dict[int, Role]:
    """Return the members by replica index, according to the log of `index` up to `end`."""
    log = world.replicas[index].disk.log[:end]
    roles = {
        other: role
        for other, replica in enumerate(world.replicas)
        for role in replica.roles
        if role.entry in log
    }
    return {other: role for other, role in roles.items() if not role.is_removed}


def find_running_voters(world: World, index: int, end: int | None = None) -> tuple[list[int], int]:
    """Return the running voters and the quorum size, according to the log of replica `index`."""
    epoch = world.replicas[index].disk.state.epoch
    voters = {
        other: role for other, role in list_roles(world, index, end).items() if not role.is_learner
    }
    running = [
        other
        for other, role in voters.items()
        if (replica := world.replicas[other]).is_running
        and (replica.disk.state.epoch, replica.disk.member_id) == (epoch, role.member_id)
    ]
    return running, len(voters) // 2 + 1


def iter_quorums(world: World, leader: int) -> Iterator[Sequence[int]]:
    """Yield all running voters if they are a quorum, then each smallest quorum with `leader`."""
    running, quorum_size = find_running_voters(world, leader)
    if len(running) > quorum_size:
        yield running
    yield from (quorum for quorum in combinations(running, quorum_size) if leader in quorum)


def iter_commits(world: World, leader: int) -> Iterator[tuple[World, Sequence[int]]]:
    """Yield the quorums of an entry that is no version. Leaving out a voter counts as a write."""
    running, *partial_quorums = iter_quorums(world, leader)
    yield world, running
    for quorum in partial_quorums if world.remaining_writes else ():
        yield world._replace(remaining_writes=world.remaining_writes - 1), quorum


def list_leaders(world: World) -> list[int]:
    """Return the index of each leader whose running voters are a quorum."""
    leaders = (index for index, replica in enumerate(world.replicas) if replica.is_leader)
    return [index for index in leaders if any(iter_quorums(world, index))]


def create_entry(world: World, leader: int, is_version: bool = False) -> Entry:
    disk = world.replicas[leader].disk
    position = LogPosition(world.terms[disk.state.epoch], len(disk.log) + 1)
    return Entry(disk.state.epoch, position, is_version)


def replicate_log(world: World, leader: int, indices: Sequence[int], *entries: Entry) -> World:
    """Give the replicas `indices` the log of `leader`, followed by `entries`."""
    log = world.replicas[leader].disk.log + entries
    return world.replace_replicas(
        {
            index: replica.write_disk(replica.disk._replace(log=log))
            for index in indices
            if (replica := world.replicas[index]).disk.log != log
        }
    )


def apply_membership(world: World, leader: int, running: Sequence[int]) -> World:
    """Return `world` after a write, by which `running` have applied every membership change."""
    last_entry = world.replicas[leader].disk.log[-1]
    is_unapplied = any(each.roles[-1].entry == last_entry for each in world.replicas if each.roles)
    entries = [create_entry(world, leader)] * is_unapplied
    return replicate_log(world, leader, running, *entries)


def iter_raft_steps(world: World) -> Iterator[Step]:
    leaders = list_leaders(world)
    electable = list(_iter_electable_replicas(world))
    # etcd applies a membership change only once it knows of the commit, as from a later entry.
    for index in {*electable, *_iter_electable_replicas(world, end=-1)}:
        disk = world.replicas[index].disk
        epoch = disk.state.epoch
        missing = world.required_versions - disk.list_versions()
        if any(each.epoch == epoch for each in missing):
            raise ViolationError(f"{index} can be elected without a committed version")
    for index in electable:
        if not any(index in find_running_voters(world, leader)[0] for leader in leaders):
            yield from _iter_elections(world, index)
    for leader in leaders:
        if world.remaining_writes and can_commit_versions(world, leader):
            yield from iter_writes(world, leader)


def can_commit_versions(world: World, leader: int) -> bool:
    """Return whether the cluster of `leader` has a head, which a restore's seed must publish."""
    return world.replicas[leader].disk.state.epoch in world.serving_epochs


def list_checkpoint_holders(leader: int, quorum: Sequence[int]) -> Sequence[int]:
    """Return the replicas that have saved a version's checkpoint when `leader` signs it."""
    return quorum


def save_checkpoints(world: World, leader: int, indices: Sequence[int]) -> World:
    """Verify the replicas `indices`, and save the committed versions of `leader` on them."""
    source, replicas = world.replicas[leader].disk, {}
    history_id = str(source.state.epoch)
    for index in indices if world.has_checkpoints else ():
        disk = world.replicas[index].disk
        state = replace(disk.state, history_id=history_id, is_seed=False, initial_cluster=None)
        disk = disk._replace(state=state)
        if can_commit_versions(world, leader):
            disk = disk._replace(
                checkpoint=source.list_versions(),
                checkpoint_history_id=history_id,
                checkpoint_summary=state.restore_summary,
            )
        replicas[index] = world.replicas[index].write_disk(disk)
    return world.replace_replicas(replicas)


def _iter_electable_replicas(world: World, end: int | None = None) -> Iterator[int]:
    for index, replica in enumerate(world.replicas):
        if replica.is_running:
            running, quorum_size = find_running_voters(world, index, end)
            positions = [world.replicas[other].disk.position for other in running]
            if (
                index in running
                and sum(p <= replica.disk.position for p in positions) >= quorum_size
            ):
                yield index


def _iter_elections(world: World, leader: int) -> Iterator[Step]:
    epoch = world.replicas[leader].disk.state.epoch
    world = world.replace_replicas(
        {
            index: replica._replace(is_leader=index == leader)
            for index, replica in enumerate(world.replicas)
            if replica.disk.state.epoch == epoch
        },
        terms=tuple(term + (index == epoch) for index, term in enumerate(world.terms)),
    )
    for basis, quorum in iter_commits(world, leader):
        result = replicate_log(basis, leader, quorum, create_entry(world, leader))
        yield Step(f"{leader} is elected, and replicates to {quorum}", result, is_recovery=True)


def iter_writes(world: World, leader: int) -> Iterator[Step]:
    entry = create_entry(world, leader, is_version=True)
    missing = world.required_versions - world.replicas[leader].disk.list_versions()
    if missing and not world.has_lost_disk:
        raise ViolationError(f"{leader} can commit on a chain that lacks a committed version")
    world = world._replace(remaining_writes=world.remaining_writes - 1)
    if world.remaining_faults:
        yield Step(
            f"only {leader} appends a version", replicate_log(world, leader, [leader], entry)
        )
    world = world._replace(required_versions=world.required_versions | {entry})
    for quorum in iter_quorums(world, leader):
        result = replicate_log(world, leader, quorum, entry)
        result = save_checkpoints(result, leader, list_checkpoint_holders(leader, quorum))
        yield Step(f"{quorum} commit a version", result)

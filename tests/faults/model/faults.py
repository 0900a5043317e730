"""The faults and operator commands of the model. Each function yields the steps of one kind."""

import functools
from collections.abc import Callable, Iterator
from itertools import combinations, permutations

from fedspectra.coordinator.etcd import failures
from fedspectra.coordinator.etcd.failures import EtcdExitedError
from fedspectra.coordinator.etcd.gateway import EtcdUnavailableError
from fedspectra.coordinator.etcd.start_rule import is_outdated
from fedspectra.coordinator.etcd.status import MemberState, RestoreSummary
from tests.faults.model import demotions, raft
from tests.faults.model.changes import iter_first_phases
from tests.faults.model.state import INITIAL_VERSION, Disk, Replica, Step, World, describe_head

START_FAILURES = {
    "is killed": EtcdExitedError(""),
    "panics": EtcdExitedError("panic: tocommit(9) is out of range [lastIndex(7)]"),
    "has no space": EtcdExitedError('{"level":"fatal","error":"wal: no space left on device"}'),
    "times out": EtcdUnavailableError("etcd did not answer 5 status requests"),
    "cannot be executed": OSError("Text file busy"),
}
"""Failures of etcd on intact data."""
_REPETITION_COUNT = 3


def repeat_failure(replica: Replica, error: Exception) -> Replica:
    """Return `replica` after its etcd has failed with `error` several times in a row."""
    record = replica.failures
    for _ in range(_REPETITION_COUNT):
        record = failures.record_failure(record, error)
    return replica.stop_etcd(failures=record)


def iter_crashes(world: World) -> Iterator[Step]:
    targets = [index for index, each in enumerate(world.replicas) if each != each.kill_process()]
    for count in range(1, len(targets) + 1):
        for indices in combinations(targets, count):
            killed = {index: world.replicas[index].kill_process() for index in indices}
            yield Step(f"{indices} crash", world.replace_replicas(killed))


def iter_crash_loops(world: World) -> Iterator[Step]:
    for index, replica in enumerate(world.replicas):
        results = {repeat_failure(replica, error): name for name, error in START_FAILURES.items()}
        for failed, name in results.items():
            yield Step(
                f"etcd of {index} {name} repeatedly", world.replace_replicas({index: failed})
            )


def iter_empty_disks(world: World) -> Iterator[Step]:
    for index in world.list_members():
        yield from _replace_disk(world, index, Disk(), "lost", f"{index} loses its disk")


def iter_damaged_disks(world: World) -> Iterator[Step]:
    for index, replica in enumerate(world.replicas):
        if replica.disk.is_usable:
            disk = replica.disk._replace(is_damaged=True)
            yield from _replace_disk(world, index, disk, "lost", f"{index} is damaged")


def iter_unreadable_disks(world: World) -> Iterator[Step]:
    """The replica is silent, so the others may halt if they have no leader."""
    for index, replica in enumerate(world.replicas):
        for part in ("state", "log") if replica.disk.log else ():
            disk = replica.disk._replace(unreadable_part=part)
            description = f"{index} cannot read its {part}"
            yield from _replace_disk(
                world._replace(may_halt=True), index, disk, "lost", description
            )


def iter_rollbacks(world: World) -> Iterator[Step]:
    for index, replica in enumerate(world.replicas):
        for disk in sorted(replica.earlier_disks, key=repr):
            description = f"{index} is rolled back to {disk.position} of epoch {disk.state.epoch}"
            yield from _replace_disk(world, index, disk, "rolled back", description)


def iter_two_empty_disks(world: World) -> Iterator[Step]:
    for first in iter_empty_disks(world):
        for second in iter_empty_disks(first.world):
            yield second._replace(description=f"{first.description}, and {second.description}")


def iter_snapshots(world: World) -> Iterator[Step]:
    """Copy the disk of one running member, and kill another, whose log then lags.

    Both logs have a quorum below a majority, at least until their last entry is applied. A rollback
    to that copy alone leaves far fewer states than one to any earlier disk.
    """
    running = [
        index
        for index, each in enumerate(world.replicas)
        if each.is_running
        and any(
            raft.find_running_voters(world, index, end)[1] < world.majority for end in (None, -1)
        )
    ]
    for index, other in permutations(running, 2):
        copied = world.replicas[index]._replace(snapshot=world.replicas[index].disk)
        result = world.replace_replicas(
            {index: copied, other: world.replicas[other].kill_process()}
        )
        yield Step(f"the disk of {index} is copied, and {other} crashes", result)


def iter_versions(world: World) -> Iterator[Step]:
    """Commit a version at this point of the sequence, beyond `World.remaining_writes`."""
    world = world._replace(remaining_writes=world.remaining_writes + 1)
    for leader in raft.list_leaders(world):
        if raft.can_commit_versions(world, leader):
            steps = raft.iter_writes(world, leader)
            yield from (s for s in steps if s.world.required_versions != world.required_versions)


def iter_snapshot_rollbacks(world: World) -> Iterator[Step]:
    for index, replica in enumerate(world.replicas):
        if disk := replica.snapshot:
            basis = world.replace_replicas({index: replica._replace(snapshot=None)})
            description = f"{index} is rolled back to its copy"
            yield from _replace_disk(basis, index, disk, "rolled back", description)


def iter_restores_beside_empty_disks(world: World) -> Iterator[Step]:
    """Restore the first replica from its own data, and empty every other disk."""
    step = next(each for each in iter_restores(world) if each.description.endswith("own data"))
    replicas = {
        index: each.write_disk(Disk(), disk_fault="lost")
        for index, each in enumerate(step.world.replicas)
        if not each.disk.state.is_seed
    }
    result = step.world.replace_replicas(replicas, has_lost_disk=True)
    yield Step(f"{step.description}, and the others lose their disks", result)


def get_inherited_summary(disk: Disk) -> RestoreSummary | None:
    """Return the summary of an earlier restore that a restore on `disk` includes in its own."""
    return disk.checkpoint_summary


def iter_restores(
    world: World, discard_later_data: bool = False, stops_others: bool = True
) -> Iterator[Step]:
    """Restore one replica from its checkpoint and a backup of version 0.

    With `discard_later_data`, the backup replaces the checkpoint. Without `stops_others`, the other
    replicas are unreachable for the command, and keep running.
    """
    if stops_others:
        world = world._replace(replicas=tuple(each.kill_process() for each in world.replicas))
    epoch, backup = len(world.terms), frozenset([INITIAL_VERSION])
    for index in world.list_members():
        replica = world.replicas[index]
        disk, known = replica.disk, replica.disk.checkpoint | backup
        is_leaving = world.get_configuration(disk.sequence).leaving_name == str(index)
        if disk.unreadable_part or replica.is_dead or is_leaving:
            continue
        versions = backup if discard_later_data else known
        ranges = {describe_head(frozenset(each for each in known if each <= v)) for v in known}
        if summary := get_inherited_summary(disk):
            ranges.update(summary.version_ranges)
        summary = RestoreSummary(tuple(sorted(ranges)), frozenset([str(epoch)]))
        state = MemberState(epoch=epoch, is_seed=True, restore_summary=summary)
        disk = Disk(state, checkpoint=versions, checkpoint_summary=summary, sequence=disk.sequence)
        result = world.replace_replicas(
            {index: replica.kill_process().write_disk(disk, disk_fault="lost")},
            terms=(*world.terms, 1),
            required_versions=world.required_versions - (known - versions),
        )
        source = "a backup, discarding later data" if discard_later_data else "its own data"
        yield Step(f"{index} restores {source}", result)


FAULT_KINDS: dict[str, Callable[[World], Iterator[Step]]] = {
    "crash": iter_crashes,
    "crash loop": iter_crash_loops,
    "empty disk": iter_empty_disks,
    "damaged disk": iter_damaged_disks,
    "rollback": iter_rollbacks,
    "restore": iter_restores,
    "discarding restore": functools.partial(iter_restores, discard_later_data=True),
    "restore beside a running majority": functools.partial(iter_restores, stops_others=False),
}
KINDS_WITHOUT_RESTORES = [kind for kind in FAULT_KINDS if "restore" not in kind]
SCENARIO_KINDS: dict[str, Callable[[World], Iterator[Step]]] = {
    "unreadable disk": iter_unreadable_disks,
    "two empty disks": iter_two_empty_disks,
    "restore beside empty disks": iter_restores_beside_empty_disks,
    "snapshot and crash": iter_snapshots,
    "version": iter_versions,
    "demotion": demotions.iter_demotions,
    "lost replica": demotions.iter_lost_replicas,
    "settled demotion": demotions.iter_settled_demotions,
    "snapshot rollback": iter_snapshot_rollbacks,
    "delayed removal": lambda _: iter(()),  # It occurs within a rejoin.
}
"""Steps of the long sequences that are searched one by one, and not in every combination."""
CHANGE_KINDS: dict[str, Callable[[World], Iterator[Step]]] = {
    "add": functools.partial(iter_first_phases, action="add-replica"),
    "remove": functools.partial(iter_first_phases, action="remove-replica"),
    "move": functools.partial(iter_first_phases, action="move-replica"),
    "remove lost": functools.partial(iter_first_phases, action="remove-replica", is_lost=True),
    "move lost": functools.partial(iter_first_phases, action="move-replica", is_lost=True),
}


def iter_fault_steps(world: World) -> Iterator[Step]:
    """Yield every instance of the next kind of fault."""
    for kind in world.remaining_faults[:1]:
        faults = world.remaining_faults[1:]
        yield from (FAULT_KINDS | SCENARIO_KINDS | CHANGE_KINDS)[kind](
            world._replace(remaining_faults=faults, is_connected=False)
        )


def _replace_disk(
    world: World, index: int, disk: Disk, fault: str, description: str
) -> Iterator[Step]:
    """Yield the step, unless docs/guarantees.md excludes it: a rollback beside too many faults."""
    if world.replicas[index].is_dead:
        return
    old_disk = world.replicas[index].disk
    # Until the seed has published the restore, no other replica has it.
    may_halt = world.may_halt or (
        old_disk.has_unpublished_restore and not disk.has_unpublished_restore
    )
    replica = world.replicas[index].kill_process().write_disk(disk, disk_fault=fault)
    world = world.replace_replicas({index: replica})
    epoch = max(world.serving_epochs)
    members = [world.replicas[each] for each in world.list_members()]
    if world.phases[-1].action == "add-replica":
        members = [each for each in members if each.parts[-1] == "member"]
        # Until they have recorded the fourth voter, the other 3 cannot check their quorum.
        is_recorded = all(
            r.disk.state.fourth_voter_sequence == len(world.phases) - 1 for r in members
        )
        may_halt |= len(members) == 3 and replica.parts[-1] == "changing" and not is_recorded
    majority = len(members) // 2 + 1
    intact = [
        r for r in members if r.disk.is_usable and not r.disk_fault and r.disk.state.epoch == epoch
    ]
    is_majority_lost = len(intact) < majority
    rollback_count = [r.disk_fault for r in world.replicas].count("rolled back")
    # A lost replica counts as an empty disk until it has left, also if it comes back meanwhile.
    has_lost_replica = world.phases[-1].is_lost and len(members) < 5
    if rollback_count <= (0 if is_majority_lost or has_lost_replica else 1):
        # A rolled-back disk can vote if it still has its replica's member, and can start unless a
        # replica is silent or the longest log is a removed member's.
        latest = max((r.disk.position, not r.roles[-1].is_removed) for r in members if r.roles)
        can_start = latest[1] and not any(r.is_dead for r in members)
        rolled_back = [
            r
            for r in members
            if r.disk_fault == "rolled back"
            and r.disk.is_usable
            and (r.disk.state.epoch, r.disk.member_id) == (epoch, r.roles[-1].member_id)
            and can_start
        ]
        voter_count = sum(
            not (r.roles[-1].is_learner or r.roles[-1].is_removed)
            and not is_outdated(epoch, r.disk.position, world.get_configuration())
            for r in (*intact, *rolled_back)
        )
        yield Step(
            description,
            world._replace(
                has_lost_disk=world.has_lost_disk or disk.checkpoint != old_disk.checkpoint,
                may_halt=may_halt or (voter_count < majority and not _has_unverified_seed(world)),
            ),
        )


def _has_unverified_seed(world: World) -> bool:
    """Return whether a seed can still start over, which needs no other replica's data."""
    states = [each.disk.state for each in world.replicas]
    summary = max(states, key=lambda state: state.epoch).restore_summary
    states = [each for each in states if each.restore_summary == summary]
    return any(each.is_seed for each in states) and not any(each.history_id for each in states)

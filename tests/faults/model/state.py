"""The state of the model: each replica's disk and process, and what the cluster has committed.

No field refers to an index, so states that differ only in the order of their replicas
are equivalent. Partitions are not state: each step chooses who answers and who receives an entry.
"""

import functools
from typing import Literal, NamedTuple

from fedspectra.coordinator.etcd.failures import FailureRecord
from fedspectra.coordinator.etcd.restore_rule import StoredContent
from fedspectra.coordinator.etcd.status import MemberData, MemberState, RestoreSummary
from fedspectra.coordinator.etcd.wal import NO_LOG, LogPosition, LogSummary
from fedspectra.protocol.configuration import Configuration, ReplicaChange
from fedspectra.protocol.kit import ReplicaAddress


class ViolationError(Exception):
    """A step breaks a promise."""


class Entry(NamedTuple):
    epoch: int
    position: LogPosition
    is_version: bool = False


class Role(NamedTuple):
    """A replica's membership in each log that has `entry`, until a later role replaces it."""

    entry: Entry
    member_id: int
    is_learner: bool = False
    is_removed: bool = False


class Phase(NamedTuple):
    """A configuration, without the members, which `Replica.parts` has."""

    action: str | None = None
    is_joining: bool = False
    is_lost: bool = False
    position: tuple[int, int, int] = (0, 0, 0)


class Disk(NamedTuple):
    state: MemberState = MemberState()
    member_id: int = 0
    log: tuple[Entry, ...] = ()
    restored_versions: frozenset[Entry] = frozenset()
    checkpoint: frozenset[Entry] = frozenset()
    """The versions that the replica has saved outside etcd."""
    checkpoint_history_id: str | None = None
    checkpoint_summary: RestoreSummary | None = None
    is_damaged: bool = False
    """The WAL is readable, but etcd crashes on the database."""
    sequence: int = 0
    """The index of the saved configuration in `World.phases`."""
    unreadable_part: Literal["state", "log"] | None = None
    """What fails with EIO. The replica then sends no status."""

    @property
    def position(self) -> LogPosition:
        return self.log[-1].position if self.log else NO_LOG

    @property
    def is_usable(self) -> bool:
        is_intact = not (self.is_damaged or self.unreadable_part)
        return bool(self.log) and is_intact and not self.state.is_joining

    @property
    def has_unpublished_restore(self) -> bool:
        is_current = self.checkpoint_summary == self.state.restore_summary
        return bool(self.checkpoint_summary) and is_current and not self.checkpoint_history_id

    def list_versions(self) -> frozenset[Entry]:
        return self.restored_versions | {entry for entry in self.log if entry.is_version}

    def read_data(self) -> MemberData:
        """Return what `MemberStorage.read_data` would. The commit index lags as far as it can."""
        if self.unreadable_part == "log":
            return MemberData(self.state, is_damaged=True)
        if self.unreadable_part == "state":
            log = self._replace(unreadable_part=None).read_data().log
            return MemberData(MemberState(), log, is_damaged=True)
        if not self.log:
            return MemberData(self.state)
        return MemberData(self.state, LogSummary(self.member_id, self.position))

    def read_content(self) -> StoredContent:
        if not self.checkpoint:
            return StoredContent()
        digest, version = describe_head(self.checkpoint)
        return StoredContent(
            version,
            frozenset([digest]),
            frozenset(),
            self.checkpoint_history_id,
            self.checkpoint_summary,
        )


def describe_head(versions: frozenset[Entry]) -> tuple[str, int]:
    """Return the header digest and the number of the last of `versions`, which are one chain."""
    return repr(max(versions)), len(versions)


class Replica(NamedTuple):
    disk: Disk
    roles: tuple[Role, ...]
    parts: tuple[Literal["member", "changing"] | None, ...] = ("member",)
    """What the replica is in each configuration. It is None in all for etcd's placeholder."""
    is_dead: bool = False
    is_running: bool = False
    is_leader: bool = False
    failures: FailureRecord = FailureRecord()
    is_initial_member: bool = False
    """Whether the seed's latest bootstrap has chosen this replica."""
    disk_fault: Literal["lost", "rolled back"] | None = None
    """Lasts until the replica is verified."""
    delayed_removal_id: int | None = None
    """A member of this replica whose removal is planned and recorded, and may take effect later."""
    snapshot: Disk | None = None
    earlier_disks: frozenset[Disk] = frozenset()

    def write_disk(self, disk: Disk, **changes) -> "Replica":
        earlier_disks = (self.earlier_disks | {self.disk}) - {disk}
        return self._replace(disk=disk, earlier_disks=earlier_disks, **changes)

    def stop_etcd(self, **changes) -> "Replica":
        return self._replace(is_running=False, is_leader=False, **changes)

    def kill_process(self) -> "Replica":
        return self.stop_etcd(failures=FailureRecord())


INITIAL_VERSION = Entry(0, LogPosition(2, 1), is_version=True)


class World(NamedTuple):
    replicas: tuple[Replica, ...]
    remaining_faults: tuple[str, ...]
    """The kinds of the faults that may still occur, in order."""
    remaining_writes: int
    """How many more entries may be versions, or may miss a running voter."""
    terms: tuple[int, ...] = (INITIAL_VERSION.position.term,)
    """The latest raft term of each epoch."""
    serving_epochs: frozenset[int] = frozenset([0])
    """The epochs that have published a version."""
    required_versions: frozenset[Entry] = frozenset([INITIAL_VERSION])
    """The committed versions, without those that an operator has agreed to discard."""
    is_connected: bool = False
    """Whether every replica answers until the next fault. Set when a member stops for another
    epoch, because partitions could otherwise restart and stop it without end."""
    has_lost_disk: bool = False
    """Whether a disk was ever emptied or rolled back, so that a checkpoint lost a copy."""
    may_halt: bool = False
    """Whether the faults so far exceed those that the cluster survives without an operator."""
    has_checkpoints: bool = False
    """Only restores read checkpoints, so sequences without one omit those states."""
    has_demotions: bool = False
    """Likewise for the records of an absent member."""
    phases: tuple[Phase, ...] = (Phase(),)

    @property
    def majority(self) -> int:
        return len(self.list_members()) // 2 + 1

    def list_members(self) -> list[int]:
        return [index for index, each in enumerate(self.replicas) if each.parts[-1]]

    def get_configuration(self, sequence: int = -1) -> Configuration:
        """Return the product's configuration, in which each replica's name is its index."""
        parts = tuple([each.parts[sequence] for each in self.replicas])
        return _create_configuration(sequence % len(self.phases), self.phases[sequence], parts)

    def replace_replicas(self, changes: dict[int, Replica], **fields) -> "World":
        replicas = tuple([changes.get(index, each) for index, each in enumerate(self.replicas)])
        return self._replace(replicas=replicas, **fields)


@functools.cache
def create_address(index: int) -> ReplicaAddress:
    return ReplicaAddress(str(index), "host", 0, index)


@functools.cache
def _create_configuration(sequence: int, phase: Phase, parts: tuple) -> Configuration:
    replicas = tuple(create_address(index) for index, part in enumerate(parts) if part)
    change = phase.action and ReplicaChange(
        phase.action, str(parts.index("changing")), phase.is_joining, phase.is_lost
    )
    # Without keys, a configuration is hashable.
    return Configuration(
        sequence=sequence,
        replicas=replicas,
        change=change,
        membership_position=phase.position,
        keys=None,
    )


class Step(NamedTuple):
    description: str
    world: World
    is_recovery: bool = False
    """Whether the step occurs in a connected cluster without further faults."""


def create_world(replica_count: int, write_count: int, fault_kinds: tuple[str, ...]) -> World:
    """Return a healthy cluster that may take `write_count` writes and these faults."""
    has_checkpoints = any("restore" in kind for kind in fault_kinds)
    disk = Disk(log=(INITIAL_VERSION,))
    if has_checkpoints:
        disk = Disk(
            MemberState(history_id="0"), 0, disk.log, frozenset(), disk.list_versions(), "0"
        )
    replica = Replica(disk, (Role(INITIAL_VERSION, 0),), is_running=True)
    replicas = (replica._replace(is_leader=True), *[replica] * (replica_count - 1))
    world = World(replicas, fault_kinds, write_count, has_checkpoints=has_checkpoints)
    return world._replace(has_demotions=any("demotion" in kind for kind in fault_kinds))

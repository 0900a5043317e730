"""What a replica records about its etcd member, and what it tells the other replicas."""

from typing import Literal, NamedTuple

from fedspectra.coordinator.etcd.failures import FailureRecord
from fedspectra.coordinator.etcd.wal import NO_LOG, LogPosition, LogSummary
from fedspectra.protocol.base import Message


class RestoreSummary(NamedTuple):
    """What a restore accounts for: all that it keeps, or discards with the operator's consent."""

    version_ranges: tuple[tuple[str, int], ...]
    """Header digests, each with the last of the consecutive versions that begin with it."""
    change_digests: frozenset[str] = frozenset()
    """A truncated digest of each audit record, without those of earlier restores. That of the
    restore itself makes the summary unique."""
    lost_amendments: frozenset[str] = frozenset()
    """Describes each `set-policy` and `rollback` that is audited, but whose files are lost."""
    version_floor: int = 0


class InitialCluster(NamedTuple):
    """The etcd cluster that the seed of a restore bootstraps."""

    peer_urls: tuple[tuple[str, str], ...]
    """The name and the etcd address of every member."""
    started_names: tuple[str, ...]
    """The bare majority that starts as these members. The other replicas join as learners."""


class Demotion(NamedTuple):
    """A replica's record that the replica `name` has no vote, and raft's quorum is a majority.

    A quorum of the voters deletes its records before any promotion.
    """

    name: str
    position: LogPosition
    """A committed entry after the removal of that member."""


class MemberState(Message, frozen=True, kw_only=True, forbid_unknown_fields=False):
    """What the supervisor records beside etcd's data."""

    format_version: Literal[1, 2] = 2
    epoch: int = 0
    """Identifies the etcd cluster. Each restore creates one with a higher epoch."""
    is_joining: bool = False
    """Whether the data is an unfinished copy that has never voted. A restart discards it."""
    is_seed: bool = False
    """Whether `restore` has run on this replica, which has not been verified since."""
    initial_cluster: InitialCluster | None = None
    """What the seed has bootstrapped in `epoch`."""
    fourth_voter_sequence: int = 0
    """The configuration, which adds a fourth replica, under which the member applied its vote."""
    demotion: Demotion | None = None
    cluster_token: str | None = None
    """The `--initial-cluster-token` with which this member took part in a bootstrap."""
    history_id: str | None = None
    """Tells apart the clusters that the same kits have created. None until verified."""
    root_digest: str | None = None
    """The digest of version 0's header, which does the same for data of releases before 0.3."""
    replica_name: str | None = None
    """The replica that owns the data. None if no start has recorded it yet."""
    restore_summary: RestoreSummary | None = None
    """What the restore of `epoch` contained. Every member records it."""


class ConfirmedDigest(NamedTuple):
    """The `digest` of all keys at `revision`, on which a majority of the members has agreed."""

    revision: int
    digest: str


class MemberData(NamedTuple):
    """The content of a member's directory, as read without any error of the operating system."""

    state: MemberState
    log: LogSummary | None = None
    is_damaged: bool = False
    """Whether the state file or the WAL has invalid content, or belongs to another replica."""


class MemberStatus(Message, frozen=True, kw_only=True, forbid_unknown_fields=False):
    """What a replica tells the other replicas, which may run another release, about its member.

    A replica that cannot read its directory sends no status.
    """

    epoch: int = 0
    is_seed: bool = False
    initial_cluster: InitialCluster | None = None
    fourth_voter_sequence: int = 0
    demotion: Demotion | None = None
    cluster_token: str | None = None
    history_id: str | None = None
    root_digest: str | None = None
    restore_summary: RestoreSummary | None = None
    """These are the fields of `MemberState`."""
    cluster_id: int = 0
    """etcd's id of the member's cluster. 0 if unknown."""
    has_served: bool = False
    """Whether the replica's kit records that it has been a verified member, on any disk."""
    floor_record: tuple[int, int] | None = None
    """The highest floor in the replica's kit, with its Unix time in milliseconds."""
    confirmed_digest: ConfirmedDigest | None = None
    """The latest that the member has recorded. Sent only with `has_leader`."""
    is_voting: bool = False
    """Whether etcd is running on a usable log, or is about to."""
    has_leader: bool = False
    """If true, the log was not read, and the fields below have their defaults."""
    is_damaged: bool = False
    position: LogPosition = NO_LOG
    """NO_LOG if the data is absent, an unfinished copy, or proved damaged."""
    commit_index: int = 0
    """The commit index in the WAL, also if the data is damaged."""
    commit_term: int = 0
    """The term of the entry at `commit_index`. 0 if unknown."""
    configuration_sequence: int = 0
    """The number of the latest configuration that the replica has saved."""

    @property
    def has_log(self) -> bool:
        """Whether the member has data on which it can vote."""
        return self.is_voting or self.position != NO_LOG


def describe_member(
    data: MemberData,
    failures: FailureRecord,
    *,
    is_active: bool,
    has_leader: bool,
    configuration_sequence: int = 0,
    has_served: bool = False,
    floor_record: tuple[int, int] | None = None,
    confirmed_digest: ConfirmedDigest | None = None,
) -> MemberStatus:
    """Return the status of a member.

    `is_active` says that etcd runs or is about to start. `has_leader` says that it is a voter that
    knows a leader, in which case `data.log` needs only its `cluster_id`.
    """
    state = data.state
    log = LogSummary(0) if has_leader or state.is_joining or not data.log else data.log
    is_damaged = not has_leader and (data.is_damaged or failures.is_damaged)
    position = NO_LOG if is_damaged else log.position
    return MemberStatus(
        epoch=state.epoch,
        is_seed=state.is_seed,
        initial_cluster=state.initial_cluster,
        fourth_voter_sequence=state.fourth_voter_sequence,
        demotion=state.demotion,
        cluster_token=state.cluster_token,
        history_id=state.history_id,
        root_digest=state.root_digest,
        restore_summary=state.restore_summary,
        cluster_id=data.log.cluster_id if data.log and not state.is_joining else 0,
        has_served=has_served,
        floor_record=floor_record,
        confirmed_digest=confirmed_digest,
        is_voting=has_leader or (is_active and position != NO_LOG),
        has_leader=has_leader,
        is_damaged=is_damaged,
        position=position,
        commit_index=log.commit_index,
        commit_term=log.commit_term,
        configuration_sequence=configuration_sequence,
    )

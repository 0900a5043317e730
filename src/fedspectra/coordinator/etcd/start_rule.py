"""When a stopped member may start without a live quorum to vouch for it. Pure functions.

A member cannot tell that its disk was rolled back. If it then forms a quorum with members that
missed a write it had acknowledged, raft erases that write. So a member starts only if every quorum
it could complete contains a log as recent as that of some member outside the quorum: a committed
write that the quorum lacks would have to be on every member outside it.
"""

from collections.abc import Mapping, Sequence
from itertools import combinations

from fedspectra.coordinator.etcd.wal import LogPosition
from fedspectra.protocol.base import Message

NO_LOG = LogPosition(0, 0)
# etcd writes the initial membership in term 1; the first leader's entries have a higher term.
BOOTSTRAP_TERM = 1


class MemberStatus(Message, frozen=True, kw_only=True):
    """What a replica tells the other replicas about its member."""

    epoch: int = 0
    """Increased by each restore. Once that takes effect, the data of a lower epoch is obsolete."""
    is_tentative: bool = False
    """Whether the epoch is that of a restore which this member has not seen a majority confirm."""
    may_postdate_restore: bool = False
    """Whether the member may have voted after a restore that it did not know of."""
    is_voting: bool = False
    """Whether etcd is running, other than as a learner."""
    has_leader: bool = False
    position: LogPosition = NO_LOG
    """NO_LOG if the data is absent or unusable. Not read while the member has a leader."""


def select_epoch(statuses: Mapping[str, MemberStatus], replica_count: int) -> int:
    """Return the latest epoch that is confirmed, or that a majority of the replicas may join.

    A restore cannot fence the stopped replicas, so they may have resumed without it. The majority
    that did so intersects every other majority, and the restore then never takes effect.
    """

    def is_effective(epoch: int) -> bool:
        if any(status.epoch == epoch and not status.is_tentative for status in statuses.values()):
            return True
        joining = [s for s in statuses.values() if s.epoch == epoch or _can_discard_data(s)]
        return len(joining) > replica_count // 2

    return max(filter(is_effective, {status.epoch for status in statuses.values()}), default=0)


def _can_discard_data(status: MemberStatus) -> bool:
    return not status.is_voting and (status.position == NO_LOG or not status.may_postdate_restore)


def can_exclude_restore(
    statuses: Mapping[str, MemberStatus], epoch: int, replica_count: int
) -> bool:
    """Return whether every replica answered, and none with an epoch after `epoch`."""
    return len(statuses) == replica_count and all(s.epoch <= epoch for s in statuses.values())


def find_peer_with_leader(statuses: Mapping[str, MemberStatus], epoch: int) -> str | None:
    """Return the first replica of `epoch` that has a leader."""
    names = (name for name, s in statuses.items() if s.has_leader and s.epoch == epoch)
    return min(names, default=None)


def can_bootstrap(statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]) -> bool:
    """Return whether every replica answered and none has ever followed a leader."""
    return len(statuses) == len(replica_names) and all(
        status.epoch == 0 and not status.has_leader and status.position.term <= BOOTSTRAP_TERM
        for status in statuses.values()
    )


def can_start(
    name: str, statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]
) -> bool:
    """Return whether the member `name` may start on its data and vote.

    `statuses` has the replicas that answered, `name` included, and none of them has a leader. A
    replica that did not answer may be voting, with any log.
    """
    majority = len(replica_names) // 2 + 1
    required_answer_count = min(majority + 1, len(replica_names))
    if len(statuses) < required_answer_count:
        return False
    # A stopped member of lower rank checks the quorums that contain it when it decides to start.
    rank = (statuses[name].position, name)
    candidates = [
        other
        for other in replica_names
        if other != name
        and (
            other not in statuses
            or statuses[other].is_voting
            or (statuses[other].position, other) > rank
        )
    ]
    return all(
        _has_committed_writes({name, *others}, statuses, len(replica_names))
        for others in combinations(candidates, majority - 1)
    )


def _has_committed_writes(
    quorum: set[str], statuses: Mapping[str, MemberStatus], replica_count: int
) -> bool:
    inside = [status.position for name, status in statuses.items() if name in quorum]
    outside = [status.position for name, status in statuses.items() if name not in quorum]
    # An empty replica may have had any write, so it is no evidence that the quorum is complete.
    if outside_logs := [position for position in outside if position != NO_LOG]:
        return max(inside) >= min(outside_logs)
    # If every replica outside is empty, waiting cannot bring back more than the quorum has.
    return len(quorum) + len(outside) == replica_count

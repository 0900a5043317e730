"""When a stopped member may start without a live quorum to vouch for it. Pure functions.

A member cannot tell that its disk was rolled back. If it then forms a quorum with members that
missed a write it had acknowledged, raft erases that write. So a member starts only if every quorum
it could complete contains a log as recent as that of some member outside the quorum: a committed
write that the quorum lacks would have to be on every member outside it.
"""

from collections.abc import Mapping, Sequence
from itertools import combinations

from fedspectra.coordinator.etcd.storage import EpochTerm
from fedspectra.coordinator.etcd.wal import LogPosition
from fedspectra.protocol.base import Message

NO_LOG = LogPosition(0, 0)
# etcd writes the initial membership in term 1; the first leader's entries have a higher term.
BOOTSTRAP_TERM = 1


class MemberStatus(
    Message, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=False
):
    """What a replica tells the other replicas, which may run another release, about its member."""

    epoch: int = 0
    """Increased by each restore. Once that takes effect, the data of a lower epoch is obsolete."""
    replaced_term: EpochTerm | None = None
    """Set while the restore of `epoch` is tentative. See `MemberState`."""
    is_voting: bool = False
    """Whether etcd is running, other than as a learner."""
    has_leader: bool = False
    position: LogPosition = NO_LOG
    """NO_LOG if the data is absent or unusable. Not read while the member has a leader."""

    @property
    def has_log(self) -> bool:
        return self.is_voting or self.position != NO_LOG


def select_epoch(statuses: Mapping[str, MemberStatus], replica_count: int) -> int:
    """Return the latest epoch that is confirmed, or whose tentative restore may take effect.

    A restore cannot fence the stopped replicas, so they may have resumed without it. They then
    elected a leader, which leaves a later term in the logs of a majority.
    """
    confirmed = [s for s in statuses.values() if s.replaced_term is None]
    confirmed_epoch = max((s.epoch for s in confirmed), default=0)
    intact = [s for s in confirmed if s.epoch == confirmed_epoch and s.has_log]
    is_majority_lost = len(statuses) - len(intact) > replica_count // 2
    # An empty replica may have had any term, and so may one whose disk was rolled back.
    has_enough_logs = len(statuses) - len(confirmed) + len(intact) >= replica_count - 1

    def can_replace_data(replaced_term: EpochTerm) -> bool:
        has_resumed = any(s.is_voting or (s.epoch, s.position.term) > replaced_term for s in intact)
        return is_majority_lost or (has_enough_logs and not has_resumed)

    restored_epochs = (
        s.epoch
        for s in statuses.values()
        if s.replaced_term and s.has_log and can_replace_data(s.replaced_term)
    )
    return max([confirmed_epoch, *restored_epochs])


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

"""The status and the start rule of release 0.1 (commit 6a1ceb8), without restores."""

from collections.abc import Mapping
from itertools import combinations

from fedspectra.coordinator.etcd.decisions import Follow, Resume, Wait, find_peer_with_leader
from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.coordinator.etcd.wal import NO_LOG
from fedspectra.protocol.configuration import Configuration


def convert_status(status: MemberStatus) -> MemberStatus:
    """Return the fields of `status` that release 0.1 sends."""
    return MemberStatus(
        is_voting=status.is_voting, has_leader=status.has_leader, position=status.position
    )


def decide_start(
    name: str, statuses: Mapping[str, MemberStatus], configuration: Configuration
) -> Follow | Resume | Wait:
    names = configuration.names
    majority = len(names) // 2 + 1
    if (peer := find_peer_with_leader(statuses, 0)) is not None:
        return Follow(peer, statuses[peer])
    if not statuses[name].has_log or len(statuses) <= majority:
        return Wait("")
    rank = (statuses[name].position, name)
    candidates = [
        other
        for other in names
        if other not in statuses
        or statuses[other].is_voting
        or (statuses[other].position, other) > rank
    ]
    quorums = ({name, *others} for others in combinations(candidates, majority - 1))
    is_safe = all(_has_committed_writes(quorum, statuses, len(names)) for quorum in quorums)
    return Resume() if is_safe else Wait("")


def _has_committed_writes(
    quorum: set[str], statuses: Mapping[str, MemberStatus], replica_count: int
) -> bool:
    inside = [status.position for name, status in statuses.items() if name in quorum]
    outside = [status.position for name, status in statuses.items() if name not in quorum]
    if outside_logs := [position for position in outside if position != NO_LOG]:
        return max(inside) >= min(outside_logs)
    return len(quorum) + len(outside) == replica_count

"""When a stopped member may start without a live quorum to vouch for it. Pure functions.

A member cannot tell that its disk was rolled back. If it then forms a quorum with members that
missed a write it had acknowledged, raft erases that write. So a member starts only if every quorum
it could complete contains a log as recent as that of some member outside the quorum: a committed
write that the quorum lacks would have to be on every member outside it.

A member reports `is_voting` before it requests the statuses on which it decides. The last member
of a quorum to do so sees all the others, so no quorum forms unchecked.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import combinations

from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.coordinator.etcd.wal import NO_LOG

# etcd writes the initial membership in term 1; the first leader's entries have a higher term.
BOOTSTRAP_TERM = 1


def can_bootstrap(statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]) -> bool:
    """Return whether every replica answered and is known never to have followed a leader."""
    return len(statuses) == len(replica_names) and not any(
        s.epoch or s.has_leader or s.is_damaged or s.position.term > BOOTSTRAP_TERM
        for s in statuses.values()
    )


def can_start(
    name: str,
    statuses: Mapping[str, MemberStatus],
    replica_names: Sequence[str],
    stopped_names: Collection[str] = (),
) -> bool:
    """Return whether the member `name` may vote, once the members `stopped_names` have stopped.

    `statuses` has the replicas that answered, `name` included. A replica that did not answer may be
    voting, with any log.
    """
    majority = len(replica_names) // 2 + 1
    if len(statuses) < min(majority + 1, len(replica_names)):
        return False
    voters = [
        other
        for other in replica_names
        if other not in (name, *stopped_names)
        and (other not in statuses or statuses[other].is_voting)
    ]
    return all(
        _has_committed_writes({name, *others}, statuses, len(replica_names))
        for others in combinations(voters, majority - 1)
    )


def find_blocking_sets(
    name: str, statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]
) -> list[tuple[str, ...]]:
    """Return each smallest set of voting members whose stop lets `name` complete a quorum.

    The arguments are those of `can_start`, which must be false for them.
    """
    voters = sorted(other for other, s in statuses.items() if other != name and s.is_voting)
    for count in range(1, len(voters) - len(replica_names) // 2 + 1):
        candidates = combinations(voters, count)
        if sets := [each for each in candidates if can_start(name, statuses, replica_names, each)]:
            return sets
    return []


def _has_committed_writes(
    quorum: set[str], statuses: Mapping[str, MemberStatus], replica_count: int
) -> bool:
    best = max(status.position for name, status in statuses.items() if name in quorum)
    if any(status.commit_index > best.log_index for status in statuses.values()):
        return False
    outside = [status.position for name, status in statuses.items() if name not in quorum]
    # An empty replica may have had any write, so it is no evidence that the quorum is complete.
    if outside_logs := [position for position in outside if position != NO_LOG]:
        return best >= min(outside_logs)
    # If every replica outside is empty, waiting cannot bring back more than the quorum has.
    return len(statuses) == replica_count

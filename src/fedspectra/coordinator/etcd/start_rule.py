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
from fedspectra.coordinator.etcd.wal import NO_LOG, LogPosition
from fedspectra.protocol.configuration import Configuration

# etcd writes the initial membership in term 1; the first leader's entries have a higher term.
BOOTSTRAP_TERM = 1
DEFAULT_CLUSTER_TOKEN = "etcd-cluster"
"""etcd's default for `--initial-cluster-token`, with which releases 0.1 and 0.2 created data."""


def can_bootstrap(statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]) -> bool:
    """Return whether every replica answered and is known never to have followed a leader."""
    return len(statuses) == len(replica_names) and not any(
        s.epoch or s.has_served or s.has_leader or s.is_damaged or s.position.term > BOOTSTRAP_TERM
        for s in statuses.values()
    )


def select_cluster_token(
    name: str, statuses: Mapping[str, MemberStatus], random_token: str
) -> str | None:
    """Return the token with which `name` bootstraps, or None until another replica has chosen it.

    etcd derives its ids from the URLs and the token, and rejects messages with another cluster id.
    So with a random token, the members of two histories cannot replicate into each other.
    """
    if tokens := [status.cluster_token for status in statuses.values() if status.cluster_token]:
        return min(tokens)
    if any(s.has_log for s in statuses.values()):
        return DEFAULT_CLUSTER_TOKEN
    return random_token if name == min(statuses) else None


def is_outdated(epoch: int, position: LogPosition, configuration: Configuration) -> bool:
    """Return whether a log of `epoch` that ends at `position` predates a change of the replicas.

    On such a log, etcd could form a quorum of the former members, which `can_start` cannot check.
    """
    required = configuration.membership_position
    return epoch == required[0] and (epoch, *position) < required


def is_adding_fourth_replica(configuration: Configuration) -> bool:
    """Return whether raft's quorum is 2 or 3, depending on the progress of an addition."""
    change = configuration.change
    return (
        change is not None and change.action == "add-replica" and len(configuration.replicas) == 4
    )


def list_demoted_names(statuses: Mapping[str, MemberStatus]) -> set[str]:
    """Return the replicas whose log, if they answer, is that of a member that etcd has removed."""
    return {
        demotion.name
        for demotion in (status.demotion for status in statuses.values())
        if demotion and statuses.get(demotion.name, MemberStatus()).position < demotion.position
    }


def find_proven_demotion(name: str, statuses: Mapping[str, MemberStatus], majority: int) -> str:
    """Return the replica that has had no vote since a write that `name` has, or "" if none has.

    `majority` replicas must have a record of it. They share two with the quorum that has deleted
    its records before the latest promotion, so one record is later although a disk is rolled back.
    Their logs must reach that record, because an earlier log could vote under the former members.
    """
    demotions = {other: s.demotion for other, s in statuses.items() if s.demotion}
    position = max((each.position for each in demotions.values()), default=NO_LOG)
    names = {n: each.name for n, each in demotions.items() if statuses[n].position >= position}
    return names[name] if list(names.values()).count(names.get(name, "")) >= majority else ""


def select_counted_members(
    name: str, statuses: Mapping[str, MemberStatus], configuration: Configuration
) -> tuple[dict[str, MemberStatus], list[str]]:
    """Return the `statuses` and `replica_names` for which `can_start` decides about `name`.

    Without a demoted replica, the voters are an even number, so two quorums share two members.

    Between 3 and 4 replicas, the quorum may be 2 or 3. Either includes a majority of the 3, so they
    decide as if the fourth did not exist. If it leaves without a log, all 3 may have to vote.
    So may they if it has joined, which `name` can rely on once all 3 have the same configuration.
    """
    change, names, counted = configuration.change, configuration.names, dict(statuses)
    demoted_name = find_proven_demotion(name, statuses, len(names) // 2 + 1)
    if change is None and len(names) % 2 == 1 and demoted_name in names:
        names.remove(demoted_name)
        counted.pop(demoted_name, None)
    if change is None or change.name == name:
        return counted, names
    has_fourth_voter = (
        is_adding_fourth_replica(configuration)
        and statuses[name].fourth_voter_sequence == configuration.sequence
    )
    if has_fourth_voter and {change.name, *statuses} >= set(names):
        return counted, names
    if change.is_lost and len(names) < 5:  # With 5, a start needs no answer from it.
        counted.setdefault(change.name, MemberStatus())
    status = counted.get(change.name)
    leaves_without_log = (
        not change.is_joining and status is not None and (change.is_lost or not status.has_log)
    )
    if len(names) % 2 == 0 and change.action != "move-replica" and not leaves_without_log:
        names.remove(change.name)
        counted.pop(change.name, None)
    return counted, names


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
    if len(statuses) < min(len(replica_names) - majority + 2, len(replica_names)):
        return False
    voters = [
        other
        for other in replica_names
        if other not in (name, *stopped_names)
        and (other not in statuses or statuses[other].is_voting)
    ]

    return all(
        _has_committed_writes(quorum, statuses, len(replica_names))
        for quorum in ({name, *others} for others in combinations(voters, majority - 1))
    )


def can_rule_out_rollback(
    statuses: Mapping[str, MemberStatus], replica_names: Sequence[str]
) -> bool:
    """Return whether the logs in `statuses` have every write even if one of them is rolled back.

    That holds if they share two members with every majority of `replica_names`. `can_start` also
    accepts fewer, if all other replicas are empty or damaged. The only replica of a consortium
    tolerates no disk fault, and logs that never followed a leader have nothing to compare.
    """
    replica_count, log_count = len(replica_names), sum(s.has_log for s in statuses.values())
    has_run = any(s.has_served or s.position.term > BOOTSTRAP_TERM for s in statuses.values())
    return replica_count == 1 or not has_run or log_count + replica_count // 2 > replica_count


def find_blocking_sets(
    name: str,
    statuses: Mapping[str, MemberStatus],
    replica_names: Sequence[str],
) -> list[tuple[str, ...]]:
    """Return each smallest set of voting members whose stop lets `name` complete a quorum.

    The arguments are those of `can_start`, which must be false for them.
    """
    voters = sorted(other for other, s in statuses.items() if other != name and s.is_voting)
    for count in range(1, len(voters) - len(replica_names) // 2 + 1):
        if sets := [
            each
            for each in combinations(voters, count)
            if can_start(name, statuses, replica_names, each)
        ]:
            return sets
    return []


def _has_committed_writes(
    quorum: set[str], statuses: Mapping[str, MemberStatus], replica_count: int
) -> bool:
    best = max(status.position for name, status in statuses.items() if name in quorum)
    # A former leader's uncommitted entries can make its log longer than one of a later term.
    if any(s.commit_index > best.log_index or s.commit_term > best.term for s in statuses.values()):
        return False
    if replica_count % 2 == 0:
        return True  # Two quorums share two members, of which at most one is rolled back.
    outside = [status.position for name, status in statuses.items() if name not in quorum]
    # An empty replica may have had any write, so it is no evidence that the quorum is complete.
    if outside_logs := [position for position in outside if position != NO_LOG]:
        return best >= min(outside_logs)
    # If every replica outside is empty, waiting cannot bring back more than the quorum has.
    return len(statuses) == replica_count

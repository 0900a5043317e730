"""The order of etcd's membership changes. Pure functions.

The start rule assumes that a raft quorum is never smaller than a majority of the replicas. Removing
one of 4 voters would lower it from 3 to 2, so a placeholder, a voter that never runs, is added
first. It is removed when the quorum no longer needs it.

etcd cannot make a removal conditional, and its caller may pause for any time. So each removal is
first recorded in a key, and whoever finds it there completes it before planning another. etcd never
reuses a member id, so the delayed request then changes nothing.
"""

from collections.abc import Collection, Sequence, Set
from dataclasses import dataclass

from fedspectra.protocol.base import Message
from fedspectra.protocol.configuration import Configuration

PLACEHOLDER_URL = "unix://placeholder:0"


class ClusterMember(Message, frozen=True):
    """One entry of etcd's member list."""

    member_id: int
    peer_url: str
    is_learner: bool


@dataclass(frozen=True)
class RemoveMember:
    """Remove `member` from etcd, which then refuses its id for good."""

    member: ClusterMember


@dataclass(frozen=True)
class AddPlaceholder:
    """Add a voter at `PLACEHOLDER_URL`."""


def has_copied_files(configuration: Configuration, synchronized_names: Set[str]) -> bool:
    """Return whether the phase of `configuration.change` may end, if exactly the replicas
    `synchronized_names` have saved that configuration and every file from before it."""
    has_joined = configuration.joining_name in (None, *synchronized_names)
    remaining_names = synchronized_names - {configuration.leaving_name}
    return has_joined and len(remaining_names) >= configuration.copy_count


def get_lasting_majority(configuration: Configuration) -> int:
    """Return the majority of the replicas without one that is being added or removed."""
    is_resizing = configuration.change is not None and configuration.change.action != "move-replica"
    return (len(configuration.replicas) - is_resizing) // 2 + 1


def can_remove_members(
    obsolete: Collection[ClusterMember], saved_count: int, majority: int
) -> bool:
    """Return whether `obsolete` may leave once `saved_count` replicas have saved the configuration.

    A replica whose disk is rolled back must hear of a change of the voters from the replicas that
    it knows. A learner is part of no quorum.
    """
    return saved_count >= majority or all(member.is_learner for member in obsolete)


def has_full_quorum(members: Sequence[ClusterMember], majority: int) -> bool:
    """Return whether raft's quorum among `members` is at least `majority`."""
    return sum(not member.is_learner for member in members) // 2 + 1 >= majority


def plan_removal(
    members: Sequence[ClusterMember],
    obsolete_ids: Collection[int],
    majority: int,
    recorded_id: int | None = None,
) -> RemoveMember | AddPlaceholder | None:
    """Return the next change toward a cluster without `obsolete_ids`, or None after the last.

    No change lowers the quorum to less than `majority`. `recorded_id` is the member of the latest
    removal that any replica has planned, which may not have taken effect yet.
    """
    if pending := next((each for each in members if each.member_id == recorded_id), None):
        return RemoveMember(pending)
    voter_count = sum(not member.is_learner for member in members)
    can_remove_voter = voter_count % 2 == 1 or voter_count // 2 >= majority
    for member in members:
        if member.member_id in obsolete_ids and member.peer_url != PLACEHOLDER_URL:
            is_removable = member.is_learner or can_remove_voter
            return RemoveMember(member) if is_removable else AddPlaceholder()
    placeholder = next((each for each in members if each.peer_url == PLACEHOLDER_URL), None)
    # The promotion of a learner may rely on the placeholder.
    is_needed = not can_remove_voter or voter_count < len(members)
    return RemoveMember(placeholder) if placeholder and not is_needed else None


def needs_placeholder(
    members: Sequence[ClusterMember], configuration: Configuration, name: str
) -> bool:
    """Return whether the promotion of `name` must follow the addition of the placeholder.

    Otherwise a fourth replica that joins beside a demoted one would form a quorum with one other.
    """
    voter_count = sum(not member.is_learner for member in members) + 1
    return name == configuration.joining_name and voter_count < len(configuration.replicas) == 4


def plan_demotion(
    members: Sequence[ClusterMember],
    configuration: Configuration,
    silent_names: Sequence[str],
    following_names: Collection[str],
) -> ClusterMember | None:
    """Return the member of one of `silent_names` that etcd should remove, or None.

    That is a learner, or else the first of 3 or 5 voters, so raft's quorum stays the same.
    `following_names` are the replicas that have a leader. They must be a quorum.
    """
    urls = {replica.name: replica.peer_url for replica in configuration.replicas}
    if configuration.change or len(urls) % 2 == 0 or len(following_names) <= len(urls) // 2:
        return None
    silent = [m for name in silent_names for m in members if m.peer_url == urls.get(name)]
    voter_urls = {member.peer_url for member in members if not member.is_learner}
    is_complete = len(members) == len(urls) and voter_urls == set(urls.values())
    return next((member for member in silent if member.is_learner or is_complete), None)


def find_absent_name(members: Sequence[ClusterMember], configuration: Configuration) -> str | None:
    """Return a replica that is not among `members`, if they justify a `Demotion` of it."""
    urls = {member.peer_url for member in members} - {PLACEHOLDER_URL}
    is_settled = not (configuration.change or any(member.is_learner for member in members))
    majority = len(configuration.replicas) // 2 + 1
    if (
        is_settled
        and urls <= configuration.remaining_peer_urls
        and has_full_quorum(members, majority)
    ):
        return next((r.name for r in configuration.replicas if r.peer_url not in urls), None)
    return None


def find_other_learner(members: Sequence[ClusterMember], peer_url: str) -> ClusterMember | None:
    """Return a learner that must be promoted before the member at `peer_url` may be replaced.

    etcd allows one learner at a time.
    """
    return next((m for m in members if m.is_learner and m.peer_url != peer_url), None)

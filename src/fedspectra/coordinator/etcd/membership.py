"""Membership changes and state digests, executed on the local member."""

import hashlib
import secrets
from collections.abc import Awaitable, Callable, Collection, Sequence

import msgspec

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import EtcdGateway, EtcdRejectedError
from fedspectra.coordinator.etcd.member_rule import (
    PLACEHOLDER_URL,
    AddPlaceholder,
    ClusterMember,
    find_other_learner,
    has_full_quorum,
    needs_placeholder,
    plan_removal,
)
from fedspectra.coordinator.etcd.operations import (
    Get,
    Put,
    RangeResult,
    create_existence_condition,
    create_unchanged_condition,
)
from fedspectra.coordinator.etcd.wal import LogPosition
from fedspectra.coordinator.storage.metadata import read_configuration
from fedspectra.protocol.kit import ReplicaAddress

MISSING_REVISION = "missing"
"""The digest of a revision that the member has compacted or has not reached."""
_HISTORY_KEY = "history-id"
_REMOVAL_KEY = "member-removal"
"""Holds the member id of the latest planned removal, or nothing."""


async def list_members(gateway: EtcdGateway) -> list[ClusterMember]:
    """Return the member list as of a new write barrier."""
    await gateway.write_barrier()
    return await list_applied_members(gateway)


async def list_applied_members(gateway: EtcdGateway) -> list[ClusterMember]:
    """Return the member list as far as the local member has applied its log."""
    reply = await gateway.call("cluster/member/list", {})
    return [
        ClusterMember(int(member["ID"]), member["peerURLs"][0], member.get("isLearner", False))
        for member in reply["members"]
    ]


async def remove_members(
    gateway: EtcdGateway,
    members: Sequence[ClusterMember],
    obsolete_urls: Collection[str],
    majority: int,
) -> list[ClusterMember]:
    """Remove those of the current `members` that are at `obsolete_urls`, and keep the quorum at
    `majority` or above. Return the remaining members, which no earlier call can remove any more."""
    # By id, so that a delayed call cannot remove a later member at the same URL.
    obsolete_ids = {each.member_id for each in members if each.peer_url in obsolete_urls}
    while True:
        basis = await gateway.read_range(_REMOVAL_KEY)
        # The leader silently drops a membership change until it has applied the previous one,
        # which the write in this call ensures.
        members = await list_members(gateway)
        step = plan_removal(members, obsolete_ids, majority, _get_recorded_id(basis))
        if isinstance(step, AddPlaceholder):
            await gateway.call("cluster/member/add", {"peerURLs": [PLACEHOLDER_URL]})
            continue
        value = str(step.member.member_id).encode() if step else b""
        if not await _record_removal(gateway, basis, value):
            continue
        if step is None:
            return members
        try:
            await gateway.call("cluster/member/remove", {"ID": step.member.member_id})
        except EtcdRejectedError:
            if step.member in await list_members(gateway):  # Otherwise another replica was first.
                raise


async def remove_selected_member(
    gateway: EtcdGateway,
    select_member: Callable[[Sequence[ClusterMember]], ClusterMember | None] | None,
    majority: int,
) -> None:
    """Complete a recorded removal, or else remove the result of `select_member`, if it has one.

    That is recorded only if no other removal was planned since the members were listed.
    """
    basis = await gateway.read_range(_REMOVAL_KEY)
    is_recorded = _get_recorded_id(basis) is not None
    if select_member and not is_recorded and (member := select_member(await list_members(gateway))):
        is_recorded = await _record_removal(gateway, basis, str(member.member_id).encode())
    if is_recorded:
        await remove_members(gateway, (), (), majority)


def _get_recorded_id(basis: RangeResult) -> int | None:
    return int(basis.items[0].value) if basis.items and basis.items[0].value else None


async def _record_removal(gateway: EtcdGateway, basis: RangeResult, value: bytes) -> bool:
    """Write `value` if the removal key is unchanged since the read `basis`; return whether so."""
    previous = basis.items[0].value if basis.items else None
    is_unchanged = create_unchanged_condition(_REMOVAL_KEY, previous, basis.revision)
    return (await gateway.transact([is_unchanged], [Put(_REMOVAL_KEY, value)])).succeeded


async def add_learner(
    gateway: EtcdGateway,
    config: ReplicaConfig,
    address: ReplicaAddress,
    is_join_abandoned: Callable[[str], Awaitable[bool]],
) -> list[ClusterMember]:
    """Replace the member at `address`, if any, by a learner with a new id; return the members.

    Another learner gives way if it is leaving, or if `is_join_abandoned` holds for its peer URL.
    """
    members = await _list_members_for_join(gateway, config, address)
    obsolete_urls = {address.peer_url}
    if learner := find_other_learner(members, address.peer_url):
        is_replica = learner.peer_url in config.configuration.current.remaining_peer_urls
        if is_replica and not await is_join_abandoned(learner.peer_url):
            raise EtcdRejectedError(f"the replica at {learner.peer_url} must finish joining first")
        obsolete_urls.add(learner.peer_url)
    await remove_members(gateway, members, obsolete_urls, config.majority)
    await gateway.call("cluster/member/add", {"peerURLs": [address.peer_url], "isLearner": True})
    return await list_members(gateway)


async def promote_learner(
    gateway: EtcdGateway,
    config: ReplicaConfig,
    address: ReplicaAddress,
    delete_demotions: Callable[[int], Awaitable[None]],
) -> None:
    """Make the member at `address` a voter. etcd rejects this until the learner is in sync.

    `delete_demotions` returns once that many voters have no `Demotion`.
    """
    members = await _list_members_for_join(gateway, config, address)
    if learner := next(
        (m for m in members if m.peer_url == address.peer_url and m.is_learner), None
    ):
        # No removal that was planned before the learner existed takes effect after this call.
        members = await remove_members(gateway, (), (), config.majority)
        if needs_placeholder(members, config.configuration.current, address.name):
            await gateway.call("cluster/member/add", {"peerURLs": [PLACEHOLDER_URL]})
            members = await list_members(gateway)
        await delete_demotions(sum(not member.is_learner for member in members) // 2 + 1)
        await gateway.call("cluster/member/promote", {"ID": learner.member_id})
    await remove_members(gateway, (), (), config.majority)


async def check_cluster_origin(gateway: EtcdGateway, config: ReplicaConfig, epoch: int) -> None:
    """Raise InvalidDataError if this member's cluster of `epoch` lacks the consortium's history.

    With empty disks, the replicas from `init` know of no later ones, and create a new cluster.
    """
    if epoch == 0 and (sequence := config.configuration.current.sequence):
        await gateway.write_barrier()
        if await read_configuration(gateway) is None:
            raise InvalidDataError(
                f"this etcd cluster was created on empty disks after configuration {sequence}, "
                "so the consortium needs `fedspectra restore`"
            )


async def ensure_history_id(gateway: EtcdGateway) -> str:
    """Return the cluster's random id, which the first caller chooses."""
    write = Put(_HISTORY_KEY, secrets.token_hex(16).encode())
    exists = create_existence_condition(_HISTORY_KEY)
    result = await gateway.transact([exists], [Get(_HISTORY_KEY)], [write, Get(_HISTORY_KEY)])
    return result.ranges[0][0].value.decode()


async def read_history_id(gateway: EtcdGateway) -> str | None:
    """Return the result of `ensure_history_id`, or None if no member has called it."""
    items = (await gateway.read_range(_HISTORY_KEY)).items
    return items[0].value.decode() if items else None


async def commit_position(gateway: EtcdGateway) -> LogPosition:
    """Return a position that a quorum has reached. Any log that reaches it has today's members."""
    await gateway.write_barrier()
    status = await gateway.call("maintenance/status", {})
    await gateway.write_barrier()
    return LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))


async def commit_full_quorum_position(gateway: EtcdGateway, majority: int) -> LogPosition | None:
    """Return a position from which on raft's quorum is at least `majority`; None if it is not."""
    if has_full_quorum(await remove_members(gateway, (), (), majority), majority):
        return await commit_position(gateway)
    return None


async def _list_members_for_join(
    gateway: EtcdGateway, config: ReplicaConfig, address: ReplicaAddress
) -> list[ClusterMember]:
    members = await list_members(gateway)
    if address.peer_url not in config.configuration.current.remaining_peer_urls:
        raise EtcdRejectedError(f"the replica at {address.peer_url} is leaving")
    return members


async def compute_state_digest(gateway: EtcdGateway, revision: int) -> str:
    """Return a digest of all keys at `revision`, or `MISSING_REVISION`.

    This finds what the values' checksums cannot: a lost key or a damaged revision. etcd's own hash
    depends on the progress of compaction, so equal states can have unequal hashes.
    """
    try:
        items = (await gateway.read_range("", prefix=True, revision=revision)).items
    except EtcdRejectedError as error:
        if "required revision" not in str(error):
            raise
        return MISSING_REVISION
    return hashlib.sha256(msgspec.msgpack.encode(items)).hexdigest()

"""Membership changes and state digests, executed on the local member."""

import hashlib
from collections.abc import Sequence

import msgspec

from fedspectra.coordinator.etcd.gateway import EtcdGateway, EtcdRejectedError
from fedspectra.protocol.base import Message
from fedspectra.protocol.kit import ReplicaAddress

MISSING_REVISION = "missing"
"""The digest of a revision that the member has compacted or has not reached."""


class ClusterMember(Message, frozen=True):
    """One entry of etcd's member list."""

    member_id: int
    peer_url: str
    is_learner: bool


def find_other_learner(members: Sequence[ClusterMember], peer_url: str) -> ClusterMember | None:
    """Return a learner that must be promoted before the member at `peer_url` may be replaced.

    Removing a second voter of five would shrink the quorum below a majority of the replicas.
    """
    return next((m for m in members if m.is_learner and m.peer_url != peer_url), None)


async def list_members(gateway: EtcdGateway) -> list[ClusterMember]:
    """Return the member list as of a new write barrier."""
    await gateway.write_barrier()
    reply = await gateway.call("cluster/member/list", {})
    return [
        ClusterMember(int(member["ID"]), member["peerURLs"][0], member.get("isLearner", False))
        for member in reply["members"]
    ]


async def add_learner(gateway: EtcdGateway, address: ReplicaAddress) -> list[ClusterMember]:
    """Replace the member at `address`, if any, by a learner with a new id; return the members."""
    members = await list_members(gateway)
    if learner := find_other_learner(members, address.peer_url):
        raise EtcdRejectedError(f"the replica at {learner.peer_url} must finish joining first")
    for member in members:
        if member.peer_url == address.peer_url:
            await gateway.call("cluster/member/remove", {"ID": member.member_id})
            # The leader silently drops a membership change until it has applied the previous one.
            await gateway.write_barrier()
    await gateway.call("cluster/member/add", {"peerURLs": [address.peer_url], "isLearner": True})
    return await list_members(gateway)


async def promote_learner(gateway: EtcdGateway, address: ReplicaAddress) -> None:
    """Make the member at `address` a voter. etcd rejects this until the learner is in sync."""
    for member in await list_members(gateway):
        if member.peer_url == address.peer_url and member.is_learner:
            await gateway.call("cluster/member/promote", {"ID": member.member_id})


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

"""Whether a stopped member may start, and how: on its data, as a learner, or in a new cluster."""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdUnavailableError
from fedspectra.coordinator.etcd.membership import ClusterMember
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.process import create_cluster_flags
from fedspectra.coordinator.etcd.start_rule import (
    NO_LOG,
    MemberStatus,
    can_bootstrap,
    can_start,
    find_peer_with_leader,
    select_epoch,
)
from fedspectra.coordinator.etcd.storage import MemberState, MemberStorage

logger = logging.getLogger(__name__)

SILENT_REPLICA_TIMEOUT = 10.0
"""How long a new process waits for a silent replica before it helps to form a quorum. That replica
may hold a restore, which the quorum would cancel. No committed write depends on this value."""


class MemberAdmission:
    """Keeps etcd stopped until its vote cannot erase a committed write."""

    def __init__(self, config: ReplicaConfig, storage: MemberStorage, peers: PeerClient) -> None:
        self._config = config
        self._storage = storage
        self._peers = peers
        self._silence_deadline = time.monotonic() + SILENT_REPLICA_TIMEOUT

    async def request_start(self, own_status: MemberStatus) -> list[str]:
        """Prepare the data and return etcd's flags, or raise EtcdError with a reason to wait."""
        config = self._config
        names = [replica.name for replica in config.replicas]
        log = await asyncio.to_thread(self._storage.read_log)
        statuses = {**await self._peers.fetch_statuses(), config.name: own_status}
        epoch = select_epoch(statuses, len(names))
        has_current_log = log is not None and own_status.epoch == epoch
        if (peer := find_peer_with_leader(statuses, epoch)) is not None:
            is_usable = has_current_log and own_status.position != NO_LOG
            member_id = log.member_id if log and is_usable else None
            joining_state = MemberState(
                epoch=epoch, is_joining=True, replaced_term=statuses[peer].replaced_term
            )
            return await self._start_through_peer(peer, member_id, joining_state)
        if log is None and can_bootstrap(statuses, names):
            logger.info("creating the etcd cluster")
            self._storage.discard_data()
            self._storage.write_state(MemberState())
            return create_cluster_flags({r.name: r.peer_url for r in config.replicas}, "new")
        is_restore_pending = any(status.epoch > epoch for status in statuses.values())
        # A replica of another epoch is not a member of this cluster, so it counts as empty.
        statuses = {
            name: status if status.epoch == epoch else MemberStatus()
            for name, status in statuses.items()
        }
        if has_current_log and (
            self._is_only_member(statuses) or self._can_resume(statuses, names)
        ):
            return []
        reason = "waiting for the replicas with the latest data to form a quorum"
        if silent_names := ", ".join(name for name in names if name not in statuses):
            reason = f"no quorum, and no answer from {silent_names}"
        raise EtcdUnavailableError(
            f"a restore is pending; {reason}" if is_restore_pending else reason
        )

    def _can_resume(self, statuses: Mapping[str, MemberStatus], names: Sequence[str]) -> bool:
        is_wait_over = (
            len(statuses) == len(names)
            or any(status.is_voting for status in statuses.values())
            or time.monotonic() >= self._silence_deadline
        )
        return is_wait_over and can_start(self._config.name, statuses, names)

    def _is_only_member(self, statuses: Mapping[str, MemberStatus]) -> bool:
        others = (status for name, status in statuses.items() if name != self._config.name)
        return self._storage.read_state().is_founder and all(s.position == NO_LOG for s in others)

    async def _start_through_peer(
        self, peer: str, member_id: int | None, joining_state: MemberState
    ) -> list[str]:
        # Listing commits a write without our vote, so the others hold all that we acknowledged.
        members = await self._peers.call_peer(peer, "members", list[ClusterMember])
        voter_ids = [member.member_id for member in members if not member.is_learner]
        if member_id in voter_ids:
            return []
        if member_id is not None and len(voter_ids) < self._config.majority:
            raise EtcdUnavailableError(
                f"{peer} has lost the members that joined it after a restore. "
                "Stop it and delete its data directory."
            )
        if self._storage.read_state().epoch > joining_state.epoch:
            logger.warning(
                "the restore is cancelled, because a majority of the replicas may have later data. "
                "To force it, move etcd/ out of their data directories and restore again."
            )
        logger.warning("etcd data is absent, outdated or damaged; rejoining through %s", peer)
        await asyncio.to_thread(self._storage.discard_data)
        self._storage.write_state(joining_state)
        members = await self._peers.call_peer(peer, "add-learner", list[ClusterMember])
        names = {replica.peer_url: replica.name for replica in self._config.replicas}
        return create_cluster_flags({names[m.peer_url]: m.peer_url for m in members}, "existing")

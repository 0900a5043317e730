"""What a running member does about a restore on another replica."""

import asyncio
from collections.abc import Awaitable, Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdUnavailableError
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.start_rule import (
    MemberStatus,
    can_exclude_restore,
    find_peer_with_leader,
    select_epoch,
)
from fedspectra.coordinator.etcd.storage import InvalidDataError, MemberStorage

_POLL_INTERVAL = 0.25


class EpochMonitor:
    """Compares the member's epoch with those of the other replicas."""

    def __init__(
        self,
        config: ReplicaConfig,
        storage: MemberStorage,
        peers: PeerClient,
        read_status: Callable[[], Awaitable[MemberStatus]],
    ) -> None:
        self._name = config.name
        self._replica_count = len(config.replicas)
        self._storage = storage
        self._peers = peers
        self._read_status = read_status

    async def find_peer_with_leader(self) -> str | None:
        """Return another replica with a leader, or raise if another epoch is in effect."""
        statuses = await self._fetch_statuses()
        epoch = select_epoch(statuses, self._replica_count)
        own_epoch = statuses.pop(self._name).epoch
        if epoch > own_epoch:
            raise InvalidDataError("a restore has replaced this replica's etcd data")
        peer = find_peer_with_leader(statuses, epoch)
        if peer is not None and epoch < own_epoch:
            raise EtcdUnavailableError(f"{peer} has resumed without the restore")
        return peer

    async def exclude_restore(self, has_leader: Callable[[], bool]) -> None:
        """Clear `may_postdate_restore` once all replicas answer, so that a later restore works."""
        while (state := self._storage.read_state()).may_postdate_restore:
            # Without a leader, each status request makes a replica read its log.
            if has_leader() and can_exclude_restore(
                await self._fetch_statuses(), state.epoch, self._replica_count
            ):
                self._storage.update_state(may_postdate_restore=False)
            await asyncio.sleep(_POLL_INTERVAL)

    async def _fetch_statuses(self) -> dict[str, MemberStatus]:
        return {**await self._peers.fetch_statuses(), self._name: await self._read_status()}

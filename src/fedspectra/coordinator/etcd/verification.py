"""Checks of a running member against the other replicas."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.compaction import RETAINED_REVISIONS
from fedspectra.coordinator.etcd.gateway import (
    EtcdChecksumError,
    EtcdError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.membership import (
    MISSING_REVISION,
    compute_state_digest,
    list_members,
)
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.start_rule import MemberStatus, find_peer_with_leader, select_epoch
from fedspectra.coordinator.etcd.storage import MemberStorage
from fedspectra.protocol.errors import StorageError

logger = logging.getLogger(__name__)

CHECK_INTERVAL = 30.0
CATCH_UP_TIMEOUT = 20.0
_RETRY_DELAY = 0.05


class InvalidDataError(StorageError):
    """The member's data is damaged, differs from the majority's, or predates a restore."""


class MemberVerifier:
    """Completes a join, and compares the member's state with a majority's."""

    def __init__(
        self,
        config: ReplicaConfig,
        gateway: EtcdGateway,
        storage: MemberStorage,
        peers: PeerClient,
        read_status: Callable[[], Awaitable[MemberStatus]],
    ) -> None:
        self._config = config
        self._gateway = gateway
        self._storage = storage
        self._peers = peers
        self._read_status = read_status

    async def wait_until_verified(self) -> None:
        """Return once the member votes, has applied a write barrier and has a majority's state."""
        deadline = time.monotonic() + CATCH_UP_TIMEOUT
        while True:
            try:
                if self._storage.read_state().is_joining:
                    await self._finish_join()
                if await self._is_state_confirmed():
                    break
            except EtcdError as error:
                logger.debug("etcd member is not verified: %s", error)
            if time.monotonic() > deadline:
                if await self._find_peer_with_leader() and not await self._has_leader():
                    raise EtcdUnavailableError("etcd does not follow the other replicas' leader")
                deadline = time.monotonic() + CATCH_UP_TIMEOUT
            await asyncio.sleep(_RETRY_DELAY)
        self._storage.sync_data_directories()
        self._storage.update_state(is_founder=False, replaced_term=None)

    async def monitor_state(self) -> None:
        """Repeat the checks until one raises InvalidDataError."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL)
            await self._find_peer_with_leader()
            try:
                await self._is_state_confirmed()
            except EtcdError as error:
                logger.debug("skipping a comparison of the etcd state: %s", error)

    async def _find_peer_with_leader(self) -> str | None:
        """Return another replica with a leader, or raise if another epoch is in effect."""
        config, statuses = self._config, await self._peers.fetch_statuses()
        own_status = await self._read_status()
        epoch = select_epoch({**statuses, config.name: own_status}, len(config.replicas))
        if epoch > own_status.epoch:
            raise InvalidDataError("a restore has replaced this replica's etcd data")
        peer = find_peer_with_leader(statuses, epoch)
        if peer is not None and epoch < own_status.epoch:
            raise EtcdUnavailableError(f"{peer} has resumed without the restore")
        return peer

    async def _has_leader(self) -> bool:
        try:
            await self._gateway.call("maintenance/status", {})
        except EtcdError:
            return False
        return True

    async def _finish_join(self) -> None:
        if (await self._gateway.call("maintenance/status", {})).get("isLearner"):
            if (peer := await self._find_peer_with_leader()) is not None:
                await self._peers.call_peer(peer, "promote", type(None))
            raise EtcdUnavailableError("the member is a learner")
        self._storage.update_state(is_joining=False)

    async def _is_state_confirmed(self) -> bool:
        members = await list_members(self._gateway)
        if sum(not member.is_learner for member in members) < self._config.majority:
            return False
        revision = await self._gateway.write_barrier()
        try:
            digest = await compute_state_digest(self._gateway, revision)
        except EtcdChecksumError as error:
            raise InvalidDataError(str(error)) from error

        def is_confirmed(digests: dict[str, str]) -> bool:
            match_count = 1 + list(digests.values()).count(digest)
            return digest != MISSING_REVISION and match_count >= self._config.majority

        def is_outvoted(digests: dict[str, str]) -> bool:
            counts = Counter(other for other in digests.values() if other != digest)
            return max(counts.values(), default=0) >= self._config.majority

        digests = await self._peers.call_peers(
            "digest", str, lambda digests: is_confirmed(digests) or is_outvoted(digests), revision
        )
        if is_confirmed(digests):
            return True
        # If the revision is no longer retained, a compaction explains the difference.
        if (
            is_outvoted(digests)
            and await self._gateway.write_barrier() - revision <= RETAINED_REVISIONS
        ):
            raise InvalidDataError(f"etcd revision {revision} differs from the other replicas'")
        return False

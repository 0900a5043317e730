"""Checks of a running member against the other replicas."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.compaction import RETAINED_REVISIONS
from fedspectra.coordinator.etcd.decisions import find_epoch_conflict, find_peer_with_leader
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import (
    EtcdChecksumError,
    EtcdError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.membership import (
    MISSING_REVISION,
    check_cluster_origin,
    compute_state_digest,
    list_members,
)
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.restore_rule import select_epoch
from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.coordinator.etcd.storage import MemberStorage

logger = logging.getLogger(__name__)

CHECK_INTERVAL = 30.0
CATCH_UP_TIMEOUT = 20.0
_RETRY_DELAY = 0.05


class EpochConflictError(EtcdUnavailableError):
    """The member belongs to an etcd cluster that is no longer in effect."""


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
                await self._finish_join()
                if await self._is_state_confirmed() and await self._confirm_epoch():
                    return
            except EpochConflictError:
                raise
            except EtcdError as error:
                logger.debug("etcd member is not verified: %s", error)
            if time.monotonic() > deadline:
                # A founder's leader may be itself, in a cluster that the others have outgrown.
                is_following = (
                    await self._has_leader() and not self._storage.read_state().is_founder
                )
                if await self._find_peer_with_leader() and not is_following:
                    raise EtcdUnavailableError("etcd does not follow the other replicas' leader")
                deadline = time.monotonic() + CATCH_UP_TIMEOUT
            await asyncio.sleep(_RETRY_DELAY)

    async def monitor_state(self) -> None:
        """Repeat the checks until one fails."""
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
        all_statuses = {**statuses, config.name: await self._read_status()}
        if conflict := find_epoch_conflict(config.name, all_statuses, len(config.replicas)):
            raise EpochConflictError(conflict)
        return find_peer_with_leader(statuses, select_epoch(all_statuses, len(config.replicas)))

    async def _has_leader(self) -> bool:
        try:
            await self._gateway.call("maintenance/status", {})
        except EtcdError:
            return False
        return True

    async def _finish_join(self) -> None:
        status = await self._gateway.call("maintenance/status", {})
        # Before the promotion, because a voter's log must never be reported as absent.
        self._storage.sync_data_directories()
        self._storage.update_state(is_joining=False)
        if status.get("isLearner"):
            if (peer := await self._find_peer_with_leader()) is not None:
                await self._peers.call_peer(peer, "promote", type(None))
            raise EtcdUnavailableError("the member is a learner")

    async def _confirm_epoch(self) -> bool:
        """Record that the member's epoch is in effect, and return whether a majority has done so.

        No version may commit before that, because a tentative member reports none.
        """
        self._storage.update_state(is_founder=False, replaced_term=None)
        epoch = self._storage.read_state().epoch

        def is_confirmed(statuses: dict[str, MemberStatus]) -> bool:
            peer_count = sum(s.epoch == epoch and not s.replaced_term for s in statuses.values())
            return 1 + peer_count >= self._config.majority

        return is_confirmed(await self._peers.call_peers("status", MemberStatus, is_confirmed))

    async def _is_state_confirmed(self) -> bool:
        members = await list_members(self._gateway)
        if sum(not member.is_learner for member in members) < self._config.majority:
            return False
        revision = await self._gateway.write_barrier()
        try:
            digest = await compute_state_digest(self._gateway, revision)
        except EtcdChecksumError as error:
            raise InvalidDataError(str(error)) from error
        await check_cluster_origin(self._gateway, self._config, self._storage.read_state().epoch)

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

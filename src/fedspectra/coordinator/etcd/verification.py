"""Checks of a running member against the other replicas."""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.compaction import (
    COMPACTION_STEP,
    RETAINED_REVISIONS,
    compute_compaction_revision,
)
from fedspectra.coordinator.etcd.decisions import is_fenced, list_peers_with_leader
from fedspectra.coordinator.etcd.failures import InvalidDataError, StalledMemberError
from fedspectra.coordinator.etcd.gateway import (
    EtcdChecksumError,
    EtcdError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.member_rule import (
    ClusterMember,
    get_lasting_majority,
    has_full_quorum,
)
from fedspectra.coordinator.etcd.membership import (
    MISSING_REVISION,
    check_cluster_origin,
    commit_full_quorum_position,
    compute_state_digest,
    ensure_history_id,
    list_applied_members,
    list_members,
)
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.revision_check import (
    ReplayTimeoutError,
    check_confirmed_digest,
    check_history,
)
from fedspectra.coordinator.etcd.start_rule import is_adding_fourth_replica
from fedspectra.coordinator.etcd.status import ConfirmedDigest, MemberStatus
from fedspectra.coordinator.etcd.storage import MemberStorage

logger = logging.getLogger(__name__)

CHECK_INTERVAL = 30.0
CHECK_REVISION_COUNT = RETAINED_REVISIONS // 4
"""This many new revisions also start a check, so that the confirmed digest is not compacted."""
CATCH_UP_TIMEOUT = 20.0
_PEER_QUERY_TIMEOUT = 20.0
"""Before a new member serves, etcd asks each peer in turn for the member list and for its version,
and waits this long in all for one that hangs."""
_APPLY_DELAY = 1.0
_RETRY_DELAY = 0.05


class EpochConflictError(EtcdUnavailableError):
    """The member belongs to an etcd cluster that is no longer in effect."""


class ForeignMemberError(EtcdUnavailableError):
    """The member has the id of another replica's member, or the data of another history."""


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
        self.is_check_requested = False
        """Makes `monitor_state` start its next check now."""

    async def wait_until_verified(self, *, is_resumed: bool = False) -> None:
        """Return once the member votes, has applied a write barrier and has a majority's state.

        With `is_resumed`, the member was verified before a change of the keys restarted it. An
        addition causes that, so the added replica, which may never join, does not count.
        """
        timeout = CATCH_UP_TIMEOUT
        if self._storage.read_state().is_joining:
            timeout += _PEER_QUERY_TIMEOUT * len(self._config.peers)
        deadline = time.monotonic() + timeout
        while True:
            try:
                member_id = await self._finish_join()
                self._check_identity(member_id, await list_applied_members(self._gateway))
                current = self._config.configuration.current
                majority = get_lasting_majority(current) if is_resumed else self._config.majority
                if await self._is_state_confirmed(majority):
                    await self._record_history_id()
                    return
            except (EpochConflictError, ForeignMemberError):
                raise
            except EtcdError as error:
                logger.debug("etcd member is not verified: %s", error)
            if time.monotonic() > deadline:
                has_leader = await self._has_leader()
                if self._storage.read_state().is_seed and not has_leader:
                    raise EtcdUnavailableError("the restored cluster has no leader")
                if await self._find_peer_with_leader() and not has_leader:
                    raise EtcdUnavailableError("etcd does not follow the other replicas' leader")
                await self._check_writes_are_applied()
                deadline = time.monotonic() + CATCH_UP_TIMEOUT
            await asyncio.sleep(_RETRY_DELAY)

    async def monitor_state(self, get_revision: Callable[[], int]) -> None:
        """Repeat the checks until one fails. `get_revision` returns the member's revision, or 0."""
        checked_revision = 0
        while True:
            # Counted from the end of a slow check, the next could follow its digest's compaction.
            checked_revision = await self._wait_for_next_check(get_revision, checked_revision)
            await self._find_peer_with_leader()
            try:
                await self._is_state_confirmed(self._config.majority)
            except EtcdError as error:
                logger.debug("skipping a comparison of the etcd state: %s", error)
                await self._check_writes_are_applied()

    async def confirm_revision(self, revision: int) -> None:
        """Raise EtcdUnavailableError unless a majority has this member's keys at `revision`."""
        majority = get_lasting_majority(self._config.configuration.current)
        digest = await compute_state_digest(self._gateway, revision)

        def is_confirmed(digests: dict[str, str]) -> bool:
            return 1 + list(digests.values()).count(digest) >= majority

        if digest == MISSING_REVISION or not is_confirmed(
            await self._peers.call_peers("digest", str, is_confirmed, revision)
        ):
            raise EtcdUnavailableError(
                f"fewer than {majority} replicas have confirmed etcd revision {revision}"
            )

    async def record_fourth_voter(self) -> None:
        """Record when raft's quorum has become 3 while a fourth replica joins, until cancelled."""
        recorded_sequence = self._storage.read_state().fourth_voter_sequence
        while True:
            await asyncio.sleep(2 * _RETRY_DELAY)
            current, majority = self._config.configuration.current, self._config.majority
            if is_adding_fourth_replica(current) and recorded_sequence < current.sequence:
                with contextlib.suppress(EtcdError):
                    is_applied = has_full_quorum(
                        await list_applied_members(self._gateway), majority
                    )
                    if is_applied and await commit_full_quorum_position(self._gateway, majority):
                        self._storage.update_state(fourth_voter_sequence=current.sequence)
                        recorded_sequence = current.sequence

    async def _check_writes_are_applied(self) -> None:
        """Raise StalledMemberError if the member applies new entries, one of which is a write, and
        its revision stays the same."""
        try:
            before = await self._gateway.call("maintenance/status", {})
            if (peer := await self._find_peer_with_leader()) is None:
                return
            await self._peers.call_peer(peer, "members", list[ClusterMember])
            await asyncio.sleep(_APPLY_DELAY)
            after = await self._gateway.call("maintenance/status", {})
        except EpochConflictError:
            raise
        except EtcdError:
            return
        applied_index, revision = int(after["raftAppliedIndex"]), after["header"]["revision"]
        has_advanced = int(before["raftIndex"]) < applied_index == int(after["raftIndex"])
        if has_advanced and revision == before["header"]["revision"]:
            raise StalledMemberError(
                f"etcd has reached raft index {applied_index}, but stays at revision {revision}"
            )

    async def _find_peer_with_leader(self) -> str | None:
        """Return another replica with a leader, or raise if another epoch is in effect.

        The choice is random, because a replica whose disk hangs still reports its last leader.
        """
        config, statuses = self._config, await self._peers.fetch_statuses()
        all_statuses = {**statuses, config.name: await self._read_status()}
        if is_fenced(config.name, all_statuses):
            raise EpochConflictError("a restore has replaced this replica's etcd cluster")
        names = list_peers_with_leader(statuses, all_statuses[config.name].epoch)
        return random.choice(names) if names else None

    async def _has_leader(self) -> bool:
        try:
            status = await self._gateway.call("maintenance/status", {})
        except EtcdError:
            return False
        # A learner never campaigns, so it keeps a leader that has forgotten it.
        return not status.get("isLearner")

    def _check_identity(self, member_id: int, members: Sequence[ClusterMember]) -> None:
        """Raise ForeignMemberError if the data, which names no replica, is that of a peer."""
        urls = {member.peer_url for member in members if member.member_id == member_id}
        if owner := next((p.name for p in self._config.peers if p.peer_url in urls), None):
            self._storage.update_state(replica_name=owner)
            raise ForeignMemberError(f"etcd runs on the data of {owner}")

    async def _record_history_id(self) -> None:
        """Raise ForeignMemberError if the state already has another id than the cluster."""
        history_id = await ensure_history_id(self._gateway)
        if (recorded_id := self._storage.read_state().history_id) not in (None, history_id):
            raise ForeignMemberError(
                f"etcd holds the history {history_id} instead of {recorded_id}, so the consortium "
                "needs `fedspectra restore`"
            )
        self._storage.update_state(history_id=history_id, is_seed=False, initial_cluster=None)

    async def _finish_join(self) -> int:
        """Return the member's id once it is a voter."""
        status = await self._gateway.call("maintenance/status", {})
        # Before the promotion, because a voter's log must never be reported as absent.
        self._storage.sync_data_directories()
        self._storage.update_state(is_joining=False)
        if status.get("isLearner"):
            if (peer := await self._find_peer_with_leader()) is not None:
                await self._peers.call_peer(peer, "promote", type(None))
            raise EtcdUnavailableError("the member is a learner")
        return int(status["header"]["member_id"])

    async def _is_state_confirmed(self, majority: int) -> bool:
        members = await list_members(self._gateway)
        if sum(not member.is_learner for member in members) < majority:
            return False
        revision = await self._gateway.write_barrier()
        try:
            digest = await compute_state_digest(self._gateway, revision)
            if self._config.peers and digest != MISSING_REVISION:
                await self._check_revision_numbers(revision)
        except EtcdChecksumError as error:
            raise InvalidDataError(str(error)) from error
        await check_cluster_origin(self._gateway, self._config, self._storage.read_state().epoch)

        def is_confirmed(digests: dict[str, str]) -> bool:
            match_count = 1 + list(digests.values()).count(digest)
            return digest != MISSING_REVISION and match_count >= majority

        def is_outvoted(digests: dict[str, str]) -> bool:
            counts = Counter(other for other in digests.values() if other != digest)
            return max(counts.values(), default=0) >= self._config.majority

        digests = await self._peers.call_peers(
            "digest", str, lambda digests: is_confirmed(digests) or is_outvoted(digests), revision
        )
        if is_confirmed(digests):
            with contextlib.suppress(OSError):  # An earlier record stays valid.
                await asyncio.to_thread(self._storage.write_confirmed_digest, revision, digest)
            return True
        # If the revision is no longer retained, a compaction explains the difference.
        if (
            is_outvoted(digests)
            and await self._gateway.write_barrier() - revision <= RETAINED_REVISIONS
        ):
            raise InvalidDataError(f"etcd revision {revision} differs from the other replicas'")
        return False

    async def _check_revision_numbers(self, revision: int) -> None:
        """Raise EtcdChecksumError unless the keys at `revision` result from a confirmed digest.

        Equal digests cannot show that, because a snapshot copies its sender's damage.
        """
        confirmed = await asyncio.to_thread(self._storage.read_confirmed_digest)
        if not (confirmed and await check_confirmed_digest(self._gateway, confirmed)):
            confirmed = await self._fetch_confirmed_digest(compute_compaction_revision(revision))
            if not (confirmed and await check_confirmed_digest(self._gateway, confirmed)):
                await self._check_retained_history(revision)
                return
        await check_history(self._gateway, confirmed.revision, revision)

    async def _check_retained_history(self, revision: int) -> None:
        """Raise EtcdChecksumError if the retained writes up to `revision` contradict each other.

        This replay is the longest, so its timeout must not keep a slow member from a first digest.
        """
        base_revision = max(compute_compaction_revision(revision + COMPACTION_STEP), 1)
        try:
            await check_history(self._gateway, base_revision, revision)
        except ReplayTimeoutError as error:
            logger.warning("the etcd history is not checked: %s", error)

    async def _fetch_confirmed_digest(self, min_revision: int) -> ConfirmedDigest | None:
        """Return a digest of `min_revision` or later from a peer in this member's etcd cluster."""
        header = (await self._gateway.call("maintenance/status", {}))["header"]

        def find_digest(statuses: dict[str, MemberStatus]) -> ConfirmedDigest | None:
            members = [s for s in statuses.values() if s.cluster_id == int(header["cluster_id"])]
            latest = max(filter(None, (each.confirmed_digest for each in members)), default=None)
            return latest if latest and latest.revision >= min_revision else None

        return find_digest(
            await self._peers.call_peers("status", MemberStatus, lambda s: bool(find_digest(s)))
        )

    async def _wait_for_next_check(self, get_revision: Callable[[], int], checked: int) -> int:
        """Return the revision at which a check is due. The last began at `checked`, or 0."""
        deadline, self.is_check_requested = time.monotonic() + CHECK_INTERVAL, False
        while time.monotonic() < deadline and not self.is_check_requested:
            await asyncio.sleep(2 * _RETRY_DELAY)
            checked = checked or get_revision()
            if get_revision() - checked >= CHECK_REVISION_COUNT:
                break
        return get_revision()

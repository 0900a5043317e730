"""The supervisor of a replica's etcd member.

Each start passes three steps. Admission: etcd stays stopped until its vote cannot erase a
committed write. Verification: the gateway stays disabled until the member has applied a write
barrier and a majority has the same state. Monitoring: a failure leads back to admission.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Coroutine

import aiohttp

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.admission import NO_LOG, MemberStatus, can_bootstrap, can_start
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway, EtcdUnavailableError
from fedspectra.coordinator.etcd.membership import (
    ClusterMember,
    compute_state_digest,
    list_members,
)
from fedspectra.coordinator.etcd.peers import PeerClient, create_peer_routes
from fedspectra.coordinator.etcd.process import create_cluster_flags, create_session, run_etcd
from fedspectra.coordinator.etcd.storage import MemberState, open_member_storage
from fedspectra.pki.tls import create_client_context

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.1
STATE_CHECK_INTERVAL = 30.0
CATCH_UP_TIMEOUT = 20.0
MAX_START_FAILURES = 2
"""Consecutive failed starts after which the data counts as unusable."""
MAX_STATUS_FAILURES = 5


class MemberFailedError(Exception):
    """The running member must be stopped and admitted again."""


class EtcdMember:
    """Runs one etcd member. Serve `routes` from the start: the other replicas wait for them."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.gateway = EtcdGateway()
        self.is_leader = False
        self.has_leader = False
        self.waiting_reason: str | None = "starting"
        """Why the member is not ready; None when it is."""
        self._config = config
        self._unverified_gateway = EtcdGateway()
        self._ready = asyncio.Event()
        self._storage_opened = asyncio.Event()
        self._is_running = False
        self._start_failure_count = 0
        self.routes = create_peer_routes(config, self._unverified_gateway, self._read_status)

    @property
    def is_ready(self) -> bool:
        """Whether `gateway` is enabled. Requests still fail while there is no quorum."""
        return self._ready.is_set()

    async def wait_until_ready(self) -> None:
        """Return once the member has caught up and its state is verified."""
        await self._ready.wait()

    async def run(self) -> None:
        """Keep the member running until cancelled."""
        context = create_client_context(self._config.kit_directory)
        async with (
            open_member_storage(self._config.data_directory) as self._storage,
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as peer_session,
        ):
            self._peers = PeerClient(self._config, peer_session)
            self._storage_opened.set()
            while True:
                try:
                    await self._run_process(await self._request_admission())
                except (EtcdError, OSError) as error:
                    self._set_waiting_reason(str(error))
                await asyncio.sleep(POLL_INTERVAL)

    def _set_waiting_reason(self, reason: str) -> None:
        if reason != self.waiting_reason:
            logger.info("etcd member is not ready: %s", reason)
        self.waiting_reason = reason

    def _read_state(self) -> MemberState:
        return self._storage.read_state() or MemberState()

    async def _read_status(self) -> MemberStatus:
        await self._storage_opened.wait()
        state = self._read_state()
        has_leader = self.has_leader and not state.is_joining
        log = None
        if not has_leader and self._start_failure_count < MAX_START_FAILURES:
            log = await asyncio.to_thread(self._storage.read_log)
        return MemberStatus(
            epoch=state.epoch,
            is_voting=self._is_running and not state.is_joining,
            has_leader=has_leader,
            position=log.position if log else NO_LOG,
        )

    async def _fetch_peer_statuses(self) -> dict[str, MemberStatus]:
        return await self._peers.call_all("status", MemberStatus, lambda _: False)

    async def _request_admission(self) -> list[str]:
        """Return the flags to start etcd with, or raise an EtcdError that says why it must wait."""
        config = self._config
        names = [replica.name for replica in config.replicas]
        own_status = await self._read_status()
        log = await asyncio.to_thread(self._storage.read_log)
        statuses = {**await self._fetch_peer_statuses(), config.name: own_status}
        epoch = max(status.epoch for status in statuses.values())
        sponsor = _find_sponsor(statuses)
        if sponsor is not None:
            # This write commits without our vote, so the others hold all that we acknowledged.
            members = await self._peers.call(sponsor, "members", list[ClusterMember])
            voter_ids = [member.member_id for member in members if not member.is_learner]
            is_usable = own_status.epoch == epoch and own_status.position != NO_LOG
            if is_usable and log is not None and log.member_id in voter_ids:
                return []
            return await self._prepare_join(sponsor, epoch)
        if log is None and can_bootstrap(statuses, names):
            logger.info("creating the etcd cluster")
            self._storage.discard_data()
            self._storage.write_state(MemberState())
            return create_cluster_flags({r.name: r.peer_url for r in config.replicas}, "new")
        # A replica of an earlier epoch is not a member of this cluster, so it counts as empty.
        current = {
            name: status if status.epoch == epoch else MemberStatus()
            for name, status in statuses.items()
        }
        if log is not None and own_status.epoch == epoch and can_start(config.name, current, names):
            return []
        silent_names = ", ".join(name for name in names if name not in statuses)
        raise EtcdUnavailableError(
            f"no quorum, and no answer from {silent_names}"
            if silent_names
            else "waiting for the replicas with the most recent data to form a quorum"
        )

    async def _prepare_join(self, sponsor: str, epoch: int) -> list[str]:
        logger.warning("etcd data is absent, outdated or damaged; rejoining through %s", sponsor)
        await asyncio.to_thread(self._storage.discard_data)
        self._storage.write_state(MemberState(epoch=epoch, is_joining=True))
        members = await self._peers.call(sponsor, "add-learner", list[ClusterMember])
        names = {replica.peer_url: replica.name for replica in self._config.replicas}
        peer_urls = {
            names.get(member.peer_url, f"{member.member_id:x}"): member.peer_url
            for member in members
        }
        return create_cluster_flags(peer_urls, "existing")

    async def _run_process(self, flags: list[str]) -> None:
        try:
            self._is_running = True
            async with (
                create_session(self._storage) as session,
                run_etcd(self._config, self._storage, flags),
            ):
                self._unverified_gateway.enable(session)
                await _run_until_failure(self._track_leader(), self._verify_and_monitor(session))
        except (MemberFailedError, EtcdError, OSError) as error:
            logger.warning("restarting the etcd member: %s", error)
            self.waiting_reason = str(error)
            self._start_failure_count += 1
        finally:
            self._ready.clear()
            self.gateway.disable()
            self._unverified_gateway.disable()
            self._is_running = self.is_leader = self.has_leader = False
        await asyncio.sleep(POLL_INTERVAL * min(self._start_failure_count - 1, 20))

    async def _track_leader(self) -> None:
        """Poll etcd's status; abort requests on a leader change, and end a finished join."""
        leader = None
        failure_count = 0
        while failure_count < MAX_STATUS_FAILURES:
            await asyncio.sleep(POLL_INTERVAL if self.is_ready else POLL_INTERVAL / 4)
            try:
                status = await self._unverified_gateway.call(
                    "maintenance/status", {}, require_leader=False
                )
            except EtcdError:
                # After a start, etcd serves no client until it has a quorum.
                failure_count += self.is_ready
                continue
            failure_count = 0
            if leader is not None and status.get("leader") != leader:
                logger.info("etcd lost its leader %x", int(leader))
                self.gateway.abort_requests()
                self._unverified_gateway.abort_requests()
            leader = status.get("leader")
            self.has_leader = leader is not None
            self.is_leader = leader == status["header"]["member_id"]
        raise MemberFailedError(f"etcd did not answer {failure_count} status requests")

    async def _verify_and_monitor(self, session: aiohttp.ClientSession) -> None:
        self._set_waiting_reason("catching up")
        await self._wait_until_verified()
        self._start_failure_count = 0
        self.waiting_reason = None
        self.gateway.enable(session)
        self._ready.set()
        logger.info("etcd member is ready")
        while True:
            await asyncio.sleep(STATE_CHECK_INTERVAL)
            await self._find_current_sponsor()
            with contextlib.suppress(EtcdError):
                await self._is_state_confirmed()

    async def _wait_until_verified(self) -> None:
        deadline = time.monotonic() + CATCH_UP_TIMEOUT
        while True:
            try:
                if self._read_state().is_joining:
                    await self._finish_join()
                if await self._is_state_confirmed():
                    return
            except EtcdError as error:
                logger.debug("etcd member is not verified: %s", error)
            if time.monotonic() > deadline:
                if await self._find_current_sponsor() and not self.has_leader:
                    raise MemberFailedError("etcd does not follow the leader of the other replicas")
                deadline = time.monotonic() + CATCH_UP_TIMEOUT
            await asyncio.sleep(POLL_INTERVAL / 2)

    async def _find_current_sponsor(self) -> str | None:
        """Return a replica that has a leader; fail if an operator recovery replaced our cluster."""
        statuses = await self._fetch_peer_statuses()
        for name, status in statuses.items():
            if status.epoch > self._read_state().epoch:
                raise MemberFailedError(f"replica {name} was recovered to epoch {status.epoch}")
        return _find_sponsor(statuses)

    async def _finish_join(self) -> None:
        status = await self._unverified_gateway.call("maintenance/status", {})
        if status.get("isLearner"):
            sponsor = await self._find_current_sponsor()
            if sponsor is not None:
                await self._peers.call(sponsor, "promote", type(None))
            raise EtcdUnavailableError("the member is a learner")
        self._storage.write_state(MemberState(epoch=self._read_state().epoch))

    async def _is_state_confirmed(self) -> bool:
        """Return whether a majority has our state; fail if a majority agrees on another."""
        majority = self._config.majority
        members = await list_members(self._unverified_gateway)
        if sum(not member.is_learner for member in members) < majority:
            return False
        revision = await self._unverified_gateway.write_barrier()
        digest = await compute_state_digest(self._unverified_gateway, revision)

        def is_confirmed(digests: dict[str, str]) -> bool:
            return 1 + list(digests.values()).count(digest) >= majority

        digests = await self._peers.call_all("digest", str, is_confirmed, revision)
        if is_confirmed(digests):
            return True
        if max(Counter(digests.values()).values(), default=0) >= majority:
            self._start_failure_count = MAX_START_FAILURES
            raise MemberFailedError(f"the state at revision {revision} differs from the majority's")
        return False


def _find_sponsor(statuses: dict[str, MemberStatus]) -> str | None:
    """Return the first replica of the latest epoch that has a leader."""
    epoch = max((status.epoch for status in statuses.values()), default=0)
    names = (name for name, s in statuses.items() if s.has_leader and s.epoch == epoch)
    return min(names, default=None)


async def _run_until_failure(*coroutines: Coroutine[None, None, None]) -> None:
    try:
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None

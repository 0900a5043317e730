"""The supervisor of a replica's etcd member.

Each start has three steps. Admission: etcd stays stopped until its vote cannot erase a committed
write. Verification: the gateway stays disabled until the member has caught up and a majority has
the same state. Monitoring: a failure leads back to admission.
"""

import asyncio
import contextlib
import logging

import aiohttp

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.admission import MemberAdmission
from fedspectra.coordinator.etcd.compaction import compact_history
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway, EtcdUnavailableError
from fedspectra.coordinator.etcd.peers import PeerClient, create_peer_handler
from fedspectra.coordinator.etcd.process import EtcdExitedError, create_session, run_etcd
from fedspectra.coordinator.etcd.start_rule import NO_LOG, MemberStatus
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.etcd.verification import InvalidDataError, MemberVerifier
from fedspectra.protocol.errors import unwrap_exception_group

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.1
RESTART_BACKOFF = 1.0
MAX_START_FAILURES = 2
"""Consecutive failures after which the member's data counts as unusable."""
MAX_STATUS_FAILURES = 5


class EtcdMember:
    """Runs one etcd member. Serve `handle_peer_request` from the start: the peers wait for it."""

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
        self._served_epoch: int | None = None
        self._failure_count = 0
        self._revision = 0
        self.handle_peer_request = create_peer_handler(
            config, self._unverified_gateway, self._read_status
        )

    @property
    def is_ready(self) -> bool:
        """Whether `gateway` is enabled. Requests still fail while there is no quorum."""
        return self._ready.is_set()

    async def wait_until_ready(self) -> None:
        """Return once the member has caught up and its state is verified."""
        await self._ready.wait()

    async def run(self) -> None:
        """Keep the member running until cancelled.

        Raise InvalidDataError if data that `gateway` has served proves invalid, because the
        caller's memory may hold it. The next start then rejoins.
        """
        config = self._config
        async with (
            open_member_storage(config.data_directory) as self._storage,
            contextlib.aclosing(PeerClient(config)) as peers,
        ):
            self._storage_opened.set()
            admission = MemberAdmission(config, self._storage, peers)
            verifier = MemberVerifier(
                config, self._unverified_gateway, self._storage, peers, self._read_status
            )
            while True:
                flags = await self._wait_for_admission(admission)
                try:
                    with unwrap_exception_group():
                        await self._run_process(flags, verifier)
                except (InvalidDataError, EtcdError, OSError) as error:
                    await self._handle_failure(error)

    async def _wait_for_admission(self, admission: MemberAdmission) -> list[str]:
        """Return the flags to start etcd with."""
        delay = POLL_INTERVAL / 2
        while True:
            try:
                return await admission.request_start(await self._read_status())
            except (EtcdError, OSError) as error:
                self._set_waiting_reason(str(error))
            await asyncio.sleep(delay)
            # Each attempt makes every waiting replica read its log, so a long halt polls slowly.
            delay = min(1.05 * delay, RESTART_BACKOFF)

    def _set_waiting_reason(self, reason: str) -> None:
        if reason != self.waiting_reason:
            logger.info("etcd member is not ready: %s", reason)
        self.waiting_reason = reason

    async def _read_status(self) -> MemberStatus:
        await self._storage_opened.wait()
        state = self._storage.read_state()
        has_leader = self.has_leader and not state.is_joining
        log = None
        if not has_leader and self._failure_count < MAX_START_FAILURES:
            log = await asyncio.to_thread(self._storage.read_log)
        return MemberStatus(
            epoch=state.epoch,
            replaced_term=state.replaced_term,
            is_voting=self._is_running and not state.is_joining,
            has_leader=has_leader,
            position=log.position if log else NO_LOG,
        )

    async def _run_process(self, flags: list[str], verifier: MemberVerifier) -> None:
        """Run etcd until it fails."""
        self._set_waiting_reason("catching up")
        self._is_running = True
        try:
            async with (
                create_session(self._storage) as session,
                run_etcd(self._config, self._storage, flags),
                asyncio.TaskGroup() as tasks,
            ):
                self._unverified_gateway.enable(session)
                tasks.create_task(self._track_leader())
                await verifier.wait_until_verified()
                self._enable_gateway(session)
                tasks.create_task(compact_history(self.gateway, lambda: self._revision))
                await verifier.monitor_state()
        finally:
            self._ready.clear()
            self.gateway.disable()
            self._unverified_gateway.disable()
            self._is_running = self.is_leader = self.has_leader = False
            self._revision = 0

    def _enable_gateway(self, session: aiohttp.ClientSession) -> None:
        epoch = self._storage.read_state().epoch
        if self._served_epoch not in (None, epoch):
            raise InvalidDataError("a restore has replaced this replica's etcd data")
        self._served_epoch = epoch
        self._failure_count = 0
        self.waiting_reason = None
        self.gateway.enable(session)
        self._ready.set()
        logger.info("etcd member is ready")

    async def _handle_failure(self, error: Exception) -> None:
        self.waiting_reason = str(error)
        if isinstance(error, InvalidDataError) and self._served_epoch is not None:
            raise InvalidDataError(f"{error}. Start the replica again; it then rejoins.") from error
        logger.warning("restarting the etcd member: %s", error)
        lacks_resource = isinstance(error, OSError) or (
            isinstance(error, EtcdExitedError) and error.lacks_resource
        )
        if lacks_resource or self._failure_count >= MAX_START_FAILURES:
            await asyncio.sleep(RESTART_BACKOFF)
        elif isinstance(error, InvalidDataError):
            self._failure_count = MAX_START_FAILURES
        else:
            self._failure_count += 1

    async def _track_leader(self) -> None:
        """Poll etcd's status, and abort the requests in flight when their leader is lost."""
        leader = None
        failure_count = 0
        while failure_count < MAX_STATUS_FAILURES:
            await asyncio.sleep(POLL_INTERVAL)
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
            # An unverified member may have a damaged revision.
            self._revision = int(status["header"]["revision"]) if self.is_ready else 0
        raise EtcdUnavailableError(f"etcd did not answer {failure_count} status requests")

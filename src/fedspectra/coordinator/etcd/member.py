"""The supervisor of a replica's etcd member.

Each start has three steps. Admission: etcd stays stopped until its vote cannot erase a committed
write. Verification: the gateway stays disabled until the member has caught up and a majority has
the same state. Monitoring: a failure leads back to admission.
"""

import asyncio
import contextlib
import logging
import os
import random
from collections.abc import Callable
from pathlib import Path

import aiohttp

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.admission import ContentReader, MemberAdmission
from fedspectra.coordinator.etcd.compaction import compact_history
from fedspectra.coordinator.etcd.demotion import Demoter
from fedspectra.coordinator.etcd.failures import REQUIRED_CRASH_COUNT, InvalidDataError
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway, EtcdUnavailableError
from fedspectra.coordinator.etcd.halts import describe_halt
from fedspectra.coordinator.etcd.peers import PeerClient, create_peer_handler
from fedspectra.coordinator.etcd.process import create_session, run_etcd
from fedspectra.coordinator.etcd.root_header import record_root_digest, record_served_root
from fedspectra.coordinator.etcd.status import (
    MemberData,
    MemberState,
    MemberStatus,
    describe_member,
)
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.etcd.verification import MemberVerifier
from fedspectra.coordinator.etcd.wal import LogSummary
from fedspectra.coordinator.markers import (
    has_start_record,
    read_floor_records,
    write_consortium_marker,
    write_start_record,
)
from fedspectra.coordinator.storage.loss_records import LossQueue
from fedspectra.protocol.errors import StorageError, unwrap_exception_group
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.status import QUOTA_REASON

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.1
MAX_ADMISSION_INTERVAL = 0.25
RESTART_BACKOFF = 1.0
MAX_STATUS_FAILURES = 5
DIRECTORY_CHECK_INTERVAL = 0.5
HALT_CHECK_INTERVAL = 2.0
"""Longer than an election."""


class _PeerKeysChangedError(Exception):
    """Ends a verified etcd, which then starts again at once. To its peers that is a pause: the
    member stays active, and its disk cannot have been replaced, so it needs no admission."""


class EtcdMember:
    """Runs one etcd member. Serve `handle_peer_request` from the start: the peers wait for it."""

    def __init__(
        self,
        config: ReplicaConfig,
        read_content: ContentReader,
        allows_demotion: Callable[[], bool] = lambda: True,
    ) -> None:
        self.gateway = EtcdGateway()
        self.loss_queue = LossQueue()
        self.state = MemberState()
        """As of the latest verification."""
        self._read_content = read_content
        self._allows_demotion = allows_demotion
        self.is_leader = False
        self.has_leader = False
        """Whether the member is a voter that knows a leader."""
        self.has_quota_alarm = False
        """Whether etcd reports the alarm NOSPACE, with which the whole cluster refuses writes."""
        self.waiting_reason: str | None = "starting"
        """Why the member is not ready; None when it is."""
        self._halt_reason: str | None = None
        self._config = config
        self._unverified_gateway = EtcdGateway()
        self._ready = asyncio.Event()
        self._storage_opened = asyncio.Event()
        self._stop_requested = asyncio.Event()
        self._process_lock = asyncio.Lock()
        self._has_served = False
        self._revision = 0
        self._cluster_id = 0
        self.handle_peer_request = create_peer_handler(config, self._unverified_gateway, self)

    @property
    def is_ready(self) -> bool:
        """Whether `gateway` is enabled. Requests still fail while there is no quorum."""
        return self._ready.is_set()

    def describe_delay(self) -> str | None:
        """Return why etcd runs without a leader, or else `waiting_reason`."""
        return (not self.has_leader and self._halt_reason) or self.waiting_reason

    def get_demoted_name(self) -> str | None:
        """Return the replica that has no vote according to this member's record."""
        return self._demoter.demoted_name if self._storage_opened.is_set() else None

    def request_check(self) -> None:
        """Start the ready member's next periodic check now, unless one is in progress."""
        if self.is_ready:
            self._verifier.is_check_requested = True

    def record_root(self, root_digest: str | None) -> None:
        """Record the digest of version 0's header in the chain that the ready member serves."""
        if root_digest and self.is_ready:
            record_served_root(self._storage, root_digest)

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
            open_member_storage(config.data_directory, config.name) as self._storage,
            contextlib.aclosing(PeerClient(config)) as self._peers,
        ):
            await record_root_digest(config, self._storage)
            self._admission = MemberAdmission(
                config, self._storage, self._peers, self._read_content, self.loss_queue
            )
            self._demoter = Demoter(config, self.gateway, self._storage, self._peers)
            self._storage_opened.set()
            self._verifier = verifier = MemberVerifier(
                config, self._unverified_gateway, self._storage, self._peers, self.read_status
            )
            while True:
                flags = await self._wait_for_admission()
                try:
                    is_resumed = False
                    while True:
                        with contextlib.suppress(_PeerKeysChangedError), unwrap_exception_group():
                            await self._run_process(flags, verifier, is_resumed)
                        flags, is_resumed = [], True
                except (InvalidDataError, EtcdError, OSError) as error:
                    await self._handle_failure(error)

    async def monitor_directory(self, list_missing_directories: Callable[[], set[Path]]) -> None:
        """Raise StorageError once the directory that `run` has locked is no longer at its path, or
        two consecutive calls of the blocking `list_missing_directories` return the same path.

        Only a start creates and locks the directories, and verifies the files in them.
        """
        await self._storage_opened.wait()
        missing: set[Path] = set()
        while not await asyncio.to_thread(self._is_directory_replaced):
            previous, missing = missing, await asyncio.to_thread(list_missing_directories)
            if deleted := previous & missing:
                raise StorageError(
                    f"{min(deleted)} was deleted while the replica was running. "
                    "Start the replica again; it then copies the missing files from its peers."
                )
            await asyncio.sleep(DIRECTORY_CHECK_INTERVAL)
        raise StorageError(
            f"{self._storage.directory} was deleted or replaced while the replica was running. "
            "Start the replica again; it then rejoins."
        )

    async def read_status(self) -> MemberStatus:
        """Return the member's status. Raise OSError if its directory cannot be read."""
        await self._storage_opened.wait()
        if has_leader := self.has_leader:
            data = MemberData(
                self._storage.read_state(), LogSummary(0, cluster_id=self._cluster_id)
            )
        else:
            data = await asyncio.to_thread(self._storage.read_data)
        failures, is_active = self._admission.failures, self._admission.is_active
        return describe_member(
            data,
            failures,
            is_active=is_active,
            has_leader=has_leader,
            configuration_sequence=self._config.configuration.saved_sequence,
            has_served=has_start_record(self._config.kit_directory),
            floor_record=max(read_floor_records(self._config.kit_directory).items(), default=None),
            confirmed_digest=self._storage.read_confirmed_digest() if has_leader else None,
        )

    async def confirm_revision(self, revision: int) -> None:
        """Raise EtcdUnavailableError unless a majority has this member's keys at `revision`."""
        await self._storage_opened.wait()
        await self._verifier.confirm_revision(revision)

    async def relay_statuses(self) -> dict[str, MemberStatus]:
        """Return new statuses of the peers, for a replica that cannot reach them all."""
        await self._storage_opened.wait()
        return await self._peers.call_peers("status", MemberStatus)

    async def record_next_address(self, address: ReplicaAddress) -> None:
        """Ask for the status of a moving peer at `address` too."""
        await self._storage_opened.wait()
        self._peers.next_addresses[address.name] = address

    async def delete_demotion(self) -> None:
        """Delete the member's `Demotion`. Raise EtcdUnavailableError unless it is a live voter."""
        if not self.has_leader:
            raise EtcdUnavailableError(f"{self._config.name} is no voter with a leader")
        await self._demoter.delete_record()

    async def delete_demotions(self, voter_count: int) -> None:
        """Call `delete_demotion` here and at the peers, until `voter_count` have succeeded."""
        await self.delete_demotion()
        replies = await self._peers.call_peers(
            "delete-demotion", type(None), lambda replies: 1 + len(replies) >= voter_count
        )
        if 1 + len(replies) < voter_count:
            raise EtcdUnavailableError(f"fewer than {voter_count} voters answer")

    async def stop_leaderless_process(self) -> None:
        """Stop etcd unless it is verified and has a leader, so that a blocked member can start."""
        if not (self.has_leader and self.is_ready):
            self._stop_requested.set()
            async with self._process_lock:
                pass

    def _is_directory_replaced(self) -> bool:
        storage = self._storage
        try:
            return not os.path.samestat(os.fstat(storage.descriptor), storage.directory.stat())
        except OSError as error:  # A restart would not end a read error.
            return isinstance(error, FileNotFoundError)

    async def _wait_for_admission(self) -> list[str]:
        """Return the flags to start etcd with."""
        delay = POLL_INTERVAL / 2
        while True:
            try:
                return await self._admission.request_start()
            except (EtcdError, OSError, StorageError) as error:
                if isinstance(error, InvalidDataError):
                    raise
                self._set_waiting_reason(str(error))
            # Two members that announce their starts at the same time may both withdraw.
            await asyncio.sleep(delay * random.uniform(0.5, 1.5))
            delay = min(1.05 * delay, MAX_ADMISSION_INTERVAL)

    def _set_waiting_reason(self, reason: str) -> None:
        if reason != self.waiting_reason:
            logger.info("etcd member is not ready: %s", reason)
        self.waiting_reason = reason

    async def _run_process(
        self, flags: list[str], verifier: MemberVerifier, is_resumed: bool
    ) -> None:
        """Run etcd until it fails. With `is_resumed`, a change of the keys ended the last run."""
        self._set_waiting_reason("catching up")
        self._stop_requested.clear()
        try:
            async with (
                self._process_lock,
                create_session(self._storage) as session,
                run_etcd(self._config, self._storage, flags),
                asyncio.TaskGroup() as tasks,
            ):
                self._unverified_gateway.enable(session)
                tasks.create_task(self._track_leader())
                tasks.create_task(self._track_halt())
                tasks.create_task(self._exit_on_request())
                replica_keys = self._config.configuration.current.keys.replica_keys
                tasks.create_task(self._exit_on_key_change(replica_keys, is_resumed))
                tasks.create_task(verifier.record_fourth_voter())
                await verifier.wait_until_verified(is_resumed=is_resumed)
                self._record_ownership()
                self._enable_gateway(session)
                tasks.create_task(compact_history(self.gateway, lambda: self._revision))
                tasks.create_task(self._demoter.run(self._allows_demotion))
                await verifier.monitor_state(lambda: self._revision)
        finally:
            self._ready.clear()
            self.gateway.disable()
            self._unverified_gateway.disable()
            self.is_leader = self.has_leader = self.has_quota_alarm = False
            self._revision, self._halt_reason = 0, None
            # In Python 3.11, a task group drops a cancellation that coincides with an error.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError

    def _record_ownership(self) -> None:
        config = self._config
        self._storage.update_state(replica_name=config.name)
        write_consortium_marker(config.kit_directory, config.data_directory)
        write_start_record(config.kit_directory)

    def _enable_gateway(self, session: aiohttp.ClientSession) -> None:
        self.state, self._has_served = self._storage.read_state(), True
        self._admission.record_verification()
        self.waiting_reason = None
        self.gateway.enable(session)
        self._ready.set()
        logger.info("etcd member is ready")

    async def _handle_failure(self, error: Exception) -> None:
        self.waiting_reason = str(error)
        if isinstance(error, InvalidDataError) and self._has_served:
            raise InvalidDataError(f"{error}. Start the replica again; it then rejoins.") from error
        logger.warning("restarting the etcd member: %s", error)
        self._admission.record_exit(error)
        if self._admission.failed_run_count > REQUIRED_CRASH_COUNT:
            await asyncio.sleep(RESTART_BACKOFF)

    async def _exit_on_request(self) -> None:
        await self._stop_requested.wait()
        raise EtcdUnavailableError("etcd has no leader, and its vote blocks another member's start")

    async def _exit_on_key_change(self, replica_keys: dict[str, bytes], is_resumed: bool) -> None:
        """etcd reads the accepted keys only at its start, and never closes a peer's connection."""
        while self._config.configuration.current.keys.replica_keys == replica_keys:
            if self._config.address not in self._config.replicas:
                raise EtcdUnavailableError("this process is no longer a replica")
            await asyncio.sleep(POLL_INTERVAL)
        if self.is_ready or is_resumed:
            raise _PeerKeysChangedError
        raise EtcdUnavailableError("the replicas' keys have changed")

    async def _track_halt(self) -> None:
        """Describe the halt while neither this running member nor a peer has a leader."""
        while True:
            await asyncio.sleep(HALT_CHECK_INTERVAL)
            reason = None
            with contextlib.suppress(OSError):
                if not self.has_leader:
                    statuses = await self._peers.fetch_statuses()
                    statuses[self._config.name] = await self.read_status()
                    if not any(each.has_leader or each.is_seed for each in statuses.values()):
                        reason = describe_halt(statuses, self._config.configuration.current)
            if reason not in (None, self._halt_reason):
                logger.warning("etcd has no leader: %s", reason)
            self._halt_reason = reason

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
            self._cluster_id = int(status["header"]["cluster_id"])
            self.has_leader = leader is not None and not status.get("isLearner")
            self.is_leader = leader == status["header"]["member_id"]
            had_quota_alarm = self.has_quota_alarm
            self.has_quota_alarm = any("NOSPACE" in each for each in status.get("errors", ()))
            if self.has_quota_alarm and not had_quota_alarm:
                logger.error("%s", QUOTA_REASON)
            # An unverified member may have a damaged revision.
            self._revision = int(status["header"]["revision"]) if self.is_ready else 0
        raise EtcdUnavailableError(f"etcd did not answer {failure_count} status requests")

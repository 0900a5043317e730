"""The parts of one replica, wired together, and the reads that its API offers."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial

from fedspectra.coordinator import audit, genesis
from fedspectra.coordinator.bank_directives import DirectiveStore
from fedspectra.coordinator.certificates import CertificateRegistry
from fedspectra.coordinator.change_follower import ChangeFollower
from fedspectra.coordinator.checkpoints import CheckpointKeeper
from fedspectra.coordinator.concurrency import GradualSignal
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.configuration import follow_configuration
from fedspectra.coordinator.duplicates import DuplicateDetector
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.health import HealthMonitor, Heartbeat
from fedspectra.coordinator.incidents.log import IncidentLog
from fedspectra.coordinator.kit_check import check_kit_replicas
from fedspectra.coordinator.kit_revocations import read_recorded_configuration
from fedspectra.coordinator.load.leadership import transfer_leadership_while_slow
from fedspectra.coordinator.load.links import LoadReport
from fedspectra.coordinator.load.monitor import LoadMonitor
from fedspectra.coordinator.lost_versions import LossHandler
from fedspectra.coordinator.mailbox_forwarding import MailboxRouter
from fedspectra.coordinator.pipeline.acceptor import Acceptor
from fedspectra.coordinator.pipeline.driver import RoundDriver
from fedspectra.coordinator.restore.floor import find_unrecorded_floor, record_version_floor
from fedspectra.coordinator.restore.record import UNPUBLISHED_REASON, load_genesis
from fedspectra.coordinator.restore.sources import read_stored_content
from fedspectra.coordinator.revocations import RevocationMirror
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.status import describe_round
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.checkpoint import read_checkpoint_file
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.coordinator.storage.packing import Packer
from fedspectra.coordinator.storage.peers import PeerFiles
from fedspectra.coordinator.storage.recovery import Recovery
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.coordinator.upgrade import complete_upgrade
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.configuration import ReplicaProgress
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.status import QUOTA_REASON, ClientStatus, ClusterStatus, ReplicaStatus
from fedspectra.protocol.wire import VersionHeader

logger = logging.getLogger(__name__)

_RETRY_DELAY = 0.1
_WARNING_INTERVAL = 5.0
_ENTRY_LOAD_TIMEOUT = 5.0
"""Without an incident index, the search for absent banks' entries continues after the start."""
_ENTRY_CHECK_INTERVAL = 0.5
_VERSION_FETCH_TIMEOUT = 1.5
"""A replica is unready once its fetch of the latest version has failed after this many seconds."""
_ANNOUNCEMENT_TIMEOUT = 0.5
_CHECK_LEAD_TIME = 5.0
"""The checks of three replicas with 10,000 banks end within this many seconds."""
_DISK_FAILURE_PERIOD = 5.0
"""A replica leaves the aggregation to others for this long after a failed write."""


class Replica:
    """One coordinator replica without its HTTP server."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.config = config
        self.is_caught_up = False
        self.version_announced = GradualSignal()
        """Follows `chain.advanced`, for the long polls."""
        disk = DiskStore(config.data_directory)
        self.member = EtcdMember(
            config, partial(read_stored_content, config, disk), lambda: self.is_caught_up
        )
        self.metadata = MetadataStore(
            self.member.gateway,
            config.configuration.adopt_record,
            self.member.confirm_revision,
            self.member.loss_queue,
        )
        # Probes have connections of their own, so that none waits for a handshake.
        self.load = LoadMonitor(config.create_peer_pools(), disk.timer.estimate_delay)
        self.health = HealthMonitor(
            config.name, config.configuration, self.metadata, self._create_heartbeat, self.load
        )
        self.certificates = CertificateRegistry(self.member.gateway, config.kit_directory)
        self.audit_log = audit.AuditLog(self.member.gateway)
        self.mailbox_router = MailboxRouter(
            config.name, config.create_peer_pools(), self.health, lambda: self.state.enrollments
        )
        self.duplicates = DuplicateDetector()
        self.store = ReplicatedStore(disk, PeerFiles(config.create_peer_pools(), self.health))
        self.chain = VersionChain(self.store)
        self.losses = LossHandler(config, self.member, self.metadata, self.store, self.chain)
        self.acceptor = Acceptor(self.metadata, self.store, self.chain, self.load)
        self.driver = RoundDriver(config.name, self.metadata, self.store, self.chain, self.health)
        self.incidents = IncidentLog(config.data_directory / "incidents", self.chain, self.store)
        self.directives = DirectiveStore(
            config.data_directory, self.member.gateway, self.metadata, self.store
        )
        self._recovery = Recovery(
            self.store, self.metadata, self.chain, self.health, self.directives
        )
        self._revocations = RevocationMirror(config, self.member.gateway, self.metadata)
        self.checkpoints = CheckpointKeeper(
            config,
            self.member,
            self.metadata,
            self.store,
            self.directives,
            self._recovery.get_recovered_version,
            self._revocations.record_in_kit,
        )
        self._changes = ChangeFollower(config, self.member, self.metadata, self._recovery)
        self._fetch_failure: str | None = None
        """Why the chain has stayed behind the view for `_VERSION_FETCH_TIMEOUT`, if it has."""

    @property
    def state(self) -> RoundState:
        """The replicated state. It exists once the replica is caught up."""
        return self.metadata.view.state

    @property
    def keys(self) -> KeySet:
        return self.config.configuration.current.keys

    @property
    def is_ready(self) -> bool:
        """Whether the replica may answer: it has caught up, and is in contact with a majority."""
        can_write = self.member.is_ready and not self.member.has_quota_alarm
        has_majority = self.health.has_majority and can_write
        is_current = self.is_caught_up and not (self._fetch_failure or self.losses.is_blocking)
        return is_current and has_majority and not self.config.describe_exclusion()

    @property
    def is_halted(self) -> bool:
        """Whether this replica is unready for a cause that leaves no other one ready either."""
        is_blocked = self.metadata.is_initialized and self.losses.is_blocking
        is_any_healthy = any(map(self.health.is_healthy, self.config.configuration.current.names))
        return not self.is_ready and (
            is_blocked or self.member.has_quota_alarm or not is_any_healthy
        )

    def describe_unreadiness(self) -> str:
        """Return why `is_ready` is false."""
        if exclusion := self.config.describe_exclusion():
            return exclusion
        if self.member.has_quota_alarm:
            return f"{self.config.name}: {QUOTA_REASON}"
        if loss := self.losses.describe_halt():
            return f"{self.config.name}: {loss}"
        if delay := self.member.describe_delay():
            return f"{self.config.name} waits for its etcd member: {delay}"
        if not self.health.has_majority:
            return f"{self.config.name} has no contact with a majority"
        if self.member.state.epoch and not self.metadata.is_initialized:
            return f"{self.config.name} waits: {UNPUBLISHED_REASON}"
        if self.chain.halt_reason:
            return f"{self.config.name} cannot start: {self.chain.halt_reason}"
        if self._fetch_failure:
            return f"{self.config.name} is catching up: {self._fetch_failure}"
        return f"{self.config.name} is catching up"

    async def run(self) -> None:
        """Catch up, then take part in rounds until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(follow_configuration(self.config, lambda: self.is_ready))
                tasks.create_task(self.member.run())
                tasks.create_task(
                    self.member.monitor_directory(self.store.disk.list_missing_directories)
                )
                await self.member.wait_until_ready()
                tasks.create_task(self.metadata.run())
                await self.metadata.start_incarnation()
                tasks.create_task(self.health.run())
                tasks.create_task(transfer_leadership_while_slow(self.member, self.health))
                while not self.metadata.is_initialized:
                    await _retry_until_done("initializing the cluster", self._initialize_cluster)
                check = partial(check_kit_replicas, self.config, self.member.gateway, self.metadata)
                await _retry_until_done("checking its kit", check)
                await _retry_until_done("checking revocations", self._complete_restore)
                tasks.create_task(self.checkpoints.run())
                tasks.create_task(self._follow_head())
                tasks.create_task(self._announce_versions())
                await _retry_until_done("catching up", self._recovery.catch_up)
                self.member.record_root(self.chain.find_header_digest(0))
                await self.checkpoints.refresh()
                await _retry_until_done("registering its key", self.certificates.register_replica)
                await genesis.check_genesis(self.config.kit_directory, self.chain, self.store)
                tasks.create_task(self.incidents.run())
                tasks.create_task(self.mailbox_router.run())
                tasks.create_task(self.mailbox_router.return_queues(lambda: self.state.is_upgraded))
                tasks.create_task(self._load_entries())
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_ENTRY_LOAD_TIMEOUT):
                        await self.chain.entries_extended.wait_until(self._has_all_entries)
                if signed := read_recorded_configuration(self.config):
                    self.config.configuration.adopt_record(signed)
                await _retry_until_done("checking the saved proofs", self.losses.load_proofs)
                self.is_caught_up = True
                logger.info("%s is ready at version %d", self.config.name, self.state.version)
                tasks.create_task(self.acceptor.run())
                tasks.create_task(self._drive_rounds())
                tasks.create_task(self._check_before_rounds())
                tasks.create_task(self.store.peers.keep_connections())
                tasks.create_task(self._changes.run())
                tasks.create_task(self._pack_versions())
                tasks.create_task(self.certificates.run())
                tasks.create_task(self.audit_log.follow_commits(self.chain.advanced))
                while True:
                    await _retry_until_done("skipping to the floor", self.losses.handle_next_record)
        finally:
            await asyncio.gather(self.store.peers.close(), self.mailbox_router.close())

    async def synchronize(self) -> None:
        """Return once the chain has every version that was committed before the call."""
        await self.metadata.write_barrier()
        await self.chain.wait_for_version(self.state.version)

    async def read_blob(self, digest: Digest) -> bytes:
        return await self.store.read_blob(digest)

    async def read_header(self, version: int) -> VersionHeader:
        return await self.chain.read_header(version)

    async def read_incidents(self) -> list[IncidentReport]:
        """Return every incident up to the chain's latest version, with its acknowledgement."""
        await self.incidents.wait_until_current()
        await self.audit_log.refresh()
        return self.incidents.list_reports(self.audit_log.records)

    def get_status(self) -> ClusterStatus:
        """Return the cluster as this replica sees it."""
        state, health = self.state, self.health
        decision = self.driver.decide_step(state)
        policy, aggregator = self.chain.latest.policy.rounds, health.rank_replicas()[0]
        replicas = tuple(
            ReplicaStatus(
                name=address.name,
                url=address.url,
                is_healthy=health.has_majority and health.is_healthy(address.name),
                is_aggregator=health.has_majority and address.name == aggregator,
                version=heartbeat.version if heartbeat else None,
                slow_cause=health.get_slow_cause(address.name),
                release=health.releases.get(address.name),
                is_demoted=address.name == self.member.get_demoted_name(),
            )
            for address in self.config.replicas
            for heartbeat in [health.heartbeats.get(address.name)]
        )
        # Until `_load_entries` reaches it, the chain has no entry of a long-absent bank.
        flagged_banks = set(self.incidents.open_incidents.values())
        clients = tuple(
            ClientStatus(
                client_id=client_id,
                account_count=enrollment.account_count,
                revoked=enrollment.revoked,
                suspended=enrollment.suspended,
                last_version=entry.version if entry else None,
                flagged=entry.flagged if entry else client_id in flagged_banks or None,
                trust=entry.trust if entry else None,
                diagnosis=entry.diagnosis if entry else None,
                release=certificate.release or (entry.release if entry else None),
                certificate_expires_at=certificate.expires_at,
                monitoring_limit=entry.monitoring_limit if entry else None,
                ready_proposal=entry.ready_proposal if entry else None,
                holds_version=bool(entry and entry.holds_version),
                reported_account_count=entry.reported_account_count if entry else None,
            )
            for client_id, enrollment in sorted(state.enrollments.items())
            for entry in [self.chain.entries.get(client_id)]
            for certificate in [
                self.certificates.get_bank_certificate(client_id, enrollment.key_digest)
            ]
        )
        return ClusterStatus(
            replica=self.config.name,
            has_majority=self.is_ready,
            head=state.head.header,
            round=describe_round(
                state,
                policy,
                decision,
                self.driver.clock.get_age(),
                self.is_ready,
                self._list_unwritable_replicas(),
                QUOTA_REASON if self.member.has_quota_alarm else self.losses.describe_halt(),
                self.store.disk.lost_names,
                self.driver.lost_segment,
                self._recovery.list_lost_versions(),
            ),
            replicas=replicas,
            clients=clients,
            replica_change=self.config.configuration.current.change,
            duplicate_clients=tuple(sorted(self.find_duplicate_clients())),
            proposal=self.chain.latest.policy.proposal or None,
            halt_reason=None if self.is_ready else self.member.describe_delay(),
        )

    def describe_progress(self) -> ReplicaProgress:
        """Return what a change of the replicas needs to know about this one."""
        return ReplicaProgress(
            address=self.config.address,
            key_digest=self.config.read_key_digest(),
            saved_sequence=self.config.configuration.saved_sequence,
            synchronized_sequence=min(
                self._changes.synchronized_sequence, self.config.configuration.saved_sequence
            ),
            waiting_reason=None if self.is_ready else self.describe_unreadiness(),
        )

    def find_duplicate_clients(self) -> set[ClientId]:
        """Return the banks whose kit more than one client uses, at any replica."""
        reported = (report.duplicate_clients for report in self.load.list_reports())
        return set(self.duplicates.list_clients()).union(*reported)

    def create_load_report(self) -> LoadReport:
        """Return the reply to a peer's probe."""
        return LoadReport(
            sent_at=time.monotonic(),
            loop_lag=self.load.get_loop_lag(),
            peak_delays=self.load.slowness.get_peak_delays(),
            saturated_time=self.load.saturation.get_longest_duration(),
            is_transferring=self.load.is_transferring(),
            has_slow_disk=self.load.slowness.has_slow_disk,
            slow_cause=self.load.slowness.cause,
            is_committing=self.health.is_committing(),
            is_aggregating=self.driver.is_aggregating,
            duplicate_clients=self.duplicates.list_clients(),
            has_failing_disk=self._has_failing_disk(),
            has_announced_readiness=self.health.is_healthy(self.config.name),
        )

    def _has_failing_disk(self) -> bool:
        return time.monotonic() - self.store.disk.failed_at <= _DISK_FAILURE_PERIOD

    def _list_unwritable_replicas(self) -> list[str]:
        """Return the replicas with a failing disk, if the others that answer are no majority."""
        reports = {name: link.report for name, link in self.load.links.items() if link.report}
        failures = {name: report.has_failing_disk for name, report in reports.items()}
        failures[self.config.name] = self._has_failing_disk()
        names = sorted(name for name in failures if failures[name])
        copy_count = self.config.configuration.current.copy_count
        return names if len(failures) - len(names) < copy_count else []

    def _create_heartbeat(self) -> Heartbeat:
        has_space = not self._has_failing_disk()
        version = self.chain.versions[-1] if self.chain.versions else None
        is_withdrawn = self.load.slowness.cause or self.config.describe_exclusion()
        is_current = self.is_caught_up and not self._fetch_failure
        return Heartbeat(is_current and has_space and not is_withdrawn, version)

    async def _initialize_cluster(self) -> None:
        if not self.metadata.is_initialized:
            content = await load_genesis(self.config, self.member.gateway, self.member.state)
            await genesis.initialize_cluster(content, self.metadata, self.store)

    async def _complete_restore(self) -> None:
        """Repeat the saved revocations and directives that the cluster lacks; record the floor."""
        kit_directory, gateway = self.config.kit_directory, self.member.gateway
        is_first_start = await find_unrecorded_floor(kit_directory, gateway) is not None
        await self._revocations.repeat_lost_revocations(is_first_start)
        saved = None
        with contextlib.suppress(StorageError):  # The revocations' check has reported that.
            saved = await asyncio.to_thread(read_checkpoint_file, self.store.disk.checkpoint_path)
        if saved and saved.history_id != self.member.state.history_id and self.state.is_upgraded:
            await self.directives.repeat_lost_writes(saved.state.directives or {})
        await record_version_floor(kit_directory, gateway)

    async def _drive_rounds(self) -> None:
        await complete_upgrade(self.metadata, self.config.configuration)
        await self.driver.run()

    async def _pack_versions(self) -> None:
        # A replica of release 0.4 would take a copied pack for more versions than it has.
        await self.metadata.changed.wait_until(lambda: self.state.is_upgraded)
        await Packer(self.store, self.chain).run()

    async def _announce_versions(self) -> None:
        """End the long polls after the checkpoints, which their replies would otherwise delay."""
        version = -1
        while True:
            await self.chain.wait_for_version(version + 1)
            version = self.chain.versions[-1]
            with contextlib.suppress(TimeoutError, UnavailableError):
                async with asyncio.timeout(_ANNOUNCEMENT_TIMEOUT):
                    await self.checkpoints.wait_for_majority(version)
            await self.version_announced.notify()

    async def _check_before_rounds(self) -> None:
        """Keep the periodic check of etcd, which reads all keys, out of a paced round's peak."""
        while True:
            await self.chain.advanced.wait()
            if (delay := -self.driver.clock.get_elapsed() - _CHECK_LEAD_TIME) > _CHECK_LEAD_TIME:
                await asyncio.sleep(delay)
                self.member.request_check()

    def _has_all_entries(self) -> bool:
        """Return whether the chain has the latest entry of each bank that has contributed."""
        chain, client_ids = self.chain, self.state.enrollments.keys()
        return not chain.unread_version_count or client_ids <= chain.entries.keys()

    async def _load_entries(self) -> None:
        """Search the versions that the chain has skipped for missing entries, until cancelled."""
        chain, index = self.chain, self.incidents
        while True:
            while self._has_all_entries():
                await self.metadata.changed.wait(_ENTRY_CHECK_INTERVAL)
            await _retry_until_done(
                "loading the entries of absent banks",
                lambda: chain.extend_entries(index.version, index.last_versions),
            )

    async def _advance_chain(self, started_at: float) -> None:
        """Make one attempt. Uploads and reads wait for the chain, so their banks must fail over."""
        try:
            await self.chain.advance(self.state.head)
        except UnavailableError as error:
            if time.monotonic() - started_at > _VERSION_FETCH_TIMEOUT:
                self._fetch_failure = str(error)
            raise
        except StorageError:  # No peer has the file either, and `status` must name that halt.
            self._fetch_failure = None
            raise
        self._fetch_failure = None

    async def _follow_head(self) -> None:
        while True:
            self.driver.clock.observe_state(self.state)
            await _retry_until_done(
                "loading a version", partial(self._advance_chain, time.monotonic())
            )
            self.load.start_round()
            await self.metadata.changed.wait_until(
                lambda: self.state.version > self.chain.versions[-1]
            )


async def _retry_until_done(activity: str, attempt: Callable[[], Awaitable[None]]) -> None:
    warned_at = time.monotonic()
    while True:
        try:
            return await attempt()
        except (StorageError, UnavailableError) as error:
            if time.monotonic() - warned_at > _WARNING_INTERVAL:
                logger.warning("still %s: %s", activity, error)
                warned_at = time.monotonic()
            await asyncio.sleep(_RETRY_DELAY)

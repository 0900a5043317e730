"""Keeps etcd stopped until its vote cannot erase a committed write, and prepares its data."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Collection, Mapping

import msgspec

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.compaction import compute_compaction_revision
from fedspectra.coordinator.etcd.decisions import (
    Adopt,
    Bootstrap,
    BootstrapRestore,
    Follow,
    Resume,
    StartDecision,
    Unblock,
    Wait,
    can_replace_unreadable_data,
    decide_rejoin,
    decide_start,
    describe_foreign_data,
)
from fedspectra.coordinator.etcd.failures import (
    EtcdExitedError,
    FailureRecord,
    InvalidDataError,
    record_failure,
)
from fedspectra.coordinator.etcd.gateway import EtcdChecksumError, EtcdUnavailableError
from fedspectra.coordinator.etcd.member_rule import ClusterMember
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.process import create_cluster_flags
from fedspectra.coordinator.etcd.restore_rule import (
    StoredContent,
    create_epoch,
    select_latest_member,
)
from fedspectra.coordinator.etcd.revision_check import check_confirmed_digest, check_history
from fedspectra.coordinator.etcd.standalone import serve_database_copy
from fedspectra.coordinator.etcd.start_rule import select_cluster_token
from fedspectra.coordinator.etcd.status import (
    MemberData,
    MemberState,
    MemberStatus,
    describe_member,
)
from fedspectra.coordinator.etcd.storage import MemberStorage
from fedspectra.coordinator.markers import has_start_record
from fedspectra.coordinator.storage.loss_records import LossQueue
from fedspectra.coordinator.upgrade import describe_retired_release
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import KIT_FILE
from fedspectra.protocol.status import QUOTA_REASON
from fedspectra.system.files import is_media_error

logger = logging.getLogger(__name__)

SILENT_REPLICA_TIMEOUT = 6.0
"""How long a new process waits for a silent replica before it helps to form a quorum. That replica
may hold a restore, or data that a restore lacks."""
BLOCKED_TIMEOUT = 2.0
"""How long the voting members get to elect a leader before a member that they block stops them.
It grows with each failed run of etcd, so that slow machines cannot stop each other forever."""
DAMAGE_RETRY_INTERVAL = 15.0
"""How long etcd's reports of damage keep a member stopped. Their cause may have been temporary."""
UNREADABLE_DATA_TIMEOUT = 300.0
"""How long every read of the member's data must fail with EIO before a rejoin may replace it."""
_BLOCKED_REASON = "waiting for the voting replicas to elect a leader"
_QUOTA_ERROR = "database space exceeded"
_RETAINED_ENTRY_COUNT = 5000
"""etcd sends its database to a follower that lags by more entries."""

ContentReader = Callable[[MemberStorage], Awaitable[StoredContent | None]]
"""Returns the `content` argument of `decide_start`."""


class MemberAdmission:
    """Applies the decisions of `decide_start` and `decide_rejoin` to one member."""

    def __init__(
        self,
        config: ReplicaConfig,
        storage: MemberStorage,
        peers: PeerClient,
        read_content: ContentReader,
        loss_queue: LossQueue,
    ) -> None:
        self.is_active = False
        """Whether etcd runs, or may start without a further check."""
        self.failures = FailureRecord()
        self.failed_run_count = 0
        """Runs of etcd that have ended, for any reason, since the member was last verified."""
        self._config = config
        self._storage = storage
        self._peers = peers
        self._read_content = read_content
        self._loss_queue = loss_queue
        self._start_id = secrets.randbits(62)
        self._content: tuple[MemberData, StoredContent | None] | None = None
        self._verified_epoch: int | None = None
        self._checked_data: MemberData | None = None
        self._unreadable_since: float | None = None
        self._silence_deadline = time.monotonic() + SILENT_REPLICA_TIMEOUT
        self._unblocked_at = self._exited_at = time.monotonic()
        self._unresponsive_names: set[str] = set()
        """Peers that report a leader but did not commit a write, as with a hung disk."""

    async def request_start(self) -> list[str]:
        """Prepare the data and return etcd's flags, or raise EtcdError with a reason to wait."""
        try:
            return await self._prepare_start()
        except BaseException:
            self.is_active = False
            raise

    def record_exit(self, error: Exception) -> None:
        """Record that etcd is stopped because of `error`."""
        self.is_active = False
        self.failures = record_failure(self.failures, error)
        self.failed_run_count += 1
        self._unblocked_at = self._exited_at = time.monotonic()

    def record_verification(self) -> None:
        """Record that the member's state equals a majority's."""
        self.failures, self.failed_run_count = FailureRecord(), 0
        self._verified_epoch = self._storage.read_state().epoch

    async def _prepare_start(self) -> list[str]:
        if time.monotonic() - self._exited_at > DAMAGE_RETRY_INTERVAL:
            self.failures = self.failures._replace(damage_report_count=0)
        unreadable_since, self._unreadable_since = self._unreadable_since, None
        try:
            data = await asyncio.to_thread(self._storage.read_data)
        except OSError as error:
            if is_media_error(error):
                self._unreadable_since = unreadable_since or time.monotonic()
                if time.monotonic() - self._unreadable_since >= UNREADABLE_DATA_TIMEOUT:
                    return await self._replace_unreadable_data(error)
            raise
        decision, statuses = await self._decide_start(data)
        state = data.state
        summaries = (s.restore_summary for s in statuses.values() if s.epoch == state.epoch)
        has_lost_summary = data.log and not (data.is_damaged or state.restore_summary)
        if has_lost_summary and (summary := next(filter(None, summaries), None)):
            state = msgspec.structs.replace(state, restore_summary=summary)
            await asyncio.to_thread(self._storage.write_state, state)
            data = data._replace(state=state)
        blocking_names: tuple[str, ...] = ()
        if isinstance(decision, Unblock):
            if time.monotonic() - self._unblocked_at < BLOCKED_TIMEOUT * (
                1 + self.failed_run_count
            ):
                raise EtcdUnavailableError(_BLOCKED_REASON)
            # A fixed choice could always keep a learner, whose status looks like a voter's.
            blocking_names = random.choice(decision.blocking_sets)
        if isinstance(decision, Resume | Unblock):
            await self._check_snapshot_source(data, statuses.values())
            # Only statuses that were requested after this announcement permit a start.
            self.is_active = True
            for name in blocking_names:
                await self._peers.call_peer(name, "stop", type(None))
            decision, statuses = await self._decide_start(data, statuses.keys())
        self._unblocked_at = time.monotonic()
        match decision:
            case Follow():
                return await self._start_through_peer(decision, data)
            case Bootstrap():
                name = self._config.name
                own_status = describe_member(data, self.failures, is_active=False, has_leader=False)
                token = select_cluster_token(
                    name, {**statuses, name: own_status}, secrets.token_hex(16)
                )
                if token is None:
                    raise EtcdUnavailableError(f"waiting for {min(statuses)} to create the cluster")
                logger.info("creating the etcd cluster")
                await self._replace_data(MemberState(cluster_token=token))
                peer_urls = {replica.name: replica.peer_url for replica in self._config.replicas}
                return [*create_cluster_flags(peer_urls, "new"), f"--initial-cluster-token={token}"]
            case Adopt(state):
                await self._replace_data(state)
                raise EtcdUnavailableError("waiting for the restored replica to create its cluster")
            case BootstrapRestore(state, cluster):
                if state.is_seed:
                    epoch = create_epoch(state.epoch, time.time_ns())
                    state = msgspec.structs.replace(state, epoch=epoch)
                logger.info(
                    "creating the restored cluster with %s", ", ".join(cluster.started_names)
                )
                await self._replace_data(state)
                flags = create_cluster_flags(dict(cluster.peer_urls), "new")
                # etcd derives its ids from the token, so two epochs exchange no messages.
                return [*flags, f"--initial-cluster-token={state.epoch}"]
            case Resume(is_proven):
                if not is_proven:
                    await self._announce_unproven_start(statuses)
                return []
            case Unblock():
                raise EtcdUnavailableError(_BLOCKED_REASON)
            case Wait(reason):
                self._unresponsive_names.clear()
                if (owner := data.state.replica_name) and self._storage.is_foreign(data.state):
                    reason = f"{describe_foreign_data(owner)}; {reason}"
                raise EtcdUnavailableError(reason)

    async def _announce_unproven_start(self, statuses: Mapping[str, MemberStatus]) -> None:
        """Queue the start at this replica and at each peer in `statuses` that can vote."""
        for name, status in statuses.items():
            if status.has_log:
                await self._peers.call_peer(name, "unproven-start", type(None), self._start_id)
        self._loss_queue.add_unproven_start(self._start_id)
        self._start_id = secrets.randbits(62)
        logger.warning(
            "too few replicas have data to rule out a rolled-back disk, so the version numbers "
            "will skip to the floor"
        )

    async def _replace_unreadable_data(self, error: OSError) -> list[str]:
        """Rejoin the running cluster that the data belongs to, or else raise the read's `error`.

        Until the data is replaced, the member sends no status, so no peer counts it as empty.
        """
        data = await asyncio.to_thread(self._storage.read_partial_data)
        decision, statuses = await self._decide_start(data)
        own_status = describe_member(data, self.failures, is_active=False, has_leader=False)
        if isinstance(decision, Follow) and can_replace_unreadable_data(
            own_status, decision.peer_status, statuses.values()
        ):
            flags = await self._start_through_peer(decision, data)
            logger.warning("the etcd data was replaced after a read error: %s", error)
            self._unreadable_since = None
            return flags
        self._unresponsive_names.clear()
        raise error

    async def _decide_start(
        self, data: MemberData, expected_names: Collection[str] | None = None
    ) -> tuple[StartDecision, dict[str, MemberStatus]]:
        """Request the peers' statuses, and return the decision with them."""
        configuration = self._config.configuration.current
        if self._config.address not in configuration.replicas:
            if data.log and self._config.name in configuration.names:
                await self._peers.announce_address()  # A peer's start may depend on this log.
            raise EtcdUnavailableError(self._config.describe_exclusion())
        statuses = await self._peers.fetch_statuses(
            expected_names, has_demotion=bool(data.state.demotion)
        )
        if retired_names := self._peers.retired_names.intersection(configuration.names):
            raise EtcdUnavailableError(describe_retired_release(min(retired_names)))
        if configuration is not self._config.configuration.current:
            raise EtcdUnavailableError("the configuration has changed")
        own_status = describe_member(
            data,
            self.failures,
            is_active=False,
            has_leader=False,
            has_served=has_start_record(self._config.kit_directory),
        )
        # Every rule allows for silent replicas, but a seed must see each one that answers.
        statuses = {
            name: status
            for name, status in statuses.items()
            if not (status.has_leader and name in self._unresponsive_names) or own_status.is_seed
        }
        all_statuses, content = {**statuses, self._config.name: own_status}, None
        if select_latest_member(all_statuses).epoch != own_status.epoch:
            if self._content is None or self._content[0] != data:
                self._content = data, await self._read_content(self._storage)
            content = self._content[1]
        decision = decide_start(
            self._config.name,
            all_statuses,
            configuration,
            awaits_silent_replicas=time.monotonic() < self._silence_deadline,
            content=content,
        )
        return decision, statuses

    async def _check_snapshot_source(
        self, data: MemberData, peer_statuses: Collection[MemberStatus]
    ) -> None:
        """Verify the database's checksums and revision numbers, if etcd would send it to a peer.

        A running member is verified only after an election, when its damage may have spread.
        """
        indices = [status.position.log_index for status in peer_statuses if status.has_log]
        lag = data.log.position.log_index - min(indices) if data.log and indices else 0
        if lag < _RETAINED_ENTRY_COUNT or data == self._checked_data:
            return
        try:
            async with serve_database_copy(self._config, self._storage) as gateway:
                revision = (await gateway.read_range("", prefix=True)).revision
                if confirmed := self._storage.read_confirmed_digest():
                    await check_confirmed_digest(gateway, confirmed)
                # At a start, etcd takes a key's next numbers from its oldest retained write.
                base_revision = max(compute_compaction_revision(revision), 1)
                await check_history(gateway, base_revision, revision)
        except EtcdChecksumError as error:
            self.record_exit(InvalidDataError(str(error)))
            raise
        except (EtcdExitedError, FileNotFoundError) as error:
            if isinstance(error, EtcdExitedError) and error.reports_damage:
                self.record_exit(error)
                raise
            logger.warning("starting etcd on a database that could not be checked: %s", error)
        self._checked_data = data

    async def _start_through_peer(self, follow: Follow, data: MemberData) -> list[str]:
        # The write below vouches for this member only if later decisions count it as a voter.
        self.is_active = data.state.epoch == follow.peer_status.epoch
        self._unresponsive_names.add(follow.peer)
        try:
            members = await self._peers.call_peer(follow.peer, "members", list[ClusterMember])
        except EtcdUnavailableError as error:
            if _QUOTA_ERROR not in str(error):
                raise
            # The alarm applies to the whole cluster, so every other peer would refuse too.
            self._unresponsive_names.remove(follow.peer)
            raise EtcdUnavailableError(QUOTA_REASON) from error
        self._unresponsive_names.remove(follow.peer)
        name, configuration = self._config.name, self._config.configuration.current
        if self._config.address not in configuration.replicas:
            raise EtcdUnavailableError(self._config.describe_exclusion())
        decision = decide_rejoin(name, follow, data, self.failures, members, configuration)
        if isinstance(decision, Wait):
            raise EtcdUnavailableError(decision.reason)
        if isinstance(decision, Resume):
            return []
        if data.state.is_seed and data.state.restore_summary != decision.state.restore_summary:
            logger.warning("a later restore, which includes this replica's, has replaced it")
        logger.warning(
            "etcd data is absent, outdated or damaged; rejoining through %s", follow.peer
        )
        await self._replace_data(decision.state)
        members = await self._peers.call_peer(follow.peer, "add-learner", list[ClusterMember])
        own_url = self._config.address.peer_url
        if all(member.peer_url != own_url for member in members):
            raise ConfigurationError(
                f"{KIT_FILE} gives {name} the etcd address {own_url}, which the other replicas do "
                "not know. Undo the edit of that file, and use `fedspectra move-replica`."
            )
        # etcd matches the other members by URL, and no replica's name starts with "_".
        peer_urls = {
            name if m.peer_url == own_url else f"_{m.member_id}": m.peer_url for m in members
        }
        return create_cluster_flags(peer_urls, "existing")

    async def _replace_data(self, state: MemberState) -> None:
        """Raise InvalidDataError if `state` has another epoch than this process has served."""
        if self._verified_epoch not in (None, state.epoch):
            raise InvalidDataError(
                "a restore has replaced this replica's etcd cluster. Start the replica again."
            )
        state = msgspec.structs.replace(state, replica_name=self._config.name)
        await asyncio.to_thread(self._storage.reset_data, state)
        self.failures, self.is_active = FailureRecord(), True

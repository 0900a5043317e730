"""Keeps a replica's checkpoint current, and confirms that a majority of the replicas has it.

A restore reads checkpoints, and not etcd's log. So a replica signs a header, or acknowledges an
operator's change, only once a majority has saved it: any majority then includes a replica that
knows of it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.coordinator import audit
from fedspectra.coordinator.bank_directives import DirectiveStore
from fedspectra.coordinator.concurrency import Signal
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.markers import write_floor_record
from fedspectra.coordinator.restore.history import parse_audit_version
from fedspectra.coordinator.revocations import read_notification_cursors, read_operator_state
from fedspectra.coordinator.rounds.records import HEAD_FORMAT_VERSION, Head
from fedspectra.coordinator.storage.checkpoint import (
    MAX_POINT_COUNT,
    Checkpoint,
    create_restore_point,
    read_checkpoint_file,
    save_checkpoint,
)
from fedspectra.coordinator.storage.metadata import MetadataStore, read_head
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

CHECKPOINT_PATH = "/peer/checkpoint"
_REFRESH_INTERVAL = 1.0
_RETRY_DELAY = 0.1
_WAIT_TIMEOUT = 5.0
_MAX_LINKED_HEADER_COUNT = 64
"""A longer range of new headers counts as linked only once recovery has verified it."""


class CheckpointPosition(NamedTuple):
    """How much of one history a checkpoint has. Neither number ever decreases."""

    version: int
    change_count: int = 0
    """The number of audit records, applied operations and writes of directives."""


class CheckpointKeeper:
    """Writes the checkpoint of one replica, and asks its peers to write theirs."""

    def __init__(
        self,
        config: ReplicaConfig,
        member: EtcdMember,
        metadata: MetadataStore,
        store: ReplicatedStore,
        directives: DirectiveStore,
        get_recovered_version: Callable[[], int],
        record_revocations: Callable[[Sequence[AuditRecord]], Awaitable[None]],
    ) -> None:
        """`get_recovered_version` returns a version up to which the disk has had every header.
        `record_revocations` receives the audit log before each save."""
        self._config = config
        self._authority_digest = read_authority_digest(config.kit_directory)
        self._member = member
        self._metadata = metadata
        self._store = store
        self._directives = directives
        self._get_recovered_version = get_recovered_version
        self._record_revocations = record_revocations
        self._saved: Checkpoint | None = None
        """The durable checkpoint, if it is of the current history."""
        self._points: tuple[RestorePoint, ...] = ()
        """The known points of the current history, newest first."""
        self._operator_state: tuple[OperatorState, int] | None = None
        self._skip_record: AuditRecord | None = None
        self._required_version = self._confirmed_version = -1
        self._failure: Exception | None = None
        self._save_requested = asyncio.Event()
        self._save_ended = Signal()
        self._confirmed = Signal()
        self._confirmation_lock = asyncio.Lock()
        self._started_confirmation = self._finished_confirmation = 0

    async def run(self) -> None:
        """Save each change and confirm each version, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_changes())
            tasks.create_task(self._confirm_versions())
            tasks.create_task(self._save_configuration_changes())

    async def refresh(self) -> None:
        """Try to save the view's version. A failure is logged, and `run` repeats the save."""
        position = CheckpointPosition(self._metadata.view.state.version)
        with contextlib.suppress(UnavailableError):
            await self.save_position(self._member.state.history_id, position)

    async def wait_for_majority(self, version: int) -> None:
        """Return once a majority's checkpoints have `version`, or raise UnavailableError."""
        if version > self._confirmed_version:
            try:
                async with asyncio.timeout(_WAIT_TIMEOUT):
                    await self._confirmed.wait_until(lambda: version <= self._confirmed_version)
            except TimeoutError:
                raise UnavailableError(
                    f"no majority of the replicas has saved a checkpoint of version {version}"
                ) from None

    async def confirm_changes(self) -> None:
        """Return once a majority's checkpoints have every change committed before the call.

        Raise UnavailableError if too few replicas can save it.
        """
        required_number = self._started_confirmation + 1
        async with self._confirmation_lock:  # One confirmation serves all callers that wait here.
            if self._finished_confirmation < required_number:
                self._started_confirmation += 1
                await self._confirm_position(await self._read_latest_position())
                self._finished_confirmation = self._started_confirmation

    async def request_latest_save(self, name: str) -> bool:
        """Return whether replica `name` has saved every change committed before the call."""
        return await self._request_save(name, await self._read_latest_position())

    async def save_position(self, history_id: str | None, position: CheckpointPosition) -> None:
        """Return once the local checkpoint has `position` of the history `history_id`.

        Raise UnavailableError if the save fails, or the replica is in another history.
        """
        self._required_version = max(self._required_version, position.version)
        while not self._has_position(position):
            self._save_requested.set()
            await self._save_ended.wait(_WAIT_TIMEOUT)
            saved = self._saved
            if self._failure or saved is None or saved.history_id != history_id:
                break
        if not (
            self._saved and self._saved.history_id == history_id and self._has_position(position)
        ):
            cause = self._failure or f"it has not joined the history {history_id}"
            raise UnavailableError(f"{self._config.name} cannot save its checkpoint: {cause}")

    async def read_state(self) -> tuple[Head, OperatorState]:
        """Return the head and the operator state at one verified revision, the view's or later."""
        head, state = await self._read_whole_state()
        if head.format_version < HEAD_FORMAT_VERSION:
            state = replace(state, certificates=UNSET, directives=UNSET)
        return head, state

    async def _read_whole_state(self) -> tuple[Head, OperatorState]:
        gateway, view = self._member.gateway, self._metadata.view.state
        if self._operator_state:
            state, revision = self._operator_state
            if state.enrollments == view.enrollments and not await audit.has_later_entry(
                gateway, revision
            ):
                cursors = await read_notification_cursors(gateway)
                records = await self._directives.read_records()
                return view.head, replace(state, notification_cursors=cursors, directives=records)
        state, revision = await read_operator_state(gateway)
        head = await read_head(gateway, revision)
        await self._metadata.write_barrier()
        self._operator_state = state, revision
        return head, state

    async def _read_latest_position(self) -> CheckpointPosition:
        await self._metadata.write_barrier()
        head, state = await self.read_state()
        return CheckpointPosition(head.header.version, _count_changes(state))

    async def _request_save(self, name: str, position: CheckpointPosition) -> bool:
        history_id = self._member.state.history_id
        if name != self._config.name:
            path = f"{CHECKPOINT_PATH}/{history_id}/{position.version}/{position.change_count}"
            return await self._store.peers.request_write(name, path)
        with contextlib.suppress(UnavailableError):
            await self.save_position(history_id, position)
            return True
        return False

    def _has_position(self, position: CheckpointPosition) -> bool:
        return (
            self._saved is not None
            and self._saved.points[0].version >= position.version
            and _count_changes(self._saved.state) >= position.change_count
        )

    async def _save_changes(self) -> None:
        with contextlib.suppress(StorageError):  # The first save then retires the file.
            saved = await asyncio.to_thread(read_checkpoint_file, self._store.disk.checkpoint_path)
            is_ahead = saved and saved.points[0].version > self._metadata.view.state.version
            if saved and saved.history_id == self._member.state.history_id and not is_ahead:
                self._saved, self._points = saved, saved.points
            elif (
                saved
                and saved.restore
                and saved.restore_summary == self._member.state.restore_summary
            ):
                self._points = (saved.restore.point,)
        while True:
            self._save_requested.clear()
            try:
                await self._save_state()
                self._failure = None
            except (EtcdError, OSError, StorageError) as error:
                if not (self._failure or isinstance(error, EtcdError)):
                    logger.warning("saving the checkpoint will be repeated: %s", error)
                self._failure = error
            self._save_ended.notify()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REFRESH_INTERVAL):
                    await self._save_requested.wait()

    async def _save_state(self) -> None:
        required_version, self._required_version = self._required_version, -1
        if required_version > self._metadata.view.state.version:
            await self._metadata.write_barrier()
        head, state = await self.read_state()
        await self._record_revocations(state.audit_log)
        await self._record_skip(head.header, state.audit_log)
        configuration, saved = self._config.configuration, self._saved
        if configuration.saved_sequence < configuration.current.sequence:
            await asyncio.to_thread(configuration.write_file)
        earlier_points = (each for each in self._points if each.version < head.header.version)
        checkpoint = Checkpoint(
            points=(create_restore_point(head), *earlier_points)[:MAX_POINT_COUNT],
            state=state,
            linked_version=await self._find_linked_version(head.header),
            authority_digest=self._authority_digest,
            history_id=self._member.state.history_id,
            restore_summary=self._member.state.restore_summary,
        )
        if checkpoint != saved:
            await asyncio.to_thread(
                save_checkpoint, self._store.disk, checkpoint, retires_previous=saved is None
            )
            self._saved, self._points = checkpoint, checkpoint.points

    async def _record_skip(self, header: VersionHeader, audit_log: Sequence[AuditRecord]) -> None:
        """Record the floor of the latest skip in the kit, so that a later one exceeds it whatever
        the disks have lost. The floor of a restore is recorded at the end of its first start."""
        record = next((each for each in reversed(audit_log) if each.action == "restore"), None)
        if record and record != self._skip_record:
            if (version := parse_audit_version(record.subject)) > (header.restore_version or 0):
                arguments = self._config.kit_directory, version - 1, record.recorded_at
                await asyncio.to_thread(write_floor_record, *arguments)
            self._skip_record = record

    async def _find_linked_version(self, header: VersionHeader) -> int:
        """Return `Checkpoint.linked_version` for a checkpoint that ends at `header`."""
        saved_version = self._saved.linked_version if self._saved else None
        known_version = max(saved_version or 0, self._get_recovered_version())
        if header.version > known_version and header.parent_header_digest:
            count = min(header.version - known_version, _MAX_LINKED_HEADER_COUNT)
            with contextlib.suppress(StorageError):
                contents = await asyncio.to_thread(
                    self._store.disk.read_headers, header.parent_header_digest, count
                )
                if (
                    contents
                    and decode_message(contents[-1], VersionHeader).version <= known_version
                ):
                    return header.version
        return known_version

    async def _save_configuration_changes(self) -> None:
        """Save each new configuration's audit record at once, because no request waits for it."""
        store, sequence = self._config.configuration, 0
        while True:
            await self._metadata.changed.wait()
            if store.current.sequence > sequence:
                sequence = store.current.sequence
                # A peer can send a configuration before the local etcd member has its record.
                await self._metadata.write_barrier()
                self._save_requested.set()

    async def _confirm_versions(self) -> None:
        metadata = self._metadata
        while True:
            await metadata.changed.wait_until(
                lambda: metadata.view.state.version > self._confirmed_version
            )
            version = metadata.view.state.version
            try:
                await self._confirm_position(CheckpointPosition(version))
            except UnavailableError as error:
                logger.debug("confirming version %d will be repeated: %s", version, error)
                await asyncio.sleep(_RETRY_DELAY)
            else:
                self._confirmed_version = version
                self._confirmed.notify()

    async def _confirm_position(self, position: CheckpointPosition) -> None:
        """Ask every replica but a leaving one to save `position`, until a majority has.

        This replica need not be among them, so one with a full or slow disk still serves versions.
        """
        configuration, saved_count = self._config.configuration.current, 0
        names = set(configuration.names) - {configuration.leaving_name}
        requests = [asyncio.create_task(self._request_save(name, position)) for name in names]
        try:
            for request in asyncio.as_completed(requests):
                if (saved_count := saved_count + await request) >= configuration.copy_count:
                    return
        finally:
            for request in requests:
                request.cancel()
        raise UnavailableError(
            f"{saved_count} replicas saved the checkpoint of version {position.version}, but a "
            f"majority is {configuration.copy_count}"
        )


def _count_changes(state: OperatorState) -> int:
    write_count = sum(each.change_count for each in (state.directives or {}).values())
    return len(state.audit_log) + len(state.operation_ids) + write_count

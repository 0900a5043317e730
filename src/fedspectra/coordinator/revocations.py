"""A replica's copy of the operator's changes outside etcd, so that no restore undoes a revocation.

Release 0.2 saved only the banks' keys: `revoked-keys-v1/` in the data directory has one empty file
per key, named `DIGEST.BANK_ID`. That directory is still read.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.coordinator import audit
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import describe_change, find_revoked_keys
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.kit_revocations import read_revocations, record_revocations
from fedspectra.coordinator.storage.metadata import MetadataStore, read_enrollments
from fedspectra.coordinator.storage.state_files import (
    read_saved_operator_state,
    save_operator_state,
)
from fedspectra.pki import layout
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState
from fedspectra.system.files import is_media_error

logger = logging.getLogger(__name__)

NOTIFICATION_PREFIX = "/fedspectra/notifications/"
_DIRECTORY_NAME = "revoked-keys-v1"
_RETRY_DELAY = 1.0
_WATCH_TIMEOUT = 60.0
"""Bounds the delay after a lost watch event."""


def read_revoked_keys(data_directory: Path) -> dict[Digest, ClientId]:
    """Return the digest of each key whose revocation is saved, with the bank that had it."""
    saved = read_saved_operator_state(data_directory)
    return find_revoked_keys(_list_saved_revocations(data_directory, saved, "", ()))


def list_lost_revocations(
    config: ReplicaConfig, audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return the revocations in the replica's data directory and kit that `audit_log` lacks."""
    saved = read_saved_operator_state(config.data_directory)
    return _list_missing_revocations(config, saved, audit_log)


def _list_missing_revocations(
    config: ReplicaConfig, saved: OperatorState | None, audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Like `list_lost_revocations`, with `saved` as the content of `operator-state`."""
    records = _list_saved_revocations(config.data_directory, saved, config.name, audit_log)
    directory = config.kit_directory / layout.REVOCATIONS
    return records + _read_missing_records(directory, config.name, (*audit_log, *records))


def _list_saved_revocations(
    data_directory: Path,
    saved: OperatorState | None,
    replica_name: str,
    audit_log: Sequence[AuditRecord],
) -> list[AuditRecord]:
    saved_log, known_records = saved.audit_log if saved else (), set(audit_log)
    revoked_details = {_describe_revocation(key) for key in find_revoked_keys(saved_log)}
    records = [
        record
        for record in saved_log
        if record not in known_records
        and (record.action == "revoke-observer" or record.detail in revoked_details)
    ]
    directory = data_directory / _DIRECTORY_NAME
    return records + _read_missing_records(directory, replica_name, (*audit_log, *saved_log))


def _read_missing_records(
    directory: Path, replica_name: str, audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return the record of each file in `directory` whose revocation `audit_log` lacks."""
    known_details = {each.detail for each in audit_log if each.action == "revoke"}
    known_observers = {each.subject for each in audit_log if each.action == "revoke-observer"}
    return [
        each
        for each in read_revocations(directory, replica_name)
        if each.detail not in known_details
        and (each.action == "revoke" or each.subject not in known_observers)
    ]


def apply_revocations(key_digests: Collection[Digest], enrollment: Enrollment | None) -> Enrollment:
    """Return the existing `enrollment`, revoked if its key is one of `key_digests`."""
    assert enrollment is not None
    if enrollment.revoked or enrollment.key_digest not in key_digests:
        return enrollment
    change_count = enrollment.change_count + 1
    return msgspec.structs.replace(enrollment, revoked=True, change_count=change_count)


async def read_operator_state(gateway: EtcdGateway) -> tuple[OperatorState, int]:
    """Return the state at the current etcd revision, and that revision."""
    log = await audit.read_audit_snapshot(gateway)
    cursors = (await gateway.read_range(NOTIFICATION_PREFIX, True, log.revision)).items
    state = OperatorState(
        enrollments=await read_enrollments(gateway, log.revision),
        audit_log=log.records,
        operation_ids=log.operation_ids,
        notification_cursors={c.key.removeprefix(NOTIFICATION_PREFIX): c.value for c in cursors},
    )
    return state, log.revision


class RevocationMirror:
    """Keeps one replica's saved state equal to etcd's, without dropping a revocation from it."""

    def __init__(
        self,
        config: ReplicaConfig,
        gateway: EtcdGateway,
        metadata: MetadataStore,
        is_first_start_after_restore: Callable[[], Awaitable[bool]],
    ) -> None:
        self._is_first_start_after_restore = is_first_start_after_restore
        self._config = config
        self._gateway = gateway
        self._metadata = metadata
        self._saved_state: OperatorState | None = None
        self._recorded_count = self._failed_count = 0
        """The audit log's length at the latest success and failure of `record_revocations`."""

    async def repeat_lost_revocations(self) -> None:
        """Repeat each saved revocation that the audit log lacks, as it may after a restore."""
        await self._metadata.write_barrier()
        audit_log = await audit.read_audit_log(self._gateway)
        saved = await self._read_saved_state()
        lost_records = await asyncio.to_thread(
            _list_missing_revocations, self._config, saved, audit_log
        )
        revoke = partial(apply_revocations, find_revoked_keys((*audit_log, *lost_records)))
        for client_id, enrollment in self._metadata.view.state.enrollments.items():
            if revoke(enrollment) != enrollment:
                await self._metadata.change_enrollment(client_id, revoke)
        for record in lost_records:
            operation_id = f"repeated-{compute_digest(msgspec.json.encode(record))}"
            await audit.record_operation(self._gateway, operation_id, record)
            logger.warning("revoked %s again after a restore: %s", record.subject, record.detail)
        with contextlib.suppress(OSError, StorageError):  # `run` repeats it.
            await self._save_state()

    async def run(self) -> None:
        """Save the state after each new audit record. `repeat_lost_revocations` must come first."""
        while True:
            try:
                revision = await self._save_state()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_WATCH_TIMEOUT):
                        await audit.wait_for_record(self._gateway, revision)
            except EtcdError as error:
                logger.debug("reading the operator's changes will be repeated: %s", error)
                await asyncio.sleep(_RETRY_DELAY)
            except (OSError, StorageError) as error:
                logger.warning("saving the operator's changes will be repeated: %s", error)
                await asyncio.sleep(_RETRY_DELAY)

    async def _read_saved_state(self) -> OperatorState | None:
        """Return `operator-state`. EIO counts as damage only if etcd has all its revocations."""
        try:
            return await asyncio.to_thread(read_saved_operator_state, self._config.data_directory)
        except StorageError as error:
            if not is_media_error(error.__cause__):
                raise
            if await self._is_first_start_after_restore():
                raise StorageError(
                    f"{error}. It may have revocations that the restore lacks. Move it away, and "
                    "repeat each `revoke` that `fedspectra audit` does not list"
                ) from error
            logger.warning("%s. Replacing it with etcd's state", error)
            return None

    async def _save_state(self) -> int:
        """Return the etcd revision that the saved state is of."""
        state, revision = await read_operator_state(self._gateway)
        if len(state.audit_log) != self._recorded_count:
            await self._record_in_kit(state.audit_log)
        if state != self._saved_state:
            await asyncio.to_thread(save_operator_state, self._config.data_directory, state)
            self._saved_state = state
        return revision

    async def _record_in_kit(self, audit_log: Sequence[AuditRecord]) -> None:
        """After a failure, the next `_save_state` repeats this."""
        try:
            await asyncio.to_thread(record_revocations, self._config.kit_directory, audit_log)
            self._recorded_count = len(audit_log)
        except OSError as error:
            if len(audit_log) != self._failed_count:  # A read-only kit fails at each attempt.
                logger.warning("cannot record the revocations in the kit: %s. Back up", error)
            self._failed_count = len(audit_log)


def _describe_revocation(key_digest: Digest) -> str:
    return describe_change(None, Enrollment(0, key_digest, revoked=True))[1]

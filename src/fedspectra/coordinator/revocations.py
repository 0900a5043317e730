"""The revocations that a replica has stored outside etcd, which no restore may undo.

Release 0.2 saved only the banks' keys: `revoked-keys-v1/` in the data directory has one empty file
per key, named `DIGEST.BANK_ID`. That directory is still read.
"""

import asyncio
import logging
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.coordinator import audit
from fedspectra.coordinator.bank_directives import read_directives_records
from fedspectra.coordinator.certificates import read_bank_certificates
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import describe_change, extend_revocations, find_revoked_keys
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.kit_revocations import read_revocations, record_revocations
from fedspectra.coordinator.storage.checkpoint import read_checkpoint
from fedspectra.coordinator.storage.metadata import MetadataStore, read_enrollments
from fedspectra.pki import layout
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState
from fedspectra.system.files import is_media_error

logger = logging.getLogger(__name__)

NOTIFICATION_PREFIX = "/fedspectra/notifications/"
_DIRECTORY_NAME = "revoked-keys-v1"


def read_revocation_files(
    config: ReplicaConfig, data_directories: Sequence[Path]
) -> list[AuditRecord]:
    """Return the revocations that have a file of their own, in `data_directories` or in the kit."""
    directories = [each / _DIRECTORY_NAME for each in data_directories]
    directories.append(config.kit_directory / layout.REVOCATIONS)
    return [record for each in directories for record in read_revocations(each, config.name)]


def select_missing_revocations(
    records: Sequence[AuditRecord], audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return one of `records` for each key or observer of which `audit_log` has no revocation."""

    def identify_target(record: AuditRecord) -> tuple[str, str]:
        return record.action, record.detail if record.action == "revoke" else record.subject

    known_targets = set(map(identify_target, audit_log))
    records_by_target = {identify_target(record): record for record in records}
    return [record for target, record in records_by_target.items() if target not in known_targets]


def _list_lost_revocations(
    config: ReplicaConfig, saved_log: Sequence[AuditRecord], audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return the revocations in `saved_log` and in the replica's files that `audit_log` lacks."""
    known_records = set(audit_log)
    revoked_details = {_describe_revocation(key) for key in find_revoked_keys(saved_log)}
    records = [
        record
        for record in saved_log
        if record not in known_records
        and (record.action == "revoke-observer" or record.detail in revoked_details)
    ]
    records += extend_revocations(saved_log, audit_log)
    stored_records = read_revocation_files(config, [config.data_directory])
    return records + select_missing_revocations(stored_records, (*audit_log, *saved_log))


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
    state = OperatorState(
        enrollments=await read_enrollments(gateway, log.revision),
        audit_log=log.records,
        operation_ids=log.operation_ids,
        notification_cursors=await read_notification_cursors(gateway, log.revision),
        certificates=await read_bank_certificates(gateway, log.revision),
        directives=await read_directives_records(gateway, log.revision),
    )
    return state, log.revision


async def read_notification_cursors(gateway: EtcdGateway, revision: int = 0) -> dict[str, bytes]:
    """Return `OperatorState.notification_cursors` at `revision` (0: the member's latest)."""
    items = (await gateway.read_range(NOTIFICATION_PREFIX, True, revision, serializable=True)).items
    return {item.key.removeprefix(NOTIFICATION_PREFIX): item.value for item in items}


class RevocationMirror:
    """Unites one replica's stored revocations with the cluster's, and copies those into its kit."""

    def __init__(
        self, config: ReplicaConfig, gateway: EtcdGateway, metadata: MetadataStore
    ) -> None:
        self._config = config
        self._gateway = gateway
        self._metadata = metadata
        self._recorded_count = self._failed_count = 0
        """The audit log's length at the latest success and failure of `record_revocations`."""

    async def repeat_lost_revocations(self, is_first_start_after_restore: bool) -> None:
        """Repeat each saved revocation that the audit log lacks, as it may after a restore.

        This must precede the first save of the checkpoint.
        """
        await self._metadata.write_barrier()
        audit_log = await audit.read_audit_log(self._gateway)
        saved_log = await self._read_saved_log(is_first_start_after_restore)
        lost_records = await asyncio.to_thread(
            _list_lost_revocations, self._config, saved_log, audit_log
        )
        revoke = partial(apply_revocations, find_revoked_keys((*audit_log, *lost_records)))
        for client_id, enrollment in self._metadata.view.state.enrollments.items():
            if revoke(enrollment) != enrollment:
                await self._metadata.change_enrollment(client_id, revoke)
        for record in lost_records:
            operation_id = f"repeated-{compute_digest(msgspec.json.encode(record))}"
            await audit.record_operation(self._gateway, operation_id, record)
            logger.warning("revoked %s again after a restore: %s", record.subject, record.detail)

    async def record_in_kit(self, audit_log: Sequence[AuditRecord]) -> None:
        """Add the revocations of `audit_log` to the kit. The next call repeats a failed write."""
        if len(audit_log) == self._recorded_count:
            return
        try:
            await asyncio.to_thread(record_revocations, self._config.kit_directory, audit_log)
            self._recorded_count = len(audit_log)
        except OSError as error:
            if len(audit_log) != self._failed_count:  # A read-only kit fails at each attempt.
                logger.warning("cannot record the revocations in the kit: %s. Back up", error)
            self._failed_count = len(audit_log)

    async def _read_saved_log(self, is_first_start_after_restore: bool) -> Sequence[AuditRecord]:
        """Return the checkpoint's audit log. EIO counts as damage if etcd has its revocations."""
        try:
            checkpoint = await asyncio.to_thread(read_checkpoint, self._config.data_directory)
        except StorageError as error:
            if not is_media_error(error.__cause__):
                raise
            if is_first_start_after_restore:
                raise StorageError(
                    f"{error}. It may have revocations that the restore lacks. Move it away, and "
                    "repeat each `revoke` that `fedspectra audit` does not list"
                ) from error
            logger.warning("%s. Replacing it with etcd's state", error)
            return ()
        return checkpoint.state.audit_log if checkpoint else ()


def _describe_revocation(key_digest: Digest) -> str:
    return describe_change(None, Enrollment(0, key_digest, revoked=True))[1]

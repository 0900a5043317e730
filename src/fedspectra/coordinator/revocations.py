"""A replica's copy of the operator's changes outside etcd, so that no restore undoes a revocation.

Release 0.2 saved only the banks' keys: `revoked-keys-v1/` in the data directory has one empty file
per key, named `DIGEST.BANK_ID`. That directory is still read.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.coordinator import audit
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import describe_change, find_revoked_keys
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.storage.metadata import MetadataStore, read_enrollments
from fedspectra.coordinator.storage.state_files import (
    read_saved_operator_state,
    save_operator_state,
)
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState

logger = logging.getLogger(__name__)

NOTIFICATION_PREFIX = "/fedspectra/notifications/"
_DIRECTORY_NAME = "revoked-keys-v1"
_RETRY_DELAY = 1.0
_WATCH_TIMEOUT = 60.0
"""Bounds the delay after a lost watch event."""


def read_revoked_keys(data_directory: Path) -> dict[Digest, ClientId]:
    """Return the digest of each key whose revocation is saved, with the bank that had it."""
    return find_revoked_keys(list_lost_revocations(data_directory, "", ()))


def list_lost_revocations(
    data_directory: Path, replica_name: str, audit_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return the saved revocations of banks and observers that `audit_log` lacks."""
    saved = read_saved_operator_state(data_directory)
    saved_log, known_records = saved.audit_log if saved else (), set(audit_log)
    revoked_details = {_describe_revocation(key) for key in find_revoked_keys(saved_log)}
    records = [
        record
        for record in saved_log
        if record not in known_records
        and (record.action == "revoke-observer" or record.detail in revoked_details)
    ]
    known_details = {each.detail for each in (*audit_log, *saved_log) if each.action == "revoke"}
    directory = data_directory / _DIRECTORY_NAME
    for path in sorted(directory.iterdir()) if directory.exists() else ():
        key_digest, _, client_id = path.name.partition(".")
        if (detail := _describe_revocation(key_digest)) not in known_details:
            records.append(
                AuditRecord(
                    recorded_at=time.time(),
                    operator=replica_name,
                    action="revoke",
                    subject=client_id,
                    detail=detail,
                )
            )
    return records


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
        self, config: ReplicaConfig, gateway: EtcdGateway, metadata: MetadataStore
    ) -> None:
        self._name = config.name
        self._data_directory = config.data_directory
        self._gateway = gateway
        self._metadata = metadata
        self._saved_state: OperatorState | None = None

    async def repeat_lost_revocations(self) -> None:
        """Repeat each saved revocation that the audit log lacks, as it may after a restore."""
        await self._metadata.write_barrier()
        audit_log = await audit.read_audit_log(self._gateway)
        lost_records = await asyncio.to_thread(
            list_lost_revocations, self._data_directory, self._name, audit_log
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

    async def _save_state(self) -> int:
        """Return the etcd revision that the saved state is of."""
        state, revision = await read_operator_state(self._gateway)
        if state != self._saved_state:
            await asyncio.to_thread(save_operator_state, self._data_directory, state)
            self._saved_state = state
        return revision


def _describe_revocation(key_digest: Digest) -> str:
    return describe_change(None, Enrollment(0, key_digest, revoked=True))[1]

"""A replica's copy of the revoked keys, outside etcd, so that a restore cannot undo a revocation.

`revoked-keys-v1/` in the data directory has one empty file per key, named `DIGEST.BANK_ID`.
"""

import asyncio
import logging
import time
from collections.abc import Collection, Mapping
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.coordinator.audit import read_audit_log, record_operation
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import describe_change, find_revoked_keys
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord
from fedspectra.system.files import sync_directory

logger = logging.getLogger(__name__)

_DIRECTORY_NAME = "revoked-keys-v1"
_RETRY_DELAY = 1.0


def read_revoked_keys(data_directory: Path) -> dict[Digest, ClientId]:
    """Return the digest of each saved key, with the bank that had it."""
    directory = data_directory / _DIRECTORY_NAME
    names = [path.name.partition(".") for path in directory.iterdir()] if directory.exists() else []
    return {key_digest: client_id for key_digest, _, client_id in names}


def save_revoked_keys(data_directory: Path, keys: Mapping[Digest, ClientId]) -> None:
    """Add `keys` durably to those that `read_revoked_keys` returns."""
    if new_digests := keys.keys() - read_revoked_keys(data_directory).keys():
        directory = data_directory / _DIRECTORY_NAME
        directory.mkdir(exist_ok=True)
        for key_digest in new_digests:
            (directory / f"{key_digest}.{keys[key_digest]}").touch()
        sync_directory(directory)
        sync_directory(data_directory)


def apply_revocations(key_digests: Collection[Digest], enrollment: Enrollment | None) -> Enrollment:
    """Return the existing `enrollment`, revoked if its key is one of `key_digests`."""
    assert enrollment is not None
    if enrollment.revoked or enrollment.key_digest not in key_digests:
        return enrollment
    change_count = enrollment.change_count + 1
    return msgspec.structs.replace(enrollment, revoked=True, change_count=change_count)


class RevocationMirror:
    """Keeps one replica's saved keys equal to the revocations in the audit log."""

    def __init__(
        self, config: ReplicaConfig, gateway: EtcdGateway, metadata: MetadataStore
    ) -> None:
        self._config = config
        self._gateway = gateway
        self._metadata = metadata

    async def repeat_lost_revocations(self) -> None:
        """Revoke each saved key that the audit log lacks, as it may after a restore."""
        saved = await asyncio.to_thread(read_revoked_keys, self._config.data_directory)
        await self._metadata.write_barrier()
        for client_id, enrollment in self._metadata.view.state.enrollments.items():
            if apply_revocations(saved, enrollment) != enrollment:
                await self._metadata.change_enrollment(client_id, partial(apply_revocations, saved))
        audited = find_revoked_keys(await read_audit_log(self._gateway))
        for key_digest in saved.keys() - audited.keys():
            action, detail = describe_change(None, Enrollment(0, key_digest, revoked=True))
            record = AuditRecord(
                recorded_at=time.time(),
                operator=self._config.name,
                action=action,
                subject=saved[key_digest],
                detail=detail,
            )
            await record_operation(self._gateway, f"revoked-{key_digest}", record)
            logger.warning("revoked %s of %s again after a restore", detail, record.subject)

    async def run(self) -> None:
        """Save the revoked keys after each change of the enrollments, until cancelled."""
        saved_enrollments: Mapping[ClientId, Enrollment] | None = None

        def has_changed() -> bool:
            return self._metadata.view.state.enrollments is not saved_enrollments

        while True:
            await self._metadata.changed.wait_until(has_changed)
            enrollments = self._metadata.view.state.enrollments
            try:
                keys = find_revoked_keys(await read_audit_log(self._gateway))
                await asyncio.to_thread(save_revoked_keys, self._config.data_directory, keys)
                saved_enrollments = enrollments
            except (EtcdError, OSError) as error:
                logger.warning("saving the revoked keys will be repeated: %s", error)
                await asyncio.sleep(_RETRY_DELAY)

"""Recovery after a majority of the replicas has lost its data.

A restore runs on one stopped replica. It creates a one-member etcd cluster with a higher epoch,
which the other replicas join with their own etcd data discarded. Its first version is above the
operator's version floor, so no version number is used twice. `etcd.start_rule.select_epoch` decides
whether it takes effect.
"""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from fedspectra.coordinator.audit import create_audit_entry, read_audit_log
from fedspectra.coordinator.config import Genesis, ReplicaConfig, read_genesis
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.etcd.standalone import run_standalone_member
from fedspectra.coordinator.etcd.storage import (
    EpochTerm,
    MemberState,
    MemberStorage,
    open_member_storage,
)
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.metadata import MetadataStore, read_past_heads
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.base import ClientId, Digest, Message, compute_digest
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import BACKUP_BLOB_DIRECTORY, AuditRecord, Backup, read_backup
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

_RESTORE_KEY = "/fedspectra/restore"
_AUDIT_RECORDS_PER_KEY = 1000
_CONNECT_TIMEOUT = 2.0


class _RestoreRecord(Message, frozen=True):
    header_digest: Digest
    version_floor: int
    enrollments: dict[ClientId, Enrollment]


class _IncompleteVersionError(BlobNotFoundError):
    def __init__(self, version: int, digest: Digest) -> None:
        super().__init__(
            f"blob {digest} is missing or damaged. Copy it from the blobs directory of another "
            "replica or backup into this replica's."
        )
        self.version = version
        """Neither this version nor a later one can be restored."""


async def load_genesis(config: ReplicaConfig, gateway: EtcdGateway) -> Genesis:
    """Return what an etcd cluster without a version starts from: a restore, otherwise the kit."""
    genesis = read_genesis(config.kit_directory)
    items = (await gateway.read_range(_RESTORE_KEY)).items
    if not items:
        return genesis
    record = decode_message(items[0].value, _RestoreRecord)
    return msgspec.structs.replace(
        genesis,
        restored_header_digest=record.header_digest,
        version_floor=record.version_floor,
        enrollments=record.enrollments,
    )


async def restore_replica(
    config: ReplicaConfig, version_floor: int, backup_directory: Path | None
) -> Backup:
    """Restore from `backup_directory`, or from the replica's own data; return what was restored.

    The replica's etcd data is replaced in the last step, and is unchanged after an error.
    """
    await _check_replicas_are_stopped(config)
    async with open_member_storage(config.data_directory) as storage:
        if backup_directory is None:
            candidates = await _read_own_states(config, storage)
        else:
            backup = read_backup(backup_directory)
            if backup.authority_digest != read_authority_digest(config.kit_directory):
                raise InputError(f"{backup_directory} is the backup of another consortium.")
            # What the replica still knows must not be undone: a version number, or a revocation.
            with contextlib.suppress(InputError, EtcdError):
                own_state = (await _read_own_states(config, storage))[0]
                _check_version_floor(version_floor, own_state)
                if len(own_state.audit_log) > len(backup.audit_log):
                    backup = msgspec.structs.replace(
                        backup, enrollments=own_state.enrollments, audit_log=own_state.audit_log
                    )
            candidates = [backup]
        _check_version_floor(version_floor, candidates[0])
        staleness_limit = read_genesis(config.kit_directory).policy.rounds.staleness_limit
        disk = DiskStore(config.data_directory)
        backup = _select_complete_state(candidates, backup_directory, disk, staleness_limit)
        await _replace_member(config, storage, backup, version_floor)
    return backup


def _check_version_floor(version_floor: int, source: Backup) -> None:
    if version_floor < source.version:
        raise ConfigurationError(
            f"--version-floor is {version_floor}, but the data has version {source.version}. "
            "Pass at least the highest version that any bank has seen."
        )


async def _check_replicas_are_stopped(config: ReplicaConfig) -> None:
    for replica in config.replicas:
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT):
                _, writer = await asyncio.open_connection(*replica.peer_endpoint)
        except OSError:
            continue
        writer.transport.abort()
        raise ConfigurationError(
            f"replica {replica.name} is listening at {replica.url}. Stop every replica before "
            "a restore, because a restore makes them discard their etcd data."
        )


@contextlib.asynccontextmanager
async def _open_scratch_storage(storage: MemberStorage) -> AsyncIterator[MemberStorage]:
    """Yield an empty member directory on the file system of `storage`, whose lock covers it."""
    directory = storage.directory / "restore"
    shutil.rmtree(directory, ignore_errors=True)  # A killed restore leaves it behind.
    try:
        async with open_member_storage(directory) as scratch:
            yield scratch
    finally:
        shutil.rmtree(directory, ignore_errors=True)


async def _read_own_states(config: ReplicaConfig, storage: MemberStorage) -> list[Backup]:
    """Return the latest enrollments and audit log with each recent version, newest first."""
    if storage.read_log() is None:
        raise InputError(f"{config.data_directory} has no usable etcd data. Pass --backup.")
    async with _open_scratch_storage(storage) as copy:
        shutil.copytree(storage.data_directory, copy.data_directory)
        async with run_standalone_member(config, copy) as gateway:
            metadata = MetadataStore(gateway)
            await metadata.start_incarnation()
            audit_log = await read_audit_log(gateway)
            heads = await read_past_heads(gateway)
    if not metadata.is_initialized:
        raise InputError(
            f"{config.data_directory} has no version. After a restore, start the replicas; "
            "otherwise pass --backup."
        )
    authority_digest = read_authority_digest(config.kit_directory)
    enrollments = dict(metadata.view.state.enrollments)
    return [
        Backup(
            authority_digest=authority_digest,
            version=head.header.version,
            header_digest=head.header_digest,
            enrollments=enrollments,
            audit_log=audit_log,
        )
        for head in heads
    ]


def _select_complete_state(
    candidates: list[Backup], backup_directory: Path | None, disk: DiskStore, staleness_limit: int
) -> Backup:
    """Return the first of `candidates` whose blobs exist.

    A version commits once a majority has its blobs, so one replica's etcd can be ahead of its disk.
    """
    errors: list[_IncompleteVersionError] = []
    for candidate in candidates:
        if errors and candidate.version >= errors[-1].version:
            continue
        try:
            _collect_blobs(candidate, backup_directory, disk, staleness_limit)
        except _IncompleteVersionError as error:
            errors.append(error)
            continue
        if errors:
            logger.warning(
                "versions %d to %d are dropped, because this replica lacks some of their files",
                candidate.version + 1,
                candidates[0].version,
            )
        return candidate
    raise errors[0]


def _collect_blobs(
    backup: Backup, backup_directory: Path | None, disk: DiskStore, staleness_limit: int
) -> None:
    """Copy the blobs that `disk` lacks. A replica needs every header and the recent versions."""

    def collect_blob(digest: Digest, version: int) -> bytes:
        if (content := disk.read_blob(digest)) is not None:
            return content
        if backup_directory is not None:
            path = backup_directory / BACKUP_BLOB_DIRECTORY / digest
            if path.exists() and compute_digest(copy := path.read_bytes()) == digest:
                disk.write_blob(digest, [copy])
                return copy
        raise _IncompleteVersionError(version, digest)

    header_digest: Digest | None = backup.header_digest
    version, depth = backup.version, 0
    while header_digest is not None:
        header = decode_message(collect_blob(header_digest, version), VersionHeader)
        for digest in header.blob_digests:
            try:
                collect_blob(digest, header.version)
            except BlobNotFoundError as error:
                if depth <= staleness_limit:
                    raise
                logger.warning("version %d is restored in part: %s", header.version, error)
        header_digest, version, depth = header.parent_header_digest, header.version - 1, depth + 1


async def _replace_member(
    config: ReplicaConfig, storage: MemberStorage, backup: Backup, version_floor: int
) -> None:
    restore_record = AuditRecord(
        recorded_at=time.time(),
        operator=config.name,
        action="restore",
        subject=f"version {version_floor + 1}",
        detail=f"the state of version {backup.version}",
    )
    records = (*backup.audit_log, restore_record)
    writes = [
        create_audit_entry(f"restored-{start}", records[start : start + _AUDIT_RECORDS_PER_KEY])
        for start in range(0, len(records), _AUDIT_RECORDS_PER_KEY)
    ]
    record = _RestoreRecord(backup.header_digest, version_floor, backup.enrollments)
    writes.append(Put(_RESTORE_KEY, msgspec.json.encode(record)))
    state, log = storage.read_state(), storage.read_log()
    replaced_term = state.replaced_term or EpochTerm(state.epoch, log.position.term if log else 0)
    # The time orders restores on replicas whose disks are empty, which know no earlier epoch.
    epoch = max(state.epoch + 1, time.time_ns())
    async with _open_scratch_storage(storage) as staging:
        staging.write_state(MemberState(epoch=epoch, is_founder=True, replaced_term=replaced_term))
        async with run_standalone_member(config, staging) as gateway:
            for write in writes:
                await gateway.transact(success=[write])
        storage.replace_data(staging)

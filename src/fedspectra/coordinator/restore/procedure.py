"""The steps of the `restore` command."""

import asyncio
import time
from pathlib import Path

import msgspec

from fedspectra.coordinator.audit import create_audit_entry
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import find_revoked_keys
from fedspectra.coordinator.etcd.restore_rule import create_restored_state
from fedspectra.coordinator.etcd.standalone import run_standalone_member
from fedspectra.coordinator.etcd.status import MemberState
from fedspectra.coordinator.etcd.storage import (
    MemberStorage,
    open_member_storage,
    open_scratch_storage,
)
from fedspectra.coordinator.restore.blobs import select_complete_state
from fedspectra.coordinator.restore.local_state import (
    LocalStates,
    UnreadableDataError,
    read_local_states,
)
from fedspectra.coordinator.restore.record import create_restore_entry
from fedspectra.coordinator.revocations import (
    apply_revocations,
    read_revoked_keys,
    save_revoked_keys,
)
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE, SignedConfiguration
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.operator import AuditRecord, Backup, read_backup
from fedspectra.protocol.wire import decode_message

_AUDIT_RECORDS_PER_KEY = 1000
_CONNECT_TIMEOUT = 2.0


async def restore_replica(
    config: ReplicaConfig,
    version_floor: int,
    backup_directory: Path | None,
    *,
    discard_later_data: bool = False,
) -> Backup:
    """Restore from `backup_directory`, or from the replica's own data; return what was restored.

    `discard_later_data` permits dropping the later versions that the stopped replicas hold now.
    The replica's etcd data is replaced in the last step, and is unchanged after an error.
    """
    if backup_directory and (path := backup_directory / CONFIGURATION_FILE).exists():
        config.configuration.adopt_record(decode_message(path.read_bytes(), SignedConfiguration))
    await _check_replicas_are_stopped(config)
    async with open_member_storage(config.data_directory) as storage:
        try:
            local = await read_local_states(config, storage)
        except UnreadableDataError:
            if backup_directory is None or not discard_later_data:
                raise
            local = LocalStates()
        if exclusion := config.describe_exclusion():
            raise InputError(f"{exclusion}. Restore on another replica.")
        if local.states:
            _check_version_floor(version_floor, local.states[0])
            save_revoked_keys(config.data_directory, find_revoked_keys(local.states[0].audit_log))
        if backup_directory is not None:
            candidates = [_merge_backup(config, backup_directory, local, discard_later_data)]
            _check_version_floor(version_floor, candidates[0])
        elif not (candidates := list(local.states)):
            raise InputError(f"{config.data_directory} has no version in etcd. Pass --backup.")
        disk = DiskStore(config.data_directory)
        backup = select_complete_state(candidates, backup_directory, disk)
        revoked_keys = read_revoked_keys(config.data_directory)
        enrollments = {k: apply_revocations(revoked_keys, e) for k, e in backup.enrollments.items()}
        backup = msgspec.structs.replace(backup, enrollments=enrollments)
        data = storage.read_data()
        state = create_restored_state(
            data,
            # The time orders restores on replicas with empty disks, which know no earlier epoch.
            max(data.state.epoch + 1, time.time_ns()),
            is_complete=local.has_whole_log and backup.version >= local.states[0].version,
            discard_later_data=discard_later_data,
        )
        config.configuration.write_file()
        await _replace_member(config, storage, state, backup, version_floor)
    return backup


def _merge_backup(
    config: ReplicaConfig, backup_directory: Path, local: LocalStates, discard_later_data: bool
) -> Backup:
    """Return the backup in `backup_directory`, with the operator's later changes from `local`."""
    backup = read_backup(backup_directory)
    if backup.authority_digest != read_authority_digest(config.kit_directory):
        raise InputError(f"{backup_directory} is the backup of another consortium.")
    if not local.states:
        return backup
    latest = local.states[0]
    if latest.version > backup.version and not discard_later_data:
        raise InputError(
            f"{backup_directory} ends at version {backup.version}, but {config.data_directory} has "
            f"version {latest.version}. Omit --backup to keep the later versions, or pass "
            "--discard-later-data."
        )
    if len(latest.audit_log) <= len(backup.audit_log):
        return backup
    return msgspec.structs.replace(
        backup, enrollments=latest.enrollments, audit_log=latest.audit_log
    )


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


async def _replace_member(
    config: ReplicaConfig,
    storage: MemberStorage,
    state: MemberState,
    backup: Backup,
    version_floor: int,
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
    writes.append(create_restore_entry(backup, version_floor))
    async with open_scratch_storage(storage) as staging:
        staging.write_state(state)
        async with run_standalone_member(config, staging) as gateway:
            for write in writes:
                await gateway.transact(success=[write])
        storage.replace_data(staging)

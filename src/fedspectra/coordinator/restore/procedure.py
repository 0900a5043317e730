"""The steps of the `restore` command."""

import logging
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedspectra.coordinator.audit import create_audit_entry
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.etcd.restore_rule import can_found_restore, create_restored_state
from fedspectra.coordinator.etcd.root_header import read_identified_data
from fedspectra.coordinator.etcd.standalone import run_standalone_member
from fedspectra.coordinator.etcd.status import MemberState, RestoredContent
from fedspectra.coordinator.etcd.storage import (
    MemberStorage,
    open_member_storage,
    open_scratch_storage,
)
from fedspectra.coordinator.kit_revocations import read_recorded_configuration
from fedspectra.coordinator.restore.blobs import lacks_backup_blob, select_complete_point
from fedspectra.coordinator.restore.candidates import (
    add_scanned_points,
    includes_version,
    list_restore_points,
    list_version_ranges,
    read_header,
)
from fedspectra.coordinator.restore.floor import compute_version_floor
from fedspectra.coordinator.restore.local_state import (
    LocalStates,
    UnreadableDataError,
    read_local_states,
)
from fedspectra.coordinator.restore.log_replay import replay_transactions
from fedspectra.coordinator.restore.logged_changes import (
    includes_logged_changes,
    read_logged_transactions,
)
from fedspectra.coordinator.restore.operator_changes import (
    add_later_readmissions,
    find_amendments,
    merge_operator_states,
    remove_foreign_changes,
)
from fedspectra.coordinator.restore.record import RestoreRecord, create_restore_entries
from fedspectra.coordinator.restore.stopped_replicas import check_replicas_are_stopped
from fedspectra.coordinator.revocations import NOTIFICATION_PREFIX
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.request_size import split_by_size
from fedspectra.coordinator.storage.state_files import (
    PendingRestore,
    read_pending_restore,
    read_restore_points,
    read_saved_operator_state,
    save_operator_state,
    save_restore_point,
)
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE, SignedConfiguration
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.manifest import WEIGHTING_RULES, Manifest
from fedspectra.protocol.operator import (
    AuditRecord,
    Backup,
    OperatorState,
    RestorePoint,
    locate_backup_file,
    read_backup,
)
from fedspectra.protocol.wire import decode_message

logger = logging.getLogger(__name__)

MAX_SKIPPED_VERSION_COUNT = 10**15
_CHANGE_DIGEST_LENGTH = 12


class RestoreResult(NamedTuple):
    """The restored version, which the replicas publish as `version_floor` + 1."""

    version: int
    version_floor: int
    detail: str
    """The text of the restore's audit record."""


async def restore_replica(
    config: ReplicaConfig,
    version_floor: int | None,
    backup_path: Path | None,
    *,
    discard_later_data: bool = False,
) -> RestoreResult:
    """Restore from the backup directory or file `backup_path`, or from the replica's own data.

    Without `version_floor`, the floor is `compute_version_floor`. `discard_later_data` permits
    dropping the later versions that the stopped replicas hold now. The replica's etcd data is
    replaced in the last step, and is unchanged after an error.
    """
    backup = _load_backup(config, backup_path) if backup_path else None
    backup_directory = locate_backup_file(backup_path).parent if backup_path else None
    if recorded := read_recorded_configuration(config):
        config.configuration.adopt_record(recorded)
    await check_replicas_are_stopped(config, discard_later_data)
    async with open_member_storage(config.data_directory) as storage:
        disk = DiskStore(config.data_directory)
        saved_state = read_saved_operator_state(config.data_directory)
        try:
            local = await read_local_states(config, storage)
        except UnreadableDataError as error:
            if not (discard_later_data if backup else saved_state and read_restore_points(disk)):
                raise
            logger.warning(
                "continuing without etcd's data, which is unreadable: %s", error.__cause__
            )
            local = LocalStates()
        configuration = config.configuration.current
        if config.address not in config.replicas or not can_found_restore(
            config.name, configuration
        ):
            raise InputError(
                f"{config.describe_exclusion()}. Restore on another replica. If they have lost "
                f"their data, first copy {config.data_directory} to that one's data directory."
            )
        local_points = list_restore_points(disk, local.points)
        states = [each for each in (local.operator_state, saved_state) if each]
        if local_points and states and not local.has_whole_log:
            local_points, states = _add_logged_changes(storage, local_points, states)
        _check_version_floor(version_floor, local_points)
        local_audit_log = states[0].audit_log if states else ()
        if backup and backup_directory:
            candidates = _list_backup_candidates(
                disk, backup, backup_directory, local_points, local_audit_log, discard_later_data
            )
            _check_version_floor(version_floor, candidates)
        elif local_points and states:
            candidates = add_scanned_points(disk, local_points, local_audit_log)
        else:
            raise InputError(f"{config.data_directory} names no committed version. Pass --backup.")
        point = select_complete_point(candidates, backup_directory, disk, discard_later_data)
        pending_restores = [
            each
            for each in (local.pending_restore, read_pending_restore(config.data_directory))
            if each
        ]
        is_floor_explicit = version_floor is not None
        if version_floor is None:
            pending_floor = max((each.version_floor for each in pending_restores), default=0)
            version_floor = compute_version_floor(
                config.kit_directory, disk, [point, *local_points], pending_floor
            )
        elif version_floor > (limit := point.version + MAX_SKIPPED_VERSION_COUNT):
            raise ConfigurationError(f"--version-floor is {version_floor}; use at most {limit}.")
        if backup:
            if local_points:
                states = remove_foreign_changes(disk, point, local_points[0], states)
            states.append(backup.extract_part(OperatorState))
        operator_state = merge_operator_states(config, states)
        point = _add_pending_revocations(disk, point, local, backup, operator_state.audit_log)
        known_policies = dict(each.policy_change for each in pending_restores if each.policy_change)
        amendments, kept_changes, lost_changes, policy_change = find_amendments(
            disk, point, local_points, operator_state.audit_log, known_policies
        )
        record = RestoreRecord(
            point.header_digest, version_floor, operator_state.enrollments, point, amendments
        )
        audit_record = _create_audit_record(config, record, point, lost_changes)
        restored_root = point.header_digest if point.version == 0 else None
        data = read_identified_data(storage, config.data_directory, restored_root)
        is_complete = local.has_whole_log and includes_version(disk, point, local.points[0])
        if data.log and not (local.has_whole_log or data.is_damaged or data.state.is_joining):
            is_complete = includes_logged_changes(
                storage.wal_directory, data.log, point, operator_state
            )
        state = create_restored_state(
            data,
            # The time orders restores on replicas with empty disks, which know no earlier epoch.
            max(data.state.epoch + 1, time.time_ns()),
            is_complete=is_complete,
            discard_later_data=discard_later_data,
        )
        content = RestoredContent(
            version_ranges=list_version_ranges(disk, point, operator_state.audit_log),
            change_digests=_compute_change_digests(states),
            kept_amendments=frozenset(kept_changes),
            lost_amendments=frozenset(lost_changes),
            version_floor=version_floor,
            is_floor_explicit=is_floor_explicit,
        )
        state = replace(state, restored_content=content, restore_summary=content.create_summary())
        config.configuration.write_file()
        # With these, the restore can be repeated after its etcd data has been moved away.
        pending_restore = PendingRestore(version_floor=version_floor, policy_change=policy_change)
        save_operator_state(config.data_directory, operator_state, pending_restore)
        save_restore_point(disk, point)
        transactions = _list_transactions(operator_state, audit_record, record)
        await _replace_member(config, storage, state, transactions)
        _log_conditions(disk, point, local, discard_later_data)
    return RestoreResult(point.version, version_floor, audit_record.detail)


def _add_logged_changes(
    storage: MemberStorage, points: list[RestorePoint], states: list[OperatorState]
) -> tuple[list[RestorePoint], list[OperatorState]]:
    """Return `points` and `states` with the changes that the raft log in `storage` proves."""
    data = storage.read_data()
    if data.log is None or data.is_damaged or data.state.is_joining:
        return points, states
    transactions = read_logged_transactions(storage.wal_directory, data.log)
    latest = max(states, key=lambda state: len(state.audit_log))
    points, replayed = replay_transactions(transactions, points, latest)
    return points, [replayed if state is latest else state for state in states]


def _compute_change_digests(states: Sequence[OperatorState]) -> frozenset[str]:
    """Return `RestoredContent.change_digests` for the audit logs of `states`."""
    return frozenset(
        compute_digest(msgspec.json.encode(record))[:_CHANGE_DIGEST_LENGTH]
        for state in states
        for record in state.audit_log
        if record.action != "restore"
    )


def _log_conditions(
    disk: DiskStore, point: RestorePoint, local: LocalStates, discard_later_data: bool
) -> None:
    """Warn of the states of the other replicas in which the restore of `point` has no effect."""
    if local.points and local.points[0].version > point.version and not discard_later_data:
        # This replica's log cannot show what the others have, so it justifies no discard.
        logger.warning(
            "a replica whose etcd data has version %d cancels this restore, and may have files "
            "or later versions that this one lacks. Before you start any replica, run `fedspectra "
            "restore` on each other one that has data. Then start all; their logs name the next "
            "step",
            local.points[0].version,
        )
    header = read_header(disk, point.header_digest)
    content = disk.read_blob(header.manifest_digest) if header else None
    if content and decode_message(content, Manifest).weighting_rules < WEIGHTING_RULES:
        logger.warning(
            "an earlier release committed version %d. Upgrade every replica before you start it, "
            "because no earlier release can read this restore",
            point.version,
        )


def _load_backup(config: ReplicaConfig, backup_path: Path) -> Backup:
    """Return the backup at `backup_path`, and adopt its configuration if that is later."""
    backup = read_backup(backup_path)
    if backup.authority_digest != read_authority_digest(config.kit_directory):
        raise InputError(f"{backup_path} is the backup of another consortium.")
    if (path := locate_backup_file(backup_path).with_name(CONFIGURATION_FILE)).exists():
        config.configuration.adopt_record(decode_message(path.read_bytes(), SignedConfiguration))
    return backup


def _list_backup_candidates(
    disk: DiskStore,
    backup: Backup,
    backup_directory: Path,
    local_points: list[RestorePoint],
    local_audit_log: Sequence[AuditRecord],
    discard_later_data: bool,
) -> list[RestorePoint]:
    """Return the version of `backup`, after the later ones on `disk` that need its files.

    Without `discard_later_data`, raise InputError unless one of the two heads includes the other.
    """
    # The replica's record of the version has fields that a backup of format 2 lacks.
    matches = (point for point in local_points if point.header_digest == backup.header_digest)
    backup_point = next(matches, backup.extract_part(RestorePoint))
    if discard_later_data:
        return [backup_point]
    points = add_scanned_points(disk, local_points, local_audit_log)
    if not points or includes_version(disk, backup_point, points[0], backup_directory):
        return [backup_point]
    summary = (
        f"the backup ends at version {backup.version}, but the data directory has "
        f"version {points[0].version}"
    )
    advice = (
        "Omit --backup to keep the data directory's versions, or pass --discard-later-data to drop "
        "every replica's versions after the backup."
    )
    # The headers of the latest versions are missing on a replica that was catching up.
    head = next((each for each in points if read_header(disk, each.header_digest)), points[0])
    if head.version < backup.version and includes_version(
        disk, backup_point, head, backup_directory
    ):
        raise InputError(
            f"{summary}, whose files it lacks. Restore on a replica that has them, without "
            f"--backup. Only if none has a version after {backup.version}, pass "
            "--discard-later-data, which drops those versions on every replica."
        )
    if not includes_version(disk, head, backup_point, backup_directory):
        raise InputError(f"{summary}, and no intact headers join them into one history. {advice}")
    if local_points and not lacks_backup_blob(disk, backup_point, backup_directory):
        raise InputError(f"{summary}. {advice}")
    return [*(each for each in points if each.version > backup.version), backup_point]


def _add_pending_revocations(
    disk: DiskStore,
    point: RestorePoint,
    local: LocalStates,
    backup: Backup | None,
    audit_log: Sequence[AuditRecord],
) -> RestorePoint:
    """Return `point` with the revocations of readmitted banks that its detector state lacks."""
    point_log = None
    if local.operator_state and point == local.points[0]:
        point_log = local.operator_state.audit_log
    elif backup and point.header_digest == backup.header_digest:
        point_log = backup.audit_log
        client_ids = (*point.pending_revocations, *backup.pending_revocations)
        point = replace(point, pending_revocations=client_ids)
    return add_later_readmissions(disk, point, point_log, audit_log)


def _check_version_floor(version_floor: int | None, points: list[RestorePoint]) -> None:
    if points and version_floor is not None and version_floor < points[0].version:
        raise ConfigurationError(
            f"--version-floor is {version_floor}, but the data has version {points[0].version}. "
            "Omit it, or pass at least the highest version that any bank has seen."
        )


def _create_audit_record(
    config: ReplicaConfig, record: RestoreRecord, point: RestorePoint, lost_changes: list[str]
) -> AuditRecord:
    parts = [f"the state of version {point.version}"]
    for version, amendment in enumerate(record.amendments, start=record.version_floor + 2):
        parts.append(
            f"version {version} keeps the later {'policy' if amendment.policy else 'rollback'}"
        )
    parts += (f"{change} is lost, so repeat it" for change in lost_changes)
    return AuditRecord(
        recorded_at=time.time(),
        operator=config.name,
        action="restore",
        subject=f"version {record.version_floor + 1}",
        detail="; ".join(parts),
    )


def _list_transactions(
    state: OperatorState, audit_record: AuditRecord, record: RestoreRecord
) -> list[list[Put]]:
    """Return the writes of the restored etcd cluster, in groups that each fit into one request."""
    # One transaction per key, because the audit log is ordered by revision.
    writes = [
        create_audit_entry(f"restored-{index}", records)
        for index, records in enumerate(split_by_size((*state.audit_log, audit_record)))
    ]
    writes += (
        Put(NOTIFICATION_PREFIX + k, value) for k, value in state.notification_cursors.items()
    )
    writes += create_restore_entries(record)
    markers = [create_audit_entry(operation_id, []) for operation_id in state.operation_ids]
    return [*([write] for write in writes), *split_by_size(markers)]


async def _replace_member(
    config: ReplicaConfig, storage: MemberStorage, state: MemberState, transactions: list[list[Put]]
) -> None:
    async with open_scratch_storage(storage) as staging:
        staging.write_state(state)
        async with run_standalone_member(config, staging) as gateway:
            for writes in transactions:
                await gateway.transact(success=writes)
        storage.replace_data(staging)

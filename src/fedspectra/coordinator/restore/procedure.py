"""The `restore` command: reads the sources, and stores the plan on one stopped replica."""

import logging
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from fedspectra.coordinator.bank_directives import format_loss_name
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.restore_rule import create_epoch
from fedspectra.coordinator.etcd.status import MemberState
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.kit_revocations import read_recorded_configuration
from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.coordinator.restore.floor import compute_version_floor
from fedspectra.coordinator.restore.history import compute_change_digest
from fedspectra.coordinator.restore.plan import RestorePlan, plan_restore
from fedspectra.coordinator.restore.sources import (
    Source,
    add_bank_records,
    load_backup,
    load_data_directory,
    load_source,
)
from fedspectra.coordinator.restore.stopped_replicas import check_replicas_are_stopped
from fedspectra.coordinator.revocations import read_revocation_files
from fedspectra.coordinator.storage.checkpoint import (
    Checkpoint,
    UnpublishedRestore,
    save_checkpoint,
)
from fedspectra.coordinator.storage.directives import write_directives
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.proofs import read_proofs
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.bank_records import locate_directives
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import ConfigurationError, InputError, StorageError
from fedspectra.protocol.operator import AuditRecord, RestorePoint

logger = logging.getLogger(__name__)

MAX_SKIPPED_VERSION_COUNT = 10**15


class RestoreResult(NamedTuple):
    """The restored version, which the replicas publish as `version_floor` + 1."""

    version: int
    version_floor: int
    detail: str
    """The text of the restore's audit record."""
    losses: list[str]
    """Describes the versions that a source names, and the restored history lacks."""


async def restore_replica(
    config: ReplicaConfig,
    version_floor: int | None,
    backup_path: Path | None,
    *,
    source_paths: Sequence[Path] = (),
    discard_later_data: bool = False,
    is_dry_run: bool = False,
) -> RestoreResult:
    """Make the stopped replica of `config` the seed of a new cluster.

    It continues the newest complete version in its data directory, the backup at `backup_path`,
    and the data directories, checkpoints or backups at `source_paths`. `version_floor` defaults to
    `compute_version_floor`. With `is_dry_run`, only the result is computed.

    Raise InputError if that drops intact versions, unless `discard_later_data` is set. With it and
    `backup_path`, the backup's version continues. An error leaves the replica's state unchanged.
    """
    backup = load_backup(config, backup_path) if backup_path else None
    if recorded := read_recorded_configuration(config):
        config.configuration.adopt_record(recorded)
    if not is_dry_run:
        await check_replicas_are_stopped(config)
    async with open_member_storage(config.data_directory) as storage:
        sources = [await load_data_directory(config, storage, config.data_directory)]
        sources += [await load_source(config, storage, path) for path in source_paths]
        sources = [await add_bank_records(config, storage, source) for source in sources]
        sources += filter(None, [backup])
        if exclusion := config.describe_exclusion():
            raise InputError(
                f"{exclusion}. Restore on another replica, and pass a copy of "
                f"{config.data_directory} as --source."
            )
        directories = [source.directory for source in sources]
        files = StoredFiles(directories)
        plan = plan_restore(
            sources,
            files,
            read_revocation_files(config, directories),
            discards_losses=discard_later_data,
            required_source=backup if discard_later_data else None,
        )
        version_floor = _select_version_floor(config, version_floor, plan, sources, files)
        audit_record = _create_audit_record(config.name, plan, version_floor)
        losses = [loss.description for loss in plan.losses]
        result = RestoreResult(plan.point.version, version_floor, audit_record.detail, losses)
        if not discard_later_data:
            _check_losses(plan, backup, sources)
        if is_dry_run:
            return result
        disk = DiskStore(config.data_directory)
        _copy_versions(plan.point, files.add_bridges(plan.bridges), disk)
        for bank, record in (plan.state.directives or {}).items():
            if (content := files.read_directives(bank, record.digest)) is not None:
                path = locate_directives(config.data_directory, bank, record.digest)
                write_directives(path, [content])
            else:
                disk.record_loss(format_loss_name(record.digest))
        config.configuration.write_file()
        change_digests = plan.summary.change_digests | {compute_change_digest(audit_record)}
        summary = plan.summary._replace(change_digests=change_digests, version_floor=version_floor)
        checkpoint = Checkpoint(
            points=plan.retained_points,
            state=plan.state,
            linked_version=plan.point.version,
            authority_digest=read_authority_digest(config.kit_directory),
            restore_summary=summary,
            restore=UnpublishedRestore(
                point=plan.point,
                version_floor=version_floor,
                amendments=plan.amendments.amendments,
                audit_record=audit_record,
                bridges=plan.bridges,
                policy_change=plan.amendments.policy_change,
            ),
        )
        save_checkpoint(disk, checkpoint, retires_previous=True)
        epoch = create_epoch(storage.read_state().epoch, time.time_ns())
        storage.reset_data(
            MemberState(
                epoch=epoch, is_seed=True, restore_summary=summary, replica_name=config.name
            )
        )
    return result


def _check_losses(plan: RestorePlan, backup: Source | None, sources: Sequence[Source]) -> None:
    """Raise InputError if `plan` needs consent, or uses nothing of an older `backup`."""
    if any(loss.needs_consent for loss in plan.losses):
        descriptions = "; ".join(loss.description for loss in plan.losses)
        effect = "restore the backup's version" if backup else "accept that"
        raise InputError(
            f"the newest complete version is {plan.point.version}. Restoring it would lose "
            f"{descriptions}. Pass --backup or --source with any missing files, or "
            f"--discard-later-data to {effect}."
        )
    others = [source for source in sources if source is not backup and source.checkpoints]
    if (
        backup
        and others
        and (point := backup.checkpoints[0].points[0]).version < plan.point.version
    ):
        backup_files = StoredFiles([backup.directory])
        other_files = StoredFiles([source.directory for source in others])
        if not any(
            not _has_blob(other_files, digest) and _has_blob(backup_files, digest)
            for _, digest in _iterate_blobs(point, backup_files)
        ):
            raise InputError(
                f"the backup ends at version {point.version}, but the data directory has version "
                f"{plan.point.version}. Omit --backup to keep the later versions, or pass "
                "--discard-later-data to drop them."
            )


def _select_version_floor(
    config: ReplicaConfig,
    requested_floor: int | None,
    plan: RestorePlan,
    sources: Sequence[Source],
    files: StoredFiles,
) -> int:
    """Return `requested_floor` or else the default. Raise ConfigurationError if it is invalid."""
    now = time.time()
    versions = [
        (point.version, header.committed_at if header else now)
        for point in plan.known_points
        for header in [files.read_header(point.header_digest)]
    ]
    proofs = (header for source in sources for header in read_proofs(source.directory))
    versions += ((header.version, header.committed_at) for header in proofs)
    if requested_floor is None:
        restores = (each.restore for source in sources for each in source.checkpoints)
        versions += ((restore.version_floor, now) for restore in restores if restore)
        return compute_version_floor(config.kit_directory, versions)
    if requested_floor < (highest_version := max(versions)[0]):
        raise ConfigurationError(
            f"--version-floor is {requested_floor}, but the data has version {highest_version}. "
            "Omit it, or pass at least the highest version that any bank has seen."
        )
    if requested_floor > (limit := plan.point.version + MAX_SKIPPED_VERSION_COUNT):
        raise ConfigurationError(f"--version-floor is {requested_floor}; use at most {limit}.")
    return requested_floor


def _create_audit_record(replica_name: str, plan: RestorePlan, version_floor: int) -> AuditRecord:
    parts = [f"the state of version {plan.point.version}"]
    for version, amendment in enumerate(plan.amendments.amendments, start=version_floor + 2):
        parts.append(
            f"version {version} keeps the later {'policy' if amendment.policy else 'rollback'}"
        )
    parts += (f"{change} is lost, so repeat it" for change in plan.amendments.lost_changes)
    return AuditRecord(
        recorded_at=time.time(),
        operator=replica_name,
        action="restore",
        subject=f"version {version_floor + 1}",
        detail="; ".join(parts),
    )


def _iterate_blobs(point: RestorePoint, files: StoredFiles) -> Iterator[tuple[int, Digest]]:
    """Yield the version and the digest of each blob in the history of `point`, newest first."""
    for header_digest, header in files.iterate_headers(point.header_digest):
        yield from ((header.version, digest) for digest in (header_digest, *header.blob_digests))


def _has_blob(files: StoredFiles | DiskStore, digest: Digest) -> bool:
    try:
        return files.read_blob(digest) is not None
    except StorageError:
        return False


def _copy_versions(point: RestorePoint, files: StoredFiles, disk: DiskStore) -> None:
    """Copy the blobs in the history of `point` that `disk` lacks, or else record their loss."""
    for digest, _ in files.iterate_headers(point.header_digest):
        if digest not in disk.packs.intact_names and (pack := files.read_pack(digest)):
            disk.write_pack(digest, [pack])
    for version, digest in _iterate_blobs(point, files):
        if _has_blob(disk, digest):
            continue
        if (content := files.read_blob(digest)) is not None:
            disk.write_blob(digest, [content])
        else:
            logger.warning(
                "version %d is restored in part: blob %s is missing or damaged. The replicas "
                "recover it once one of them has it in its blobs directory",
                *(version, digest),
            )
            disk.record_loss(digest)

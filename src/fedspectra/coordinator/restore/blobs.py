"""The files that a restored version needs."""

import logging
from collections.abc import Sequence
from pathlib import Path

from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.coordinator.storage.totals import decode_previous_name, read_totals_file
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.operator import (
    BACKUP_BLOB_DIRECTORY,
    BACKUP_TOTALS_DIRECTORY,
    RestorePoint,
)
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)


class _IncompleteVersionError(BlobNotFoundError):
    def __init__(self, version: int, digest: Digest) -> None:
        super().__init__(
            f"blob {digest} is missing or damaged. Copy the blobs and packs directories of "
            "another replica or a backup into this replica's data directory."
        )
        self.version = version
        """Neither this version nor a later one can be restored."""


def select_complete_point(
    candidates: Sequence[RestorePoint], backup_directory: Path | None, disk: DiskStore
) -> RestorePoint:
    """Return the first of `candidates` whose blobs exist, after copying its files to `disk`.

    A version commits once a majority has its blobs, so one replica's etcd can be ahead of its disk.
    """
    errors: list[_IncompleteVersionError] = []
    for candidate in candidates:
        if errors and candidate.version >= errors[-1].version:
            continue
        try:
            missing_names = _collect_blobs(candidate, backup_directory, disk)
        except _IncompleteVersionError as error:
            errors.append(error)
            continue
        if errors:
            logger.warning(
                "versions %d to %d are dropped, because this replica lacks some of their files",
                candidate.version + 1,
                candidates[0].version,
            )
        for name in (*missing_names, *_collect_totals(candidate, backup_directory, disk)):
            disk.record_loss(name)
        return candidate
    raise errors[0]


def _collect_blobs(
    point: RestorePoint, backup_directory: Path | None, disk: DiskStore
) -> list[Digest]:
    """Copy the blobs that `disk` lacks, and return those of old versions that are missing.

    A replica needs every header and the recent versions.
    """
    missing_digests = []

    def collect_blob(digest: Digest, version: int) -> bytes:
        if (content := disk.read_blob(digest)) is not None:
            return content
        if backup_directory is not None:
            path = backup_directory / BACKUP_BLOB_DIRECTORY / digest
            if path.exists() and compute_digest(copy := path.read_bytes()) == digest:
                disk.write_blob(digest, [copy])
                return copy
        raise _IncompleteVersionError(version, digest)

    head = decode_message(collect_blob(point.header_digest, point.version), VersionHeader)
    policy = decode_message(collect_blob(head.manifest_digest, point.version), Manifest).policy
    header_digest: Digest | None = point.header_digest
    version, depth = point.version, 0
    while header_digest is not None:
        header = decode_message(collect_blob(header_digest, version), VersionHeader)
        for digest in header.blob_digests:
            try:
                collect_blob(digest, header.version)
            except BlobNotFoundError as error:
                if depth <= policy.rounds.staleness_limit:
                    raise
                logger.warning("version %d is restored in part: %s", header.version, error)
                missing_digests.append(digest)
        header_digest, version, depth = header.parent_header_digest, header.version - 1, depth + 1
    return missing_digests


def _collect_totals(
    point: RestorePoint, backup_directory: Path | None, disk: DiskStore
) -> set[str]:
    """Copy the private files that `disk` lacks, and return the missing ones that are referenced."""
    missing_names, visited_names, pending = set(), set(), list(point.totals_files)
    while pending:
        if (name := pending.pop()) in visited_names:
            continue
        visited_names.add(name)
        content = read_totals_file(disk.totals_directory, name)
        if content is None and backup_directory is not None:
            content = read_totals_file(backup_directory / BACKUP_TOTALS_DIRECTORY, name)
            if content is not None:
                disk.write_totals_file(name, [content])
        if content is None:
            missing_names.add(name)
        elif name != point.disagreements_name:
            pending += filter(None, [decode_previous_name(content)])
    if missing_names.intersection(point.totals_records):
        logger.warning(
            "the control totals of version %d are missing. Unless another replica has them, repeat "
            "each `accept-baseline` of a reconciliation incident",
            point.version,
        )
    return missing_names

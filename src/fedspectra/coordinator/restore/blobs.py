"""The files that a restored version needs."""

import logging
from pathlib import Path

from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.operator import BACKUP_BLOB_DIRECTORY, Backup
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


def select_complete_state(
    candidates: list[Backup], backup_directory: Path | None, disk: DiskStore
) -> Backup:
    """Return the first of `candidates` whose blobs exist.

    A version commits once a majority has its blobs, so one replica's etcd can be ahead of its disk.
    """
    errors: list[_IncompleteVersionError] = []
    for candidate in candidates:
        if errors and candidate.version >= errors[-1].version:
            continue
        try:
            _collect_blobs(candidate, backup_directory, disk)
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


def _collect_blobs(backup: Backup, backup_directory: Path | None, disk: DiskStore) -> None:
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

    head = decode_message(collect_blob(backup.header_digest, backup.version), VersionHeader)
    policy = decode_message(collect_blob(head.manifest_digest, backup.version), Manifest).policy
    header_digest: Digest | None = backup.header_digest
    version, depth = backup.version, 0
    while header_digest is not None:
        header = decode_message(collect_blob(header_digest, version), VersionHeader)
        for digest in header.blob_digests:
            try:
                collect_blob(digest, header.version)
            except BlobNotFoundError as error:
                if depth <= policy.rounds.staleness_limit:
                    raise
                logger.warning("version %d is restored in part: %s", header.version, error)
        header_digest, version, depth = header.parent_header_digest, header.version - 1, depth + 1

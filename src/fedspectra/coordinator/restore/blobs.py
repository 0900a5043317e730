"""The files that a restored version needs."""

import logging
import sys
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

from fedspectra.coordinator.restore.candidates import iterate_headers, read_backup_blob
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.coordinator.storage.state_files import read_catch_up_marker
from fedspectra.coordinator.storage.totals import decode_previous_name, read_totals_file
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.operator import BACKUP_TOTALS_DIRECTORY, RestorePoint
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)


class _IncompleteVersionError(BlobNotFoundError):
    def __init__(self, version: int, digest: Digest) -> None:
        super().__init__(
            f"blob {digest} is missing or damaged. Copy the blobs and packs directories of "
            "another replica or a backup into this replica's data directory."
        )
        self.digest = digest
        self.version = version
        """Neither this version nor a later one can be restored."""


def select_complete_point(
    candidates: Sequence[RestorePoint],
    backup_directory: Path | None,
    disk: DiskStore,
    discard_later_data: bool,
) -> RestorePoint:
    """Return the first of `candidates` whose blobs exist, after copying its files to `disk`.

    A version commits once a majority has its blobs, so one replica's etcd can be ahead of its disk.
    Without `discard_later_data`, only the versions of such an unfinished copy are dropped.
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
        if errors and not discard_later_data:
            _check_fallback(candidate, candidates, errors, disk)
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


def lacks_backup_blob(disk: DiskStore, point: RestorePoint, backup_directory: Path) -> bool:
    """Return whether the backup that ends at `point` has an intact blob that `disk` lacks."""
    digests = [point.header_digest]
    for header in iterate_headers(disk, point.header_digest, backup_directory):
        digests += filter(None, (*header.blob_digests, header.parent_header_digest))
    return any(
        disk.read_blob(digest) is None and read_backup_blob(backup_directory, digest) is not None
        for digest in digests
    )


def _check_fallback(
    fallback: RestorePoint,
    candidates: Sequence[RestorePoint],
    errors: Sequence[_IncompleteVersionError],
    disk: DiskStore,
) -> None:
    """Raise InputError if `fallback` drops an intact version, unless the replica was catching up.

    Such a replica lacks only files that it never had, and has no damaged one. It may have some of
    the latest versions, but no pack of them and not all that a replica needs to serve one.
    """
    first_version = read_catch_up_marker(disk)
    is_unfinished_copy = first_version is not None and errors[-1].version >= first_version
    is_damaged = bool(
        {error.digest for error in errors}.intersection(disk.list_blobs(sys.maxsize))
        # The marker follows a version after a delay, and a crash can come first.
        or any(disk.has_write_record(error.digest) for error in errors)
        or {path.name for path in disk.packs.path.iterdir()} - disk.packs.intact_names
    )
    for point in candidates:
        if point.version <= fallback.version or not _has_versions(disk, point, 1):
            continue
        if (
            not is_unfinished_copy
            or is_damaged
            or point.header_digest in disk.packs.intact_names
            or _has_recent_versions(disk, point)
        ):
            raise InputError(
                f"blob {errors[-1].digest} is missing or damaged, so the newest complete version "
                f"is {fallback.version}. Restoring it would drop version {point.version}, whose "
                "files are intact. Pass --backup with a backup that has the blob, copy the blobs "
                "and packs directories of another replica into this replica's data directory, or "
                "restore on another replica. If no replica has the blob, pass --discard-later-data "
                "without --backup, on the replica with the newest files."
            )


def _has_versions(disk: DiskStore, point: RestorePoint, version_count: int) -> bool:
    """Return whether `disk` has every blob of the `version_count` versions that end at `point`."""
    headers = list(islice(iterate_headers(disk, point.header_digest), version_count))
    return len(headers) == version_count and all(
        disk.read_blob(digest) is not None for header in headers for digest in header.blob_digests
    )


def _has_recent_versions(disk: DiskStore, point: RestorePoint) -> bool:
    """Return whether `disk` has the versions within the staleness limit of the intact `point`."""
    header = next(iterate_headers(disk, point.header_digest))
    policy = decode_message(disk.read_blob(header.manifest_digest) or b"", Manifest).policy
    return _has_versions(disk, point, policy.rounds.staleness_limit + 1)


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
        if (content := read_backup_blob(backup_directory, digest)) is not None:
            disk.write_blob(digest, [content])
            return content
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

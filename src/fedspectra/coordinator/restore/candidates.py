"""The committed versions that a stopped replica's data directory knows of."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.storage.disk import DiskStore, read_file
from fedspectra.coordinator.storage.state_files import read_restore_points
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.operator import BACKUP_BLOB_DIRECTORY, AuditRecord, RestorePoint
from fedspectra.protocol.wire import VersionHeader, decode_message

_MAX_HEADER_BYTES = 4096


def list_restore_points(disk: DiskStore, etcd_points: Sequence[RestorePoint]) -> list[RestorePoint]:
    """Return `etcd_points`, which are newest first, merged with the saved heads in that order.

    A saved head above etcd's counts only if it descends from it. Otherwise a restore dropped it.
    """
    points = {point.header_digest: point for point in reversed(etcd_points)}
    for point in read_restore_points(disk):
        if (
            not etcd_points
            or point.version < etcd_points[0].version
            or includes_version(disk, point, etcd_points[0])
        ):
            points.setdefault(point.header_digest, point)
    return sorted(points.values(), key=lambda point: point.version, reverse=True)


def add_scanned_points(
    disk: DiskStore, points: Sequence[RestorePoint], audit_log: Sequence[AuditRecord]
) -> list[RestorePoint]:
    """Return `points` and the versions below the first that the files prove, newest first.

    A header is committed if it ends a pack or is another header's parent. One without a child may
    be a proposal that lost, so it never counts. Neither does a version that a restore discarded.
    """
    digests = set(disk.packs.intact_names)
    for content in filter(None, map(disk.read_blob, disk.list_blobs(_MAX_HEADER_BYTES))):
        with contextlib.suppress(ValueError, msgspec.DecodeError):
            if parent := msgspec.json.decode(content, type=VersionHeader).parent_header_digest:
                digests.add(parent)
    merged = list(points)
    for digest in digests - {point.header_digest for point in points}:
        header = read_header(disk, digest)
        if header and (not points or header.version < points[0].version):
            merged.append(RestorePoint(version=header.version, header_digest=digest))
    merged.sort(key=lambda point: point.version, reverse=True)
    if merged:
        for skipped in _list_skipped_ranges(audit_log, merged[0].version):
            merged = [point for point in merged if point.version not in skipped]
    return _remove_discarded_points(disk, merged)


def parse_audit_version(text: str) -> int:
    """Return the first version that an audit record's subject or detail names."""
    match = re.search("version ([0-9]+)", text)
    assert match, f"the audit text {text!r} names no version"
    return int(match[1])


def _list_skipped_ranges(audit_log: Sequence[AuditRecord], head_version: int) -> list[range]:
    """Return the numbers that the restores in the history of `head_version` skipped.

    Unlike the headers, `audit_log` shows them also if the version after a restore is lost.
    """
    ranges, last_version = [], head_version
    for record in reversed(audit_log):
        # A later restore may have discarded the version that this one published.
        if record.action == "restore" and (
            (published_version := parse_audit_version(record.subject)) <= last_version
        ):
            last_version = parse_audit_version(record.detail)
            ranges.append(range(last_version + 1, published_version))
    return ranges


def _remove_discarded_points(disk: DiskStore, points: list[RestorePoint]) -> list[RestorePoint]:
    """Return `points`, which are newest first, without those that a later one's headers skip."""
    kept_points: list[RestorePoint] = []
    ancestor_digests: set[Digest | None] = set()
    oldest_version = None
    for point in points:
        if oldest_version is None or point.version < oldest_version:
            for header in iterate_headers(disk, point.header_digest):
                ancestor_digests.add(header.parent_header_digest)
                oldest_version = header.version
            kept_points.append(point)
        elif point.header_digest in ancestor_digests:
            kept_points.append(point)
    return kept_points


def read_backup_blob(backup_directory: Path | None, digest: Digest) -> bytes | None:
    """Return the backup's blob, or None if there is no backup or no intact copy in it."""
    if backup_directory is None:
        return None
    content = read_file(backup_directory / BACKUP_BLOB_DIRECTORY / digest)
    return content if content is not None and compute_digest(content) == digest else None


def read_header(
    disk: DiskStore, digest: Digest, backup_directory: Path | None = None
) -> VersionHeader | None:
    """Return the header with `digest`, or None if neither `disk` nor the backup has it intact."""
    content = disk.read_blob(digest) or read_backup_blob(backup_directory, digest)
    return decode_message(content, VersionHeader) if content else None


def iterate_headers(
    disk: DiskStore, digest: Digest | None, backup_directory: Path | None = None
) -> Iterator[VersionHeader]:
    """Yield the header with `digest` and its ancestors, newest first, as far as they are intact."""
    while digest and (header := read_header(disk, digest, backup_directory)):
        yield header
        digest = header.parent_header_digest


def list_version_ranges(
    disk: DiskStore, point: RestorePoint, audit_log: Sequence[AuditRecord]
) -> tuple[tuple[Digest, int], ...]:
    """Return `RestoredContent.version_ranges` for `point`, whose headers are all on `disk`."""
    # A restore with the lowest floor skips no number, so only `audit_log` shows it.
    published_versions = {each.stop for each in _list_skipped_ranges(audit_log, point.version)}
    ranges: list[tuple[Digest, int]] = []
    digest: Digest | None = point.header_digest
    child_version = None
    while digest and (header := read_header(disk, digest)):
        is_same_run = (
            child_version == header.version + 1 and child_version not in published_versions
        )
        last_version = ranges.pop()[1] if is_same_run else header.version
        ranges.append((digest, last_version))
        digest, child_version = header.parent_header_digest, header.version
    return tuple(ranges)


def includes_version(
    disk: DiskStore,
    point: RestorePoint,
    ancestor: RestorePoint,
    backup_directory: Path | None = None,
) -> bool:
    """Return whether `point` is `ancestor`, or intact headers lead from `point` to `ancestor`."""
    for header in iterate_headers(disk, point.header_digest, backup_directory):
        if header.version <= ancestor.version:
            break
        if header.parent_header_digest == ancestor.header_digest:
            return True
    return point.header_digest == ancestor.header_digest

"""Which versions belong to a source's history, and how a `RestoreSummary` names them."""

import re
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint

_CHANGE_DIGEST_LENGTH = 12
_RECENT_RANGE_COUNT = 32
"""A replica that lacks old headers still finds its head among this many of the latest."""


def list_version_ranges(files: StoredFiles, point: RestorePoint) -> dict[Digest, int]:
    """Return `RestoreSummary.version_ranges` for `point`, as far as `files` has its headers.

    A range begins at version 0, at each restore, and at each recent version. It ends at `point`, or
    before the next restore or gap.
    """
    ranges, last_version, parent_digest = {}, point.version, None
    for index, (digest, header) in enumerate(files.iterate_headers(point.header_digest)):
        last_version = last_version if digest == parent_digest else header.version
        is_first = header.origin in ("initial", "restore")
        if is_first or index < _RECENT_RANGE_COUNT:
            ranges[digest] = last_version
        parent_digest = None if is_first else header.parent_header_digest
    return ranges


def compute_change_digest(record: AuditRecord) -> str:
    """Return the element of `RestoreSummary.change_digests` that stands for `record`."""
    return compute_digest(msgspec.json.encode(record))[:_CHANGE_DIGEST_LENGTH]


def compute_change_digests(states: Iterable[OperatorState]) -> frozenset[str]:
    """Return `RestoreSummary.change_digests` for the audit logs of `states`."""
    return frozenset(
        compute_change_digest(record)
        for state in states
        for record in state.audit_log
        if record.action != "restore"
    )


def add_scanned_points(
    files: StoredFiles,
    directory: Path,
    points: Sequence[RestorePoint],
    audit_log: Sequence[AuditRecord],
) -> list[RestorePoint]:
    """Return `points`, and the versions below the first that the files in `directory` prove.

    `points` and the result are newest first. A version that a restore discarded, according to the
    headers or to `audit_log`, is left out.
    """
    merged = list(points)
    for digest in files.list_committed_headers(directory) - {each.header_digest for each in points}:
        header = files.read_header(digest)
        if header and (not points or header.version < points[0].version):
            merged.append(RestorePoint(version=header.version, header_digest=digest))
    merged.sort(key=lambda point: point.version, reverse=True)
    if merged:
        for skipped in list_skipped_ranges(audit_log, merged[0].version):
            merged = [point for point in merged if point.version not in skipped]
    return _remove_discarded_points(files, merged)


def parse_audit_version(text: str) -> int:
    """Return the first version that an audit record's subject or detail names."""
    match = re.search("version ([0-9]+)", text)
    assert match, f"the audit text {text!r} names no version"
    return int(match[1])


def list_skipped_ranges(audit_log: Sequence[AuditRecord], head_version: int) -> list[range]:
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


def _remove_discarded_points(files: StoredFiles, points: list[RestorePoint]) -> list[RestorePoint]:
    """Return `points`, which are newest first, without those that a later one's headers skip."""
    kept_points: list[RestorePoint] = []
    ancestor_digests: set[Digest | None] = set()
    oldest_version = None
    for point in points:
        if oldest_version is None or point.version < oldest_version:
            for _, header in files.iterate_headers(point.header_digest):
                ancestor_digests.add(header.parent_header_digest)
                oldest_version = header.version
            kept_points.append(point)
        elif point.header_digest in ancestor_digests:
            kept_points.append(point)
    return kept_points

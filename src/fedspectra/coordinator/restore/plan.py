"""What a restore keeps and loses. A pure function of its sources, whose files it only reads."""

import bisect
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedspectra.coordinator.etcd.status import RestoreSummary
from fedspectra.coordinator.restore.bank_records import merge_certificates, merge_directives
from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.coordinator.restore.history import (
    add_scanned_points,
    compute_change_digests,
    list_version_ranges,
)
from fedspectra.coordinator.restore.operator_changes import (
    RestoredAmendments,
    add_later_readmissions,
    find_amendments,
    list_branch_changes,
    merge_operator_states,
    remove_foreign_changes,
)
from fedspectra.coordinator.restore.sources import Source
from fedspectra.coordinator.storage.checkpoint import MAX_POINT_COUNT, Checkpoint
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import InputError, StorageError
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint
from fedspectra.protocol.wire import Bridges, VersionHeader

MAX_BRIDGE_COUNT = 16
"""Each later header lists the bridges, and a header must stay below 4,096 bytes."""


class Loss(NamedTuple):
    """Versions or files that a source names, and the restored history lacks."""

    description: str
    needs_consent: bool
    """False if no source has had their files, so that no restore of these sources keeps them."""


class RestorePlan(NamedTuple):
    """The state with which the restored cluster continues."""

    point: RestorePoint
    bridges: Bridges
    """The new gaps in the history of `point`."""
    state: OperatorState
    amendments: RestoredAmendments
    losses: list[Loss]
    summary: RestoreSummary
    """Without the version floor."""
    known_points: list[RestorePoint]
    """Every version that a source names, newest first."""
    retained_points: tuple[RestorePoint, ...]
    """Those from which a repetition of the restore chooses."""


def plan_restore(
    sources: Sequence[Source],
    files: StoredFiles,
    revocations: Sequence[AuditRecord] = (),
    *,
    discards_losses: bool = False,
    required_source: Source | None = None,
) -> RestorePlan:
    """Return the restore of the newest complete version in `required_source`, or in `sources`.

    A version is complete if `files` has its own blobs, and every earlier header that was not lost
    from the source's disk. Lost ones are bridged, which is a loss that needs consent.
    The operator's changes are those of all `sources`, with the audit records `revocations`.
    With `discards_losses`, the summary also covers what is lost, so that its holders join.

    Raise InputError if `sources` name no version, and StorageError if none is complete.
    """
    histories = [(source, _list_points(source, files)) for source in sources]
    known_points = [point for _, points in histories for point in points]
    known_points.sort(key=lambda point: point.version, reverse=True)
    checkpoints = [checkpoint for source in sources for checkpoint in source.checkpoints]
    if not (known_points and any(each.has_state for each in checkpoints)):
        causes = (
            f"{s.path} {_describe_read_error(s) or 'names no committed version'}" for s in sources
        )
        raise InputError(f"{'; '.join(causes)}. Pass --backup, or restore on another replica.")
    candidates = next((points for each, points in histories if each is required_source), None)
    point, bridges = _select_complete_point(candidates or known_points, histories, files)
    files = files.add_bridges(bridges)
    chain = dict(files.iterate_headers(point.header_digest))
    states = [
        remove_foreign_changes(each.state) if _has_other_root(points, chain, files) else each.state
        for source, points in histories
        for each in source.checkpoints
    ]
    state = merge_operator_states(states, revocations)
    directives, incomplete_banks = merge_directives(states, files)
    state = replace(state, certificates=merge_certificates(states), directives=directives)
    point = _add_pending_revocations(point, files, checkpoints, state)
    restores = [each.restore for each in checkpoints if each.restore]
    policies = dict(each.policy_change for each in restores if each.policy_change)
    amendments = find_amendments(files, point, known_points, state.audit_log, policies)
    amendments.lost_changes.extend(list_branch_changes(checkpoints, state.audit_log, point.version))
    gaps = _list_gaps(chain, bridges)
    losses = [
        Loss(f"{_describe_versions(gap[0], gap[-1])}, because headers are missing or damaged", True)
        for gap in gaps
    ]
    losses += (
        Loss(f"the latest erasures and pin of {bank}, until its client stores them again", False)
        for bank in incomplete_banks
    )
    ranges = list(list_version_ranges(files, point).items())
    for source, points in histories:
        lost_points = [each for each in points if each.header_digest not in chain]
        other_points = [
            each for each in lost_points if all(each.version not in gap for gap in gaps)
        ]
        if loss := _describe_loss(source, other_points, files, chain):
            losses.append(loss)
        if discards_losses or not loss:
            ranges += _list_covered_ranges(source, lost_points, files)
    summary = RestoreSummary(
        tuple(dict(sorted(ranges)).items()),
        compute_change_digests(each.state for each in checkpoints)
        | compute_change_digests([state]),
        frozenset(amendments.lost_changes),
    )
    retained = {
        each.header_digest: each
        for each in reversed(known_points)
        if each.header_digest in chain or not discards_losses
    } | {point.header_digest: point}
    latest_points = [*reversed(retained.values())][:MAX_POINT_COUNT]
    retained_points = tuple(latest_points if point in latest_points else [*latest_points, point])
    return RestorePlan(
        point, bridges, state, amendments, losses, summary, known_points, retained_points
    )


def _list_points(source: Source, files: StoredFiles) -> list[RestorePoint]:
    """Return the committed versions in the history of `source`, newest first."""
    points = [point for checkpoint in source.checkpoints for point in checkpoint.points]
    points.sort(key=lambda point: point.version, reverse=True)
    audit_log = source.checkpoints[0].state.audit_log if source.checkpoints else ()
    return add_scanned_points(files, source.directory, points, audit_log)


def _select_complete_point(
    candidates: Sequence[RestorePoint],
    histories: Sequence[tuple[Source, Sequence[RestorePoint]]],
    files: StoredFiles,
) -> tuple[RestorePoint, Bridges]:
    """Return the first complete one of `candidates`, with the bridges that it needs."""
    for point in filter(lambda each: files.has_version(each.header_digest), candidates):
        for source, points in histories:
            bridges = _find_bridges(point, source, points, files) if point in points else None
            if bridges is not None:
                return point, bridges
    first = candidates[0]
    header, lost = (
        files.read_header(first.header_digest),
        files.find_lost_header(first.header_digest),
    )
    digests = (*(lost[:1] if lost else ()), *(header.blob_digests if header else ()))
    raise StorageError(
        f"blob {next(each for each in digests if files.read_blob(each) is None)}, which version "
        f"{first.version} needs, is missing or damaged. Pass --source with a backup or another "
        "replica's data directory."
    )


def _find_bridges(
    point: RestorePoint, source: Source, points: Sequence[RestorePoint], files: StoredFiles
) -> Bridges | None:
    """Return a bridge to one of the `points` of `source` for each lost header before `point`.

    Return None if `source` has never had such a header, as in a replica that was catching up.
    """
    limits = [each.linked_version for each in source.checkpoints if each.linked_version is not None]
    header = files.read_header(point.header_digest)
    max_count = MAX_BRIDGE_COUNT - len((header and header.bridges) or ())
    if point.version > min(limits, default=point.version):
        max_count = 0
    bridges: Bridges = {}
    while lost := files.add_bridges(bridges).find_lost_header(point.header_digest):
        digest, child_version = lost
        if child_version is None or len(bridges) >= max_count:
            return None
        earlier_digests = (
            each.header_digest for each in points if each.version < child_version - 1
        )
        bridges[digest] = next(filter(files.read_header, earlier_digests), None)
    return bridges


def _list_gaps(chain: Mapping[Digest, VersionHeader], bridges: Bridges) -> list[range]:
    """Return the version numbers that each of the new `bridges` in `chain` skips."""
    versions = sorted(header.version for header in chain.values())
    starts = (chain[digest].version + 1 if digest else 0 for digest in bridges.values())
    return [range(start, versions[bisect.bisect_left(versions, start)]) for start in starts]


def _describe_versions(first: int, last: int) -> str:
    return f"version {last}" if first == last else f"versions {first} to {last}"


def _has_other_root(
    points: Sequence[RestorePoint], chain: Mapping[Digest, VersionHeader], files: StoredFiles
) -> bool:
    """Return whether the first of `points` descends from another version 0 than `chain`."""
    headers = files.iterate_headers(points[0].header_digest if points else None)
    return len({digest for digest, header in (*headers, *chain.items()) if header.version == 0}) > 1


def _add_pending_revocations(
    point: RestorePoint, files: StoredFiles, checkpoints: Sequence[Checkpoint], state: OperatorState
) -> RestorePoint:
    """Return the fullest record of `point`, with the readmissions in `state` that it lacks."""
    matches = [
        (each, checkpoint.state.audit_log if index == 0 and checkpoint.is_atomic else None)
        for checkpoint in checkpoints
        for index, each in enumerate(checkpoint.points)
        if each.header_digest == point.header_digest
    ]
    # A backup of format 2 lacks the optional fields.
    point, audit_log = max(
        matches,
        key=lambda match: (match[0].applied_acceptance_counts is not None, match[1] is not None),
        default=(point, None),
    )
    header = files.read_header(point.header_digest)
    assert header is not None
    return add_later_readmissions(point, header.committed_at, audit_log, state.audit_log)


def _describe_read_error(source: Source) -> str | None:
    return source.read_error and (
        f"has data that is unreadable, and may have versions or revocations ({source.read_error})"
    )


def _describe_loss(
    source: Source,
    lost_points: Sequence[RestorePoint],
    files: StoredFiles,
    chain: Container[Digest],
) -> Loss | None:
    """Return the loss of the `lost_points` of `source`, which the restored `chain` lacks."""
    if description := _describe_read_error(source):
        return Loss(f"the content of {source.path}, which {description}", needs_consent=True)
    if not lost_points:
        return None
    ancestors = files.iterate_headers(lost_points[-1].header_digest)
    lost_versions = (header.version for digest, header in ancestors if digest not in chain)
    first, last = min(lost_versions, default=lost_points[-1].version), lost_points[0].version
    description = f"{_describe_versions(first, last)} of {source.path}"
    if any(
        files.has_version(point.header_digest)
        and _find_bridges(point, source, (), files) is not None
        for point in lost_points
    ):
        return Loss(description, needs_consent=True)
    return Loss(f"{description}, because files are missing", needs_consent=False)


def _list_covered_ranges(
    source: Source, lost_points: Sequence[RestorePoint], files: StoredFiles
) -> list[tuple[Digest, int]]:
    """Return the version ranges of `lost_points`, and of the restores that `source` continues."""
    ranges = [(point.header_digest, point.version) for point in lost_points]
    if known := next((each for each in lost_points if files.read_header(each.header_digest)), None):
        ranges += list_version_ranges(files, known).items()
    for checkpoint in source.checkpoints:
        ranges += checkpoint.restore_summary.version_ranges if checkpoint.restore_summary else ()
    return ranges

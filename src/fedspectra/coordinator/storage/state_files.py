"""Copies of etcd's state in a replica's data directory, from which a restore works without etcd.

`heads/` has one `RestorePoint` per recent version. `operator-state` has the `OperatorState`. Both
are written after the commit, so they may lag etcd but never name an uncommitted change.

The empty file `heads/catching-up-from-N` says that the replica has had every version below N. It
tells files that were lost from files that were never copied.
"""

import contextlib
import logging
import re
import sys
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.coordinator.rounds.records import Head
from fedspectra.coordinator.storage.disk import DiskStore, read_file
from fedspectra.coordinator.storage.totals import read_totals_file
from fedspectra.detection.reconciliation.records import NAME_PATTERN, compute_file_name
from fedspectra.protocol.base import Message, compute_digest
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import decode_message
from fedspectra.system.files import sync_directory, write_atomically

logger = logging.getLogger(__name__)

_OPERATOR_STATE_FILE = "operator-state"
_CATCH_UP_PREFIX = "catching-up-from-"


class _HeadFile(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    point: RestorePoint


class PendingRestore(Message, frozen=True, kw_only=True):
    """The values of a restore that a repetition cannot derive from the other files."""

    version_floor: int
    policy_change: tuple[AuditRecord, Policy] | None = None
    """The last `set-policy` after the restored version, and its policy."""


class _OperatorStateFile(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    state: OperatorState
    pending_restore: PendingRestore | msgspec.UnsetType = msgspec.UNSET
    """Set by a restore, until the replica serves and saves its state again."""


def create_restore_point(head: Head) -> RestorePoint:
    """Return what a restore keeps of `head`."""
    counts = dict(head.baseline_acceptance_counts)
    # A seal has counted these, but only its version applies them.
    for client_id in head.seal.accepted_baselines if head.seal else ():
        counts[client_id] -= 1
    sealed_revocations = head.seal.revoked_clients if head.seal else ()
    return RestorePoint(
        version=head.header.version,
        header_digest=head.header_digest,
        applied_acceptance_counts=counts,
        pending_revocations=tuple(sorted({*head.pending_revocations, *sealed_revocations})),
        totals_records=head.totals_records,
        disagreements_name=head.totals.disagreements_name if head.totals else None,
    )


def save_restore_point(disk: DiskStore, point: RestorePoint) -> None:
    """Add `point` durably to those that `read_restore_points` returns."""
    content = msgspec.json.encode(_HeadFile(point=point))
    disk.write_head_file(compute_file_name(point.version, content), content)


def read_restore_points(disk: DiskStore) -> list[RestorePoint]:
    """Return the intact files in `heads/`, in any order."""
    names = (path.name for path in disk.head_directory.iterdir())
    contents = (
        read_totals_file(disk.head_directory, name)
        for name in names
        if re.fullmatch(NAME_PATTERN, name)
    )
    return [decode_message(content, _HeadFile).point for content in contents if content]


def retire_restore_point(disk: DiskStore, point: RestorePoint) -> None:
    """Exclude the saved `point` from `read_restore_points` durably, by renaming its file."""
    name = compute_file_name(point.version, msgspec.json.encode(_HeadFile(point=point)))
    with contextlib.suppress(FileNotFoundError):
        (disk.head_directory / name).rename(disk.head_directory / f"abandoned-{name}")
    sync_directory(disk.head_directory)


def write_catch_up_marker(disk: DiskStore) -> None:
    """Create the marker of a data directory that has none, at its latest saved head.

    One of an earlier release has blobs and no saved head. It may have had any version.
    """
    if read_catch_up_marker(disk) is None:
        versions = [point.version for point in read_restore_points(disk)]
        if versions or not disk.list_blobs(sys.maxsize):
            disk.write_head_file(f"{_CATCH_UP_PREFIX}{max(versions, default=0)}", b"")


def read_catch_up_marker(disk: DiskStore) -> int | None:
    """Return the first version whose files `disk` may never have had, or None if it is unknown."""
    return max(_list_catch_up_markers(disk), default=None)


def move_catch_up_marker(disk: DiskStore, version: int) -> None:
    """Record durably that `disk` has had the files of every version below `version`."""
    path = disk.head_directory / f"{_CATCH_UP_PREFIX}{version}"
    path.touch()
    for other_version in set(_list_catch_up_markers(disk)) - {version}:
        path.with_name(f"{_CATCH_UP_PREFIX}{other_version}").unlink(missing_ok=True)
    sync_directory(disk.head_directory)


def _list_catch_up_markers(disk: DiskStore) -> list[int]:
    pattern = re.compile(f"{_CATCH_UP_PREFIX}([0-9]+)")
    matches = (pattern.fullmatch(path.name) for path in disk.head_directory.iterdir())
    return [int(match[1]) for match in matches if match]


def save_operator_state(
    data_directory: Path, state: OperatorState, pending_restore: PendingRestore | None = None
) -> None:
    """Replace the state that `read_saved_operator_state` returns, durably."""
    file = _OperatorStateFile(state=state, pending_restore=pending_restore or msgspec.UNSET)
    content = msgspec.json.encode(file)
    checksum = compute_digest(content).encode()
    write_atomically(data_directory / _OPERATOR_STATE_FILE, checksum + b"\n" + content)


def read_saved_operator_state(data_directory: Path) -> OperatorState | None:
    """Return the saved state, or None if it is missing or damaged."""
    file = _read_operator_state_file(data_directory)
    return file.state if file else None


def read_pending_restore(data_directory: Path) -> PendingRestore | None:
    """Return the `pending_restore` of the latest `save_operator_state`, if its file is intact."""
    file = _read_operator_state_file(data_directory)
    return (file.pending_restore or None) if file else None


def _read_operator_state_file(data_directory: Path) -> _OperatorStateFile | None:
    if (stored := read_file(path := data_directory / _OPERATOR_STATE_FILE)) is None:
        return None
    checksum, _, content = stored.partition(b"\n")
    if checksum != compute_digest(content).encode():
        logger.warning("%s does not match its checksum", path)
        return None
    return decode_message(content, _OperatorStateFile)

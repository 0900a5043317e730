"""The checkpoint: a replica's copy of the replicated state outside etcd, which a restore reads.

The file `checkpoint` has a SHA-256 digest on its first line, and then the JSON that it covers. A
checkpoint that another history replaces moves to `retired/`, and is never deleted.
"""

import logging
import time
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import xxhash

from fedspectra.coordinator.etcd.status import RestoreSummary
from fedspectra.coordinator.rounds.records import Head
from fedspectra.coordinator.storage.disk import CHECKPOINT_FILE, DiskStore, read_file
from fedspectra.protocol.base import Digest, Message, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import Bridges, decode_message
from fedspectra.system.files import create_directory, sync_directory, write_atomically

logger = logging.getLogger(__name__)

Stored = TypeVar("Stored")

MAX_POINT_COUNT = 16
RETIRED_DIRECTORY = "retired"
_NAME_LENGTH = 16
_HEAD_DIRECTORY = "heads"
_OPERATOR_STATE_FILE = "operator-state"


class Amendment(Message, frozen=True):
    """An audited `set-policy` or `rollback` after the restored version."""

    policy: Policy | None = None
    model_digest: Digest | None = None
    model: ModelSpec | None = None
    """That of `model_digest`, or None for the restored version's."""
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    """That of the version with `model_digest`, if its header has one."""


class UnpublishedRestore(Message, frozen=True, kw_only=True):
    """What `restore` has decided, and its replica writes into the new etcd cluster."""

    point: RestorePoint
    version_floor: int
    amendments: tuple[Amendment, ...]
    audit_record: AuditRecord
    bridges: Bridges = msgspec.field(default_factory=dict)
    policy_change: tuple[AuditRecord, Policy] | None = None
    """The last `set-policy` after `point`, and its policy, for a repetition of the restore."""


class Checkpoint(Message, frozen=True, kw_only=True, forbid_unknown_fields=False):
    """The replicated state that is in no blob. A backup has the first point and `state`."""

    format_version: Literal[1] = 1
    points: tuple[RestorePoint, ...]
    """The latest versions, newest first. The disk may lack their blobs."""
    state: OperatorState
    has_state: bool = True
    """If false, `state` is empty because its file of release 0.3 is lost."""
    is_atomic: bool = True
    """Whether the first point and `state` are of one etcd revision."""
    linked_version: int | None = None
    """The disk has had every header before this version, so a missing one was lost, and is not
    merely uncopied. None stands for the latest version."""
    authority_digest: Digest | None = None
    """Key digest of the consortium's authority."""
    history_id: str | None = None
    """The id of the etcd cluster that the state was read from."""
    restore_summary: RestoreSummary | None = None
    """What the restore that created that cluster, or `restore`, accounts for."""
    restore: UnpublishedRestore | None = None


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
    )


def save_checkpoint(disk: DiskStore, checkpoint: Checkpoint, *, retires_previous: bool) -> None:
    """Replace the checkpoint of `disk` durably. Raise StorageError or OSError if that fails.

    With `retires_previous`, what it replaces is kept in a new directory under `retired/`.
    """
    content = msgspec.json.encode(checkpoint)
    data_directory = disk.checkpoint_path.parent
    directory = data_directory / RETIRED_DIRECTORY / str(time.time_ns())

    def retire_file(name: str) -> None:
        if retires_previous and (data_directory / name).exists():
            create_directory(directory, 0o700)
            (data_directory / name).rename(directory / name)
            sync_directory(directory)

    try:
        previous = read_file(disk.checkpoint_path) if retires_previous else None
    except StorageError:
        retire_file(CHECKPOINT_FILE)
    else:
        if previous:  # A copy, because a crash after a rename would leave no checkpoint.
            directory = directory.with_name(compute_digest(previous)[:_NAME_LENGTH])
            create_directory(directory, 0o700)
            write_atomically(directory / CHECKPOINT_FILE, previous)
    disk.write_checkpoint([compute_digest(content).encode(), b"\n", content])
    retire_file(_HEAD_DIRECTORY)
    retire_file(_OPERATOR_STATE_FILE)


def read_checkpoint_file(path: Path) -> Checkpoint | None:
    """Return the checkpoint in `path`, or None if the file is missing or fails its checksum."""
    return _read_checksummed_file(path, Checkpoint)


def read_checkpoint(data_directory: Path) -> Checkpoint | None:
    """Return the checkpoint of `data_directory`, or None if it has no intact one.

    Release 0.3 stored the points in `heads/` and the state in `operator-state`. Either may be lost.
    """
    if checkpoint := read_checkpoint_file(data_directory / CHECKPOINT_FILE):
        return checkpoint
    directory = data_directory / _HEAD_DIRECTORY
    contents = [
        content
        for path in directory.glob("[0-9]*-*")
        if (content := read_file(path)) and path.name.endswith(xxhash.xxh3_128_hexdigest(content))
    ]
    points = [decode_message(content, _HeadFile).point for content in contents]
    points.sort(key=lambda point: point.version, reverse=True)
    file = _read_checksummed_file(data_directory / _OPERATOR_STATE_FILE, _OperatorStateFile)
    if not (points or file):
        return None
    state = file.state if file else OperatorState(enrollments={}, audit_log=())
    markers = directory.glob("catching-up-from-[0-9]*")
    linked_version = max((int(path.name.rpartition("-")[2]) for path in markers), default=None)
    return Checkpoint(
        points=tuple(points),
        state=state,
        has_state=bool(file),
        is_atomic=False,
        linked_version=linked_version,
    )


class _HeadFile(msgspec.Struct):
    point: RestorePoint


class _OperatorStateFile(msgspec.Struct):
    state: OperatorState


def _read_checksummed_file(path: Path, stored_type: type[Stored]) -> Stored | None:
    if (stored := read_file(path)) is None:
        return None
    checksum, _, content = stored.partition(b"\n")
    if checksum != compute_digest(content).encode():
        logger.warning("%s does not match its checksum", path)
        return None
    return decode_message(content, stored_type)

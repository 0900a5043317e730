"""The messages of the operator's endpoints, and the format of a backup."""

from pathlib import Path
from typing import Annotated, Final, Literal, TypeVar

import msgspec

from fedspectra.protocol.bank_records import DirectivesRecord
from fedspectra.protocol.base import ClientId, Digest, Message, compute_digest
from fedspectra.protocol.configuration import SignedConfiguration
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.policy import Policy

BACKUP_FILE = "backup.json"
PREVIOUS_BACKUP_FILE = "backup-previous.json"
BACKUP_BLOB_DIRECTORY = "blobs"
BACKUP_PACK_DIRECTORY = "packs"
BACKUP_FORMAT_VERSION: Final = 4
MAX_BATCH_LENGTH = 500
"""Banks per request of the operator, which is one etcd transaction."""
BACKUP_PATH = "/v1/backup"

AuditAction = Literal[
    "enroll",
    "revoke",
    "suspend",
    "resume",
    "accept-baseline",
    "renew",
    "rollback",
    "restore",
    "set-policy",
    "acknowledge",
    "revoke-observer",
    "add-replica",
    "remove-replica",
    "move-replica",
    "replace-key",
]
OPERATION_ID_PATTERN = "^[0-9a-f]{32}$"
OperationId = Annotated[str, msgspec.Meta(pattern=OPERATION_ID_PATTERN)]
"""Chosen by the caller, so that a repeated request is recorded once."""
UNKNOWN_TIME = 0.0
WITHDRAWN_ROLLBACK_DETAIL = "withdrew the pending rollback"
"""The beginning of the detail of a `set-policy` that has done so."""


class AuditRecord(Message, frozen=True, kw_only=True):
    """One change by an operator."""

    recorded_at: float
    """Unix time, or `UNKNOWN_TIME`. The log is in commit order; this only orders two branches."""
    operator: str
    action: AuditAction
    subject: str
    detail: str


class EnrollmentChange(Message, frozen=True, kw_only=True):
    """Replaces a bank's enrollment if `enrollment.change_count` is one above the stored count."""

    operation_id: OperationId
    enrollment: Enrollment


class EnrollmentChanges(Message, frozen=True, kw_only=True):
    """Several banks' `EnrollmentChange`, of which all or none apply."""

    operation_id: OperationId
    enrollments: Annotated[dict[ClientId, Enrollment], msgspec.Meta(max_length=MAX_BATCH_LENGTH)]


class BankRenewals(Message, frozen=True, kw_only=True):
    """PEM certificates that the replicas hand to their banks."""

    operation_id: OperationId
    certificates: Annotated[list[str], msgspec.Meta(max_length=MAX_BATCH_LENGTH)]


class RollbackRequest(Message, frozen=True, kw_only=True):
    """Publishes the model of `source_version` as a new version."""

    operation_id: OperationId
    source_version: Annotated[int, msgspec.Meta(ge=0)]


class PolicyChange(Message, frozen=True, kw_only=True):
    """Publishes the latest model with `policy` as a new version.

    Another `policy.model` needs an `initialization`, and becomes that version's proposal.
    """

    operation_id: OperationId
    policy: Policy
    initialization: Initialization | msgspec.UnsetType = msgspec.UNSET


class ConfigurationChange(Message, frozen=True, kw_only=True):
    """Publishes `signed`, unless its sequence number is taken. The rest is for the audit log."""

    operation_id: OperationId
    signed: SignedConfiguration
    action: AuditAction
    subject: str
    detail: str


class RenewalReport(Message, frozen=True, kw_only=True):
    """Tells the audit log about a certificate that the operator's authority has renewed."""

    operation_id: OperationId
    certificate: str
    """PEM."""


class RestorePoint(Message, frozen=True, kw_only=True):
    """A committed version, and the state that belongs to it but is in none of its blobs."""

    version: int
    header_digest: Digest
    applied_acceptance_counts: dict[ClientId, int] | None = None
    """The `accept-baseline` commands that the version's detector state reflects, if known."""
    pending_revocations: tuple[ClientId, ...] = ()
    """Revocations that the version's detector state lacks, even if the bank is enrolled again."""
    totals_records: tuple[str, ...] = ()
    disagreements_name: str | None = None
    """Both are only in the files of earlier releases, and are ignored."""


class OperatorState(Message, frozen=True, kw_only=True):
    """All confirmed state that belongs to no version, at one etcd revision.

    Checkpoints, backups and restores have exactly this, and a ready replica has its files.
    """

    enrollments: dict[ClientId, Enrollment]
    audit_log: tuple[AuditRecord, ...]
    operation_ids: tuple[OperationId, ...] = ()
    """The requests that have been applied."""
    notification_cursors: dict[str, bytes] = msgspec.field(default_factory=dict)
    """How far the webhook has confirmed the incidents, by the suffix of the etcd key."""
    certificates: dict[Digest, str] | msgspec.UnsetType = msgspec.UNSET
    """The latest PEM certificate of each bank's key."""
    directives: dict[ClientId, DirectivesRecord] | msgspec.UnsetType = msgspec.UNSET
    """Both are unset while a replica of release 0.4 may read the state."""


Part = TypeVar("Part", RestorePoint, OperatorState)


class Backup(RestorePoint, frozen=True, kw_only=True):
    """The state to restore. The chain of headers names every other blob.

    It has the fields of `OperatorState` too. Format 2, of releases 0.1 and 0.2, lacks all optional
    fields. Format 3 lacks `certificates` and `directives`.
    """

    format_version: Literal[2, 3, 4] = BACKUP_FORMAT_VERSION
    authority_digest: Digest
    """Key digest of the consortium's authority."""
    enrollments: dict[ClientId, Enrollment]
    audit_log: tuple[AuditRecord, ...]
    operation_ids: tuple[OperationId, ...] = ()
    notification_cursors: dict[str, bytes] = msgspec.field(default_factory=dict)
    certificates: dict[Digest, str] | msgspec.UnsetType = msgspec.UNSET
    directives: dict[ClientId, DirectivesRecord] | msgspec.UnsetType = msgspec.UNSET
    checksum: Digest | None = None
    """The result of `compute_checksum`. It is required from format 3 on."""

    def compute_checksum(self) -> Digest:
        """Return the digest of the compact JSON of this backup with a null `checksum`."""
        return compute_digest(msgspec.json.encode(msgspec.structs.replace(self, checksum=None)))

    def is_intact(self) -> bool:
        """Return whether the fields match `checksum`, or the format has none."""
        if self.checksum is None:
            return self.format_version == 2
        return self.checksum == self.compute_checksum()

    def extract_part(self, part_type: type[Part]) -> Part:
        """Return the fields that `part_type` has."""
        return part_type(**{name: getattr(self, name) for name in part_type.__struct_fields__})


def locate_backup_file(path: Path) -> Path:
    """Return `path` if it is a file, otherwise the current backup file in that directory."""
    return path if path.is_file() else path / BACKUP_FILE


def read_backup(path: Path) -> Backup:
    """Return the current backup in the directory `path`, or the one in the file `path`."""
    path = locate_backup_file(path)
    try:
        backup = msgspec.json.decode(path.read_bytes(), type=Backup)
    except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}. Pass a directory of `fedspectra backup`.") from error
    if not backup.is_intact():
        raise InputError(
            f"{path} does not match its checksum, so it was damaged or edited. Restore from "
            f"another copy or from {PREVIOUS_BACKUP_FILE}, or back up into a new directory."
        )
    return backup

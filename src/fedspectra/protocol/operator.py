"""The messages of the operator's endpoints, and the format of a backup."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.configuration import SignedConfiguration
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.policy import Policy

BACKUP_FILE = "backup.json"
BACKUP_BLOB_DIRECTORY = "blobs"

AuditAction = Literal[
    "enroll",
    "revoke",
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
OperationId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]
"""Chosen by the caller, so that a repeated request is recorded once."""


class AuditRecord(Message, frozen=True, kw_only=True):
    """One change by an operator."""

    recorded_at: float
    """Unix time. Informational: the log is in commit order."""
    operator: str
    action: AuditAction
    subject: str
    detail: str


class EnrollmentChange(Message, frozen=True, kw_only=True):
    """Replaces a bank's enrollment if `enrollment.change_count` is one above the stored count."""

    operation_id: OperationId
    enrollment: Enrollment


class RollbackRequest(Message, frozen=True, kw_only=True):
    """Publishes the model of `source_version` as a new version."""

    operation_id: OperationId
    source_version: Annotated[int, msgspec.Meta(ge=0)]


class PolicyChange(Message, frozen=True, kw_only=True):
    """Publishes the latest model with `policy` as a new version."""

    operation_id: OperationId
    policy: Policy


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


class Backup(Message, frozen=True, kw_only=True):
    """The state to restore. The chain of headers names every other blob."""

    format_version: Literal[2] = 2
    authority_digest: Digest
    """Key digest of the consortium's authority."""
    version: int
    header_digest: Digest
    enrollments: dict[ClientId, Enrollment]
    audit_log: tuple[AuditRecord, ...]


def read_backup(directory: Path) -> Backup:
    """Return the backup in `directory`."""
    path = directory / BACKUP_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=Backup)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}. Pass a directory of `fedspectra backup`.") from error

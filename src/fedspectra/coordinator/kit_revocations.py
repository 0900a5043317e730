"""The record of revocations in a replica's kit, which outlasts the data directory.

`revocations/` has the audit record of each one: `DIGEST.BANK_ID` for a bank's key, and
`observer.NAME` for an observer. Its `configuration.json` has the replaced keys. A replica
adopts that file only once it has caught up, so its etcd member starts as it would without it.
"""

import contextlib
import logging
import re
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.enrollment import describe_change, find_revoked_keys
from fedspectra.pki import layout
from fedspectra.protocol.configuration import CONFIGURATION_FILE, SignedConfiguration
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.kit import NAME_PATTERN, Enrollment
from fedspectra.protocol.operator import UNKNOWN_TIME, AuditAction, AuditRecord
from fedspectra.protocol.wire import decode_reply
from fedspectra.system.files import (
    add_path_to_errors,
    create_directory,
    is_media_error,
    write_atomically,
)

logger = logging.getLogger(__name__)

OBSERVER_REVOCATION_DETAIL = "every kit of this name"
_OBSERVER_PREFIX = "observer"


def record_revocations(kit_directory: Path, audit_log: Sequence[AuditRecord]) -> None:
    """Add the revocations of `audit_log` to the kit, or raise OSError."""
    directory = kit_directory / layout.REVOCATIONS
    revoked_keys = find_revoked_keys(audit_log)
    records = {}
    for record in audit_log:
        if record.action == "revoke-observer":
            records[f"{_OBSERVER_PREFIX}.{record.subject}"] = record
        for key_digest in find_revoked_keys([record]).keys() & revoked_keys.keys():
            records[f"{key_digest}.{record.subject}"] = record
    for name in records.keys() - {path.name for path in directory.glob("*")}:
        create_directory(directory)
        write_atomically(directory / name, msgspec.json.encode(records[name]))


def record_configuration(config: ReplicaConfig, signed: SignedConfiguration) -> None:
    """Save `signed` in the kit, unless that has a later one, or raise OSError."""
    recorded = read_recorded_configuration(config, ignores_transient_errors=False)
    verify = config.configuration.verify_signature
    if recorded and verify(recorded).sequence >= verify(signed).sequence:
        return
    create_directory(directory := config.kit_directory / layout.REVOCATIONS)
    write_atomically(directory / CONFIGURATION_FILE, msgspec.json.encode(signed))


def read_recorded_configuration(
    config: ReplicaConfig, *, ignores_transient_errors: bool = True
) -> SignedConfiguration | None:
    """Return what `record_configuration` has saved, or None if it is missing or damaged.

    Without `ignores_transient_errors`, a read that fails with another error than EIO raises it.
    """
    path = config.kit_directory / layout.REVOCATIONS / CONFIGURATION_FILE
    try:
        with add_path_to_errors(path):
            signed = decode_reply(path.read_bytes(), SignedConfiguration)
        config.configuration.verify_signature(signed)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (OSError, ProtocolError) as error:
        if isinstance(error, OSError) and not (ignores_transient_errors or is_media_error(error)):
            raise
        logger.warning("ignoring %s: %s", path, error)
        return None
    return signed


def read_revocations(directory: Path, replica_name: str) -> list[AuditRecord]:
    """Return the audit record of each revocation in `directory`.

    The name of a file suffices: an empty or damaged one gets a new record by `replica_name`. That
    has `UNKNOWN_TIME`, so it covers no other key of the bank.
    """
    records = []
    for path in sorted(directory.glob("*")):
        prefix, _, subject = path.name.partition(".")
        if not NAME_PATTERN.fullmatch(subject):
            continue
        action: AuditAction
        if prefix == _OBSERVER_PREFIX:
            action, detail = "revoke-observer", OBSERVER_REVOCATION_DETAIL
        elif re.fullmatch("[0-9a-f]{64}", prefix):
            action, detail = describe_change(None, Enrollment(0, prefix, revoked=True))
        else:
            continue
        recorded_at, operator = UNKNOWN_TIME, replica_name
        with contextlib.suppress(OSError, ProtocolError):
            saved = decode_reply(path.read_bytes(), AuditRecord)
            recorded_at, operator = saved.recorded_at, saved.operator
        records.append(
            AuditRecord(
                recorded_at=recorded_at,
                operator=operator,
                action=action,
                subject=subject,
                detail=detail,
            )
        )
    return records

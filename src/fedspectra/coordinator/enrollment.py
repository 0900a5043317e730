"""The rules for changing a bank's enrollment. Pure functions."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment, validate_name
from fedspectra.protocol.limits import MAX_BANK_COUNT
from fedspectra.protocol.operator import AuditAction, AuditRecord
from fedspectra.protocol.wire import RejectedError

MAX_ACCOUNT_COUNT = 2**32 - 1
MAX_BANK_CODE_COUNT = 256
MAX_BANK_CODE_LENGTH = 64

_KEY_PREFIX = "key "
_ENROLLED_KEY_PATTERN = re.compile("[0-9]+ accounts, key ([0-9a-f]{64})")


def find_revoked_keys(audit_log: Iterable[AuditRecord]) -> dict[Digest, ClientId]:
    """Return the digest of each key that `audit_log` revokes, with the bank that had it.

    Release 0.1 could enroll a revoked key again, which ends its revocation.
    """
    keys = {}
    for record in audit_log:
        if record.action == "revoke":
            keys[record.detail.removeprefix(_KEY_PREFIX)] = record.subject
        elif record.action == "enroll" and (match := _ENROLLED_KEY_PATTERN.match(record.detail)):
            keys.pop(match[1], None)
    return keys


def extend_revocations(
    audit_log: Sequence[AuditRecord], other_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return a record for each key that `other_log` enrolls before `audit_log` revokes its bank.

    The logs are branches of one history. `revoke` names a bank, so it covers the keys of both.
    """
    other_records = set(other_log)
    revocations = {
        r.subject: r for r in audit_log if r.action == "revoke" and r not in other_records
    }
    revoked_keys, extended = find_revoked_keys((*audit_log, *other_log)), {}
    for record in other_log:
        revocation, match = (
            revocations.get(record.subject),
            _ENROLLED_KEY_PATTERN.match(record.detail),
        )
        if (
            revocation
            and match
            and record.recorded_at < revocation.recorded_at
            and match[1] not in revoked_keys
            and not any(match[1] in each.detail for each in audit_log)
        ):
            extended[match[1]] = replace(revocation, detail=_KEY_PREFIX + match[1])
    return [*extended.values()]


def validate_enrollments(
    changes: Mapping[ClientId, Enrollment],
    enrollments: Mapping[ClientId, Enrollment],
    revoked_keys: Collection[Digest],
) -> None:
    """Raise InputError unless all of `changes` may be stored beside the other `enrollments`."""
    revoked_keys = {
        *revoked_keys,
        *(each.key_digest for each in enrollments.values() if each.revoked),
    }
    others = {name: e for name, e in enrollments.items() if not (e.revoked or name in changes)}
    key_owners = {each.key_digest: name for name, each in others.items()}
    code_owners = defaultdict(list)
    for name, other in others.items():
        for code in other.list_codes(name):
            code_owners[code].append(name)
    for client_id, enrollment in changes.items():
        _validate_fields(client_id, enrollment)
        if enrollment.revoked:
            continue
        if enrollment.key_digest in revoked_keys:
            raise InputError(
                f"key {enrollment.key_digest} was revoked, and cannot be enrolled again. Bank "
                f"{client_id!r} creates another with `fedspectra request-certificate --new-key`."
            )
        if len(others) >= MAX_BANK_COUNT:
            raise InputError(
                f"bank {client_id!r} exceeds the limit of {MAX_BANK_COUNT} banks. Revoke one first."
            )
        for code in sorted(enrollment.list_codes(client_id)):
            for name in code_owners[code]:
                if enrollment.bank_codes or others[name].bank_codes:
                    raise InputError(
                        f"bank code {code!r} of {client_id!r} already names {name!r}. "
                        f"Enroll {name!r} again with other codes first."
                    )
            code_owners[code].append(client_id)
        if (name := key_owners.setdefault(enrollment.key_digest, client_id)) != client_id:
            raise InputError(
                f"the key of {client_id!r} is already enrolled as {name!r}. "
                "Pass this bank's own certificate request."
            )
        others[client_id] = enrollment


def _validate_fields(client_id: ClientId, enrollment: Enrollment) -> None:
    validate_name(client_id)
    if not 1 <= enrollment.account_count <= MAX_ACCOUNT_COUNT:
        raise InputError(
            f"bank {client_id!r} has account count {enrollment.account_count}; "
            f"use 1 to {MAX_ACCOUNT_COUNT}."
        )
    if not re.fullmatch("[0-9a-f]{64}", enrollment.key_digest):
        raise InputError(
            f"bank {client_id!r} has key digest {enrollment.key_digest!r}; "
            "use 64 hexadecimal digits."
        )
    if len(enrollment.bank_codes) > MAX_BANK_CODE_COUNT:
        raise InputError(
            f"bank {client_id!r} has {len(enrollment.bank_codes)} bank codes; "
            f"use {MAX_BANK_CODE_COUNT} at most."
        )
    for code in enrollment.bank_codes:
        if not code.strip() or not code.isprintable() or len(code) > MAX_BANK_CODE_LENGTH:
            raise InputError(
                f"bank code {code!r} is invalid; "
                f"use 1 to {MAX_BANK_CODE_LENGTH} printable characters."
            )


def check_change_order(client_id: ClientId, current: Enrollment | None, new: Enrollment) -> None:
    """Refuse `new` unless it directly follows `current`."""
    if new.change_count != (current.change_count if current else 0) + 1:
        raise RejectedError(
            "conflict",
            f"the enrollment of {client_id!r} was changed concurrently. Check `fedspectra audit` "
            "and repeat the command.",
        )


def describe_change(current: Enrollment | None, new: Enrollment) -> tuple[AuditAction, str]:
    """Return the action and the detail for the audit log."""
    if new.revoked:
        return "revoke", _KEY_PREFIX + new.key_digest
    if current and new.baseline_acceptance_count > current.baseline_acceptance_count:
        return "accept-baseline", f"acceptance {new.baseline_acceptance_count}"
    if current and new == replace(current, suspended=new.suspended, change_count=new.change_count):
        return "suspend" if new.suspended else "resume", f"{new.account_count} accounts"
    suspension = ", suspended" if new.suspended else ""
    codes = f", bank codes {' '.join(new.bank_codes)}" if new.bank_codes else ""
    return "enroll", f"{new.account_count} accounts, key {new.key_digest}{codes}{suspension}"

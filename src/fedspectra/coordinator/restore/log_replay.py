"""Recovery of the changes in a raft log whose success the log itself proves.

The log has transactions, not their results, and etcd purges its beginning. But the operand of a
guard key's comparison is a revision that the key had, and each write of the head or the enrollment
key compares that key. So a comparison holds if no write of its key can lie between the proposer's
read and the transaction. A transaction without that proof is not recovered.
"""

import math
import re
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedspectra.coordinator.restore.logged_changes import LoggedTransaction
from fedspectra.coordinator.rounds.records import Head
from fedspectra.coordinator.storage.state_files import create_restore_point
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import (
    OPERATION_ID_PATTERN,
    AuditRecord,
    OperatorState,
    RestorePoint,
)
from fedspectra.protocol.wire import decode_message

_AUDIT_PREFIX = "/fedspectra/audit/"
_CLIENT_PREFIX = "/fedspectra/clients/"
_HEAD_KEY = "/fedspectra/state/head"
_ENROLLMENT_KEY = "/fedspectra/state/enrollment"
_INCARNATION_KEY = "/fedspectra/state/incarnation"
_CONFIGURATION_KEY = "/fedspectra/state/configuration"


def replay_transactions(
    transactions: Sequence[LoggedTransaction], points: Sequence[RestorePoint], state: OperatorState
) -> tuple[list[RestorePoint], OperatorState]:
    """Return `points` and `state` with the changes of the provably successful `transactions`.

    `points` are committed versions, newest first. The replay starts after the first transaction
    that commits one of them, which also shows that the log is of their history.
    """
    heads = {
        index: decode_message(transaction.writes[_HEAD_KEY], Head)
        for index, transaction in enumerate(transactions)
        if _HEAD_KEY in transaction.writes
    }
    # Only the commit of a version compares the incarnation. Any other write keeps the version.
    commits = {i: head for i, head in heads.items() if _INCARNATION_KEY in transactions[i].operands}
    known_digests = {point.header_digest for point in points}
    known_indices = (i for i, head in commits.items() if head.header_digest in known_digests)
    # A proposer has read the head that it replaces.
    committed_digests = {
        head.header.parent_header_digest if index in commits else head.header_digest
        for index, head in heads.items()
    }
    replayed_points = list(points)
    for index in range(min(known_indices, default=len(transactions)) + 1, len(transactions)):
        head, writes = commits.get(index), transactions[index].writes
        has_change = head or any(key.startswith((_AUDIT_PREFIX, _CLIENT_PREFIX)) for key in writes)
        # A restore takes the configuration from the signed records, not from the log.
        if not has_change or _CONFIGURATION_KEY in writes:
            continue
        if (head and head.header_digest in committed_digests) or has_succeeded(transactions, index):
            if head and head.header.parent_header_digest == replayed_points[0].header_digest:
                replayed_points.insert(0, create_restore_point(head))
            state = _apply_operator_change(state, transactions[index])
    return replayed_points, state


def has_succeeded(transactions: Sequence[LoggedTransaction], index: int) -> bool:
    """Return whether the consecutive `transactions` prove that the guards held at `index`.

    The condition that an audit entry is new is not evaluated.
    """
    operands, earlier = transactions[index].operands, transactions[:index]
    for key, operand in operands.items():
        if key in (_HEAD_KEY, _ENROLLMENT_KEY):
            # Only a write that compares the key with `operand` can end that revision.
            for start, other in enumerate(earlier):
                is_conflict = key in other.writes and other.operands.get(key, 0) >= operand
                if is_conflict and not _has_stale_guard(earlier[start:], operands):
                    return False
        elif not key.startswith(_AUDIT_PREFIX):
            limits = _list_revision_limits(earlier, key, operands.get(_HEAD_KEY, 0))
            if key == _INCARNATION_KEY:
                # `operand` is the revision of the last write if it exceeds that of the one before.
                limits = [operands.get(_HEAD_KEY, 0), *limits][:-1]
            if limits and operand <= limits[-1]:
                return False
    return True


def _has_stale_guard(
    transactions: Sequence[LoggedTransaction], next_operands: Mapping[str, int]
) -> bool:
    """Return whether the first of `transactions` provably failed.

    `next_operands` are those of the transaction after them. If none of them writes a guard key, it
    had reached that operand before the first.
    """
    return any(
        transactions[0].operands.get(key, math.inf) < next_operands.get(key, 0)
        and not any(key in each.writes for each in transactions)
        for key in (_HEAD_KEY, _ENROLLMENT_KEY, _INCARNATION_KEY)
    )


def _list_revision_limits(
    transactions: Sequence[LoggedTransaction], prefix: str, head_revision: int
) -> list[float]:
    """Return the highest possible revision of each write under `prefix` after `head_revision`.

    An entry of the log adds at most one revision.
    """
    candidates = [
        each
        for each in transactions
        if _HEAD_KEY in each.writes and each.operands.get(_HEAD_KEY, math.inf) < head_revision
    ]
    # This transaction, or a later one with the same operand, has written `head_revision`.
    basis = max(candidates, key=lambda each: each.operands[_HEAD_KEY], default=None)
    return [
        head_revision + each.log_index - basis.log_index if basis else math.inf
        for each in transactions
        if (basis is None or each.log_index > basis.log_index)
        and any(key.startswith(prefix) for key in each.writes)
    ]


def _apply_operator_change(state: OperatorState, transaction: LoggedTransaction) -> OperatorState:
    """Return `state` with the enrollment and audit entry of `transaction`, unless it has them."""
    for key, value in transaction.writes.items():
        if key.startswith(_CLIENT_PREFIX):
            client_id = key.removeprefix(_CLIENT_PREFIX)
            enrollment, known = decode_message(value, Enrollment), state.enrollments.get(client_id)
            if known is None or enrollment.change_count > known.change_count:
                state = replace(state, enrollments=state.enrollments | {client_id: enrollment})
        elif key.startswith(_AUDIT_PREFIX):
            operation_id = key.removeprefix(_AUDIT_PREFIX)
            if operation_id not in state.operation_ids:
                records = decode_message(value, list[AuditRecord])
                new_records = (each for each in records if each not in state.audit_log)
                state = replace(state, audit_log=(*state.audit_log, *new_records))
                # A revocation that a replica repeats has no id of a request.
                if re.match(OPERATION_ID_PATTERN, operation_id):
                    state = replace(state, operation_ids=(*state.operation_ids, operation_id))
    return state

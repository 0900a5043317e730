"""The operator's changes that a restore keeps, also if it drops the versions that follow them."""

import heapq
import operator
import re
from collections import ChainMap, Counter
from collections.abc import Mapping, Sequence
from functools import reduce
from itertools import permutations, takewhile
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.coordinator.enrollment import extend_revocations, find_revoked_keys
from fedspectra.coordinator.restore.enrollments import merge_enrollments
from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.coordinator.restore.history import list_skipped_ranges, parse_audit_version
from fedspectra.coordinator.revocations import apply_revocations, select_missing_revocations
from fedspectra.coordinator.storage.checkpoint import Amendment, Checkpoint
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.operator import (
    WITHDRAWN_ROLLBACK_DETAIL,
    AuditRecord,
    OperatorState,
    RestorePoint,
)
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import decode_message

_PUBLISHING_ACTIONS = ("set-policy", "rollback", "restore")
_HISTORY_ACTIONS = ("set-policy", "rollback", "accept-baseline")


def merge_operator_states(
    states: Sequence[OperatorState], revocations: Sequence[AuditRecord] = ()
) -> OperatorState:
    """Return every audit record of `states`, their merged enrollments, and all revocations.

    `revocations` has the records of those that are stored outside `states`.
    A notification cursor comes from the first state that has it. An old one only repeats events.
    """
    audit_log: list[AuditRecord] = []
    for state in sorted(states, key=lambda state: len(state.audit_log), reverse=True):
        audit_log = _merge_audit_logs(audit_log, state.audit_log)
    pairs = permutations((state.audit_log for state in states), 2)
    extended = [record for pair in pairs for record in extend_revocations(*pair)]
    audit_log += select_missing_revocations([*extended, *revocations], audit_log)
    audit_log += _list_cancelled_revocations(states, audit_log)
    counts = _count_acceptances(states, audit_log)
    enrollments = {
        client_id: replace(enrollment, baseline_acceptance_count=counts[client_id])
        for client_id, enrollment in merge_enrollments(states).items()
    }
    revoked_keys = find_revoked_keys(audit_log)
    return OperatorState(
        enrollments={key: apply_revocations(revoked_keys, e) for key, e in enrollments.items()},
        audit_log=tuple(audit_log),
        operation_ids=tuple(sorted({each for state in states for each in state.operation_ids})),
        notification_cursors=dict(ChainMap(*(state.notification_cursors for state in states))),
    )


def _merge_audit_logs(
    first: Sequence[AuditRecord], second: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return `first`, then the other records of `second`. Each log keeps its order.

    A later restore replays the records that publish a version, so those of the two branches are
    interleaved by their versions, which a version floor makes chronological.
    """
    first_records, second_records = set(first), set(second)
    new_records = [record for record in second if record not in first_records]
    branch_index = max((i + 1 for i, each in enumerate(first) if each in second_records), default=0)
    branches = (first[branch_index:], new_records)
    publications = heapq.merge(
        *([each for each in branch if each.action in _PUBLISHING_ACTIONS] for branch in branches),
        key=lambda record: parse_audit_version(record.subject),
    )
    merged = list(first[:branch_index])
    for branch in branches:
        merged += (next(publications) if r.action in _PUBLISHING_ACTIONS else r for r in branch)
    return merged


def remove_foreign_changes(state: OperatorState) -> OperatorState:
    """Return the `state` of a second history without its `_HISTORY_ACTIONS`.

    Such a history has its own version 0, so those records refer to versions and incidents that the
    restored history never had.
    """
    records = tuple(each for each in state.audit_log if each.action not in _HISTORY_ACTIONS)
    enrollments = {
        client_id: replace(
            enrollment,
            baseline_acceptance_count=0,
            change_count=enrollment.change_count - enrollment.baseline_acceptance_count,
        )
        for client_id, enrollment in state.enrollments.items()
    }
    return replace(state, audit_log=records, enrollments=enrollments)


def _count_acceptances(
    states: Sequence[OperatorState], merged_log: Sequence[AuditRecord]
) -> Counter[ClientId]:
    """Return each bank's `baseline_acceptance_count`, with the acceptances of every branch."""
    ordered_states = sorted(states, key=lambda state: len(state.audit_log), reverse=True)
    state_counts = [
        Counter({key: each.baseline_acceptance_count for key, each in state.enrollments.items()})
        for state in ordered_states
    ]
    other_records = set(merged_log).difference(ordered_states[0].audit_log)
    counts = Counter(each.subject for each in other_records if each.action == "accept-baseline")
    return reduce(operator.or_, state_counts, counts + state_counts[0])


def _list_cancelled_revocations(
    states: Sequence[OperatorState], merged_log: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return the `revoke` records that only the order of `merged_log` has ended, one per key.

    An `enroll` record ends a revocation only if one of `states` has both, in that order.
    """
    ended_records: set[AuditRecord] = set()
    for state in states:
        ended_records.update(_list_ended_revocations(state.audit_log))
    records = {
        record.detail: record
        for record in _list_ended_revocations(merged_log)
        if record not in ended_records
    }
    return list(records.values())


def _list_ended_revocations(audit_log: Sequence[AuditRecord]) -> list[AuditRecord]:
    """Return the `revoke` records of the keys that `audit_log` enrolls again."""
    revoked_keys = find_revoked_keys(audit_log).keys()
    return [record for record in audit_log if find_revoked_keys([record]).keys() - revoked_keys]


def add_later_readmissions(
    restored: RestorePoint,
    committed_at: float,
    restored_log: Sequence[AuditRecord] | None,
    audit_log: Sequence[AuditRecord],
) -> RestorePoint:
    """Return `restored` with a pending revocation of each bank that was readmitted after it.

    `restored_log` is the audit log at the etcd revision of `restored`. If that is None, the times
    in `audit_log` are compared with `committed_at`, the version's commit time.
    """
    known_records, revoked_ids = set(restored_log or ()), set()
    pending_ids = set(restored.pending_revocations)
    for record in audit_log:
        if record.action == "revoke":
            revoked_ids.add(record.subject)
        elif record.action == "enroll" and record.subject in revoked_ids:
            revoked_ids.remove(record.subject)
            if record not in known_records and (
                restored_log is not None or record.recorded_at > committed_at
            ):
                pending_ids.add(record.subject)
    return replace(restored, pending_revocations=tuple(sorted(pending_ids)))


class RestoredAmendments(NamedTuple):
    """The effect of the `set-policy` and `rollback` commands after a restored version."""

    amendments: tuple[Amendment, ...]
    kept_changes: list[str]
    """Describes the commands that stay in effect."""
    lost_changes: list[str]
    """Describes those whose files are missing, which the operator must repeat."""
    policy_change: tuple[AuditRecord, Policy] | None
    """The last `set-policy` and its policy, unless that is lost."""


def find_amendments(
    files: StoredFiles,
    restored: RestorePoint,
    local_points: Sequence[RestorePoint],
    audit_log: Sequence[AuditRecord],
    known_policies: Mapping[AuditRecord, Policy],
) -> RestoredAmendments:
    """Return the effect of each `set-policy` and `rollback` in `audit_log` after `restored`.

    `known_policies` has the policies that unpublished restores have read, possibly on another disk.
    """
    later_records = [
        record
        for record in audit_log
        if record.action in _PUBLISHING_ACTIONS
        and parse_audit_version(record.subject) > restored.version
    ]
    amendments, kept_changes, lost_changes, policy_change = [], [], [], None
    records = _remove_withdrawn_rollbacks(files, local_points, later_records)
    if (source_version := _find_rollback_source(records, restored.version)) is not None:
        description = f"the rollback to version {source_version}"
        if rollback := _find_rollback(files, restored, source_version):
            amendments.append(rollback)
            kept_changes.append(description)
        else:
            lost_changes.append(description)
    if changes := [each for each in later_records if each.action == "set-policy"]:
        change = changes[-1]
        description = f"the policy of {change.subject}"
        version = parse_audit_version(change.subject)
        if policy := known_policies.get(change) or _find_policy(files, local_points, version):
            policy_change = (change, policy)
            kept_changes.append(description)
            restored_policy = _find_policy(files, [restored], restored.version)
            if policy != restored_policy:
                amendments.append(Amendment(policy=policy))
            # The amendment keeps the withdrawal of a proposal, but no other change of the model.
            if restored_policy and (
                policy.model != restored_policy.model
                or policy.proposal not in (UNSET, restored_policy.proposal)
            ):
                lost_changes.append("the change of [model]")
        else:
            lost_changes.append(description)
    rollbacks = [each for each in later_records if each.action == "rollback"]
    if rollbacks and not policy_change:
        # The rollback may have withdrawn the model that the restored version still proposes.
        latest = _find_policy(files, local_points, parse_audit_version(rollbacks[-1].subject))
        policy = _find_policy(files, [restored], restored.version)
        if policy and policy.proposal and not (latest and latest.proposal == policy.proposal):
            amendments.append(Amendment(policy=replace(policy, proposal=UNSET)))
    return RestoredAmendments(tuple(amendments), kept_changes, lost_changes, policy_change)


def list_branch_changes(
    checkpoints: Sequence[Checkpoint], audit_log: Sequence[AuditRecord], restored_version: int
) -> list[str]:
    """Describe each `set-policy` and `rollback` of a branch that an earlier restore has not read.

    Their versions are below `restored_version`, whose history they are not part of.
    """
    if not (skipped_ranges := list_skipped_ranges(audit_log, restored_version)):
        return []
    subject = f"version {skipped_ranges[0].stop}"
    continuations = [
        checkpoint
        for checkpoint in checkpoints
        if any((r.action, r.subject) == ("restore", subject) for r in checkpoint.state.audit_log)
    ]

    def is_read(record: AuditRecord, description: str) -> bool:
        # The checkpoint of an unpublished restore has the merged log, and names what it has lost.
        return any(
            record in each.state.audit_log
            and not (each.restore and description in each.restore.audit_record.detail)
            for each in continuations
        )

    return [
        description
        for record in audit_log
        if record.action in ("set-policy", "rollback")
        and any(parse_audit_version(record.subject) in each for each in skipped_ranges)
        and not is_read(record, description := f"the {record.action} of {record.subject}")
    ]


def _find_policy(
    files: StoredFiles, points: Sequence[RestorePoint], first_version: int
) -> Policy | None:
    """Return the policy of the newest of `points` from `first_version` on that `files` has."""
    for point in points:
        header = files.read_header(point.header_digest) if point.version >= first_version else None
        if header and (content := files.read_blob(header.manifest_digest)):
            return decode_message(content, Manifest).policy
    return None


def _remove_withdrawn_rollbacks(
    files: StoredFiles, points: Sequence[RestorePoint], records: Sequence[AuditRecord]
) -> list[AuditRecord]:
    """Return `records` without the rollbacks to another `[model]` that ended before their switch.

    The manifests decide, since release 0.4 did not audit a withdrawal. Without them, the log does.
    """
    kept_records, has_later_withdrawal = [], False
    for record in reversed(records):
        if record.action == "rollback":
            version = parse_audit_version(record.subject)
            results = (_is_withdrawn(files, point, version) for point in points)
            is_withdrawn = next(
                (each for each in results if each is not None), has_later_withdrawal
            )
            has_later_withdrawal = False
            if is_withdrawn:
                continue
        has_later_withdrawal |= record.detail.startswith(WITHDRAWN_ROLLBACK_DETAIL)
        kept_records.append(record)
    return kept_records[::-1]


def _is_withdrawn(files: StoredFiles, point: RestorePoint, version: int) -> bool | None:
    """Return whether the history of `point` drops the rollback that `version` proposes.

    None means that this history lacks `version`, or a manifest that decides.
    """
    chain = (header for _, header in files.iterate_headers(point.header_digest))
    headers = [*takewhile(lambda header: header.version >= version, chain)]
    if not headers or headers[-1].version != version:
        return None
    model = None
    for header in reversed(headers):
        if not (content := files.read_blob(header.manifest_digest)):
            return None
        policy = decode_message(content, Manifest).policy
        if not (policy.proposal and policy.proposal.version == version):
            return model is not None and policy.model != model
        model = policy.proposal.model
    return None


def _find_rollback_source(records: Sequence[AuditRecord], restored_version: int) -> int | None:
    """Return the restored chain's version from which the last rollback's model descends."""
    source_version = None  # None stands for the latest version at the time of `record`.
    for record in reversed(records):
        if source_version is None:
            if record.action != "rollback":
                continue
        elif record.action == "set-policy" or parse_audit_version(record.subject) > source_version:
            continue
        elif record.action == "restore":
            match = re.search("version ([0-9]+) keeps the later rollback", record.detail)
            if match and int(match[1]) <= source_version:
                source_version = None
                continue
        source_version = parse_audit_version(record.detail)
        if source_version <= restored_version:
            return source_version
    return None  # The model descends from the restored one.


def _find_rollback(files: StoredFiles, restored: RestorePoint, version: int) -> Amendment | None:
    for _, header in files.iterate_headers(restored.header_digest):
        if header.version == version and files.read_blob(header.model_digest):
            content = files.read_blob(header.manifest_digest)
            model = decode_message(content, Manifest).policy.model if content else None
            return Amendment(model_digest=header.model_digest, model=model, lineage=header.lineage)
    return None

"""Merging the enrollments of a restore's inputs, whose histories may have branched."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState

_ACTIONS = ("enroll", "revoke", "suspend", "resume")


class _Branch(NamedTuple):
    """One input's enrollment of a bank, and the audit records that have led to it."""

    enrollment: Enrollment
    records: list[AuditRecord]

    def find_change_time(self, *actions: str) -> float:
        return max((r.recorded_at for r in self.records if r.action in actions), default=0.0)

    def find_key_time(self) -> float:
        """Return when the enrollment's key was first enrolled, or 0 for one of the genesis."""
        records = (r for r in self.records if self.enrollment.key_digest in r.detail)
        return min((r.recorded_at for r in records if r.action == "enroll"), default=0.0)


def merge_enrollments(states: Sequence[OperatorState]) -> dict[ClientId, Enrollment]:
    """Return each bank's enrollment with the changes of all `states`.

    An input that has all of another's audit records of the bank, and more, supersedes that one.
    Otherwise the key, the settings and the suspension each follow their latest record.
    """
    branches: defaultdict[ClientId, list[_Branch]] = defaultdict(list)
    for state in sorted(states, key=lambda state: len(state.audit_log), reverse=True):
        records = defaultdict(list)
        for record in state.audit_log:
            if record.action in _ACTIONS:
                records[record.subject].append(record)
        for client_id, enrollment in state.enrollments.items():
            branches[client_id].append(_Branch(enrollment, records[client_id]))
    return {client_id: _merge_branches(each) for client_id, each in branches.items()}


def _merge_branches(branches: list[_Branch]) -> Enrollment:
    latest = [b for b in branches if not any({*b.records} < {*other.records} for other in branches)]

    def select_enrollment(find_time: Callable[[_Branch], float]) -> Enrollment:
        return max(latest, key=lambda b: (find_time(b), b.enrollment.change_count)).enrollment

    key = select_enrollment(_Branch.find_key_time)
    suspension = select_enrollment(lambda b: b.find_change_time("enroll", "suspend", "resume"))
    return replace(
        select_enrollment(lambda branch: branch.find_change_time("enroll")),
        key_digest=key.key_digest,
        revoked=key.revoked,
        suspended=suspension.suspended,
        change_count=max(branch.enrollment.change_count for branch in branches),
    )

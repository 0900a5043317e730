"""Merging the enrollments of a restore's inputs, whose histories may have branched."""

import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from operator import attrgetter, methodcaller
from typing import NamedTuple

from msgspec.structs import replace

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState

_SUSPENSION_ACTIONS = ("suspend", "resume")
_ACTIONS = ("enroll", "revoke", *_SUSPENSION_ACTIONS)
_DETAIL_PATTERN = re.compile(
    "(?P<account_count>[0-9]+) accounts, key [0-9a-f]+"
    "(, bank codes (?P<bank_codes>.*?))?(?P<suspended>, suspended)?"
)
_INITIAL_VALUES: dict[str, object] = {"account_count": None, "bank_codes": None, "suspended": False}


class _Branch(NamedTuple):
    """One input's enrollment of a bank, and the audit records that have led to it."""

    enrollment: Enrollment
    records: list[AuditRecord]

    def find_change_time(self, field: str) -> float:
        """Return when a record last changed `field`, or was a command for it alone, or 0."""
        value, changed_at = _INITIAL_VALUES[field], 0.0
        for record in sorted(self.records, key=attrgetter("recorded_at")):
            is_named = field == "suspended" and record.action in _SUSPENSION_ACTIONS
            if (new_value := _parse_fields(record).get(field, value)) != value or is_named:
                value, changed_at = new_value, record.recorded_at
        return changed_at

    def find_key_time(self) -> float:
        """Return when the enrollment's key was first enrolled, or 0 for one of the genesis."""
        records = (r for r in self.records if self.enrollment.key_digest in r.detail)
        return min((r.recorded_at for r in records if r.action == "enroll"), default=0.0)


def merge_enrollments(states: Sequence[OperatorState]) -> dict[ClientId, Enrollment]:
    """Return each bank's enrollment with the changes of all `states`.

    An input that has all of another's audit records of the bank, and more, supersedes that one.
    Otherwise each field follows the record that has last changed it.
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
    fields = {
        field: getattr(select_enrollment(methodcaller("find_change_time", field)), field)
        for field in _INITIAL_VALUES
    }
    return replace(key, **fields, change_count=max(b.enrollment.change_count for b in branches))


def _parse_fields(record: AuditRecord) -> dict[str, object]:
    """Return the values that the result `record` of `describe_change` states."""
    if match := _DETAIL_PATTERN.fullmatch(record.detail):
        return match.groupdict() | {"suspended": bool(match["suspended"])}
    is_suspension = record.action in _SUSPENSION_ACTIONS
    return {"suspended": record.action == "suspend"} if is_suspension else {}

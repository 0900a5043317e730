"""A restore keeps the enrollment changes of every branch."""

import itertools

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.enrollment import describe_change
from fedspectra.coordinator.restore.operator_changes import merge_operator_states
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState

OLD_KEY, NEW_KEY = "0" * 64, "1" * 64
SUSPEND, RESUME, RESIZE = {"suspended": True}, {"suspended": False}, {"account_count": 50}
REVOKE, READMIT = {"revoked": True}, {"revoked": False, "key_digest": NEW_KEY}


def create_state(changes):
    """Return the state after `changes`, which has the new fields by the time of their record."""
    enrollment, records = None, []
    for recorded_at, fields in ({1: {}} | changes).items():
        current, base = enrollment, enrollment or Enrollment(10, OLD_KEY)
        enrollment = replace(base, **fields, change_count=base.change_count + 1)
        action, detail = describe_change(current, enrollment)
        records.append(
            AuditRecord(
                recorded_at=recorded_at, operator="o", action=action, subject="a", detail=detail
            )
        )
    return OperatorState(enrollments={"a": enrollment}, audit_log=tuple(records))


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ({2: SUSPEND, 3: RESUME}, {4: RESIZE}, (50, OLD_KEY, False, False)),
        ({2: RESIZE}, {3: SUSPEND, 4: RESUME, 5: SUSPEND}, (50, OLD_KEY, True, False)),
        ({2: SUSPEND}, {3: RESIZE}, (50, OLD_KEY, True, False)),
        ({2: REVOKE, 3: READMIT}, {4: RESIZE}, (50, NEW_KEY, False, False)),
        ({2: REVOKE}, {3: RESIZE, 4: SUSPEND}, (50, OLD_KEY, True, True)),
        pytest.param({9: SUSPEND}, {9: SUSPEND, 2: RESUME}, (10, OLD_KEY, False, False), id="skew"),
    ],
)
def test_each_setting_follows_its_latest_change(first, second, expected):
    for states in itertools.permutations([create_state(first), create_state(second)]):
        merged = merge_operator_states(states)
        for state in (merged, *(merge_operator_states([each, merged]) for each in states)):
            bank = state.enrollments["a"]
            assert (bank.account_count, bank.key_digest, bank.suspended, bank.revoked) == expected


def test_new_account_count_keeps_the_codes_of_another_branch():
    states = [create_state({2: {"bank_codes": ("C",)}}), create_state({3: RESIZE})]
    bank = merge_operator_states(states).enrollments["a"]
    assert (bank.bank_codes, bank.account_count) == (("C",), 50)

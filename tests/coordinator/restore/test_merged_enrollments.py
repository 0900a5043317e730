"""A restore keeps the enrollment changes of every branch."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.audit import read_audit_log
from fedspectra.coordinator.enrollment import describe_change, find_revoked_keys
from fedspectra.coordinator.kit_revocations import read_revocations
from fedspectra.coordinator.restore.operator_changes import merge_operator_states
from fedspectra.coordinator.revocations import _list_lost_revocations
from fedspectra.operator.client import OperatorClient
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, OperatorState
from tests.support.coordinator.cluster import run_cluster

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
        ({2: REVOKE, 3: READMIT}, {2: REVOKE, 4: REVOKE}, (10, NEW_KEY, False, True)),
        ({2: REVOKE, 3: READMIT}, {4: REVOKE}, (10, NEW_KEY, False, True)),
        ({2: REVOKE, 4: READMIT}, {2: REVOKE, 3: REVOKE}, (10, NEW_KEY, False, False)),
        ({9: REVOKE, 3: READMIT}, {9: REVOKE}, (10, NEW_KEY, False, False)),
        ({2: SUSPEND, 3: RESUME}, {2: SUSPEND, 4: SUSPEND}, (10, OLD_KEY, True, False)),
        ({3: SUSPEND}, {4: RESUME}, (10, OLD_KEY, False, False)),
        pytest.param({9: SUSPEND}, {9: SUSPEND, 2: RESUME}, (10, OLD_KEY, False, False), id="skew"),
    ],
)
def test_each_setting_follows_its_latest_change(first, second, expected):
    for states in itertools.permutations([create_state(first), create_state(second)]):
        merged = merge_operator_states(states)
        for state in (merged, *(merge_operator_states([each, merged]) for each in states)):
            bank = state.enrollments["a"]
            assert (bank.account_count, bank.key_digest, bank.suspended, bank.revoked) == expected


def test_replica_that_was_no_input_revokes_the_key_of_an_earlier_readmission(tmp_path):
    config = SimpleNamespace(name="r", data_directory=tmp_path, kit_directory=tmp_path)
    saved, restored = create_state({2: REVOKE, 4: REVOKE}), create_state({2: REVOKE, 3: READMIT})
    records = _list_lost_revocations(config, saved.audit_log, restored.audit_log)
    assert find_revoked_keys(records).keys() == {OLD_KEY, NEW_KEY}
    assert not _list_lost_revocations(config, saved.audit_log, (*restored.audit_log, *records))


def test_revocation_from_an_empty_file_keeps_the_readmission_of_another_branch(tmp_path):
    (tmp_path / f"{OLD_KEY}.a").touch()
    restored = merge_operator_states([create_state({})], read_revocations(tmp_path, "r"))
    merged = merge_operator_states([restored, create_state({2: REVOKE, 3: READMIT})])
    assert restored.enrollments["a"].revoked
    assert not merged.enrollments["a"].revoked


def test_new_account_count_keeps_the_codes_of_another_branch():
    states = [create_state({2: {"bank_codes": ("C",)}}), create_state({3: RESIZE})]
    bank = merge_operator_states(states).enrollments["a"]
    assert (bank.bank_codes, bank.account_count) == (("C",), 50)


async def test_repeated_revocation_overrides_an_earlier_readmission_of_another_branch(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 10, "b": 10}) as cluster,
        OperatorClient(cluster.get_kit_directory("operator")) as operator,
    ):

        async def read_state():
            audit_log = await read_audit_log(cluster.replicas[0].member.gateway)
            return OperatorState(enrollments=await operator.get_enrollments(), audit_log=audit_log)

        await operator.revoke("a")
        common = await read_state()
        await operator.revoke("a")
        revoked_again = await read_state()

    current, revocation = common.enrollments["a"], common.audit_log[-1]
    enrollment = replace(current, **READMIT, change_count=current.change_count + 1)
    action, detail = describe_change(current, enrollment)
    recorded_at = revocation.recorded_at + 1e-6  # Between the two `revoke` commands.
    readmission = replace(revocation, recorded_at=recorded_at, action=action, detail=detail)
    readmitted = OperatorState(
        enrollments=common.enrollments | {"a": enrollment},
        audit_log=(*common.audit_log, readmission),
    )
    assert merge_operator_states([revoked_again, readmitted]).enrollments["a"].revoked

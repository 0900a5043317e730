"""Halts and losses that docs/guarantees.md lists. Each test asserts what a user would expect."""

import pytest

from fedspectra.coordinator.etcd.decisions import Resume, decide_start
from fedspectra.coordinator.etcd.failures import FailureRecord
from fedspectra.coordinator.etcd.status import describe_member
from tests.coordinator.etcd import test_interrupted_joins
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.etcd.small_quorums import (
    create_configuration,
    create_data,
    create_status,
    is_started,
)


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@expect_failure("K6: no replica has any trace of the write")
async def test_write_survives_two_rolled_back_disks(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.stop_members(0, 1, 2)
        for index in (0, 1):
            cluster.save_disk(index)
        cluster.start_members(0, 1, 2)
        await cluster.wait_until_ready()
        await cluster.stop_members(2)
        await cluster.write_key(0, "key", b"acknowledged")
        await cluster.stop_members(0, 1)
        for index in (0, 1):
            cluster.roll_back_disk(index)
        cluster.start_members(0, 1, 2)
        assert await cluster.read_key(2, "key") == b"acknowledged"


@expect_failure("K24: the restarted disk may be rolled back")
def test_one_of_three_restarts_before_a_lost_one_is_demoted():
    data = create_data(10, epoch=0)
    statuses = {"0": create_status(data, is_active=True), "1": create_status(data)}
    assert (
        decide_start("1", statuses, create_configuration(3), awaits_silent_replicas=False)
        == Resume()
    )


@expect_failure("K24: the two shorter logs may be a rolled-back and a lagging one")
def test_two_of_three_start_while_the_longest_log_cannot_run_etcd():
    longest, shorter = create_data(11, epoch=0), create_data(10, epoch=0)
    running = create_status(shorter, is_active=True)
    assert is_started([create_status(longest), create_status(shorter), running])


@expect_failure("K20: the members cannot tell that the fourth replica had a vote")
def test_third_member_starts_before_it_has_recorded_the_fourth_voter():
    test_interrupted_joins.test_third_member_starts_once_it_has_recorded_the_fourth_voter(
        0, "0123", True
    )


def create_invalid_majority(replica_count):
    """Return the statuses after a snapshot has spread a flipped bit."""
    data, failures = create_data(10, epoch=0), FailureRecord(has_invalid_values=True)
    invalid = describe_member(data, failures, is_active=False, has_leader=False)
    minority_count = replica_count // 2
    return [invalid, *[create_status(data)] * minority_count, *[invalid] * minority_count]


@expect_failure("running_flip_halts_five_replicas: an invalid member withdraws its vote")
@pytest.mark.parametrize("replica_count", [3, 5])
def test_majority_can_vote_after_a_snapshot_has_spread_a_flip(replica_count):
    statuses = create_invalid_majority(replica_count)
    assert sum(status.has_log for status in statuses) > replica_count // 2


@pytest.mark.parametrize("replica_count", [3, 5])
def test_halt_beside_a_majority_with_invalid_values_names_the_restore(replica_count):
    statuses = {str(n): each for n, each in enumerate(create_invalid_majority(replica_count))}
    configuration = create_configuration(replica_count)
    decision = decide_start("0", statuses, configuration, awaits_silent_replicas=False)
    assert "run `fedspectra restore` on 1," in decision.reason

"""Crashes of the seed, which is the restored replica, while it creates the etcd cluster."""

import itertools
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.etcd.decisions import Adopt, BootstrapRestore, decide_start
from fedspectra.coordinator.etcd.failures import FailureRecord
from fedspectra.coordinator.etcd.restore_rule import StoredContent, create_epoch
from fedspectra.coordinator.etcd.start_rule import BOOTSTRAP_TERM
from fedspectra.coordinator.etcd.status import (
    MemberData,
    MemberState,
    RestoreSummary,
    describe_member,
)
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.etcd.wal import LogPosition, LogSummary
from tests.support.coordinator.etcd.small_quorums import create_configuration

SEED_STATE = MemberState(epoch=7, is_seed=True, restore_summary=RestoreSummary((("root", 5),)))
SEED_NAME, PEER_NAME, LEARNER_NAME = "0", "1", "2"


class SimulatedCrashError(Exception):
    """Ends a call at the point where its process is killed."""


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


def create_status(state, *, is_running=False):
    """Return the status of a member that is stopped without data, or runs without a leader."""
    log = LogSummary(1, LogPosition(BOOTSTRAP_TERM, 3)) if is_running else None
    data = MemberData(state, log)
    return describe_member(data, FailureRecord(), is_active=is_running, has_leader=False)


def apply_start_decisions(statuses, *names):
    """Update `statuses` as `MemberAdmission` would, for each stopped member in `names` in turn."""
    for name in names:
        if statuses[name].is_voting:
            continue
        match decide_start(
            name,
            statuses,
            create_configuration(len(statuses)),
            awaits_silent_replicas=False,
            content=StoredContent(),
        ):
            case Adopt(state):
                statuses[name] = create_status(state)
            case BootstrapRestore(state, _):
                if state.is_seed:
                    state = replace(state, epoch=create_epoch(state.epoch, time_ns=0))
                statuses[name] = create_status(state, is_running=True)


def stop_members(statuses, *names):
    for name in names:
        statuses[name] = replace(statuses[name], is_voting=False)


@pytest.mark.parametrize(
    "crash_count",
    [0, 1, pytest.param(2, marks=expect_failure("the peer bootstraps a stopped seed's epoch"))],
)
def test_seed_and_peer_start_in_the_same_epoch_after_crashes_of_the_seed(crash_count):
    statuses = {name: create_status(MemberState()) for name in (PEER_NAME, LEARNER_NAME)}
    statuses[SEED_NAME] = create_status(SEED_STATE)
    start_order = (PEER_NAME, LEARNER_NAME, SEED_NAME, PEER_NAME, LEARNER_NAME)
    apply_start_decisions(statuses, *start_order)
    for _ in range(crash_count):
        stop_members(statuses, SEED_NAME)
        apply_start_decisions(statuses, *start_order)
    if crash_count:
        # The peer has run the longest, so its CATCH_UP_TIMEOUT expires first.
        stop_members(statuses, PEER_NAME)
        apply_start_decisions(statuses, *start_order)

    # Members that start together without a leader also reach CATCH_UP_TIMEOUT together.
    for _ in range(10):
        seed, peer = statuses[SEED_NAME], statuses[PEER_NAME]
        if seed.is_voting and peer.is_voting and seed.epoch == peer.epoch:
            break
        stop_members(statuses, SEED_NAME, PEER_NAME)
        apply_start_decisions(statuses, *start_order)

    assert (peer.epoch, peer.is_voting, seed.is_voting) == (seed.epoch, True, True)


@expect_failure("reset_data removes current/ before it writes the new state")
@pytest.mark.parametrize("has_data", [False, True], ids=["first_bootstrap", "repeated_bootstrap"])
async def test_seed_state_survives_a_crash_at_each_fsync_of_a_reset(tmp_path, has_data):
    for fsync_count in itertools.count():
        data_directory = tmp_path / str(fsync_count)
        async with open_member_storage(data_directory) as storage:
            storage.reset_data(SEED_STATE)
            if has_data:
                storage.data_directory.mkdir()
            results = itertools.chain([None] * fsync_count, itertools.repeat(SimulatedCrashError))
            try:
                with mock.patch.object(os, "fsync", side_effect=results):
                    storage.reset_data(replace(SEED_STATE, epoch=SEED_STATE.epoch + 1))
            except SimulatedCrashError:
                pass
            else:
                return

        async with open_member_storage(data_directory) as storage:
            assert storage.read_state().is_seed, f"is_seed is lost at fsync_count={fsync_count}"

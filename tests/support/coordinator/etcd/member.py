"""Helpers that test_member.py shares with other tests."""

import dataclasses

import pytest

from fedspectra.coordinator.etcd.membership import list_members
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.polling import assert_never, wait_until

# Several election timeouts: long enough for an unsafe quorum to form if it were allowed to.
OBSERVATION_SECONDS = 4


@pytest.fixture
async def cluster(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        yield cluster


async def wait_until_start_attempted(members):
    """Wait until each of `members` has started its etcd, or has been refused a start."""
    await wait_until(lambda: all(member.waiting_reason != "starting" for member in members))


async def assert_no_election(members, seconds=OBSERVATION_SECONDS):
    await wait_until_start_attempted(members)
    await assert_never(lambda: any(member.has_leader for member in members), seconds)


async def get_member_ids(cluster):
    members = await cluster.retry_request(lambda: list_members(cluster.members[0].gateway))
    assert not any(member.is_learner for member in members)
    return {member.member_id for member in members}


def install_failure_switch(cluster, index, command):
    """Return a path. While it exists, a shell runs `command` before each etcd of the member."""
    wrapper, marker = cluster.directory / f"etcd-{index}", cluster.directory / f"failing-{index}"
    wrapper.write_text(
        f"#!/bin/sh\n[ -e {marker} ] && {{ {command}; }}\n"
        f'exec {cluster.configs[index].etcd_binary} "$@"\n'
    )
    wrapper.chmod(0o755)
    marker.touch()
    cluster.configs[index] = dataclasses.replace(cluster.configs[index], etcd_binary=wrapper)
    return marker

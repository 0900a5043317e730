"""A silent voter loses its vote, and regains it, on real members."""

import asyncio

import pytest

from fedspectra.coordinator.etcd import admission, membership
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.etcd.member_rule import ClusterMember, plan_demotion
from tests.support.coordinator.etcd.member import OBSERVATION_SECONDS, assert_no_election
from tests.support.coordinator.etcd.member_cluster import MemberCluster, PausingGateway
from tests.support.coordinator.etcd.small_quorums import create_configuration
from tests.support.polling import TIMEOUT, wait_until

DEMOTION_TIMEOUT = 4.0
"""Longer than the restarts that these tests expect to cause no demotion."""


def create_cluster(directory, replica_count):
    return MemberCluster(directory, replica_count, demotion_timeout=DEMOTION_TIMEOUT)


def list_records(cluster):
    states = (member._storage.read_state() for member in cluster.members.values())
    return [state.demotion and state.demotion.name for state in states]


async def demote_members(cluster, *indices):
    await cluster.stop_members(*indices)
    await wait_until(lambda: all(list_records(cluster)))


async def count_voters(cluster):
    gateway = cluster.members[0].gateway
    members = await cluster.retry_request(lambda: membership.list_members(gateway))
    return sum(not member.is_learner for member in members)


async def restart_members(cluster, *indices):
    await cluster.stop_members(*indices)
    cluster.start_members(*indices)
    await cluster.wait_until_ready()


@pytest.mark.parametrize(("replica_count", "lost_indices"), [(3, [2]), (5, [3, 4])])
async def test_bare_majority_restarts_after_one_demotion(tmp_path, replica_count, lost_indices):
    async with create_cluster(tmp_path, replica_count) as cluster:
        await demote_members(cluster, *lost_indices)
        await cluster.write_key(0, "key", b"value")
        await restart_members(cluster, 1)
        await restart_members(cluster, *cluster.members)
        await asyncio.sleep(1.5 * DEMOTION_TIMEOUT)
        assert await count_voters(cluster) == replica_count - 1
        cluster.start_members(*lost_indices)
        await cluster.wait_until_ready()
        assert await count_voters(cluster) == replica_count
        await wait_until(lambda: not any(list_records(cluster)))
        assert {await cluster.read_key(index, "key") for index in cluster.members} == {b"value"}


@pytest.mark.parametrize(
    ("replica_count", "member_count", "following_count", "is_demoted"),
    [(3, 3, 2, True), (5, 5, 3, True), (4, 4, 3, False), (5, 4, 3, False), (3, 3, 1, False)],
)
def test_only_one_of_an_odd_number_of_voters_is_demoted_beside_a_quorum(
    replica_count, member_count, following_count, is_demoted
):
    configuration = create_configuration(replica_count)
    replicas = configuration.replicas[:member_count]
    members = [ClusterMember(index, each.peer_url, False) for index, each in enumerate(replicas)]
    following_names = configuration.names[1 : 1 + following_count]
    member = plan_demotion(members, configuration, ["0"], following_names)
    assert member == (members[0] if is_demoted else None)


async def test_disk_that_is_rolled_back_after_the_demotion_catches_up(tmp_path):
    async with create_cluster(tmp_path, 3) as cluster:
        await demote_members(cluster, 2)
        await cluster.write_key(0, "key", b"old")
        await cluster.stop_members(1)
        cluster.save_disk(1)
        cluster.start_members(1)
        await cluster.write_key(0, "key", b"acknowledged")
        await cluster.stop_members(0, 1)
        cluster.roll_back_disk(1)
        cluster.start_members(0, 1)
        assert await cluster.read_key(1, "key") == b"acknowledged"


async def test_rollback_to_before_the_promotion_waits_for_the_promoted_member(
    tmp_path, monkeypatch
):
    """Only the promotion deletes the record of member 0, which then misses a write."""
    async with create_cluster(tmp_path, 3) as cluster:
        await demote_members(cluster, 2)
        await cluster.write_key(0, "key", b"old")
        await cluster.stop_members(0, 1)
        cluster.save_disk(1)
        monkeypatch.setattr(EtcdMember.__init__, "__defaults__", (lambda: False,))
        cluster.start_members(0, 1, 2)
        await cluster.wait_until_ready()
        await cluster.stop_members(0)
        await cluster.write_key(1, "key", b"acknowledged")
        await cluster.stop_members(1, 2)
        cluster.roll_back_disk(1)
        monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 0)
        cluster.start_members(0, 1)
        await assert_no_election(cluster.members.values(), 2 * OBSERVATION_SECONDS)
        cluster.start_members(2)
        assert await cluster.read_key(0, "key") == b"acknowledged"


async def test_rollback_to_before_the_demotion_waits_for_the_other_voter(tmp_path, monkeypatch):
    async with create_cluster(tmp_path, 3) as cluster:
        await cluster.stop_members(1)
        cluster.save_disk(1)
        cluster.start_members(1)
        await cluster.wait_until_ready()
        await demote_members(cluster, 2)
        await cluster.write_key(0, "key", b"acknowledged")
        await cluster.stop_members(0, 1)
        cluster.roll_back_disk(1)
        monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 0)
        cluster.start_members(1, 2)
        await assert_no_election(cluster.members.values(), 2 * OBSERVATION_SECONDS)
        cluster.start_members(0)
        assert await cluster.read_key(2, "key") == b"acknowledged"


async def test_peers_complete_a_demotion_whose_planner_has_paused(tmp_path):
    async with create_cluster(tmp_path, 3) as cluster:
        await cluster.stop_members(2)
        await cluster.write_key(0, "key", b"value")
        gateway = PausingGateway(cluster.members[0].gateway, "cluster/member/remove")
        url = cluster.configs[2].address.peer_url
        demotion = asyncio.create_task(
            membership.remove_selected_member(
                gateway, lambda members: next(m for m in members if m.peer_url == url), 2
            )
        )
        await asyncio.wait_for(gateway.is_paused.wait(), TIMEOUT)
        cluster.start_members(2)
        await wait_until(lambda: (cluster.configs[2].data_directory / "etcd/discarded").exists())
        await cluster.wait_until_ready()
        gateway.is_resumed.set()
        await demotion
        assert await count_voters(cluster) == 3


async def test_demotion_is_shown_only_once_a_majority_has_recorded_it(tmp_path):
    async with create_cluster(tmp_path, 3) as cluster:
        first, probes = cluster.members[0], []
        update_record = first._demoter._update_record

        async def count_probe():
            await update_record()
            probes.append(first.get_demoted_name())

        async with cluster.members[1]._demoter._record_lock:
            await cluster.stop_members(2)
            await wait_until(lambda: list_records(cluster)[0])
            first._demoter._update_record = count_probe
            await wait_until(lambda: len(probes) >= 3)
            assert not any(probes)
        await wait_until(first.get_demoted_name)
        assert all(list_records(cluster))

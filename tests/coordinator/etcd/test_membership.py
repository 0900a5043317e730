"""Changes of etcd's members that overlap, pause or are abandoned, on real members."""

import asyncio

import pytest

from fedspectra.coordinator.etcd import membership, peers
from fedspectra.coordinator.etcd.admission import MemberAdmission
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.member_rule import has_full_quorum
from tests.support.coordinator.etcd.member import assert_no_election
from tests.support.coordinator.etcd.member_cluster import MemberCluster, PausingGateway
from tests.support.polling import TIMEOUT, wait_until


@pytest.fixture
async def cluster(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.stop_members(3, 4)
        await cluster.write_key(0, "key", b"value")
        yield cluster


async def list_members(cluster):
    return await cluster.retry_request(lambda: membership.list_members(cluster.members[0].gateway))


async def remove_member(cluster, gateway, index):
    members, urls = await list_members(cluster), [cluster.configs[index].address.peer_url]
    await cluster.retry_request(lambda: membership.remove_members(gateway, members, urls, 3))


async def add_learner(cluster, index):
    config, gateway = cluster.configs[0], cluster.members[0].gateway
    address = cluster.configs[index].address
    await cluster.retry_request(lambda: membership.add_learner(gateway, config, address, None))


async def remove_members_concurrently(cluster, method):
    gateway = PausingGateway(cluster.members[1].gateway, method)
    paused_removal = asyncio.create_task(remove_member(cluster, gateway, 3))
    await asyncio.wait_for(gateway.is_paused.wait(), TIMEOUT)
    await remove_member(cluster, cluster.members[0].gateway, 4)
    gateway.is_resumed.set()
    await paused_removal


@pytest.mark.parametrize("method", ["cluster/member/remove", "kv/txn"])
async def test_paused_removal_through_another_peer_keeps_the_quorum(cluster, method):
    await remove_members_concurrently(cluster, method)
    members = await list_members(cluster)
    removed_urls = {config.address.peer_url for config in cluster.configs[3:]}
    assert removed_urls.isdisjoint(member.peer_url for member in members)
    assert has_full_quorum(members, 3)


async def test_rollback_to_the_time_of_concurrent_removals_keeps_a_later_write(cluster):
    await remove_members_concurrently(cluster, "cluster/member/remove")
    assert has_full_quorum(await list_members(cluster), 3)
    await cluster.stop_members(1)
    cluster.save_disk(1)
    for index in (3, 4):
        cluster.wipe_disk(index)
    cluster.start_members(1, 3, 4)
    await cluster.wait_until_ready()
    await cluster.stop_members(2)
    await cluster.write_key(0, "key", b"acknowledged")

    await cluster.stop_members(0, 1, 3, 4)
    cluster.roll_back_disk(1)
    cluster.start_members(1, 2)
    await assert_no_election(cluster.members.values())
    cluster.start_members(0, 3, 4)
    await cluster.wait_until_ready()
    assert [await cluster.read_key(index, "key") for index in range(5)] == [b"acknowledged"] * 5


async def test_stopped_learner_does_not_block_the_next_join(cluster):
    await add_learner(cluster, 3)
    cluster.wipe_disk(4)
    cluster.start_members(4)
    await cluster.wait_until_ready()
    cluster.wipe_disk(3)
    cluster.start_members(3)
    await cluster.wait_until_ready()
    assert [member.is_learner for member in await list_members(cluster)] == [False] * 5


async def test_answering_learner_blocks_the_next_join_until_the_timeout(cluster, monkeypatch):
    async def request_start(admission):
        if admission._config is cluster.configs[3]:
            raise EtcdError("held by the test")
        return await original(admission)

    original = MemberAdmission.request_start
    monkeypatch.setattr(MemberAdmission, "request_start", request_start)

    await add_learner(cluster, 3)
    cluster.start_members(3)
    await wait_until(lambda: cluster.members[3].waiting_reason == "held by the test")
    cluster.wipe_disk(4)
    cluster.start_members(4)
    await wait_until(lambda: "must finish joining first" in str(cluster.members[4].waiting_reason))
    monkeypatch.setattr(peers, "JOIN_TIMEOUT", 0.0)
    await wait_until(lambda: cluster.members[4].is_ready)

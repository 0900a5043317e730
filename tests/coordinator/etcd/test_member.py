import asyncio
import contextlib
import re

import pytest

from fedspectra.coordinator.etcd import storage, verification
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import EtcdUnavailableError
from fedspectra.coordinator.etcd.membership import list_members
from fedspectra.coordinator.etcd.operations import append_checksum
from fedspectra.protocol.errors import ConfigurationError
from tests.support.coordinator.etcd.member import (
    OBSERVATION_SECONDS,
    assert_no_election,
    cluster,  # noqa: F401
    get_member_ids,
    install_failure_switch,
    wait_until_start_attempted,
)
from tests.support.coordinator.etcd.member_cluster import MemberCluster, create_member
from tests.support.polling import assert_never, wait_until


async def assert_value_everywhere(cluster, key, expected):  # noqa: F811
    await cluster.wait_until_ready()
    for index in cluster.members:
        assert await cluster.read_key(index, key) == expected


def damage_value(cluster, index, pattern, keep_checksum_valid=False):  # noqa: F811
    """Change the stored b"original value" of "key" in the member's file that matches `pattern`."""
    [path] = (cluster.configs[index].data_directory / "etcd" / "current").rglob(pattern)
    offsets = [match.start() for match in re.finditer(b"original value", path.read_bytes())]
    assert offsets
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(append_checksum(b"key", b"Original value") if keep_checksum_valid else b"O")


async def test_restart_with_intact_disk_keeps_the_member_id(cluster):  # noqa: F811
    member_ids = await get_member_ids(cluster)
    await cluster.stop_members(2)
    await cluster.write_key(0, "key", b"missed")
    cluster.start_members(2)
    await assert_value_everywhere(cluster, "key", b"missed")
    assert await get_member_ids(cluster) == member_ids


async def test_empty_disk_rejoins_under_a_new_member_id(cluster):  # noqa: F811
    member_ids = await get_member_ids(cluster)
    await cluster.write_key(2, "key", b"value")
    await cluster.stop_members(2)
    cluster.wipe_disk(2)
    cluster.start_members(2)
    await assert_value_everywhere(cluster, "key", b"value")
    assert len(await get_member_ids(cluster) - member_ids) == 1
    await cluster.stop_members(1)
    await cluster.write_key(2, "key", b"the new member votes")


async def test_rolled_back_disk_catches_up_under_a_live_leader(cluster):  # noqa: F811
    await cluster.stop_members(2)
    cluster.save_disk(2)
    cluster.start_members(2)
    await cluster.write_key(2, "key", b"acknowledged")
    await cluster.stop_members(2)
    cluster.roll_back_disk(2)
    cluster.start_members(2)
    await assert_value_everywhere(cluster, "key", b"acknowledged")


@pytest.mark.parametrize("fault", ["roll_back_disk", "wipe_disk"])
async def test_stale_pair_cannot_erase_an_acknowledged_write(cluster, fault):  # noqa: F811
    await cluster.stop_members(1)
    cluster.save_disk(1)
    cluster.start_members(1)
    await cluster.wait_until_ready()
    await cluster.stop_members(2)
    await cluster.write_key(0, "key", b"acknowledged")
    await cluster.stop_members(0, 1)
    getattr(cluster, fault)(1)
    cluster.start_members(1, 2)
    await assert_no_election(cluster.members.values())
    for member in cluster.members.values():
        assert member.waiting_reason.startswith("no quorum, and no answer from replica-1. Next")
    cluster.start_members(0)
    await assert_value_everywhere(cluster, "key", b"acknowledged")


@pytest.mark.parametrize(
    ("pattern", "keep_checksum_valid"), [("db", False), ("db", True), ("*.wal", False)]
)
async def test_damaged_value_is_never_served(cluster, pattern, keep_checksum_valid):  # noqa: F811
    await cluster.write_key(2, "key", b"original value")
    await asyncio.sleep(1)  # etcd commits its database every 100 ms.
    await cluster.write_key(2, "later", b"")
    await cluster.stop_members(0, 1, 2)
    damage_value(cluster, 2, pattern, keep_checksum_valid)
    cluster.start_members(0, 1, 2)
    assert await cluster.read_key(2, "key") == b"original value"
    await assert_value_everywhere(cluster, "key", b"original value")


async def test_damaged_leader_does_not_outvote_the_intact_member_through_a_snapshot(
    cluster,  # noqa: F811
    caplog,
):
    await cluster.stop_members(2)
    await cluster.write_key(0, "key", b"original value")
    # etcd keeps 5,000 entries before its latest snapshot, so member 2 will need that snapshot.
    for _ in range(105):
        await asyncio.gather(*(cluster.write_key(0, f"padding-{n}", b"") for n in range(100)))
    [leader] = [index for index, member in cluster.members.items() if member.is_leader]
    await cluster.stop_members(1 - leader)
    with contextlib.suppress(EtcdUnavailableError):
        await cluster.members[leader].gateway.write_barrier()  # Only the longer log can win.
    await cluster.stop_members(leader)
    damage_value(cluster, leader, "db")
    cluster.start_members(0, 1, 2)
    await assert_value_everywhere(cluster, "key", b"original value")
    assert "restarting the etcd member: etcd key" not in caplog.text


@pytest.mark.parametrize(
    "command",
    ["kill -9 $$", "echo 'panic: a bug' >&2; exit 2", "echo 'panic: bbolt' >&2; exit 2"],
    ids=["signal", "panic", "false damage report"],
)
async def test_start_failures_do_not_let_a_stale_pair_erase_a_write(cluster, command):  # noqa: F811
    await cluster.stop_members(1)
    cluster.save_disk(1)
    cluster.start_members(1)
    await cluster.wait_until_ready()
    await cluster.stop_members(2)
    for key in ("key", "later", "latest"):
        await cluster.write_key(0, key, b"acknowledged")
    await cluster.stop_members(0, 1)
    cluster.roll_back_disk(1)
    marker = install_failure_switch(cluster, 0, command)
    cluster.start_members(0, 1, 2)
    await assert_no_election(cluster.members.values())
    marker.unlink()
    if "bbolt" in command:
        await cluster.stop_members(0)
        cluster.start_members(0)
    await assert_value_everywhere(cluster, "key", b"acknowledged")


async def test_voter_recovers_from_start_failures_while_another_member_is_replaced(cluster):  # noqa: F811
    await cluster.write_key(0, "key", b"value")
    await cluster.stop_members(2)
    cluster.wipe_disk(2)
    markers = [install_failure_switch(cluster, index, "kill -9 $$") for index in (1, 2)]
    cluster.start_members(2)
    gateway = cluster.members[0].gateway
    while not any(m.is_learner for m in await cluster.retry_request(lambda: list_members(gateway))):
        pass
    await cluster.stop_members(1)
    cluster.start_members(1)
    await asyncio.sleep(OBSERVATION_SECONDS / 2)
    for marker in markers:
        marker.unlink()
    await assert_value_everywhere(cluster, "key", b"value")


async def test_damaged_state_files_do_not_start_a_new_cluster(cluster):  # noqa: F811
    await cluster.stop_members(0, 1, 2)
    for config in cluster.configs:
        (config.data_directory / "etcd" / "current" / "state").write_text("damaged")
    cluster.start_members(0, 1, 2)
    expected = "replica-1, replica-2, replica-3 is damaged"
    await wait_until(lambda: all(expected in m.waiting_reason for m in cluster.members.values()))


async def test_full_disk_keeps_the_member_and_resumes_with_space(cluster):  # noqa: F811
    member_ids = await get_member_ids(cluster)
    await cluster.stop_members(2)
    full_marker = install_failure_switch(cluster, 2, "ulimit -f 0")
    cluster.start_members(2)
    await cluster.write_key(0, "key", b"value")
    await wait_until_start_attempted([cluster.members[2]])
    await assert_never(lambda: cluster.members[2].is_ready, OBSERVATION_SECONDS)
    full_marker.unlink()
    await assert_value_everywhere(cluster, "key", b"value")
    assert await get_member_ids(cluster) == member_ids


async def test_bit_flipped_while_running_stops_the_replica(tmp_path, monkeypatch):
    monkeypatch.setattr(verification, "CHECK_INTERVAL", 0.1)
    async with MemberCluster(tmp_path, 3) as cluster:  # noqa: F811
        await cluster.write_key(2, "key", b"original value")
        # The database is memory-mapped, and etcd rewrites only the pages of new revisions.
        for index in range(20):
            await cluster.write_key(2, f"padding-{index}", b"x" * 2000)
        await asyncio.sleep(1)
        damage_value(cluster, 2, "db")
        with pytest.raises(InvalidDataError, match="does not match its checksum"):
            await cluster.wait_for_exit(2)
        cluster.start_members(2)
        await assert_value_everywhere(cluster, "key", b"original value")


async def test_second_supervisor_of_a_directory_is_refused(cluster, monkeypatch):  # noqa: F811
    monkeypatch.setattr(storage, "LOCK_TIMEOUT", 0.1)
    with pytest.raises(ConfigurationError, match="in use by another coordinator"):
        await create_member(cluster.configs[0]).run()


async def test_minority_commits_nothing_and_resumes_with_the_majority(cluster):  # noqa: F811
    await cluster.stop_members(1, 2)
    with pytest.raises(EtcdUnavailableError):
        await cluster.members[0].gateway.write_barrier()
    cluster.start_members(1, 2)
    await cluster.write_key(0, "key", b"value")
    await assert_value_everywhere(cluster, "key", b"value")


async def test_five_replicas_restart_with_one_lost_and_replace_two(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:  # noqa: F811
        await cluster.stop_members(4)
        await cluster.write_key(0, "key", b"value")
        await cluster.stop_members(0, 1, 2, 3)
        cluster.start_members(0, 1, 2, 3)
        await assert_value_everywhere(cluster, "key", b"value")
        await cluster.stop_members(3)
        cluster.wipe_disk(3)
        cluster.wipe_disk(4)
        cluster.start_members(3, 4)
        await assert_value_everywhere(cluster, "key", b"value")
        assert len(await get_member_ids(cluster)) == 5

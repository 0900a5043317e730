"""The recoveries in the tables of docs/guarantees.md that no other test follows to their end."""

import asyncio
import contextlib
import dataclasses
import shutil

import msgspec
import pytest

from fedspectra.coordinator import replica as replica_module
from fedspectra.coordinator.etcd import peers
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.etcd.membership import list_members
from fedspectra.coordinator.restore import restore_replica
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.wire import KNOWN_VERSION_HEADER
from tests.support.coordinator.cluster import Cluster, run_cluster
from tests.support.coordinator.etcd.member import assert_no_election
from tests.support.coordinator.restore.steps import (
    back_up,
    damage_etcd_files,
    launch_replicas,
    open_operator,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
    wait_until_excluded,
)
from tests.support.polling import TIMEOUT, assert_never, wait_until

HALT_SECONDS = 5


async def wait_until_halted(cluster, index):
    replica = cluster.replicas[index]
    await wait_until(lambda: replica.member.waiting_reason not in (None, "starting"))
    assert not replica.is_ready


async def commit_everywhere(cluster):
    """Commit version 1, and return its header digest once every replica has its files."""
    await cluster.run_round(0, "a")
    await synchronize_disks(cluster)
    return cluster.replicas[0].state.head.header_digest


async def assert_recovered(cluster, header_digest):
    """Assert that every running replica has version 1, and that another round commits."""
    await wait_until(lambda: all(map(cluster._is_ready, cluster.replicas)))
    for replica in cluster.replicas.values():
        assert replica.chain.find_header_digest(1) == header_digest
    version = (await cluster.get_status()).head.version
    assert (await cluster.run_round(version, "a")).version == version + 1


@pytest.fixture(params=[3, 5])
async def cluster(tmp_path, request):
    """A running cluster with a backup of version 1, whose header digest is `header_digest`."""
    async with run_cluster(tmp_path, {"a": 1}, request.param) as cluster:
        cluster.header_digest, cluster.indices = (
            await commit_everywhere(cluster),
            range(request.param),
        )
        cluster.majority_indices = cluster.indices[request.param // 2 :]
        await back_up(cluster)
        yield cluster


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_first_start_completes_when_the_last_replica_starts(tmp_path, replica_count):
    cluster = Cluster(tmp_path, {"a": 1}, replica_count, {})
    try:
        await launch_replicas(cluster, *range(replica_count - 1))
        await wait_until_halted(cluster, 0)
        await cluster.start_replicas(replica_count - 1)
        assert (await cluster.run_round(0, "a")).version == 1
    finally:
        await cluster.close()


async def test_revocation_ends_the_wait_for_a_silent_bank(cluster):
    async with open_operator(cluster) as operator:
        await operator.enroll("silent", 9, "0" * 64)
        await cluster.submit("a", 1)
        assert (await cluster.get_status()).head.version == 1
        await operator.revoke("silent")
    await cluster.wait_for_manifest(2)


async def test_stopped_majority_resumes(cluster):
    await cluster.stop_replicas(*cluster.majority_indices)
    await wait_until(lambda: not cluster.replicas[0].is_ready)
    await cluster.start_replicas(*cluster.majority_indices)
    await assert_recovered(cluster, cluster.header_digest)


async def test_moving_another_replicas_etcd_data_away_lets_a_replica_join(cluster):
    await stop_cluster(cluster, 0)
    ignore = shutil.ignore_patterns("*sock*")
    shutil.copytree(cluster.get_data_directory(1), cluster.get_data_directory(0), ignore=ignore)
    await launch_replicas(cluster, *cluster.indices)
    await wait_until(lambda: "belongs to replica-2" in cluster.replicas[0].member.waiting_reason)
    await cluster.stop_replicas(0)
    (cluster.get_data_directory(0) / "etcd").rename(cluster.directory / "moved")
    await launch_replicas(cluster, 0)
    await assert_recovered(cluster, cluster.header_digest)


async def test_moving_the_only_and_unreadable_copy_away_lets_the_replicas_start(cluster, caplog):
    digest = (await cluster.replicas[0].read_header(0)).model_digest
    await stop_cluster(cluster)
    for path in cluster.directory.glob(f"data/*/blobs/{digest}"):
        path.unlink()
    (path := cluster.get_data_directory(0) / "blobs" / digest).mkdir()  # A read fails with EISDIR.
    await launch_replicas(cluster, *cluster.indices)
    await wait_until(lambda: cluster.replicas[0].chain.versions)
    await wait_until(lambda: f"{path}: cannot read" in caplog.text)
    await assert_never(lambda: cluster.replicas[0].is_ready, 1)
    path.rename(cluster.directory / "moved")
    await assert_recovered(cluster, cluster.header_digest)


@pytest.mark.parametrize("fault", ["damaged", "lost"])
async def test_restore_on_an_intact_replica_replaces_a_majority(cluster, fault):
    await stop_cluster(cluster, *(cluster.majority_indices if fault == "lost" else ()))
    for index in cluster.majority_indices if fault == "damaged" else ():
        damage_etcd_files(cluster, index, "db", "*.wal")
    await launch_replicas(cluster, *cluster.indices)
    await wait_until(lambda: "`fedspectra restore`" in cluster.replicas[2].member.waiting_reason)
    await stop_cluster(cluster)
    assert (await restore_cluster(cluster, None)).losses == []
    await assert_recovered(cluster, cluster.header_digest)


async def test_backup_replaces_every_disk(cluster):
    await stop_cluster(cluster, *cluster.indices)
    await restore_cluster(cluster, None, "backup")
    await assert_recovered(cluster, cluster.header_digest)


@pytest.mark.parametrize("backup_name", ["backup", None])
async def test_restore_continues_without_a_model_that_every_replica_lost(cluster, backup_name):
    digest = cluster.replicas[0].state.head.header.model_digest
    await stop_cluster(cluster)
    for path in cluster.directory.glob(f"data/*/blobs/{digest}"):
        path.unlink()
    result = await restore_cluster(cluster, 100, backup_name, discard_later_data=not backup_name)
    assert result.version == (1 if backup_name else 0)
    assert (await cluster.run_round(101, "a")).version == 102


async def test_restore_continues_with_a_bare_majority_of_intact_replicas(cluster):
    await stop_cluster(cluster)
    await restore_replica(cluster.load_config(2), None, None)
    await cluster.start_replicas(*cluster.majority_indices)
    await assert_recovered(cluster, cluster.header_digest)


@pytest.mark.parametrize(("replica_count", "lost_indices"), [(3, [2]), (5, [3, 4])])
async def test_empty_replacement_ends_the_halt_of_a_restart_beside_lost_replicas(
    tmp_path, replica_count, lost_indices
):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        header_digest = await commit_everywhere(cluster)
        await cluster.stop_replicas(*lost_indices, 0)
        for index in lost_indices:
            shutil.rmtree(cluster.get_data_directory(index))
        await launch_replicas(cluster, 0)
        await wait_until_halted(cluster, 0)
        await launch_replicas(cluster, *lost_indices)
        await assert_recovered(cluster, header_digest)


async def test_one_empty_replacement_waits_for_the_replica_with_the_only_copy(tmp_path):
    """Version 1 is on replicas 0, 3 and 4. The first is rolled back, and the second is emptied."""
    async with run_cluster(tmp_path, {"a": 1}, 5) as cluster:
        await cluster.stop_replicas(0)
        ignore = shutil.ignore_patterns("*sock*")
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "copy", ignore=ignore)
        await cluster.start_replicas(0)
        await cluster.stop_replicas(1, 2)
        header_digest = await commit_everywhere(cluster)
        await stop_cluster(cluster, 0, 3)
        (tmp_path / "copy").rename(cluster.get_data_directory(0))
        await launch_replicas(cluster, 0, 1, 2, 3)
        await assert_no_election([each.member for each in cluster.replicas.values()], HALT_SECONDS)
        await launch_replicas(cluster, 4)
        await assert_recovered(cluster, header_digest)


async def test_returning_replica_ends_the_halt_of_a_restart_beside_it(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.stop_replicas(2)
        header_digest = await commit_everywhere(cluster)
        await cluster.stop_replicas(0)
        await launch_replicas(cluster, 0)
        await wait_until_halted(cluster, 0)
        await launch_replicas(cluster, 2)
        await assert_recovered(cluster, header_digest)


async def test_replica_joins_before_a_stopped_joiner_returns(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "JOIN_TIMEOUT", 10 * TIMEOUT)
    async with run_cluster(tmp_path, {"a": 1}, 5) as cluster:
        header_digest = await commit_everywhere(cluster)
        await cluster.stop_replicas(3, 4)
        await cluster.get_status()  # The other three have a leader.
        for index in (3, 4):
            shutil.rmtree(cluster.get_data_directory(index))
        await launch_replicas(cluster, 3)
        await wait_for_learner(cluster)
        await cluster.stop_replicas(3)
        await cluster.start_replicas(4)
        await launch_replicas(cluster, 3)
        await assert_recovered(cluster, header_digest)


async def test_survivor_is_restored_after_a_voter_is_lost_while_the_third_joins(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        header_digest = await commit_everywhere(cluster)
        await cluster.stop_replicas(2)
        await cluster.get_status()
        shutil.rmtree(cluster.get_data_directory(2))
        await launch_replicas(cluster, 2)
        await wait_for_learner(cluster)
        await cluster.stop_replicas(2, 1)
        await stop_cluster(cluster, 1)
        await restore_cluster(cluster, None)
        await assert_recovered(cluster, header_digest)


async def wait_for_learner(cluster):
    """Return once a replica is joining, or has joined between two reads of the members."""
    async with asyncio.timeout(TIMEOUT):
        while not (await has_learner(cluster) or all(map(cluster._is_ready, cluster.replicas))):
            await asyncio.sleep(0.005)


async def has_learner(cluster):
    try:
        return any(
            each.is_learner for each in await list_members(cluster.replicas[0].member.gateway)
        )
    except UnavailableError:
        return False


async def test_moving_later_etcd_data_away_lets_an_excluded_replica_join(cluster):
    await cluster.run_round(1, "a")
    await synchronize_disks(cluster)
    await stop_cluster(cluster, *set(cluster.indices) - {2})
    await restore_replica(cluster.load_config(0), 100, cluster.directory / "backup")
    await launch_replicas(cluster, 0, 2)
    await wait_until_excluded(cluster, 2)
    await wait_until(lambda: "replica-3 may have" in cluster.replicas[0].member.waiting_reason)
    await cluster.stop_replicas(2)
    (cluster.get_data_directory(2) / "etcd").rename(cluster.directory / "moved")
    await launch_replicas(cluster, *cluster.indices[1:])
    await assert_recovered(cluster, cluster.header_digest)


@pytest.mark.parametrize("lost_name", ["etcd", "."])
async def test_restore_is_repeated_only_if_its_replica_lost_the_unpublished_checkpoint(
    cluster, monkeypatch, lost_name
):
    async def fail_to_publish(*_):
        raise UnavailableError("the restore is not published")

    await stop_cluster(cluster)
    await restore_replica(cluster.load_config(0), 100, None)
    with monkeypatch.context() as patch:
        patch.setattr(replica_module, "load_genesis", fail_to_publish)
        await launch_replicas(cluster, *cluster.indices)
        await wait_until(lambda: all(each.member.is_ready for each in cluster.replicas.values()))
        await cluster.stop_replicas(0)
    shutil.rmtree(cluster.get_data_directory(0) / lost_name)
    await launch_replicas(cluster, 0)
    if lost_name == ".":
        await wait_until(lambda: "repeat `fedspectra" in cluster.replicas[0].describe_unreadiness())
        await stop_cluster(cluster)
        await restore_cluster(cluster, None, "backup")
    await assert_recovered(cluster, cluster.header_digest)


async def test_emptying_the_replica_that_cannot_run_etcd_loses_nothing(tmp_path, monkeypatch):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        header_digest = await commit_everywhere(cluster)
        await cluster.stop_replicas(2, 1, 0)
        (failing_binary := tmp_path / "etcd").write_text("#!/bin/sh\nexit 1\n")
        failing_binary.chmod(0o700)
        config = dataclasses.replace(cluster.load_config(0), etcd_binary=failing_binary)
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "load_config", lambda _: config)
            await launch_replicas(cluster, 0)
        await launch_replicas(cluster, 1, 2)
        await wait_until_halted(cluster, 0)
        await cluster.stop_replicas(0)
        shutil.rmtree(cluster.get_data_directory(0))
        await launch_replicas(cluster, 0)
        await assert_recovered(cluster, header_digest)


async def find_leader_index(cluster):
    async with asyncio.timeout(TIMEOUT):
        while True:
            for index, replica in cluster.replicas.items():
                with contextlib.suppress(UnavailableError):
                    status = await replica.member.gateway.call("maintenance/status", {})
                    if status.get("leader") == status["header"]["member_id"]:
                        return index
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("recovery", ["remove the cause", "empty the data directory"])
@pytest.mark.parametrize("replica_count", [3, 5])
async def test_halt_of_a_longest_log_without_etcd_ends_without_loss(
    tmp_path, monkeypatch, recovery, replica_count
):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        header_digest = await commit_everywhere(cluster)
        leader = await find_leader_index(cluster)
        followers = sorted(set(range(replica_count)) - {leader})
        await asyncio.gather(*map(cluster.stop_replicas, followers))
        # The write cannot commit, so only the leader's log has it.
        with contextlib.suppress(TimeoutError, UnavailableError):
            await asyncio.wait_for(cluster.replicas[leader].member.gateway.write_barrier(), 1)
        await cluster.stop_replicas(leader)
        config, wrapper = cluster.load_config(leader), tmp_path / "etcd"
        binary = find_etcd_binary(allow_install=True)
        (marker := tmp_path / "full").touch()
        wrapper.write_text(f'#!/bin/sh\n[ -e "{marker}" ] && ulimit -f 0\nexec "{binary}" "$@"\n')
        wrapper.chmod(0o700)
        config = dataclasses.replace(config, etcd_binary=wrapper)
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "load_config", lambda _: config)
            await launch_replicas(cluster, leader)
        await launch_replicas(cluster, *followers)
        await wait_until_halted(cluster, leader)
        await asyncio.sleep(HALT_SECONDS)

        if recovery == "remove the cause":
            marker.unlink()
        else:
            await cluster.stop_replicas(leader)
            shutil.rmtree(cluster.get_data_directory(leader))
            await launch_replicas(cluster, leader)
        await assert_recovered(cluster, header_digest)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
async def test_restore_ends_the_halt_after_a_proof_of_a_lost_version(tmp_path, replica_count):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        header_digest = await commit_everywhere(cluster)
        await back_up(cluster)
        for version in (1, 2):
            await cluster.run_round(version, "a")
        known = {KNOWN_VERSION_HEADER: f"3 {cluster.replicas[0].state.head.header_digest}"}
        async with open_operator(cluster) as operator:
            proof = msgspec.json.encode(await operator.get_signed_header(3))
        await stop_cluster(cluster, *range(replica_count))
        await restore_cluster(cluster, 1, "backup")
        reply = await cluster.request_replica(0, "a", "POST", "/v1/proofs", proof)
        assert b"holds a signed header of version 3" in reply.body
        await stop_cluster(cluster)

        await restore_cluster(cluster, None)

        await cluster.request("a", "GET", "/v1/versions/latest/header", headers=known)
        await assert_recovered(cluster, header_digest)


@pytest.mark.xfail(
    reason="K30: an offline kit and the backup both predate the revocation",
    strict=True,
    raises=AssertionError,
)
async def test_revocation_after_the_backup_survives_the_loss_of_every_disk(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        await back_up(cluster)
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        await cluster.stop_replicas(0)
        await cluster.start_replicas(0)  # A ready replica has recorded every revocation.
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, None, "backup")
        response = await cluster.request_replica(0, "b", "GET", "/v1/versions/latest/model")
        assert response.status == 403

"""A replica with data that a restore has not read stays out, until a restore has read it."""

import shutil

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.etcd import verification
from fedspectra.coordinator.restore import procedure, restore_replica
from fedspectra.coordinator.storage.checkpoint import read_checkpoint, save_checkpoint
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.operator import AuditRecord
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.root_header import commit_database
from tests.support.coordinator.restore.replicated_state import set_quorum
from tests.support.coordinator.restore.steps import (
    back_up,
    damage_etcd_files,
    find_later_data,
    get_audit_actions,
    launch_replicas,
    open_operator,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
    wait_until_excluded,
)


def list_directories(cluster, *indices):
    return [cluster.get_data_directory(index) for index in indices]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def add_saved_record(cluster, index):
    """Give the stopped replica `index` an audit record that no other has."""
    checkpoint = read_checkpoint(directory := cluster.get_data_directory(index))
    record = AuditRecord(
        recorded_at=1.0, operator="operator", action="renew", subject=f"bank-{index}", detail=""
    )
    state = replace(checkpoint.state, audit_log=(*checkpoint.state.audit_log, record))
    save_checkpoint(DiskStore(directory), replace(checkpoint, state=state), retires_previous=False)


@pytest.fixture
async def cluster(tmp_path, request):
    """Stopped replicas at version 2, by default 3. The first has missed it, and the revocation of
    `b`."""
    async with run_cluster(tmp_path, {"a": 1, "b": 1}, getattr(request, "param", 3)) as cluster:
        await cluster.run_round(0, "a", "b")
        await back_up(cluster)
        await synchronize_disks(cluster)
        await cluster.stop_replicas(0)
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        cluster.manifest = await cluster.run_round(1, "a")
        await synchronize_disks(cluster)
        await commit_database(cluster.replicas[2].member.gateway)
        await stop_cluster(cluster)
        yield cluster


async def assert_has_everything(cluster):
    assert await cluster.wait_for_manifest(2) == cluster.manifest
    assert await get_audit_actions(cluster) == ["revoke", "restore"]


@pytest.mark.parametrize("patterns", [[], ["db"]], ids=str)
async def test_lagging_replica_joins_a_restore_of_the_latest_version(cluster, patterns):
    damage_etcd_files(cluster, 1, *patterns)
    await restore_replica(cluster.load_config(1), None, None)
    await cluster.start_replicas(0, 1)
    await assert_has_everything(cluster)


@pytest.mark.parametrize("patterns", [[], ["db"], ["*.wal"], ["db", "*.wal", "state"]], ids=str)
async def test_advice_of_an_excluded_replica_keeps_every_version_and_change(cluster, patterns):
    for index in (1, 2):
        damage_etcd_files(cluster, index, *patterns)
    await restore_replica(cluster.load_config(0), None, None)
    await launch_replicas(cluster, 0, 1, 2)
    assert "run `fedspectra restore` on replica-2" in await wait_until_excluded(cluster, 1)
    await stop_cluster(cluster)
    await restore_replica(cluster.load_config(1), None, None)
    await cluster.start_replicas(0, 1, 2)
    await assert_has_everything(cluster)


@pytest.mark.parametrize("cluster", [5], indirect=True)
@pytest.mark.parametrize("restored_index", [0, 1], ids=["as a source", "on that replica"])
async def test_second_restore_keeps_what_four_excluded_replicas_have(cluster, restored_index):
    await restore_replica(cluster.load_config(0), None, None)
    await launch_replicas(cluster, *range(5))
    await wait_until_excluded(cluster, 1)
    await stop_cluster(cluster)
    source_paths = list_directories(cluster, 1 - restored_index)
    config = cluster.load_config(restored_index)
    await restore_replica(config, None, None, source_paths=source_paths)
    await cluster.start_replicas(*range(5))
    await assert_has_everything(cluster)


async def test_source_supplies_the_later_version_and_stays_unchanged(cluster):
    own, source = list_directories(cluster, 0, 1)
    own_files, source_files = read_files(own), read_files(source)
    config = cluster.load_config(0)
    result = await restore_replica(config, None, None, source_paths=[source], is_dry_run=True)
    assert (result.version, result.losses, read_files(own)) == (2, [], own_files)
    await restore_replica(config, None, None, source_paths=[source])
    assert read_files(source) == source_files
    await cluster.start_replicas(0, 1, 2)
    await assert_has_everything(cluster)


async def test_consent_covers_only_the_versions_that_the_restore_lists(cluster, tmp_path):
    config, other = cluster.load_config(0), cluster.get_data_directory(1)
    result = await restore_replica(config, None, tmp_path / "backup", discard_later_data=True)
    assert (result.losses, await find_later_data(cluster, other)) == ([], "version 2")
    paths = [shutil.copy(other / "checkpoint", tmp_path / "west-checkpoint")]
    for has_consent in (False, True):
        result = await restore_replica(
            config, None, None, source_paths=paths, discard_later_data=has_consent
        )
        assert f"version 2 of {paths[0]}, because files are missing" in result.losses
        assert (await find_later_data(cluster, other) is None) == has_consent
    await cluster.start_replicas(0, 1, 2)
    assert await get_audit_actions(cluster) == ["revoke", "restore"]


@pytest.mark.parametrize("keeps_etcd", [False, True])
async def test_later_restore_on_a_lagging_replica_does_not_replace_a_fuller_one(
    cluster, keeps_etcd
):
    if not keeps_etcd:
        shutil.rmtree(cluster.get_data_directory(1) / "etcd")
    for index in (1, 0):
        await restore_replica(cluster.load_config(index), None, None)
    assert await find_later_data(cluster, cluster.get_data_directory(1)) == "version 2"


async def test_replica_without_a_readable_checkpoint_stays_out_until_it_is_discarded(cluster):
    directory = cluster.get_data_directory(2)
    (directory / "checkpoint").write_bytes(b"damaged")
    await restore_replica(cluster.load_config(0), None, None)
    assert await find_later_data(cluster, directory) is not None
    damage_etcd_files(cluster, 2, "db")
    await restore_replica(cluster.load_config(1), None, None)
    await launch_replicas(cluster, 1, 2)
    assert "unreadable data" in await wait_until_excluded(cluster, 2)
    await cluster.stop_replicas(2)
    (directory / "etcd").rename(cluster.directory / "moved")
    await cluster.start_replicas(0, 2)
    await assert_has_everything(cluster)


async def test_changes_of_several_branches_are_merged(cluster):
    for index in range(3):
        add_saved_record(cluster, index)
        await restore_replica(cluster.load_config(index), None, None)
    later_data = await find_later_data(cluster, cluster.get_data_directory(1), seed_index=2)
    assert later_data == "1 of its audit records"
    await restore_cluster(cluster, None, source_paths=list_directories(cluster, 1, 2))
    assert await cluster.wait_for_manifest(2) == cluster.manifest
    assert sorted(await get_audit_actions(cluster)) == [*["renew"] * 3, "restore", "revoke"]


@pytest.mark.parametrize("has_other_copy", [False, True])
async def test_version_is_lost_only_if_no_source_has_its_files(cluster, has_other_copy):
    sources = list_directories(cluster, 1, 2)
    for directory in sources[: 2 - has_other_copy]:
        (directory / "blobs" / cluster.manifest.model_digest).unlink()
    result = await restore_cluster(cluster, None, source_paths=sources, discard_later_data=True)
    assert (result.version, bool(result.losses)) == (1 + has_other_copy, not has_other_copy)


async def test_policy_and_rollback_after_a_lost_version_come_from_another_source(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        model_digest = (await cluster.run_round(0, "a")).model_digest
        await cluster.run_round(1, "a")
        await back_up(cluster)
        await synchronize_disks(cluster)
        await cluster.stop_replicas(0)
        await cluster.run_round(2, "a")
        async with open_operator(cluster) as operator:
            await operator.roll_back(1)
        await set_quorum(cluster, 80)
        await synchronize_disks(cluster)
        await stop_cluster(cluster, 2)
        own, source = list_directories(cluster, 0, 1)
        (own / "blobs" / model_digest).unlink()
        (tmp_path / "backup" / "blobs" / model_digest).unlink()
        await restore_cluster(
            cluster, None, "backup", source_paths=[source], discard_later_data=True
        )
        latest = cluster.replicas[0].chain.latest
        assert (latest.header.model_digest, latest.policy.rounds.quorum_percent) == (
            model_digest,
            80,
        )


async def test_replica_that_missed_several_restores_joins(cluster):
    for _ in range(3):
        await stop_cluster(cluster)
        await restore_replica(cluster.load_config(1), None, None)
        await cluster.start_replicas(1, 2)
    await cluster.start_replicas(0)
    assert cluster.replicas[0].state.enrollments["b"].revoked


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_unreachable_majority_keeps_what_it_commits_after_a_discarding_restore(
    tmp_path, monkeypatch, replica_count
):
    async def reach_no_replica(config):
        pass

    monkeypatch.setattr(procedure, "check_replicas_are_stopped", reach_no_replica)
    monkeypatch.setattr(verification, "CHECK_INTERVAL", 1.0)
    # The restore's clock is a day ahead, so the later commit has an earlier time.
    monkeypatch.setattr(procedure, "create_epoch", lambda _, time_ns: time_ns + 86_400 * 10**9)
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        await back_up(cluster)
        await cluster.stop_replicas(0)
        config = cluster.load_config(0)
        await restore_replica(config, None, tmp_path / "backup", discard_later_data=True)
        expected = await cluster.run_round(0, "a")
        await synchronize_disks(cluster)
        await launch_replicas(cluster, 0)
        for index in range(1, replica_count):
            assert "(version 1)" in await wait_until_excluded(cluster, index)
        assert not any(replica.member.is_ready for replica in cluster.replicas.values())
        await stop_cluster(cluster)
        await restore_cluster(cluster, None, source_paths=list_directories(cluster, 1))
        assert await cluster.wait_for_manifest(1) == expected


async def test_invalid_or_foreign_source_is_refused(tmp_path):
    async with run_cluster(tmp_path / "other", {"a": 1}) as other:
        foreign = other.get_data_directory(0)
    async with run_cluster(tmp_path / "own", {"a": 1}) as cluster:
        config = cluster.load_config(0)
    for path, message in [
        (foreign, "another consortium"),
        (foreign / "checkpoint", "another consortium"),
        (tmp_path / "absent", "is not a replica's data directory"),
        (config.kit_directory / "certificate.pem", "is not a replica's data directory"),
    ]:
        with pytest.raises((InputError, ConfigurationError), match=message):
            await restore_replica(config, None, None, source_paths=[path])

"""What a restore keeps and names if its inputs lack files, or an earlier restore has run."""

import pytest

from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage.recovery import Recovery
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import InputError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.replicated_state import set_quorum
from tests.support.coordinator.restore.steps import (
    back_up,
    damage_etcd_files,
    find_later_data,
    launch_replicas,
    open_operator,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
    wait_until_excluded,
)


def delete_blob(cluster, digest, *indices):
    for index in indices:
        (cluster.get_data_directory(index) / "blobs" / digest).unlink()


async def test_replica_with_a_later_version_stays_out_of_several_restores(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await back_up(cluster)
        await cluster.run_round(0, "a")
        await synchronize_disks(cluster)
        await stop_cluster(cluster, 0, 1)
        for backup_path in (tmp_path / "backup", None, None):
            await stop_cluster(cluster)
            await restore_replica(cluster.load_config(0), None, backup_path)
            await cluster.start_replicas(0, 1)
        await launch_replicas(cluster, 2)
        assert "(version 1)" in await wait_until_excluded(cluster, 2)


async def test_repeated_restore_keeps_a_discarded_version_that_a_source_has(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await back_up(cluster)
        await cluster.run_round(0, "a")
        await synchronize_disks(cluster)
        await stop_cluster(cluster)
        config, other = cluster.load_config(0), cluster.get_data_directory(1)
        await restore_replica(config, None, tmp_path / "backup", discard_later_data=True)
        assert await find_later_data(cluster, other) is None
        result = await restore_replica(config, None, None, source_paths=[other])
        assert (result.version, result.losses) == (1, [])


@pytest.mark.parametrize("has_later_version", [False, True])
async def test_absent_seed_of_a_later_restore_stays_out_only_with_a_later_version(
    tmp_path, has_later_version
):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await back_up(cluster, "backup-0")
        if has_later_version:
            await cluster.run_round(0, "a")
        await back_up(cluster, "backup-2")
        await stop_cluster(cluster, 0, 1, 2)
        for index in (0, 2):
            await restore_replica(cluster.load_config(index), None, tmp_path / f"backup-{index}")
        await cluster.start_replicas(0, 1)
        if has_later_version:
            await launch_replicas(cluster, 2)
            assert "(version 1)" in await wait_until_excluded(cluster, 2)
        else:
            await cluster.start_replicas(2)


async def test_backup_does_not_hide_the_loss_of_every_later_header(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for version in range(4):
            if version == 2:
                await back_up(cluster)
            await cluster.run_round(version, "a")
        digests = [cluster.replicas[0].chain.get_header_digest(each) for each in (2, 3, 4)]
        await stop_cluster(cluster)
        for digest in digests:
            delete_blob(cluster, digest, 0)
        result = await restore_replica(cluster.load_config(0), 100, tmp_path / "backup")
        assert result.version == 2 and "versions 3 to 4" in result.losses[0]


@pytest.mark.parametrize("file", ["header", "manifest", "model"])
async def test_backup_supplies_a_file_that_is_deleted_right_after_a_commit(
    tmp_path, monkeypatch, file
):
    monkeypatch.setattr(Recovery, "get_recovered_version", lambda _: 0)
    async with run_cluster(tmp_path, {"a": 1}, staleness_limit=2) as cluster:
        for version in range(3):
            await cluster.run_round(version, "a")
        await back_up(cluster)
        replica, config = cluster.replicas[0], cluster.load_config(0)
        header_digest = replica.chain.get_header_digest(2)
        digest = getattr(await replica.read_header(2), f"{file}_digest", header_digest)
        await stop_cluster(cluster)
        delete_blob(cluster, digest, 0)
        if file == "header":
            with pytest.raises(InputError, match="would lose version 2,"):
                await restore_replica(config, 100, None)
        else:
            assert (await restore_replica(config, 100, None, is_dry_run=True)).version == 3
        result = await restore_replica(config, 100, tmp_path / "backup")
        assert (result.version, result.losses) == (3, [])


async def test_policy_outlasts_a_model_that_every_replica_lost(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.run_round(0, "a")
        digest = (await cluster.run_round(1, "a")).model_digest
        await set_quorum(cluster, 80)
        await synchronize_disks(cluster)
        await stop_cluster(cluster)
        delete_blob(cluster, digest, 0, 1, 2)
        assert (await restore_cluster(cluster, None, discard_later_data=True)).version == 1
        assert cluster.replicas[0].chain.latest.policy.rounds.quorum_percent == 80


async def test_rollback_outlasts_its_manifest(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3, staleness_limit=2) as cluster:
        digests = [(await cluster.run_round(version, "a")).model_digest for version in range(4)]
        async with open_operator(cluster) as operator:
            await operator.roll_back(1)
        await synchronize_disks(cluster)
        manifest_digest = cluster.replicas[0].state.head.header.manifest_digest
        await stop_cluster(cluster, 2)
        delete_blob(cluster, manifest_digest, 0, 1)
        delete_blob(cluster, digests[0], 0)
        sources = [cluster.get_data_directory(1)]
        await restore_cluster(cluster, None, source_paths=sources, discard_later_data=True)
        assert cluster.replicas[0].state.head.header.model_digest == digests[0]


async def test_enrollment_and_repeated_commit_are_restored_without_etcd(tmp_path, monkeypatch):
    async with run_cluster(tmp_path, {"a": 9}) as cluster, open_operator(cluster) as operator:
        metadata = cluster.replicas[0].metadata

        async def commit_after_restart(*arguments):
            monkeypatch.undo()
            await metadata.start_incarnation()
            await metadata.commit_version(*arguments)

        monkeypatch.setattr(metadata, "commit_version", commit_after_restart)
        manifest = await cluster.run_round(0, "a")
        await operator.enroll("c", 1, "0" * 64)
        await operator.revoke_observer("contractor")
        audit_log, enrollments = await operator.get_audit_log(), await operator.get_enrollments()
        await stop_cluster(cluster)
        damage_etcd_files(cluster, 0, "db", "*.wal")
        await restore_cluster(cluster, 100)
        assert await cluster.wait_for_manifest(1) == manifest
        assert (await operator.get_audit_log())[:-1] == audit_log
        assert await operator.get_enrollments() == enrollments
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))

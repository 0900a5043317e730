"""A majority has saved each signed header and each acknowledged change outside etcd."""

import shutil

import msgspec
import pytest
import xxhash

from fedspectra.coordinator import checkpoints
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage.checkpoint import read_checkpoint, read_checkpoint_file
from fedspectra.operator.replica_changes import remove_replica
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError, StorageError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.root_header import commit_database
from tests.support.coordinator.restore.replicated_state import set_quorum
from tests.support.coordinator.restore.steps import (
    back_up,
    damage_etcd_files,
    get_audit_actions,
    open_operator,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
)
from tests.support.operator.replica_changes import run_consortium


def fail_write(parts):
    raise StorageError("no space left on device")


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_nothing_is_signed_or_acknowledged_until_a_majority_has_saved_it(
    tmp_path, monkeypatch, replica_count
):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        disks = [replica.store.disk for replica in cluster.replicas.values()]
        for disk in disks[: replica_count // 2]:
            monkeypatch.setattr(disk, "write_checkpoint", fail_write)
        await cluster.run_round(0, "a")
        assert (await cluster.request_replica(0, "a", "GET", "/v1/versions/1/bundle")).status == 200
        with monkeypatch.context() as patch:
            patch.setattr(checkpoints, "_WAIT_TIMEOUT", 0.5)
            patch.setattr(disks[replica_count // 2], "write_checkpoint", fail_write)
            await cluster.submit("a", 1)
            await cluster.replicas[replica_count - 1].chain.wait_for_version(2)
            for request in [
                ("a", "GET", "/v1/versions/2/bundle"),
                ("a", "GET", "/v1/versions/latest/header"),
                ("operator", "POST", "/v1/observers/auditor/revocation"),
            ]:
                response = await cluster.request_replica(replica_count - 1, *request)
                assert (response.status, b"checkpoint" in response.body) == (503, True)
            assert (await cluster.request("a", "GET", "/v1/versions/1/bundle")).status == 200
        assert (await cluster.request("a", "GET", "/v1/versions/2/bundle")).status == 200


@pytest.mark.parametrize("patterns", [["db"], ["*.wal"], ["db", "*.wal", "state"]], ids=str)
async def test_acknowledged_changes_are_restored_without_etcd(tmp_path, patterns):
    async with run_cluster(tmp_path, {"a": 9, "head": 1}) as cluster:
        async with open_operator(cluster) as operator:
            for _ in range(2):
                await cluster.stop_replicas(0)
                await cluster.start_replicas(0)
            await cluster.run_round(0, "a", "head")
            await operator.accept_baseline("a")
            await set_quorum(cluster, 80)
            await operator.roll_back(0)
            await operator.revoke("head")
        await stop_cluster(cluster)
        damage_etcd_files(cluster, 0, *patterns)
        result = await restore_cluster(cluster, 100)
        assert (result.version, result.losses) == (3, [])
        expected = ["accept-baseline", "set-policy", "rollback", "revoke", "restore"]
        assert await get_audit_actions(cluster) == expected
        manifest = await cluster.run_round(101, "a")
        assert (manifest.accepted_baselines, manifest.revoked_clients) == (("a",), ("head",))


async def test_change_of_the_replicas_is_restored_without_etcd(tmp_path):
    async with run_consortium(tmp_path, "a", 5) as (cluster, operator):
        await remove_replica(operator, cluster.addresses[4].name)
        await cluster.stop_replicas(4)
        await synchronize_disks(cluster)
        await stop_cluster(cluster, 1, 2, 3, 4)
        damage_etcd_files(cluster, 0, "db", "*.wal")
        await restore_replica(cluster.load_config(0), 100, None)
        await cluster.start_replicas(0, 1, 2, 3)
        assert len(cluster.replicas[3].config.replicas) == 4
        assert "remove-replica" in await get_audit_actions(cluster)


async def test_each_flipped_bit_invalidates_the_checkpoint(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        path = cluster.get_data_directory(0) / "checkpoint"
    assert path.stat().st_mode & 0o077 == 0
    content = path.read_bytes()
    for bit in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        assert read_checkpoint_file(path) is None


async def test_etcd_database_replaces_a_damaged_checkpoint(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await back_up(cluster)
        await cluster.run_round(0, "a")
        await commit_database(cluster.replicas[0].member.gateway)
        await stop_cluster(cluster)
        config = cluster.load_config(0)
        (config.data_directory / "checkpoint").write_bytes(b"damaged")
        assert (await restore_replica(config, None, None, is_dry_run=True)).version == 1
        damage_etcd_files(cluster, 0, "db")
        for backup_path in (None, tmp_path / "backup"):
            with pytest.raises(
                InputError, match="unreadable, and may have versions or revocations"
            ):
                await restore_replica(config, None, backup_path)
        assert (await restore_cluster(cluster, 9, "backup", discard_later_data=True)).version == 0


async def test_restores_delete_no_checkpoint_blob_or_etcd_data(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        directory = cluster.get_data_directory(0)
        await back_up(cluster)
        expected = await cluster.run_round(0, "a")
        for version_floor in (100, 200):
            await stop_cluster(cluster)
            await restore_cluster(cluster, version_floor, "backup", discard_later_data=True)
        await stop_cluster(cluster)
        assert len(list(directory.glob("etcd/retired/*/data/member/wal"))) == 2
        paths = directory.glob("retired/*/checkpoint")
        [path] = [each for each in paths if read_checkpoint(each.parent).points[0].version == 1]
        # The discarded version is restored from its retired checkpoint, on a copy of the blobs.
        directory.rename(tmp_path / "old")
        shutil.copytree(tmp_path / "old" / "blobs", tmp_path / "copy" / "blobs")
        shutil.copy(tmp_path / "old" / path.relative_to(directory), tmp_path / "copy")
        await restore_cluster(cluster, 300, source_paths=[tmp_path / "copy"])
        assert await cluster.wait_for_manifest(1) == expected


async def test_files_of_release_0_3_are_restored_only_with_their_operator_state(tmp_path):
    async with run_cluster(tmp_path, {}) as cluster:
        await stop_cluster(cluster)
        checkpoint = read_checkpoint(directory := cluster.get_data_directory(0))
        shutil.rmtree(directory / "etcd")
        (directory / "checkpoint").unlink()
        (directory / "heads").mkdir()
        content = msgspec.json.encode({"format_version": 1, "point": checkpoint.points[0]})
        (directory / "heads" / f"0-{xxhash.xxh3_128_hexdigest(content)}").write_bytes(content)
        with pytest.raises(InputError, match="Pass --backup"):
            await restore_cluster(cluster, 100)
        content = msgspec.json.encode({"format_version": 1, "state": checkpoint.state})
        (directory / "operator-state").write_bytes(
            compute_digest(content).encode() + b"\n" + content
        )
        assert (await restore_cluster(cluster, 100)).version == 0

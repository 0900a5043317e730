"""`backup`, `restore` and `verify` read old versions as packs."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from fedspectra.operator import OperatorClient, verification
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.pack_format import is_intact_pack
from fedspectra.weighting import verification as weight_verification
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    launch_replicas,
    restore_cluster,
    stop_cluster,
)
from tests.support.coordinator.storage.packs import (
    LAST_VERSION,
    assert_serves_every_blob,
    cluster,  # noqa: F401
    commit_versions,
    get_first_pack,
    is_packed,
    merge_blobs,
    use_small_packs,  # noqa: F401
)
from tests.support.polling import wait_until


async def test_backup_replaces_single_files_with_packs_and_restores_them(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as single:
        await back_up(single)
        await commit_versions(single)
        await wait_until(lambda: is_packed(single, 0))
        await back_up(single)
        blob_names = {path.name for path in (tmp_path / "backup" / "blobs").iterdir()}
        assert blob_names == {*merge_blobs(single.versions)} - {*merge_blobs(single.versions[:6])}
        first_path, _ = paths = [*(tmp_path / "backup" / "packs").iterdir()]
        content = bytearray(first_path.read_bytes())
        content[content.index(b"1.zst") + 20] ^= 1
        first_path.write_bytes(content)

        await back_up(single)

        assert all(is_intact_pack(path.name, path.read_bytes()) for path in paths)
        await stop_cluster(single, 0)
        shutil.rmtree(single.get_data_directory(0), ignore_errors=True)
        await restore_cluster(single, 100, "backup")
        await assert_serves_every_blob(single, 0)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_copy_of_a_backup_replaces_a_pack_that_every_replica_lost(tmp_path, replica_count):
    indices = range(replica_count)
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as running:
        await commit_versions(running)
        await wait_until(lambda: all(is_packed(running, index) for index in indices))
        await back_up(running)
        await stop_cluster(running)
        for index in indices:
            get_first_pack(running, index).unlink()
        await launch_replicas(running, *indices)
        await wait_until(lambda: "blobs/ and packs/" in running.replicas[0].describe_unreadiness())

        await running.stop_replicas(0)
        for name in ("blobs", "packs"):
            target = running.get_data_directory(0) / name
            shutil.copytree(tmp_path / "backup" / name, target, dirs_exist_ok=True)
        await running.start_replicas(0)

        await wait_until(lambda: all(each.is_ready for each in running.replicas.values()))
        await assert_serves_every_blob(running, 1)


async def verify_cluster(running):
    return await verification.verify_replica(
        running.addresses[0].url, running.directory / "operator"
    )


async def test_verify_requests_no_packed_blob(cluster, monkeypatch):  # noqa: F811
    requested, get_blob = set(), OperatorClient.get_blob
    monkeypatch.setattr(
        OperatorClient, "get_blob", lambda self, each: requested.add(each) or get_blob(self, each)
    )

    assert (await verify_cluster(cluster)).version_count == LAST_VERSION + 1

    assert requested and requested <= merge_blobs(cluster.versions[6:]).keys()


async def test_worker_processes_report_the_first_wrong_weight(cluster, monkeypatch):  # noqa: F811
    monkeypatch.setattr(weight_verification, "_MIN_PARALLEL_WEIGHT_COUNT", 0)
    monkeypatch.setattr(weight_verification, "_WORKER_COUNT", 1)
    assert (await verify_cluster(cluster)).weight_count == LAST_VERSION

    verify_content = weight_verification.ChainVerifier.verify_content

    def verify_altered(self, version, content, *arguments):
        manifest = weight_verification.decode_manifest(version, content)
        entries = tuple(replace(each, trust=0.5) for each in manifest.contributors)
        if version >= first_wrong:
            content = msgspec.json.encode(replace(manifest, contributors=entries))
        verify_content(self, version, content, *arguments)

    monkeypatch.setattr(weight_verification.ChainVerifier, "verify_content", verify_altered)
    for first_wrong in (2, LAST_VERSION):
        with pytest.raises(VerificationError, match=f"version {first_wrong}: a has trust 0.5"):
            await verify_cluster(cluster)

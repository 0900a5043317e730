"""Only a pack's index says which versions it has, whatever the size of the model or the pack."""

import shutil
from collections import Counter

import pytest

from fedspectra.coordinator.storage import packing, recovery
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.protocol.pack_format import encode_frame, encode_pack
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import VersionHeader, decode_message
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.model_changes import MODEL, SMALLER, run_consortium
from tests.support.coordinator.storage.packs import (
    cluster,  # noqa: F401
    commit_versions,
    disable_packing,
    merge_blobs,
    use_small_packs,  # noqa: F401
)
from tests.support.polling import wait_until


def create_pack(versions):
    """Return the name and the content of the pack of a part of `cluster.versions`."""
    contents = dict(next(iter(blobs.items())) for blobs in versions)
    headers = {digest: decode_message(each, VersionHeader) for digest, each in contents.items()}
    return [*headers][-1], encode_pack(headers, [encode_frame(merge_blobs(versions))])


def list_missing_blobs(directory, versions):
    disk = DiskStore(directory)
    return [key for key, blob in merge_blobs(versions).items() if disk.read_blob(key) != blob]


def count_packed_versions(directory):
    ranges = PackDirectory(directory / "packs").list_intact_packs().values()
    return Counter(version for first, last in ranges for version in range(first, last + 1))


@pytest.mark.parametrize("has_short_pack", [False, True], ids=["empty disk", "gap of release 0.4"])
async def test_ready_replica_has_the_versions_that_a_pack_of_the_same_name_lacks(
    tmp_path, monkeypatch, has_short_pack
):
    disable_packing(monkeypatch)
    monkeypatch.setattr(recovery, "_SCRUB_VERSION_COUNT", 0)
    async with run_cluster(tmp_path, {"a": 1}, 3, staleness_limit=0) as replicas:
        await commit_versions(replicas)
        await replicas.stop_replicas(2)
        shutil.rmtree(directory := replicas.get_data_directory(2))
        disks = [replicas.replicas[index].store.disk for index in (0, 1)]
        for disk in disks + ([DiskStore(directory)] if has_short_pack else []):
            for version in (2, 5):
                name, content = create_pack([replicas.versions[version]])
                disk.write_pack(name, [content])

        await replicas.start_replicas(2)

        await replicas.stop_replicas(2)
        assert list_missing_blobs(directory, replicas.versions) == []


async def test_shorter_pack_replaces_no_blob(cluster):  # noqa: F811
    await cluster.stop_replicas(0, 1, 2)
    disk = DiskStore(directory := cluster.get_data_directory(0))
    name, content = create_pack(cluster.versions[2:3])
    assert disk.packs.list_intact_packs()[name] == (0, 2)

    disk.write_pack(name, [content])
    disk.delete_packed_blobs()

    assert disk.packs.list_intact_packs()[name] == (2, 2)
    assert list_missing_blobs(directory, cluster.versions[:6]) == []


async def test_smaller_model_gets_longer_packs_and_no_version_is_packed_twice(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(packing, "MAX_PACK_VERSION_COUNT", 4)
    async with run_consortium(tmp_path) as consortium:
        replica = consortium.cluster.replicas[0]
        monkeypatch.setattr(packing, "PACK_BYTES", len(replica.chain.latest.model))
        for base_version in range(5):
            await consortium.run_round(base_version, MODEL)
        await consortium.propose_model(SMALLER)
        await consortium.run_round(6, a=6, b=6)
        await consortium.cluster.wait_for_manifest(8)
        for base_version in range(8, 13):
            await consortium.run_round(base_version, SMALLER)
        directory = replica.config.data_directory
        name = replica.chain.find_header_digest(11)
        await wait_until(lambda: name in replica.store.disk.packs.intact_names)

        assert count_packed_versions(directory) == Counter(range(12))
        ranges = sorted(replica.store.disk.packs.list_intact_packs().values())
        assert ranges == [*((version, version) for version in range(8)), (8, 11)]

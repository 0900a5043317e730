"""Helpers that test_packs.py shares with other tests."""

import pytest

from fedspectra.coordinator.storage import packing, recovery
from fedspectra.protocol.packs import PackDirectory
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until

LAST_VERSION = 7


@pytest.fixture(autouse=True)
def use_small_packs(monkeypatch):
    """Versions 0 to 2 and 3 to 5 get a pack each."""
    monkeypatch.setattr(packing, "MAX_PACK_VERSION_COUNT", 3)
    monkeypatch.setattr(packing, "UNPACKED_VERSION_COUNT", 2)
    monkeypatch.setattr(packing, "FRAME_BYTES", 1000)
    monkeypatch.setattr(packing, "_INTERVAL", 0.05)
    monkeypatch.setattr(packing, "_RETRY_DELAY", 0.05)
    monkeypatch.setattr(recovery, "_RECOVERY_INTERVAL", 0.05)


def disable_packing(monkeypatch):
    monkeypatch.setattr(packing, "list_unpacked_indices", lambda *_: [])


@pytest.fixture
async def cluster(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=3) as cluster:
        await commit_versions(cluster)
        await wait_until(lambda: all(is_packed(cluster, index) for index in range(3)))
        yield cluster


async def commit_versions(cluster):
    """Set `cluster.versions` to each version's blobs, header first, read before it is packed."""
    replica, cluster.versions = cluster.replicas[0], []
    for version in range(LAST_VERSION + 1):
        if version:
            await cluster.run_round(version - 1, "a")
        await replica.synchronize()
        header = await replica.read_header(version)
        digests = [replica.chain.find_header_digest(version), *header.blob_digests]
        cluster.versions.append({digest: await replica.read_blob(digest) for digest in digests})


def merge_blobs(versions):
    return {digest: blob for blobs in versions for digest, blob in blobs.items()}


def is_packed(cluster, index):
    """Return whether the old versions are intact in packs, and no longer in single files."""
    directory, expected = cluster.get_data_directory(index), merge_blobs(cluster.versions[:6])
    packs = PackDirectory(directory / "packs")
    return all(
        packs.read_blob(digest) == blob and not (directory / "blobs" / digest).exists()
        for digest, blob in expected.items()
    )


def get_first_pack(cluster, index):
    return cluster.get_data_directory(index) / "packs" / next(iter(cluster.versions[2]))


async def assert_serves_every_blob(cluster, index):
    for digest, blob in merge_blobs(cluster.versions).items():
        response = await cluster.request_replica(index, "operator", "GET", f"/v1/blobs/{digest}")
        assert response.body == blob
    for version, blobs in enumerate(cluster.versions):
        assert cluster.replicas[index].chain.find_header_digest(version) == next(iter(blobs))

import random
import shutil

import pytest

from fedspectra.coordinator.etcd import admission
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage import packing, recovery
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.pack_format import encode_frame, encode_pack, is_intact_pack
from fedspectra.coordinator.storage.packs import PackDirectory
from fedspectra.operator import OperatorClient
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.wire import VersionHeader, decode_message
from tests.coordinator.cluster import run_cluster
from tests.polling import TIMEOUT, wait_until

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


async def test_packed_versions_are_served_after_every_replica_restarts(cluster):
    await cluster.stop_replicas(0, 1, 2)
    await cluster.start_replicas(0, 1, 2)
    await assert_serves_every_blob(cluster, 1)
    assert (await cluster.submit("a", 1)).round == 2


async def test_empty_replica_copies_packs_before_it_is_ready(cluster, monkeypatch):
    await cluster.stop_replicas(2)
    shutil.rmtree(cluster.get_data_directory(2))
    monkeypatch.setattr(packing, "list_pack_ranges", lambda _: {})
    await cluster.start_replicas(2)
    assert get_first_pack(cluster, 2).exists()
    await wait_until(lambda: is_packed(cluster, 2))


async def test_packs_are_rebuilt_when_each_replica_has_other_damage(cluster):
    await cluster.stop_replicas(0, 1, 2)
    for index, member in enumerate((b"2.zst", b"4.zst", b"index")):
        content = bytearray((path := get_first_pack(cluster, index)).read_bytes())
        content[content.index(member) + 20] ^= 1
        path.write_bytes(content)
        assert not is_packed(cluster, index)
    await cluster.start_replicas(0, 1, 2)
    await wait_until(lambda: all(is_packed(cluster, index) for index in range(3)))


async def test_survivor_is_restored_from_its_packs(cluster, monkeypatch):
    monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 1.0)
    config = cluster.replicas[0].config
    await cluster.stop_replicas(0, 1, 2)
    for index in (1, 2):
        shutil.rmtree(cluster.get_data_directory(index))
    await restore_replica(config, LAST_VERSION, None)
    await cluster.start_replicas(0, 1, 2)
    await assert_serves_every_blob(cluster, 2)


async def test_rollback_to_a_packed_model_outlives_its_single_file(cluster):
    async with OperatorClient(cluster.get_kit_directory("operator"), TIMEOUT) as operator:
        model = await operator.get_model(1)
        await operator.roll_back(1)
        await cluster.stop_replicas(0, 1, 2)
        await cluster.start_replicas(0, 1, 2)
        await wait_until(lambda: all(is_packed(cluster, index) for index in range(3)))
        assert await operator.get_model(LAST_VERSION + 1) == model


@pytest.mark.parametrize("step", ["write_pack", "delete_packed_blobs"])
async def test_interrupted_packing_loses_nothing_and_is_completed(tmp_path, monkeypatch, step):
    failures, original = [], getattr(DiskStore, step)

    def fail_step(disk, *arguments):
        if arguments:
            failures.append(step)
            raise StorageError("no space left on device")

    monkeypatch.setattr(DiskStore, step, fail_step)
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await commit_versions(cluster)
        await wait_until(lambda: failures)
        await assert_serves_every_blob(cluster, 0)
        await cluster.stop_replicas(0)
        monkeypatch.setattr(DiskStore, step, original)
        await cluster.start_replicas(0)
        await wait_until(lambda: is_packed(cluster, 0))


async def test_damaged_or_incomplete_pack_is_refused_and_never_returns_other_bytes(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await commit_versions(cluster)
        await wait_until(lambda: is_packed(cluster, 0))
    path, expected = get_first_pack(cluster, 0), merge_blobs(cluster.versions[:3])
    original, generator = path.read_bytes(), random.Random(0)
    assert is_intact_pack(path.name, original)
    assert not is_intact_pack(next(iter(cluster.versions[5])), original)
    header_digests = [next(iter(blobs)) for blobs in cluster.versions[:3]]
    headers = {digest: decode_message(expected[digest], VersionHeader) for digest in header_digests}
    for omitted in (None, *expected):
        frame = encode_frame({key: blob for key, blob in expected.items() if key != omitted})
        assert is_intact_pack(path.name, encode_pack(headers, [frame])) == (omitted is None)
    for _ in range(300):
        content = bytearray(original)
        content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
        path.write_bytes(content)
        packs = PackDirectory(path.parent)
        blobs = {digest: blob for digest in expected if (blob := packs.read_blob(digest))}
        assert blobs.items() <= expected.items()
        assert is_intact_pack(path.name, bytes(content)) == (blobs == expected)

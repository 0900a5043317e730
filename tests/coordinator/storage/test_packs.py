import random
import shutil

import pytest

from fedspectra.coordinator.etcd import admission
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.operator import OperatorClient
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.pack_format import encode_frame, encode_pack, is_intact_pack
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import VersionHeader, decode_message
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.storage.packs import (
    LAST_VERSION,
    assert_serves_every_blob,
    cluster,  # noqa: F401
    commit_versions,
    disable_packing,
    get_first_pack,
    is_packed,
    merge_blobs,
    use_small_packs,  # noqa: F401
)
from tests.support.polling import TIMEOUT, wait_until


async def test_packed_versions_are_served_after_every_replica_restarts(cluster):  # noqa: F811
    await cluster.stop_replicas(0, 1, 2)
    await cluster.start_replicas(0, 1, 2)
    await assert_serves_every_blob(cluster, 1)
    assert (await cluster.submit("a", 1)).round == 2


async def test_empty_replica_copies_packs_before_it_is_ready(cluster, monkeypatch):  # noqa: F811
    await cluster.stop_replicas(2)
    shutil.rmtree(cluster.get_data_directory(2))
    disable_packing(monkeypatch)
    await cluster.start_replicas(2)
    assert get_first_pack(cluster, 2).exists()
    await wait_until(lambda: is_packed(cluster, 2))


async def test_packs_are_rebuilt_when_each_replica_has_other_damage(cluster):  # noqa: F811
    await cluster.stop_replicas(0, 1, 2)
    for index, member in enumerate((b"2.zst", b"4.zst", b"index")):
        content = bytearray((path := get_first_pack(cluster, index)).read_bytes())
        content[content.index(member) + 20] ^= 1
        path.write_bytes(content)
        assert not is_packed(cluster, index)
    await cluster.start_replicas(0, 1, 2)
    await wait_until(lambda: all(is_packed(cluster, index) for index in range(3)))


async def test_survivor_is_restored_from_its_packs(cluster, monkeypatch):  # noqa: F811
    monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 1.0)
    config = cluster.replicas[0].config
    await cluster.stop_replicas(0, 1, 2)
    for index in (1, 2):
        shutil.rmtree(cluster.get_data_directory(index))
    await restore_replica(config, LAST_VERSION, None)
    await cluster.start_replicas(0, 1, 2)
    await assert_serves_every_blob(cluster, 2)


async def test_rollback_to_a_packed_model_outlives_its_single_file(cluster):  # noqa: F811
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
    async with run_cluster(tmp_path, {"a": 1}) as cluster:  # noqa: F811
        await commit_versions(cluster)
        await wait_until(lambda: failures)
        await assert_serves_every_blob(cluster, 0)
        await cluster.stop_replicas(0)
        monkeypatch.setattr(DiskStore, step, original)
        await cluster.start_replicas(0)
        await wait_until(lambda: is_packed(cluster, 0))


async def test_damaged_or_incomplete_pack_is_refused_and_never_returns_other_bytes(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:  # noqa: F811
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

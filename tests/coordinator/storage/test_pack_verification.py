"""A replica is ready only once it has verified every pack."""

import shutil

import pytest

from fedspectra.coordinator.storage import recovery
from fedspectra.protocol.pack_format import is_intact_pack
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.storage.packs import (
    assert_serves_every_blob,
    commit_versions,
    disable_packing,
    get_first_pack,
    is_packed,
    use_small_packs,  # noqa: F401
)
from tests.support.polling import wait_until


@pytest.fixture
async def packed_cluster(tmp_path, monkeypatch):
    """Replicas with two packs each, which only a start repairs."""
    monkeypatch.setattr(recovery, "_SCRUB_VERSION_COUNT", 0)
    async with run_cluster(tmp_path, {"a": 1}, replica_count=3, staleness_limit=1) as cluster:
        await commit_versions(cluster)
        await wait_until(lambda: all(is_packed(cluster, index) for index in range(3)))
        disable_packing(monkeypatch)
        yield cluster


def get_second_pack(cluster, index):
    return get_first_pack(cluster, index).with_name(next(iter(cluster.versions[5])))


async def test_start_repairs_a_flipped_bit_behind_a_gibibyte_of_newer_packs(packed_cluster):
    await packed_cluster.stop_replicas(2)
    # A ZIP archive stays valid behind a prefix, which a sparse file stores in no space.
    content = (newer_path := get_second_pack(packed_cluster, 2)).read_bytes()
    with newer_path.open("wb") as file:
        file.seek(1 << 30)
        file.write(content)
    damaged = bytearray((path := get_first_pack(packed_cluster, 2)).read_bytes())
    damaged[damaged.index(b"4.zst") + 20] ^= 1
    path.write_bytes(damaged)
    await packed_cluster.start_replicas(2)
    assert newer_path.stat().st_size > 1 << 30
    assert is_intact_pack(path.name, path.read_bytes())


async def test_start_replaces_a_pack_that_has_the_content_of_another(packed_cluster):
    await packed_cluster.stop_replicas(2)
    shutil.copy(get_first_pack(packed_cluster, 2), path := get_second_pack(packed_cluster, 2))
    await packed_cluster.start_replicas(2)
    assert is_intact_pack(path.name, path.read_bytes())
    await assert_serves_every_blob(packed_cluster, 2)

"""Without `discard_later_data`, neither damage nor another branch's backup drops held versions."""

import shutil

import pytest

from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage import packing
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import InputError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import back_up, restore_cluster, stop_cluster
from tests.support.polling import wait_until

BACKUP_VERSION = 7
LAST_VERSION = 9


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """One stopped replica with two backups. Versions 0 to 2 and 3 to 5 are in a pack each."""
    monkeypatch.setattr(packing, "MAX_PACK_VERSION_COUNT", 3)
    monkeypatch.setattr(packing, "UNPACKED_VERSION_COUNT", 2)
    monkeypatch.setattr(packing, "_INTERVAL", 0.05)
    async with run_cluster(tmp_path, {"a": 1}, staleness_limit=1) as cluster:
        replica, cluster.data_directory = cluster.replicas[0], cluster.get_data_directory(0)
        for version in range(LAST_VERSION):
            if version in (1, BACKUP_VERSION):
                await back_up(cluster, "first" if version == 1 else "backup")
            await cluster.run_round(version, "a")
        cluster.headers = [await replica.read_header(each) for each in range(LAST_VERSION + 1)]
        digests = [replica.chain.get_header_digest(index) for index in range(6)]
        blob_directory = cluster.data_directory / "blobs"
        await wait_until(lambda: not any((blob_directory / each).exists() for each in digests))
        cluster.pack_path = cluster.data_directory / "packs" / digests[5]
        await stop_cluster(cluster)
        yield cluster


def damage_file(path):
    path.write_bytes(bytes(path.stat().st_size))


def delete_head_records(cluster):
    """Leave the files of an earlier release's data directory whose `etcd/` was moved away."""
    shutil.rmtree(cluster.data_directory / "etcd")
    (cluster.data_directory / "checkpoint").unlink()


async def assert_has_every_version(cluster):
    replica = cluster.replicas[0]
    for expected in cluster.headers:
        assert await replica.read_header(expected.version) == expected
        for digest in expected.blob_digests:
            assert replica.store.disk.read_blob(digest)


@pytest.mark.parametrize("fault", ["damaged pack", "deleted pack"])
async def test_gap_below_intact_versions_is_refused_and_filled_from_the_backup(cluster, fault):
    if fault == "damaged pack":
        damage_file(cluster.pack_path)
    else:
        cluster.pack_path.unlink()
    with pytest.raises(InputError, match=r"would lose versions 3 to 5, .* Pass --backup"):
        await restore_replica(cluster.load_config(0), 100, None)
    assert (await restore_cluster(cluster, 100, "backup")).version == LAST_VERSION
    await assert_has_every_version(cluster)


@pytest.mark.parametrize("lost_versions", [range(3), range(3, 6), range(7, 8)], ids=str)
async def test_restore_drops_only_the_versions_whose_headers_are_lost(cluster, lost_versions):
    name = cluster.headers[lost_versions.stop].parent_header_digest
    for path in (cluster.data_directory / each / name for each in ("blobs", "packs")):
        path.unlink(missing_ok=True)
    with pytest.raises(
        InputError, match=rf"{lost_versions[-1]}, because headers .*--discard-later"
    ):
        await restore_replica(cluster.load_config(0), 100, None)
    assert (await restore_cluster(cluster, 100, discard_later_data=True)).version == LAST_VERSION
    for version in range(101, 105):
        await cluster.run_round(version, "a")
    # Packs still end before every third version number.
    replica = cluster.replicas[0]
    pack_name = replica.chain.find_header_digest(101)
    await wait_until(lambda: pack_name in replica.store.disk.packs.intact_names)
    await stop_cluster(cluster)
    await cluster.start_replicas(0)
    await back_up(cluster, "bridged")
    await stop_cluster(cluster, 0)
    assert (await restore_cluster(cluster, 200, "bridged")).losses == []
    expected = [each for each in range(LAST_VERSION + 1) if each not in lost_versions]
    assert list(cluster.replicas[0].chain.versions) == [*expected, *range(101, 106), 201]
    verifier = await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))
    assert (verifier.version_count, verifier.gap_ends) == (len(expected) + 6, [lost_versions.stop])


async def test_damaged_recent_file_drops_no_later_version(cluster):
    damage_file(cluster.data_directory / "blobs" / cluster.headers[8].manifest_digest)
    assert (await restore_cluster(cluster, 100)).version == LAST_VERSION
    assert (await cluster.run_round(101, "a")).version == 102


async def test_backup_supplies_an_old_file_of_a_later_survivor(cluster):
    damage_file(cluster.data_directory / "blobs" / cluster.headers[6].manifest_digest)
    assert (await restore_cluster(cluster, 100, "backup")).version == LAST_VERSION
    await assert_has_every_version(cluster)


async def test_gap_in_bare_files_does_not_hide_the_versions_after_the_backup(cluster):
    delete_head_records(cluster)
    damage_file(cluster.pack_path)
    with pytest.raises(InputError, match="--discard-later-data"):
        await restore_replica(cluster.load_config(0), 100, cluster.directory / "first")
    assert (await restore_cluster(cluster, 100, "backup")).version == LAST_VERSION - 1


@pytest.mark.parametrize(
    ("version_floor", "has_head_records"),
    [(4, True), (LAST_VERSION - 1, True), (1000, True), (1000, False)],
)
async def test_backup_of_another_branch_needs_the_discard_option(
    cluster, version_floor, has_head_records
):
    original_directory = cluster.data_directory.rename(cluster.directory / "original")
    await restore_cluster(cluster, version_floor, "first")
    await back_up(cluster, "branch")
    await stop_cluster(cluster, 0)
    original_directory.rename(cluster.data_directory)
    if not has_head_records:
        delete_head_records(cluster)
    with pytest.raises(InputError, match=r"would lose .* --discard-later-data"):
        await restore_replica(cluster.load_config(0), 2000, cluster.directory / "branch")
    result = await restore_cluster(cluster, 2000, "branch", discard_later_data=True)
    assert result.version == version_floor + 1


async def test_backup_that_descends_from_an_outdated_disk_is_restored(cluster):
    copy_directory = cluster.directory / "copy"
    shutil.copytree(cluster.data_directory, copy_directory, ignore=shutil.ignore_patterns("*sock*"))
    await restore_cluster(cluster, 100)
    await cluster.run_round(101, "a")
    await back_up(cluster, "later")
    await stop_cluster(cluster, 0)
    copy_directory.rename(cluster.data_directory)
    assert (await restore_cluster(cluster, 200, "later")).version == 102
    await assert_has_every_version(cluster)


async def test_fallback_does_not_return_to_a_discarded_version(cluster):
    await restore_cluster(cluster, 100, "first", discard_later_data=True)
    header = await cluster.replicas[0].read_header(101)
    await stop_cluster(cluster)
    (cluster.data_directory / "blobs" / header.manifest_digest).unlink()
    assert (await restore_replica(cluster.load_config(0), 200, None)).version == 1


@pytest.mark.parametrize(("damaged_file", "expected_version"), [("header", 7), ("manifest", 6)])
async def test_backup_with_a_damaged_file_restores_the_rest(
    cluster, damaged_file, expected_version
):
    header = cluster.headers[BACKUP_VERSION]
    digest = header.parent_header_digest if damaged_file == "header" else header.manifest_digest
    damage_file(cluster.directory / "backup" / "blobs" / digest)
    shutil.rmtree(cluster.data_directory)

    result = await restore_cluster(cluster, 100, "backup", discard_later_data=True)

    assert (result.version, len(result.losses)) == (expected_version, 1)
    assert cluster.replicas[0].chain.versions[0] == 0
    assert (await cluster.run_round(101, "a")).version == 102

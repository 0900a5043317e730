"""A bank's directives are files on every replica, and etcd has only their digest."""

import asyncio
import os
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.coordinator.etcd import admission
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.etcd.storage import DATABASE_PATH
from fedspectra.coordinator.etcd.wal_segment import Segment
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage import recovery
from fedspectra.coordinator.storage.checkpoint import read_checkpoint, save_checkpoint
from fedspectra.coordinator.storage.directives import KEPT_FILE_COUNT
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.protocol.bank_records import DIRECTIVES_PATH, MAX_DIRECTIVES_BYTES
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import UnavailableError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.root_header import commit_database
from tests.support.coordinator.etcd.wal_records import overwrite_last_entry
from tests.support.coordinator.restore.steps import (
    back_up,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
)
from tests.support.polling import wait_until


async def read_directives(cluster, index, bank="a"):
    response = await cluster.request_replica(index, bank, "GET", DIRECTIVES_PATH)
    assert response.status == 200
    return response.body


async def test_latest_directives_outlast_their_first_replica_and_stay_out_of_etcd(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(recovery, "_RECOVERY_INTERVAL", 3600)
    async with run_cluster(tmp_path, {"a": 1, "b": 1}, 3) as cluster:
        await cluster.stop_replicas(2)
        await cluster.get_status()
        for number in range(2 * KEPT_FILE_COUNT):
            expected = bytes([number]) * MAX_DIRECTIVES_BYTES
            response = await cluster.request_replica(0, "a", "POST", DIRECTIVES_PATH, expected)
            assert response.status == 204
        assert len([*cluster.get_data_directory(1).glob("directives/a/*")]) == KEPT_FILE_COUNT
        items = (await cluster.replicas[0].member.gateway.read_range("", prefix=True)).items
        assert sum(len(item.value) for item in items) < MAX_DIRECTIVES_BYTES // 10

        await cluster.start_replicas(2)
        shutil.rmtree(cluster.get_data_directory(0) / "directives")
        assert await read_directives(cluster, 2) == expected
        assert await read_directives(cluster, 2, "b") == b""
        for path in cluster.get_data_directory(1).glob("directives/a/*"):
            path.write_bytes(b"damaged")
        assert await read_directives(cluster, 1) == expected

        for index in (1, 2):
            shutil.rmtree(cluster.get_data_directory(index) / "directives")
        response = await cluster.request_replica(0, "a", "GET", DIRECTIVES_PATH)
        assert (response.body, response.headers["Fedspectra-Lost"]) == (b"", "true")


async def test_directives_outlast_the_replacement_of_every_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery, "_RECOVERY_INTERVAL", 3600)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"erasures")
        for index in range(3):
            await cluster.stop_replicas(index)
            shutil.rmtree(directory := cluster.get_data_directory(index))
            await cluster.start_replicas(index)
            assert [path.read_bytes() for path in directory.glob("directives/a/*")] == [b"erasures"]


async def test_unconfirmed_writes_do_not_delete_the_confirmed_directives(tmp_path, monkeypatch):
    async def skip_record(*_):
        pass

    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"confirmed")
        monkeypatch.setattr(cluster.replicas[0].metadata, "record_files", skip_record)
        for number in range(KEPT_FILE_COUNT + 1):
            response = await cluster.request_replica(
                0, "a", "POST", DIRECTIVES_PATH, b"%d" % number
            )
            assert response.status == 503
        assert await read_directives(cluster, 0) == b"confirmed"


async def test_concurrent_writes_do_not_delete_the_file_of_the_confirmed_one(tmp_path, monkeypatch):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"earlier")
        metadata, releases, writes = cluster.replicas[0].metadata, [], []
        record_files = metadata.record_files

        async def record_when_released(*arguments):
            releases.append(event := asyncio.Event())
            await event.wait()
            await record_files(*arguments)

        monkeypatch.setattr(metadata, "record_files", record_when_released)
        for number in range(2 * KEPT_FILE_COUNT):
            store = cluster.replicas[0].directives.store_directives("a", b"%d" % number)
            writes.append(asyncio.create_task(store))
            await wait_until(lambda: len(releases) == len(writes))
        releases[0].set()
        await writes[0]
        for release, write in zip(releases[1:], writes[1:], strict=True):
            release.set()
            with pytest.raises(UnavailableError):
                await write

        path = f"directives/a/{compute_digest(b'0')}"
        assert sum((cluster.get_data_directory(i) / path).exists() for i in range(3)) >= 2
        assert await read_directives(cluster, 2) == b"0"


@pytest.mark.parametrize("has_backup", [False, True])
async def test_restore_names_the_bank_whose_latest_directives_are_lost(tmp_path, has_backup):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"earlier")
        await back_up(cluster)
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"later")
        await stop_cluster(cluster)
        shutil.rmtree(cluster.get_data_directory(0) / "directives")

        result = await restore_cluster(cluster, 100, "backup" if has_backup else None)

        assert ["erasures and pin of a" in each for each in result.losses] == [True]
        assert await read_directives(cluster, 0) == (b"earlier" if has_backup else b"")


async def test_restore_without_a_file_is_ready_beside_a_silent_replica(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 1.0)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"erasures")
        await back_up(cluster)
        await stop_cluster(cluster, 0, 1, 2)
        shutil.rmtree(tmp_path / "backup" / "directives")
        await restore_replica(cluster.load_config(0), 100, tmp_path / "backup")
        await cluster.start_replicas(0, 1)
        assert await read_directives(cluster, 1) == b""


def remove_bank_records(directory):
    """Leave the checkpoint in `directory` as release 0.4 writes it."""
    saved = read_checkpoint(directory)
    state = replace(saved.state, certificates=UNSET, directives=UNSET)
    save_checkpoint(DiskStore(directory), replace(saved, state=state), retires_previous=False)


@pytest.mark.parametrize("is_release_0_4", [False, True])
async def test_replica_adds_the_directives_that_a_restore_has_not_read(tmp_path, is_release_0_4):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"earlier")
        await synchronize_disks(cluster)
        await cluster.stop_replicas(0)
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"later")
        await stop_cluster(cluster)
        for index in range(3) if is_release_0_4 else ():
            remove_bank_records(cluster.get_data_directory(index))
        await restore_cluster(cluster, 100)
        assert await read_directives(cluster, 0) == b"later"


async def store_as_release_0_4(cluster, content):
    """Store `content` on every running replica, and only its digest in etcd."""
    digest = compute_digest(content)
    for replica in cluster.replicas.values():
        replica.directives.write_file("a", digest, [content])
    await replica.member.gateway.transact(
        success=[Put("/fedspectra/directives/a", digest.encode())]
    )


@pytest.mark.parametrize("committed_count", [0, 1, 2])
async def test_restore_reads_the_directives_that_only_the_raft_log_of_release_0_4_has(
    tmp_path, committed_count
):
    contents = [b"first", b"second", b"third"]
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        database_path = cluster.get_data_directory(0) / DATABASE_PATH
        for content in contents[:committed_count]:
            await store_as_release_0_4(cluster, content)
        await commit_database(cluster.replicas[0].member.gateway)
        last_commit = database_path.read_bytes()
        for content in contents[committed_count:]:
            await store_as_release_0_4(cluster, content)
        await stop_cluster(cluster)
        database_path.write_bytes(last_commit)  # As after a kill before etcd's periodic commit.
        remove_bank_records(cluster.get_data_directory(0))
        await restore_cluster(cluster, 100)
        assert await read_directives(cluster, 0) == b"third"


@pytest.mark.parametrize("restored_index", [0, 1])
async def test_raft_log_of_release_0_4_outranks_the_later_database_of_a_stopped_replica(
    tmp_path, restored_index
):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        paths = [cluster.get_data_directory(index) / DATABASE_PATH for index in range(3)]
        await synchronize_disks(cluster)
        for replica in cluster.replicas.values():
            await commit_database(replica.member.gateway)
        last_commits = [path.read_bytes() for path in paths]
        await store_as_release_0_4(cluster, b"earlier")
        await synchronize_disks(cluster)
        await commit_database(cluster.replicas[0].member.gateway)
        await cluster.stop_replicas(0)
        await cluster.get_status()
        await store_as_release_0_4(cluster, b"later")
        await stop_cluster(cluster)
        for index in (1, 2):
            paths[index].write_bytes(last_commits[index])
        for index in range(3):
            remove_bank_records(cluster.get_data_directory(index))
        await restore_replica(cluster.load_config(restored_index), 100, None)
        await cluster.start_replicas(0, 1, 2)
        assert await read_directives(cluster, restored_index) == b"later"


async def crash_after_write(cluster, content, is_commit_logged):
    """Leave the only replica as a kill does right after release 0.4 has logged `content`."""
    database_path = cluster.get_data_directory(0) / DATABASE_PATH
    await commit_database(cluster.replicas[0].member.gateway)
    last_commit = database_path.read_bytes()
    await store_as_release_0_4(cluster, content)
    await stop_cluster(cluster)
    database_path.write_bytes(last_commit)
    remove_bank_records(cluster.get_data_directory(0))
    if not is_commit_logged:
        [path] = database_path.parent.parent.glob("wal/*.wal")
        segment = Segment(path)
        offset = bytes(segment.content).index(compute_digest(content).encode())
        os.truncate(path, next(each for each in segment.offsets if each > offset))


@pytest.mark.parametrize("is_commit_logged", [False, True])
@pytest.mark.parametrize("has_rejoined", [False, True])
async def test_write_in_the_log_of_a_deposed_leader_does_not_outrank_a_later_one(
    tmp_path, is_commit_logged, has_rejoined
):
    confirmed, unconfirmed = sorted([b"one", b"another"], key=compute_digest)
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        directory = cluster.get_data_directory(0)
        await store_as_release_0_4(cluster, b"first")
        await stop_cluster(cluster)
        shutil.copytree(directory, tmp_path / "common", ignore=shutil.ignore_patterns("*.sock:0"))
        await cluster.start_replicas(0)
        await crash_after_write(cluster, unconfirmed, is_commit_logged=False)
        if has_rejoined:
            overwrite_last_entry(*directory.glob("etcd/**/*.wal"))
        directory.rename(tmp_path / "deposed")
        (tmp_path / "common").rename(directory)
        await cluster.start_replicas(0)
        await cluster.stop_replicas(0)
        await cluster.start_replicas(0)  # A later term than that of `unconfirmed`.
        await crash_after_write(cluster, confirmed, is_commit_logged)
        await restore_cluster(cluster, 100, source_paths=[tmp_path / "deposed"])
        assert await read_directives(cluster, 0) == confirmed


async def test_restore_reads_the_directives_that_a_checkpoint_of_release_0_4_lacks(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await cluster.request("a", "POST", DIRECTIVES_PATH, b"erasures")
        await commit_database(cluster.replicas[0].member.gateway)
        await stop_cluster(cluster)
        remove_bank_records(cluster.get_data_directory(0))
        await restore_cluster(cluster, 100)
        assert await read_directives(cluster, 0) == b"erasures"

"""A replica whose data directory is emptied exits, so that its supervisor starts it again."""

import asyncio
import shutil

import pytest

from fedspectra.protocol.errors import StorageError
from tests.coordinator.cluster import run_cluster

EXIT_TIMEOUT = 20


@pytest.mark.parametrize("is_recreated", [False, True])
async def test_replica_exits_and_rejoins_after_its_directory_is_emptied(tmp_path, is_recreated):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=3) as cluster:
        await cluster.run_round(0, "a")
        directory = cluster.get_data_directory(1)
        for path in list(directory.iterdir()):
            if path.is_dir():
                shutil.rmtree(path, ignore_errors=True)
            else:
                path.unlink()
        if is_recreated:
            (directory / "etcd").mkdir(exist_ok=True)
        await asyncio.wait([cluster.tasks[1]], timeout=EXIT_TIMEOUT)
        assert cluster.tasks[1].done()
        with pytest.raises(StorageError, match="Start the replica again"):
            await cluster.tasks.pop(1)
        await cluster.start_replicas(1)
        await cluster.stop_replicas(0)
        assert (await cluster.run_round(1, "a")).version == 2


@pytest.mark.xfail(
    reason="deleted_blobs_need_restart: only a start creates blobs/ and copies its files",
    raises=AssertionError,
    strict=True,
)
async def test_replica_exits_or_recovers_after_its_blobs_are_deleted(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=3) as cluster:
        await cluster.run_round(0, "a")
        directory = cluster.get_data_directory(1) / "blobs"
        directory.rename(tmp_path / "deleted")
        await asyncio.wait([cluster.tasks[1]], timeout=EXIT_TIMEOUT)
        assert cluster.tasks[1].done() or directory.exists()

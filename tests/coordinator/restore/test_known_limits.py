"""Restores whose inputs are the same as those of a case that needs another result."""

import shutil
import time
from types import SimpleNamespace

import pytest

from fedspectra.coordinator.restore import floor, restore_replica
from fedspectra.coordinator.storage import recovery
from fedspectra.protocol.errors import InputError
from tests.coordinator.cluster import run_cluster
from tests.coordinator.restore.steps import back_up, restore_cluster, stop_cluster
from tests.coordinator.restore.test_deleted_files import wait_for_records


@pytest.mark.xfail(
    reason="restore_floor_with_clock_skew: neither the kit nor the backup has the first floor",
    raises=AssertionError,
    strict=True,
)
async def test_floor_exceeds_that_of_a_fast_clock_with_an_earlier_kit_and_backup(
    tmp_path, monkeypatch
):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await back_up(cluster)
        await stop_cluster(cluster, 0)
        kit_directory = cluster.load_config(0).kit_directory
        shutil.copytree(kit_directory, tmp_path / "earlier-kit")
        with monkeypatch.context() as patch:
            patch.setattr(floor, "time", SimpleNamespace(time=lambda: time.time() + 3600))
            first_floor = (await restore_cluster(cluster, None, "backup")).version_floor
        await stop_cluster(cluster, 0)
        shutil.rmtree(kit_directory)
        (tmp_path / "earlier-kit").rename(kit_directory)
        result = await restore_replica(cluster.load_config(0), None, tmp_path / "backup")
    assert result.version_floor > first_floor


@pytest.mark.xfail(
    reason="restore_deleted_unrecorded_file: the deleted file looks as never copied",
    raises=pytest.fail.Exception,
    strict=True,
)
async def test_deleted_file_of_an_unrecorded_version_drops_no_later_version(tmp_path, monkeypatch):
    async with run_cluster(tmp_path, {"a": 1}, staleness_limit=2) as cluster:
        await cluster.run_round(0, "a")
        await wait_for_records(cluster, 1)
        # The replica crashes before it has recorded versions 2 and 3 as complete.
        monkeypatch.setattr(recovery, "move_catch_up_marker", lambda disk, version: None)
        for version in (1, 2):
            await cluster.run_round(version, "a")
        digest = (await cluster.replicas[0].read_header(2)).manifest_digest
        await stop_cluster(cluster)
        (cluster.get_data_directory(0) / "blobs" / digest).unlink()
        with pytest.raises(InputError, match="would drop version 3"):
            await restore_replica(cluster.load_config(0), 100, None)

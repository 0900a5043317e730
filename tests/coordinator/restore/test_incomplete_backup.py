"""`backup` reports each file that it lacks, and never replaces a backup by an unusable one."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from fedspectra.cli.operator import back_up_cluster
from fedspectra.coordinator.storage.recovery import Recovery
from fedspectra.operator.backup import write_backup
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.operator import read_backup
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    open_operator,
    restore_cluster,
    stop_cluster,
)
from tests.support.polling import TIMEOUT

LAST_VERSION = 5


@pytest.fixture
async def cluster(tmp_path):
    """One replica at `LAST_VERSION`, with a backup of version 1."""
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for version in range(LAST_VERSION):
            if version == 1:
                await back_up(cluster)
            await cluster.run_round(version, "a")
        yield cluster


async def delete_blob(cluster, version, field="model_digest"):
    await cluster.replicas[0].synchronize()
    digest = getattr(await cluster.replicas[0].read_header(version), field)
    await stop_cluster(cluster)
    (cluster.get_data_directory(0) / "blobs" / digest).unlink()
    await cluster.start_replicas(0)
    return digest


async def run_backup_command(cluster):
    kit_directory = cluster.get_kit_directory("operator")
    await asyncio.to_thread(back_up_cluster, kit_directory, cluster.directory / "backup", TIMEOUT)


@pytest.mark.parametrize("field", ["model_digest", "manifest_digest"])
async def test_backup_without_an_earlier_blob_says_so_and_can_be_restored(cluster, capsys, field):
    digest = await delete_blob(cluster, LAST_VERSION - 1, field)
    await run_backup_command(cluster)
    output = capsys.readouterr().out
    assert f"lacks 1 of its files, such as {digest}" in output and "holds everything" not in output
    await stop_cluster(cluster, 0)
    assert (await restore_cluster(cluster, 100, "backup")).version == LAST_VERSION
    assert (await cluster.run_round(101, "a")).version == 102


async def test_backup_follows_the_restore_of_a_survivor_that_missed_a_version(
    tmp_path, monkeypatch
):
    """Version 2 is on a majority. The third replica gets version 3 before it has fetched that."""
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.run_round(0, "a")
        await cluster.stop_replicas(0)
        for version in (1, 2):
            await cluster.run_round(version, "a")
        missed_digest = (await cluster.wait_for_manifest(2)).model_digest
        with monkeypatch.context() as patch:
            patch.setattr(Recovery, "_find_incomplete_versions", AsyncMock(return_value={3}))
            patch.setattr(Recovery, "_scrub_versions", AsyncMock())
            await cluster.start_replicas(0)
            await stop_cluster(cluster, 1, 2)
        assert (await restore_cluster(cluster, 100)).version == 3
        async with open_operator(cluster) as operator:
            backup, missing_names = await write_backup(operator, tmp_path / "backup")
        assert backup.version == 101 and missed_digest in missing_names
        await stop_cluster(cluster, 0, 1, 2)
        assert (await restore_cluster(cluster, 200, "backup")).version == 101
        assert (await cluster.run_round(201, "a")).version == 202


async def test_backup_without_a_needed_blob_keeps_the_earlier_backup(cluster):
    digest = await delete_blob(cluster, LAST_VERSION, "manifest_digest")
    with pytest.raises(StorageError, match=f"{digest} .* after the next version"):
        await run_backup_command(cluster)
    assert read_backup(cluster.directory / "backup").version == 1
    await stop_cluster(cluster, 0)
    assert (await restore_cluster(cluster, 100, "backup")).version == 1


async def test_backup_without_the_latest_model_keeps_the_earlier_backup(cluster):
    """The replica keeps running, because it could not start without that model."""
    await cluster.replicas[0].synchronize()
    digest = (await cluster.replicas[0].read_header(LAST_VERSION)).model_digest
    (cluster.get_data_directory(0) / "blobs" / digest).unlink()
    with pytest.raises(StorageError, match=f"{digest} .* after the next version"):
        await run_backup_command(cluster)
    assert read_backup(cluster.directory / "backup").version == 1
    await stop_cluster(cluster, 0)
    assert (await restore_cluster(cluster, 100, "backup")).version == 1


async def test_backup_that_already_has_the_lost_blob_is_complete(cluster, capsys):
    await delete_blob(cluster, 1)
    await run_backup_command(cluster)
    assert f"holds everything up to version {LAST_VERSION}" in capsys.readouterr().out

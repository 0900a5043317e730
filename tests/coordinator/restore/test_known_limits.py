"""Restores of a survivor with a deleted recent file."""

import contextlib

import pytest

from fedspectra.coordinator.restore import restore_replica
from fedspectra.protocol.errors import InputError
from tests.coordinator.cluster import run_cluster
from tests.coordinator.restore.steps import back_up, restore_cluster, stop_cluster

LAST_VERSION = 4


@pytest.fixture
async def cluster(tmp_path):
    """One stopped replica at `LAST_VERSION`, with a backup of version 1."""
    async with run_cluster(tmp_path, {"a": 1}, staleness_limit=1) as cluster:
        for version in range(LAST_VERSION):
            if version == 1:
                await back_up(cluster)
            await cluster.run_round(version, "a")
        cluster.parent_header = await cluster.replicas[0].read_header(LAST_VERSION - 1)
        cluster.blob_directory = cluster.get_data_directory(0) / "blobs"
        await stop_cluster(cluster)
        yield cluster


@pytest.mark.xfail(
    reason="restore3/flipped_old_pack_drops_all_later_versions: a deleted recent file is "
    "indistinguishable from an incomplete copy",
    raises=AssertionError,
    strict=True,
)
async def test_deleted_recent_file_drops_no_later_version(cluster):
    (cluster.blob_directory / cluster.parent_header.manifest_digest).unlink()
    with contextlib.suppress(InputError):  # A refusal drops no version.
        assert (await restore_replica(cluster.load_config(0), 100, None)).version == LAST_VERSION


@pytest.mark.xfail(
    reason="restore_falls_back_to_discarded_version: only the deleted header shows the discard",
    raises=AssertionError,
    strict=True,
)
async def test_deleted_header_restores_no_discarded_version(cluster):
    await restore_cluster(cluster, 100, "backup", discard_later_data=True)
    digest = cluster.replicas[0].chain.get_header_digest(2)
    await cluster.run_round(101, "a")
    await stop_cluster(cluster)
    (cluster.blob_directory / digest).unlink()
    with contextlib.suppress(InputError):  # A refusal restores no version.
        result = await restore_replica(cluster.load_config(0), 200, None)
        assert result.version not in range(2, LAST_VERSION + 1)

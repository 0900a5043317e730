"""A start needs the manifests within the staleness limit, to count each update once."""

import asyncio

import pytest

from tests.coordinator.cluster import run_cluster
from tests.polling import wait_until


@pytest.mark.xfail(
    reason="lost_recent_manifest_blocks_start: the chain loads no version without it",
    raises=AssertionError,
    strict=True,
)
async def test_recent_manifest_that_no_replica_has_delays_no_start(tmp_path, caplog):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for version in range(3):
            await cluster.run_round(version, "a")
        digest = (await cluster.replicas[0].read_header(2)).manifest_digest
        await cluster.stop_replicas(0)
        (cluster.get_data_directory(0) / "blobs" / digest).unlink()
        start = asyncio.create_task(cluster.start_replicas(0))
        await wait_until(
            lambda: start.done() or f"loading a version: blobs/{digest}" in caplog.text
        )
        assert not start.cancel()

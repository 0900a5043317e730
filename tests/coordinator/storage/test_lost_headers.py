"""A header that no replica has is rebuilt from its manifest, or else the halt is named."""

import asyncio
import contextlib

import pytest

from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.operator.verification import verify_replica
from tests.coordinator.cluster import run_cluster
from tests.coordinator.restore.steps import stop_cluster

LAST_VERSION = 4
START_TIMEOUT = 30


async def commit_versions(cluster):
    """Return the header digest and the manifest digest of each version."""
    for version in range(LAST_VERSION):
        await cluster.run_round(version, "a")
    await cluster.get_status()
    chain = cluster.replicas[0].chain
    return (
        [chain.find_header_digest(version) for version in chain.versions],
        [(await chain.read_header(version)).manifest_digest for version in chain.versions],
    )


def delete_blobs(cluster, *digests):
    for digest in digests:
        for path in cluster.directory.glob(f"data/*/blobs/{digest}"):
            path.unlink()


async def assert_replicas_start(cluster, timeout=START_TIMEOUT):
    with contextlib.suppress(TimeoutError, BlobNotFoundError):
        await asyncio.wait_for(cluster.start_replicas(*range(len(cluster.addresses))), timeout)
    assert all(replica.is_caught_up for replica in cluster.replicas.values())


@pytest.mark.xfail(reason="every start waits for the header", strict=True, raises=AssertionError)
@pytest.mark.parametrize(("replica_count", "lost_versions"), [(3, (2,))])
async def test_lost_headers_are_rebuilt(tmp_path, replica_count, lost_versions):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=replica_count) as cluster:
        header_digests, _ = await commit_versions(cluster)
        await stop_cluster(cluster)
        delete_blobs(cluster, *(header_digests[version] for version in lost_versions))
        await assert_replicas_start(cluster)
        await cluster.run_round(LAST_VERSION, "a")
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))

"""A header that no replica has is rebuilt from its manifest, or else the halt is named."""

import asyncio
import contextlib
import shutil

import pytest

from fedspectra.coordinator.storage import lost_headers, packing
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import UnavailableError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    open_operator,
    restore_cluster,
    stop_cluster,
)
from tests.support.polling import wait_until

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


async def assert_history_is_intact(cluster, latest_version=LAST_VERSION):
    await cluster.run_round(latest_version, "a")
    await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


async def start_until_halt(cluster):
    """Start the replicas, and return the task that waits for their readiness."""
    indices = range(len(cluster.addresses))
    start = asyncio.create_task(cluster.start_replicas(*indices))
    await wait_until(
        lambda: (
            cluster.replicas and all(each.chain.halt_reason for each in cluster.replicas.values())
        )
    )
    return start


async def assert_replicas_start(cluster, timeout=START_TIMEOUT):
    with contextlib.suppress(TimeoutError, BlobNotFoundError):
        await asyncio.wait_for(cluster.start_replicas(*range(len(cluster.addresses))), timeout)
    assert all(replica.is_caught_up for replica in cluster.replicas.values())


@pytest.mark.parametrize(
    ("replica_count", "lost_versions"),
    [(3, (2,)), (1, (0,)), (1, (4,)), (1, (1, 3, 4)), (1, (0, 1, 2, 3, 4))],
)
async def test_lost_headers_are_rebuilt(tmp_path, replica_count, lost_versions):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=replica_count) as cluster:
        header_digests, _ = await commit_versions(cluster)
        await stop_cluster(cluster)
        delete_blobs(cluster, *(header_digests[version] for version in lost_versions))
        await assert_replicas_start(cluster)
        await assert_history_is_intact(cluster)


async def test_headers_of_a_rollback_and_a_restore_are_rebuilt(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await cluster.run_round(0, "a")
        async with open_operator(cluster) as operator:
            await operator.roll_back(0)
        await stop_cluster(cluster)
        await restore_cluster(cluster, 10)
        await cluster.run_round(cluster.replicas[0].state.version, "a")
        await cluster.get_status()
        chain = cluster.replicas[0].chain
        await stop_cluster(cluster)
        delete_blobs(cluster, *map(chain.find_header_digest, chain.versions))
        await assert_replicas_start(cluster)
        await assert_history_is_intact(cluster, chain.versions[-1])


async def test_header_after_a_pack_is_rebuilt(tmp_path, monkeypatch):
    monkeypatch.setattr(lost_headers, "MAX_REBUILT_HEADER_COUNT", 1)
    # The packer would notice later values only with the next version.
    monkeypatch.setattr(packing, "MAX_PACK_VERSION_COUNT", 3)
    monkeypatch.setattr(packing, "UNPACKED_VERSION_COUNT", 2)
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        header_digests, _ = await commit_versions(cluster)
        await wait_until(lambda: not any(tmp_path.glob(f"data/*/blobs/{header_digests[2]}")))
        await stop_cluster(cluster)
        delete_blobs(cluster, header_digests[3])
        await assert_replicas_start(cluster)
        await assert_history_is_intact(cluster)


async def test_header_that_a_running_replica_loses_is_rebuilt(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        header_digests, _ = await commit_versions(cluster)
        delete_blobs(cluster, header_digests[2])
        await wait_until(lambda: any(tmp_path.glob(f"data/*/blobs/{header_digests[2]}")))
        await assert_history_is_intact(cluster)


async def test_rebuilt_header_with_another_digest_is_not_stored(tmp_path, monkeypatch):
    monkeypatch.setattr(lost_headers, "encode_bank_policy", lambda policy: b"another encoding")
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        header_digests, _ = await commit_versions(cluster)
        await stop_cluster(cluster)
        delete_blobs(cluster, header_digests[2])
        paths = set(tmp_path.glob("data/*/blobs/*"))
        (await start_until_halt(cluster)).cancel()
        assert set(tmp_path.glob("data/*/blobs/*")) == paths


@pytest.mark.parametrize("recovery", ["copy", "restore"])
@pytest.mark.parametrize("replica_count", [3, 5])
async def test_status_and_log_name_a_header_that_is_lost_with_its_manifest(
    tmp_path, caplog, recovery, replica_count
):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        header_digests, manifest_digests = await commit_versions(cluster)
        await back_up(cluster)
        await cluster.run_round(LAST_VERSION, "a")
        await cluster.get_status()
        await stop_cluster(cluster)
        delete_blobs(cluster, header_digests[2], manifest_digests[2])
        start = await start_until_halt(cluster)
        cause = f"no replica has the header {header_digests[2]} of the version before 3"
        with pytest.raises(UnavailableError, match=f"{cause}.*fedspectra restore"):
            await cluster.request("operator", "GET", "/v1/status", timeout=5)
        await wait_until(lambda: cause in caplog.text)
        if recovery == "copy":
            for path in tmp_path.glob("backup/blobs/*"):
                shutil.copy(path, cluster.get_data_directory(1) / "blobs")
            await start
            await assert_history_is_intact(cluster, LAST_VERSION + 1)
        else:
            start.cancel()
            await stop_cluster(cluster)
            sources = list(tmp_path.glob("data/*"))
            await restore_cluster(cluster, 10, source_paths=sources, discard_later_data=True)
            assert list(cluster.replicas[0].chain.versions) == [0, 1, 3, 4, 5, 11]
            await assert_history_is_intact(cluster, 11)


@pytest.mark.xfail(
    reason="without the header, a replica cannot prove that the older versions are in its history",
    strict=True,
    raises=AssertionError,
)
async def test_replica_starts_without_a_header_and_its_manifest(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        header_digests, manifest_digests = await commit_versions(cluster)
        await stop_cluster(cluster)
        delete_blobs(cluster, header_digests[2], manifest_digests[2])
        await assert_replicas_start(cluster, timeout=15)

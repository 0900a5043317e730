"""An old cluster that has skipped above a restore's floor serves no bank that saw the restore.

The requests are those of a bank of release 0.3, which does not read `restore_version`.
"""

import shutil

import msgspec
import pytest

from fedspectra.protocol.wire import KNOWN_VERSION_HEADER, RejectedError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    open_operator,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
)


async def test_header_of_the_restored_cluster_stops_an_old_one_that_has_skipped_it(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.run_round(0, "a")
        await synchronize_disks(cluster)
        await back_up(cluster)
        await stop_cluster(cluster, 2)
        (tmp_path / "data").rename(tmp_path / "old-data")
        await restore_cluster(cluster, None, "backup")
        head = cluster.replicas[0].state.head
        async with open_operator(cluster) as operator:
            proof = msgspec.json.encode(await operator.get_signed_header(head.header.version))
        await stop_cluster(cluster)
        shutil.rmtree(tmp_path / "data")
        (tmp_path / "old-data").rename(tmp_path / "data")
        await cluster.start_replicas(0, 1, 2)
        assert cluster.replicas[0].state.version > head.header.version

        known = {KNOWN_VERSION_HEADER: f"{head.header.version} {head.header_digest}"}
        with pytest.raises(RejectedError, match="Send its signed header"):
            await cluster.request("a", "GET", "/v1/versions/latest/bundle", headers=known)
        reply = await cluster.request_replica(0, "a", "POST", "/v1/proofs", proof)
        assert b"A restore has replaced this cluster" in reply.body

"""A bank's directives are files on a majority of the replicas, and etcd has only their digest."""

import shutil

from fedspectra.coordinator.storage.directives import KEPT_FILE_COUNT
from fedspectra.protocol.bank_records import DIRECTIVES_PATH, MAX_DIRECTIVES_BYTES
from tests.support.coordinator.cluster import run_cluster


async def read_directives(cluster, index, bank="a"):
    response = await cluster.request_replica(index, bank, "GET", DIRECTIVES_PATH)
    assert response.status == 200
    return response.body


async def test_latest_directives_outlast_their_first_replica_and_stay_out_of_etcd(tmp_path):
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
        assert await read_directives(cluster, 0) == b""

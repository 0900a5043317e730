"""A restore on the replica with the latest version, while the only intact replica lags."""

import pytest

from fedspectra.coordinator.etcd.restore_rule import has_later_data
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.restore import restore_replica
from tests.coordinator.cluster import run_cluster
from tests.coordinator.etcd.test_later_data import create_status
from tests.coordinator.restore.steps import stop_cluster
from tests.coordinator.restore.test_deleted_files import wait_for_records

NO_DISCARD_LIMIT = pytest.mark.xfail(
    reason="advised_restore_stays_pending: a restore on a damaged database has no discard_limit",
    raises=AssertionError,
    strict=True,
)


async def read_member_status(cluster, index):
    async with open_member_storage(cluster.get_data_directory(index)) as storage:
        return create_status(storage.read_data())


@pytest.mark.parametrize("is_damaged", [False, pytest.param(True, marks=NO_DISCARD_LIMIT)])
async def test_lagging_replica_does_not_block_a_restore_of_the_latest_version(tmp_path, is_damaged):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.run_round(0, "a")
        await cluster.stop_replicas(2)
        await cluster.run_round(1, "a")
        await wait_for_records(cluster, 2)
        await stop_cluster(cluster, 1)
        if is_damaged:
            [path] = (cluster.get_data_directory(0) / "etcd").rglob("db")
            with path.open("r+b") as file:
                file.write(b"\xff" * 16384)
        result = await restore_replica(cluster.load_config(0), None, None)
        restored = await read_member_status(cluster, 0)
        lagging = await read_member_status(cluster, 2)
    if result.version != 2:
        pytest.fail(f"expected a restore of version 2, got {result}")
    assert not has_later_data(lagging, restored)

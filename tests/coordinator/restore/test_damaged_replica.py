"""One replica of a restored cluster restarts with flipped bits in several files."""

import pytest

from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.root_header import commit_database
from tests.support.coordinator.restore.steps import (
    damage_etcd_files,
    launch_replicas,
    restore_cluster,
    stop_cluster,
    synchronize_disks,
)
from tests.support.polling import wait_until

STAYS_OUT = pytest.mark.xfail(
    reason="Without a readable checkpoint, state or database, the data may predate the restore",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    ("state_file", "patterns", "is_restored"),
    [
        ("state", ["db", "*.wal"], False),
        ("state-extension", [], True),
        ("state", [], True),
        pytest.param("state", ["db"], True, marks=STAYS_OUT),
    ],
)
async def test_replica_with_a_damaged_checkpoint_and_member_state_rejoins(
    tmp_path, state_file, patterns, is_restored
):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        if is_restored:
            await stop_cluster(cluster)
            await restore_cluster(cluster, 100)
        await cluster.run_round(101 * is_restored, "a")
        await synchronize_disks(cluster)
        await commit_database(cluster.replicas[2].member.gateway)
        await cluster.stop_replicas(2)
        for name in ("checkpoint", f"etcd/current/{state_file}"):
            content = bytearray((path := cluster.get_data_directory(2) / name).read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        damage_etcd_files(cluster, 2, *patterns)
        await launch_replicas(cluster, 2)
        member = cluster.replicas[2].member
        await wait_until(lambda: member.is_ready or "stays out" in str(member.waiting_reason))
        assert member.is_ready, member.waiting_reason

"""Versions commit after a restore on a silent replica, and then disks fail."""

import asyncio
from random import Random

from tests.faults.cluster import Cluster, ClusterSettings, run_cluster
from tests.faults.injection import restores
from tests.faults.injection.targets import OUTAGE_DURATION, kill_all
from tests.faults.load import Workload
from tests.faults.manual_rounds import SEAL_DELAY
from tests.faults.replica import Replica


async def stop_all_and_restore(cluster: Cluster, replica: Replica) -> None:
    random = Random(0)
    _, backup_option = await restores.take_backup_and_stop(cluster, random)
    floor = await restores.choose_version_floor(cluster, random)
    await restores.restore_replica(replica, floor, backup_option, restores.DISCARD_OPTION)


async def commit_on_three_replicas(cluster: Cluster) -> None:
    """Restore on the first of five replicas, and let only the last three resume and commit."""
    restored, non_voter, *voters = cluster.replicas
    # With the shortest log, `non_voter` is not needed for a quorum.
    await non_voter.kill()
    await cluster.wait_for_commits()
    await stop_all_and_restore(cluster, restored)
    await voters[0].copy_disk()
    log_size = non_voter.log_path.stat().st_size
    await non_voter.start()
    await cluster.wait_until(
        f"{non_voter.name} waits for a quorum",
        lambda: b"no quorum" in non_voter.log_path.read_bytes()[log_size:],
    )
    # It answers status requests, but cannot start etcd.
    non_voter.set_disk_full(True)
    for replica in voters:
        await replica.start()
    await cluster.wait_for_commits()


async def assert_no_version_is_lost(cluster: Cluster) -> None:
    await cluster.recover_replicas()
    await cluster.wait_for_contributions()
    # The history has no restore, so the checker requires every version.
    assert await cluster.check_promises() == []


async def test_rolled_back_disk_does_not_reactivate_a_cancelled_restore(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored, *others = cluster.replicas
        await cluster.start_load(Workload())
        await stop_all_and_restore(cluster, restored)
        await restored.copy_disk()
        for replica in others:
            await replica.start()
        await cluster.wait_for_commits()
        await cluster.recover_replicas()
        await cluster.wait_for_commits(30)
        assert "the restore is cancelled" in restored.log_path.read_text()
        await kill_all(cluster.replicas)
        await restored.roll_back_disk()
        await assert_no_version_is_lost(cluster)


async def test_empty_disk_does_not_activate_a_restore_that_precedes_commits(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        await cluster.start_load(Workload())
        await commit_on_three_replicas(cluster)
        await cluster.replicas[2].destroy()
        await kill_all(cluster.replicas)
        await assert_no_version_is_lost(cluster)


async def test_rolled_back_voter_does_not_activate_a_restore_that_precedes_commits(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored, non_voter, rolled_back, *silent = cluster.replicas
        await cluster.start_load(Workload())
        await commit_on_three_replicas(cluster)
        await kill_all(cluster.replicas)
        await rolled_back.roll_back_disk()
        log_size = non_voter.log_path.stat().st_size
        for replica in (restored, non_voter, rolled_back):
            await replica.start()
        silent_names = ", ".join(replica.name for replica in silent)
        reason = f"a restore is pending; no quorum, and no answer from {silent_names}"

        def read_new_log() -> str:
            return non_voter.log_path.read_bytes()[log_size:].decode()

        await cluster.wait_until(
            f"{non_voter.name} has the statuses of three replicas",
            lambda: reason in read_new_log() or "rejoining" in read_new_log(),
        )
        assert "rejoining" not in read_new_log()
        await assert_no_version_is_lost(cluster)


async def test_leftover_restore_keeps_the_survivors_versions_after_a_majority_is_lost(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored, *others = cluster.replicas
        await cluster.start_load(Workload())
        await stop_all_and_restore(cluster, restored)
        for replica in others:
            await replica.start()
        await cluster.wait_for_commits(3)
        await kill_all(cluster.loads)
        await asyncio.sleep(SEAL_DELAY)
        # A replica that has become ready has every version that had committed before its start.
        survivor = others[-1]
        await survivor.kill()
        await survivor.start()
        await cluster.wait_until_ready(survivor)
        kept_version = await cluster.observer.read_latest_version(survivor.name)
        await kill_all(others)
        for replica in others[:2]:
            await replica.destroy()
        for replica in cluster.replicas:
            await replica.start()
        await cluster.wait_until(
            "a replica refuses the restore",
            lambda: any(
                "that the restore lacks" in r.log_path.read_text() for r in cluster.replicas
            ),
        )
        with cluster.expect_outage():
            await asyncio.sleep(OUTAGE_DURATION)
        await kill_all(cluster.replicas)
        await restores.run_restore(cluster, survivor, kept_version + 100, kept_version)
        assert await cluster.check_promises() == []

"""Versions commit after a restore on a silent replica, and then disks fail."""

import asyncio
from random import Random

import pytest

from tests.faults.cluster import Cluster, ClusterSettings, run_cluster, verify_versions
from tests.faults.injection import restores
from tests.faults.injection.targets import OUTAGE_DURATION, kill_all
from tests.faults.load import Workload
from tests.faults.manual_rounds import SEAL_DELAY
from tests.faults.replica import Replica


async def stop_all_and_restore(cluster: Cluster, replica: Replica) -> None:
    random = Random(0)
    _, backup_option = await restores.take_backup_and_stop(cluster, random)
    floor = await restores.choose_version_floor(cluster, random)
    await restores.restore_replica(
        replica,
        floor,
        backup_option,
        restores.DISCARD_OPTION,
        *restores.list_source_options(cluster),
    )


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
    await restores.start_until_excluded(cluster)
    await restores.restore_all_sources(cluster, Random(0))
    # The history has only that second restore, which must keep every version.
    assert await cluster.check_promises() == []


@pytest.mark.parametrize("killed_count", [0, 2, 4])
async def test_restore_fences_replicas_that_have_resumed_without_it(tmp_path, killed_count):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored, *others = cluster.replicas
        await cluster.start_load(Workload())
        await stop_all_and_restore(cluster, restored)
        for replica in others:
            await replica.start()
        await cluster.wait_for_commits(3)
        await kill_all(others[:killed_count])
        await assert_no_version_is_lost(cluster)


async def test_rolled_back_disk_does_not_reactivate_an_abandoned_restore(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored = cluster.replicas[0]
        await cluster.start_load(Workload())
        await stop_all_and_restore(cluster, restored)
        await restored.copy_disk()
        await restored.destroy()
        await cluster.recover_replicas()
        await cluster.wait_for_commits(30)
        await kill_all(cluster.replicas)
        await restored.roll_back_disk()
        await restores.start_until_excluded(cluster)
        await restored.destroy()
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()
        # The history has no restore, so the checker requires every version.
        assert await cluster.check_promises() == []


async def test_empty_disk_does_not_activate_a_restore_that_precedes_commits(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        await cluster.start_load(Workload())
        await commit_on_three_replicas(cluster)
        await cluster.replicas[2].destroy()
        await kill_all(cluster.replicas)
        await assert_no_version_is_lost(cluster)


async def test_silent_voters_keep_their_versions_while_a_rolled_back_one_joins_the_restore(
    tmp_path,
):
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        restored, non_voter, rolled_back, *silent = cluster.replicas
        await cluster.start_load(Workload())
        await commit_on_three_replicas(cluster)
        kept_version = cluster.observer.latest_version
        path = f"/v1/versions/{kept_version}/manifest"
        expected = await cluster.observer.read_json(silent[0].name, path)
        await kill_all([*cluster.replicas, *cluster.loads])
        await rolled_back.roll_back_disk()
        await restores.restore_replica(restored, kept_version + 100)
        for replica in (restored, non_voter, rolled_back):
            await replica.start()
        await cluster.wait_until_ready(restored)
        for replica in silent:
            await replica.start()
        await cluster.wait_until(
            "both stay out",
            lambda: all(restores.EXCLUSION_MESSAGE in each.log_path.read_text() for each in silent),
        )
        await kill_all(cluster.replicas)
        options = [f"--source={silent[1].data_directory}"]
        assert await restores.restore_replica(silent[0], 10**6, *options) >= kept_version
        for replica in (restored, non_voter, rolled_back):  # They have the first restore's version.
            (replica.data_directory / "etcd").rename(tmp_path / f"etcd-{replica.name}")
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()
        for replica in cluster.replicas:
            assert await cluster.observer.read_json(replica.name, path) == expected
        await verify_versions(tmp_path)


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

"""Replicas with intact disks resume the cluster, because the restored replica does not answer."""

from random import Random

import pytest

from tests.faults.cluster import ClusterSettings, run_cluster
from tests.faults.injection import restores
from tests.faults.injection.targets import kill_all
from tests.faults.load import Workload


@pytest.mark.parametrize("killed_count", [0, 2, 4])
async def test_versions_committed_after_a_restore_cancel_it(tmp_path, killed_count):
    random = Random(killed_count)
    async with run_cluster(tmp_path, ClusterSettings(replica_count=5)) as cluster:
        await cluster.start_load(Workload())
        _, backup_option = await restores.take_backup_and_stop(cluster, random)
        restored, *others = random.sample(cluster.replicas, len(cluster.replicas))
        floor = await restores.choose_version_floor(cluster, random)
        await restores.restore_replica(restored, floor, backup_option, restores.DISCARD_OPTION)
        for replica in others:
            await replica.start()
        await cluster.wait_for_commits()
        await kill_all(others[:killed_count])
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()
        assert "the restore is cancelled" in restored.log_path.read_text()
        # The history has no restore, so the checker requires every version.
        assert await cluster.check_promises() == []

"""The resident memory of replicas that commit without a restart."""

import statistics

import pytest

from tests.faults.cluster import ClusterSettings, run_cluster
from tests.faults.load import Workload

ROUND_COUNT = 600
ROUNDS_PER_SAMPLE = 10
MAX_GROWTH = 1.02
"""Bound on the median of the last quarter of the rounds over that of the second."""


@pytest.mark.xfail(reason="K36: a replica's resident memory keeps rising", strict=False)
async def test_resident_memory_is_constant_after_the_first_rounds(tmp_path):
    quarters = [[], [], [], []]
    async with run_cluster(tmp_path, ClusterSettings(replica_count=3)) as cluster:
        await cluster.start_load(Workload(training_time=0.01, is_stream=True))
        for version in range(0, ROUND_COUNT, ROUNDS_PER_SAMPLE):
            while cluster.observer.latest_version < version + ROUNDS_PER_SAMPLE:
                await cluster.wait_for_commits()
            processes = [replica.list_processes()[0] for replica in cluster.replicas]
            resident_bytes = sum(process.memory_info().rss for process in processes)
            quarters[4 * version // ROUND_COUNT].append(resident_bytes)
    assert statistics.median(quarters[3]) <= MAX_GROWTH * statistics.median(quarters[1])

"""etcd processes that are killed at each start, alone and beside disk faults."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from random import Random

from tests.faults.cluster import Cluster
from tests.faults.injection.combinations import overlap_faults
from tests.faults.injection.disks import create_outdated_majority
from tests.faults.injection.targets import OUTAGE_DURATION, split_replicas
from tests.faults.replica import Replica

EXIT_COUNT = 3
"""More than any retry limit of the supervisor."""


def count_log_lines(replica: Replica, text: str) -> int:
    return replica.log_path.read_text().count(text)


@contextlib.asynccontextmanager
async def run_crash_loops(cluster: Cluster, replicas: list[Replica]) -> AsyncIterator[None]:
    """Kill etcd on `replicas` at each start. The block begins after `EXIT_COUNT` exits of each."""
    expected = {each: count_log_lines(each, "etcd exited") + EXIT_COUNT for each in replicas}
    for replica in replicas:
        if not replica.is_running:
            await replica.start()
        replica.send_command("crash_etcd", max_lifetime=0)
    await cluster.wait_until(
        "etcd exits repeatedly",
        lambda: all(count_log_lines(each, "etcd exited") >= expected[each] for each in replicas),
    )
    yield
    for replica in replicas:
        replica.send_command("crash_etcd", max_lifetime=None)


async def crash_etcd_of_minority(cluster: Cluster, random: Random) -> None:
    """Commits continue, and the intact data is kept."""
    replicas = split_replicas(cluster, random)[0]
    join_counts = [count_log_lines(replica, "rejoining") for replica in replicas]
    async with run_crash_loops(cluster, replicas):
        await cluster.wait_for_commits()
    assert [count_log_lines(replica, "rejoining") for replica in replicas] == join_counts


async def crash_etcd_beside_outdated_majority(
    damage: str, cluster: Cluster, random: Random
) -> None:
    """Every replica answers, but those with the latest commits cannot keep their etcd running."""
    outdated = await create_outdated_majority(damage, cluster, random)
    for replica in outdated:
        await replica.start()
    async with run_crash_loops(cluster, [r for r in cluster.replicas if r not in outdated]):
        with cluster.expect_outage():
            await asyncio.sleep(OUTAGE_DURATION)


async def overlap_etcd_crashes(cluster: Cluster, random: Random) -> None:
    """Kill the etcd of a majority at random points of its start, during `overlap_faults`."""
    replicas = split_replicas(cluster, random)[1]
    faults = asyncio.create_task(overlap_faults(cluster, random))
    commanded_pids = set()
    while not faults.done():
        for replica in replicas:
            if replica.pid not in commanded_pids:
                commanded_pids.add(replica.pid)
                replica.send_command("crash_etcd", max_lifetime=1.5)
        await asyncio.wait([faults], timeout=0.1)
    for replica in replicas:
        replica.send_command("crash_etcd", max_lifetime=None)
    await faults

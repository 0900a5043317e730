"""Partitions, and lost, delayed or duplicated messages."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator
from random import Random

from tests.faults.cluster import Cluster
from tests.faults.injection.targets import (
    OUTAGE_DURATION,
    kill_all,
    split_replicas,
)


async def partition_minority(direction: str, cluster: Cluster, random: Random) -> None:
    minority, majority = split_replicas(cluster, random)
    links = [(inside.name, outside.name) for inside in minority for outside in majority]
    if direction != "inbound":
        cluster.network.block_links(links)
    if direction != "outbound":
        cluster.network.block_links((target, source) for source, target in links)
    await asyncio.sleep(OUTAGE_DURATION)
    await cluster.wait_for_commits()


async def partition_one_link(cluster: Cluster, random: Random) -> None:
    """Cut two replicas off from each other, while both reach the rest."""
    names = [replica.name for replica in random.sample(cluster.replicas, 2)]
    cluster.network.block_links(itertools.permutations(names))
    await asyncio.sleep(OUTAGE_DURATION)
    await cluster.wait_for_commits()


async def restart_beside_cut_link(cluster: Cluster, random: Random) -> None:
    """Cut one link, and restart the replicas that reach both of its ends."""
    ends = random.sample(cluster.replicas, 2)
    cluster.network.block_links(itertools.permutations(end.name for end in ends))
    await cluster.wait_for_commits()
    await kill_all([replica for replica in cluster.replicas if replica not in ends])
    await cluster.start_processes()
    await cluster.wait_for_commits()


async def partition_all(cluster: Cluster, random: Random) -> None:
    cluster.network.block_links(itertools.permutations([r.name for r in cluster.replicas], 2))
    with cluster.expect_outage():
        await asyncio.sleep(OUTAGE_DURATION)


async def partition_clients(cluster: Cluster, random: Random) -> None:
    """Let each group of banks reach only one replica."""
    for load in cluster.loads:
        unreachable = random.sample(cluster.addresses, len(cluster.addresses) - 1)
        load.send_command(
            "impair_requests", unreachable_ports=[address.port for address in unreachable]
        )
    await cluster.wait_for_commits(5)
    for load in cluster.loads:
        load.send_command("impair_requests")


async def reset_connections(cluster: Cluster, random: Random) -> None:
    for _ in range(10):
        cluster.network.reset_connections()
        await asyncio.sleep(random.uniform(0, 0.3))


async def lose_and_duplicate_messages(cluster: Cluster, random: Random) -> None:
    for load in cluster.loads:
        load.send_command("impair_requests", probability=0.3)
    await cluster.wait_for_commits(10)
    for load in cluster.loads:
        load.send_command("impair_requests")


@contextlib.contextmanager
def impair_transactions(cluster: Cluster) -> Iterator[None]:
    for replica in cluster.replicas:
        replica.send_command("impair_transactions", probability=0.3)
    yield
    for replica in cluster.replicas:
        replica.send_command("impair_transactions", probability=0)


async def lose_and_delay_transactions(cluster: Cluster, random: Random) -> None:
    with impair_transactions(cluster):
        await cluster.wait_for_commits(10)

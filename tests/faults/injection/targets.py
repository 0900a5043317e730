"""Choosing the replicas that a fault affects."""

import asyncio
from random import Random

from tests.faults.cluster import Cluster
from tests.faults.replica import Replica

OUTAGE_DURATION = 2.5
"""Longer than an election, a takeover and a client's failover."""


def split_replicas(cluster: Cluster, random: Random) -> tuple[list[Replica], list[Replica]]:
    """Return a random largest minority, and the other replicas."""
    replicas = random.sample(cluster.replicas, len(cluster.replicas))
    return replicas[: len(replicas) // 2], replicas[len(replicas) // 2 :]


async def kill_all(processes: list[Replica]) -> None:
    await asyncio.gather(*(process.kill() for process in processes))


async def find_aggregator(cluster: Cluster) -> Replica | None:
    """Return the replica that aggregates while all are healthy."""
    statuses = (await cluster.observer.read_json(cluster.replicas[0].name, "/v1/status"))[
        "replicas"
    ]
    if not all(status["is_healthy"] for status in statuses):
        return None
    return cluster.replicas[[status["is_aggregator"] for status in statuses].index(True)]

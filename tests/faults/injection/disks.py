"""Disks that come back empty, rolled back or damaged, and disks that fill up."""

import asyncio
import contextlib
import re
from random import Random

from tests.faults.cluster import Cluster
from tests.faults.injection.targets import (
    OUTAGE_DURATION,
    find_aggregator,
    kill_all,
    split_replicas,
)
from tests.faults.replica import Replica


async def roll_back_disk(cluster: Cluster, random: Random) -> None:
    replica = random.choice(cluster.replicas)
    await replica.copy_disk()
    await cluster.wait_for_commits(5)
    await replica.roll_back_disk()


async def flip_bits(pattern: str, cluster: Cluster, random: Random) -> None:
    replica = random.choice(cluster.replicas)
    await replica.kill()
    replica.flip_bits(pattern, 200, random)


async def alter_account_counts(cluster: Cluster, random: Random) -> None:
    """Flip a bit of each account count in etcd's database, which has no checksums.

    A random flip nearly always hits a free page. These leave valid records with wrong values.
    """
    replica = await cluster.wait_until("a replica aggregates", lambda: find_aggregator(cluster))
    await replica.kill()
    (path,) = replica.data_directory.glob("etcd/current/**/db")
    content, count = re.subn(
        rb'(?<="account_count":\d)\d', lambda match: bytes([match[0][0] ^ 1]), path.read_bytes()
    )
    assert count, f"{path} has no account counts"
    path.write_bytes(content)


async def wipe_then_destroy(cluster: Cluster, random: Random) -> None:
    """Wipe one replica and, as soon as it reports ready, destroy another."""
    wiped, destroyed = random.sample(cluster.replicas, 2)
    await wiped.destroy()
    await wiped.start()
    await cluster.wait_until_ready(wiped)
    await destroyed.destroy()
    await cluster.wait_for_commits()


async def destroy_minority(cluster: Cluster, random: Random) -> None:
    await asyncio.gather(*(replica.destroy() for replica in split_replicas(cluster, random)[0]))
    await cluster.wait_for_commits()


async def create_outdated_majority(damage: str, cluster: Cluster, random: Random) -> list[Replica]:
    """Kill every replica, and return a majority that lacks the latest commits.

    A minority misses some commits. Then the others die, and some of them lose those commits too.
    With 3 replicas only the first of `damage` applies.
    """
    behind, current = split_replicas(cluster, random)
    damages = dict(zip(current[: len(behind)], damage.split("+"), strict=False))
    for replica, kind in damages.items():
        if kind == "rollback":
            await replica.copy_disk()
    await kill_all(behind)
    await cluster.wait_for_commits(3)
    await kill_all(current)
    for replica, kind in damages.items():
        await (replica.roll_back_disk() if kind == "rollback" else replica.destroy())
    return [*damages, *behind]


async def start_outdated_majority(damage: str, cluster: Cluster, random: Random) -> None:
    """The sequence in which plain etcd erases an acknowledged write."""
    outdated = await create_outdated_majority(damage, cluster, random)
    with cluster.expect_outage():
        for replica in outdated:
            await replica.start()
        for replica in outdated:
            await cluster.observer.request(replica.name, "/healthz")
        await asyncio.sleep(OUTAGE_DURATION)


async def fill_disks(extent: str, cluster: Cluster, random: Random) -> None:
    replicas = cluster.replicas if extent == "all" else split_replicas(cluster, random)[0]
    for replica in replicas:
        replica.set_disk_full(True)
    with cluster.expect_outage() if extent == "all" else contextlib.nullcontext():
        await asyncio.sleep(OUTAGE_DURATION)
    if extent == "minority":
        await cluster.wait_for_commits()
    for replica in replicas:
        replica.set_disk_full(False)

"""Crashes, pauses and restarts of replicas and clients."""

import asyncio
import shutil
import signal
from random import Random

from tests.faults.cluster import Cluster
from tests.faults.failpoints import ACCEPT_STEPS, COMMIT_STEPS
from tests.faults.injection.targets import (
    OUTAGE_DURATION,
    find_aggregator,
    kill_all,
    split_replicas,
)
from tests.faults.processes import ControlledProcess
from tests.faults.replica import Replica


async def reach_failpoint(cluster: Cluster, process: ControlledProcess, **failpoint) -> None:
    process.failpoint_reached.clear()
    process.send_command("arm_failpoint", **failpoint)
    await cluster.wait_until(f"a process reaches {failpoint}", process.failpoint_reached.is_set)


async def stop_replica_at(
    cluster: Cluster, random: Random, step: str, moment: str, action: str
) -> Replica:
    """Crash or pause one replica at `step`, and wait until the others commit without it."""
    if step in COMMIT_STEPS:
        replica = await cluster.wait_until("a replica aggregates", lambda: find_aggregator(cluster))
    else:
        replica = random.choice(cluster.replicas)
    # The step is reached only by a replica that has clients.
    others = [each.port for each in cluster.addresses if each.name != replica.name]
    cluster.loads[0].send_command(
        "impair_requests", unreachable_ports=others * (step in ACCEPT_STEPS)
    )
    call_count = random.randint(1, 8) if step in ("merge_update", "write_blob") else 1
    await reach_failpoint(
        cluster, replica, step=step, moment=moment, action=action, call_count=call_count
    )
    cluster.loads[0].send_command("impair_requests")
    if action == "crash":
        await replica.kill()
    await cluster.wait_for_commits()
    return replica


async def crash_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await stop_replica_at(cluster, random, step, moment, "crash")


async def pause_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await stop_replica_at(cluster, random, step, moment, "pause")


async def destroy_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await (await stop_replica_at(cluster, random, step, moment, "crash")).destroy()


async def kill_minority(cluster: Cluster, random: Random) -> None:
    await kill_all(split_replicas(cluster, random)[0])
    await cluster.wait_for_commits()


async def kill_majority(cluster: Cluster, random: Random) -> None:
    await kill_all(split_replicas(cluster, random)[1])
    with cluster.expect_outage():
        await asyncio.sleep(OUTAGE_DURATION)


async def kill_all_replicas(cluster: Cluster, random: Random) -> None:
    await kill_all(cluster.replicas)


async def restart_required_replicas(cluster: Cluster, random: Random) -> None:
    """Kill every replica, and start only a majority and one more: 3 of 3, or 4 of 5."""
    await kill_all(cluster.replicas)
    for replica in random.sample(cluster.replicas, len(cluster.replicas) // 2 + 2):
        await replica.start()
    await cluster.wait_for_commits()


async def kill_etcd_member(cluster: Cluster, random: Random) -> None:
    for process in random.choice(cluster.replicas).list_children("etcd"):
        process.kill()
    await cluster.wait_for_commits()


async def kill_weighting_processes(cluster: Cluster, random: Random) -> None:
    """Kill that of every replica, so that no commit is possible without a new one."""
    for replica in cluster.replicas:
        for process in replica.list_children("weighting"):
            process.kill()
    await cluster.wait_for_commits(3)


async def pause_minority(cluster: Cluster, random: Random) -> None:
    for replica in split_replicas(cluster, random)[0]:
        replica.send_signal(signal.SIGSTOP)
    await cluster.wait_for_commits()


async def skew_clocks(cluster: Cluster, random: Random) -> None:
    """Step every wall clock by up to a day, and leave it there."""
    for replica in cluster.replicas:
        replica.send_command("skew_clock", offset=random.uniform(-86_400, 86_400))
    await cluster.wait_for_commits(3)


async def crash_clients_at(
    step: str, moment: str, state: str, cluster: Cluster, random: Random
) -> None:
    load = random.choice([each for each in cluster.loads if not each.is_standby])
    await reach_failpoint(cluster, load, step=step, moment=moment, action="crash")
    await load.kill()
    for client in load.clients if state == "lost" else ():
        shutil.rmtree(cluster.directory / "state" / client, ignore_errors=True)
    await load.start()
    await cluster.wait_for_contributions()

"""Replicas that are silent until they lose their vote."""

import signal
from random import Random

from fedspectra.coordinator.etcd.storage import MemberStorage
from tests.faults.cluster import Cluster
from tests.faults.injection.targets import split_replicas


def read_demotion(replica):
    return MemberStorage(replica.data_directory / "etcd", -1).read_state().demotion


async def wait_for_demotion(cluster, voters):
    await cluster.wait_until("a demotion is recorded", lambda: all(map(read_demotion, voters)))
    await cluster.wait_for_commits()


async def restart_replicas(cluster, replicas, number=signal.SIGKILL):
    for replica in replicas:
        await replica.stop(number)
    for replica in replicas:
        await replica.start()
    for replica in replicas:
        await cluster.wait_until_ready(replica)
    await cluster.wait_for_commits()


async def recover_voters(cluster):
    """End every fault, and wait until each replica sends heartbeats and has no `Demotion`."""

    async def are_all_voters():
        status = await cluster.observer.read_json(cluster.replicas[-1].name, "/v1/status")
        is_healthy = all(each["is_healthy"] for each in status["replicas"])
        return is_healthy and not any(map(read_demotion, cluster.replicas))

    await cluster.recover_replicas()
    await cluster.wait_until("every replica votes", are_all_voters)


async def restart_beside_demoted_replica(cluster: Cluster, random: Random) -> None:
    """Pause a minority until one is demoted, and then restart all the others."""
    silent, voters = split_replicas(cluster, random)
    for replica in silent:
        replica.send_signal(signal.SIGSTOP)
    await wait_for_demotion(cluster, voters)
    await restart_replicas(cluster, voters)
    await recover_voters(cluster)

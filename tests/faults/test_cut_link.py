"""Restarts while the link between etcd's leader and one follower is cut."""

import itertools
import os

from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.process import create_session
from fedspectra.coordinator.etcd.storage import MemberStorage
from tests.faults.cluster import Cluster, ClusterSettings, run_cluster
from tests.faults.injection.targets import kill_all
from tests.faults.load import Workload
from tests.faults.replica import Replica


async def find_etcd_leader(cluster: Cluster) -> Replica | None:
    for replica in cluster.replicas:
        descriptor = os.open(replica.data_directory / "etcd", os.O_RDONLY)
        cluster.resources.callback(os.close, descriptor)
        async with create_session(MemberStorage(replica.data_directory, descriptor)) as session:
            (gateway := EtcdGateway()).enable(session)
            status = await gateway.call("maintenance/status", {}, require_leader=False)
        if status.get("leader") == status["header"]["member_id"]:
            return replica
    return None


async def test_commits_resume_after_restarts_without_the_cut_link(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings(uses_proxies=True)) as cluster:
        await cluster.start_load(Workload())
        leader = await cluster.wait_until("etcd has a leader", lambda: find_etcd_leader(cluster))
        lagging, connected = (replica for replica in cluster.replicas if replica is not leader)
        cluster.network.block_links(itertools.permutations([leader.name, lagging.name]))
        await cluster.wait_for_commits(3)
        for restarted in ([connected], cluster.replicas):
            await kill_all(restarted)
            await cluster.start_processes()
            await cluster.wait_for_commits()
        await cluster.recover_replicas()
        assert await cluster.check_promises() == []

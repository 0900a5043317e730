"""The connections between distant replicas outlast the pause between two rounds."""

import asyncio

from fedspectra.coordinator.load.links import PeerLink
from fedspectra.transport import pool
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until

KEEPALIVE_TIMEOUT = 1.5


async def test_idle_connections_to_a_distant_peer_are_opened_and_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "_KEEPALIVE_TIMEOUT", KEEPALIVE_TIMEOUT)
    monkeypatch.setattr(PeerLink, "is_local", lambda _: False)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        peer_pool = cluster.replicas[1].store.peers._pools[cluster.addresses[0].name]

        def list_idle_connections():
            groups = peer_pool._get_session().connector._conns.values()
            return {protocol for group in groups for protocol, _ in group}

        await wait_until(lambda: len(list_idle_connections()) == 10)
        connections = list_idle_connections()
        await asyncio.sleep(2 * KEEPALIVE_TIMEOUT)
        await wait_until(lambda: len(list_idle_connections()) == 10)
        assert list_idle_connections() & connections

"""The operator's webhook beside a replica that follows the head, or that has another URL."""

import asyncio
from types import SimpleNamespace

from yarl import URL

from fedspectra.coordinator.incidents.notifier import Notifier
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.incidents.rounds import BANKS, run_round
from tests.support.polling import TIMEOUT
from tests.support.webhooks import run_receiver


async def test_outage_keeps_its_id_while_the_replica_follows_the_head():
    peer = SimpleNamespace(name="peer", version=0, is_healthy=False)
    status = SimpleNamespace(
        round=SimpleNamespace(elapsed_seconds=0), replicas=[peer], list_active_clients=list
    )
    policy = SimpleNamespace(rounds=SimpleNamespace(round_deadline=1))
    replica = SimpleNamespace(
        config=SimpleNamespace(name="sender", describe_exclusion=lambda: None),
        health=SimpleNamespace(has_majority=True, rank_replicas=lambda: ["sender"]),
        chain=SimpleNamespace(latest=SimpleNamespace(policy=policy), versions=[]),
        is_ready=True,
        is_halted=False,
        get_status=lambda: status,
    )
    notifier, ids = Notifier(replica, URL("http://localhost")), []
    for version, is_healthy in enumerate([False, False, True, False, False]):
        peer.version, peer.is_healthy = version, is_healthy
        ids += [each.id for each in await notifier._list_conditions()]
    assert ids == ["peer-down-at-version-0"] * 2 + ["peer-down-at-version-3"] * 2


async def test_webhook_gets_the_end_that_another_url_got_during_a_failover(tmp_path):
    async with (
        run_cluster(tmp_path, BANKS) as cluster,
        run_receiver() as old,
        run_receiver() as new,
    ):
        replica = cluster.replicas[0]

        async def deliver_events(receiver):
            await replica.synchronize()
            await asyncio.wait_for(Notifier(replica, receiver.url)._deliver_incidents(), TIMEOUT)

        await run_round(cluster, 0, is_faulty=True)
        await deliver_events(old)
        await deliver_events(new)
        await run_round(cluster, 1, is_faulty=False)
        await deliver_events(old)
        await deliver_events(new)
        for receiver in (old, new):
            events = [each["event"] for each in receiver.notifications]
            assert events == ["incident_opened", "incident_closed"]

import asyncio
from types import SimpleNamespace

import msgspec
from yarl import URL

from fedspectra.coordinator.incidents.notifier import Notifier
from fedspectra.transport import webhook
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.incidents.notifier import (
    receiver,  # noqa: F401
)
from tests.support.coordinator.incidents.rounds import BANKS, run_round
from tests.support.polling import wait_until
from tests.support.webhooks import run_receiver


async def test_undelivered_events_survive_a_failover_and_delay_no_round(tmp_path, receiver):  # noqa: F811
    receiver.status = 500
    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        await wait_until(lambda: not cluster.replicas[0].health.is_degraded())
        await run_round(cluster, 0, is_faulty=True)
        await wait_until(lambda: receiver.attempts)
        await run_round(cluster, 1, is_faulty=False)

        await cluster.stop_replicas(0)
        receiver.status = 200

        closed = await receiver.wait_for_event("incident_closed")
        assert closed["incident"]["bank_id"] == "a"
        assert (await receiver.wait_for_event("incident_opened"))["id"] == receiver.attempts[0][
            "id"
        ]


async def test_stalled_round_and_lost_replica_are_reported(tmp_path, receiver, monkeypatch):  # noqa: F811
    monkeypatch.setattr(webhook, "CONFIRMATION_PERIOD", 0.2)
    async with run_cluster(tmp_path, BANKS, replica_count=3, round_deadline=0.0) as cluster:
        await wait_until(lambda: not cluster.replicas[0].health.is_degraded())
        await cluster.stop_replicas(2)

        await wait_until(
            lambda: (
                {each["id"] for each in receiver.notifications}
                >= {"round-1-stalled", "replica-3-down-at-version-0"}
            )
        )


async def test_replacing_webhook_is_told_of_the_open_incident(tmp_path, receiver):  # noqa: F811
    async with run_cluster(tmp_path, BANKS) as cluster, run_receiver() as replacement:
        await run_round(cluster, 0, is_faulty=True)
        opened = await receiver.wait_for_event("incident_opened")
        gateway = cluster.replicas[0].member.gateway
        while (await gateway.read_range("/fedspectra/notifications/version")).items[
            0
        ].value != b"1":
            await asyncio.sleep(0.05)
        await cluster.stop_replicas(0)
        receiver.url = replacement.url
        await cluster.start_replicas(0)
        assert (await replacement.wait_for_event("incident_opened"))["id"] == opened["id"]


async def test_outages_that_replicas_start_into_have_distinct_ids():
    replica = SimpleNamespace(
        config=SimpleNamespace(name="replica-1", describe_exclusion=lambda: None),
        health=SimpleNamespace(has_majority=False),
        chain=SimpleNamespace(versions=[]),
        describe_unreadiness=lambda: "no majority",
    )
    (first,) = await Notifier(replica, URL("http://localhost"))._list_conditions()
    await asyncio.sleep(0.01)
    (second,) = await Notifier(replica, URL("http://localhost"))._list_conditions()
    assert first.id != second.id


async def test_replacing_webhook_gets_what_the_previous_one_refused(tmp_path, receiver):  # noqa: F811
    receiver.status = 401
    async with run_cluster(tmp_path, BANKS) as cluster, run_receiver() as replacement:
        await run_round(cluster, 0, is_faulty=True)
        await wait_until(lambda: receiver.attempts)
        await run_round(cluster, 1, is_faulty=False)
        await cluster.stop_replicas(0)
        receiver.url = replacement.url
        await cluster.start_replicas(0)
        assert (await replacement.wait_for_event("incident_closed"))["incident"]["bank_id"] == "a"


async def test_halt_after_a_proof_of_a_lost_version_is_reported(tmp_path, receiver, monkeypatch):  # noqa: F811
    monkeypatch.setattr(webhook, "CONFIRMATION_PERIOD", 0.2)
    async with run_cluster(tmp_path, BANKS) as cluster:
        replica = cluster.replicas[0]
        header = msgspec.structs.replace(replica.chain.latest.header, version=5)
        await replica.losses.record_proof(msgspec.json.encode(header))

        await wait_until(
            lambda: any("signed header of version 5" in e["text"] for e in receiver.notifications)
        )

import dataclasses

import pytest

from fedspectra.coordinator.config import load_replica_config
from fedspectra.transport import webhook
from tests.coordinator import cluster as cluster_module
from tests.coordinator.cluster import run_cluster
from tests.coordinator.incidents.rounds import BANKS, run_round
from tests.polling import wait_until
from tests.webhooks import run_receiver


@pytest.fixture
async def receiver(monkeypatch):
    async with run_receiver() as receiver:

        def load_config(*arguments):
            return dataclasses.replace(load_replica_config(*arguments), webhook_url=receiver.url)

        monkeypatch.setattr(cluster_module, "load_replica_config", load_config)
        yield receiver


async def test_undelivered_events_survive_a_failover_and_delay_no_round(tmp_path, receiver):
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


async def test_stalled_round_and_lost_replica_are_reported(tmp_path, receiver, monkeypatch):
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

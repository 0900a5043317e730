"""A bank's traffic between two paced rounds."""

import asyncio
import ssl

from fedspectra.client.participant import Participant
from fedspectra.operator import OperatorClient
from fedspectra.protocol.mailbox import MailboxRequest
from tests.support.coordinator.cluster import create_update, run_cluster
from tests.support.polling import wait_until


async def test_bank_keeps_its_connection_across_paced_rounds(tmp_path, monkeypatch):
    wrap_bio, handshakes = ssl.SSLContext.wrap_bio, []

    def record_handshake(context, *arguments, server_side=False, **options):
        handshakes.append(server_side)
        return wrap_bio(context, *arguments, server_side=server_side, **options)

    async def produce_update(base):
        calls.append(base.version)
        return create_update()

    async def prepare_round(lead_time):
        calls.append("prepare")
        await participant.post_to_mailbox(MailboxRequest())

    calls = []
    monkeypatch.setattr("fedspectra.client.participant._MIN_LEAD_TIME", 0)
    async with run_cluster(tmp_path, {"a": 1}, round_interval=4.0) as cluster:
        monkeypatch.setattr(ssl.SSLContext, "wrap_bio", record_handshake)
        participant = Participant(cluster.get_kit_directory("a"), tmp_path / "state")
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(participant.run(produce_update, None, prepare_round))
            await cluster.replicas[0].chain.wait_for_version(3)
            task.cancel()
    assert handshakes.count(True) == 1
    assert calls == [0, "prepare", 1, "prepare", 2]


async def test_version_that_is_published_during_the_preparation_is_trained_on(tmp_path):
    bases, prepared = [], asyncio.Event()

    async def produce_update(base):
        bases.append(base.version)
        return create_update()

    async def prepare_round(lead_time):
        if not prepared.is_set():
            prepared.set()
            await operator.roll_back(0)

    async with (
        run_cluster(tmp_path, {"a": 1}, round_interval=6.0) as cluster,
        OperatorClient(cluster.get_kit_directory("operator")) as operator,
        asyncio.TaskGroup() as tasks,
    ):
        participant = Participant(cluster.get_kit_directory("a"), tmp_path / "state")
        participant._get_lead_time = lambda _: None if prepared.is_set() or not bases else 5.0
        task = tasks.create_task(participant.run(produce_update, None, prepare_round))
        await wait_until(lambda: len(bases) > 1)
        task.cancel()
    assert bases == [0, 2]

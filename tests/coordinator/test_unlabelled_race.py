"""The first trained update of a round arrives while unlabelled updates are being recorded."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from fedspectra.coordinator.pipeline.acceptor import Acceptor
from fedspectra.coordinator.rounds.sealing import can_seal
from fedspectra.protocol.policy import RoundPolicy
from tests.coordinator.cluster import Cluster
from tests.coordinator.test_untrained_updates import PARAMETERS, set_training
from tests.polling import TIMEOUT, wait_until


def submit_update(cluster, client_id, training_result):
    set_training(bank := SimpleNamespace(), training_result)
    return asyncio.create_task(cluster.submit(client_id, 0, bank.update))


@pytest.mark.xfail(
    reason="model/zero_updates_count_toward_quorum: admission ignores batches in progress",
    raises=AssertionError,
    strict=True,
)
async def test_first_trained_update_does_not_block_a_round_of_unlabelled_ones(
    tmp_path, monkeypatch
):
    record_batch, batched_clients, may_record = Acceptor._record_batch, set(), asyncio.Event()

    async def record_delayed_batch(self, basis, updates):
        client_ids = {update.key.client_id for update in updates}
        batched_clients.update(client_ids)
        if "a" in client_ids:
            await may_record.wait()
        await record_batch(self, basis, updates)

    monkeypatch.setattr(Acceptor, "_record_batch", record_delayed_batch)
    options = {"min_contributors": 3, "round_deadline": 0.0}
    cluster = Cluster(tmp_path, dict.fromkeys("abcd", 1), 1, options, PARAMETERS)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(cluster.close)
        await cluster.start_replicas(0)
        unlabelled = [submit_update(cluster, client_id, "unlabelled") for client_id in "abc"]
        await wait_until(lambda: batched_clients == set("abc"))
        trained = submit_update(cluster, "d", "trained")
        await asyncio.wait([trained], timeout=TIMEOUT)
        may_record.set()
        await asyncio.gather(*unlabelled)
        await asyncio.gather(trained, return_exceptions=True)

        replica = cluster.replicas[0]
        status = await cluster.get_status()
        policy = RoundPolicy(**options)
        assert replica.state.version > 0 or can_seal(replica.state, policy), status.round.reason

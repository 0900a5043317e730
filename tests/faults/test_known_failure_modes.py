"""Faults that users of other federated learning systems have reported.

docs/fault-testing.md lists all of them, with the tests elsewhere that cover the rest.
"""

import asyncio
import time

import numpy as np
import pytest

from fedspectra.client.participant import Participant
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from tests.faults.cluster import create_account_counts, create_policy, run_cluster
from tests.faults.injection.targets import kill_all
from tests.faults.manual_rounds import create_banks, create_settings, read_contributors, run_round
from tests.faults.workload import create_update

COMPLETE_ROUNDS = create_policy(round_deadline=3600.0, wait_for_all_clients=True)


def fill_delta(cluster, value):
    return {name: np.full_like(each, value) for name, each in cluster.settings.parameters.items()}


async def test_zero_and_non_finite_updates_cannot_make_the_model_non_finite(tmp_path):
    async with run_cluster(tmp_path, create_settings({"bank": 1}, replica_count=1)) as cluster:
        (bank,) = create_banks(cluster)
        for value in (np.nan, np.inf, -np.inf, np.finfo(np.float32).max):
            body = bank.create_body(0, delta=fill_delta(cluster, value))
            assert (await bank.send_body(body))["code"] == "invalid"
        for version, value in enumerate([0, 0, 1e-45, 1e7, 0]):
            await bank.send_body(bank.create_body(version, delta=fill_delta(cluster, value)))
            assert (await read_contributors(cluster, version + 1))["bank"]["weight"] == 1
        assert await cluster.check_promises() == []


async def test_arrival_order_does_not_change_the_model(tmp_path):
    settings = create_settings(create_account_counts(20), replica_count=1, policy=COMPLETE_ROUNDS)
    bodies, digests = {}, set()
    for step in (1, -1):
        async with run_cluster(tmp_path / str(step), settings) as cluster:
            for index, bank in list(enumerate(create_banks(cluster)))[::step]:
                # Norms that differ by orders of magnitude make a sum depend on its order.
                delta = fill_delta(cluster, (-1) ** index * 10.0 ** (index % 10 - 7) / 3)
                await bank.send_body(bodies.setdefault(index, bank.create_body(0, delta=delta)))
            await run_round(cluster, [], 1)
            assert await cluster.check_promises() == []
        manifest = next(cluster.record.iter_manifests())
        digests.add((manifest["model_digest"], manifest["detector_state_digest"]))
    assert len(digests) == 1


async def cut_idle_connections(cluster):
    await kill_all(cluster.replicas)
    await cluster.recover_replicas()


async def block_event_loop(cluster):
    time.sleep(3 * INACTIVITY_TIMEOUT)


@pytest.mark.parametrize("disturb_training", [cut_idle_connections, block_event_loop])
async def test_long_training_counts_without_being_repeated(tmp_path, disturb_training):
    async with run_cluster(tmp_path, create_settings({"bank": 1})) as cluster:
        versions = asyncio.Queue()

        async def produce_update(version):
            if version.version == 0:
                await disturb_training(cluster)
            versions.put_nowait(version)
            return create_update(
                "bank", version.version, version.parameters, np.random.default_rng()
            )

        participant = Participant(tmp_path / "kits" / "banks" / "bank", tmp_path / "state")
        task = asyncio.create_task(participant.run(produce_update))
        await cluster.wait_until("the bank trains twice", lambda: versions.qsize() >= 2)
        task.cancel()
        await asyncio.wait([task])
        first, second = versions.get_nowait(), versions.get_nowait()
        assert (first.version, second.version, second.entry.base_version) == (0, 1, 0)

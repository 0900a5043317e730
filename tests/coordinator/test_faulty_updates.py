"""Trained updates through a real replica, which measures their directions."""

import asyncio
import dataclasses

import numpy as np
import pytest

from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.operator import OperatorClient
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.tensors import decode_tensors, round_delta
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import Cluster, create_update
from tests.support.learning.small_banks import MODEL, create_graph

FAULTS = {
    "reversed_update": lambda values, random: -values,
    "random_update": lambda values, random: random.normal(0, 0.004, values.shape).astype(
        np.float32
    ),
    "oversized_update": lambda values, random: 10 * values,
}
NAMES = (*"abcde", *FAULTS)
POLICY = Policy(model=MODEL, rounds=RoundPolicy(round_interval=0, wait_for_all_clients=True))


async def test_faulty_updates_are_flagged_within_ten_rounds_across_a_restart(tmp_path):
    graphs, random = [*map(create_graph, range(len(NAMES)))], np.random.default_rng(0)
    cluster = Cluster(
        tmp_path, dict.fromkeys(NAMES, 600), 1, {}, create_initial_parameters(MODEL, 0), POLICY
    )

    def train_banks(parameters):
        for name, graph in zip(NAMES, graphs, strict=True):
            delta = train_update(
                graph, parameters, MODEL, POLICY.training, int(random.integers(2**31))
            ).delta
            if name in FAULTS:
                delta = {key: FAULTS[name](values, random) for key, values in delta.items()}
            # Both precisions have the same direction.
            yield (
                name,
                dataclasses.replace(
                    create_update(), delta=delta if name == "a" else round_delta(delta)
                ),
            )

    try:
        await cluster.start_replicas(0)
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            for version in range(10):
                parameters = decode_tensors(await operator.get_model(version))
                updates = await asyncio.to_thread(dict, train_banks(parameters))
                if version == 4:
                    await cluster.submit("a", version, updates["a"])
                    await cluster.stop_replicas(0)
                    await cluster.start_replicas(0)
                await asyncio.gather(
                    *(cluster.submit(name, version, updates[name]) for name in NAMES)
                )
                manifest = await cluster.wait_for_manifest(version + 1)
                assert all(bool(each.direction) == (version > 0) for each in manifest.contributors)

            flagged = {each.client_id: each for each in manifest.contributors if each.flagged}
            assert {name: [*each.diagnosis.evidence] for name, each in flagged.items()} == {
                name: [name] for name in FAULTS
            }
            assert max(each.weight for each in flagged.values()) < 0.01
            assert {each.kind for each in await operator.get_incidents()} == {"update"}
            await verify_replica(cluster.addresses[0].url, operator.kit_directory)

            # Release 0.3 cannot decode an entry with such an incident.
            request = "GET", "/v1/versions/latest/bundle", b"", {"User-Agent": "fedspectra/0.3.0"}
            assert (await cluster.request("a", *request)).status == 200
            with pytest.raises(RejectedError, match=r"release 0\.3\.0 cannot read\. Install"):
                await cluster.request("random_update", *request)
    finally:
        await cluster.close()

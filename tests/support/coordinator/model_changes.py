"""A cluster of three banks whose model can change."""

import asyncio
import contextlib
import dataclasses

import numpy as np
from msgspec.structs import replace

from fedspectra.learning import create_initial_parameters
from fedspectra.operator import OperatorClient
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.model import ModelSpec
from tests.support.coordinator.cluster import Cluster, create_update

BANKS = {"a": 40, "b": 30, "c": 30}
MODEL = ModelSpec(feature_names=("x",))
WIDER = replace(MODEL, feature_names=("x", "y"))
SMALLER = replace(MODEL, hidden_size=2)
LARGER = replace(MODEL, hidden_size=384)
PARAMETERS = {each: create_initial_parameters(each, 1) for each in (MODEL, WIDER, SMALLER, LARGER)}


@dataclasses.dataclass
class Consortium:
    cluster: Cluster
    operator: OperatorClient

    async def propose_model(self, model):
        latest = await self.cluster.wait_for_manifest(
            (await self.cluster.get_status()).head.version
        )
        return await self.operator.set_policy(replace(latest.policy, model=model))

    async def submit(self, client_id, base_version, model=MODEL, ready_proposal=None):
        update = create_update()
        delta = {name: np.full_like(values, 1 / 64) for name, values in PARAMETERS[model].items()}
        report = replace(update.report, ready_proposal=ready_proposal)
        update = dataclasses.replace(update, delta=delta, report=report)
        return await self.cluster.submit(client_id, base_version, update)

    async def run_round(self, base_version, model=MODEL, **ready_proposals):
        await asyncio.gather(
            *(self.submit(key, base_version, model, ready_proposals.get(key)) for key in BANKS)
        )
        return await self.cluster.wait_for_manifest(base_version + 1)

    async def switch_model(self, model):
        """Return the manifest of version 3, which is the first of `model`."""
        assert await self.propose_model(model) == 1
        await self.run_round(1, a=1, b=1)
        return await self.cluster.wait_for_manifest(3)


@contextlib.asynccontextmanager
async def run_consortium(directory, replica_count=1):
    cluster = Cluster(
        directory, BANKS, replica_count, {"wait_for_all_clients": True}, PARAMETERS[MODEL]
    )
    try:
        await cluster.start_replicas(*range(replica_count))
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            yield Consortium(cluster, operator)
            await verify_replica(cluster.addresses[0].url, operator.kit_directory)
    finally:
        await cluster.close()

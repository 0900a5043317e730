"""A change of the model and the rollback from it, each with a fault at its switch."""

import asyncio
import json
import secrets
from random import Random

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.operator import OperatorClient
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.operator import PolicyChange
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import encode_tensors
from tests.faults import history
from tests.faults.cluster import Cluster
from tests.faults.injection.messages import impair_transactions
from tests.faults.injection.targets import find_aggregator
from tests.faults.observer import TIMEOUT


async def change_model(action: str, moment: str, cluster: Cluster, random: Random) -> None:
    """Crash or pause the aggregator at `moment` of the switch, while etcd's replies are lost."""
    name = cluster.replicas[0].name
    path = f"/v1/versions/{await cluster.observer.read_latest_version(name)}/manifest"
    policy = msgspec.convert((await cluster.observer.read_json(name, path))["policy"], Policy)
    model = replace(policy.model, hidden_size=random.randint(2, 63))
    tensors = encode_tensors({"weight": np.ones((model.hidden_size, 8), np.float32)})
    change = PolicyChange(
        operation_id=secrets.token_hex(16),
        policy=replace(policy, model=model),
        initialization=Initialization(
            source=policy.model, new_tensors=tensors, copied_names=("bias",)
        ),
    )

    async def run_switch(operator, command, proposed_model, source_version) -> int:
        aggregator = await cluster.wait_until(
            "a replica aggregates", lambda: find_aggregator(cluster)
        )
        aggregator.failpoint_reached.clear()
        aggregator.send_command("arm_failpoint", step="switch_model", moment=moment, action=action)
        with impair_transactions(cluster):
            version = proposed_version = await command
            while not await has_model(operator, version, proposed_model):
                await operator.wait_for_version(version := version + 1)
        event = history.ModelChange(
            proposed_version, version, msgspec.to_builtins(proposed_model), source_version
        )
        cluster.history.write_event(event)
        await cluster.wait_for_commits()
        if not aggregator.failpoint_reached.is_set():  # Another replica has taken over meanwhile.
            await aggregator.kill()
        await cluster.recover_replicas()
        return proposed_version

    async def has_model(operator, version, expected) -> bool:
        manifest = json.loads(await operator.get_manifest(version))
        return manifest["policy"]["model"]["hidden_size"] == expected.hidden_size

    async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
        async with asyncio.timeout(2 * TIMEOUT):
            command = operator._request_json("PUT", "/v1/policy", int, change)
            source_version = await run_switch(operator, command, model, None)
            await run_switch(
                operator, operator.roll_back(source_version), policy.model, source_version
            )

"""Rounds that a test drives one update at a time, where a race or an edge must be exact."""

import asyncio
import json
import time

import numpy as np

from fedspectra.operator import OperatorClient
from fedspectra.operator.certificates import enroll_bank, write_request
from fedspectra.protocol.update import Update
from fedspectra.protocol.wire import encode_update
from tests.faults.cluster import Cluster, ClusterSettings, create_policy
from tests.faults.history import EnrollmentChange, Suspension
from tests.faults.observer import TIMEOUT, DirectClient
from tests.faults.recorder import UPDATES_PATH
from tests.faults.workload import create_update

SEAL_DELAY = 1.5
"""How long a test waits to see that a round does not seal."""


def create_settings(account_counts: dict[str, int], **settings) -> ClusterSettings:
    """Return the settings of a cluster that seals as soon as it has the quorum."""
    policy = create_policy(round_deadline=0.0, min_contributors=1)
    return ClusterSettings(account_counts=account_counts, **{"policy": policy, **settings})


class ManualBank(DirectClient):
    def __init__(self, cluster: Cluster, name: str) -> None:
        super().__init__(cluster.directory / "kits" / "banks" / name, cluster.history)
        self._parameters = cluster.settings.parameters
        cluster.resources.push_async_callback(self.aclose)

    def create_body(self, base_version: int, **overrides) -> bytes:
        """Return a new update. `overrides` replace fields of `Update`."""
        update = create_update(self.name, base_version, self._parameters, np.random.default_rng())
        update = Update(**(vars(update) | overrides))
        return encode_update(self.name, base_version, update)

    async def send_body(self, body: bytes, replica: str = "replica-1") -> dict:
        """Return the receipt or the rejection."""
        return json.loads((await self.request(replica, UPDATES_PATH, body)).body)

    async def send_update(self, base_version: int, replica: str = "replica-1") -> dict:
        return await self.send_body(self.create_body(base_version), replica)


def create_banks(cluster: Cluster) -> list[ManualBank]:
    return [ManualBank(cluster, name) for name in cluster.settings.account_counts]


async def read_contributors(
    cluster: Cluster, version: int, replica: str = "replica-1"
) -> dict[str, dict]:
    """Wait for `version`, and return its entries by client."""

    async def has_committed() -> bool:
        return await cluster.observer.read_latest_version(replica) >= version

    await cluster.wait_until(f"version {version} commits", has_committed)
    manifest = await cluster.observer.read_json(replica, f"/v1/versions/{version}/manifest")
    return {entry["client_id"]: entry for entry in manifest["contributors"]}


async def run_round(
    cluster: Cluster, banks: list[ManualBank], version: int, replica: str = "replica-1"
) -> dict[str, dict]:
    await asyncio.gather(*(bank.send_update(version - 1, replica) for bank in banks))
    return await read_contributors(cluster, version, replica)


async def read_waiting_round(cluster: Cluster) -> dict:
    """Return the status of the open round, after giving it time to seal."""
    await asyncio.sleep(SEAL_DELAY)
    return (await cluster.observer.read_json("replica-1", "/v1/status"))["round"]


async def change_account_count(cluster: Cluster, client: str, account_count: int) -> None:
    """Set a bank's `account_count`, or revoke it with 0. A revoked bank gets a new key."""
    start = time.monotonic()
    async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
        if not account_count:
            await operator.revoke(client)
        elif (enrollment := (await operator.get_enrollments())[client]).revoked:
            kit = cluster.directory / "kits" / "banks" / client
            # The key changes before request.pem exists, and the load may read it in between.
            (cluster.directory / f"new-key-{client}").touch()
            write_request(kit, new_key=True)
            await enroll_bank(operator, client, kit / "request.pem", account_count, kit)
        else:
            await operator.enroll(client, account_count, enrollment.key_digest)
    cluster.history.write_event(EnrollmentChange(client, account_count, start, time.monotonic()))


async def set_suspension(cluster: Cluster, client: str, *, is_suspended: bool) -> None:
    start = time.monotonic()
    async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
        await operator.set_suspension(client, is_suspended=is_suspended)
    cluster.history.write_event(Suspension(client, is_suspended, start, time.monotonic()))

"""The real bank client, with ingest, repair and training, in this process and on the record."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
import pytest

from fedspectra.client.bank import Client
from fedspectra.client.config import ClientConfig
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy, WeightingPolicy
from fedspectra.tables import BankSource
from fedspectra.transport import ConnectionPool
from tests.faults.client_network import CURRENT_CLIENT, ClientNetwork
from tests.faults.cluster import Cluster, ClusterSettings
from tests.faults.observer import POLL_INTERVAL

THREAD_COUNT = 64
"""Tests block the banks' threads on each other, so the pool must not limit them."""


def create_settings(accounts: dict[str, pl.DataFrame], **round_settings) -> ClusterSettings:
    feature_names = next(iter(accounts.values())).drop("account_id", "label").columns
    model = ModelSpec(feature_names=tuple(feature_names), hidden_size=8)
    return ClusterSettings(
        account_counts={name: len(frame) for name, frame in accounts.items()},
        policy=Policy(
            model=model,
            training=TrainingSpec(local_steps=1, batch_size=32),
            rounds=RoundPolicy(round_interval=0.0, **round_settings),
            # The lowest thresholds flag healthy banks too, so that more repairs run.
            weighting=WeightingPolicy(false_incident_rate=100),
        ),
        parameters=create_initial_parameters(model, 0),
    )


def write_table(directory: Path, bank: str, table: str, frame: pl.DataFrame) -> None:
    """Replace the bank's `accounts` or `transfers` file in one step."""
    path = directory / "input" / bank / f"{table}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    frame.write_parquet(staged := path.with_suffix(".staged"))
    staged.replace(path)


def create_client(directory: Path, bank: str, **table_options) -> Client:
    source = BankSource(
        accounts=directory / "input" / bank / "accounts.parquet",
        transfers=directory / "input" / bank / "transfers.parquet",
        **table_options,
    )
    return Client(
        ClientConfig(
            kit_directory=directory / "kits" / "banks" / bank,
            state_directory=directory / "state" / bank,
            source=source,
        )
    )


@contextlib.asynccontextmanager
async def run_clients(
    cluster: Cluster, clients: Iterable[Client]
) -> AsyncIterator[dict[str, asyncio.Task]]:
    """Run `clients` during the block, with their traffic in the cluster's history."""

    async def run_client(client: Client) -> None:
        CURRENT_CLIENT.set(client.client_id)
        await client.run()

    executor = ThreadPoolExecutor(THREAD_COUNT)
    asyncio.get_running_loop().set_default_executor(executor)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ConnectionPool, "send_request", ConnectionPool.send_request)
        ClientNetwork(cluster.history)
        tasks = {client.client_id: asyncio.create_task(run_client(client)) for client in clients}
        try:
            yield tasks
        finally:
            for task in tasks.values():
                task.cancel()
            await asyncio.wait(tasks.values())
            asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor())
            await asyncio.to_thread(executor.shutdown)


async def wait_for_commit(cluster: Cluster, tasks: dict[str, asyncio.Task]) -> None:
    version = cluster.observer.latest_version
    await wait_until(tasks, lambda: cluster.observer.latest_version != version)


async def wait_until(tasks: dict[str, asyncio.Task], condition: Callable[[], bool]) -> None:
    """Wait for `condition`, or raise the error of a client that has stopped.

    The first training may compile the kernels, so only the test's own timeout bounds this wait.
    """
    while not condition():
        done, _ = await asyncio.wait(tasks.values(), timeout=POLL_INTERVAL)
        for task in done:
            task.result()

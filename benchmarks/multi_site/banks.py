"""One machine's share of the banks: the production client, on a dataset's snapshots."""

import asyncio
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.multi_site.history import WallClockHistory
from benchmarks.multi_site.synthetic import STRAGGLER_SLOWDOWN, STRAGGLER_STRIDE
from fedspectra.kernels.threads import set_thread_count
from fedspectra.operator import OperatorClient
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.simulation.cluster.feed import Feed
from fedspectra.simulation.cluster.worker import BankPlan, SimulatedClient
from fedspectra.simulation.dataset import list_banks
from tests.faults.client_network import CURRENT_CLIENT, ClientNetwork
from tests.faults.load import record_training

_STOP_FILE = "stop"


def run_shard(directory: Path, dataset: Path, shard: int, shard_count: int, rounds: int) -> None:
    """Run every `shard_count`-th bank, in one process per core, until version `rounds`."""
    plans = [
        BankPlan(
            kit_directory=directory / "kits" / "banks" / bank_id,
            feed=Feed(snapshots, None, directory / "kits" / "banks" / bank_id / "parts"),
            round_count=rounds,
            repair=True,
            slowdown=1.0 if index % STRAGGLER_STRIDE else STRAGGLER_SLOWDOWN,
        )
        for index, (bank_id, snapshots) in enumerate(list_banks(dataset).items())
    ][shard::shard_count]
    count = min(len(os.sched_getaffinity(0)), len(plans))
    os.environ["POLARS_MAX_THREADS"] = "1"
    (directory / _STOP_FILE).unlink(missing_ok=True)
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as executor:
        groups = [plans[start::count] for start in range(count)]
        results = executor.map(_run_process, [directory] * count, groups)
        try:
            # A straggler never sees the last version itself: its update is in the round after it.
            asyncio.run(_wait_for_version(directory, rounds))
        finally:
            (directory / _STOP_FILE).touch()
        list(results)


async def _wait_for_version(directory: Path, version: int) -> None:
    async with OperatorClient(directory / "kits" / "operator") as operator:
        await operator.wait_for_version(version)


def _run_process(directory: Path, plans: list[BankPlan]) -> None:
    set_thread_count(1)
    uvloop.run(_run_clients(directory, plans))


async def _run_clients(directory: Path, plans: list[BankPlan]) -> None:
    history = WallClockHistory(directory / "history")
    ClientNetwork(history)

    class RecordedClient(SimulatedClient):
        async def produce_update(self, model_version: ModelVersion) -> Update:
            record_training(history, self.client_id, model_version)
            return await super().produce_update(model_version)

    async def run_client(client: SimulatedClient) -> None:
        CURRENT_CLIENT.set(client.client_id)
        await client.run()

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_client(RecordedClient(plan))) for plan in plans]
        while not (directory / _STOP_FILE).exists():
            await asyncio.sleep(0.2)
        for task in tasks:
            task.cancel()

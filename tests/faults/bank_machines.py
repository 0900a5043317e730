"""Complete banks as processes: a recorded client and `serve`, with the systems that use them."""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import polars as pl

from fedspectra.client.correction import get_correction_time
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.simulation.cluster.schema import infer_schema
from fedspectra.simulation.dataset import SnapshotFiles, list_banks
from tests.faults.bank_systems import BankSystems
from tests.faults.checker.serving import SCORE_TOLERANCE
from tests.faults.cluster import Cluster, ClusterSettings
from tests.faults.history import HistoryWriter, ScoreRequest
from tests.faults.observer import OBSERVATION_INTERVAL, TIMEOUT
from tests.faults.processes import ControlledProcess

TOKEN = "0123456789abcdef" * 4
SAMPLED_ACCOUNT_COUNT = 20
CONFIG_TEMPLATE = """
kit_directory = "../../kits/banks/{name}"
state_directory = "local/state"
input = {{ accounts = "accounts.parquet", transfers = "transfers" }}
output = {{ scores = "local/scores" }}
serving = {{ token_file = "token", listen = "{address}", workers = 1 }}
"""
"""The bank's processes write only to the kit and to `local/`."""


def create_dataset_settings(dataset: Path, **settings) -> ClusterSettings:
    model, account_counts = infer_schema(list_banks(dataset))
    return ClusterSettings(
        account_counts=account_counts,
        policy=Policy(
            model=model,
            training=TrainingSpec(local_steps=2),
            rounds=RoundPolicy(round_interval=1.0, round_deadline=8.0),
        ),
        parameters=create_initial_parameters(model, 0),
        **settings,
    )


class BankMachine:
    def __init__(self, run_directory: Path, name: str, snapshots: list[SnapshotFiles]) -> None:
        self.name, directory = name, run_directory / "banks" / name
        self.systems = BankSystems(directory, snapshots)
        self.systems.export_parts(1)
        (address,) = allocate_local_addresses(1)
        self._url = f"http://{address.host}:{address.port}/v1/scores"
        self._config_path = directory / "bank.toml"
        self._config_path.write_text(
            CONFIG_TEMPLATE.format(name=name, address=f"{address.host}:{address.port}")
        )
        (directory / "token").touch(0o600)
        (directory / "token").write_text(TOKEN)
        self.client = ControlledProcess(
            "tests.faults.recorded_client",
            [str(self._config_path), str(run_directory / "history")],
            run_directory / f"client-{name}.log",
        )
        self.server = ControlledProcess(
            "fedspectra", ["serve", str(self._config_path)], run_directory / f"serve-{name}.log"
        )
        account_ids = pl.read_parquet(snapshots[0].accounts)["account_id"].to_list()
        self._account_ids = random.Random(0).sample(account_ids, SAMPLED_ACCOUNT_COUNT)
        self.reply: dict | None = None
        """The server's latest reply with scores."""

    async def request_scores(self, session: aiohttp.ClientSession, history: HistoryWriter) -> None:
        """Record one request. Without a reply, nothing is recorded."""
        start, process_id = time.monotonic(), self.server.pid
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.post(self._url, json={"account_ids": self._account_ids}) as response:
                status, reply = response.status, await response.json()
            if process_id == self.server.pid:
                correction_time = get_correction_time(self._config_path.parent / "local" / "state")
                end = time.monotonic()
                history.write_event(
                    ScoreRequest(self.name, process_id, start, end, status, reply, correction_time)
                )
            if status == 200:
                self.reply = reply

    async def has_scores_of_predict(self) -> bool:
        """Return whether the latest reply has the scores that `predict` gives for its version."""
        if (reply := self.reply) is None:
            return False
        path = self._config_path.with_name("predicted.parquet")
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "fedspectra", "predict", self._config_path),
            *(f"--output={path}", f"--version={reply['model_version']}"),
        )
        assert await process.wait() == 0
        expected = dict(pl.read_parquet(path, columns=["account_id", "score"]).iter_rows())
        return all(
            abs(each["score"] / expected[int(each["account_id"])] - 1) <= SCORE_TOLERANCE
            for each in reply["scores"]
        )


class BankMachines:
    """Every bank gets one more part with each version, until `compare_final_scores`."""

    def __init__(self, cluster: Cluster, dataset: Path) -> None:
        self._cluster = cluster
        self._is_exporting = True
        self.machines = [
            BankMachine(cluster.directory, name, snapshots)
            for name, snapshots in list_banks(dataset).items()
        ]

    async def export_parts(self) -> None:
        version = 0
        while self._is_exporting:
            if self._cluster.observer.latest_version > version:
                version = self._cluster.observer.latest_version
                for machine in self.machines:
                    machine.systems.export_parts(machine.systems.part_count + 1)
            await asyncio.sleep(OBSERVATION_INTERVAL)

    async def read_scores(self, session: aiohttp.ClientSession) -> None:
        for reader in itertools.cycle(self.machines):
            history = self._cluster.history
            await asyncio.gather(*(each.request_scores(session, history) for each in self.machines))
            messages = await asyncio.to_thread(list, reader.systems.check_scores())
            assert messages == [], reader.name
            await asyncio.sleep(OBSERVATION_INTERVAL)

    async def wait_for_first_scores(self) -> None:
        """The processes may compile the kernels first, so this wait has no timeout of its own."""
        while not all(each.reply and each.reply["model_version"] for each in self.machines):
            self._cluster.assert_no_process_failed()
            await asyncio.sleep(OBSERVATION_INTERVAL)

    async def compare_final_scores(self) -> None:
        """Stop the exports, and wait until each server gives the scores of `predict`."""
        self._is_exporting = False
        await self._cluster.wait_for_contributions()
        for machine in self.machines:
            await self._cluster.wait_until(
                f"the server of {machine.name} agrees with predict", machine.has_scores_of_predict
            )


@contextlib.asynccontextmanager
async def run_bank_machines(cluster: Cluster, dataset: Path) -> AsyncIterator[BankMachines]:
    """Run the banks of `dataset` as the load of `cluster`, and read their scores meanwhile."""
    banks = BankMachines(cluster, dataset)
    cluster.loads += [each for bank in banks.machines for each in (bank.client, bank.server)]
    await cluster.start_processes()
    async with (
        aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {TOKEN}"}, timeout=aiohttp.ClientTimeout(TIMEOUT)
        ) as session,
        asyncio.TaskGroup() as group,
    ):
        tasks = [group.create_task(banks.export_parts())]
        tasks.append(group.create_task(banks.read_scores(session)))
        yield banks
        for task in tasks:
            task.cancel()

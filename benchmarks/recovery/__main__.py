"""Time from starting a replica's process to its readiness, after each kind of loss.

Three `fedspectra coordinator` processes run on loopback while banks submit random updates back to
back. Each trial sends SIGKILL, changes the disk, and starts the process again.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.recovery.history import PARAMETER_COUNT, write_history
from benchmarks.replicas import create_replica_command
from fedspectra.client.participant import Participant
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.operator import OperatorClient
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.transport import ConnectionPool

BANK_COUNT = 20
TRAINING_SECONDS = 1.0
TRIAL_TIMEOUT = 3600
VERSIONS_PER_MONTH = 8640
VERSIONS_PER_YEAR = 105_120


class ReplicaProcesses:
    """The replicas of a consortium in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.addresses = allocate_local_addresses(3)
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_kit_directory(self, index: int) -> Path:
        return self.directory / "replicas" / self.addresses[index].name

    def kill_replicas(self, *indices: int) -> None:
        for index in indices:
            with self._processes.pop(index) as process:
                process.kill()

    def close(self) -> None:
        self.kill_replicas(*self._processes)

    async def start_replicas(self, *indices: int) -> float:
        """Start the replicas, and return the seconds until all of them are ready."""
        started_at = time.monotonic()
        for index in indices:
            command = create_replica_command(self.get_kit_directory(index))
            with (self.directory / f"replica-{index}.log").open("ab") as log:
                self._processes[index] = subprocess.Popen(command, stderr=log)
        async with asyncio.timeout(TRIAL_TIMEOUT):
            await asyncio.gather(*map(self._wait_until_ready, indices))
        return time.monotonic() - started_at

    async def _wait_until_ready(self, index: int) -> None:
        address = self.addresses[index]
        context = create_client_context(self.directory / "operator")
        async with ConnectionPool(address.host, address.port, context) as pool:
            while True:
                with contextlib.suppress(OSError):
                    response = await pool.send_request("GET", "/readyz", inactivity_timeout=1)
                    if response.status == 200:
                        return
                await asyncio.sleep(0.02)


async def run_bank(directory: Path, client_id: str, seed: int) -> None:
    generator = np.random.default_rng(seed)
    scores = {"degree_laplacian": 1.0}
    report = ScoreReport(graph_version="graph", snapshot=1, snapshot_id="graph", scores=scores)

    async def produce_update(_: ModelVersion) -> Update:
        await asyncio.sleep(TRAINING_SECONDS)
        delta = {"weight": generator.standard_normal(PARAMETER_COUNT, np.float32)}
        return Update("graph", delta, report, ValidationMetrics())

    kit_directory = directory / "banks" / client_id
    async with Participant(kit_directory, kit_directory / "state") as participant:
        await participant.run(produce_update)


async def measure_trial(replicas: ReplicaProcesses, index: int) -> dict[str, float]:
    """Return the recovery time of each scenario, with replica `index` as the faulty one."""
    data_directory = replicas.get_kit_directory(index) / "data"
    saved_directory = replicas.directory / "old"
    seconds = {}
    replicas.kill_replicas(index)
    for name in ("blobs", "packs"):
        shutil.copytree(data_directory / name, saved_directory / name, copy_function=os.link)
    shutil.copytree(data_directory / "etcd" / "current", saved_directory / "etcd" / "current")
    seconds["intact_disk"] = await replicas.start_replicas(index)
    replicas.kill_replicas(index)
    shutil.rmtree(data_directory)
    saved_directory.rename(data_directory)
    seconds["rolled_back_disk"] = await replicas.start_replicas(index)
    replicas.kill_replicas(index)
    shutil.rmtree(data_directory)
    seconds["empty_disk"] = await replicas.start_replicas(index)
    replicas.kill_replicas(0, 1, 2)
    seconds["all_killed"] = await replicas.start_replicas(0, 1, 2)
    return seconds


async def measure_recovery(
    directory: Path, version_count: int, full_size_count: int, trial_count: int
) -> dict:
    replicas = ReplicaProcesses(directory)
    policy = Policy(model=ModelSpec(feature_names=("x",)), rounds=RoundPolicy(round_interval=0))
    banks = {f"bank-{index}": 1000 for index in range(BANK_COUNT)}
    parameters = {"weight": np.zeros(PARAMETER_COUNT, np.float32)}
    create_consortium(directory, policy, parameters, replicas.addresses, banks)
    kits = [replicas.get_kit_directory(index) for index in range(3)]
    packed_bytes = write_history(kits, version_count, full_size_count)
    with contextlib.closing(replicas):
        await replicas.start_replicas(0, 1, 2)
        async with OperatorClient(directory / "operator") as operator, asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(run_bank(directory, client_id, seed))
                for seed, client_id in enumerate(banks)
            ]
            await operator.wait_for_version(version_count + 20)
            trials = [await measure_trial(replicas, trial % 3) for trial in range(trial_count)]
            final_version = (await operator.get_status()).head.version
            for task in tasks:
                task.cancel()
    result = {
        "versions": [version_count, final_version],
        "full_size_versions": full_size_count,
        "packed_gigabytes": round(packed_bytes / 1e9, 2),
        "trial_count": trial_count,
    }
    for scenario in trials[0]:
        values = [trial[scenario] for trial in trials]
        result[f"{scenario}_seconds"] = {
            "median": round(statistics.median(values), 2),
            "max": round(max(values), 2),
        }
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="300 versions, 200 of full size")
    parser.add_argument("--versions", type=int, default=VERSIONS_PER_YEAR)
    parser.add_argument("--full-size-versions", type=int, default=VERSIONS_PER_MONTH)
    parser.add_argument("--trials", type=int, default=1)
    options = parser.parse_args()
    counts = (300, 200) if options.quick else (options.versions, options.full_size_versions)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(measure_recovery(Path(directory), *counts, options.trials))))


if __name__ == "__main__":
    main()

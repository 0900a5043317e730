"""Time from starting a replica's process to its readiness, after each kind of loss.

Three `fedspectra coordinator` processes run on loopback while banks submit random updates back to
back. Each trial sends SIGKILL, changes the disk, and starts the process again. The history's files
are about 1 KB each, so the times show the cost per version and not that of copying bytes.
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

from benchmarks.replicas import create_replica_command, set_restored_header, write_blobs
from fedspectra.client.participant import Participant
from fedspectra.coordinator.config import read_genesis
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.pipeline.publication import (
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.operator import OperatorClient
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.transport import ConnectionPool
from fedspectra.weighting import create_initial_state

BANK_COUNT = 20
PARAMETER_COUNT = 256
TRAINING_SECONDS = 0.02
TRIAL_TIMEOUT = 3600
VERSIONS_PER_MONTH = 8640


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


def write_history(replicas: ReplicaProcesses, version_count: int) -> None:
    """Make the replicas start as a restore of `version_count` versions with distinct models."""
    first_kit, *other_kits = map(replicas.get_kit_directory, range(3))
    genesis = read_genesis(first_kit)
    seal = Seal(account_counts={}, accepted_baselines=(), revoked_clients=())
    detector_state, head = create_initial_state(), None
    for version in range(version_count):
        content = VersionContent(
            version=version,
            round=version,
            origin="training",
            policy=genesis.policy,
            model=encode_tensors({"weight": np.full(PARAMETER_COUNT, version, np.float32)}),
            detector_state=detector_state,
            seal=seal,
        )
        publication = create_publication(content, head)
        write_blobs(first_kit, publication.blobs)
        head = Head(header=publication.header, header_digest=publication.header_digest)
    for kit in (first_kit, *other_kits):
        set_restored_header(kit, publication.header_digest)
    for kit in other_kits:
        shutil.copytree(first_kit / "data", kit / "data", copy_function=os.link)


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
    shutil.copytree(data_directory / "blobs", saved_directory / "blobs", copy_function=os.link)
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


async def measure_recovery(directory: Path, version_count: int, trial_count: int) -> dict:
    replicas = ReplicaProcesses(directory)
    policy = Policy(model=ModelSpec(feature_names=("x",)), rounds=RoundPolicy(round_interval=0))
    banks = {f"bank-{index}": 1000 for index in range(BANK_COUNT)}
    parameters = {"weight": np.zeros(PARAMETER_COUNT, np.float32)}
    create_consortium(directory, policy, parameters, replicas.addresses, banks)
    write_history(replicas, version_count)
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
    result = {"versions": [version_count, final_version], "trial_count": trial_count}
    for scenario in trials[0]:
        values = [trial[scenario] for trial in trials]
        result[f"{scenario}_seconds"] = {
            "median": round(statistics.median(values), 2),
            "max": round(max(values), 2),
        }
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="100 versions and one trial")
    parser.add_argument("--versions", type=int, default=VERSIONS_PER_MONTH)
    parser.add_argument("--trials", type=int, default=1)
    options = parser.parse_args()
    version_count, trial_count = (100, 1) if options.quick else (options.versions, options.trials)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(measure_recovery(Path(directory), version_count, trial_count))))


if __name__ == "__main__":
    main()

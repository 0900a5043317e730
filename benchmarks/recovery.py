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
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from fedspectra.client.operator import OperatorClient
from fedspectra.client.participant import Participant
from fedspectra.coordinator.config import GENESIS_FILE, read_genesis
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.publication import VersionContent, create_publication
from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.connection import ConnectionPool
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.protocol.update import ModelVersion, Update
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
        self._etcd_binary = find_etcd_binary(allow_install=True)
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_data_directory(self, index: int) -> Path:
        return self.directory / "replicas" / self.addresses[index].name / "data"

    def kill(self, *indices: int) -> None:
        for index in indices:
            with self._processes.pop(index) as process:
                process.kill()

    def close(self) -> None:
        self.kill(*self._processes)

    async def start(self, *indices: int) -> float:
        """Start the replicas, and return the seconds until all of them are ready."""
        started_at = time.monotonic()
        for index in indices:
            command = [sys.executable, "-m", "fedspectra", "coordinator"]
            command += [str(self.get_data_directory(index).parent)]
            command += ["--etcd-binary", str(self._etcd_binary)]
            with (self.directory / f"replica-{index}.log").open("ab") as log:
                self._processes[index] = subprocess.Popen(command, stderr=log)
        async with asyncio.timeout(TRIAL_TIMEOUT):
            await asyncio.gather(*map(self._wait_until_ready, indices))
        return time.monotonic() - started_at

    async def _wait_until_ready(self, index: int) -> None:
        address = self.addresses[index]
        context = create_client_context(self.directory / "operator")
        with contextlib.closing(ConnectionPool(address.host, address.port, context)) as pool:
            while True:
                with contextlib.suppress(OSError):
                    response = await pool.send_request("GET", "/readyz", inactivity_timeout=1)
                    if response.status == 200:
                        return
                await asyncio.sleep(0.02)


def write_history(replicas: ReplicaProcesses, version_count: int) -> None:
    """Make the replicas start as a restore of `version_count` versions with distinct models."""
    data_directories = [replicas.get_data_directory(index) for index in range(3)]
    blob_directory = data_directories[0] / "blobs"
    blob_directory.mkdir(parents=True)
    genesis = read_genesis(data_directories[0].parent)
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
        for digest, blob in publication.blobs.items():
            (blob_directory / digest).write_bytes(blob)
        head = Head(header=publication.header, header_digest=publication.header_digest)
    genesis = msgspec.structs.replace(genesis, restored_header_digest=publication.header_digest)
    for directory in data_directories:
        (directory.parent / GENESIS_FILE).write_bytes(msgspec.json.encode(genesis))
    for directory in data_directories[1:]:
        shutil.copytree(blob_directory, directory / "blobs", copy_function=os.link)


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
    data_directory, saved_directory = replicas.get_data_directory(index), replicas.directory / "old"
    seconds = {}
    replicas.kill(index)
    shutil.copytree(data_directory / "blobs", saved_directory / "blobs", copy_function=os.link)
    shutil.copytree(data_directory / "etcd" / "current", saved_directory / "etcd" / "current")
    seconds["intact_disk"] = await replicas.start(index)
    replicas.kill(index)
    shutil.rmtree(data_directory)
    saved_directory.rename(data_directory)
    seconds["rolled_back_disk"] = await replicas.start(index)
    replicas.kill(index)
    shutil.rmtree(data_directory)
    seconds["empty_disk"] = await replicas.start(index)
    replicas.kill(0, 1, 2)
    seconds["all_killed"] = await replicas.start(0, 1, 2)
    return seconds


async def measure_recovery(directory: Path, version_count: int, trial_count: int) -> dict:
    replicas = ReplicaProcesses(directory)
    policy = Policy(model=ModelSpec(feature_names=("x",)), rounds=RoundPolicy(round_interval=0))
    banks = {f"bank-{index}": 1000 for index in range(BANK_COUNT)}
    parameters = {"weight": np.zeros(PARAMETER_COUNT, np.float32)}
    create_consortium(directory, policy, parameters, replicas.addresses, banks)
    write_history(replicas, version_count)
    with contextlib.closing(replicas):
        await replicas.start(0, 1, 2)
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

"""One run of three replicas, with mutual TLS, validation, weighting and majority fsync."""

import asyncio
import contextlib
import math
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.coordinator import processes
from benchmarks.coordinator.client_process import format_client_id
from benchmarks.coordinator.flood_process import FLOODING_CLIENT
from benchmarks.coordinator.workload import (
    WARM_UP_ROUND_COUNT,
    Workload,
    check_step,
    get_account_count,
    get_update_scale,
)
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.operator import OperatorClient
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import decode_message

MEMORY_DIRECTORY = Path("/dev/shm")
"""Holds the banks' outboxes. Each real bank has its own disk, and must not load the replicas'."""
_FLOOD_DEADLINE = 10.0
"""Ends the first round, which waits for the flooding bank too."""


def run_fedspectra(workload: Workload, data_directory: Path) -> processes.Measurement:
    """Run `workload` with the replicas' files under `data_directory`, and check every round."""
    with (
        tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as name,
        tempfile.TemporaryDirectory(dir=data_directory) as data_name,
    ):
        directory, addresses = Path(name), allocate_local_addresses(3)
        log_path = directory / "log.txt"
        workload.write(directory)
        policy = Policy(
            model=ModelSpec(feature_names=("amount",)),
            training=TrainingSpec(server_learning_rate=1.0, server_momentum=0.0),
            rounds=RoundPolicy(
                round_interval=0.0,
                round_deadline=_FLOOD_DEADLINE
                if workload.has_flooding_client
                else processes.RUN_TIMEOUT,
                wait_for_all_clients=workload.waits_for_all,
            ),
        )
        banks = {format_client_id(n): get_account_count(n) for n in range(workload.client_count)}
        if workload.has_flooding_client:
            banks[FLOODING_CLIENT] = 1
        parameters = {"values": np.zeros(workload.model_bytes // 4, np.float32)}
        create_consortium(directory, policy, parameters, addresses, banks)
        with contextlib.ExitStack() as stack:

            def start_module(module: str, cores: Sequence[int], *arguments: object) -> None:
                command = [sys.executable, "-m", f"benchmarks.coordinator.{module}", *arguments]
                started.append(stack.enter_context(processes.run_process(command, cores, log_path)))

            started: list[subprocess.Popen] = []
            for address in addresses:
                start_module(
                    "replica_process", processes.SERVER_CORES, directory, address.name, data_name
                )
            asyncio.run(_wait_for_version(directory, 0, started))
            if workload.has_flooding_client:
                start_module("flood_process", processes.SERVER_CORES[-1:], directory)
            for core, indices in processes.split_clients(workload).items():
                start_module("client_process", [core], directory, *indices)
            asyncio.run(_wait_for_version(directory, workload.last_version + 1, started))
            asyncio.run(_check_versions(workload, directory))
        return processes.read_measurement(workload, directory)


async def _wait_for_version(
    directory: Path, version: int, started: Sequence[subprocess.Popen]
) -> None:
    async with (
        OperatorClient(directory / "operator") as operator,
        asyncio.timeout(processes.RUN_TIMEOUT),
    ):
        while True:
            processes.check_processes(started, directory / "log.txt")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(operator.wait_for_version(version), timeout=2)
                return


async def _check_versions(workload: Workload, directory: Path) -> None:
    """Check each version's contributors, and its model against the published weights."""
    pattern = workload.create_pattern()
    indices = {format_client_id(index): index for index in range(workload.client_count)}
    previous_model, later_contributors = np.zeros_like(pattern), set()
    async with OperatorClient(directory / "operator") as operator:
        for version in range(1, workload.last_version + 1):
            contributors = decode_message(
                await operator.get_manifest(version), Manifest
            ).contributors
            punctual_count = workload.client_count - workload.straggler_count
            assert len(contributors) >= punctual_count * (1 if workload.waits_for_all else 0.99)
            assert math.isclose(sum(entry.weight for entry in contributors), 1)
            scale = sum(
                entry.weight
                * entry.clip_factor
                * get_update_scale(indices[entry.client_id], entry.base_version)
                for entry in contributors
            )
            model = decode_tensors(await operator.get_model(version))["values"]
            check_step(model - previous_model, pattern, scale, version)
            previous_model = model
            if version > WARM_UP_ROUND_COUNT:
                later_contributors |= {entry.client_id for entry in contributors}
    assert later_contributors == indices.keys(), "a client never contributed after the warm-up"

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
from benchmarks.coordinator.workload import (
    WARM_UP_ROUND_COUNT,
    Workload,
    check_step,
    get_account_count,
    get_update_scale,
)
from fedspectra.client.transport import Transport
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import decode_message

MEMORY_DIRECTORY = Path("/dev/shm")
"""Holds the banks' outboxes. Each real bank has its own disk, and must not load the replicas'."""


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
                round_interval=0.0, wait_for_all_clients=not workload.straggler_count
            ),
        )
        banks = {format_client_id(n): get_account_count(n) for n in range(workload.client_count)}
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
            for indices in processes.split_clients(workload):
                start_module("client_process", processes.CLIENT_CORES, directory, *indices)
            asyncio.run(_wait_for_version(directory, workload.last_version + 1, started))
            asyncio.run(_check_versions(workload, directory))
        return processes.read_measurement(workload, directory)


async def _wait_for_version(
    directory: Path, version: int, started: Sequence[subprocess.Popen]
) -> None:
    path = f"/v1/versions/next/header?after={version - 1}"
    async with (
        Transport(directory / "operator") as transport,
        asyncio.timeout(processes.RUN_TIMEOUT),
    ):
        while True:
            processes.check_processes(started, directory / "log.txt")
            with contextlib.suppress(UnavailableError):
                if (await transport.request("GET", path, timeout=2)).status == 200:
                    return


async def _check_versions(workload: Workload, directory: Path) -> None:
    """Check each version's contributors, and its model against the published weights."""
    pattern = workload.create_pattern()
    indices = {format_client_id(index): index for index in range(workload.client_count)}
    previous_model, later_contributors = np.zeros_like(pattern), set()
    async with Transport(directory / "operator") as transport:
        for version in range(1, workload.last_version + 1):
            response = await transport.request("GET", f"/v1/versions/{version}/manifest")
            contributors = decode_message(response.body, Manifest).contributors
            punctual_count = workload.client_count - workload.straggler_count
            assert len(contributors) >= punctual_count * (0.99 if workload.straggler_count else 1)
            assert math.isclose(sum(entry.weight for entry in contributors), 1)
            scale = sum(
                entry.weight
                * entry.clip_factor
                * get_update_scale(indices[entry.client_id], entry.base_version)
                for entry in contributors
            )
            response = await transport.request("GET", f"/v1/versions/{version}/model")
            model = decode_tensors(response.body)["values"]
            check_step(model - previous_model, pattern, scale, version)
            previous_model = model
            if version > WARM_UP_ROUND_COUNT:
                later_contributors |= {entry.client_id for entry in contributors}
    assert later_contributors == indices.keys(), "a client never contributed after the warm-up"

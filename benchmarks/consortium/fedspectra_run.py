"""One run of three replicas, with mutual TLS, validation, weighting and majority fsync."""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
import psutil

from benchmarks.consortium import processes
from benchmarks.consortium.checks import check_versions
from benchmarks.consortium.flood_process import FLOODING_CLIENT
from benchmarks.consortium.measurement import Measurement, measure_round
from benchmarks.consortium.replicas import Replicas
from benchmarks.consortium.timeline import Timeline
from benchmarks.consortium.trace import Trace
from benchmarks.consortium.verification import measure_verification
from benchmarks.consortium.workload import Workload, format_client_id, get_account_count
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.operator import OperatorClient
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy

MEMORY_DIRECTORY = Path("/dev/shm")
"""Holds the banks' state. Each real bank has its own disk, and must not load the replicas'."""
LOG_FILE = "log.txt"
_FLOOD_DEADLINE = 10.0
"""Ends the first round, which waits for the flooding bank too."""
_POLL_INTERVAL = 0.02


def run_fedspectra(workload: Workload, reports: bytes, data_directory: Path) -> Measurement:
    """Run `workload` with the replicas' files under `data_directory`, and check every round.

    `reports` is the result of `record_reports`.
    """
    with contextlib.ExitStack() as stack:
        directory, data_directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (MEMORY_DIRECTORY, data_directory)
        )
        addresses = allocate_local_addresses(3)
        write_consortium(workload, reports, directory, addresses)
        names = [address.name for address in addresses]
        replicas = stack.enter_context(Replicas(directory / "replicas", data_directory, names))
        return asyncio.run(_Run(workload, directory, replicas).measure_rounds())


def write_consortium(
    workload: Workload, reports: bytes, directory: Path, addresses: Sequence[ReplicaAddress]
) -> None:
    """Write the kits to `directory`, with all else that `client_process` reads."""
    workload.write(directory)
    (directory / "reports.json").write_bytes(reports)
    policy = Policy(
        model=ModelSpec(feature_names=("amount",)),
        training=TrainingSpec(server_learning_rate=1.0, server_momentum=0.0),
        rounds=RoundPolicy(
            round_interval=workload.round_interval,
            round_deadline=_FLOOD_DEADLINE if workload.has_flooding_client else processes.TIMEOUT,
            wait_for_all_clients=workload.waits_for_all,
        ),
    )
    banks = {format_client_id(n): get_account_count(n) for n in range(workload.client_count)}
    if workload.has_flooding_client:
        banks[FLOODING_CLIENT] = 1
    parameters = {"network.values": np.zeros(workload.model_bytes // 4, np.float32)}
    create_consortium(directory, policy, parameters, addresses, banks)


def start_clients(
    stack: contextlib.ExitStack, directory: Path, groups: Mapping[int, Sequence[int]]
) -> list[subprocess.Popen]:
    """Run each of the `groups` of client indices on its core, until `stack` closes."""
    command = [sys.executable, "-m", f"{__package__}.client_process", directory]
    return [
        stack.enter_context(processes.run_process([*command, *each], [core], directory / LOG_FILE))
        for core, each in groups.items()
    ]


class _Run:
    """Starts the banks, injects the faults, and reads the results."""

    def __init__(self, workload: Workload, directory: Path, replicas: Replicas) -> None:
        self._workload, self._directory, self._replicas = workload, directory, replicas
        self._trace, self._log_path = Trace(directory), directory / LOG_FILE
        self._clients: list[subprocess.Popen] = []
        self._timeline: Timeline | None = None

    async def measure_rounds(self) -> Measurement:
        replicas, versions = self._replicas, self._workload.measured_versions
        async with OperatorClient(self._directory / "operator") as operator:
            replicas.start_stopped()
            started = asyncio.create_task(operator.wait_for_version(0))
            async with asyncio.timeout(processes.TIMEOUT):
                while not started.done():
                    await self._poll_processes()
            with contextlib.ExitStack() as stack:
                self._start_clients(stack)
                await self._wait_for_downloads(versions[0] - 1)
                cpu_seconds = replicas.measure_cpu_seconds()
                banks = [psutil.Process(each.pid) for each in self._clients]
                timeline = self._timeline = Timeline(replicas.group_processes() | {"banks": banks})
                await self._wait_for_downloads(last_version := versions[-1])
                self._timeline = None
                print(timeline.format_round(self._trace, last_version), flush=True)
                result = Measurement.from_trace(
                    self._workload,
                    self._trace,
                    replicas.measure_cpu_seconds() - cpu_seconds,
                    replicas.measure_peak_bytes(),
                )
                result.lost_leader_count = replicas.count_lost_leaders()
                if self._workload.has_faults:
                    result.failover_round_seconds = await self._kill_aggregator(
                        operator, last_version + 1
                    )
                    result.peak_bytes = max(result.peak_bytes, replicas.measure_peak_bytes())
                    result.restart_seconds = await self._restart_replicas(last_version + 2)
                    result.peak_bytes = max(result.peak_bytes, replicas.measure_peak_bytes())
                    last_version += 2
            if self._workload.has_verification:
                print(measure_verification(self._directory / "operator", last_version), flush=True)
            await check_versions(self._workload, self._trace, operator, last_version)
        return result

    def _start_clients(self, stack: contextlib.ExitStack) -> None:
        groups = processes.split_clients(self._workload)
        self._clients = start_clients(stack, self._directory, groups)
        if self._workload.has_flooding_client:
            command = [sys.executable, "-m", f"{__package__}.flood_process", self._directory]
            process = processes.run_process(command, processes.SERVER_CORES[-1:], self._log_path)
            self._clients.append(stack.enter_context(process))

    async def _kill_aggregator(self, operator: OperatorClient, version: int) -> float:
        """Kill it once half of the updates of `version` have receipts. Return the round's time."""
        status = await operator.get_status()
        [name] = (each.name for each in status.replicas if each.is_aggregator)
        await self._wait_for_events("receipt", version, self._workload.client_count // 2)
        self._replicas.kill_replica(name)
        await self._wait_for_downloads(version)
        return measure_round(self._workload, self._trace, version).seconds

    async def _restart_replicas(self, version: int) -> float:
        """Restart all when the round of `version` starts. Return the time to its first download."""
        await self._wait_for_events("start", version - 1, 1)
        for name in list(self._replicas.running):
            self._replicas.kill_replica(name)
        started_at = time.time()
        self._replicas.start_stopped()
        await self._wait_for_downloads(version)
        return min(each.time for each in self._trace.list_events("download", version)) - started_at

    async def _wait_for_downloads(self, version: int) -> None:
        """Wait until each bank with a receipt for `version` has that version or the next one."""
        await self._wait_for_events("download", version, 1)
        list_events = self._trace.list_events
        async with asyncio.timeout(processes.TIMEOUT):
            while {each.client_index for each in list_events("receipt", version)} - {
                each.client_index for n in (0, 1) for each in list_events("download", version + n)
            }:
                await self._poll_processes()

    async def _wait_for_events(self, kind: str, version: int, count: int) -> None:
        async with asyncio.timeout(processes.TIMEOUT + version * self._workload.round_interval):
            while len(self._trace.list_events(kind, version)) < count:
                await self._poll_processes()

    async def _poll_processes(self) -> None:
        self._replicas.check_running()
        if self._timeline:
            self._timeline.record_sample()
        processes.check_processes(self._clients, self._log_path)
        await asyncio.sleep(_POLL_INTERVAL)

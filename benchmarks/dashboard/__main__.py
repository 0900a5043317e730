"""Times the dashboard's pages on one replica, and rounds with and without page requests.

python -m benchmarks.dashboard [--quick] [--banks N]
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.consortium.reports import load_reports
from benchmarks.dashboard.history import write_history
from benchmarks.replicas import create_replica_command
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.dashboard.budget import TIME_SHARE
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.update import Update
from fedspectra.protocol.wire import encode_update
from fedspectra.transport import Transport

PARAMETERS = {"weight": np.ones(16_384, np.float32)}
PAGES = {
    "round_panel": "/dashboard/round",
    "overview": "/dashboard/",
    "overview_all_versions": "/dashboard/?first=0",
    "bank": "/dashboard/bank?id=bank-00007",
    "bank_all_versions": "/dashboard/bank?id=bank-00007&first=0",
    "incidents": "/dashboard/incidents",
    "metrics": "/metrics",
    "status": "/v1/status",
}
REPEAT_COUNT = 3
REFRESH_INTERVAL = 5.0


class Consortium:
    """The operator and the banks of one running replica."""

    def __init__(self, directory: Path, reports: dict[str, ScoreReport], version: int) -> None:
        self.operator = Transport(directory / "operator")
        self.banks = {name: Transport(directory / "banks" / name) for name in reports}
        self._reports, self._version = reports, version

    async def run_round(self) -> None:
        await asyncio.gather(*map(self._submit_update, self.banks))
        await self.operator.request("GET", f"/v1/versions/next/header?after={self._version}")
        self._version += 1

    async def _submit_update(self, name: str) -> None:
        report = self._reports[name]
        update = Update(report.graph_version, PARAMETERS, report, ValidationMetrics())
        body = encode_update(name, self._version, update)
        await self.banks[name].request("POST", "/v1/updates", body)

    async def request_pages(self, names: list[str], interval: float) -> None:
        while True:
            for name in names:
                await self.operator.request("GET", PAGES[name])
            await asyncio.sleep(interval)


async def measure_seconds(operation: Callable[[], Awaitable[object]]) -> float:
    start = time.perf_counter()
    await operation()
    return time.perf_counter() - start


def summarize_milliseconds(durations: list[float]) -> dict[str, int]:
    functions = {"median": statistics.median, "mean": statistics.mean, "max": max}
    return {name: round(1000 * function(durations)) for name, function in functions.items()}


async def measure_pages(consortium: Consortium) -> dict[str, dict[str, int]]:
    results = {}
    for name, path in PAGES.items():
        durations = []
        for _ in range(REPEAT_COUNT):
            durations.append(
                await measure_seconds(lambda path=path: consortium.operator.request("GET", path))
            )
            # An operator reads a page before opening the next, and the time budget refills.
            await asyncio.sleep(durations[-1] / TIME_SHARE * path.startswith("/dashboard/"))
        results[name] = summarize_milliseconds(durations)
    return results


async def measure_rounds(consortium: Consortium, round_count: int) -> dict[str, dict[str, int]]:
    """Time back-to-back rounds under each kind of dashboard load, alternately."""
    loads = {
        "no_dashboard": [],
        "one_open_page": [(["round_panel", "overview"], REFRESH_INTERVAL)],
        "eight_scripts_without_pause": 8 * [(["bank_all_versions", "overview_all_versions"], 0)],
    }
    durations: dict[str, list[float]] = {name: [] for name in loads}
    for _ in range(REPEAT_COUNT):
        for name, requesters in loads.items():
            tasks = [asyncio.create_task(consortium.request_pages(*each)) for each in requesters]
            for _ in range(round_count):
                durations[name].append(await measure_seconds(consortium.run_round))
            for task in tasks:
                task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await task
    return {name: summarize_milliseconds(values) for name, values in durations.items()}


async def run_benchmark(
    directory: Path, recorded: bytes, bank_count: int, version_count: int, round_count: int
) -> dict[str, object]:
    names = [f"bank-{index:05d}" for index in range(bank_count)]
    account_counts = dict(
        zip(names, np.geomspace(1e6, 4e7, bank_count).astype(int).tolist(), strict=True)
    )
    rounds = RoundPolicy(round_interval=0, wait_for_all_clients=True)
    policy = Policy(model=ModelSpec(feature_names=("x",)), rounds=rounds)
    addresses = allocate_local_addresses(1)
    create_consortium(directory, policy, PARAMETERS, addresses, account_counts)
    kit = directory / "replicas" / addresses[0].name
    series = msgspec.json.decode(recorded, type=list[list[ScoreReport]])
    reports = {name: series[index % len(series)] for index, name in enumerate(names)}
    manifest_bytes = write_history(kit, reports, version_count)

    senders = {name: each[-1] for name, each in reports.items() if round_count}
    consortium = Consortium(directory, senders, version_count + 1)
    with subprocess.Popen(create_replica_command(kit), stdout=sys.stderr) as replica:
        try:
            startup = await measure_seconds(
                lambda: consortium.operator.request("GET", "/readyz", timeout=600)
            )
            if round_count:
                await consortium.run_round()
            command = [sys.executable, "-m", "fedspectra", "status", directory / "operator"]
            print_status = partial(subprocess.run, command, check=True, capture_output=True)
            result = {
                "bank_count": bank_count,
                "version_count": version_count,
                "manifest_bytes": manifest_bytes,
                "replica_startup_seconds": round(startup, 1),
                "page_milliseconds": await measure_pages(consortium),
                "status_command_milliseconds": summarize_milliseconds(
                    [
                        await measure_seconds(lambda: asyncio.to_thread(print_status))
                        for _ in range(REPEAT_COUNT)
                    ]
                ),
            }
            if round_count:
                result["round_milliseconds"] = await measure_rounds(consortium, round_count)
            return result
        finally:
            for transport in (consortium.operator, *consortium.banks.values()):
                await transport.close()
            replica.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="50 banks and 500 versions")
    parser.add_argument("--banks", type=int, default=1000)
    parser.add_argument("--versions", type=int, default=105_120)
    parser.add_argument("--rounds", type=int, default=8, help="per load; 0 times only the pages")
    parser.add_argument("--reports", type=Path, help="keeps the recorded reports for later runs")
    options = parser.parse_args()
    sizes = (50, 500, 3) if options.quick else (options.banks, options.versions, options.rounds)
    reports = load_reports(options.reports)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(run_benchmark(Path(directory), reports, *sizes))))


if __name__ == "__main__":
    main()

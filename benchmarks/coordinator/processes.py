"""Starting pinned processes, and reading the traces that they leave."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.coordinator.workload import WARM_UP_ROUND_COUNT, Workload

REPOSITORY = Path(__file__).parents[2]
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES = CORES[: max(len(CORES) // 2, 1)]
CLIENT_CORES = CORES[len(CORES) // 2 :]
RUN_TIMEOUT = 900


@dataclass(frozen=True)
class Measurement:
    """One run, without its warm-up rounds."""

    round_seconds: list[float]
    """From one version being available to the next being fetched by every client."""
    commit_seconds: list[float]
    """From the round's last accept to its commit. Empty for Flower."""
    rounds_per_hour: float
    cpu_seconds_per_round: float
    peak_bytes: int


@contextlib.contextmanager
def run_process(
    command: Sequence[object], cores: Sequence[int], log_path: Path, **environment: str
) -> Iterator[subprocess.Popen]:
    """Run `command` on `cores`, and terminate it at the end of the block."""
    with log_path.open("a") as log:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)],
            cwd=REPOSITORY,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", **environment},
            stdout=log,
            stderr=log,
        )
    with process:
        try:
            yield process
        finally:
            process.terminate()


def check_processes(processes: Sequence[subprocess.Popen], log_path: Path) -> None:
    """Raise if a process has failed."""
    if any(process.poll() for process in processes):
        raise RuntimeError(f"a process failed:\n{log_path.read_text()[-4000:]}")


def split_clients(workload: Workload) -> dict[int, range]:
    """Return the client indices of each client core, which runs them in one process."""
    cores = CLIENT_CORES[: workload.client_count]
    return {
        core: range(start, workload.client_count, len(cores)) for start, core in enumerate(cores)
    }


def read_measurement(workload: Workload, directory: Path) -> Measurement:
    """Combine the servers' and the clients' traces in `directory`."""
    servers = [json.loads(path.read_text()) for path in directory.glob("server-*.json")]
    last_fetches: dict[int, float] = {}
    for path in directory.glob("clients-*.json"):
        for version, fetched_at in json.loads(path.read_text()):
            last_fetches[version] = max(fetched_at, last_fetches.get(version, 0.0))

    def get_events(version: int) -> list[dict[str, float]]:
        return [server["versions"].get(str(version), {}) for server in servers]

    def get_available_time(version: int) -> float:
        return min(event["available"] for event in get_events(version) if "available" in event)

    def get_last_accept_time(version: int) -> float:
        events = [event for event in get_events(version) if "accepted" in event]
        return min(events, key=lambda event: (-event["update_count"], event["accepted"]))[
            "accepted"
        ]

    first, last = WARM_UP_ROUND_COUNT, workload.last_version
    versions = range(first + 1, last + 1)
    cpu_seconds = [sum(event["cpu"] for event in get_events(version)) for version in (first, last)]
    return Measurement(
        round_seconds=[last_fetches[n] - get_available_time(n - 1) for n in versions],
        commit_seconds=[
            get_available_time(n) - get_last_accept_time(n)
            for n in versions
            if any("accepted" in event for event in get_events(n))
        ],
        rounds_per_hour=3600
        * len(versions)
        / (get_available_time(last) - get_available_time(first)),
        cpu_seconds_per_round=(cpu_seconds[1] - cpu_seconds[0]) / len(versions),
        peak_bytes=max(server["peak_bytes"] for server in servers),
    )

"""Time the coordinator and Flower alternately on the same workloads."""

import argparse
import json
import resource
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.coordinator.fedspectra_run import run_fedspectra
from benchmarks.coordinator.flower_run import install_flower, run_flower
from benchmarks.coordinator.processes import CORES, SERVER_CORES, Measurement
from benchmarks.coordinator.workload import Workload

WORKLOADS = {
    "1000x64KB": Workload(1000, 64 << 10, round_count=15),
    "400x64KB": Workload(400, 64 << 10, round_count=15),
    "1000x1MB": Workload(1000, 1 << 20, round_count=4),
    "400x1MB": Workload(400, 1 << 20, round_count=4),
    "stragglers": Workload(400, 64 << 10, round_count=24, work_seconds=1.0, straggler_count=8),
    "flood": Workload(400, 64 << 10, round_count=15, has_flooding_client=True),
}
FLOWER_STRAGGLER_ROUND_COUNT = 2
"""Each of its rounds waits 10 s for the stragglers."""


def summarize_runs(runs: list[Measurement]) -> dict[str, object]:
    """Return the figures of all `runs` together, and each run's median."""
    rounds = np.concatenate([run.round_seconds for run in runs])
    commits = np.concatenate([run.commit_seconds for run in runs])
    summary = {
        "median_seconds": np.median(rounds),
        "p99_seconds": np.percentile(rounds, 99),
        "run_medians": [np.median(run.round_seconds) for run in runs],
        "rounds_per_hour": np.median([run.rounds_per_hour for run in runs]),
        "cpu_seconds_per_round": np.median([run.cpu_seconds_per_round for run in runs]),
        "peak_mib": max(run.peak_bytes for run in runs) / 2**20,
    }
    if len(commits):
        summary["commit_median_seconds"] = np.median(commits)
        summary["commit_p99_seconds"] = np.percentile(commits, 99)
    return {name: np.round(value, 3).tolist() for name, value in summary.items()}


def compare_systems(
    workload: Workload, repeat_count: int, options: argparse.Namespace, python: Path | None
) -> dict[str, object]:
    """Run both systems alternately. Without `python`, Flower's interpreter, run only ours."""
    flower_workload = workload
    if workload.straggler_count:
        flower_workload = replace(workload, round_count=FLOWER_STRAGGLER_ROUND_COUNT)
    own_runs, flower_runs = [], []
    for _ in range(repeat_count):
        own_runs.append(run_fedspectra(workload, options.data_directory))
        if python and not workload.has_flooding_client:
            cores = SERVER_CORES[: options.flower_cores]
            flower_runs.append(run_flower(flower_workload, python, cores))
    own = summarize_runs(own_runs)
    if not flower_runs:
        return {"fedspectra": own}
    flower = summarize_runs(flower_runs)
    return {
        "fedspectra": own,
        "flower": flower,
        "speedup": round(flower["median_seconds"] / own["median_seconds"], 2),
        "p99_speedup": round(flower["p99_seconds"] / own["p99_seconds"], 2),
        "throughput_ratio": round(own["rounds_per_hour"] / flower["rounds_per_hour"], 2),
        "memory_ratio": round(own["peak_mib"] / flower["peak_mib"], 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one run of 1,000 clients at 64 KB")
    parser.add_argument("--workload", action="append", choices=WORKLOADS)
    parser.add_argument("--repeats", type=int, help="runs of each system; 3, or 1 with --quick")
    parser.add_argument("--no-flower", action="store_true", help="time the coordinator only")
    parser.add_argument(
        "--flower-cores",
        type=int,
        default=1,
        help="how many of the servers' cores Flower's server uses; it is fastest on 1",
    )
    parser.add_argument(
        "--data-directory",
        type=Path,
        default=Path(tempfile.gettempdir()),
        help="where all three replicas keep their files",
    )
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    python = None if options.no_flower else install_flower()
    repeat_count = options.repeats or (1 if options.quick else 3)
    results = {}
    for name in options.workload or (["1000x64KB"] if options.quick else WORKLOADS):
        results[name] = compare_systems(WORKLOADS[name], repeat_count, options, python)
        print(name, json.dumps(results[name]), flush=True)
    # The memory target is stated for the largest workload.
    first = next(iter(results.values()))
    headline = {
        "speedup": first.get("speedup"),
        "memory_ratio": results.get("1000x1MB", first).get("memory_ratio"),
    }
    print(json.dumps({"cores": len(CORES), "workloads": results, **headline}))


if __name__ == "__main__":
    main()

"""Time the rounds of three replicas under a network of banks, and check every receipt and model."""

import argparse
import json
import resource
import tempfile
from dataclasses import asdict, replace
from pathlib import Path

from benchmarks.consortium.fedspectra_run import run_fedspectra
from benchmarks.consortium.flower_run import install_flower, run_flower
from benchmarks.consortium.measurement import summarize_runs
from benchmarks.consortium.options import add_workload_options, create_paced_workload
from benchmarks.consortium.processes import CORES, SERVER_CORES
from benchmarks.consortium.reports import enlarge_reports, extend_reports, load_reports
from benchmarks.consortium.workload import Workload


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_workload_options(parser)
    add = parser.add_argument
    add("--quick", action="store_true", help="one run of 2 rounds, not three of 5")
    add("--repeats", type=int, help="runs of each system")
    add("--rounds", type=int, help="measured rounds per run")
    add("--no-faults", action="store_true", help="omit the failover and the restart")
    add("--largest-reports", action="store_true", help="fill each report to its limit of 32 KiB")
    add("--flood", action="store_true", help="add a bank that floods the replicas")
    add("--flower", action="store_true", help="time back-to-back rounds beside Flower instead")
    add("--verify", action="store_true", help="time `verify` after back-to-back rounds instead")
    add("--data-directory", type=Path, default=tempfile.gettempdir(), help="for the replicas")
    return parser.parse_args()


def create_workload(options: argparse.Namespace) -> Workload:
    round_count = options.rounds or (2 if options.quick else 5)
    if options.flower or options.verify:
        return Workload(
            client_count=options.banks,
            model_bytes=options.model_kib << 10,
            round_count=round_count,
            round_interval=0.0,
            has_verification=options.verify,
        )
    workload = create_paced_workload(options, round_count)
    return replace(workload, has_faults=not options.no_faults, has_flooding_client=options.flood)


def main() -> None:
    options = parse_options()
    workload = create_workload(options)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    flower_python = install_flower() if options.flower else None
    reports = extend_reports(load_reports(options.reports), workload.measured_versions[-1] + 3)
    if options.largest_reports:
        reports = enlarge_reports(reports)
    own_runs, flower_runs = [], []
    for _ in range(options.repeats or (1 if options.quick else 3)):
        own_runs.append(run_fedspectra(workload, reports, options.data_directory))
        print(own_runs[-1], flush=True)
        if flower_python:  # Flower's server is fastest on one core.
            flower_runs.append(run_flower(workload, flower_python, SERVER_CORES[:1]))
    result = summarize_runs(own_runs)
    if flower_runs:
        flower = result["flower"] = summarize_runs(flower_runs)
        result["speedup"] = round(flower["round_seconds"] / result["round_seconds"], 2)
        result["throughput_ratio"] = round(result["rounds_per_hour"] / flower["rounds_per_hour"], 2)
    print(json.dumps({"cores": len(CORES), "workload": asdict(workload), **result}))


if __name__ == "__main__":
    main()

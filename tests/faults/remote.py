"""The load and the checker for replicas on other machines, whose faults the operator injects."""

import argparse
import asyncio
import json
import sys
from pathlib import Path

import numpy as np
import uvloop

from tests.faults.cluster import (
    ClusterSettings,
    create_account_counts,
    create_policy,
    observe_cluster,
    write_remote_consortium,
)
from tests.faults.load import Workload
from tests.faults.workload import create_parameters


def write_kits(options: argparse.Namespace) -> None:
    settings = ClusterSettings(
        account_counts=create_account_counts(options.clients),
        policy=create_policy(),
        parameters=create_parameters(options.model_kib * 256),
    )
    write_remote_consortium(options.directory, settings, options.hosts)


async def run_load(options: argparse.Namespace) -> dict:
    clients = sorted(path.name for path in (options.directory / "kits" / "banks").iterdir())
    settings = ClusterSettings(account_counts=dict.fromkeys(clients, 0))
    workload = Workload(training_time=options.training_time, stragglers=tuple(clients[::50]))
    async with observe_cluster(options.directory, settings) as cluster:
        await cluster.start_load(workload, options.processes)
        print("the load is running", flush=True)
        await asyncio.sleep(options.duration)
        await cluster.wait_for_contributions()
        violations = await cluster.check_promises()
    for violation in violations[:20]:
        print(violation)
    round_times = np.diff(cluster.record.list_commit_times())
    return {
        "clients": len(clients),
        "rounds": len(cluster.record.versions) - 1,
        "requests": len(cluster.record.exchanges),
        "median_round_seconds": round(float(np.median(round_times)), 2),
        "longest_round_seconds": np.sort(round_times)[:-21:-1].round(1).tolist(),
        "violations": len(violations),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="write the kits for replicas on HOSTS")
    prepare.add_argument("hosts", nargs="+")
    prepare.add_argument("--clients", type=int, default=400)
    prepare.add_argument("--model-kib", type=int, default=64)
    load = commands.add_parser("load", help="run the banks, then check the history")
    load.add_argument("--duration", type=float, default=300, help="seconds until the faults end")
    load.add_argument("--training-time", type=float, default=0.5, help="seconds; 2%% take 10x")
    load.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    if options.command == "prepare":
        write_kits(options)
    else:
        summary = uvloop.run(run_load(options))
        print(json.dumps(summary))
        sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    main()

"""The load and the checker for replicas on other machines, whose faults the operator injects."""

import argparse
import asyncio
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import uvloop

from tests.faults.checker import check_history_in_parallel
from tests.faults.checker.record import Record
from tests.faults.cluster import (
    ClusterSettings,
    create_account_counts,
    create_policy,
    observe_cluster,
    verify_versions,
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
    workload = Workload(
        training_time=options.training_time, stragglers=tuple(clients[::50]), is_stream=True
    )
    async with observe_cluster(options.directory, settings) as cluster:
        await cluster.start_load(workload, options.processes)
        print("the load is running", flush=True)
        await asyncio.sleep(options.duration)
        cluster.addresses = cluster.observer.configuration.current.replicas
        await cluster.wait_for_contributions()
        await cluster.stop_load()
        await cluster.observer.read_all_versions(list(cluster.observer.pools))
    history_directory = options.directory / "history"
    with ProcessPoolExecutor(options.processes, get_context("spawn")) as executor:
        violations, reconciled_versions = await asyncio.gather(
            asyncio.to_thread(check_history_in_parallel, history_directory, executor),
            verify_versions(options.directory),
        )
    record = Record(history_directory)
    for violation in violations[:20]:
        print(violation)
    commit_times = record.list_commit_times()
    return {
        "clients": len(clients),
        "rounds": len(record.versions) - 1,
        "requests": len(record.exchanges),
        "counted_updates": record.count_entries(),
        "recomputed_reconciliations": len(reconciled_versions),
        "first_commit_time": round(commit_times[0] + time.time() - time.monotonic(), 1),
        "each_round_seconds": np.diff(commit_times).round(2).tolist(),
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

"""The load and the checker for replicas on other machines, whose faults the operator injects."""

import argparse
import asyncio
import contextlib
import json
import re
import sys
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import uvloop

from fedspectra.operator import OperatorClient
from tests.faults.bank_machines import create_dataset_settings, run_bank_machines
from tests.faults.checker import check_history_in_parallel
from tests.faults.checker.record import Record
from tests.faults.cluster import (
    Cluster,
    ClusterSettings,
    create_account_counts,
    create_policy,
    observe_cluster,
    verify_versions,
    write_remote_consortium,
)
from tests.faults.history import HistoryWriter, PolicyChange, ScoreRequest, SigningKey
from tests.faults.load import Workload
from tests.faults.observer import TIMEOUT
from tests.faults.workload import create_parameters


def write_kits(options: argparse.Namespace) -> None:
    settings = ClusterSettings(
        account_counts=create_account_counts(options.clients),
        policy=create_policy(),
        parameters=create_parameters(options.model_kib * 256),
    )
    if options.dataset:
        settings = create_dataset_settings(options.dataset)
    write_remote_consortium(options.directory, settings, options.hosts)


async def run_load(options: argparse.Namespace) -> dict:
    clients = sorted(path.name for path in (options.directory / "kits" / "banks").iterdir())
    settings = ClusterSettings(account_counts=dict.fromkeys(clients, 0))
    workload = Workload(
        training_time=options.training_time, stragglers=tuple(clients[::50]), is_stream=True
    )
    async with observe_cluster(options.directory, settings) as cluster:
        await cluster.start_load(workload, options.processes)
        if options.standby:
            await cluster.start_standbys(workload)
        print("the load is running", flush=True)
        await asyncio.sleep(options.duration)
        cluster.addresses = cluster.observer.configuration.current.replicas
        await cluster.wait_for_contributions()
        await cluster.stop_load()
        return await check_run(cluster, options.processes)


async def run_banks(options: argparse.Namespace) -> dict:
    """Run a complete client and `serve` for each bank of the dataset, and check the history."""
    async with (
        observe_cluster(options.directory, ClusterSettings()) as cluster,
        run_bank_machines(cluster, options.dataset) as machines,
    ):
        await machines.wait_for_first_scores()
        print("the banks are running", flush=True)
        await asyncio.sleep(options.duration)
        await cluster.wait_for_contributions()
        await machines.compare_final_scores()
        await cluster.stop_load()
        return await check_run(cluster, options.processes)


async def record_change(options: argparse.Namespace) -> None:
    """Add the policy or the signing keys that a finished command published to the history."""
    end = time.monotonic()
    start = end - (time.time() - options.since)
    async with OperatorClient(options.directory / "kits" / "operator", TIMEOUT) as operator:
        records = [r for r in await operator.get_audit_log() if r.recorded_at > options.since]
    with contextlib.closing(HistoryWriter(options.directory / "history")) as history:
        if options.policy:
            (version,) = [int(each.subject.removeprefix("version ")) for each in records]
            history.write_event(PolicyChange(version, tomllib.loads(options.policy.read_text())))
        for record in records:
            if match := re.search(r"verification key (\S+), after version (\d+)", record.detail):
                history.write_event(SigningKey(match[1], int(match[2]), start, end))


async def check_run(cluster: Cluster, process_count: int) -> dict:
    """Read every version from every replica, check the history, and return the run's figures."""
    await cluster.observer.read_all_versions(list(cluster.observer.pools))
    await cluster.stop()
    history_directory = cluster.directory / "history"
    with ProcessPoolExecutor(process_count, get_context("spawn")) as executor:
        violations, _ = await asyncio.gather(
            asyncio.to_thread(check_history_in_parallel, history_directory, executor),
            verify_versions(cluster.directory),
        )
    record = Record(history_directory)
    for violation in violations[:20]:
        print(violation)
    commit_times = record.list_commit_times()
    return {
        "clients": len(record.clients),
        "rounds": len(record.versions) - 1,
        "requests": len(record.exchanges),
        "score_requests": len(record.events[ScoreRequest]),
        "skips": len(record.restores),
        "counted_updates": record.count_entries(),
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
    prepare.add_argument("--dataset", type=Path, help="enroll its banks, for the command `banks`")
    load = commands.add_parser("load", help="run the banks, then check the history")
    load.add_argument("--standby", action="store_true", help="give each bank a second client")
    load.add_argument("--training-time", type=float, default=0.5, help="seconds; 2%% take 10x")
    banks = commands.add_parser("banks", help="like load, with complete clients and `serve`")
    banks.add_argument("dataset", type=Path)
    change = commands.add_parser("record-change", help="record a new policy or signing key")
    change.add_argument("--since", type=float, required=True, help="the command's Unix start time")
    change.add_argument("--policy", type=Path, help="the file that `set-policy` was given")
    for command in (load, banks):
        command.add_argument("--duration", type=float, default=300, help="seconds of faults")
        command.add_argument("--processes", type=int, default=4)
    load.set_defaults(function=run_load)
    banks.set_defaults(function=run_banks)
    change.set_defaults(function=record_change)
    options = parser.parse_args()
    if options.command == "prepare":
        write_kits(options)
    elif summary := uvloop.run(options.function(options)):
        print(json.dumps(summary))
        sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    main()

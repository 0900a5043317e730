"""The load and the checker for replicas on other machines, whose faults the operator injects."""

import argparse
import asyncio
import contextlib
import itertools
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
from fedspectra.simulation.dataset import list_banks
from tests.faults.bank_systems import BankSystems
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
from tests.faults.history import HistoryWriter, PolicyChange, SigningKey
from tests.faults.load import Workload
from tests.faults.observer import OBSERVATION_INTERVAL, TIMEOUT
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
        return await check_run(cluster, options.processes)


async def observe_banks(options: argparse.Namespace) -> None:
    """Read from the replicas, export a part per version, and print faults in the scores."""
    banks = [
        BankSystems(options.directory / "banks" / name, snapshots)
        for name, snapshots in list_banks(options.dataset).items()
    ]
    async with observe_cluster(options.directory, ClusterSettings()) as cluster:
        for reader in itertools.cycle(banks):
            for bank in banks:
                bank.export_parts(cluster.observer.latest_version + 1)
            for message in await asyncio.to_thread(list, reader.check_scores()):
                print(f"{time.time():.1f} {reader.directory.name}: {message}", flush=True)
            await asyncio.sleep(OBSERVATION_INTERVAL)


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


async def check_banks(options: argparse.Namespace) -> dict:
    async with observe_cluster(options.directory, ClusterSettings()) as cluster:
        return await check_run(cluster, options.processes)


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
    load = commands.add_parser("load", help="run the banks, then check the history")
    load.add_argument("--duration", type=float, default=300, help="seconds until the faults end")
    load.add_argument("--training-time", type=float, default=0.5, help="seconds; 2%% take 10x")
    observe = commands.add_parser("observe", help="feed and observe recorded clients until killed")
    observe.add_argument("dataset", type=Path)
    change = commands.add_parser("record-change", help="record a new policy or signing key")
    change.add_argument("--since", type=float, required=True, help="the command's Unix start time")
    change.add_argument("--policy", type=Path, help="the file that `set-policy` was given")
    check = commands.add_parser("check", help="check the history after the clients have stopped")
    for command in (load, check):
        command.add_argument("--processes", type=int, default=4)
    load.set_defaults(function=run_load)
    observe.set_defaults(function=observe_banks)
    change.set_defaults(function=record_change)
    check.set_defaults(function=check_banks)
    options = parser.parse_args()
    if options.command == "prepare":
        write_kits(options)
    elif summary := uvloop.run(options.function(options)):
        print(json.dumps(summary))
        sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    main()

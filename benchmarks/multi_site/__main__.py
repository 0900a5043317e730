"""Run one step of the benchmark on this machine."""

import argparse
import asyncio
import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

from benchmarks.consortium.options import add_workload_options
from benchmarks.multi_site import synthetic


def write_kits(options: argparse.Namespace) -> None:
    """Write the consortium's kits, for replicas on HOSTS, to DIRECTORY/kits."""
    from fedspectra.learning import create_initial_parameters
    from fedspectra.protocol.policy import Policy, RoundPolicy
    from fedspectra.simulation.cluster.schema import infer_schema
    from fedspectra.simulation.dataset import list_banks
    from tests.faults.cluster import ClusterSettings, write_remote_consortium

    model, account_counts = infer_schema(list_banks(options.dataset))
    settings = ClusterSettings(
        account_counts=account_counts,
        policy=Policy(model=model, rounds=RoundPolicy(round_interval=0.0)),
        parameters=create_initial_parameters(model, 0),
    )
    write_remote_consortium(options.directory, settings, options.hosts)


def run_banks(options: argparse.Namespace) -> None:
    """Run one shard of the banks, and record their traffic in DIRECTORY/history."""
    from benchmarks.multi_site.banks import run_shard

    run_shard(options.directory, options.dataset, options.shard, options.shards, options.rounds)


def record_usage(options: argparse.Namespace) -> None:
    """Record the machine's busy cores, and the memory of PID and its children, until it exits."""
    path = options.directory / "usage" / f"{options.name}.jsonl"
    path.parent.mkdir(parents=True, exist_ok=True)
    parent = psutil.Process(options.pid)
    with path.open("a", buffering=1) as file:
        while parent.is_running():
            cores = psutil.cpu_percent(interval=0.5) * psutil.cpu_count() / 100
            with contextlib.suppress(psutil.NoSuchProcess):
                processes = [parent, *parent.children(recursive=True)]
                memory = sum(process.memory_info().rss for process in processes)
                print(json.dumps([time.time(), cores, memory]), file=file)


def report_run(options: argparse.Namespace) -> None:
    """Read every version from every replica, check the gathered history, and print the figures."""
    from benchmarks.multi_site.history import WallClockHistory
    from benchmarks.multi_site.report import summarize_run
    from tests.faults.cluster import verify_versions
    from tests.faults.observer import Observer

    async def read_all_versions() -> None:
        history = WallClockHistory(options.directory / "history")
        observer = Observer(options.directory / "kits" / "operator", history)
        with contextlib.closing(history):
            async with contextlib.aclosing(observer):
                await observer.read_all_versions(list(observer.pools))

    asyncio.run(read_all_versions())
    summary = summarize_run(options.directory, options.dataset)
    asyncio.run(verify_versions(options.directory))
    print(json.dumps(summary))
    sys.exit(bool(summary["violations"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, function) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(function=function)
        return command

    prepare = add_command("prepare", write_kits)
    prepare.add_argument("dataset", type=Path)
    prepare.add_argument("hosts", nargs="+")
    banks = add_command("banks", run_banks)
    banks.add_argument("dataset", type=Path)
    banks.add_argument("--rounds", type=int, default=40)
    synthetic_kits = add_command("prepare-synthetic", synthetic.write_kits)
    synthetic_kits.add_argument("hosts", nargs="+")
    add_workload_options(synthetic_kits)
    for command in (banks, add_command("synthetic-banks", synthetic.run_shard)):
        command.add_argument("--shard", type=int, default=0)
        command.add_argument("--shards", type=int, default=1)
    add_command("check", synthetic.check_shard)
    add_command("rounds", synthetic.report_rounds)
    usage = add_command("usage", record_usage)
    usage.add_argument("name", help="the machine's name in the report")
    usage.add_argument("pid", type=int)
    add_command("report", report_run).add_argument("dataset", type=Path)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()

"""Time paced rounds of three sites that are 30 to 80 ms apart, and check every receipt and model.

It creates network namespaces, so it needs Linux and root.
"""

import argparse
import asyncio
import contextlib
import json
import os
import resource
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.consortium import processes
from benchmarks.consortium.checks import check_versions
from benchmarks.consortium.fedspectra_run import LOG_FILE, MEMORY_DIRECTORY, write_consortium
from benchmarks.consortium.measurement import find_start
from benchmarks.consortium.reports import extend_reports, load_reports
from benchmarks.consortium.trace import Trace
from benchmarks.consortium.workload import Workload
from benchmarks.wide_area.network import ROUND_TRIPS, Host, create_network
from fedspectra.operator import OperatorClient
from fedspectra.protocol.kit import ReplicaAddress

_NAMESPACE_VARIABLE = "WIDE_AREA_HAS_NAMESPACE"
_KEEPALIVE_TIMEOUT = 50.0
_MAX_KEEPALIVE_SHARE = 0.5
"""Of the interval, so that idle connections close between two rounds, as they do in 5 minutes."""
_PERCENTILES = (50, 90, 100)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="2 rounds, not 5")
    add("--rounds", type=int, help="measured rounds")
    add("--banks", type=int, default=400)
    add("--interval", type=float, default=12.0, help="seconds between the starts of two rounds")
    add("--spread", type=float, default=0.8, help="training takes 0.2 s and up to this much more")
    add("--model-kib", type=int, default=137, help="in float32; updates are float16")
    add("--mbit", type=float, default=1000, help="the rate of each replica's link")
    add("--mtu", type=int, default=1500)
    add("--congestion-control", default="cubic")
    add("--no-idle-restart", action="store_true", help="set tcp_slow_start_after_idle to 0")
    add("--mailbox", action="store_true", help="add the reconciliation traffic")
    add("--reports", type=Path, help="keeps the recorded reports for later runs")
    add("--data-directory", type=Path, default=tempfile.gettempdir(), help="for the replicas")
    return parser


def start_processes(
    stack: contextlib.ExitStack,
    options: argparse.Namespace,
    directory: Path,
    reports: bytes,
    module: str = "benchmarks.consortium.client_process",
) -> list:
    """Start a replica and a third of the banks in each site, until `stack` closes."""
    sites = range(len(ROUND_TRIPS))
    replicas = [Host(f"127.1.{site}.1", site, options.mbit * 1e6 / 8) for site in sites]
    banks = [Host(f"127.1.{site}.2", site) for site in sites]
    prefixes = stack.enter_context(
        create_network(
            Host("127.1.0.3", 0),
            replicas + banks,
            options.mtu,
            options.congestion_control,
            not options.no_idle_restart,
        )
    )
    addresses = [ReplicaAddress(f"replica-{h.site + 1}", h.address, 8443, 2380) for h in replicas]
    write_consortium(create_workload(options), reports, directory, addresses)
    data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_directory)))
    keepalive_timeout = min(_MAX_KEEPALIVE_SHARE * options.interval, _KEEPALIVE_TIMEOUT)

    def start_module(host: Host, name: str, *arguments: object):
        command = [*prefixes[host], sys.executable, "-m", f"{__package__}.spans", directory, name]
        command += [keepalive_timeout, *arguments]
        return stack.enter_context(
            processes.run_process(command, processes.CORES, directory / LOG_FILE)
        )

    started = []
    for host, name in zip(replicas, (each.name for each in addresses), strict=True):
        arguments = [directory / "replicas" / name, "--data-directory", data / name]
        started.append(start_module(host, name, "fedspectra", "coordinator", *arguments))
    count = len(sites) * max(len(processes.CORES) // 8, 1)
    for index in range(count):
        host = banks[index % len(sites)]
        indices = range(index, options.banks, count)
        started.append(start_module(host, "banks", module, directory, *indices))
    return started


def create_workload(options: argparse.Namespace) -> Workload:
    return Workload(
        client_count=options.banks,
        model_bytes=options.model_kib << 10,
        round_count=options.rounds or (2 if options.quick else 5),
        round_interval=options.interval,
        work_seconds=0.2,
        spread_seconds=options.spread,
        has_mailbox_traffic=options.mailbox,
    )


async def run_rounds(workload: Workload, directory: Path, started: list) -> Trace:
    """Return the trace once every bank has the last version, after checking all versions."""
    trace, version = Trace(directory), workload.measured_versions[-1]
    async with asyncio.timeout(processes.TIMEOUT + version * workload.round_interval):
        while len(trace.list_events("download", version)) < workload.client_count:
            processes.check_processes(started, directory / LOG_FILE)
            await asyncio.sleep(0.5)
    async with OperatorClient(directory / "operator") as operator:
        await check_versions(workload, trace, operator, version)
    return trace


def print_steps(directory: Path, starts: list[float], interval: float) -> None:
    """Print each step's count per round, and the percentiles of its duration and of its end."""
    spans = defaultdict(list)
    for path in directory.glob("spans-*.jsonl"):
        for step, started_at, ended_at in map(json.loads, path.read_text().splitlines()):
            for start in starts:
                if start <= started_at < start + 0.9 * interval:
                    key = f"{step} {path.stem.removeprefix('spans-')}"
                    spans[key].append((ended_at - started_at, ended_at - start))
    print(f"{'step':34}{'count':>6}  {'ms: half, 90%, most':>20}  {'end: half, 90%, last':>20}")
    for key, values in sorted(spans.items(), key=lambda item: np.median(item[1], axis=0)[1]):
        durations, ends = np.percentile(values, _PERCENTILES, axis=0).T
        cells = "".join(f"{1000 * each:7.0f}" for each in (*durations, *ends))
        print(f"{key:34}{len(values) / len(starts):6.0f} {cells}")


def enter_namespace() -> None:
    """Restart this program in a network namespace of its own, unless it is in one."""
    if not os.environ.get(_NAMESPACE_VARIABLE):
        command = ["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "-"]
        command += [sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, os.environ | {_NAMESPACE_VARIABLE: "1"})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def main() -> None:
    options = create_parser().parse_args()
    enter_namespace()
    workload = create_workload(options)
    versions = workload.measured_versions
    reports = extend_reports(load_reports(options.reports), versions[-1] + 3)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY)))
        started = start_processes(stack, options, directory, reports)
        trace = asyncio.run(run_rounds(workload, directory, started))
        starts = [find_start(trace, version) for version in versions]
        print_steps(directory, starts, options.interval)
        log = (directory / LOG_FILE).read_text()
        times = {
            kind: [
                np.percentile([e.time - start for e in trace.list_events(kind, v)], _PERCENTILES)
                for v, start in zip(versions, starts, strict=True)
            ]
            for kind in ("receipt", "download")
        }
    rounds = np.array(times["download"])[:, -1]
    result = {f"{kind}_seconds": np.median(each, axis=0) for kind, each in times.items()} | {
        "lost_leaders": log.count("etcd lost its leader"),
        "each_round_seconds": rounds,
        "round_seconds": np.median(rounds),
    }
    print(json.dumps({key: np.round(value, 2).tolist() for key, value in result.items()}))


if __name__ == "__main__":
    main()

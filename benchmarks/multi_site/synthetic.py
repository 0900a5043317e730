"""The banks of `benchmarks.consortium`, on several machines whose clocks agree."""

import argparse
import asyncio
import contextlib
import itertools
import json
import resource
import signal
import sys
import time

from benchmarks.consortium import processes
from benchmarks.consortium.checks import check_versions
from benchmarks.consortium.fedspectra_run import LOG_FILE, start_clients, write_consortium
from benchmarks.consortium.measurement import find_start, measure_round
from benchmarks.consortium.options import create_paced_workload
from benchmarks.consortium.reports import extend_reports, load_reports
from benchmarks.consortium.trace import Trace
from benchmarks.consortium.workload import Workload
from fedspectra.operator import OperatorClient
from fedspectra.protocol.kit import ReplicaAddress

_PORT, _PEER_PORT = 8443, 2380
_REPORT_COUNT = 1000


def write_kits(options: argparse.Namespace) -> None:
    """Write the kits of banks without graphs, for one replica on each of HOSTS, to DIRECTORY."""
    addresses = [
        ReplicaAddress(f"replica-{number}", host, _PORT + number, _PEER_PORT + number)
        for number, host in enumerate(options.hosts, 1)
    ]
    workload = create_paced_workload(options, 0)
    reports = extend_reports(load_reports(options.reports), _REPORT_COUNT)
    options.directory.mkdir(parents=True)
    write_consortium(workload, reports, options.directory, addresses)


def run_shard(options: argparse.Namespace) -> None:
    """Run one shard of the banks without graphs, in one process per core, until interrupted."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    directory, shard = options.directory, slice(options.shard, None, options.shards)
    groups = processes.split_clients(Workload.read(directory), processes.CORES, shard)
    with contextlib.ExitStack() as stack:
        clients = start_clients(stack, directory, groups)
        while True:
            processes.check_processes(clients, directory / LOG_FILE)
            time.sleep(1)


def check_shard(options: argparse.Namespace) -> None:
    """Check every model, and the receipts in the trace files of DIRECTORY."""

    async def check_all_versions() -> int:
        workload, trace = Workload.read(options.directory), Trace(options.directory)
        async with OperatorClient(options.directory / "operator", timeout=120) as operator:
            version = (await operator.get_status()).head.version
            await check_versions(workload, trace, operator, version)
        return version

    print(f"versions 1 to {asyncio.run(check_all_versions())} are correct")


def report_rounds(options: argparse.Namespace) -> None:
    """Print each round's times, from the trace files of all shards in DIRECTORY."""
    workload, trace = Workload.read(options.directory), Trace(options.directory)
    for version in itertools.count(1):
        if not trace.list_events("download", version):
            return
        times = measure_round(workload, trace, version)._asdict()
        times["started_at"] = find_start(trace, version)
        print(json.dumps({"version": version} | {k: round(v, 2) for k, v in times.items()}))

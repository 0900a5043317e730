"""Time the delivery of a history between every two banks, and the rounds beside it.

It takes the options of `benchmarks.wide_area`, and needs Linux and root like that.
"""

import asyncio
import contextlib
import json
import re
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.consortium.fedspectra_run import LOG_FILE, MEMORY_DIRECTORY
from benchmarks.consortium.measurement import find_start
from benchmarks.consortium.reports import extend_reports, load_reports
from benchmarks.consortium.trace import Trace
from benchmarks.mailbox.banks import SETTINGS_FILE, START_VERSION
from benchmarks.reconciliation.traffic import ITEM_BYTES
from benchmarks.wide_area import __main__ as wide_area


def read_usage(replicas: list[psutil.Process]) -> np.ndarray:
    """Return each replica's resident MiB, their peak, its link's MB in and out, and CPU seconds."""
    rows = []
    for replica in replicas:
        tree = [replica, *(each for each in replica.children() if each.name() != "etcd")]
        status = "".join(Path(f"/proc/{each.pid}/status").read_text() for each in tree)
        memory = [sum(map(int, re.findall(rf"Vm{key}:\s*(\d+)", status))) for key in ("RSS", "HWM")]
        link = re.search(r"tun\d+:(.*)", Path(f"/proc/{replica.pid}/net/dev").read_text())[
            1
        ].split()
        traffic = int(link[0]) / 1e6, int(link[8]) / 1e6
        rows.append([memory[0] / 1024, memory[1] / 1024, *traffic, sum(replica.cpu_times()[:2])])
    return np.array(rows)


def summarize_events(trace: Trace, kind: str, version: int, start: float) -> dict:
    """Return how many banks have the event, and its median and last time since `start`."""
    times = [each.time - start for each in trace.list_events(kind, version)]
    seconds = np.percentile(times, (50, 100)).round(1).tolist() if times else None
    return {"banks": len(times), "seconds": seconds}


def main() -> None:
    parser = wide_area.create_parser()
    parser.description = __doc__
    parser.add_argument("--gigabytes", type=float, default=2.4, help="of all histories")
    parser.add_argument("--item-bytes", type=int, default=ITEM_BYTES, help="per pair and round")
    parser.set_defaults(interval=30.0, rounds=4)
    options = parser.parse_args()
    if options.quick:
        options.banks, options.gigabytes, options.interval, options.rounds = 30, 0.02, 8.0, 3
    wide_area.enter_namespace()
    workload = wide_area.create_workload(options)
    last_version = workload.measured_versions[-1]
    reports = extend_reports(load_reports(options.reports), last_version + 3)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY)))
        history_bytes = options.gigabytes * 1e9 / options.banks**2
        settings = {"history_bytes": history_bytes, "item_bytes": options.item_bytes}
        (directory / SETTINGS_FILE).write_text(json.dumps(settings))
        started = wide_area.start_processes(
            stack, options, directory, reports, f"{__package__}.banks"
        )
        replicas, trace = [psutil.Process(each.pid) for each in started[:3]], Trace(directory)
        while not trace.list_events("download", START_VERSION):
            wide_area.processes.check_processes(started, directory / LOG_FILE)
            time.sleep(0.5)
        before, log_start = read_usage(replicas), len((directory / LOG_FILE).read_text())
        trace = asyncio.run(wide_area.run_rounds(workload, directory, started))
        usage, log = read_usage(replicas), (directory / LOG_FILE).read_text()[log_start:]
        print(*re.findall(".*(?:WARNING|ERROR).*", log)[-20:], sep="\n")
        starts = {base: find_start(trace, base + 1) for base in range(1, last_version)}
        result = {
            "histories": summarize_events(trace, "histories", START_VERSION, starts[START_VERSION]),
            "live": {i: summarize_events(trace, "live", i, start) for i, start in starts.items()},
            "rounds": {i: summarize_events(trace, "download", i + 1, t) for i, t in starts.items()},
            "memory_growth_mib": (usage[:, 1] - before[:, 0]).round().tolist(),
            "link_mb_in_out": (usage - before)[:, 2:4].round().tolist(),
            "cpu_seconds": (usage - before)[:, 4].round().tolist(),
            "lost_leaders": log.count("etcd lost its leader"),
        }
    print(json.dumps(result))


if __name__ == "__main__":
    main()

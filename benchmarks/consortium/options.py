"""The command-line options that describe the banks."""

import argparse
from pathlib import Path

from benchmarks.consortium.workload import Workload


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--banks", type=int, default=400, help="banks beyond the first 400 are small")
    add("--interval", type=float, help="seconds between rounds; 12 + banks / 1000 + spread")
    add("--spread", type=float, default=0.0, help="seconds over which the updates arrive")
    add("--straggler-share", type=float, default=0.02, help="these train for 10 s, not 1 s")
    add("--unlabelled-share", type=float, default=0.5, help="of the small banks")
    add("--no-mailbox", action="store_true", help="omit the reconciliation traffic")
    add("--model-kib", type=int, default=100, help="in float32; updates are float16")
    add("--reports", type=Path, help="keeps the recorded reports for later runs")


def create_paced_workload(options: argparse.Namespace, round_count: int) -> Workload:
    return Workload(
        client_count=options.banks,
        model_bytes=options.model_kib << 10,
        round_count=round_count,
        round_interval=options.interval or 12 + options.banks / 1000 + options.spread,
        work_seconds=1.0,
        spread_seconds=options.spread,
        straggler_share=options.straggler_share,
        unlabelled_share=options.unlabelled_share,
        has_mailbox_traffic=not options.no_mailbox,
    )

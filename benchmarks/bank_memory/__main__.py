"""`python -m benchmarks.bank_memory [--quick] [--accounts N] [--memory-gib N]`"""

import argparse
import os
import tempfile
from pathlib import Path

from benchmarks.bank_memory.control_group import create_memory_group
from benchmarks.bank_scale.processes import limit_cores, print_result, run_measured


def main() -> None:
    parser = argparse.ArgumentParser(description="A bank's memory on 8 cores. Needs Linux.")
    parser.add_argument("--quick", action="store_true", help="400,000 accounts and 8 parts")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--parts", type=int, default=24, help="0 only sets up, on all cores")
    parser.add_argument("--directory", type=Path, help="keep the bank here; a later call restarts")
    parser.add_argument("--memory-gib", type=float, help="the limit of the client's control group")
    parser.add_argument("--round-interval", type=float, default=20.0, help="seconds")
    arguments = parser.parse_args()
    if arguments.quick:
        arguments.accounts, arguments.parts = 400_000, 8
    all_cores = os.sched_getaffinity(0)
    if arguments.parts:
        limit_cores()  # Polars and Numba read their thread counts when they are imported.
    other_cores = all_cores - os.sched_getaffinity(0) or all_cores
    from benchmarks.bank_memory.phases import measure_phases
    from benchmarks.live_scores.feed import PartFeed

    with (
        tempfile.TemporaryDirectory() as name,
        create_memory_group(arguments.memory_gib) as launcher,
    ):
        directory = arguments.directory or Path(name, "bank")
        feed = PartFeed(directory, arguments.accounts, has_inbound_transfers=True)
        if not feed.dataset.directory.exists():
            run_measured("-m", "fedspectra.simulation.prepare")
            feed.dataset.write_window(thread_count=len(os.sched_getaffinity(0)))
        print_result(
            measure_phases(feed, launcher, other_cores, arguments.parts, arguments.round_interval)
        )


if __name__ == "__main__":
    main()

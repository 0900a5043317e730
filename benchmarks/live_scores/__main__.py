"""`python -m benchmarks.live_scores [--quick] [--suite NAME] [--accounts N] [--parts N]`"""

import argparse
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.bank_scale.processes import limit_cores, limit_memory, print_result, run_measured


def main() -> None:
    parser = argparse.ArgumentParser(description="Live scores on 8 cores. Needs Linux.")
    parser.add_argument("--quick", action="store_true", help="400,000 accounts and 8 parts")
    parser.add_argument("--suite", choices=["day", "peer", "serving", "versions"], default="day")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument(
        "--parts", type=int, default=24, help="or versions. 0 only sets up, on all cores"
    )
    parser.add_argument(
        "--directory", type=Path, help="keep the bank here; a later call adds to its figures"
    )
    parser.add_argument(
        "--memory-gib", type=float, help="occupy all other memory; only for an idle machine"
    )
    parser.add_argument("--round-interval", type=float, default=10.0, help="seconds")
    parser.add_argument(
        "--parts-only", action="store_true", help="day: stop after the pass and the ordinary parts"
    )
    parser.add_argument("--pause", type=float, default=1.0, help="day: seconds between two parts")
    arguments = parser.parse_args()
    if arguments.quick:
        arguments.accounts, arguments.parts = 400_000, 8
    if arguments.parts:
        limit_cores()  # Polars and Numba read their thread counts when they are imported.
    from benchmarks.live_scores.comparison import compare_with_peer
    from benchmarks.live_scores.day import measure_day
    from benchmarks.live_scores.feed import PartFeed
    from benchmarks.live_scores.serving import measure_serving
    from benchmarks.live_scores.versions import measure_versions

    with tempfile.TemporaryDirectory() as name:
        feed = PartFeed(arguments.directory or Path(name, "bank"), arguments.accounts)
        if not feed.dataset.directory.exists():
            run_measured("-m", "fedspectra.simulation.prepare")
            feed.dataset.write_window(thread_count=16)
        suites = {
            "day": partial(
                measure_day,
                round_interval=arguments.round_interval,
                pause_seconds=arguments.pause,
                is_last=not arguments.parts_only,
            ),
            "peer": compare_with_peer,
            "versions": measure_versions,
            "serving": partial(measure_serving, round_interval=arguments.round_interval),
        }
        with limit_memory(arguments.memory_gib):
            print_result(suites[arguments.suite](feed, arguments.parts))


if __name__ == "__main__":
    main()

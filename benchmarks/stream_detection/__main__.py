"""Recall, delay and false incidents on streams, against a volume and freshness monitor.

python -m benchmarks.stream_detection [--quick] [--seeds N ...] [--traffic DIR] [DATASET ...]

A DATASET has `banks/` as `fedspectra simulate` reads it, and a `truth.json` (see feeds.py).
"""

import argparse
import json
import multiprocessing
from collections import defaultdict
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.stream_detection import scenarios, traffic
from benchmarks.stream_detection.feeds import read_feed
from benchmarks.stream_detection.replay import BankRun, read_and_report, report_feed
from benchmarks.stream_detection.summary import summarize_outcomes
from benchmarks.stream_detection.variants import evaluate_variants, list_variants

CONCURRENT_CONSORTIUM_COUNT = 12


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("datasets", nargs="*", type=Path)
    parser.add_argument("--seeds", nargs="*", type=int, help="of generated consortia")
    parser.add_argument("--traffic", type=Path, help="directory of the files of traffic.py")
    parser.add_argument("--history-days", nargs="*", type=int, default=[10], help="for --traffic")
    parser.add_argument("--reconcile", action="store_true", help="also with a dataset's totals")
    parser.add_argument("--ablate", action="store_true", help="also by statistic, and looser")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--quick", action="store_true")
    arguments = parser.parse_args()
    if arguments.seeds is None:
        arguments.seeds = [] if arguments.datasets or arguments.traffic else [100]
    return arguments


def report_consortium(
    arguments: argparse.Namespace, executor: Executor, suite: str, source: Path | int
) -> list[BankRun]:
    """Return the banks' reports. `source` is a seed, a dataset, or the days of history."""
    if suite == "generated":
        sizes = (12, 72, 5000) if arguments.quick else (len(scenarios.SCENARIOS), 576, 60_000)
        feeds = scenarios.generate_feeds(
            source, *sizes[:2], min_account_count=sizes[2], size_ratio=8
        )
        feeds = (scenarios.apply_scenario(feed, index, source) for index, feed in enumerate(feeds))
        return list(executor.map(report_feed, feeds))
    if suite == "traffic":
        read_bank = partial(traffic.read_traffic_feed, arguments.traffic, source)
        bank_ids = traffic.list_traffic_banks(arguments.traffic)
        return list(executor.map(partial(read_and_report, read_bank), bank_ids))
    banks = sorted((source / "banks").iterdir())
    member_ids = [bank.name for bank in banks] if arguments.reconcile else ()
    return list(executor.map(partial(read_and_report, read_feed, member_ids=member_ids), banks))


def main() -> None:
    arguments = parse_arguments()
    consortia = [("generated", seed) for seed in arguments.seeds]
    consortia += [("datasets", directory) for directory in arguments.datasets]
    consortia += [("traffic", days) for days in arguments.history_days if arguments.traffic]
    outcomes = defaultdict(lambda: defaultdict(list))
    with (
        ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor,
        ThreadPoolExecutor(CONCURRENT_CONSORTIUM_COUNT) as threads,
    ):

        def evaluate_consortium(consortium: tuple[str, Path | int]) -> tuple[dict, list[str]]:
            runs = report_consortium(arguments, executor, *consortium)
            variants = list_variants(bool(runs[0].totals), arguments.ablate)
            return executor.submit(evaluate_variants, runs, variants).result()

        evaluations = zip(consortia, threads.map(evaluate_consortium, consortia), strict=True)
        for (suite, source), (by_variant, false_incidents) in evaluations:
            for description in false_incidents:
                print(f"False incident: {suite} {source} {description}")
            for name, values in by_variant.items():
                outcomes[suite][name] += values
    results = {
        suite: {name: summarize_outcomes(values) for name, values in by_variant.items()}
        for suite, by_variant in outcomes.items()
    }
    for suite, by_variant in results.items():
        for name, result in by_variant.items():
            print(
                f"{suite}, {name}: caught {result.get('caught', 0):.1%} of {result['incidents']}; "
                f"{result['false_incidents']} false in {result['healthy_bank_days']} bank-days"
            )
    print(json.dumps(results))


if __name__ == "__main__":
    main()

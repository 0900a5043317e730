"""Recall, delay and false incidents on streams, against a volume and freshness monitor.

python -m benchmarks.stream_detection [--quick] [--seeds N ...] [--traffic DIR] [DATASET ...]

A DATASET has `banks/` as `fedspectra simulate` reads it, and a `truth.json` (see feeds.py).
"""

import argparse
import json
import multiprocessing
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.stream_detection import scenarios, summary, traffic, volume_monitor
from benchmarks.stream_detection.feeds import read_feed
from benchmarks.stream_detection.replay import (
    BankRun,
    decide_consortium,
    read_and_report,
    report_feed,
)
from fedspectra.protocol.policy import WeightingPolicy


def replay_consortia(
    arguments: argparse.Namespace, executor: Executor
) -> Iterator[tuple[str, list[BankRun]]]:
    """Yield the name of each consortium's suite, and its banks' reports."""
    for seed in arguments.seeds:
        sizes = (6, 72, 3000) if arguments.quick else (len(scenarios.SCENARIOS), 576, 30_000)
        feeds = scenarios.generate_feeds(seed, *sizes[:2], min_account_count=sizes[2], size_ratio=8)
        feeds = (scenarios.apply_scenario(feed, index, seed) for index, feed in enumerate(feeds))
        yield "generated", list(executor.map(report_feed, feeds))
    for directory in arguments.datasets:
        banks = sorted((directory / "banks").iterdir())
        yield "datasets", list(executor.map(partial(read_and_report, read_feed), banks))
    for history_days in arguments.history_days if arguments.traffic else ():
        read_bank = partial(traffic.read_traffic_feed, arguments.traffic, history_days)
        banks = traffic.list_traffic_banks(arguments.traffic)
        yield "traffic", list(executor.map(partial(read_and_report, read_bank), banks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("datasets", nargs="*", type=Path)
    parser.add_argument("--seeds", nargs="*", type=int, help="of generated consortia")
    parser.add_argument("--traffic", type=Path, help="directory of the files of traffic.py")
    parser.add_argument("--history-days", nargs="*", type=int, default=[10], help="for --traffic")
    parser.add_argument("--false-incident-rate", type=float, default=1.0)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--quick", action="store_true")
    arguments = parser.parse_args()
    if arguments.seeds is None:
        arguments.seeds = [] if arguments.datasets or arguments.traffic else [100]

    policy = WeightingPolicy(false_incident_rate=arguments.false_incident_rate)
    outcomes = defaultdict(lambda: defaultdict(list))
    with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
        for suite, runs in replay_consortia(arguments, executor):
            decide_consortium(runs, policy)
            for run in runs:
                detected = summary.collect_outcomes(run, np.array(run.flags))
                outcomes[suite]["fedspectra"].append(detected | summary.collect_diagnoses(run))
                for name, thresholds in volume_monitor.SETTINGS.items():
                    flags = volume_monitor.flag_steps(run.monitor_scores, thresholds)
                    outcomes[suite][f"monitor, {name}"].append(summary.collect_outcomes(run, flags))
    results = {
        suite: {name: summary.summarize_outcomes(each) for name, each in by_detector.items()}
        for suite, by_detector in outcomes.items()
    }
    for suite, by_detector in results.items():
        for name, result in by_detector.items():
            print(
                f"{suite}, {name}: caught {result.get('caught', 0):.0%} of {result['incidents']}; "
                f"{result['false_incidents']} false in {result['healthy_bank_days']} bank-days"
            )
    print(json.dumps(results))


if __name__ == "__main__":
    main()

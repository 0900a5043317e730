"""Recall, delay and false alarms of the detector on streams, with reconciliation.

python -m benchmarks.stream_detection [--quick] [CONSORTIUM ...]

A CONSORTIUM is a dataset directory, with `banks/` as `fedspectra simulate` reads it and a
`truth.json` (see feeds.py), or GENERATOR:FIRST_SEED[-LAST_SEED][:OPTION=NUMBER...]:

    generated         `fedspectra generate --append`, with a fault or a benign event per bank
    held_out          an independent generator
    clearing_network  an independent generator of a network with many small banks
    traffic           the public event streams in --traffic; the seed is the days of history
    any other         that workload of the generate.py in --streams
"""

import argparse
import json
import multiprocessing
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.stream_detection.evaluation import DETECTOR, evaluate_consortium
from benchmarks.stream_detection.generators import parse_consortia
from benchmarks.stream_detection.summary import summarize_outcomes

QUICK_CONSORTIA = (
    "generated:0:banks=12:steps=72:min_accounts=5000",
    "held_out:0:banks=8:max_accounts=50000:days=1",
)
DEFAULT_CONSORTIA = ("generated:100", "held_out:100")
PRINTED_RATES = {
    "caught": "caught",
    "caught_running_feeds": "without stopped feeds",
    "in_time": "in time",
    "faulty_rounds_flagged": "faulty rounds flagged",
    "faulty_rows_trusted": "faulty rows at a trust above 0.5",
    "flagged_an_hour_later": "still flagged an hour later",
    "rounds_between_faults_flagged": "between faults",
    "healthy_rounds_flagged": "healthy",
    "healthy_deliveries_distrusted": "healthy deliveries with trust below 0.5",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("consortia", nargs="*", type=parse_consortia)
    parser.add_argument("--cache", type=Path, help="keeps the generated datasets for later runs")
    parser.add_argument("--streams", type=Path, help="directory of an external generate.py")
    parser.add_argument("--traffic", type=Path, help="directory of the files of traffic.py")
    parser.add_argument(
        "--records",
        type=Path,
        help="keeps the banks' updates; those that it has are only decided again",
    )
    parser.add_argument(
        "--reconciled-period",
        type=int,
        default=1,
        help="every so many banks take part in reconciliation; none with 0",
    )
    parser.add_argument("--declared", action="store_true", help="each bank has its [feed] section")
    parser.add_argument(
        "--control-totals",
        type=int,
        metavar="PERIOD",
        help="each bank has input.control_totals, with periods of this multiple of 300 seconds",
    )
    parser.add_argument("--matching", action="store_true", help="reconciled banks match rows too")
    parser.add_argument("--sources", action="store_true", help="also without matching, and counts")
    parser.add_argument("--ablate", action="store_true", help="also without each statistic")
    parser.add_argument("--monitor", action="store_true", help="also a volume monitor")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--quick", action="store_true")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    defaults = map(parse_consortia, QUICK_CONSORTIA if arguments.quick else DEFAULT_CONSORTIA)
    consortia = [each for group in arguments.consortia or defaults for each in group]
    # Each consortium has a process, so more threads would only compete with the others.
    for name in ("POLARS_MAX_THREADS", "NUMBA_NUM_THREADS", "OMP_NUM_THREADS"):
        os.environ[name] = "1"
    evaluations, context = defaultdict(list), multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as default_cache,
        ProcessPoolExecutor(arguments.processes, context) as executor,
    ):
        arguments.cache = arguments.cache or Path(default_cache)
        results = executor.map(partial(evaluate_consortium, arguments), consortia)
        for consortium, (outcomes, events) in zip(consortia, results, strict=True):
            print("".join(f"{consortium.name} {event}\n" for event in events), end="", flush=True)
            evaluations[Path(consortium.generator).name].append(outcomes)
    evaluations["all"] = [each for group in evaluations.values() for each in group]
    summaries = defaultdict(dict)
    for generator, group in evaluations.items():
        for variant in sorted(set().union(*group)):
            # A consortium has no ablation of a statistic that never alarmed in it.
            outcomes = (bank for each in group for bank in each.get(variant, each[DETECTOR]))
            summaries[generator][variant] = summary = summarize_outcomes(outcomes)
            rates = (f"{text} {summary.get(key, 0):.1%}" for key, text in PRINTED_RATES.items())
            print(
                f"{generator}, {variant}: {summary['incidents']} faults, {', '.join(rates)}; "
                f"{summary['false_alarms']} false alarms in {summary['healthy_bank_days']} "
                f"bank-days ({summary['false_alarms_per_400_bank_days']} per 400), "
                f"{summary['silent_feed_alarms']} of them during a silence of the feed"
            )
    print(json.dumps(summaries))


if __name__ == "__main__":
    main()

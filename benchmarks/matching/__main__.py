"""Recall, false alarms, traffic and time of matching.

python -m benchmarks.matching [--quick] [--with-detector] [--set NAME=JSON ...] [CONSORTIUM ...]

`python -m benchmarks.stream_detection --help` describes CONSORTIUM, --cache and --streams.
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

import msgspec

from benchmarks.matching.replay import replay_matching
from benchmarks.matching.vendor import parse_defect
from benchmarks.stream_detection.generators import parse_consortia
from benchmarks.stream_detection.summary import (
    summarize_outcomes,
)
from fedspectra.matching.parameters import Parameters

QUICK_CONSORTIUM = "clearing_network:0:bank_count=12:stream_days=0.25"
DEFAULT_CONSORTIUM = "held_out:100"


def parse_setting(text: str) -> tuple[str, object]:
    """Return the field of `Parameters` and its value in `text`, which is `NAME=JSON`."""
    name, value = text.split("=")
    return name, msgspec.json.decode(value, type=Parameters.__annotations__[name])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("consortia", nargs="*", type=parse_consortia)
    parser.add_argument("--cache", type=Path)
    parser.add_argument("--streams", type=Path)
    parser.add_argument("--set", type=parse_setting, action="append", default=[])
    parser.add_argument("--with-detector", action="store_true", help="also run all other tests")
    parser.add_argument("--period", type=int, default=1, help="every so many banks take part")
    parser.add_argument("--vendor-defect", type=parse_defect, metavar="KIND:RATE:FIRST:LAST")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--quick", action="store_true")
    arguments = parser.parse_args()
    default = parse_consortia(QUICK_CONSORTIUM if arguments.quick else DEFAULT_CONSORTIUM)
    consortia = [each for group in arguments.consortia for each in group] or default
    for name in ("POLARS_MAX_THREADS", "NUMBA_NUM_THREADS", "OMP_NUM_THREADS"):
        os.environ[name] = "1"
    outcomes, costs = defaultdict(list), defaultdict(dict)
    with (
        tempfile.TemporaryDirectory() as default_cache,
        ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor,
    ):
        arguments.cache = arguments.cache or Path(default_cache)
        results = executor.map(partial(replay_matching, arguments), consortia)
        for consortium, (by_variant, events, cost) in zip(consortia, results, strict=True):
            print("".join(f"{consortium.name}, {event}\n" for event in events), end="", flush=True)
            for name in (Path(consortium.generator).name, "all"):
                costs[name] = {key: max(cost[key], costs[name].get(key, 0)) for key in cost}
                for variant, values in by_variant.items():
                    outcomes[f"{name}, {variant}"] += values
    summaries = {name: summarize_outcomes(values) for name, values in sorted(outcomes.items())}
    print(json.dumps(summaries | {"costs": costs}))


if __name__ == "__main__":
    main()

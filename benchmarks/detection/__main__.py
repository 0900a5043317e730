"""Run `python -m benchmarks.detection [--quick] [--data DIRECTORY] [FAMILY ...]`.

Each bank is generated healthy and with one fault. A consortium is replayed through `weigh_round`
once per disjoint 5% of its banks, with those banks corrupted.
"""

import argparse
import json
import operator
import os
from functools import partial
from pathlib import Path

import polars as pl

from benchmarks.detection.consortia import (
    FAMILIES,
    SMALL_BANK_COUNT,
    Source,
    create_executor,
    list_jobs,
)
from benchmarks.detection.replay import replay_consortium
from benchmarks.detection.summary import add_detection_columns, summarize_rows, tabulate_recall

SPECTRAL_NAMES = ("partner_affinity", "account_affinity")
PUBLIC_SEED_MULTIPLE = 2
"""A public graph has few banks, so it is partitioned more often."""


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("families", nargs="*", help=f"default: {', '.join(FAMILIES)}")
    parser.add_argument("--quick", action="store_true", help="40 banks and one seed")
    parser.add_argument("--data", type=Path, help="directory of the public graphs")
    parser.add_argument("--seed", type=int, default=9700, help="the first seed")
    parser.add_argument("--ablate", action="store_true", help="also without the spectral scores")
    parser.add_argument("--banks", type=int, default=200)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--processes", type=int, default=min(len(os.sched_getaffinity(0)), 8))
    return parser.parse_args()


def run_family(family, arguments, executor):
    """Return the replayed rows of every consortium of `family`."""
    bank_count, seed_count = (40, 1) if arguments.quick else (arguments.banks, arguments.seed_count)
    seed_count *= PUBLIC_SEED_MULTIPLE if family == "public" else 1
    replays = []
    for position, (generator, mode) in enumerate(FAMILIES[family]):
        for index in range(seed_count):
            source = Source(generator, mode, arguments.seed + position * seed_count + index)
            jobs = list_jobs(source, bank_count, arguments.data)
            cases = list(executor.map(operator.call, jobs))
            replay = partial(executor.submit, replay_consortium)
            replays += [
                replay(cases, str(source), "1 round", 1),
                replay(cases, str(source), "2 rounds", 2),
            ]
            if arguments.ablate:
                setting = "2 rounds, no spectral scores"
                replays.append(replay(cases, str(source), setting, 2, SPECTRAL_NAMES))
            for start in range(0, len(cases), SMALL_BANK_COUNT):
                small = cases[start : start + SMALL_BANK_COUNT]
                replays.append(replay(small, f"{source} {start}", "2 rounds, 10 banks", 2))
    rows = pl.concat([each.result() for each in replays], how="diagonal_relaxed")
    return {
        name: add_detection_columns(part)
        for (name,), part in rows.group_by("setting", maintain_order=True)
    }


def main():
    arguments = parse_arguments()
    families = arguments.families or [
        name for name in FAMILIES if name != "public" or arguments.data
    ]
    results = {}
    with create_executor(arguments.processes) as executor:
        for family in families:
            settings = run_family(family, arguments, executor)
            results[family] = {name: summarize_rows(rows) for name, rows in settings.items()}
            rows = settings["2 rounds"]
            results[family]["false_flags_by_consortium"] = [
                summarize_rows(part)["false_flags"][0] for part in rows.partition_by("source")
            ]
            with pl.Config(
                tbl_rows=-1, tbl_cols=-1, tbl_formatting="MARKDOWN", tbl_width_chars=200
            ):
                print(f"{family}: recall in the first affected snapshot, 2 rounds per snapshot")
                print(tabulate_recall(rows), flush=True)
    print(json.dumps(results))


if __name__ == "__main__":
    main()

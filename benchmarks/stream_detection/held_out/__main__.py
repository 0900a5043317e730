"""Recall, delay and false incidents on the held-out generator, with and without reconciliation.

python -m benchmarks.stream_detection.held_out [--quick] [--seeds N ...] [--write-dataset DIR]
"""

import argparse
import json
import multiprocessing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.stream_detection.summary import summarize_outcomes

from .dataset import write_dataset
from .evaluation import create_consortium, evaluate_seed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="one per consortium")
    parser.add_argument("--banks", type=int, default=24)
    parser.add_argument("--min-accounts", type=int, default=8_000)
    parser.add_argument("--max-accounts", type=int, default=300_000)
    parser.add_argument("--days", type=int, default=2)
    parser.add_argument("--messiness", type=float, default=1.0, help="the maximum, from 0 to 1")
    parser.add_argument("--faulty-share", type=float, default=0.25)
    parser.add_argument("--write-dataset", type=Path, help="only write the first seed's dataset")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--quick", action="store_true")
    if parser.parse_args().quick:
        parser.set_defaults(seeds=[0], banks=8, max_accounts=50_000, days=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.write_dataset:
        consortium = create_consortium(arguments, arguments.seeds[0])
        truths = write_dataset(consortium, arguments.faulty_share, arguments.write_dataset)
        print(json.dumps({bank_id: vars(truth.incident) for bank_id, truth in truths.items()}))
        return
    outcomes = defaultdict(list)
    with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
        evaluations = executor.map(partial(evaluate_seed, arguments), arguments.seeds)
        for seed, (by_variant, false_incidents) in zip(arguments.seeds, evaluations, strict=True):
            for description in false_incidents:
                print(f"False incident: seed {seed} {description}", flush=True)
            for name, values in by_variant.items():
                outcomes[name] += values
    print(json.dumps({name: summarize_outcomes(values) for name, values in outcomes.items()}))


if __name__ == "__main__":
    main()

"""Runs the measurements of model safety on one consortium. See docs/model.md."""

import argparse
import json
import logging
from pathlib import Path

from benchmarks.model_safety.columns import measure_columns
from benchmarks.model_safety.consortium import Consortium
from benchmarks.model_safety.gate import measure_gate
from benchmarks.model_safety.updates import measure_faults, measure_healthy

MEASUREMENTS = ("faults", "healthy", "gate", "columns")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="*", metavar="|".join(MEASUREMENTS))
    parser.add_argument("--quick", action="store_true", help="three banks and a few rounds")
    parser.add_argument("--dataset", default="economy", help="economy, late, or a public graph")
    parser.add_argument("--data", type=Path, help="the directory of the public graphs")
    parser.add_argument("--banks", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--onset", type=int, default=0, help="healthy rounds before a fault")
    parser.add_argument("--seed", type=int, default=20)
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    bank_count, round_count = (3, 1) if options.quick else (options.banks, options.rounds)

    def create_consortium() -> Consortium:
        return Consortium(options.dataset, bank_count, options.seed, options.data)

    generators = ("product",) if options.quick else ("daily", "economy", "product", "held_out")
    measure = {
        "faults": lambda: measure_faults(create_consortium(), options.onset, round_count),
        "healthy": lambda: measure_healthy(
            create_consortium(), round_count, options.dataset == "late"
        ),
        "gate": lambda: measure_gate(create_consortium(), round_count, (25, 60)),
        "columns": lambda: {each: measure_columns(each, options.seed) for each in generators},
    }
    print(json.dumps({name: measure[name]() for name in options.measurements or MEASUREMENTS}))


if __name__ == "__main__":
    main()

"""Measures model quality. docs/model.md has the results."""

import argparse
import json
import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import scipy.stats
import torch

from benchmarks.quality.consortia import PUBLIC_DATASETS, Case
from benchmarks.quality.fraud import CLEAN_METHODS, FAULT_METHODS, measure_fraud_method
from benchmarks.quality.node_classification import NODE_METHODS, measure_node_method
from benchmarks.quality.node_clients import PROTOCOLS

SUITES = ("clean", "faults", "nodes")
FIRST_SEED = 10
CLEAN_CASES = [
    *(Case(name) for name in ("economy", *PUBLIC_DATASETS)),
    *(
        Case(name, bank_count=count, assignment="random")
        for name in PUBLIC_DATASETS
        for count in (20, 1)
    ),
]
FAULT_CASES = [
    Case("economy", "uniform_phantom"),
    Case("economy", "duplicate_new_id"),
    Case("economy", "random_drop"),
    Case("economy", "wrong_join", timing="from_start"),
    *(Case(name, "uniform_phantom") for name in PUBLIC_DATASETS),
    # Poisoning: few banks, and every row of the largest one is wrong.
    Case("economy", "wrong_join", rate=1.0, bank_count=6, size_ratio=60),
    Case("amlsim_fanin", "wrong_join", rate=1.0, bank_count=5, size_ratio=60),
]

Figures = dict[str, float]


@dataclass(frozen=True)
class Table:
    """The methods that are compared on one case. Each is also compared with `reference`."""

    name: str
    measure: Callable[..., Figures]
    case: Case | str
    methods: Sequence[str]
    reference: str

    @property
    def dataset(self) -> str:
        return self.case if isinstance(self.case, str) else self.case.dataset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="two seeds, two cases, fewer methods")
    parser.add_argument("--data", type=Path, help="holds the public datasets")
    parser.add_argument("--suite", action="append", choices=SUITES)
    parser.add_argument("--method", nargs="+", help="run only these methods")
    parser.add_argument("--dataset", nargs="+", help="run only these datasets")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    suites = arguments.suite or SUITES
    tables = list_tables(suites, arguments.data is not None, arguments.quick)
    if arguments.dataset:
        tables = [each for each in tables if each.dataset in arguments.dataset]
    if chosen := arguments.method:
        tables = [
            replace(each, methods=[name for name in each.methods if name in chosen])
            for each in tables
        ]
    seeds = range(FIRST_SEED, FIRST_SEED + (2 if arguments.quick else 5))

    os.environ.update(OMP_NUM_THREADS="1", NUMBA_NUM_THREADS="1", POLARS_MAX_THREADS="1")
    context = multiprocessing.get_context("spawn")
    results = {}
    with ProcessPoolExecutor(arguments.workers, context, torch.set_num_threads, (1,)) as pool:
        futures = {
            (table.name, method): [
                pool.submit(table.measure, table.case, method, seed, arguments.data)
                for seed in seeds
            ]
            for table in tables
            for method in table.methods
        }
        for table in tables:
            runs = {
                method: [future.result() for future in futures[table.name, method]]
                for method in table.methods
            }
            results[table.name] = summarize_runs(runs, table.reference)
            print_table(table.name, results[table.name])
    print(json.dumps(results))


def list_tables(suites: Sequence[str], has_public_data: bool, is_quick: bool) -> list[Table]:
    """Return the tables of `suites` whose data is available."""
    tables = []
    for suite, cases, methods, reference in (
        ("clean", CLEAN_CASES, CLEAN_METHODS, "trees"),
        ("faults", FAULT_CASES, FAULT_METHODS, "oracle"),
    ):
        tables += [
            Table(
                case.name, measure_fraud_method, case, methods[: 3 if is_quick else None], reference
            )
            for case in cases[: 1 if is_quick else None]
            if suite in suites and (has_public_data or case.dataset == "economy")
        ]
    if "nodes" in suites and has_public_data and not is_quick:
        tables += [
            Table(name, measure_node_method, name, NODE_METHODS, "fidelity") for name in PROTOCOLS
        ]
    return tables


def summarize_runs(runs: dict[str, list[Figures]], reference: str) -> dict[str, dict[str, list]]:
    """Return each figure's mean and 95% half-width, and the first one's ratio to `reference`."""
    summaries = {}
    for method, figures in runs.items():
        values = {name: np.array([each[name] for each in figures]) for name in figures[0]}
        name = "healthy" if "healthy" in values else "accuracy"
        if reference in runs:
            values[f"ratio_to_{reference}"] = values[name] / [
                each[name] for each in runs[reference]
            ]
        summaries[method] = {name: estimate_interval(each) for name, each in sorted(values.items())}
    return summaries


def estimate_interval(values: np.ndarray) -> list[float]:
    """Return the mean of `values` and the half-width of its 95% Student interval."""
    half_width = scipy.stats.t.ppf(0.975, len(values) - 1) * scipy.stats.sem(values)
    return [round(float(values.mean()), 4), round(float(half_width), 4)]


def print_table(name: str, summaries: dict[str, dict[str, list]]) -> None:
    print(name)
    for method, figures in summaries.items():
        cells = (f"{key} {mean:.3f} +-{width:.3f}" for key, (mean, width) in figures.items())
        print(f"  {method:24}", *cells, sep="  ", flush=True)


if __name__ == "__main__":
    main()

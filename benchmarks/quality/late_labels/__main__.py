"""Measures quality under late labels. docs/labels.md has the results."""

import argparse
import json
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.quality.late_labels import cluster, later_labels, patterns, static_labels

FIRST_SEED = 10
_METHODS = (
    "fraud_only",
    "full_labels",
    "undated",
    "first_snapshot",
    "first_snapshot_undated",
    "uncut_graph",
    "lagged_window",
    "trees",
)
MEASURES: dict[str, Callable[[int], dict[str, float]]] = {
    "long_run": static_labels.measure_long_run,
    "memory": patterns.measure_memory,
    **{
        f"spread_{source}{'_pooled' * is_pooled}": partial(
            patterns.measure_spread, source, is_pooled
        )
        for is_pooled in (False, True)
        for source in ("small", "large")
    },
    "rare_fraud_only": partial(later_labels.measure_method, "fraud_only", 0.001),
    "rare_trees": partial(later_labels.measure_method, "trees", 0.001),
    **{method: partial(later_labels.measure_method, method, 0.02) for method in _METHODS},
    "closed_accounts": static_labels.measure_closed_accounts,
    "cluster_later_labels": cluster.measure_cluster_on_later_labels,
    "cluster_closed_accounts": cluster.measure_cluster_on_closed_accounts,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one seed of one measure")
    parser.add_argument("--measure", nargs="+", choices=MEASURES)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    names = arguments.measure or (["fraud_only"] if arguments.quick else MEASURES)
    seeds = range(FIRST_SEED, FIRST_SEED + (1 if arguments.quick else arguments.seeds))

    os.environ.update(OMP_NUM_THREADS="1", NUMBA_NUM_THREADS="1", POLARS_MAX_THREADS="1")
    results = {}
    with ProcessPoolExecutor(arguments.workers, multiprocessing.get_context("spawn")) as pool:
        futures = {name: [pool.submit(MEASURES[name], seed) for seed in seeds] for name in names}
        for name in names:
            runs = [future.result() for future in futures[name]]
            results[name] = {key: [round(run[key], 3) for run in runs] for key in runs[0]}
            print(name, json.dumps(results[name]), flush=True)
    print(json.dumps(results))


if __name__ == "__main__":
    main()

"""The work of one process: one suite, dataset and seed."""

from argparse import Namespace

import polars as pl

from benchmarks.repair.alternatives import compare_alternatives
from benchmarks.repair.recovery import measure_recovery
from benchmarks.repair.trials import create_source
from fedspectra.graph.compute import set_thread_count

SUITES = ("recovery", "alternatives")
_QUICK_FAULTS = ("duplicate_new_id", "uniform_phantom", "random_drop")


def run_job(options: Namespace, job: tuple[str, int]) -> pl.DataFrame:
    """Return one record per bank and case."""
    set_thread_count(1)
    dataset, seed = job
    source = create_source(dataset, seed, 6 if options.quick else 12, options.data)
    if options.suite == "recovery":
        records = measure_recovery(source, seed, _QUICK_FAULTS if options.quick else None)
    else:
        records = compare_alternatives(source, seed)
    return pl.DataFrame(records, infer_schema_length=None).with_columns(dataset=pl.lit(dataset))

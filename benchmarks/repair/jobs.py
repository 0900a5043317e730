"""The work of one process: one suite, dataset and seed."""

from argparse import Namespace

import polars as pl

from benchmarks.repair.recovery import measure_recovery
from benchmarks.repair.streams import measure_streams
from benchmarks.repair.trials import create_source
from fedspectra.kernels.threads import set_thread_count

SUITES = ("streams", "windows")
_QUICK_FAULTS = ("duplicate_new_id", "uniform_phantom", "random_drop")


def run_job(options: Namespace, job: tuple[str, int]) -> pl.DataFrame:
    """Return one record per bank and case."""
    set_thread_count(1)
    dataset, seed = job
    faults = _QUICK_FAULTS if options.quick else options.faults
    if options.suite == "streams":
        records = measure_streams(seed, 2000 if options.quick else 20_000, faults)
    else:
        source = create_source(dataset, seed, 4 if options.quick else 6, options.data)
        records = measure_recovery(source, seed, faults)
    return pl.DataFrame(records, infer_schema_length=None).with_columns(dataset=pl.lit(dataset))

"""The work of one process: one suite, dataset and seed."""

from argparse import Namespace

import polars as pl
from joblib import Memory

from benchmarks.repair.recovery import measure_recovery
from benchmarks.repair.streams import list_cases, measure_case, prepare_consortium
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
        prepare_cached = Memory(options.cache, verbose=0).cache(prepare_consortium)
        banks, version = prepare_cached(dataset, seed, 2000 if options.quick else 16_000)
        records = [
            measure_case(bank, version, case) | {"seed": seed, "bank": index}
            for index, bank in enumerate(banks)
            for case in list_cases(bank, index, seed, faults)
        ]
    else:
        source = create_source(dataset, seed, 4 if options.quick else 6, options.data)
        records = measure_recovery(source, seed, faults)
    return pl.DataFrame(records, infer_schema_length=None).with_columns(dataset=pl.lit(dataset))

"""Run `python -m benchmarks.repair [streams|windows] [--quick] [--dataset NAME ...]`."""

import argparse
import json
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import polars as pl

from benchmarks.quality.consortia import PUBLIC_DATASETS
from benchmarks.repair.jobs import SUITES, run_job
from benchmarks.repair.streams import DATASETS

_MIN_LOSS = 0.002
"""A recovered share of a smaller loss is noise."""


def main(arguments: Sequence[str] | None = None) -> dict:
    """Print the tables, then the summary as JSON, and return the summary."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.repair")
    parser.add_argument("suite", nargs="?", choices=SUITES, default="streams")
    parser.add_argument("--quick", action="store_true", help="2 seeds, less data and 3 faults")
    parser.add_argument("--dataset", nargs="+", choices=(*DATASETS, "economy", *PUBLIC_DATASETS))
    parser.add_argument("--data", type=Path, help="holds the public datasets")
    parser.add_argument("--first-seed", type=int, default=302)
    parser.add_argument("--faults", nargs="+", help="default: all")
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--records", type=Path, help="Parquet file for the results per bank")
    parser.add_argument("--cache", type=Path, help="directory for the streams' banks and models")
    options = parser.parse_args(arguments)
    datasets = options.dataset or ["economy", *(PUBLIC_DATASETS if options.data else ())]
    if options.suite == "streams":
        datasets = options.dataset or DATASETS
    if options.data is None and set(datasets) & set(PUBLIC_DATASETS):
        parser.error("a public dataset needs --data")
    seeds = range(options.first_seed, options.first_seed + (2 if options.quick else options.seeds))
    jobs = [(dataset, seed) for dataset in datasets for seed in seeds]
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(min(options.workers, len(jobs)), context) as pool:
        records = pl.concat(pool.map(partial(run_job, options), jobs))
    if options.records:
        records.write_parquet(options.records)

    keys = ["dataset", "case", "history"]
    _print_table(summarize_records(records, [*keys, "fault"]).drop("case"))
    summary = summarize_records(records, keys)
    _print_table(summary)
    _print_table(summarize_records(records, keys[1:]))
    result = {"suite": options.suite, "seeds": list(seeds), "results": summary.to_dicts()}
    print(json.dumps(result))
    return result


def summarize_records(records: pl.DataFrame, keys: list[str]) -> pl.DataFrame:
    """Return the mean loss and gain, and each repair's summed gain over the summed loss.

    A margin is the half-width of a 95% interval, with the banks as independent units.
    """
    gain, loss = pl.col("after") - pl.col("before"), pl.col("clean") - pl.col("before")
    if "flagged" in records:
        records = records.with_columns(
            after_own_evidence=pl.col("before") + gain * pl.col("flagged")
        )
    repairs, counts = pl.col("^(oracle|overlay|after.*)$"), pl.col("^(flagged|.*_rows)$")
    by_bank = records.group_by({*keys, "dataset", "seed", "bank"}).agg(
        pl.mean("clean", "before"), repairs.mean(), counts.mean()
    )
    has_loss, margin_factor = loss.mean() > _MIN_LOSS, 2.1 / pl.len().sqrt()
    residuals = (gain - gain.mean() / loss.mean() * loss) / loss.mean()
    summary = by_bank.group_by(keys).agg(
        pl.mean("clean"),
        loss.mean().alias("loss"),
        gain.mean().alias("gain"),
        (gain.std() * margin_factor).alias("gain_margin"),
        pl.when(has_loss).then((repairs - pl.col("before")).mean() / loss.mean()),
        pl.when(has_loss).then(residuals.std() * margin_factor).alias("margin"),
        counts.mean(),
    )
    return summary.with_columns(pl.selectors.float().round(4)).sort(keys)


def _print_table(table: pl.DataFrame) -> None:
    with pl.Config(
        tbl_rows=-1,
        tbl_cols=-1,
        tbl_width_chars=250,
        fmt_str_lengths=50,
        tbl_formatting="MARKDOWN",
        tbl_hide_column_data_types=True,
        tbl_hide_dataframe_shape=True,
    ):
        print(table, end="\n\n")


if __name__ == "__main__":
    main()

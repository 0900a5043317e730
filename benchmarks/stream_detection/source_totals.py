"""The control totals of each bank's source system, from its generator's rows without faults.

A total counts every row of its period, however late the export delivers it, and is published 5
minutes after the period's end. So each late row is missing at first.
"""

import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

import polars as pl

from benchmarks.stream_detection.feeds import Feed, read_feed
from benchmarks.stream_detection.generators import IN_PROCESS_GENERATORS, Consortium, Locations
from fedspectra.protocol.evidence import SLOT_SECONDS

_CLEAN_OPTIONS = {
    "clearing_network": {"clean": True},
    "generated": {"clean": True},
    "held_out": {"faulty_share": 0},
}


def add_source_totals(
    feeds: Iterable[Feed], consortium: Consortium, locations: Locations, period: int
) -> Iterator[Feed]:
    """Yield `feeds` with totals of `period` seconds, or of days if their timestamps are dates."""
    path = locations.cache / f"{consortium.name}.source-totals.parquet"
    if not path.exists():
        pl.concat(map(_sum_slots, _iter_clean_feeds(consortium, locations))).write_parquet(path)
    slots_by_bank = pl.read_parquet(path).partition_by("bank_id", as_dict=True)
    for feed in feeds:
        # A benign event of `generated` changes the true rows.
        slots = slots_by_bank[feed.bank_id,] if feed.incidents else _sum_slots(feed)
        length = period if (slots["period_start"] % 86_400 > 0).any() else 86_400
        totals = (
            slots.group_by(pl.col("period_start") // length * length)
            .agg(pl.col("row_count", "amount_sum").sum())
            .with_columns(period_end=pl.col("period_start") + length)
        )
        yield replace(feed, source_totals=totals.cast(pl.Float64).sort("period_end"))


def _sum_slots(feed: Feed) -> pl.DataFrame:
    start = pl.col("timestamp").cast(pl.Float64) // SLOT_SECONDS * SLOT_SECONDS
    return (
        feed.transfers.group_by(period_start=start)
        .agg(row_count=pl.len(), amount_sum=pl.col("amount").cast(pl.Float64).fill_nan(0).sum())
        .filter(pl.col("period_start").is_finite())
        .with_columns(bank_id=pl.lit(feed.bank_id))
    )


def _iter_clean_feeds(consortium: Consortium, locations: Locations) -> Iterator[Feed]:
    if consortium.seed is None or consortium.generator == "traffic":
        raise ValueError(f"{consortium.name} has no generator that could omit its faults")
    if generate_feeds := IN_PROCESS_GENERATORS.get(consortium.generator):
        pairs = (each.split("=") for each in consortium.options)
        options = {key: int(text) if text.isdigit() else float(text) for key, text in pairs}
        yield from generate_feeds(consortium.seed, **options | _CLEAN_OPTIONS[consortium.generator])
        return
    with tempfile.TemporaryDirectory() as directory:
        dataset = Path(directory) / "clean"
        options = [
            f"--{each}" for each in ("clean", f"seed={consortium.seed}", *consortium.options)
        ]
        command = locations.streams / "generate.py", consortium.generator, dataset
        subprocess.run([sys.executable, *command, *options], check=True)
        yield from map(read_feed, sorted((dataset / "banks").iterdir()))

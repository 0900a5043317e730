"""Time and memory of a large bank's stream scores.

python -m benchmarks.stream_detection.scale [--quick] [--accounts N] [--directory DIR]
"""

import argparse
import json
import tempfile
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.bank_scale.dataset import Dataset
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.store import StreamStore
from fedspectra.tables import BankSource

DAY_COUNT = 28
PART_COUNT = 112
APPEND_COUNT = 36
_START_TIME = 1_767_225_600


def measure_bank(dataset: Dataset) -> dict:
    """Ingest 28 days, then score one part of the mean size per slot."""
    directory = dataset.directory
    rows_per_slot = dataset.transfer_count // (DAY_COUNT * SLOTS_PER_DAY)

    def write_rows(start: int, count: int) -> None:
        numbers = pl.int_range(start, start + count, eager=True)
        rows = dataset.create_transfers(start, start + count).with_columns(
            timestamp=_START_TIME + numbers * SLOT_SECONDS // rows_per_slot, transfer_id=numbers + 1
        )
        rows.write_parquet(directory / "transfers" / f"{start}.parquet", compression="lz4")

    (directory / "transfers").mkdir(parents=True)
    part_size = dataset.transfer_count // PART_COUNT
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(write_rows, np.arange(PART_COUNT) * part_size, [part_size] * PART_COUNT))
    account_ids = dataset._create_ids(np.arange(dataset.account_count))
    account_ids.to_frame("account_id").write_parquet(directory / "accounts.parquet")
    source = BankSource(accounts=directory / "accounts.parquet", transfers=directory / "transfers")
    graphs, stream = GraphStore(directory / "graphs"), StreamStore(directory / "stream")
    graphs.ingest(source)

    durations, result = [], {"rows_per_part": rows_per_slot}
    for index in range(APPEND_COUNT):
        write_rows(PART_COUNT * part_size + index * rows_per_slot, rows_per_slot)
        snapshot = graphs.ingest(source)
        if index == 0:
            tracemalloc.start()
        started_at = time.perf_counter()
        report = stream.record_snapshot(snapshot, ())
        durations.append(time.perf_counter() - started_at)
        while not report.intervals:
            time.sleep(0.1)
            report = stream.record_snapshot(snapshot, ())
        if index == 0:
            result["backtest_seconds"] = time.perf_counter() - started_at
            result["steady_gib"], result["peak_gib"] = np.divide(
                tracemalloc.get_traced_memory(), 2**30
            )
            tracemalloc.stop()
    deviations = [score.deviation for each in report.intervals for score in each.scores.values()]
    return result | {
        "median_seconds": np.median(durations),
        "max_seconds": max(durations),
        "max_deviation": max(deviations),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument("--directory", type=Path, help="needs 1.2 GB per million accounts")
    parser.add_argument("--quick", action="store_true", help="100,000 accounts")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        dataset = Dataset(Path(directory), 100_000 if arguments.quick else arguments.accounts)
        result = measure_bank(dataset)
    print(json.dumps({name: round(float(value), 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()

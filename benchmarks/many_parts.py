"""Ingest of 28 days of 5-minute part files: `python -m benchmarks.many_parts [--quick]`.

Each cold start is a new process with an empty store and a warm page cache.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource

TRANSFERS_PER_ACCOUNT = 15
APPEND_COUNT = 10
INGEST_PROGRAM = """
import sys
from pathlib import Path
from fedspectra.graph.store import BankSource, GraphStore
accounts, transfers, store = map(Path, sys.argv[1:])
GraphStore(store).ingest(BankSource(accounts=accounts, transfers=transfers, settle_seconds=0))
"""


def create_part(index: int, mean_row_count: int, account_count: int) -> pl.DataFrame:
    """Return 5 minutes of transfers, with a daily cycle and a few very busy accounts."""
    rng = np.random.default_rng(index)
    count = int(mean_row_count * (1 + 0.9 * np.sin(2 * np.pi * index / 288)))
    seconds = 1.7e9 + 300 * (index + np.sort(rng.random(count)))
    columns = {
        "src": (account_count * rng.random(count) ** 2).astype(np.int64),
        "dst": (1.5 * account_count * rng.random(count) ** 4).astype(np.int64),
        "amount": rng.lognormal(4, 1.5, count).round(2),
        "timestamp": (seconds * 1e6).astype("datetime64[us]"),
    }
    return pl.DataFrame(columns)


def measure_format(directory: Path, suffix: str, account_count: int, part_count: int) -> dict:
    accounts, parts, whole, store = (directory / name for name in ("a", "parts", "whole", "store"))
    features = pl.DataFrame(np.random.default_rng(0).random((account_count, 8), np.float32))
    features.with_row_index("account_id").with_columns(label=0).write_parquet(accounts)
    parts.mkdir()

    def write_part(index: int) -> pl.DataFrame:
        frame = create_part(
            index, account_count * TRANSFERS_PER_ACCOUNT // part_count, account_count
        )
        getattr(frame, f"write_{suffix}")(parts / f"{index:05}.{suffix}")
        return frame

    getattr(pl.concat(map(write_part, range(part_count)), rechunk=True), f"write_{suffix}")(whole)
    seconds: dict[str, list[float]] = {"one_file": [], "parts": [], "append": [], "unchanged": []}
    for _ in range(4):
        for name, transfers in (("one_file", whole), ("parts", parts)):
            shutil.rmtree(store, ignore_errors=True)
            started_at = time.perf_counter()
            subprocess.run(
                [sys.executable, "-c", INGEST_PROGRAM, accounts, transfers, store], check=True
            )
            seconds[name].append(time.perf_counter() - started_at)

    graphs, source = (
        GraphStore(store),
        BankSource(accounts=accounts, transfers=parts, settle_seconds=0),
    )
    for index in range(APPEND_COUNT + 1):
        row_count = len(write_part(part_count + index))
        min(parts.iterdir()).unlink()
        for name in ("append", "unchanged"):
            started_at = time.perf_counter()
            graphs.ingest(source)
            seconds[name].append(time.perf_counter() - started_at)
        graph = graphs.get_latest()
        assert graph.transfer_count - graph.new_row_start == row_count
        graphs.collect_garbage()
    # The first run of each kind compiles kernels or opens the store.
    result = {
        f"{name}_s": [round(value, 3) for value in runs[1:]] for name, runs in seconds.items()
    }
    medians = [statistics.median(result[name]) for name in ("parts_s", "one_file_s")]
    return result | {"ratio": round(medians[0] / medians[1], 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--formats", nargs="+", default=["parquet", "csv"])
    arguments = parser.parse_args()
    sizes = (100_000, 288) if arguments.quick else (4_000_000, 8064)
    results = {}
    for suffix in arguments.formats:
        with tempfile.TemporaryDirectory() as directory:
            results[suffix] = measure_format(Path(directory), suffix, *sizes)
    print(json.dumps(results))


if __name__ == "__main__":
    main()

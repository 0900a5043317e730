"""The machine's limits, and the least time that they allow each stage.

A bound counts only the stage's dominant resource, so the true minimum is somewhat higher.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import polars as pl
import torch

from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import get_thread_count, run_in_parallel

_TABLE_BYTES = 1 << 30


def time_call(function: Callable[[], object]) -> float:
    started_at = time.perf_counter()
    function()
    return time.perf_counter() - started_at


def measure_machine(directory: Path) -> dict[str, float]:
    """Return the rates that all cores reach together, as the best of three runs."""
    table = np.ones(_TABLE_BYTES // 4, np.uint32)
    indices = np.random.default_rng(0).integers(len(table), size=1 << 26, dtype=np.uint32)
    matrix = torch.ones(1024, 1024)

    def read_table() -> None:
        run_in_parallel(lambda start, stop: table[start:stop].max(), len(table), chunk_size=1 << 22)

    def multiply_matrices() -> None:
        run_in_parallel(lambda *_: matrix @ matrix, 8 * get_thread_count(), chunk_size=1)

    def write_file(index: int, _: int) -> None:
        path = directory / f"bandwidth-{index}"
        with path.open("wb") as file:
            file.write(table[: len(table) // 4].data)
            os.fsync(file.fileno())
        path.unlink()

    workloads = {
        "memory_bytes_per_s": (_TABLE_BYTES, read_table),
        "random_accesses_per_s": (len(indices), lambda: gather_values(table, indices)),
        "flops": (8 * get_thread_count() * 2 * 1024**3, multiply_matrices),
        "disk_bytes_per_s": (_TABLE_BYTES, lambda: run_in_parallel(write_file, 4, chunk_size=1)),
    }
    return {
        name: amount / min(time_call(function) for _ in range(3))
        for name, (amount, function) in workloads.items()
    }


def measure_raw_decode(paths: list[Path]) -> float:
    """Return the seconds that Polars alone needs to decode `paths`, one file per thread."""
    return time_call(
        lambda: run_in_parallel(
            lambda index, _: len(pl.read_parquet(paths[index])), len(paths), chunk_size=1
        )
    )


def compute_bounds(
    machine: dict[str, float],
    *,
    node_count: int,
    transfer_count: int,
    sampled_count: int,
    store_bytes: int,
    parameter_count: int,
    trained_account_count: int,
) -> dict[str, float]:
    """Return each stage's bound in seconds. `sampled_count` rows are in the nodes' samples."""
    access_seconds = 1 / machine["random_accesses_per_s"]
    # Two samples of one record per transfer, and two reads per distinct partner (73% of the rows).
    edge_count = 0.73 * sampled_count
    inference_seconds = max(
        (2 * sampled_count + 2 * edge_count) * access_seconds,
        (2 * parameter_count * node_count + 1152 * edge_count) / machine["flops"],
    )
    trained_node_count = trained_account_count * (1 + sampled_count / node_count)
    return {
        "id_mapping": 2 * transfer_count * access_seconds,
        # Per direction, each of two passes reads and writes a word per row.
        "adjacency": 32 * transfer_count / machine["memory_bytes_per_s"],
        "ingest": store_bytes / machine["disk_bytes_per_s"],
        # Both directions' offsets once. The sampled statistics do not grow with the graph.
        "signature": 8 * node_count / machine["memory_bytes_per_s"],
        "sampling": 3 * sampled_count * access_seconds,
        "training": 3 * inference_seconds * trained_node_count / node_count,
        "inference": inference_seconds,
        # Three columns, the reverse sender, a status, two node totals, and the one-off rows' nodes.
        "repair": 8 * transfer_count * access_seconds,
    }

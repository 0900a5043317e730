"""Preparation of a dataset, and the figures of one process that runs rounds on it."""

import shutil
import statistics
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.bank_scale.appends import list_appends, withdraw_appends
from benchmarks.bank_scale.dataset import APPEND_SHARE, Dataset
from benchmarks.bank_scale.processes import evict_files, run_measured, select_events

ROUND_COUNT = 30
STEADY_ROUND_COUNT = 5
CLIENT_MODULE = "benchmarks.bank_scale.bank"


@contextmanager
def prepare_dataset(
    dataset: Dataset, append_shares: Sequence[float] = (APPEND_SHARE,) * STEADY_ROUND_COUNT
) -> Iterator[Dataset]:
    """Write `dataset` with one append per share, and delete it afterwards."""
    try:
        dataset.write_window()
        for step, share in enumerate(append_shares):
            dataset.write_append(step, dataset.directory / "appends" / f"{step:02}", share)
        dataset.create_test_labels().write_parquet(dataset.directory / "test.parquet")
        yield dataset
    finally:
        shutil.rmtree(dataset.directory)


def measure_rounds(dataset: Dataset, *arguments: object, **options: Path) -> dict:
    """Run the client or the peer, starting from files that are not in the page cache."""
    withdraw_appends(dataset.directory)
    evict_files(dataset.directory)
    events = run_measured("-m", *arguments, **options)
    rounds = select_events(events, "round")
    steady_seconds = [event["seconds"] for event in rounds[1:]][
        : len(list_appends(dataset.directory))
    ]
    labels = pl.read_parquet(dataset.directory / "test.parquet")["label"]
    scores = pl.read_parquet(dataset.directory / "scores.parquet")["score"]
    (graph,) = select_events(events, "graph")
    return {
        "import_s": events[0]["elapsed_s"],
        "start_to_first_update_s": rounds[0]["elapsed_s"],
        "first_update_s": rounds[0]["elapsed_s"] - events[0]["elapsed_s"],
        "steady_round_s": statistics.median(steady_seconds[:STEADY_ROUND_COUNT]),
        "steady_rounds_s": steady_seconds,
        "peak_anonymous_gib": rounds[-1]["peak_anonymous_gib"],
        "auprc": float(average_precision_score(labels, scores)),
        "transfer_count": graph["transfer_count"],
        "degree_laplacian": graph["degree_laplacian"],
    }

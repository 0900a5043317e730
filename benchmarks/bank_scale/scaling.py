"""Rounds, restarts and expiry at one bank size."""

import math
import shutil
from pathlib import Path

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.dataset import APPEND_SHARE, Dataset
from benchmarks.bank_scale.processes import evict_files, run_measured, select_events
from benchmarks.bank_scale.rounds import (
    CLIENT_MODULE,
    ROUND_COUNT,
    STEADY_ROUND_COUNT,
    measure_rounds,
    prepare_dataset,
)

_MIN_SLIDING_PART_COUNT = 5


def measure_size(dataset: Dataset) -> dict:
    """Run rounds, restart, then slide the window.

    The last append of the rounds is ten times as large.
    """
    shares = [APPEND_SHARE] * STEADY_ROUND_COUNT + [10 * APPEND_SHARE]
    with prepare_dataset(dataset, shares), run_cluster(dataset) as config_path:
        figures = measure_rounds(dataset, CLIENT_MODULE, config_path, ROUND_COUNT)
        figures["store_gb"] = _measure_store_gb(config_path)
        shutil.rmtree(dataset.directory / "appends")
        figures["restart"] = _measure_restart(config_path)
        evict_files(config_path.parent / "state")
        figures["restart_without_page_cache"] = _measure_restart(config_path)
        if dataset.part_count >= _MIN_SLIDING_PART_COUNT:
            figures |= _measure_sliding_window(dataset, config_path, first_step=len(shares))
    return figures


def _measure_restart(config_path: Path) -> dict:
    """A client is ready once it has verified its store and fetched the current version."""
    events = run_measured("-m", CLIENT_MODULE, config_path, 1)
    (ready,), (update,) = select_events(events, "ready"), select_events(events, "round")
    return {"ready_s": ready["elapsed_s"], "next_update_s": update["elapsed_s"]}


def _measure_sliding_window(dataset: Dataset, config_path: Path, first_step: int) -> dict:
    """Append with each round. One round also expires a part, and the next 30% of the parts.

    That makes a compaction copy the live rows, beside the following appends.
    """
    expired_counts = [0, 1, math.ceil(0.3 * dataset.part_count), 0, 0, 0]
    for step, expired_count in enumerate(expired_counts, first_step):
        directory = dataset.directory / "appends" / f"{step:02}"
        dataset.write_append(step, directory)
        (directory / "expired").write_text(str(expired_count))
    events = run_measured("-m", CLIENT_MODULE, config_path, len(expired_counts) + 1)
    rounds = select_events(events, "round")
    return {
        "expiry_round_s": rounds[2]["seconds"],
        "large_expiry_round_s": rounds[3]["seconds"],
        "compaction_s": max(event["seconds"] for event in select_events(events, "compaction")),
        "rounds_after_large_expiry_s": [event["seconds"] for event in rounds[4:]],
        "compaction_peak_anonymous_gib": rounds[-1]["peak_anonymous_gib"],
        "compacted_store_gb": _measure_store_gb(config_path),
    }


def _measure_store_gb(config_path: Path) -> float:
    return sum(path.stat().st_size for path in (config_path.parent / "state").rglob("*")) / 1e9

"""The figures of a finished run, from its history."""

import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.multi_site.history import CLOCK_TOLERANCE
from fedspectra.simulation.dataset import read_snapshot_truth
from tests.faults.checker import check_history
from tests.faults.checker.record import Record
from tests.faults.recorder import UPDATES_PATH

WARM_UP_ROUND_COUNT = 2
"""The first rounds include the start of the processes and the first ingest."""


def summarize_run(directory: Path, dataset: Path) -> dict[str, object]:
    """Check the promises, and return the times, the detection and the machines' usage."""
    record = Record(directory / "history")
    violations = check_history(record)
    manifests = list(record.iter_manifests())
    commit_times = [manifest["committed_at"] for manifest in manifests][WARM_UP_ROUND_COUNT - 1 :]
    start, end = commit_times[0], commit_times[-1]
    downloads = [
        exchange.end - CLOCK_TOLERANCE - manifests[version - 1]["committed_at"]
        for version, _, exchange in record.version_reads
        if "/next/bundle" in exchange.path and WARM_UP_ROUND_COUNT < version <= len(manifests)
    ]
    uploads = [
        exchange.end - exchange.start - 2 * CLOCK_TOLERANCE
        for exchange in record.exchanges
        if exchange.path == UPDATES_PATH and exchange.status == 200 and exchange.start > start
    ]
    contributor_counts = [len(manifest["contributors"]) for manifest in manifests]
    return {
        "clients": len(record.genesis.account_counts),
        "model_bytes": len(record.read_content(record.genesis.model)),
        "rounds": len(manifests),
        "round_seconds": _compute_percentiles(np.diff(commit_times)),
        "download_seconds": _compute_percentiles(downloads),
        "upload_seconds": _compute_percentiles(uploads),
        "median_contributors": float(np.median(contributor_counts)),
        "stale_rejections": sum(
            record.read_json(exchange.reply)["code"] == "stale"
            for exchange in record.exchanges
            if exchange.status == 409
        ),
        "counted_updates": record.count_entries(),
        "detection": _count_detections(manifests, dataset),
        "machines": {
            path.stem: _summarize_usage(path, start, end)
            for path in sorted(directory.glob("usage/*.jsonl"))
        },
        "first_commit_time": round(start, 1),
        "each_round_seconds": np.diff(commit_times).round(2).tolist(),
        "first_violations": [str(violation) for violation in violations[:5]],
        "violations": len(violations),
    }


def _compute_percentiles(values: Sequence[float]) -> dict[str, float]:
    return {f"p{rank}": round(float(np.percentile(values, rank)), 3) for rank in (50, 99)}


def _count_detections(manifests: list[dict], dataset: Path) -> dict[str, object]:
    """Count banks: those flagged in a corrupted snapshot, and healthy ones ever flagged."""
    truth = read_snapshot_truth(dataset)
    corrupted = set(truth.drop_nulls("fault_mode").select("bank_id", "snapshot").rows())
    corrupted_banks = {bank_id for bank_id, _ in corrupted}
    flagged = {
        (entry["client_id"], entry["snapshot"])
        for manifest in manifests
        for entry in manifest["contributors"]
        if entry["flagged"]
    }
    first_flags = dict(sorted(flagged & corrupted, reverse=True))
    faults = (
        truth.drop_nulls("fault_mode")
        .group_by("bank_id", "fault_mode")
        .agg(pl.max("fault_rate").round(2), pl.min("snapshot"))
        .sort("fault_mode", "fault_rate")
    )
    return {
        "corrupted": len(corrupted_banks),
        "caught": len(first_flags),
        "faults": [
            row | {"flagged_snapshot": first_flags.get(row["bank_id"])} for row in faults.to_dicts()
        ],
        "healthy": truth["bank_id"].n_unique() - len(corrupted_banks),
        "healthy_flagged": len({bank_id for bank_id, _ in flagged} - corrupted_banks),
    }


def _summarize_usage(path: Path, start: float, end: float) -> dict[str, float]:
    samples = np.array([json.loads(line) for line in path.read_text().splitlines()])
    samples = samples[(samples[:, 0] >= start) & (samples[:, 0] <= end)]
    return {"cores": round(samples[:, 1].mean(), 2), "peak_mib": int(samples[:, 2].max()) >> 20}

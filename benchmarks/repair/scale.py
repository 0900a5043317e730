"""Rounds beside a full repair and inference: `python -m benchmarks.repair.scale [--accounts N]`.

Each case has its own store, which `cases.py` describes. One process repairs it and runs rounds, as
a client does, while another scores all accounts, as `predict` does.
"""

import argparse
import json
import resource
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.bank_scale.processes import (
    emit_event,
    limit_cores,
    limit_memory,
    run_measured,
)
from benchmarks.repair.cases import CASES, MODEL, Case, prepare_store
from fedspectra.graph.store import GraphStore
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.learning import (
    adapt_parameters,
    predict_scores,
    train_update,
)
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.tensors import Tensors, decode_tensors
from fedspectra.repair import guard, repair_window
from fedspectra.repair.report import write_repair_report
from fedspectra.signature import compute_signature
from fedspectra.system.allocator import share_malloc_arena
from fedspectra.system.locks import lock_whole_graph_work
from fedspectra.tables import TableOptions

_ROUND_INTERVAL = 15.0


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.repair.scale")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--quick", action="store_true", help="500,000 accounts")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--directory", type=Path, help="keeps the stores for another run")
    parser.add_argument("--memory-gib", type=float, help="occupy all other memory")
    parser.add_argument("--child", choices=("prepare", "predict", "rounds"), help=argparse.SUPPRESS)
    options = parser.parse_args()
    account_count = 500_000 if options.quick else options.accounts
    if options.child == "prepare":
        prepare_store(options.directory, account_count, CASES[options.directory.name])
    elif options.child == "predict":
        time_inference(options.directory)
    elif options.child:
        time_rounds(options.directory, CASES[options.directory.name])
    else:
        limit_cores()
        run_measured("-m", "fedspectra.simulation.prepare")
        results = {name: [] for name in options.cases}
        for name in options.cases:
            with tempfile.TemporaryDirectory() as temporary_directory:
                directory = (options.directory or Path(temporary_directory)) / name
                if not (directory / "model").exists():
                    _run_child(directory, "prepare", "--accounts", account_count)
                with limit_memory(options.memory_gib):
                    for _ in range(options.repeats):
                        results[name].append(_run_child(directory, "rounds"))
                        print(name, results[name][-1], flush=True)
        print(json.dumps(results))


def _run_child(directory: Path, role: str, *arguments: object) -> dict:
    """Return the figures that the child process emits, and its peak anonymous memory."""
    *events, exit_event = run_measured(
        "-m", __spec__.name, "--directory", directory, "--child", role, *arguments
    )
    figures = {name: value for event in events for name, value in event["figures"].items()}
    return figures | {f"{role}_anonymous_gib": round(exit_event["peak_anonymous_gib"], 1)}


def time_rounds(directory: Path, case: Case) -> None:
    """Run rounds until a repair and a process that predicts have both finished."""
    share_malloc_arena()
    store, parameters = _open_bank(directory)
    snapshot = store.get_latest()
    trusted = (
        store.open_version((directory / "trusted").read_text())
        if case.has_trusted_snapshot
        else None
    )
    seconds = []

    def run_round(graph: Graph) -> float:
        started_at = time.monotonic()
        compute_signature(graph)
        train_update(graph, parameters, MODEL, TrainingSpec(), len(seconds))
        elapsed = round(time.monotonic() - started_at, 1)
        print(f"round in {elapsed} s", file=sys.stderr)
        return elapsed

    run_round(snapshot)
    idle_seconds, started_at = run_round(snapshot), time.monotonic()
    with ThreadPoolExecutor() as pool:
        repair = pool.submit(time_repair, store, trusted, parameters, case.incident)
        inference = pool.submit(_run_child, directory, "predict")
        while wait([repair, inference], _ROUND_INTERVAL).not_done:
            seconds.append(run_round(repair.result() if repair.done() else snapshot))
    figures = {
        "account_count": snapshot.account_count,
        "total_s": round(time.monotonic() - started_at, 1),
        "idle_round_s": idle_seconds,
        "median_round_s": statistics.median(seconds) if seconds else None,
        "slowest_round_s": max(seconds, default=None),
        "repaired_round_s": run_round(repair.result()),
    }
    emit_event("rounds", figures=figures | inference.result())
    for path in (store.directory / "overlays").iterdir():
        path.unlink()


def time_repair(
    store: GraphStore,
    trusted: Graph | None,
    parameters: Tensors,
    incident: Incident = CASES["phantom"].incident,
) -> Graph:
    """Repair, publish, score and report. The guard tests every change, but rejects none."""
    snapshot, directory = store.get_latest(), store.directory.parent
    required_scores = dict.fromkeys(guard.REQUIRED_Z_SCORES, -np.inf)
    with (
        lock_whole_graph_work(directory),
        use_background_pool(),
        mock.patch.dict(guard.REQUIRED_Z_SCORES, required_scores),
    ):
        started_at, initial_gb = time.monotonic(), _measure_read_gb()
        result = repair_window(snapshot, trusted, incident, parameters, MODEL)
        repaired = store.publish_graph(result.graph) if result.graph.overlay else snapshot
        compute_signature(repaired)
        write_repair_report(directory / "report.parquet", result, TableOptions())
    rows = {change.reason: len(change.rows) for change in result.changes}
    figures = {
        "repair_s": round(time.monotonic() - started_at, 1),
        "repair_read_gb": round(_measure_read_gb() - initial_gb, 1),
        "repaired_version": repaired.version,
    }
    emit_event("repair", figures=figures | rows)
    (directory / "report.parquet").unlink()
    return repaired


def time_inference(directory: Path) -> None:
    """Emit the seconds of inference on the snapshot, without the wait for the repair."""
    store, parameters = _open_bank(directory)
    snapshot = store.get_latest()
    with lock_whole_graph_work(directory):
        started_at = time.monotonic()
        adapted = adapt_parameters(snapshot, parameters, MODEL, TrainingSpec())
        predict_scores(snapshot, adapted, MODEL, directory)
    emit_event("inference", figures={"inference_s": round(time.monotonic() - started_at, 1)})


def _measure_read_gb() -> float:
    """Return what this process, including its rounds, has read from the disk so far."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_inblock * 512 / 1e9


def _open_bank(directory: Path) -> tuple[GraphStore, Tensors]:
    return GraphStore(directory / "store"), decode_tensors((directory / "model").read_bytes())


if __name__ == "__main__":
    main()

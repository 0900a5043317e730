"""Rounds beside a full repair and inference: `python -m benchmarks.repair.scale [--accounts N]`.

The trusted snapshot has the first 75% of the rows. The snapshot under repair has all of them,
with 30% of the payees shuffled, so that rows are both hidden and restored. One process repairs it
and runs rounds, as a client does, while another scores all accounts, as `predict` does.
"""

import argparse
import json
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

import numpy as np
import polars as pl

from benchmarks.bank_scale.dataset import FEATURE_NAMES, Dataset
from benchmarks.bank_scale.processes import (
    CORE_COUNT,
    emit_event,
    limit_cores,
    limit_memory,
    run_measured,
)
from fedspectra.client.state_lock import lock_whole_graph_work
from fedspectra.graph.compute import use_background_pool
from fedspectra.graph.signature import compute_signature
from fedspectra.graph.store import GraphStore
from fedspectra.graph.tables import BankSource, list_parts
from fedspectra.graph.version import Graph
from fedspectra.learning import (
    adapt_parameters,
    create_initial_parameters,
    predict_scores,
    train_update,
)
from fedspectra.learning.repair import procedure, repair_graph, write_repair_report
from fedspectra.protocol.allocator import share_malloc_arena
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.tensors import Tensors, decode_tensors, encode_tensors

MODEL = ModelSpec(feature_names=FEATURE_NAMES)
HISTORIES = ("none", "trusted")
_FAULT_RATE = 0.3
_ROUND_COUNT = 30
_ROUND_INTERVAL = 15.0


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.repair.scale")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--quick", action="store_true", help="500,000 accounts")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--history", nargs="+", choices=HISTORIES, default=HISTORIES)
    parser.add_argument("--directory", type=Path, help="keeps the store for another run")
    parser.add_argument("--memory-gib", type=float, help="occupy all other memory")
    parser.add_argument(
        "--child", choices=("prepare", "predict", *HISTORIES), help=argparse.SUPPRESS
    )
    options = parser.parse_args()
    account_count = 500_000 if options.quick else options.accounts
    if options.child == "prepare":
        prepare_store(options.directory, account_count)
    elif options.child == "predict":
        time_inference(options.directory)
    elif options.child:
        time_rounds(options.directory, use_trusted=options.child == "trusted")
    else:
        limit_cores()
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = options.directory or Path(temporary_directory)
            if not (directory / "model").exists():
                run_measured("-m", "fedspectra.simulation.prepare")
                _run_child(directory, "prepare", "--accounts", account_count)
            results = {history: [] for history in options.history}
            with limit_memory(options.memory_gib):
                for history in list(options.history) * options.repeats:
                    results[history].append(_run_child(directory, history))
                    print(history, results[history][-1], flush=True)
        print(json.dumps(results))


def _run_child(directory: Path, role: str, *arguments: object) -> dict:
    """Return the figures that the child process emits, and its peak anonymous memory."""
    *events, exit_event = run_measured(
        "-m", __spec__.name, "--directory", directory, "--child", role, *arguments
    )
    figures = {name: value for event in events for name, value in event["figures"].items()}
    return figures | {f"{role}_anonymous_gib": round(exit_event["peak_anonymous_gib"], 1)}


def prepare_store(directory: Path, account_count: int) -> None:
    """Ingest both snapshots, and train a model on the trusted one."""
    files = directory / "files"
    Dataset(files, account_count).write_window()
    paths = [part.path for part in list_parts(files / "transfers")]
    store = GraphStore(directory / "store")
    trusted_paths = tuple(paths[: len(paths) * 3 // 4])
    trusted = store.ingest(BankSource(accounts=files / "accounts", transfers=trusted_paths))
    parameters = create_initial_parameters(MODEL, seed=0)
    for seed in range(_ROUND_COUNT):
        delta = train_update(trusted, parameters, MODEL, TrainingSpec(), seed).delta
        parameters = {name: values + delta[name] for name, values in parameters.items()}
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        list(pool.map(_shuffle_payees, paths, range(len(paths))))
    store.ingest(BankSource(accounts=files / "accounts", transfers=files / "transfers"))
    shutil.rmtree(files)
    (directory / "trusted").write_text(trusted.version)
    (directory / "model").write_bytes(encode_tensors(parameters))


def _shuffle_payees(path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    transfers = pl.read_parquet(path, memory_map=False)
    payees = transfers["dst"].to_numpy(writable=True)
    rows = np.flatnonzero(generator.random(len(payees)) < _FAULT_RATE)
    payees[rows] = generator.permutation(payees[rows])
    transfers.with_columns(dst=payees).write_parquet(path, compression_level=1)


def time_rounds(directory: Path, *, use_trusted: bool) -> None:
    """Run rounds until a repair and a process that predicts have both finished."""
    share_malloc_arena()
    store, parameters = _open_bank(directory)
    snapshot = store.get_latest()
    trusted = store.open_version((directory / "trusted").read_text()) if use_trusted else None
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
        repair = pool.submit(time_repair, store, trusted, parameters)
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


def time_repair(store: GraphStore, trusted: Graph | None, parameters: Tensors) -> Graph:
    """Repair, publish, score and report. The guard tests every change, but rejects none."""
    snapshot, directory = store.get_latest(), store.directory.parent
    diagnosis = Diagnosis(kind="phantom", rate=0.5, first_snapshot=2, evidence={})
    required_scores = dict.fromkeys(procedure.REQUIRED_Z_SCORES, -np.inf)
    with (
        lock_whole_graph_work(directory),
        use_background_pool(),
        mock.patch.dict(procedure.REQUIRED_Z_SCORES, required_scores),
    ):
        started_at = time.monotonic()
        result = repair_graph(snapshot, trusted, diagnosis, parameters, MODEL)
        repaired = store.publish_graph(result.graph)
        compute_signature(repaired)
        write_repair_report(directory / "report.parquet", snapshot, result)
    rows = {change.reason: len(change.rows) for change in result.changes}
    emit_event("repair", figures={"repair_s": round(time.monotonic() - started_at, 1), **rows})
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


def _open_bank(directory: Path) -> tuple[GraphStore, Tensors]:
    return GraphStore(directory / "store"), decode_tensors((directory / "model").read_bytes())


if __name__ == "__main__":
    main()

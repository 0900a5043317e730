"""Time and memory of a full repair: `python -m benchmarks.repair.scale [--accounts N]`.

The trusted snapshot has the first 75% of the rows. The snapshot under repair has all of them,
with 30% of the payees shuffled, so that rows are both hidden and restored.
"""

import argparse
import json
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.bank_scale.dataset import FEATURE_NAMES, Dataset
from benchmarks.bank_scale.processes import CORE_COUNT, emit_event, limit_cores, run_measured
from fedspectra.graph.store import GraphStore
from fedspectra.graph.tables import BankSource, list_parts
from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.learning.repair import repair_graph, write_repair_report
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.tensors import decode_tensors, encode_tensors

MODEL = ModelSpec(feature_names=FEATURE_NAMES)
_FAULT_RATE = 0.3
_ROUND_COUNT = 30


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.repair.scale")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--quick", action="store_true", help="500,000 accounts")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keeps the store for another run")
    parser.add_argument("--child", choices=("prepare", "trusted", "none"), help=argparse.SUPPRESS)
    options = parser.parse_args()
    account_count = 500_000 if options.quick else options.accounts
    if options.child == "prepare":
        prepare_store(options.directory, account_count)
    elif options.child:
        time_repair(options.directory, use_trusted=options.child == "trusted")
    else:
        limit_cores()
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = options.directory or Path(temporary_directory)
            command = ["-m", __spec__.name, "--directory", directory, "--accounts", account_count]
            if not (directory / "model").exists():
                run_measured(*command, "--child", "prepare")
            results = {"account_count": account_count, "trusted": [], "none": []}
            for history in ("trusted", "none") * options.repeats:
                event, _ = run_measured(*command, "--child", history)
                del event["name"], event["elapsed_s"]
                results[history].append(event)
                print(history, event, flush=True)
        print(json.dumps(results))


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


def time_repair(directory: Path, *, use_trusted: bool) -> None:
    """Emit the seconds of the repair and of its report."""
    store = GraphStore(directory / "store")
    snapshot = store.get_latest()
    trusted = store.open_version((directory / "trusted").read_text()) if use_trusted else None
    parameters = decode_tensors((directory / "model").read_bytes())
    diagnosis = Diagnosis(kind="phantom", rate=0.5, first_snapshot=2, evidence={})
    started_at = time.monotonic()
    result = repair_graph(snapshot, trusted, diagnosis, parameters, MODEL)
    repaired_at = time.monotonic()
    write_repair_report(directory / "report.parquet", snapshot, result)
    emit_event(
        "repair",
        repair_s=round(repaired_at - started_at, 1),
        report_s=round(time.monotonic() - repaired_at, 1),
        rows={
            each.reason: each.row_count * (1 if each.is_applied else -1)
            for each in result.decisions
        },
    )
    (directory / "report.parquet").unlink()


if __name__ == "__main__":
    main()

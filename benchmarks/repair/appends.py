"""A flagged bank's rounds over a day of faulty appends: `python -m benchmarks.repair.appends`.

A round is the ingest of one part, which extends the repair, and the training on it. As in the
client, fits, reports and compactions run beside the rounds. One `predict` starts halfway.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import polars as pl
from msgspec.structs import asdict

from benchmarks.bank_scale.dataset import Dataset
from benchmarks.bank_scale.processes import emit_event, limit_cores, limit_memory, run_measured
from benchmarks.repair.cases import CASES, MODEL
from fedspectra.client.config import ClientConfig
from fedspectra.client.prediction import score_accounts
from fedspectra.client.repairs import Repairer
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_update
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.allocator import share_malloc_arena
from fedspectra.tables import BankSource

_PARTS_PER_WINDOW = 28 * 288


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.repair.appends")
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--appends", type=int, default=288)
    parser.add_argument("--skip", type=int, default=0, help="appends that share one untimed round")
    parser.add_argument("--fault", choices=("duplicate", "phantom"), default="duplicate")
    parser.add_argument("--quick", action="store_true", help="200,000 accounts and 12 appends")
    parser.add_argument("--memory-gib", type=float, help="occupy all other memory")
    parser.add_argument("--child", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.quick:
        options.accounts, options.appends = 200_000, 12
    if options.child:
        role, directory = options.child[0], Path(options.child[1])
        share_malloc_arena()
        if role == "predict":
            graph = ScoredGraphs(directory / "state").current.graph
            score_accounts(graph, _create_version(), directory / "state")
        else:
            time_rounds(
                Dataset(directory, options.accounts), options.fault, options.appends, options.skip
            )
        return
    limit_cores()
    run_measured("-m", "fedspectra.simulation.prepare")
    with tempfile.TemporaryDirectory() as name:
        Dataset(Path(name), options.accounts).write_window()
        arguments = [
            f"--{key}={vars(options)[key]}" for key in ("accounts", "appends", "fault", "skip")
        ]
        with limit_memory(options.memory_gib):
            result, last = run_measured("-m", __spec__.name, *arguments, "--child", "rounds", name)
    print(json.dumps(result["figures"] | {"peak_anonymous_gib": last["peak_anonymous_gib"]}))


def time_rounds(dataset: Dataset, fault: str, append_count: int, skipped_count: int) -> None:
    """Emit the times of `append_count` rounds. The bank is flagged after the first."""
    directory, case, version = dataset.directory, CASES[fault], _create_version()
    source = BankSource(accounts=directory / "accounts", transfers=directory / "transfers")
    config = ClientConfig(
        kit_directory=directory, state_directory=directory / "state", source=source
    )
    graphs, initial_parts = ScoredGraphs(config.state_directory), sorted(source.transfers.iterdir())
    repairer, row_count = Repairer(graphs, config), dataset.transfer_count // _PARTS_PER_WINDOW
    graphs.ingest_snapshot(source, version)
    create_update(graphs.current, version, "bank")
    seconds: dict[str, list[float]] = {"alone": [], "beside_predict": []}
    steps: dict[str, Future] = {}

    def start_step(name: str, *arguments) -> None:
        if name in steps and steps[name].done():
            steps.pop(name).result()
        if name not in steps:
            steps[name] = pool.submit(*arguments)

    with ThreadPoolExecutor() as pool:
        for index in range(append_count):
            start = dataset.transfer_count + index * row_count
            rows = dataset.create_transfers(start, start + row_count)
            rows = case.corrupt_rows(rows, np.random.default_rng(index))
            rows.write_parquet(source.transfers / f"part-9{index:04}.parquet")
            for path in initial_parts[: index * len(initial_parts) // _PARTS_PER_WINDOW]:
                path.unlink(missing_ok=True)
            if 0 < index <= skipped_count:
                if index == skipped_count:
                    graphs.ingest_snapshot(source, version)
                continue
            if index == (skipped_count + append_count) // 2:
                start_step(
                    "predict", run_measured, "-m", __spec__.name, "--child", "predict", directory
                )
            is_alone, started_at = (
                "predict" not in steps or steps["predict"].done(),
                time.monotonic(),
            )
            graphs.ingest_snapshot(source, version)
            create_update(graphs.pin_current(), version, "bank")
            seconds["alone" if is_alone else "beside_predict"].append(time.monotonic() - started_at)
            print(f"append {index}: {time.monotonic() - started_at:.1f} s", file=sys.stderr)
            if index == 0:
                onset = rows.select(pl.col("timestamp").min().dt.epoch("s")).item()
                incident = Incident(**asdict(case.incident) | {"started_at": onset})
                version = replace(
                    version,
                    entry=SimpleNamespace(incidents=(incident,), cursors={}),
                )
            version = replace(version, version=version.version + 1)
            start_step("repair", repairer.update_repair, version)
            start_step("compaction", graphs.compact_store)
    figures = {"predict_s": round(steps["predict"].result()[-1]["elapsed_s"], 1)}
    steps["repair"].result()
    for name, values in seconds.items():
        figures[name] = {
            "round_count": len(values),
            "median_round_s": round(statistics.median(values), 2),
            "slowest_rounds_s": np.sort(values)[-3:].round(2).tolist(),
        }
    changes = {change.reason: len(change.rows) for change in graphs.current.repair.changes}
    emit_event("rounds", figures=figures | {"changed_rows": changes})


def _create_version() -> ModelVersion:
    return ModelVersion(1024, Policy(model=MODEL), create_initial_parameters(MODEL, seed=0), None)


if __name__ == "__main__":
    main()

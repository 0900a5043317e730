"""The same measures with three replica processes and a client process per bank.

Clients are killed between snapshots, and their graph stores deleted once.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.quality.late_labels import later_labels, static_labels
from benchmarks.replicas import create_replica_command
from fedspectra import api
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT

Tables = tuple[pl.DataFrame, pl.DataFrame]
_COMMAND = (sys.executable, "-m", "fedspectra")
_ROUNDS_PER_SNAPSHOT = 3


def measure_cluster_on_later_labels(seed: int) -> dict[str, float]:
    """Return the figures of `later_labels.measure_method` from the output of `predict`."""
    timelines = later_labels.generate_banks(seed)
    days = range(28, later_labels.LAST_DAY + 1, 7)
    scores = run_cluster([[each.export_tables(day) for each in timelines] for day in days], seed)
    return later_labels.evaluate_scores(timelines, scores["score"].to_numpy())


def measure_cluster_on_closed_accounts(seed: int) -> dict[str, float]:
    """Return the figures of `measure_closed_accounts` from the output of `predict`."""
    banks, figures = static_labels.generate_static_banks(seed), []
    for has_closed_accounts in (False, True):
        tables = [static_labels.export_tables(bank, has_closed_accounts) for bank in banks]
        scores = run_cluster([tables], seed)
        pairs = static_labels.select_withheld(banks, scores["account_id"], scores["score"])
        figures.append(average_precision_score(*pairs))
    return {"auprc": figures[1], "ratio": figures[1] / figures[0]}


def run_cluster(snapshots: Sequence[Sequence[Tables]], seed: int) -> pl.DataFrame:
    """Deliver `snapshots[index][bank]` in order, train, and return all banks' scores."""
    names = tuple(
        snapshots[0][0][0].drop("account_id", "label", "labelled_at", strict=False).columns
    )
    rounds = RoundPolicy(round_interval=0, wait_for_all_clients=True)
    policy = Policy(model=ModelSpec(feature_names=names), rounds=rounds)
    sizes = {f"bank-{index}": len(tables[0]) for index, tables in enumerate(snapshots[0])}
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()), "consortium")
        addresses, parameters = (
            allocate_local_addresses(3),
            create_initial_parameters(policy.model, seed),
        )
        create_consortium(directory, policy, parameters, addresses, sizes)
        for address in addresses:
            kit_directory = directory / "replicas" / address.name
            process = _start_process(stack, create_replica_command(kit_directory), kit_directory)
            stack.callback(process.terminate)
        banks = [directory / "banks" / name for name in sizes]
        for bank in banks:
            (bank / "bank.toml").write_text(
                'kit_directory = "."\n[input]\naccounts = "accounts.parquet"\n'
                'transfers = "transfers.parquet"\n'
            )
        for tables in snapshots:
            for bank, (accounts, transfers) in zip(banks, tables, strict=True):
                accounts.write_parquet(bank / "accounts.parquet")
                transfers.write_parquet(bank / "transfers.parquet")
            _run_clients(banks, _ROUNDS_PER_SNAPSHOT)
        for bank in banks:
            shutil.rmtree(bank / "state" / "graphs")
        _run_clients(banks, CONVERGENCE_ROUND_COUNT)
        for bank in banks:
            command = [
                *_COMMAND,
                "predict",
                bank / "bank.toml",
                "--output",
                bank / "scores.parquet",
            ]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return pl.read_parquet([bank / "scores.parquet" for bank in banks])


def _run_clients(banks: Sequence[Path], round_count: int) -> None:
    """Start the client of each directory in `banks`, and kill them after `round_count` rounds."""
    config = api.load_client_config(banks[0] / "bank.toml")
    last_version = api.fetch_model(config).version + round_count
    with ExitStack() as stack:
        processes = {}
        for bank in banks:
            processes[bank] = _start_process(stack, [*_COMMAND, "client", bank / "bank.toml"], bank)
            stack.callback(processes[bank].kill)
        while api.fetch_model(config).version < last_version:
            for bank, process in processes.items():
                assert process.poll() is None, (bank / "process.log").read_text()
            time.sleep(0.3)


def _start_process(stack: ExitStack, command: list, log_directory: Path) -> subprocess.Popen:
    log = stack.enter_context((log_directory / "process.log").open("a"))
    return stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))

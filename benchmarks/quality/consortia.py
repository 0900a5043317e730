"""The fraud datasets and fault cases, as lists of banks in memory."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.detection.generators import economy
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.simulation import dataset
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.partition import Partition, PartitionSettings
from fedspectra.tables import BankSource, read_tables

PUBLIC_DATASETS = ("amlsim_fanin", "tolokers")
_EXTRA_WITHHELD_SHARE = 0.3


@dataclass(frozen=True)
class Case:
    """A dataset of two snapshots, and the fault of its largest bank."""

    dataset: str
    fault: str | None = None
    rate: float = 0.5
    timing: str = "later"
    bank_count: int = 20
    size_ratio: float = 10.0
    assignment: str = "community"

    @property
    def name(self) -> str:
        fault = f"{self.fault} {self.rate:.0%} {self.timing}" if self.fault else "clean"
        return f"{self.dataset}, {self.bank_count} banks by {self.assignment}, {fault}"


@dataclass(frozen=True)
class Bank:
    """A bank's snapshots, and the true labels of the last one's accounts."""

    graphs: list[Graph]
    true_labels: np.ndarray
    is_corrupted: bool


def load_banks(case: Case, seed: int, data_directory: Path | None) -> list[Bank]:
    """Return the banks of `case`. The clean data depends on `seed` and not on the fault."""
    if case.dataset == "economy":
        return _generate_banks(case, seed)
    faults = FaultSettings(corrupted_share=0)
    if case.fault:
        faults = FaultSettings(
            corrupted_share=1 / case.bank_count,
            modes=(case.fault,),
            rates=(case.rate,),
            timings=(case.timing,),
            corrupt_largest=True,
        )
    settings = PartitionSettings(
        bank_count=case.bank_count,
        size_ratio=case.size_ratio,
        snapshot_count=2,
        assignment=case.assignment,
        faults=faults,
        seed=seed,
    )
    tables = read_public_tables(data_directory / case.dataset)
    return [_convert_bank(bank) for bank in Partition(*tables, settings).export_banks()]


def read_public_tables(directory: Path) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the canonical accounts and transfers of a public dataset."""
    if directory.name != "amlsim_fanin":
        accounts, transfers = directory / "accounts.parquet", directory / "transfers.parquet"
        return read_tables(BankSource(accounts=accounts, transfers=transfers))
    columns = {
        "account_id": "nodeid",
        "label": "isFraud",
        "src": "sourceNodeId",
        "dst": "targetNodeId",
        "amount": "value",
        "timestamp": "time",
    }
    return read_tables(
        BankSource(
            accounts=directory / "nodes.csv",
            transfers=directory / "transactions.csv",
            columns=columns,
            ignore=("fraudStep",),  # It reveals the label.
        )
    )


def _convert_bank(bank: dataset.Bank) -> Bank:
    graphs = _build_graphs([(each.accounts, each.transfers) for each in bank.snapshots])
    return Bank(graphs, bank.labels["label"].to_numpy(), bank.snapshots[-1].fault is not None)


def _generate_banks(case: Case, seed: int) -> list[Bank]:
    settings = economy.Settings(
        seed=seed,
        bank_count=case.bank_count,
        snapshot_count=2,
        account_count_range=(1000, int(1000 * case.size_ratio)),
        corrupted_fraction=1 / case.bank_count if case.fault else 0,
        fault_kinds=(case.fault or "random_drop",),
        fault_rates=(case.rate,),
        timings=(case.timing,),
        corrupt_largest_bank=True,
    )
    banks = []
    for plan in economy.plan_consortium(settings):
        snapshots = list(economy.generate_snapshots(plan))
        # The generator leaves too few fraud accounts unlabelled for a stable AUPRC.
        is_visible = pl.col("account_id").hash(seed) % 100 >= 100 * _EXTRA_WITHHELD_SHARE
        labels = pl.when(is_visible).then("label")
        graphs = _build_graphs(
            [(each.accounts.with_columns(label=labels), each.transfers) for each in snapshots]
        )
        banks.append(Bank(graphs, snapshots[-1].true_labels, plan.fault_kind is not None))
    return banks


def _build_graphs(snapshots: list[tuple[pl.DataFrame, pl.DataFrame]]) -> list[Graph]:
    graphs: list[Graph] = []
    for accounts, transfers in snapshots:
        graphs.append(build_graph(accounts, transfers, graphs[-1] if graphs else None))
    return graphs

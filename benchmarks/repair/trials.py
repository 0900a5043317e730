"""Corrupted banks with their clean counterparts, and a model trained on clean data."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.detection.generators import economy
from benchmarks.quality.consortia import read_public_tables
from benchmarks.quality.federation import Federation, predict_fraud
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.signature import FaultKind
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault
from fedspectra.simulation.partition import Partition, PartitionSettings

RATES = (0.1, 0.3, 0.5)
ROUND_COUNT = 40
_ACCOUNT_COUNT_RANGE = (4000, 12_000)
_RATE_ERROR = 0.4
"""Standard deviation of the logarithm of the diagnosed rate over the true one."""


@dataclass(frozen=True)
class Export:
    """One snapshot as it should be, and as the broken job delivers it."""

    accounts: pl.DataFrame
    clean_transfers: pl.DataFrame
    transfers: pl.DataFrame


@dataclass(frozen=True)
class Trial:
    """Two consecutive exports of a bank. `true_labels` are those of the second one's accounts."""

    earlier: Export
    current: Export
    true_labels: np.ndarray
    kinds: tuple[FaultKind, ...]
    rate: float

    def build_graphs(self) -> tuple[Graph, Graph, Graph]:
        """Return the clean earlier snapshot, then the clean and the corrupted current one."""
        trusted = build_graph(self.earlier.accounts, self.earlier.clean_transfers)
        clean, corrupted = (
            build_graph(self.current.accounts, rows, trusted)
            for rows in (self.current.clean_transfers, self.current.transfers)
        )
        return trusted, clean, corrupted

    def create_diagnosis(self, kind: FaultKind | None = None) -> Incident:
        """Return the first correct kind, or `kind`, with an inaccurate rate."""
        error = np.random.default_rng(self.current.transfers.height).lognormal(0, _RATE_ERROR)
        return Incident(
            kind=kind or self.kinds[0],
            rate=float(error * self.rate / len(self.kinds)),
            first_snapshot=2,
            evidence={},
            opened_version=1,
        )

    def compute_auprc(self, scores: np.ndarray) -> float:
        """Return the AUPRC on the accounts whose label the bank does not have."""
        is_withheld = self.current.accounts["label"].is_null().to_numpy()
        return average_precision_score(self.true_labels[is_withheld], scores[is_withheld])


class GlobalModel:
    """The product's model after federated training on clean earlier snapshots."""

    def __init__(self, trials: Sequence[Trial], seed: int) -> None:
        graphs = [trial.build_graphs()[0] for trial in trials]
        self.spec = ModelSpec(feature_names=graphs[0].feature_names)
        federation = Federation(self.spec, "fedavg", seed)
        federation.ingest_snapshots(graphs)
        federation.run_rounds(ROUND_COUNT)
        self.parameters = federation.parameters

    def predict_fraud(self, graph: Graph) -> np.ndarray:
        return predict_fraud(graph, self.parameters, self.spec)


class HeldOutSource:
    """The generator that repair was not tuned on."""

    fault_kinds = economy.FAULT_CATEGORIES
    windows = ("sliding", "disjoint")

    def __init__(self, seed: int, bank_count: int) -> None:
        self._settings = economy.Settings(
            seed=seed,
            bank_count=bank_count,
            snapshot_count=2,
            account_count_range=_ACCOUNT_COUNT_RANGE,
            corrupted_fraction=1.0,
            fault_rates=RATES,
            timings=("from_start",),
        )

    def create_trials(self, window: str, fault: str) -> Iterator[Trial]:
        settings = replace(self._settings, mode=window, fault_kinds=(fault,))
        for plan in economy.plan_consortium(settings):
            earlier, current = economy.generate_snapshots(plan)
            yield Trial(
                self._convert_snapshot(earlier),
                self._convert_snapshot(current),
                current.true_labels,
                self.fault_kinds[fault],
                current.fault_rate,
            )

    def _convert_snapshot(self, snapshot: economy.Snapshot) -> Export:
        # The generator leaves too few fraud accounts unlabelled for a stable AUPRC.
        labels = pl.when(pl.col("account_id").hash(0) % 100 >= 30).then("label")
        accounts = snapshot.accounts.with_columns(label=labels)
        return Export(accounts, snapshot.clean_transfers, snapshot.transfers)


class InjectedSource:
    """A public dataset, with the product's injector."""

    fault_kinds = FAULT_KINDS_BY_MODE
    windows = ("cumulative",)

    def __init__(self, seed: int, bank_count: int, data_directory: Path) -> None:
        self._seed = seed
        settings = PartitionSettings(
            bank_count=bank_count // 2, size_ratio=2, snapshot_count=2, seed=seed
        )
        self._banks = list(Partition(*read_public_tables(data_directory), settings).export_banks())

    def create_trials(self, window: str, fault: str) -> Iterator[Trial]:
        for index, bank in enumerate(self._banks):
            defect = Fault(fault, RATES[(index + self._seed) % len(RATES)])
            exports = []
            for snapshot_index, snapshot in enumerate(bank.snapshots):
                ids, seed = snapshot.accounts["account_id"], 100 * index + snapshot_index
                rows = inject_fault(snapshot.transfers, ids, defect, seed)
                exports.append(Export(snapshot.accounts, snapshot.transfers, rows))
            labels = ids.to_frame().join(bank.labels, "account_id", maintain_order="left")["label"]
            yield Trial(*exports, labels.to_numpy(), FAULT_KINDS_BY_MODE[fault], defect.rate)


Source = HeldOutSource | InjectedSource


def create_source(dataset: str, seed: int, bank_count: int, data_directory: Path | None) -> Source:
    """Return the source "economy" or that of a public dataset."""
    if dataset == "economy":
        return HeldOutSource(seed, bank_count)
    return InjectedSource(seed, bank_count, data_directory / dataset)


def train_model(source: Source, seed: int) -> GlobalModel:
    """Return the model of `source`, which has seen none of the snapshots under repair."""
    window = "disjoint" if "disjoint" in source.windows else source.windows[0]
    trials = list(source.create_trials(window, "random_drop"))
    return GlobalModel(trials, seed)

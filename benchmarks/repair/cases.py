"""The corrupted banks that `scale.py` repairs."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.bank_scale.dataset import FEATURE_NAMES, Dataset
from benchmarks.bank_scale.processes import CORE_COUNT
from fedspectra.graph.store import GraphStore
from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.signature import FaultKind
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.tables import BankSource, list_parts

MODEL = ModelSpec(feature_names=FEATURE_NAMES)
_FAULT_RATE = 0.3
_ROUND_COUNT = 30

Corruption = Callable[[pl.DataFrame, np.random.Generator], pl.DataFrame]


@dataclass(frozen=True)
class Case:
    """A fault in 30% of the rows, and the trusted snapshot.

    A trusted export has the first 75% of the rows, in arrays of its own.
    """

    kind: FaultKind
    rate: float
    corrupt_rows: Corruption
    has_trusted_snapshot: bool

    @property
    def incident(self) -> Incident:
        return Incident(
            kind=self.kind, rate=self.rate, evidence={}, first_snapshot=2, opened_version=1
        )


def _shuffle_payees(transfers: pl.DataFrame, generator: np.random.Generator) -> pl.DataFrame:
    payees = transfers["dst"].to_numpy(writable=True)
    rows = np.flatnonzero(generator.random(len(payees)) < _FAULT_RATE)
    payees[rows] = generator.permutation(payees[rows])
    return transfers.with_columns(dst=payees)


def _drop_rows(transfers: pl.DataFrame, generator: np.random.Generator) -> pl.DataFrame:
    return transfers.filter(generator.random(transfers.height) >= _FAULT_RATE)


def _copy_rows(transfers: pl.DataFrame, generator: np.random.Generator) -> pl.DataFrame:
    """Replace rows with copies of others, up to a minute later, so that the size stays."""
    kept = _drop_rows(transfers, generator)
    copies = kept[generator.permutation(kept.height)[: transfers.height - kept.height]]
    delays = pl.Series(generator.integers(60 * 10**6, size=copies.height)).cast(pl.Duration("us"))
    return pl.concat([kept, copies.with_columns(pl.col("timestamp") + delays)])


CASES = {
    "phantom": Case("phantom", 0.5, _shuffle_payees, False),
    "duplicate": Case("duplicate", 0.43, _copy_rows, False),
    "drop_export": Case("drop", 0.3, _drop_rows, True),
    "phantom_export": Case("phantom", 0.5, _shuffle_payees, True),
}


def prepare_store(directory: Path, account_count: int, case: Case) -> None:
    """Ingest the snapshots of `case`, and train a model on the first."""
    files, store = directory / "files", GraphStore(directory / "store")
    dataset = Dataset(files, account_count)
    dataset.write_window()
    paths = [part.path for part in list_parts(files / "transfers")]
    source = BankSource(accounts=files / "accounts", transfers=files / "transfers")

    def corrupt_part(path: Path, seed: int) -> None:
        transfers = pl.read_parquet(path, memory_map=False)
        corrupted = case.corrupt_rows(transfers, np.random.default_rng(seed))
        corrupted.write_parquet(path, compression_level=1)

    trusted = None
    if case.has_trusted_snapshot:
        trusted_paths = tuple(paths[: len(paths) * 3 // 4])
        trusted = store.ingest(BankSource(accounts=source.accounts, transfers=trusted_paths))
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        list(pool.map(corrupt_part, paths, range(len(paths))))
    store.ingest(source)
    shutil.rmtree(files)
    graph, parameters = trusted or store.get_latest(), create_initial_parameters(MODEL, seed=0)
    for seed in range(_ROUND_COUNT):
        delta = train_update(graph, parameters, MODEL, TrainingSpec(), seed).delta
        parameters = {name: values + delta[name] for name, values in parameters.items()}
    (directory / "trusted").write_text(graph.version)
    (directory / "model").write_bytes(encode_tensors(parameters))

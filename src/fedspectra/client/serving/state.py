"""Follows the graph and the model version that the bank's client has stored."""

import threading
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.health import Health
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.gate import Selection, VersionGate
from fedspectra.client.scoring.gate_files import SelectionError
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.graph.version import Graph
from fedspectra.learning.payments import PaymentPredictor
from fedspectra.learning.window import Window, estimate_window
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource, TableOptions

_WARM_UP_COUNT = 64


@dataclass(frozen=True)
class ServingState:
    """Everything that one reply is computed from. Threads may share it."""

    graph: Graph
    scorer: AccountScorer
    predictor: PaymentPredictor
    window: Window | None
    delivered_at: float | None = None
    """The Unix time of the newest transfer file, if it is known."""
    selection_problem: str | None = None
    """Why the version is an earlier one than the bank has selected."""


class StateFollower:
    """Keeps `current` at what `state_directory` holds. It needs no running client.

    `options` are those of the bank's files. Threads may share it.
    """

    def __init__(self, state_directory: Path, options: TableOptions) -> None:
        self._directory, self._options = state_directory, options
        self._epochs, self._gate = EpochStore(state_directory), VersionGate(state_directory)
        self._graphs: ScoredGraphs | None = None
        self._revision: object = None
        self._gate_revision: object = None
        self._lock = threading.Lock()
        self.current: ServingState | None = None
        self.selection: Selection | None = None
        """As of the latest refresh, even a failed one. None if no version may score."""

    def refresh_state(self) -> ServingState:
        """Load whatever has changed into `current`, which keeps its value if this raises."""
        with self._lock:
            self.current = self._read_latest_state()
            return self.current

    def note_rollback(self, latest: ModelVersion) -> None:
        """Refuse the versions that `latest` withdraws from the next refresh on, unless pinned."""
        with self._lock:
            self._gate.note_rollback(latest)

    def has_ingested(self, source: BankSource, state: ServingState) -> bool:
        """Return whether `state` has exactly the files that `source` has now."""
        graphs = self._graphs
        source = msgspec.structs.replace(source, features=state.graph.feature_names)
        return graphs is not None and graphs.store.has_ingested(source, state.graph.snapshot)

    def _read_latest_state(self) -> ServingState:
        self._refresh_selection()
        # The health is saved after the graph, so in this order the data is never said to be newer.
        delivered_at = max(Health.load(self._directory).delivery_times, default=None)
        revision = (
            ScoredGraphs.read_revision(self._directory),
            self._gate_revision,
            self._epochs.read_revision(),
        )
        state = self.current if self.current and revision == self._revision else self._load_state()
        self._revision = revision
        return replace(state, delivered_at=delivered_at)

    def _refresh_selection(self) -> None:
        try:
            revision = self._gate.read_revision()
            if self.selection is None or revision != self._gate_revision:
                self.selection, self._gate_revision = self._gate.load_selection(), revision
        except (SelectionError, OSError):
            self.selection = None
            raise

    def _load_state(self) -> ServingState:
        if (selection := self.selection) is None or ScoredGraphs.read_revision(
            self._directory
        ) is None:
            raise UnavailableError(
                f"{self._directory} has no graph or no model version yet. Run `fedspectra client`."
            )
        try:
            self._graphs = self._graphs or ScoredGraphs(self._directory)
            current = self._graphs.load_current()
        except (StorageError, OSError):
            self._graphs = None  # The client may have rebuilt the store.
            raise
        graph, examples = current.graph, current.derived.examples
        selection.check_graph(graph)
        model_version = selection.model_version
        epoch = self._epochs.get_epoch(graph, examples, model_version)
        earlier = self.current.scorer if self.current else None
        scorer = AccountScorer(graph, model_version, examples, self._directory, epoch, earlier)
        # The end is a payment's default time. A hub would not sample a payment with an earlier one.
        window = estimate_window(graph, has_exact_end=True)
        state = ServingState(graph, scorer, PaymentPredictor(scorer.predictor), window)
        state = replace(state, selection_problem=selection.problem)
        if self.current is None:  # Loads the kernels of the commands.
            rows = np.linspace(0, graph.account_count - 1, _WARM_UP_COUNT, dtype=np.int64)
            scorer.score_rows(rows)
            compute_requested_keys(graph.read_account_ids(rows[:1]).cast(pl.String), self._options)
        return state

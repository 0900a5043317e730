"""Decides which accounts the running client scores next, and publishes their scores."""

import logging
import operator
import time
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.arrays import UInt32Array
from fedspectra.client.correction import get_correction_time
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.changes import ChangeTracker
from fedspectra.client.scoring.directory import SHARD_COUNT, ScoreDirectory
from fedspectra.client.scoring.neighbors import NeighborQueue
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.client.scoring.sweep import list_sweep_batches
from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.sampling import sort_distinct
from fedspectra.learning.labels import AccountRows
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_MAX_FILE_ROW_COUNT = 1 << 18
_BATCH_SIZE = 1 << 13
"""Accounts that the sweep scores between two checks for a new snapshot."""
_BATCHES_PER_FILE = 16
_MIN_SWEEP_RATE = 16_000
"""Accounts per second. It takes about one core."""
_MAX_PASS_SECONDS = 2400
_MAX_SWEEP_DELAY = 60.0
"""A sweep that is this many seconds behind its rate no longer yields to new snapshots."""
_MIN_FILE_INTERVAL = 1.0
_MAX_TABLE_NODE_COUNT = 1 << 24
"""A partner table of over 1 GiB would displace the graph store from the page cache."""


class ScorePublisher:
    """Scores the accounts of new parts at once. Their partners and a pass over all accounts follow.

    Only one thread at a time may call `publish_scores`.
    """

    def __init__(self, graphs: ScoredGraphs, state_directory: Path, output_directory: Path) -> None:
        self._graphs, self._output_directory = graphs, output_directory
        stored_graph = graphs.current.graph if graphs.current else None
        self._changes = ChangeTracker(state_directory, stored_graph)
        self._state_directory, self._correction_time = state_directory, 0
        self._neighbors = NeighborQueue()
        # The previous process may have scored a snapshot that it had not made current yet.
        latest = graphs.store.get_latest()
        self._first_store, self._min_snapshot = graphs.store, latest.snapshot if latest else 0
        self._inputs: tuple[Graph, Examples | None] | None = None
        self._scorer: AccountScorer | None = None
        self.is_part_expected = False
        """While it is set, background scoring pauses, because it would slow the part's ingest."""
        self._remaining_shard_count = 0
        self._sweep_due_at = self._neighbors_due_at = time.monotonic()

    @cached_property
    def _directory(self) -> ScoreDirectory:
        return ScoreDirectory(self._output_directory)

    def is_due(self, model_version: ModelVersion) -> bool:
        """Return whether `publish_scores` has work to do now."""
        graph, _ = self._graphs.get_newest() or (None, None)
        # A rebuilt store numbers its snapshots from 1.
        min_snapshot = self._min_snapshot if self._graphs.store is self._first_store else 0
        if graph is None or graph.is_outdated or graph.snapshot < min_snapshot:
            return False
        return self._is_outdated(model_version) or self._are_neighbors_due() or self._is_sweep_due()

    def publish_scores(self, model_version: ModelVersion) -> None:
        """Publish the scores of the latest changes, then at most one file of each other kind."""
        if self._is_outdated(model_version):
            self._publish_changes(model_version)
        assert self._scorer is not None
        if self._are_neighbors_due():
            self._publish_neighbors(self._scorer)
        if self._is_sweep_due():
            self._advance_sweep(self._scorer)

    def _is_outdated(self, model_version: ModelVersion) -> bool:
        if self._scorer is None or self._has_new_graph():
            return True
        if get_correction_time(self._state_directory) != self._correction_time:
            return True
        return self._scorer.model_version is not model_version

    def _has_new_graph(self) -> bool:
        newest = self._graphs.get_newest()
        return not (newest and self._inputs and all(map(operator.is_, newest, self._inputs)))

    def _has_urgent_work(self) -> bool:
        return self.is_part_expected or self._has_new_graph()

    def _are_neighbors_due(self) -> bool:
        is_due = not self._neighbors.is_empty and time.monotonic() >= self._neighbors_due_at
        return is_due and not self._has_urgent_work()

    def _is_sweep_due(self) -> bool:
        due_at = self._sweep_due_at + (_MAX_SWEEP_DELAY if self._has_urgent_work() else 0)
        return self._remaining_shard_count > 0 and time.monotonic() >= due_at

    def _publish_changes(self, model_version: ModelVersion) -> None:
        self._scorer, self._inputs = None, self._graphs.get_newest()  # Frees the partner table.
        assert self._inputs is not None
        graph, examples = self._inputs
        self._correction_time = get_correction_time(self._state_directory)
        scorer = AccountScorer(
            graph,
            model_version,
            examples,
            self._state_directory,
            has_partner_table=graph.node_count <= _MAX_TABLE_NODE_COUNT,
        )
        nodes = sort_distinct(self._changes.find_changed_nodes(graph))
        self._publish_nodes(scorer, nodes)
        self._changes.record_graph(graph)
        if graph.account_count > _BATCHES_PER_FILE * _BATCH_SIZE:  # Else one file has them all.
            self._neighbors.add_changes(graph.node_keys[nodes])
        if self._remaining_shard_count == 0:
            self._sweep_due_at = max(self._sweep_due_at, time.monotonic())
        self._scorer, self._remaining_shard_count = scorer, SHARD_COUNT

    def _publish_nodes(self, scorer: AccountScorer, nodes: UInt32Array) -> None:
        rows = scorer.graph.account_rows[nodes].astype(np.int64)
        rows = rows[rows >= 0]
        for start in range(0, len(rows), _MAX_FILE_ROW_COUNT):
            scores = scorer.score_rows(rows[start : start + _MAX_FILE_ROW_COUNT])
            self._directory.publish_scores(scores)
            logger.info("Published %d scores of snapshot %d", len(scores), scorer.graph.snapshot)

    def _publish_neighbors(self, scorer: AccountScorer) -> None:
        started_at = time.monotonic()
        batches = self._neighbors.list_batches(scorer.graph, _BATCH_SIZE, _BATCHES_PER_FILE)
        scores, key_count = self._score_batches(scorer, batches, may_yield=True)
        if len(scores):
            self._directory.publish_scores(scores)
        self._neighbors.remove_keys(key_count)
        self._neighbors_due_at = started_at + _compute_interval(scorer, len(scores))

    def _advance_sweep(self, scorer: AccountScorer) -> None:
        start, delay = self._directory.position, time.monotonic() - self._sweep_due_at
        batches = list_sweep_batches(
            scorer.graph, start, start + self._remaining_shard_count, _BATCH_SIZE, _BATCHES_PER_FILE
        )
        scores, count = self._score_batches(scorer, batches, may_yield=delay < _MAX_SWEEP_DELAY)
        self._directory.publish_scores(scores, count)
        self._remaining_shard_count -= count
        if self._directory.position < SHARD_COUNT:  # Some accounts have no score at all yet.
            self._sweep_due_at = time.monotonic()
        else:
            self._sweep_due_at += _compute_interval(scorer, len(scores))
        self._directory.delete_superseded_files(is_forced=self._remaining_shard_count == 0)

    def _score_batches(
        self, scorer: AccountScorer, batches: Sequence[tuple[AccountRows, int]], *, may_yield: bool
    ) -> tuple[pl.DataFrame, int]:
        """Return the scores of the leading `batches`, and the sum of the counts paired with them.

        If `may_yield`, a new part ends the work after the current batch.
        """
        frames, total_count = [], 0
        for rows, count in batches:
            frames.append(scorer.score_rows(rows))
            total_count += count
            if may_yield and self._has_urgent_work():
                break
        return pl.concat(frames), total_count


def _compute_interval(scorer: AccountScorer, row_count: int) -> float:
    """Return the seconds that the sweep's rate allows for `row_count` scores."""
    rate = max(_MIN_SWEEP_RATE, scorer.graph.account_count / _MAX_PASS_SECONDS)
    return max(row_count / rate, _MIN_FILE_INTERVAL)

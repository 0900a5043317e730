"""Decides which accounts the running client scores next, and publishes their scores."""

import logging
import operator
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.changes import ChangeTracker
from fedspectra.client.scoring.directory import SHARD_COUNT, ScoreDirectory
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.incremental import IncrementalScorer
from fedspectra.client.scoring.shards import list_shard_batches
from fedspectra.graph.differences import has_same_node_indices
from fedspectra.graph.index.node_set import list_distinct_nodes
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool, use_reserved_pool
from fedspectra.learning.epoch import Epoch
from fedspectra.learning.examples import Examples
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_FILE_ROW_COUNT = 1 << 18
_PASS_FILE_ROW_COUNT = 1 << 19
_MAX_OFFER_SECONDS = 3.0
"""The longest that an ingest waits for the scores of its new rows."""
_MAX_PASS_DELAY = 5.0
"""A pass that has waited this many seconds runs for `_MIN_PASS_SHARE` of them without yielding."""
_MIN_PASS_SHARE = 0.2
_MIN_PASS_INTERVAL = 1.0
_PASS_INTERVAL_FACTOR = 2
"""Between two passes under one epoch, the scorer is idle for this multiple of a pass's time."""


@dataclass
class _Pass:
    """A pass over all accounts, which starts at the score directory's position."""

    revision: int
    """Its scores show at least this revision of the scorer's graph."""
    paused_at: float
    remaining_shard_count: int = SHARD_COUNT
    busy_seconds: float = 0.0


class _Offer(NamedTuple):
    """A graph whose ingest waits until `is_done`."""

    graph: Graph
    is_done: threading.Event


class ScorePublisher:
    """Scores changed accounts at once, and all accounts in a pass after each epoch or change.

    Only one thread at a time may call `publish_scores`.
    """

    def __init__(self, graphs: ScoredGraphs, state_directory: Path, output_directory: Path) -> None:
        self._graphs, self._output_directory = graphs, output_directory
        stored_graph = graphs.current.graph if graphs.current else None
        self._changes = ChangeTracker(state_directory, stored_graph)
        self._state_directory, self._epochs = state_directory, EpochStore(state_directory)
        self._current_scorer: IncrementalScorer | None = None
        # The previous process may have scored a snapshot that it had not made current yet.
        latest = graphs.store.get_latest()
        self._min_snapshot = graphs.store, latest.snapshot if latest else 0
        self._offer: _Offer | None = None
        self._pending_nodes = np.empty(0, np.uint32)
        self._inputs: tuple[Graph, Examples | None] | None = None
        self._model_version: ModelVersion | None = None
        self._epochs_revision, self._has_postponed_epoch = (b"", 0), False
        self._pass = _Pass(0, 0.0, remaining_shard_count=0)
        self.is_part_expected = False
        """While it is set, a pass pauses, because it would slow the part's ingest."""

    @cached_property
    def _directory(self) -> ScoreDirectory:
        return ScoreDirectory(self._output_directory)

    @property
    def _scorer(self) -> IncrementalScorer:
        assert self._current_scorer is not None
        return self._current_scorer

    def accept_offers(self) -> None:
        """Make ingests call `offer_graph`. Another thread must then call `publish_scores`."""
        self._graphs.offer_graph = self.offer_graph

    def offer_graph(self, graph: Graph) -> None:
        """Wait briefly while the thread of `publish_scores` scores the changes of `graph`.

        An ingest calls it before its other work, which would compete for the cores and the GIL.
        """
        if self._model_version:
            self._offer = offer = _Offer(graph, threading.Event())
            offer.is_done.wait(_MAX_OFFER_SECONDS)
            self._offer = None

    def suspend_scoring(self) -> None:
        """Let no ingest wait for scores, until the next `publish_scores`."""
        self._model_version = None

    def is_due(self, model_version: ModelVersion) -> bool:
        """Return whether `publish_scores` has work to do now."""
        if self._has_offer() or self._is_outdated(model_version):
            return True
        return bool(self._model_version) and (len(self._pending_nodes) > 0 or self._is_pass_due())

    def publish_scores(self, model_version: ModelVersion) -> None:
        """Publish the scores of the latest changes, then the next files of a pass if one is due."""
        try:
            with use_reserved_pool():
                if (offer := self._offer) and not offer.is_done.is_set():
                    self._publish_offer(*offer)
                if self._is_outdated(model_version):
                    self._load_inputs(model_version)
                if len(self._pending_nodes) and self._model_version:
                    self._publish_pending_nodes(_FILE_ROW_COUNT)
        except BaseException:
            self._model_version = None  # The next call starts from `_load_inputs`.
            raise
        if self._model_version and self._is_pass_due():
            if self._pass.remaining_shard_count == 0:
                self._scorer.schedule_refresh()
                self._start_pass(self._scorer.revision)
            with use_background_pool():
                self._advance_pass()

    def _has_offer(self) -> bool:
        return (offer := self._offer) is not None and not offer.is_done.is_set()

    def _get_inputs(self) -> tuple[Graph, Examples | None] | None:
        """Return the newest graph with its examples, unless a later one may have been scored."""
        newest, (store, snapshot) = self._graphs.get_newest(), self._min_snapshot
        if newest is None or newest[0].is_outdated:
            return None
        # A rebuilt store numbers its snapshots from 1.
        return None if self._graphs.store is store and newest[0].snapshot < snapshot else newest

    def _is_outdated(self, model_version: ModelVersion) -> bool:
        return self._get_inputs() is not None and (
            self._model_version is not model_version
            or self._has_new_graph()
            or (self._has_postponed_epoch and self._pass.remaining_shard_count == 0)
            or self._epochs.read_revision() != self._epochs_revision
        )

    def _has_new_graph(self) -> bool:
        newest = self._get_inputs()
        return bool(newest and not (self._inputs and all(map(operator.is_, newest, self._inputs))))

    def _has_urgent_work(self) -> bool:
        is_waiting = self.is_part_expected or self._has_offer() or len(self._pending_nodes) > 0
        return is_waiting or self._has_new_graph()

    def _is_pass_due(self) -> bool:
        delay = _MAX_PASS_DELAY if self._has_urgent_work() else 0.0
        if self._pass.remaining_shard_count == 0:
            if self._pass.revision == self._scorer.revision:
                return False
            delay += max(_MIN_PASS_INTERVAL, _PASS_INTERVAL_FACTOR * self._pass.busy_seconds)
        return time.monotonic() >= self._pass.paused_at + delay

    def _publish_offer(self, graph: Graph, is_done: threading.Event) -> None:
        """Score the offered graph under the present epoch. A new one would need its examples."""
        assert self._inputs is not None
        earlier, examples = self._inputs
        try:
            if (
                self._model_version
                and graph.snapshot > earlier.snapshot
                and graph.feature_names == earlier.feature_names
                and has_same_node_indices(graph, earlier)
                and self._epochs.read_revision() == self._epochs_revision
                and self._scorer.epoch.is_valid_for(graph)
            ):
                self._min_snapshot = self._graphs.store, graph.snapshot
                self._advance_graph(graph, examples, self._scorer.next_epoch or self._scorer.epoch)
        finally:
            self.is_part_expected = False
            is_done.set()

    def _load_inputs(self, model_version: ModelVersion) -> None:
        erasure_token, self._epochs_revision = (
            self._epochs_revision[0],
            self._epochs.read_revision(),
        )
        self._inputs, self._has_postponed_epoch = self._get_inputs(), False
        assert self._inputs is not None
        graph, examples = self._inputs
        epoch = self._epochs.get_epoch(graph, examples, model_version)
        if self._current_scorer and (epoch is not self._scorer.epoch or self._scorer.next_epoch):
            if erasure_token == self._epochs_revision[0] and self._scorer.can_prepare(epoch, graph):
                self._schedule_epoch(epoch, model_version)
            else:
                self._current_scorer = None
        self._advance_graph(graph, examples, epoch)
        self._model_version = model_version

    def _schedule_epoch(self, epoch: Epoch, model_version: ModelVersion) -> None:
        """Start the pass of `epoch`, after that of the latest one unless `epoch` revokes it.

        So versions that come faster than a pass are skipped, and no work is lost.
        """
        latest = self._scorer.next_epoch or self._scorer.epoch
        if epoch is latest:
            return
        is_first_pass = self._pass.remaining_shard_count and self._pass.revision == 1
        if is_first_pass and model_version.is_successor_of(latest.version):
            self._has_postponed_epoch = True
        else:
            self._scorer.schedule_epoch(epoch)
            self._start_pass(1)

    def _advance_graph(self, graph: Graph, examples: Examples | None, epoch: Epoch) -> None:
        """Publish the accounts of the appended rows, or else a file of the other changed ones.

        `epoch` applies only if a new scorer is needed.
        """
        nodes = self._changes.find_changed_nodes(graph)
        scorer, self._current_scorer = self._current_scorer, None  # A failure makes it unusable.
        if not (scorer and scorer.advance_graph(graph, examples, nodes)):
            del scorer  # Frees its tables before the next ones are allocated.
            scorer = IncrementalScorer(graph, examples, epoch, self._state_directory)
            self._start_pass(1)
        self._current_scorer = scorer
        appended = graph.slice_transfers(
            graph.new_row_start or graph.row_count, graph.row_count, ()
        )
        endpoints = list_distinct_nodes((appended.src, appended.dst), graph.node_count)
        is_appended = np.isin(nodes, endpoints, assume_unique=True, kind="sort")
        self._pending_nodes = np.concatenate((nodes[is_appended], nodes[~is_appended]))
        self._publish_pending_nodes(int(is_appended.sum()) or _FILE_ROW_COUNT)

    def _publish_pending_nodes(self, count: int) -> None:
        """Publish the accounts among the first `count` pending nodes."""
        graph = self._scorer.graph
        rows = graph.account_rows[self._pending_nodes[:count]].astype(np.int64)
        rows = rows[rows >= 0]
        for start in range(0, len(rows), _FILE_ROW_COUNT):
            scores = self._scorer.score_rows(rows[start : start + _FILE_ROW_COUNT])
            self._directory.publish_scores(scores)
            logger.info("Published %d scores of snapshot %d", len(scores), graph.snapshot)
        self._pending_nodes = self._pending_nodes[count:]
        self._changes.record_publication(self._pending_nodes)

    def _start_pass(self, revision: int) -> None:
        """Replace the pass. If it was unfinished, its waiting time counts for the new one."""
        paused_at = self._pass.paused_at if self._pass.remaining_shard_count else time.monotonic()
        self._pass = _Pass(revision, paused_at)

    def _advance_pass(self) -> None:
        """Take one or more steps. Constant changes slow a pass, but never stop it."""
        current, started_at = self._pass, time.monotonic()
        is_starved = started_at - current.paused_at >= _MAX_PASS_DELAY
        yields_at = started_at + is_starved * _MIN_PASS_SHARE * _MAX_PASS_DELAY

        def is_interrupted() -> bool:
            return self._has_urgent_work() and time.monotonic() >= yields_at

        while current.remaining_shard_count:
            if self._scorer.is_preparing:
                self._scorer.prepare_pass(is_interrupted)
            else:
                self._publish_shards(is_interrupted)
            if time.monotonic() >= yields_at:
                break
        current.paused_at = time.monotonic()
        current.busy_seconds += current.paused_at - started_at
        if current.remaining_shard_count == 0:
            logger.info("Published the scores of all accounts in %.1f s", current.busy_seconds)

    def _publish_shards(self, is_interrupted: Callable[[], bool]) -> None:
        """Publish the next file of the pass. It ends early if `is_interrupted`."""
        current, scorer, start = self._pass, self._scorer, self._directory.position
        stop = start + current.remaining_shard_count
        batch_size = scorer.get_batch_size(_PASS_FILE_ROW_COUNT)
        batches = list_shard_batches(scorer.graph, start, stop, batch_size, _PASS_FILE_ROW_COUNT)
        rows = [each for each, _ in batches]
        scores, batch_count = scorer.score_batches(rows, current.revision, is_interrupted)
        shard_count = sum(count for _, count in batches[:batch_count])
        self._directory.publish_scores(scores, shard_count)
        current.remaining_shard_count -= shard_count
        self._directory.delete_superseded_files(is_forced=current.remaining_shard_count == 0)

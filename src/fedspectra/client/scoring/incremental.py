"""Scores of a changing graph, from the messages that its nodes keep for the length of an epoch."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl

from fedspectra.arrays import UInt32Array
from fedspectra.client.scoring.scorer import create_score_frame
from fedspectra.graph.differences import has_same_node_indices
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently, run_in_parallel
from fedspectra.learning.ascending_pass import AscendingPass
from fedspectra.learning.epoch import Epoch
from fedspectra.learning.examples import Examples
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.messages import BATCH_SIZE, MessageTable

_MIN_PREPARED_NODE_COUNT = 1 << 19
"""In a smaller graph, encoding all of a part's partners takes under a second."""


class IncrementalScorer:
    """Scores `graph` under `epoch`, and prepares the messages of `next_epoch` if there is one.

    Without messages, a part takes about five times as long. So a large graph changes its epoch only
    once `prepare_pass` has encoded every node. Temporary files go to `state_directory`.
    """

    def __init__(
        self, graph: Graph, examples: Examples | None, epoch: Epoch, state_directory: Path
    ) -> None:
        self.graph, self._examples, self._state_directory = graph, examples, state_directory
        self.epoch, self._table = epoch, self._create_table(epoch)
        self.next_epoch: Epoch | None = None
        self._pass: AscendingPass | None = None
        """It has the table of `next_epoch` if there is one. Without it, a pass is lazy."""

    @property
    def revision(self) -> int:
        """The number of graphs since the first message of `epoch`."""
        return self._table.revision

    @property
    def is_preparing(self) -> bool:
        """Whether `prepare_pass` has another step."""
        return not self._pass.has_scores if self._pass else self.next_epoch is not None

    def get_batch_size(self, file_row_count: int) -> int:
        """Return the accounts per batch of `score_batches` at which little work is repeated."""
        if self._pass:
            return file_row_count
        return BATCH_SIZE if self._table.keeps_messages else 8 * BATCH_SIZE

    def advance_graph(
        self, graph: Graph, examples: Examples | None, changed_nodes: UInt32Array
    ) -> bool:
        """Continue with `graph`, or return False if that needs a new scorer.

        `changed_nodes` are at least those in which `graph` differs from the present one.
        """
        if graph is not self.graph:
            tables = {self._table, self._pass.table if self._pass else self._table}
            if not has_same_node_indices(graph, self.graph) or not all(
                table.advance_graph(table.predictor.with_graph(graph, examples), changed_nodes)
                for table in tables
            ):
                return False
            if self._pass:
                self._pass.discard_scores(changed_nodes)
        self.graph, self._examples = graph, examples
        return True

    def can_prepare(self, epoch: Epoch, graph: Graph) -> bool:
        """Return whether the present epoch should score `graph` until `epoch` is prepared."""
        return (
            graph.node_count >= _MIN_PREPARED_NODE_COUNT
            and self._table.has_room_for_successor()
            and self.epoch.model == epoch.model
            and self.epoch.is_valid_for(graph)
        )

    def schedule_epoch(self, epoch: Epoch) -> None:
        """Make `epoch` the next one, in place of any other."""
        self.next_epoch, self._pass = epoch, None

    def schedule_refresh(self) -> None:
        """Let a large graph prepare another pass of `epoch`, at the present `revision`."""
        self._pass = None
        if self.graph.node_count >= _MIN_PREPARED_NODE_COUNT and self._table.keeps_messages:
            self._pass = AscendingPass(self._table, self.revision)

    def prepare_pass(self, is_interrupted: Callable[[], bool]) -> None:
        """Encode the nodes, make any `next_epoch` the `epoch`, then score the accounts.

        Each call takes one step, for as long as `is_preparing`.
        """
        if self._pass is None:
            self._start_next_epoch()
        elif self._pass.has_messages:
            self._pass.fill_scores(is_interrupted)
        else:
            self._pass.fill_messages(is_interrupted)
            if self.next_epoch and self._pass.has_messages:
                self.epoch, self._table, self.next_epoch = self.next_epoch, self._pass.table, None

    def _start_next_epoch(self) -> None:
        """Create the table of `next_epoch`. It applies at once if two tables no longer fit.

        A repair can have taken their memory since `can_prepare`.
        """
        assert self.next_epoch is not None
        table = self._create_table(self.next_epoch, is_deferred=True)
        if table.has_room_for_successor():
            self._table.make_room_for_successor()
            self._pass = AscendingPass(table, 1)
            return
        self.epoch, self._table, self.next_epoch = self.next_epoch, table, None
        table.complete_partner_records()

    def score_rows(self, rows: AccountRows) -> pl.DataFrame:
        """Return the `create_score_frame` of the distinct account `rows`."""
        probabilities = self._table.predict_probabilities(rows)
        return create_score_frame(self.graph.read_account_ids(rows), probabilities, self.epoch)

    def score_batches(
        self, batches: list[AccountRows], min_revision: int, is_interrupted: Callable[[], bool]
    ) -> tuple[pl.DataFrame, int]:
        """Return the scores of the leading `batches` and their number, which is at least 1.

        Unless the pass is prepared, no further batch starts once `is_interrupted`.
        See `MessageTable` for `min_revision`.
        """
        if self._pass:
            rows = np.concatenate(batches)
            tasks: list[Callable[[], Any]] = [
                partial(self.graph.read_account_ids, rows),
                partial(self._pass.predict_probabilities, rows),
            ]
            account_ids, probabilities = run_concurrently(*tasks)
            return create_score_frame(account_ids, probabilities, self.epoch), len(batches)
        table, results = self._table, {}

        def score_range(start: int, stop: int) -> None:
            for index in range(start, stop):
                if index == 0 or not is_interrupted():
                    results[index] = table.predict_probabilities(batches[index], min_revision)

        chunk_size = 1 if table.keeps_messages else len(batches)
        run_in_parallel(score_range, len(batches), chunk_size=chunk_size)
        count = min({*range(len(batches) + 1)} - results.keys())
        probabilities = np.concatenate([results[index] for index in range(count)])
        account_ids = self.graph.read_account_ids(np.concatenate(batches[:count]))
        return create_score_frame(account_ids, probabilities, self.epoch), count

    def _create_table(self, epoch: Epoch, *, is_deferred: bool = False) -> MessageTable:
        return MessageTable(
            epoch.create_predictor(self.graph, self._examples, self._state_directory),
            is_deferred=is_deferred,
        )

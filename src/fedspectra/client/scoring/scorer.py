"""The one definition of an account's score, for `predict`, live scores and `explain`."""

from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array, UInt64Array
from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.graph.differences import has_same_node_indices
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.epoch import Epoch, fit_epoch
from fedspectra.learning.examples import Examples
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.messages import BATCH_SIZE, MessageTable
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import TableOptions
from fedspectra.tables.keys import compute_node_keys

_MAX_LISTED_ID_COUNT = 5


class UnknownAccountError(InputError):
    """A requested id is not in the bank's accounts table."""


class AccountScorer:
    """Scores `graph`, which has `examples`, under an epoch of `model_version`.

    By default `epoch` is the one stored in the bank's `state_directory`, which also takes the
    temporary files. Without either, it is fitted to `graph`.
    """

    def __init__(
        self,
        graph: Graph,
        model_version: ModelVersion,
        examples: Examples | None,
        state_directory: Path | None = None,
        epoch: Epoch | None = None,
    ) -> None:
        self.graph, self.model_version, self.examples = graph, model_version, examples
        if epoch is None and state_directory is not None:
            epoch = EpochStore(state_directory).get_epoch(graph, examples, model_version)
        self.epoch = epoch or fit_epoch(graph, examples, model_version)
        self.predictor = self.epoch.create_predictor(graph, examples, state_directory)

    def score_rows(self, rows: AccountRows | None = None) -> pl.DataFrame:
        """Return the `create_score_frame` of the account `rows`, by default of all."""
        probabilities = self.predictor.predict_probabilities(
            np.arange(self.graph.account_count) if rows is None else rows
        )
        return create_score_frame(self.graph.read_account_ids(rows), probabilities, self.epoch)


class IncrementalScorer:
    """Scores a changing graph, and keeps the nodes' messages for as long as the epoch lasts.

    Call `advance_graph` before any other method. Temporary files go to `state_directory`.
    """

    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory
        self._state: tuple[Epoch, MessageTable] | None = None

    @property
    def graph(self) -> Graph:
        """The graph of the last call of `advance_graph`."""
        assert self._state is not None
        return self._state[1].predictor.builder.graph

    @property
    def epoch(self) -> Epoch:
        """The epoch of the last call of `advance_graph`."""
        assert self._state is not None
        return self._state[0]

    @property
    def revision(self) -> int:
        """A number that changes with the graph or the epoch, and rises while messages are kept."""
        return self._state[1].revision if self._state else 0

    @property
    def batch_size(self) -> int:
        """The accounts per batch of `score_batches` at which little work is repeated."""
        return BATCH_SIZE if self._state and self._state[1].keeps_messages else 8 * BATCH_SIZE

    def advance_graph(
        self, graph: Graph, examples: Examples | None, epoch: Epoch, changed_nodes: UInt32Array
    ) -> bool:
        """Continue with `graph` under `epoch`, and return whether the messages were kept.

        `changed_nodes` are at least those in which `graph` differs from that of the previous call.
        """
        if self._state and self.epoch is epoch:
            if graph is self.graph:
                return True
            predictor = self._state[1].predictor.with_graph(graph, examples)
            is_kept = has_same_node_indices(graph, self.graph)
        else:
            predictor = epoch.create_predictor(graph, examples, self._state_directory)
            is_kept = False
        table = self._state[1] if self._state and self.epoch.model == epoch.model else None
        self._state = None  # After a failure, the table would be partly updated.
        if not (
            table
            and (is_kept or table.keeps_messages)
            and table.advance_graph(predictor, changed_nodes if is_kept else None)
        ):
            del table  # Frees it before the next one is allocated.
            table, is_kept = MessageTable(predictor), False
        self._state = epoch, table
        return is_kept

    def score_rows(self, rows: AccountRows) -> pl.DataFrame:
        """Return the `create_score_frame` of the distinct account `rows`."""
        assert self._state is not None
        probabilities = self._state[1].predict_probabilities(rows)
        return create_score_frame(self.graph.read_account_ids(rows), probabilities, self.epoch)

    def score_batches(
        self, batches: list[AccountRows], min_revision: int, is_interrupted: Callable[[], bool]
    ) -> tuple[pl.DataFrame, int]:
        """Return the scores of the leading `batches` and their number, which is at least 1.

        No batch starts once `is_interrupted`. See `MessageTable` for `min_revision`.
        """
        assert self._state is not None
        table, results = self._state[1], {}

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


def create_score_frame(
    account_ids: pl.Series, probabilities: Float32Array, epoch: Epoch
) -> pl.DataFrame:
    """Return `account_id`, `score`, `model_version` and `scored_at` from [account, class] values.

    `score` is the probability of any class but 0. With more than two classes, `predicted_label`
    follows it, which is the most probable one.
    """
    columns = {"account_id": account_ids, "score": pl.Series(sum_fraud_classes(probabilities))}
    if probabilities.shape[1] > 2:
        columns["predicted_label"] = pl.Series(probabilities.argmax(axis=1))
    return pl.DataFrame(columns).with_columns(
        model_version=pl.lit(epoch.version, pl.Int64), scored_at=pl.lit(datetime.now(UTC))
    )


def sum_fraud_classes(probabilities: Float32Array) -> Float32Array:
    """Return each account's score from its [account, class] `probabilities`."""
    return np.asarray(probabilities[:, 1:].sum(axis=1).clip(max=1))


def find_requested_nodes(
    graph: Graph, ids: Sequence[str | int], options: TableOptions | None
) -> tuple[UInt64Array, NDArray[np.int32]]:
    """Return the key of each of `ids`, and its node or -1. `options` are those of the files.

    An id is that of the account which `predict` prints so, or is else read like one in a file.
    """
    texts = pl.Series([str(each).strip() for each in ids], dtype=pl.String)
    nodes = graph.find_nodes(keys := compute_node_keys(texts))
    is_account = (nodes >= 0) & (graph.account_rows[nodes] >= 0)
    if not is_account.all():
        keys = np.where(is_account, keys, compute_requested_keys(texts, options)[1])
        nodes = graph.find_nodes(keys)
    return keys, nodes


def resolve_account_ids(
    graph: Graph, account_ids: Iterable[str | int], options: TableOptions | None = None
) -> AccountRows:
    """Return the account row of each of `account_ids`, or raise `UnknownAccountError`.

    `options` are those of the graph's files.
    """
    _, nodes = find_requested_nodes(graph, ids := [*account_ids], options)
    rows = np.where(nodes >= 0, graph.account_rows[nodes], -1).astype(np.int64)
    if unknown_ids := [str(ids[index]).strip() for index in np.flatnonzero(rows < 0)]:
        raise UnknownAccountError(
            f"snapshot {graph.snapshot} of the accounts table lacks {len(unknown_ids)} of the "
            f"requested ids: {', '.join(map(repr, unknown_ids[:_MAX_LISTED_ID_COUNT]))}. A "
            "counterparty at another bank has no score."
        )
    return rows

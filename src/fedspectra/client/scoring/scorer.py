"""The one definition of an account's score, for `predict`, live scores and `explain`."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt64Array
from fedspectra.client.account_keys import check_known_ids, compute_requested_keys
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.graph.version import Graph
from fedspectra.learning.epoch import Epoch, fit_epoch
from fedspectra.learning.examples import Examples
from fedspectra.learning.inference import Predictor
from fedspectra.learning.labels import AccountRows
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import TableOptions
from fedspectra.tables.keys import compute_node_keys


class AccountScorer:
    """Scores `graph`, which has `examples`, under an epoch of `model_version`.

    By default `epoch` is the one stored in the bank's `state_directory`, which also takes the
    temporary files. Without either, it is fitted to `graph`. An `earlier` scorer of that epoch
    saves a pass over the labels.
    """

    def __init__(
        self,
        graph: Graph,
        model_version: ModelVersion,
        examples: Examples | None,
        state_directory: Path | None = None,
        epoch: Epoch | None = None,
        earlier: "AccountScorer | None" = None,
    ) -> None:
        self.graph, self.model_version, self.examples = graph, model_version, examples
        if epoch is None and state_directory is not None:
            epoch = EpochStore(state_directory).get_epoch(graph, examples, model_version)
        self.epoch = epoch or fit_epoch(graph, examples, model_version)
        self.predictor: Predictor = (
            earlier.predictor.with_graph(graph, examples)
            if earlier and earlier.epoch is self.epoch
            else self.epoch.create_predictor(graph, examples, state_directory)
        )

    def score_rows(self, rows: AccountRows | None = None) -> pl.DataFrame:
        """Return the `create_score_frame` of the account `rows`, by default of all."""
        probabilities = self.predictor.predict_probabilities(
            np.arange(self.graph.account_count) if rows is None else rows
        )
        return create_score_frame(self.graph.read_account_ids(rows), probabilities, self.epoch)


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
    check_known_ids([ids[index] for index in np.flatnonzero(rows < 0).tolist()], graph.snapshot)
    return rows

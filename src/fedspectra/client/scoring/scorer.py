"""The one definition of an account's score, for `predict`, live scores and `explain`."""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.correction import add_correction
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently
from fedspectra.learning import adapt_parameters
from fedspectra.learning.examples import Examples
from fedspectra.learning.inference import Predictor
from fedspectra.learning.label_log import find_account_rows
from fedspectra.learning.labels import AccountRows
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import TableOptions

_MAX_LISTED_ID_COUNT = 5


class AccountScorer:
    """`model_version`, adapted to `graph` and its `examples`.

    `state_directory` takes the temporary files, and has a flagged bank's correction of the model.
    Scores depend on nothing else. `has_partner_table` spends 64 bytes per node to score batches of
    many accounts a quarter faster.
    """

    def __init__(
        self,
        graph: Graph,
        model_version: ModelVersion,
        examples: Examples | None,
        state_directory: Path | None = None,
        *,
        has_partner_table: bool = False,
    ) -> None:
        self.graph, self.model_version = graph, model_version
        model, training = model_version.policy.model, model_version.policy.training
        # Unlike an update, this uses an incident's examples too: they have the newest fraud.
        self.examples = examples
        shared = model_version.averaged_parameters or model_version.parameters

        def adapt_model() -> None:
            adapted = adapt_parameters(graph, shared, model, training, examples)
            self.parameters = add_correction(adapted, model_version, state_directory)

        def create_predictor() -> None:
            self.predictor = Predictor(graph, shared, model, examples, state_directory)
            if has_partner_table:
                builder = self.predictor.builder
                self.predictor.builder = builder.with_partner_table(builder.create_partner_table())

        run_concurrently(adapt_model, create_predictor)  # Adaptation leaves most cores idle.
        self.predictor.set_parameters(self.parameters)

    def score_rows(self, rows: AccountRows | None = None) -> pl.DataFrame:
        """Return `account_id`, `score`, `model_version` and `scored_at` of `rows`, by default all.

        `score` is the probability of any class but 0. With more than two classes, `predicted_label`
        follows it, which is the most probable one.
        """
        probabilities = self.predictor.predict_probabilities(
            np.arange(self.graph.account_count) if rows is None else rows
        )
        scores = probabilities[:, 1:].sum(axis=1).clip(max=1)
        columns = {"account_id": self.graph.read_account_ids(rows), "score": pl.Series(scores)}
        if probabilities.shape[1] > 2:
            columns["predicted_label"] = pl.Series(probabilities.argmax(axis=1))
        return pl.DataFrame(columns).with_columns(
            model_version=pl.lit(self.model_version.version, pl.Int64),
            scored_at=pl.lit(datetime.now(UTC)),
        )


def resolve_account_ids(
    graph: Graph, account_ids: Iterable[str | int], options: TableOptions | None = None
) -> AccountRows:
    """Return the account row of each of `account_ids`, or raise `InputError` for an unknown one.

    `options` are those of the graph's files.
    """
    ids = pl.Series([str(each).strip() for each in account_ids], dtype=pl.String)
    printed, normalized = (
        find_account_rows(graph, keys) for keys in compute_requested_keys(ids, options)
    )
    rows = np.where(printed >= 0, printed, normalized)
    if len(unknown_ids := ids.filter(rows < 0)):
        raise InputError(
            f"snapshot {graph.snapshot} of the accounts table lacks {len(unknown_ids)} of the "
            f"requested ids: {', '.join(map(repr, unknown_ids[:_MAX_LISTED_ID_COUNT]))}. A "
            "counterparty at another bank has no score."
        )
    return rows

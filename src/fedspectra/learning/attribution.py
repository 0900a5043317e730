"""Attributes an account's score to its inputs, by scoring it again without each of them."""

from typing import NamedTuple

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.transfers import Direction, Neighborhoods
from fedspectra.learning.inference import Predictor
from fedspectra.learning.inputs.features import encode_accounts
from fedspectra.learning.inputs.sampling import DIRECTIONS, TransferSampler, sort_distinct
from fedspectra.learning.inputs.subgraphs import Subgraph, apply_network, sample_subgraph
from fedspectra.protocol.model import ModelSpec

_MEDIAN_SAMPLE_SIZE = 1024


class FeatureEffect(NamedTuple):
    """The log-odds that the account loses if the feature `name` takes the bank's median."""

    name: str
    value: float
    median: float
    effect: float


class _OccludingSampler(TransferSampler):
    """Omits a few rows from the samples of `sampler`, and from its own copies of the degrees.

    Unlike an overlay, it keeps every other sampled transfer, so resampling adds no noise to an
    effect, and a change of the rows costs nothing in proportion to the graph.
    """

    def __init__(self, sampler: TransferSampler) -> None:
        super().__init__(graph := sampler.graph, sampler.scale)
        self.out_degree, self.in_degree = graph.out_degree.copy(), graph.in_degree.copy()
        self._hidden = graph.read_transfers(np.empty(0, np.uint32), ())

    def set_hidden_rows(self, rows: UInt32Array) -> None:
        """Omit the distinct `rows`, in place of those of the previous call."""
        previous, self._hidden = self._hidden, self.graph.read_transfers(rows, ())
        for operation, transfers in ((np.add, previous), (np.subtract, self._hidden)):
            operation.at(self.out_degree, transfers.src, np.uint32(1))
            operation.at(self.in_degree, transfers.dst, np.uint32(1))

    def select_transfers(self, nodes: UInt32Array, direction: Direction) -> Neighborhoods:
        found = super().select_transfers(nodes, direction)
        kept = np.flatnonzero(~np.isin(found.transfers.row, self._hidden.row, kind="sort"))
        return Neighborhoods(kept.searchsorted(found.offsets), found.transfers.select_rows(kept))


class Attribution:
    """The effects of the inputs of the account `row`, in log-odds of its `score`.

    `rows` are the transfers of the account that the model reads, and `partners` their other ends.
    """

    def __init__(self, predictor: Predictor, model: ModelSpec, row: int) -> None:
        self._network, self._model, self._account_rows = predictor.network, model, np.array([row])
        self._graph = graph = predictor.builder.graph
        self._sampler = sampler = _OccludingSampler(predictor.builder.sampler)
        tables = predictor.builder.tables._replace(degrees=(sampler.out_degree, sampler.in_degree))
        self._builder = predictor.builder.with_tables(tables, sampler)
        node = graph.account_nodes[self._account_rows]
        self.rows = sort_distinct(
            *(sampler.select_transfers(node, each).transfers.row for each in DIRECTIONS)
        )
        transfers = graph.read_transfers(self.rows, ())
        self.partners = transfers.src ^ transfers.dst ^ node
        (probabilities,) = predictor.predict_probabilities(self._account_rows)
        self.score = min(float(probabilities[1:].sum()), 1.0)
        logits = np.log(probabilities.clip(min=1e-38), dtype=np.float64)
        self._log_odds = _compute_log_odds(logits)
        self._offsets = logits - self._compute_logits(self._sample_subgraph(self.rows[:0]))

    def measure_transfers(self, rows: UInt32Array) -> float:
        """Return the log-odds that the account loses without the transfers `rows`."""
        return self._measure_effect(self._sample_subgraph(rows))

    def measure_features(self) -> list[FeatureEffect]:
        """Return the effect of each of the account's own features that is not at the median."""
        encoder, subgraph = self._builder.tables.encoder, self._sample_subgraph(self.rows[:0])
        key = self._graph.node_keys[self._graph.account_nodes[self._account_rows]]
        inputs = subgraph.node_inputs[np.argmax(subgraph.node_keys == key) :]
        sample = encoder.features[:: max(len(encoder.features) // _MEDIAN_SAMPLE_SIZE, 1)].copy()
        effects = []
        for name, column in zip(self._model.feature_names, encoder.columns, strict=True):
            values = encoder.features[self._account_rows]
            value = values[0, column]
            values[0, column] = pl.Series(sample[:, column], nan_to_null=True).quantile(0.5)
            if (median := values[0, column]) != value:
                encode_accounts(encoder._replace(features=values), np.zeros(1, np.int32), inputs)
                effects.append(FeatureEffect(name, value, median, self._measure_effect(subgraph)))
        return effects

    def _sample_subgraph(self, hidden_rows: UInt32Array) -> Subgraph:
        self._sampler.set_hidden_rows(hidden_rows)
        return sample_subgraph(self._builder, self._account_rows, self._network.hop_count)

    def _measure_effect(self, subgraph: Subgraph) -> float:
        return self._log_odds - _compute_log_odds(self._compute_logits(subgraph) + self._offsets)

    @torch.inference_mode()
    def _compute_logits(self, subgraph: Subgraph) -> NDArray[np.float32]:
        return apply_network(self._network, subgraph)[0].numpy()


def _compute_log_odds(logits: NDArray[np.floating]) -> float:
    """Return the log-odds of any class but 0."""
    return float(np.logaddexp.reduce(logits[1:]) - logits[0])

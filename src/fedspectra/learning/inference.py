"""Class probabilities for any of a graph's accounts."""

import copy
from functools import cached_property, partial
from pathlib import Path
from tempfile import gettempdir
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import BankLabels, read_bank_labels
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.normalization import Normalization, estimate_normalization
from fedspectra.learning.intercept import draw_intercept_sample, estimate_intercept
from fedspectra.learning.labels import AccountRows, count_other_labels
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.learning.model import instantiate_model
from fedspectra.protocol.errors import StorageError, TrainingError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors


class Calibration(NamedTuple):
    """The statistics of a whole bank that enter each of its scores."""

    normalization: Normalization
    implied_share: float
    """The share of the unlabelled accounts that count as legitimate."""
    bias: Float32Array
    """[class]: added to the network's logits. It sums the class prior and the intercept."""


def estimate_calibration(graph: Graph, model: ModelSpec, examples: Examples | None) -> Calibration:
    """Return the calibration of `graph` with a bias of 0, which `Predictor.fit_bias` replaces."""
    labels = read_bank_labels(graph, model.class_count, examples.log if examples else None)
    normalization = estimate_normalization(graph, model.feature_names)
    return Calibration(normalization, labels.implied_share, np.zeros(model.class_count, np.float32))


class Predictor:
    """Applies `parameters` to `graph`. A score does not depend on which others are requested.

    `examples` are those of `graph`; they supply the arrival times of its labels. Large tables are
    in unnamed files in `temporary_directory`, by default the system's. By default, `calibration`
    is fitted to `graph`.
    """

    def __init__(
        self,
        graph: Graph,
        parameters: Tensors,
        model: ModelSpec,
        examples: Examples | None = None,
        temporary_directory: Path | None = None,
        calibration: Calibration | None = None,
    ) -> None:
        self._model, self._directory = model, temporary_directory
        self._bias: Float32Array | None
        normalization, implied_share, self._bias = calibration or (None, None, None)
        self._read_labels = partial(
            read_bank_labels, class_count=model.class_count, implied_share=implied_share
        )
        self._create_builder = partial(InputBuilder, model=model, normalization=normalization)
        self._graph, self._log = graph, examples.log if examples else None
        self.builder = self._create_builder(graph, labels=self.labels.inputs)
        self._module = instantiate_model(model, parameters)
        self.network = self._module.network

    @cached_property
    def labels(self) -> BankLabels:
        """The labels of the graph."""
        return self._read_labels(self._graph, log=self._log)

    @property
    def bias(self) -> Float32Array:
        """The `Calibration.bias`."""
        if self._bias is None:
            self._bias = self.fit_bias()
        return self._bias

    def with_graph(self, graph: Graph, examples: Examples | None) -> "Predictor":
        """Return the predictor of `graph` and its `examples`, under the same `calibration`.

        If `graph` shares its labels with the present graph, this does not read them.
        """
        predictor = copy.copy(self)
        vars(predictor).pop("labels", None)
        predictor._graph, predictor._log = graph, examples.log if examples else None
        is_shared = graph.labels is self._graph.labels
        labels = self.builder.tables.labels if is_shared else predictor.labels.inputs
        predictor.builder = self._create_builder(graph, labels=labels)
        return predictor

    def fit_bias(self) -> Float32Array:
        """Return the `Calibration.bias` that fits the graph's labels, from a sample of accounts."""
        sample = draw_intercept_sample(self.builder.graph, self.labels)
        offsets = self.compute_offsets(self.labels.class_counts.clip(min=0))
        logits = self.compute_logits(sample.rows) + offsets
        return offsets + estimate_intercept(sample, logits, self.labels)

    def compute_offsets(self, class_counts: NDArray[np.floating]) -> Float32Array:
        """Return what the shared model adds to the logits at a bank with `class_counts`."""
        return self._module.compute_offsets(torch.from_numpy(class_counts).float()).detach().numpy()

    def predict_probabilities(self, rows: AccountRows) -> Float32Array:
        """Return the [row, class] probabilities of the account `rows`.

        An account's own label only enters the bias, which shifts all of the bank's logits alike.
        """
        return self.convert_logits(self.compute_logits(rows), rows)

    def convert_logits(self, logits: Float32Array, rows: AccountRows) -> Float32Array:
        """Replace the network's `logits` of the account `rows` by probabilities; return them."""
        self._check_logits(logits, rows)
        return _apply_softmax(logits, self.bias)

    def compute_logits(self, rows: AccountRows) -> Float32Array:
        """Return the [row, class] logits of the account `rows`, without the bias."""
        graph = self.builder.graph
        try:
            logits: Float32Array = compute_network_logits(
                [self.network], self.builder, graph.account_nodes[rows], self._directory
            )[0]
        except OSError as error:
            raise StorageError(
                f"{self._directory or gettempdir()}: cannot use the temporary files of inference "
                f"({error}). Check the disk's free space and permissions."
            ) from error
        self._check_logits(logits, rows)
        return logits

    def _check_logits(self, logits: Float32Array, rows: AccountRows) -> None:
        """Raise `TrainingError` unless the `logits` of the account `rows` are finite."""
        if not np.isfinite(logits).all():
            invalid_rows = np.unique(rows[~np.isfinite(logits).all(axis=1)])
            account_id = self.builder.graph.read_account_ids(invalid_rows[:1])[0]
            raise TrainingError(
                f"architecture {self._model.architecture!r} gives non-finite scores to "
                f"{len(invalid_rows)} of the accounts, first to "
                f"{account_id!r}. Check the network for a "
                "division by 0 or an overflow."
            )


def predict_scores(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    temporary_directory: Path | None = None,
    examples: Examples | None = None,
) -> Float32Array:
    """Return the [account, class] probabilities of all accounts of `graph`."""
    predictor = Predictor(graph, parameters, model, examples, temporary_directory)
    return predictor.predict_probabilities(np.arange(graph.account_count))


def predict_accounts(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    rows: AccountRows,
    examples: Examples | None = None,
) -> Float32Array:
    """Return the [row, class] probabilities of the account `rows`, without the bank's intercept.

    The intercept does not change a binary ranking within the bank.
    """
    predictor = Predictor(graph, parameters, model, examples)
    counts = count_other_labels(predictor.labels.class_counts, np.arange(-1, model.class_count))
    logits = predictor.compute_logits(rows)
    logits += predictor.compute_offsets(counts).take(predictor.labels.targets[rows] + 1, axis=0)
    return _apply_softmax(logits, np.zeros(model.class_count, np.float32))


def _apply_softmax(logits: Float32Array, bias: Float32Array) -> Float32Array:
    """Replace `logits` by the softmax of `logits + bias`, and return them."""

    def convert_chunk(start: int, stop: int) -> None:
        # A reduction over short rows is several times slower than one over long columns.
        values = np.ascontiguousarray((logits[start:stop] + bias).T)
        values = np.exp(values - values.max(axis=0))
        logits[start:stop] = (values / values.sum(axis=0)).T

    run_in_parallel(convert_chunk, len(logits))
    return logits

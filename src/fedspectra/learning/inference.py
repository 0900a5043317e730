"""Class probabilities for any of a graph's accounts."""

from pathlib import Path
from tempfile import gettempdir

import numpy as np
import torch

from fedspectra.arrays import Float32Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.intercept import draw_intercept_sample, estimate_intercept
from fedspectra.learning.labels import AccountRows, count_other_labels
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.learning.model import instantiate_model
from fedspectra.protocol.errors import StorageError, TrainingError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors


class Predictor:
    """Applies `parameters` to `graph`. A score does not depend on which others are requested.

    `examples` are those of `graph`; they supply the arrival times of its labels. Large tables are
    in unnamed files in `temporary_directory`, by default the system's.
    """

    def __init__(
        self,
        graph: Graph,
        parameters: Tensors,
        model: ModelSpec,
        examples: Examples | None = None,
        temporary_directory: Path | None = None,
    ) -> None:
        self._model, self._directory = model, temporary_directory
        self._labels = read_bank_labels(
            graph, model.class_count, examples.log if examples else None
        )
        self.builder = InputBuilder(graph, model, labels=self._labels.inputs)
        self.set_parameters(parameters)

    def set_parameters(self, parameters: Tensors) -> None:
        """Use other `parameters` from now on."""
        module, labels = instantiate_model(self._model, parameters), self._labels
        counts = count_other_labels(
            labels.target_counts + labels.pending_counts, np.arange(-1, self._model.class_count)
        )
        self.network = module.network
        self._offsets = module.compute_offsets(torch.from_numpy(counts)).detach().numpy()
        self._intercept: Float32Array | None = None

    def predict_probabilities(self, rows: AccountRows) -> Float32Array:
        """Return the [row, class] probabilities of the account `rows`.

        An account's own label only enters the intercept, which shifts all of the bank's logits
        alike. The first call fits that on a fixed sample of accounts.
        """
        if self._intercept is None:
            sample = draw_intercept_sample(self.builder.graph, self._labels)
            logits = self.compute_logits(np.concatenate([rows, sample.rows]))
            self._intercept = estimate_intercept(sample, logits[len(rows) :], self._labels)
        else:
            logits = self.compute_logits(rows)
        return _convert_logits(logits[: len(rows)], self._intercept)

    def compute_logits(self, rows: AccountRows) -> Float32Array:
        """Return the [row, class] logits of the account `rows`, without the intercept."""
        graph = self.builder.graph
        try:
            logits = compute_network_logits(
                self.network, self.builder, graph.account_nodes[rows], self._directory
            )
        except OSError as error:
            raise StorageError(
                f"{self._directory or gettempdir()}: cannot use the temporary files of inference "
                f"({error}). Check the disk's free space and permissions."
            ) from error
        logits += self._offsets.take(self._labels.targets[rows] + 1, axis=0)
        if not np.isfinite(logits).all():
            invalid_rows = np.unique(rows[~np.isfinite(logits).all(axis=1)])
            raise TrainingError(
                f"architecture {self._model.architecture!r} gives non-finite scores to "
                f"{len(invalid_rows)} of the accounts, first to "
                f"{graph.read_account_ids(invalid_rows[:1])[0]!r}. Check the network for a "
                "division by 0 or an overflow."
            )
        return logits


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
    logits = Predictor(graph, parameters, model, examples).compute_logits(rows)
    return _convert_logits(logits, np.zeros(model.class_count, np.float32))


def _convert_logits(logits: Float32Array, intercept: Float32Array) -> Float32Array:
    """Replace `logits` by the softmax of `logits + intercept`, and return them."""

    def convert_chunk(start: int, stop: int) -> None:
        # A reduction over short rows is several times slower than one over long columns.
        values = np.ascontiguousarray((logits[start:stop] + intercept).T)
        values = np.exp(values - values.max(axis=0))
        logits[start:stop] = (values / values.sum(axis=0)).T

    run_in_parallel(convert_chunk, len(logits))
    return logits

"""A scoring epoch: everything besides an account's neighborhood that its score depends on."""

from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

import numpy as np

from fedspectra.arrays import Int64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import count_labels
from fedspectra.learning.examples import Examples
from fedspectra.learning.inference import Calibration, Predictor, estimate_calibration
from fedspectra.learning.training import adapt_parameters
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import NETWORK_PREFIX, Tensors
from fedspectra.protocol.update import ModelVersion

# journal/scoring-epoch.md has the tuning of the smoothing.
_MIN_SHARED_RATE = 1 / 8
_UNSMOOTHED_VERSION_COUNT = 10
"""Early versions improve quickly. The rate is this count over the version, down to its minimum."""
_MIN_SMOOTHING_RATE = 1 / 32
_UNRELATED_DISTANCE = 0.5
"""At this relative distance between two versions, the later keeps none of the earlier's epoch."""
_MAX_COUNT_FACTOR = 1.25
_COUNT_OFFSET = 20
"""Added to both counts before they are compared, so that a few more rows never end an epoch."""


@dataclass(frozen=True, kw_only=True, eq=False)
class Epoch:
    """One model version as one bank applies it. It holds no id and no value of a single row."""

    version: int
    model: ModelSpec
    shared: Tensors
    """The consortium's parameters, averaged over the recent versions."""
    adaptation: Tensors
    """The change of `shared` by fine-tuning on the bank's labels."""
    correction: Tensors = field(default_factory=dict)
    """The further change that allows for a flagged bank's residual fault, or no tensors."""
    calibration: Calibration
    row_counts: Int64Array
    """The numbers of accounts, transfers and labels of each class that it was fitted to."""

    @cached_property
    def parameters(self) -> Tensors:
        """The parameters that score the bank's accounts."""
        return {
            name: values + self.adaptation[name] + self.correction.get(name, np.float32(0))
            for name, values in self.shared.items()
        }

    def create_predictor(
        self, graph: Graph, examples: Examples | None, temporary_directory: Path | None = None
    ) -> Predictor:
        """Return the predictor of `graph` under this epoch. See `Predictor` for the arguments."""
        return Predictor(
            graph, self.parameters, self.model, examples, temporary_directory, self.calibration
        )

    def is_valid_for(self, graph: Graph) -> bool:
        """Return whether `graph` has about the sizes and statistics that this was fitted to."""
        counts = _count_rows(graph, self.model)
        ratios = (counts + _COUNT_OFFSET) / (self.row_counts + _COUNT_OFFSET)
        return bool(
            (np.abs(np.log(ratios)) <= np.log(_MAX_COUNT_FACTOR)).all()
            and self.calibration.normalization.is_close(graph, self.model.feature_names)
        )

    def with_correction(
        self, correction: Tensors, graph: Graph, examples: Examples | None
    ) -> "Epoch":
        """Return this epoch with another `correction`, and with its bias fitted to `graph`."""
        epoch = replace(self, correction=correction)
        bias = epoch.create_predictor(graph, examples).fit_bias()
        return replace(epoch, calibration=self.calibration._replace(bias=bias))


def fit_epoch(
    graph: Graph,
    examples: Examples | None,
    model_version: ModelVersion,
    previous: Epoch | None = None,
    correction: Tensors | None = None,
) -> Epoch:
    """Return the epoch of `model_version` for `graph` and its `examples`.

    The shared parameters, the adaptation and the normalization all come from random samples, whose
    noise alone would replace many of the top alerts. So each is an exponential moving average that
    continues from the `previous` epoch, unless the model or the data is very different from then.
    """
    model, training = model_version.policy.model, model_version.adaptation_training
    shared = get_shared_parameters(model_version)
    if previous and not _can_continue(previous, graph, model_version):
        previous = None
    if previous:
        rate = np.clip(_UNSMOOTHED_VERSION_COUNT / model_version.version, _MIN_SHARED_RATE, 1)
        weight = (1 - rate) ** (model_version.version - previous.version)
        shared = _interpolate_tensors(shared, previous.shared, weight)
    # Unlike an update, this uses an incident's examples too: they have the newest fraud.
    adapted = adapt_parameters(graph, shared, model, training, examples)
    epoch = Epoch(
        version=model_version.version,
        model=model,
        shared=shared,
        adaptation={name: adapted[name] - values for name, values in shared.items()},
        calibration=estimate_calibration(graph, model, examples),
        row_counts=_count_rows(graph, model),
    )
    if previous:
        epoch = _smooth_epoch(epoch, previous)
    return epoch.with_correction(correction or {}, graph, examples)


def get_shared_parameters(model_version: ModelVersion) -> Tensors:
    """Return the parameters of `model_version` that scores start from."""
    return model_version.averaged_parameters or model_version.parameters


def compute_relative_distance(parameters: Tensors, other: Tensors) -> float:
    """Return the L2 distance between two networks' parameters, over the norm of `parameters`."""
    names = [name for name in parameters if name.startswith(NETWORK_PREFIX)]
    distance = np.linalg.norm([np.linalg.norm(parameters[name] - other[name]) for name in names])
    norm = np.linalg.norm([np.linalg.norm(parameters[name]) for name in names])
    return float(distance) / max(float(norm), 1e-30)


def _can_continue(previous: Epoch, graph: Graph, model_version: ModelVersion) -> bool:
    """Return whether ordinary training and ingest lead from `previous` to the other arguments."""
    shared = get_shared_parameters(model_version)
    return (
        previous.version < model_version.version
        and model_version.is_successor_of(previous.version)
        and previous.model == model_version.policy.model
        and compute_relative_distance(shared, previous.shared) < _UNRELATED_DISTANCE
        and previous.is_valid_for(graph)
    )


def _interpolate_tensors(tensors: Tensors, other: Tensors, other_weight: float) -> Tensors:
    weight = np.float32(other_weight)
    return {name: values + weight * (other[name] - values) for name, values in tensors.items()}


def _smooth_epoch(epoch: Epoch, previous: Epoch) -> Epoch:
    """Return `epoch` with its adaptation and calibration moved toward those of `previous`.

    The further the shared model has moved, as in early training or after a downtime, the less of
    `previous` applies. The time window is not smoothed: it has little noise, and must not lag.
    """
    distance = compute_relative_distance(epoch.shared, previous.shared)
    weight = 1 - float(np.clip((distance / _UNRELATED_DISTANCE) ** 2, _MIN_SMOOTHING_RATE, 1))
    (own, own_share, bias), (other, other_share, _) = epoch.calibration, previous.calibration
    median_amount = own.transfers.median_amount
    median_amount += weight * (other.transfers.median_amount - median_amount)
    normalization = own._replace(
        transfers=own.transfers._replace(median_amount=median_amount),
        features=own.features + np.float32(weight) * (other.features - own.features),
    )
    return replace(
        epoch,
        adaptation=_interpolate_tensors(epoch.adaptation, previous.adaptation, weight),
        calibration=Calibration(
            normalization, own_share + weight * (other_share - own_share), bias
        ),
    )


def _count_rows(graph: Graph, model: ModelSpec) -> Int64Array:
    label_counts = count_labels(graph.labels, model.class_count)
    return np.array([graph.account_count, graph.transfer_count, *label_counts], np.int64)

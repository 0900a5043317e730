"""One round of local training: a fixed number of sampled, class-balanced mini-batches."""

from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently
from fedspectra.learning.batch import Batch
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.subgraphs import Subgraph
from fedspectra.learning.links import train_link_head
from fedspectra.learning.model import FederatedModel, instantiate_model, seed_global_generator
from fedspectra.learning.network import DefaultNetwork
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.training_set import TrainingSet
from fedspectra.learning.validation import compute_metrics
from fedspectra.protocol.errors import TrainingError
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.tensors import Tensors

_EDGE_DROPOUT_SHARE = 0.5
# Undamped, a bank's few steps have full size in every coordinate, whether signal or noise.
_DAMPING = 6.0
_CALIBRATION_LEARNING_RATE = 2.0
_NOISY_ROUND_SHARE = 0.25
_ADAPTATION_ROUND_COUNT = 3
_ADAPTATION_RATE_SHARE = 0.15
_ADAPTATION_PRIOR_COUNT = 50
"""A bank with this many labels outside its largest class keeps half of its adaptation."""


@dataclass(frozen=True)
class TrainingResult:
    """The outcome of one round at one bank."""

    delta: Tensors
    """Trained parameters minus the base parameters."""
    validation: ValidationMetrics
    """Quality of the base parameters on the bank's held-out labels."""


def train_update(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    training: TrainingSpec,
    seed: int,
    examples: Examples | None = None,
) -> TrainingResult:
    """Validate `parameters` on `graph` and its `examples`, then train them.

    Equal arguments give equal results. It raises `TrainingError` in place of a non-finite update.
    """
    generator = np.random.default_rng(seed)
    module = instantiate_model(model, parameters)
    training_set = TrainingSet(graph, model, module.network.hop_count, examples)
    phantom_rate = training.phantom_rate * (generator.random() < _NOISY_ROUND_SHARE)
    # Validation runs beside the training steps, so it reads its own copy of the network.
    base = instantiate_model(model, parameters)
    base.calibration = module.calibration
    link_arguments = (training_set.builder, training.local_steps, generator.spawn(1)[0])
    _, validation, _ = run_concurrently(
        partial(_train_classifier, module.train(), training_set, training, generator, phantom_rate),
        lambda: _validate_and_calibrate(base, training_set.draw_validation_batch()),
        partial(train_link_head, module.link_head, *link_arguments),
    )
    assert validation is not None
    module.prior.update_pseudo_counts(training_set.class_counts)
    return TrainingResult(_compute_delta(module, parameters), validation)


def adapt_parameters(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    training: TrainingSpec,
    examples: Examples | None = None,
) -> Tensors:
    """Return `parameters` fine-tuned on `graph` and its `examples`, for the bank's own scores.

    The shared model fits the average bank, and not at all a downweighted one. A bank with few
    fraud labels would overfit, so the change shrinks with their number.
    """
    generator = np.random.default_rng(0)
    module = instantiate_model(model, parameters).train()
    training_set = TrainingSet(graph, model, module.network.hop_count, examples)
    if training_set.minority_count == 0:
        return parameters
    training = replace(training, learning_rate=_ADAPTATION_RATE_SHARE * training.learning_rate)
    for _ in range(_ADAPTATION_ROUND_COUNT):
        _train_classifier(module, training_set, training, generator, phantom_rate=0.0)
    share = training_set.minority_count / (training_set.minority_count + _ADAPTATION_PRIOR_COUNT)
    delta = _compute_delta(module, parameters)
    return {name: parameters[name] + share * change for name, change in delta.items()}


def _compute_delta(module: FederatedModel, parameters: Tensors) -> Tensors:
    """Return the parameters of `module` minus `parameters`, which must be finite."""
    delta = {}
    for name, tensor in module.named_parameters():
        delta[name] = tensor.detach().numpy() - parameters[name]
        if not np.isfinite(delta[name]).all():
            raise TrainingError(
                f"training {type(module.network).__name__} made parameter {name!r} non-finite. "
                "Check the network for a division by 0, or lower training.learning_rate."
            )
    return delta


@torch.no_grad()
def _validate_and_calibrate(module: FederatedModel, batch: Batch) -> ValidationMetrics:
    """Return the metrics on the held-out `batch`, and take one step on the calibration bias."""
    if len(batch.labels) == 0:
        return ValidationMetrics()
    logits = module(batch.subgraph, batch.label_counts)
    with torch.enable_grad():
        loss = batch.compute_loss(logits.requires_grad_()) / len(logits)
    # Plain SGD: Adam would shrink the rare large gradients of banks that have a fraud case.
    module.calibration.sub_(
        _CALIBRATION_LEARNING_RATE * torch.autograd.grad(loss, logits)[0].sum(0)
    )
    weights = 1 / batch.inclusion_rates[batch.labels]
    probabilities = logits.softmax(dim=1).numpy()
    return compute_metrics(batch.labels, probabilities, weights, batch.get_pending_share())


def _train_classifier(
    module: FederatedModel,
    training_set: TrainingSet,
    training: TrainingSpec,
    generator: np.random.Generator,
    phantom_rate: float,
) -> None:
    """Take `training.local_steps` steps on the network and the strength of the class prior."""
    parameters = [*module.network.parameters(), module.prior.strength]
    optimizer = Adam(parameters, training.learning_rate, _DAMPING, training.weight_decay)
    seed = int(generator.integers(2**31))
    steps = training_set.draw_steps(training, generator, phantom_rate)

    def prepare_step() -> list[Batch]:
        batches = next(steps, [])
        for batch in batches:
            _apply_dropout(batch.subgraph, training.dropout, generator)
        return batches

    def take_step(batches: list[Batch]) -> None:
        losses = [each.compute_loss(module(each.subgraph, each.label_counts)) for each in batches]
        account_count = sum(len(each.labels) for each in batches)
        optimizer.minimize_loss(torch.stack(losses).sum() / account_count)

    # A custom network may have random layers. The default one need not wait for the generator.
    with nullcontext() if type(module.network) is DefaultNetwork else seed_global_generator(seed):
        batches: list[Batch] | None = prepare_step()
        while batches:
            _, batches = run_concurrently(partial(take_step, batches), prepare_step)


def _apply_dropout(subgraph: Subgraph, rate: float, generator: np.random.Generator) -> None:
    """Apply dropout to the inputs of `subgraph` in place, with `rate` on the node inputs."""

    def drop_values(values: NDArray[np.float32], rate: float) -> None:
        values *= generator.random(values.shape, np.float32) >= rate
        values *= 1 / (1 - rate)

    drop_values(subgraph.node_inputs, rate)
    for hop in subgraph.hops:
        drop_values(hop.edge_inputs, rate * _EDGE_DROPOUT_SHARE)

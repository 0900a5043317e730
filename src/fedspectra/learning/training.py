"""One round of local training: a fixed number of sampled, class-balanced mini-batches."""

from dataclasses import dataclass

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.subgraphs import sample_subgraphs
from fedspectra.learning.labels import (
    AccountRows,
    BalancedSample,
    draw_balanced_sample,
    group_labelled_accounts,
)
from fedspectra.learning.links import train_link_head
from fedspectra.learning.model import FederatedModel, instantiate_model
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.validation import compute_metrics
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.tensors import Tensors

VALIDATION_SAMPLE_SIZE = 512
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
    graph: Graph, parameters: Tensors, model: ModelSpec, training: TrainingSpec, seed: int
) -> TrainingResult:
    """Validate `parameters` on `graph`, then train them. Equal arguments give equal results."""
    generator = np.random.default_rng(seed)
    module = instantiate_model(model, parameters)
    builder = InputBuilder(graph, model, seed=int(generator.integers(2**31)))
    training_rows, held_out_rows = group_labelled_accounts(graph, builder.labels, model.class_count)
    validation = ValidationMetrics()
    if any(map(len, held_out_rows)):
        validation = _validate_and_calibrate(module, builder, held_out_rows)
    module.train()
    if any(map(len, training_rows)):
        is_noisy = generator.random() < _NOISY_ROUND_SHARE
        noisy_builder = builder.with_phantoms(training.phantom_rate * is_noisy)
        _train_classifier(module, noisy_builder, training_rows, training, generator)
    train_link_head(module.link_head, builder, training.local_steps, generator)

    delta = {
        name: tensor.detach().numpy() - parameters[name]
        for name, tensor in module.named_parameters()
    }
    return TrainingResult(delta, validation)


def adapt_parameters(
    graph: Graph, parameters: Tensors, model: ModelSpec, training: TrainingSpec
) -> Tensors:
    """Return `parameters` fine-tuned on `graph`, for the bank's own scores. They are never sent.

    The shared model fits the average bank, and not at all a downweighted one. A bank with few
    fraud labels would overfit, so the change shrinks with their number.
    """
    generator = np.random.default_rng(0)
    builder = InputBuilder(graph, model)
    class_rows, _ = group_labelled_accounts(graph, builder.labels, model.class_count)
    minority_count = sum(map(len, class_rows)) - max(map(len, class_rows))
    if minority_count == 0:
        return parameters
    module = instantiate_model(model, parameters).train()
    training = replace(training, learning_rate=_ADAPTATION_RATE_SHARE * training.learning_rate)
    for _ in range(_ADAPTATION_ROUND_COUNT):
        builder = builder.with_seed(int(generator.integers(2**31)))
        _train_classifier(module, builder, class_rows, training, generator)
    share = minority_count / (minority_count + _ADAPTATION_PRIOR_COUNT)
    return {
        name: parameters[name] + share * (tensor.detach().numpy() - parameters[name])
        for name, tensor in module.named_parameters()
    }


@torch.no_grad()
def _validate_and_calibrate(
    module: FederatedModel, builder: InputBuilder, class_rows: list[AccountRows]
) -> ValidationMetrics:
    """Return the metrics on held-out accounts, and take one step on the calibration bias."""
    # The same sample in each round, so that the metrics of two versions compare.
    sample = draw_balanced_sample(class_rows, VALIDATION_SAMPLE_SIZE, np.random.default_rng(0))
    (subgraph,) = sample_subgraphs(builder, [sample.rows], module.network.hop_count)
    logits = module(subgraph)
    with torch.enable_grad():
        loss = _compute_label_loss(logits.requires_grad_(), builder, sample)
    # Plain SGD: Adam would shrink the rare large gradients of banks that have a fraud case.
    module.calibration.sub_(
        _CALIBRATION_LEARNING_RATE * torch.autograd.grad(loss, logits)[0].sum(0)
    )
    labels = builder.labels[sample.rows]
    return compute_metrics(
        labels, logits.softmax(dim=1).numpy(), 1 / sample.inclusion_rates[labels]
    )


def _train_classifier(
    module: FederatedModel,
    builder: InputBuilder,
    class_rows: list[AccountRows],
    training: TrainingSpec,
    generator: np.random.Generator,
) -> None:
    batches = [
        draw_balanced_sample(class_rows, training.batch_size, generator)
        for _ in range(training.local_steps)
    ]
    subgraphs = sample_subgraphs(
        builder, [batch.rows for batch in batches], module.network.hop_count
    )
    parameters = [*module.network.parameters(), *module.prior.parameters()]
    optimizer = Adam(parameters, training.learning_rate, _DAMPING, training.weight_decay)
    for batch, subgraph in zip(batches, subgraphs, strict=True):
        logits = module(subgraph, training.dropout, generator)
        optimizer.minimize_loss(_compute_label_loss(logits, builder, batch))


def _compute_label_loss(logits: Tensor, builder: InputBuilder, batch: BalancedSample) -> Tensor:
    """Return the likelihood loss given that each account was sampled.

    The offset undoes the balancing, so the logits stay calibrated to the true class frequencies
    however unlike the banks' sampling rates are.
    """
    labels = torch.from_numpy(builder.labels[batch.rows].astype(np.int64))
    offsets = torch.from_numpy(np.log(batch.inclusion_rates))
    return torch.nn.functional.cross_entropy(logits + offsets, labels)

"""One round of local training: a fixed number of sampled, class-balanced mini-batches."""

from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from fedspectra.graph.version import Graph
from fedspectra.learning.inputs import InputBuilder
from fedspectra.learning.labels import (
    BalancedSample,
    draw_balanced_sample,
    group_by_class,
    split_labelled_accounts,
)
from fedspectra.learning.links import compute_link_loss, sample_link_batches
from fedspectra.learning.model import FederatedModel, load_model
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.subgraphs import Subgraph, sample_subgraphs
from fedspectra.learning.validation import compute_metrics
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.tensors import Tensors

VALIDATION_SAMPLE_SIZE = 1024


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
    module = load_model(model, parameters)
    builder = InputBuilder(graph, model, seed=int(generator.integers(2**31)))
    training_rows, held_out_rows = split_labelled_accounts(graph, builder.labels)
    class_rows = group_by_class(training_rows, builder.labels, model.class_count)
    batches = [
        draw_balanced_sample(class_rows, training.batch_size, generator)
        for _ in range(training.local_steps)
    ]
    held_out = draw_balanced_sample(
        group_by_class(held_out_rows, builder.labels, model.class_count),
        VALIDATION_SAMPLE_SIZE,
        np.random.default_rng(0),  # The same sample each round, so that versions compare.
    )
    held_out_subgraph, *subgraphs = sample_subgraphs(
        builder, [batch.rows for batch in (held_out, *batches)], module.network.hop_count
    )
    validation = _validate_model(module, builder, held_out, held_out_subgraph)

    module.train()
    if len(training_rows):
        optimizer = Adam(
            [*module.network.parameters(), *module.prior.parameters()], training.learning_rate
        )
        for batch, subgraph in zip(batches, subgraphs, strict=True):
            optimizer.minimize_loss(_compute_label_loss(module(subgraph), builder, batch))
    link_batches = sample_link_batches(builder, training.local_steps, generator)
    if link_batches is not None:
        optimizer = Adam(module.link_head.parameters(), training.learning_rate)
        for pair_inputs in link_batches:
            optimizer.minimize_loss(compute_link_loss(module.link_head, pair_inputs))

    delta = {
        name: tensor.detach().numpy() - parameters[name]
        for name, tensor in module.named_parameters()
    }
    return TrainingResult(delta, validation)


def _compute_label_loss(logits: Tensor, builder: InputBuilder, batch: BalancedSample) -> Tensor:
    """Return the likelihood loss given that each account was sampled.

    The offset undoes the balancing, so the logits stay calibrated to the true class frequencies
    however unlike the banks' sampling rates are.
    """
    labels = torch.from_numpy(builder.labels[batch.rows].astype(np.int64))
    offsets = torch.from_numpy(np.log(batch.inclusion_rates))
    return torch.nn.functional.cross_entropy(logits + offsets, labels)


@torch.no_grad()
def _validate_model(
    module: FederatedModel, builder: InputBuilder, held_out: BalancedSample, subgraph: Subgraph
) -> ValidationMetrics:
    labels = builder.labels[held_out.rows]
    probabilities = torch.softmax(module(subgraph), dim=1).numpy()
    return compute_metrics(labels, probabilities, 1 / held_out.inclusion_rates[labels])

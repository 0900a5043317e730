"""Adapts a bank's parameters to the faulty rows that repair cannot identify.

The labels of a fault's period arrive weeks too late. So the fault is simulated in the bank's
earlier transfers, and the network learns to give the scores that it gives without the fault.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch

from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import Labels, read_bank_labels
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.learning.inputs.sampling import estimate_transfer_scale
from fedspectra.learning.inputs.subgraphs import Subgraph, sample_subgraph
from fedspectra.learning.model import instantiate_model
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.training_set import TrainingSet
from fedspectra.learning.validation import compute_precisions
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.tensors import Tensors

_DRAW_COUNT = 8
_ACCOUNTS_PER_DRAW = 8192
_STEPS_PER_DRAW = 20
_BATCH_SIZE = 256
_LEARNING_RATE = 0.003
_MIN_CLEAN_WINDOW_SHARE = 0.5
_TESTED_ACCOUNT_COUNT = 16_384
_MIN_TESTED_LABEL_COUNT = 20


class ResidualFault(NamedTuple):
    """What remains of a fault after its repair. A time of None is beyond the window."""

    rates: FaultRates
    start_time: float | None = None
    end_time: float | None = None


def distill_parameters(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    fault: ResidualFault,
    examples: Examples | None = None,
) -> Tensors:
    """Return parameters that score `graph`, which has `fault`, as `parameters` would without it."""
    labels = read_bank_labels(graph, model.class_count, examples.log if examples else None)
    label_counts = (labels.target_counts + labels.pending_counts)[None]
    teacher, student = (instantiate_model(model, parameters) for _ in range(2))
    optimizer = Adam(student.network.parameters(), _LEARNING_RATE)
    generator, hop_count = np.random.default_rng(0), teacher.network.hop_count
    average, step_count = {name: values.copy() for name, values in parameters.items()}, 0
    for clean, faulty in _draw_subgraphs(graph, model, labels.inputs, fault, hop_count):
        with torch.no_grad():
            targets, scores = (teacher(each, label_counts).softmax(1) for each in (clean, faulty))
        # Suspects are drawn more often. That depends only on the inputs, so it biases no score.
        weights = scores[:, 1:].sum(1).double().sqrt().numpy() + 1e-9
        for _ in range(_STEPS_PER_DRAW):
            indices = generator.choice(len(weights), _BATCH_SIZE, p=weights / weights.sum())
            logits = student(faulty.select_accounts(indices), label_counts)
            optimizer.minimize_loss(torch.nn.functional.cross_entropy(logits, targets[indices]))
            step_count += 1  # In the result, a step's weight is about the square of its number.
            for name, values in student.named_parameters():
                average[name] += (values.detach().numpy() - average[name]) * (3 / (step_count + 2))
    # A custom network can diverge, and the bank must still get scores.
    return average if all(np.isfinite(each).all() for each in average.values()) else parameters


def is_confirmed_by_labels(
    graph: Graph, shared: Tensors, distilled: Tensors, model: ModelSpec, examples: Examples | None
) -> bool:
    """Return whether `distilled` has a higher AUPRC than `shared` on the bank's own labels.

    That tests a fault only if it spans the history, because labelled fraud is weeks old.
    """
    modules = [instantiate_model(model, each) for each in (shared, distilled)]
    training_set = TrainingSet(graph, model, modules[0].network.hop_count, examples)
    training = TrainingSpec(local_steps=1, batch_size=_TESTED_ACCOUNT_COUNT)
    gain = 0.0
    for batch in next(training_set.draw_steps(training, np.random.default_rng(0)), []):
        is_fraud, weights = batch.labels > 0, 1 / batch.inclusion_rates[batch.labels]
        for sign, module in zip((-1, 1), modules, strict=True):
            scores = -module(batch.subgraph, batch.label_counts).log_softmax(1)[:, 0]
            gain += sign * compute_precisions(is_fraud, scores.detach().numpy(), weights).sum()
    return training_set.minority_count >= _MIN_TESTED_LABEL_COUNT and gain > 0


def _draw_subgraphs(
    graph: Graph,
    model: ModelSpec,
    labels: Labels,
    fault: ResidualFault,
    hop_count: int,
) -> Iterator[tuple[Subgraph, Subgraph]]:
    """Yield subgraphs of random accounts, each without and with a simulation of `fault`.

    The transfers before the onset stand for a whole window. If they are too few, the simulation
    adds to the real fault, and the network learns to undo one of two equal faults.
    """
    scale = estimate_transfer_scale(graph)
    start, end = (
        default if time is None else (time - scale.window_start) / scale.window_length
        for time, default in ((fault.start_time, -math.inf), (fault.end_time, math.inf))
    )
    cutoff = fault.start_time if start >= _MIN_CLEAN_WINDOW_SHARE else None
    builder = InputBuilder(graph, model, labels=labels, cutoff=cutoff).with_counted_degrees()
    size = min(graph.account_count, _ACCOUNTS_PER_DRAW)
    for seed in range(_DRAW_COUNT):
        rows = np.random.default_rng(seed).choice(graph.account_count, size, replace=False)
        faulty = builder.with_fault(fault.rates, (start, end), seed)
        yield sample_subgraph(builder, rows, hop_count), sample_subgraph(faulty, rows, hop_count)

"""Compares epochs on the same data, by their held-out loss and their alert volume."""

from collections.abc import Sequence
from itertools import groupby
from operator import attrgetter, ge
from typing import NamedTuple

import numpy as np
import torch

from fedspectra.arrays import Float32Array
from fedspectra.graph.version import Graph
from fedspectra.learning.epoch import Epoch
from fedspectra.learning.examples import Examples
from fedspectra.learning.inputs.subgraphs import apply_network
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.learning.model import instantiate_model
from fedspectra.learning.training_set import TrainingSet

_SAMPLE_SIZE = 1 << 15
# journal/version-gate.md has the tuning of the following.
_ALERT_THRESHOLDS = (0.5, 0.1)
"""The lower one applies at a bank whose fraud is so rare that few scores reach the higher."""
_MIN_ALERT_COUNT = 10
_MAX_ALERT_SHARE = 0.25
"""A threshold that more of the accounts exceed is near the base rate, and so marks no alerts."""
_MIN_VOLUME_FACTOR, _MAX_VOLUME_FACTOR = 0.55, 3
_MAX_NEW_ALERT_SHARE = 0.02
_LOSS_TOLERANCE = 0.2
_STANDARD_ERROR_COUNT = 3
_MAX_NOISE_DIFFERENCE = 7
"""In nats. An example adds at most this to the standard error, which would otherwise grow as fast
as the loss of a diverged version."""


class Assessment(NamedTuple):
    """What one epoch gives on a bank's data."""

    scores: Float32Array
    """Of evenly spaced accounts."""
    losses: Float32Array
    """Of each held-out example."""


def assess_epochs(
    graph: Graph, examples: Examples | None, epochs: Sequence[Epoch]
) -> list[Assessment]:
    """Return the assessment of each of `epochs`, on the same accounts.

    Losses over different classes are not comparable, and are then left out.
    """
    assessments = [
        assessment
        for _, group in groupby(epochs, attrgetter("model"))
        for assessment in _assess_model(graph, examples, [*group])
    ]
    if len({each.model.class_count for each in epochs}) > 1:
        return [each._replace(losses=each.losses[:0]) for each in assessments]
    return assessments


def _assess_model(
    graph: Graph, examples: Examples | None, epochs: Sequence[Epoch]
) -> list[Assessment]:
    """Return the assessments of `epochs`, which have one model and so share their inputs."""
    model = epochs[0].model
    distinct = [*dict.fromkeys(epochs)]
    networks = [instantiate_model(model, each.parameters).network for each in distinct]
    biases = torch.from_numpy(np.stack([each.calibration.bias for each in distinct]))[:, None]
    training_set = TrainingSet(graph, model, networks[0].hop_count, examples)
    rows = np.linspace(
        0, graph.account_count - 1, min(graph.account_count, _SAMPLE_SIZE), dtype=int
    )
    logits = compute_network_logits(networks, training_set.builder, graph.account_nodes[rows], None)
    scores = (torch.from_numpy(logits) + biases).softmax(2)[:, :, 1:].sum(2).numpy()
    batch = training_set.draw_validation_batch()
    losses = np.zeros((len(distinct), 0), np.float32)
    if batch.labels.any() and not batch.labels.all():
        with torch.inference_mode():
            held_out = torch.stack([apply_network(each, batch.subgraph) for each in networks])
            losses = np.stack([batch.compute_losses(each) for each in held_out + biases])
    return [Assessment(scores[index], losses[index]) for index in map(distinct.index, epochs)]


class Verdict(NamedTuple):
    """How a candidate compares with the two best versions so far."""

    objection: str | None
    """Why it must not score the bank's accounts, or None."""
    has_lowest_loss: bool = False
    has_most_alerts: bool = False


def judge_candidate(
    candidate: Assessment,
    lowest_loss: Assessment,
    most_alerts: Assessment,
    is_suspect: bool = False,
) -> Verdict:
    """Compare `candidate` with the accepted versions that had the lowest loss and the most alerts.

    A comparison with only the previous version would pass a slow decline. A candidate whose loss is
    clearly lower than that of `most_alerts` may have any volume, and takes its place, unless
    it `is_suspect`. Only then does the halving of a few alerts count, which also happens by chance.
    """
    if _is_loss_higher(candidate, lowest_loss):
        ratio = candidate.losses.sum() / lowest_loss.losses.sum()
        return Verdict(f"its held-out loss is {ratio:.2f} times that of the best version")
    is_better = not is_suspect and _is_loss_higher(most_alerts, candidate)
    min_counts = (_MIN_ALERT_COUNT, 1) if is_suspect else (_MIN_ALERT_COUNT,)
    volumes = [_measure_volume(most_alerts, each) for each in min_counts]
    for threshold, expected in volumes:
        count, min_count = int((candidate.scores > threshold).sum()), _MIN_VOLUME_FACTOR * expected
        max_count = _MAX_VOLUME_FACTOR * expected + _MAX_NEW_ALERT_SHARE * len(candidate.scores)
        if expected and not (is_better or min_count <= count <= max_count):
            return Verdict(
                f"it scores {count:,} of {len(candidate.scores):,} tested accounts above "
                f"{threshold}, against {expected:,} under an earlier version"
            )
    has_most_alerts = all(
        map(ge, (_measure_volume(candidate, each) for each in min_counts), volumes)
    )
    has_lowest_loss = bool(candidate.losses.sum() <= lowest_loss.losses.sum())
    return Verdict(None, has_lowest_loss and not is_suspect, is_better or has_most_alerts)


def _measure_volume(assessment: Assessment, min_count: int) -> tuple[float, int]:
    """Return the highest threshold above which `assessment` has enough alerts, and their number."""
    for threshold in _ALERT_THRESHOLDS:
        count = int((assessment.scores > threshold).sum())
        if min_count <= count <= _MAX_ALERT_SHARE * len(assessment.scores):
            return threshold, count
    return _ALERT_THRESHOLDS[-1], 0


def _is_loss_higher(assessment: Assessment, other: Assessment) -> bool:
    """Return whether the loss of `assessment` exceeds that of `other` by more than noise does."""
    differences = assessment.losses - other.losses
    margin = _STANDARD_ERROR_COUNT * np.linalg.norm(differences.clip(max=_MAX_NOISE_DIFFERENCE))
    return bool(differences.sum() > _LOSS_TOLERANCE * other.losses.sum() + margin)

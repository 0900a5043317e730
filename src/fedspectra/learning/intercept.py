"""The bank's own intercept: a random effect that makes scores comparable across banks.

The shared model cannot represent every reason why one bank has more fraud than its inputs suggest.
The bank's labels measure that residual, and a Gaussian prior shrinks it where they are few.
"""

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import BankLabels
from fedspectra.learning.labels import AccountRows, group_labelled_accounts

_PRIOR_PRECISION = 8.0
"""Per class. With two classes, the log-odds get a standard deviation of 0.5."""
_MAX_STANDARD_ERROR_COUNT = 2.0
_MAX_SAMPLE_SIZE = 1 << 18
_NEWTON_STEP_COUNT = 12


def estimate_intercept(graph: Graph, logits: Float32Array, labels: BankLabels) -> Float32Array:
    """Return the shift of each column of [account, class] `logits` that calibrates them.

    The model has memorized its training labels, so they would make the unlabelled accounts' scores
    too low. Those accounts are instead assumed to have the class shares of the labelled ones, as
    far as the held-out labels do not contradict that.
    """
    total = max(labels.target_counts.sum(), 1)
    counts = labels.target_counts + labels.pending_counts
    in_sample, _ = fit_intercept(logits, np.flatnonzero(labels.targets >= 0), counts)
    if len(unlabelled := np.flatnonzero(labels.inputs < 0)) == 0 or not counts.any():
        return in_sample
    _, class_rows = group_labelled_accounts(graph, labels.targets, len(counts))
    rows = np.concatenate(class_rows)
    held_out_counts = [*map(len, class_rows)] + labels.pending_counts * len(rows) / total
    held_out, errors = fit_intercept(logits, rows, held_out_counts)
    rows, margins = np.append(rows, unlabelled), _MAX_STANDARD_ERROR_COUNT * errors
    assumed, _ = fit_intercept(logits, rows, held_out_counts + counts * len(unlabelled) / total)
    change = assumed.clip(held_out - margins, held_out + margins) - in_sample
    return np.asarray(in_sample + change * len(unlabelled) / len(rows), np.float32)


def fit_intercept(
    logits: Float32Array, rows: AccountRows, class_counts: NDArray[np.float64]
) -> tuple[Float32Array, Float32Array]:
    """Return the most probable shift of each class and its standard error.

    The evidence is that the accounts `rows` of [account, class] `logits` have `class_counts`.
    """
    weight = max(len(rows) / _MAX_SAMPLE_SIZE, 1)
    if weight > 1:
        rows = np.random.default_rng(0).choice(rows, _MAX_SAMPLE_SIZE)
    sample, counts = (
        torch.from_numpy(logits[rows]).double(),
        torch.from_numpy(class_counts / weight),
    )
    intercept = sample.new_zeros(len(counts))
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = torch.softmax(sample + intercept, dim=1)
        expected_counts = probabilities.sum(dim=0)
        hessian = torch.diag(expected_counts + _PRIOR_PRECISION) - probabilities.T @ probabilities
        gradient = expected_counts - counts + _PRIOR_PRECISION * intercept
        # A full Newton step overshoots where the probabilities are near 0.
        intercept -= torch.linalg.solve(hessian, gradient).clamp(-0.5, 0.5)
    # A shift of all classes alike changes no score, so its variance does not count.
    variances = hessian.inverse().diagonal() - 1 / (_PRIOR_PRECISION * len(counts))
    return intercept.float().numpy(), variances.clamp(min=0).sqrt().float().numpy()

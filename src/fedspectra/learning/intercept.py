"""The bank's own intercept: a random effect that makes scores comparable across banks.

The shared model cannot represent every reason why one bank has more fraud than its inputs suggest.
The bank's labels measure that residual, and a Gaussian prior shrinks it where they are few. It is
fitted on a stratified sample, so that scoring a few accounts does not need the logits of all.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import BankLabels, Labels
from fedspectra.learning.labels import HELD_OUT_PERCENT, AccountRows

_PRIOR_PRECISION = 8.0
"""Per class. With two classes, the log-odds get a standard deviation of 0.5."""
_MAX_STANDARD_ERROR_COUNT = 2.0
_STRATUM_SAMPLE_SIZE = 8192
_FRAUD_SAMPLE_SIZE = 2048
_NEWTON_STEP_COUNT = 12


class InterceptSample(NamedTuple):
    """Account rows, how many accounts each represents, and whether it is held out of training."""

    rows: AccountRows
    weights: Float64Array
    is_held_out: NDArray[np.bool_]


def draw_intercept_sample(graph: Graph, labels: BankLabels) -> InterceptSample:
    """Sample the unlabelled accounts, and each class's training and held-out accounts.

    The choice is by the hash of the id, so consecutive snapshots have nearly the same sample.
    """
    counts = np.append(np.count_nonzero(labels.inputs < 0), labels.target_counts)
    sizes = np.where(np.arange(len(counts)) <= 1, _STRATUM_SAMPLE_SIZE, _FRAUD_SAMPLE_SIZE)
    rates = np.repeat((sizes / counts.clip(min=1))[:, None], 2, axis=1)
    if counts[0]:  # Only a bank with unlabelled accounts fits its held-out ones separately.
        rates[1:, 1] *= 100 / HELD_OUT_PERCENT
    arguments = (graph.account_nodes, graph.node_keys, labels.inputs, labels.targets, rates)
    chunks = run_in_parallel(_select_rows, graph.account_count, *arguments, chunk_size=1 << 20)
    rows = np.concatenate([np.empty(0, np.int64), *chunks])
    is_held_out = graph.node_keys[graph.account_nodes[rows]] % 100 < HELD_OUT_PERCENT
    row_rates = rates[labels.targets[rows] + 1, is_held_out.astype(np.int64)]
    return InterceptSample(rows, 1 / row_rates.clip(max=1), is_held_out)


@compile_kernel
def _select_rows(
    start: int,
    stop: int,
    account_nodes: UInt32Array,
    node_keys: UInt64Array,
    inputs: Labels,
    targets: Labels,
    rates: Float64Array,
) -> Int64Array:
    """Return each of the rows `start:stop` with probability `rates[target + 1, is_held_out]`."""
    rows, count = np.empty(stop - start, np.int64), 0
    for row in range(start, stop):
        key = node_keys[account_nodes[row]]
        rate = rates[targets[row] + 1, int(key % np.uint64(100) < HELD_OUT_PERCENT)]
        rows[count] = row
        count += (np.int64(key >> np.uint64(32)) < rate * 2.0**32) & (inputs[row] == targets[row])
    return rows[:count].copy()


def estimate_intercept(
    sample: InterceptSample, logits: Float32Array, labels: BankLabels
) -> Float32Array:
    """Return the shift of each class that calibrates the [row, class] `logits` of `sample`.

    The model has memorized its training labels, so they would make the unlabelled accounts' scores
    too low. Those accounts are instead assumed to have the class shares of the labelled ones, as
    far as the held-out labels do not contradict that.
    """
    targets, total = labels.targets[sample.rows], max(labels.target_counts.sum(), 1)
    counts = labels.target_counts + labels.pending_counts
    labelled, unlabelled = sample.weights * (targets >= 0), sample.weights * (targets < 0)
    in_sample, _ = fit_intercept(logits, labelled, counts)
    if not unlabelled.any() or not counts.any():
        return in_sample
    weights = labelled * sample.is_held_out
    held_out_counts = np.bincount(targets.clip(min=0), weights, len(counts))
    held_out_counts += labels.pending_counts * weights.sum() / total
    held_out, errors = fit_intercept(logits, weights, held_out_counts)
    weights, margins = weights + unlabelled, _MAX_STANDARD_ERROR_COUNT * errors
    assumed, _ = fit_intercept(logits, weights, held_out_counts + counts * unlabelled.sum() / total)
    change = assumed.clip(held_out - margins, held_out + margins) - in_sample
    return np.asarray(in_sample + change * unlabelled.sum() / weights.sum(), np.float32)


def fit_intercept(
    logits: Float32Array, weights: Float64Array, class_counts: NDArray[np.number]
) -> tuple[Float32Array, Float32Array]:
    """Return the most probable shift of each class and its standard error.

    Each row of the [row, class] `logits` represents `weights` accounts. The evidence is that those
    accounts have the class shares of `class_counts`.
    """
    columns, weights = np.array(logits[weights > 0].T, np.float64, order="C"), weights[weights > 0]
    odds = np.exp(columns - columns.max(axis=0))
    counts = class_counts * weights.sum() / max(class_counts.sum(), 1e-9)
    intercept = np.zeros(len(counts))
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = odds * np.exp(intercept)[:, None]
        probabilities /= probabilities.sum(axis=0)
        expected_counts = probabilities @ weights
        hessian = np.diag(expected_counts + _PRIOR_PRECISION)
        hessian -= (probabilities * weights) @ probabilities.T
        gradient = expected_counts - counts + _PRIOR_PRECISION * intercept
        # A full Newton step overshoots where the probabilities are near 0.
        intercept -= np.linalg.solve(hessian, gradient).clip(-0.5, 0.5)
    # A shift of all classes alike changes no score, so its variance does not count.
    variances = np.linalg.inv(hessian).diagonal() - 1 / (_PRIOR_PRECISION * len(counts))
    return intercept.astype(np.float32), np.sqrt(variances.clip(min=0), dtype=np.float32)

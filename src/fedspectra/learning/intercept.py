"""The bank's own intercept: a random effect that makes scores comparable across banks.

The shared model cannot represent every reason why one bank has more fraud than its inputs suggest.
The bank's labels measure that residual, and a Gaussian prior shrinks it where they are few.
"""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

_PRIOR_PRECISION = 8.0
"""Per class. With two classes, the log-odds get a standard deviation of 0.5."""
_MAX_SAMPLE_SIZE = 1 << 17
_NEWTON_STEP_COUNT = 12


def fit_intercept(
    logits: NDArray[np.float32], labels: NDArray[np.int16], pending_counts: NDArray[np.float64]
) -> Tensor:
    """Return the most probable shift of each column of [account, class] `logits`.

    The accounts with `labels` from 0 up are expected to have the class counts of those labels plus
    `pending_counts`.
    """
    rows, class_count = np.flatnonzero(labels >= 0), logits.shape[1]
    if len(rows) > _MAX_SAMPLE_SIZE:
        pending_counts = pending_counts * _MAX_SAMPLE_SIZE / len(rows)
        rows = np.random.default_rng(0).choice(rows, _MAX_SAMPLE_SIZE)
    sample = torch.from_numpy(logits[rows]).double()
    counts = torch.from_numpy(np.bincount(labels[rows], minlength=class_count) + pending_counts)
    intercept = sample.new_zeros(class_count)
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = torch.softmax(sample + intercept, dim=1)
        expected_counts = probabilities.sum(dim=0)
        hessian = torch.diag(expected_counts + _PRIOR_PRECISION) - probabilities.T @ probabilities
        gradient = expected_counts - counts + _PRIOR_PRECISION * intercept
        # A full Newton step overshoots where the probabilities are near 0.
        intercept -= torch.linalg.solve(hessian, gradient).clamp(-0.5, 0.5)
    return intercept.float()

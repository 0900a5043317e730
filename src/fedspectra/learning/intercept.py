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


def fit_intercept(logits: NDArray[np.float32], labels: NDArray[np.int16]) -> Tensor:
    """Return the most probable shift of each column of `logits`, given the `labels` from 0 up."""
    rows = np.flatnonzero(labels >= 0)
    if len(rows) > _MAX_SAMPLE_SIZE:
        rows = np.random.default_rng(0).choice(rows, _MAX_SAMPLE_SIZE)
    class_count = logits.shape[1]
    sample = torch.from_numpy(logits[rows]).double()
    counts = torch.from_numpy(np.bincount(labels[rows], minlength=class_count))
    intercept = sample.new_zeros(class_count)
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = torch.softmax(sample + intercept, dim=1)
        expected_counts = probabilities.sum(dim=0)
        hessian = torch.diag(expected_counts + _PRIOR_PRECISION) - probabilities.T @ probabilities
        gradient = expected_counts - counts + _PRIOR_PRECISION * intercept
        # A full Newton step overshoots where the probabilities are near 0.
        intercept -= torch.linalg.solve(hessian, gradient).clamp(-0.5, 0.5)
    return intercept.float()

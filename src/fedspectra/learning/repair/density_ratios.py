"""Estimators of how much denser one set of rows is than the bank's observed rows, by input."""

import numpy as np
import torch

from fedspectra.learning.optimizer import Adam
from fedspectra.learning.repair.row_inputs import Floats

_HIDDEN_SIZE = 32
_STEP_COUNT = 150
_BATCH_SIZE = 1024
_LEARNING_RATES = (0.01, 0.002)
_MAX_LOG_RATIO = 20
_PRIOR_ROW_COUNT = 100
_RIDGE = 0.1


class NetworkRatio:
    """A classifier of observed rows against equally many of each null model.

    Its odds for a null model are the ratio of that model's density to the observed density.
    """

    def __init__(self, observed: Floats, null_samples: list[Floats]) -> None:
        generator = torch.Generator().manual_seed(0)
        inputs = torch.from_numpy(np.concatenate([observed, *null_samples]))
        center, scale = inputs.mean(0), inputs.std(0).clamp(min=1e-3)
        inputs = (inputs - center) / scale
        sizes = [(inputs.shape[1], _HIDDEN_SIZE), (_HIDDEN_SIZE, len(null_samples))]
        self._weights = [
            torch.nn.Parameter(torch.randn(size, generator=generator) / size[0] ** 0.5)
            for size in sizes
        ]
        self._biases = [torch.nn.Parameter(torch.zeros(size[1])) for size in sizes]
        for learning_rate in _LEARNING_RATES:
            optimizer = Adam([*self._weights, *self._biases], learning_rate)
            for _ in range(_STEP_COUNT):
                batch = torch.randint(len(inputs), (_BATCH_SIZE,), generator=generator)
                logits = torch.nn.functional.pad(self._compute_logits(inputs[batch]), (1, 0))
                optimizer.minimize_loss(
                    torch.nn.functional.cross_entropy(logits, batch // len(observed))
                )
        with torch.no_grad():  # The first layer absorbs the standardization.
            self._weights[0].div_(scale[:, None])
            self._biases[0].sub_(center @ self._weights[0])

    @torch.inference_mode()
    def compute_ratios(self, inputs: Floats) -> Floats:
        """Return [row, null model]."""
        logits = self._compute_logits(torch.from_numpy(inputs))
        ratios: Floats = logits.clamp_(max=_MAX_LOG_RATIO).exp_().numpy()
        return ratios

    def _compute_logits(self, inputs: torch.Tensor) -> torch.Tensor:
        # With the rows as columns, the narrow matrices fill the vector registers.
        hidden = torch.addmm(self._biases[0][:, None], self._weights[0].T, inputs.T).relu_()
        return torch.addmm(self._biases[1][:, None], self._weights[1].T, hidden).T


class LinearRatio:
    """A linear discriminant, for a small set. With few rows the ratio shrinks to 1."""

    def __init__(self, observed: Floats, rows: Floats) -> None:
        center, scale = observed.mean(0), np.maximum(observed.std(0), 1e-3)
        standardized = (observed - center) / scale
        covariance = np.cov(standardized.T) + _RIDGE * np.eye(observed.shape[1])
        shift = ((rows - center) / scale).sum(0) / (len(rows) + _PRIOR_ROW_COUNT)
        direction = np.linalg.solve(covariance, shift)
        self._weights = (direction / scale).astype(np.float32)
        self._offset = np.float32(-center @ self._weights - shift @ direction / 2)

    def compute_ratios(self, inputs: Floats) -> Floats:
        """Return one ratio per row."""
        return np.asarray(np.exp(np.minimum(inputs @ self._weights + self._offset, _MAX_LOG_RATIO)))

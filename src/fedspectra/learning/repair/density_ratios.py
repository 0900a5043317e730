"""Estimators of how much denser one set of rows is than the bank's observed rows, by input.

Inputs are [input, row].
"""

import numpy as np
import torch

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.simd import LANE_COUNT, broadcast, load, maximum, minimum, multiply_add, store
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.repair.node_records import Floats
from fedspectra.learning.repair.row_inputs import INPUT_COUNT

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
        inputs = torch.from_numpy(np.concatenate([observed, *null_samples], axis=1).T.copy())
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
                    torch.nn.functional.cross_entropy(logits, batch // observed.shape[1])
                )
        with torch.no_grad():  # The first layer absorbs the standardization.
            self._weights[0].div_(scale[:, None])
            self._biases[0].sub_(center @ self._weights[0])

        self._layers = [each.detach().numpy().T.copy() for each in (*self._weights, *self._biases)]

    def compute_ratios(self, inputs: Floats) -> Floats:
        """Return [null model, row] for `inputs` [input, row]."""
        logits = _evaluate_network(inputs, *self._layers)
        np.exp(logits, out=logits)
        return logits

    def _compute_logits(self, inputs: torch.Tensor) -> torch.Tensor:
        hidden = torch.addmm(self._biases[0], inputs, self._weights[0]).relu_()
        return torch.addmm(self._biases[1], hidden, self._weights[1])


@compile_kernel
def _evaluate_network(
    inputs: Floats,
    hidden_weights: Floats,
    output_weights: Floats,
    hidden_biases: Floats,
    output_biases: Floats,
) -> Floats:
    """Return the capped logits. A lane is a row, because the layers are narrower than a vector."""
    row_count = inputs.shape[1]
    logits = np.empty((len(output_biases), row_count), np.float32)
    block = np.empty((INPUT_COUNT, LANE_COUNT), np.float32)
    hidden = np.empty((_HIDDEN_SIZE, LANE_COUNT), np.float32)
    for start in range(0, row_count, LANE_COUNT):
        count = min(LANE_COUNT, row_count - start)
        for column in range(INPUT_COUNT):
            store(block, (column, 0), load(inputs, (column, start), count))
        # Four independent sums hide the latency of a multiplication.
        for unit in range(0, _HIDDEN_SIZE, 4):
            sum_0 = sum_1 = sum_2 = sum_3 = broadcast(np.float32(0))
            for column in range(INPUT_COUNT):
                values = load(block, (column, 0))
                sum_0 = multiply_add(values, hidden_weights[unit, column], sum_0)
                sum_1 = multiply_add(values, hidden_weights[unit + 1, column], sum_1)
                sum_2 = multiply_add(values, hidden_weights[unit + 2, column], sum_2)
                sum_3 = multiply_add(values, hidden_weights[unit + 3, column], sum_3)
            for offset, total in enumerate((sum_0, sum_1, sum_2, sum_3)):
                store(hidden, (unit + offset, 0), maximum(total + hidden_biases[unit + offset], 0))
        for output in range(len(logits)):
            total = broadcast(output_biases[output])
            for unit in range(_HIDDEN_SIZE):
                total = multiply_add(load(hidden, (unit, 0)), output_weights[output, unit], total)
            store(logits, (output, start), minimum(total, _MAX_LOG_RATIO), count)
    return logits


class LinearRatio:
    """A linear discriminant, for a small set. With few rows the ratio shrinks to 1."""

    def __init__(self, observed: Floats, rows: Floats) -> None:
        observed, rows = observed.T, rows.T
        center, scale = observed.mean(0), np.maximum(observed.std(0), 1e-3)
        standardized = (observed - center) / scale
        covariance = np.cov(standardized.T) + _RIDGE * np.eye(observed.shape[1])
        shift = ((rows - center) / scale).sum(0) / (len(rows) + _PRIOR_ROW_COUNT)
        direction = np.linalg.solve(covariance, shift)
        self._weights = (direction / scale).astype(np.float32)
        self._offset = np.float32(-center @ self._weights - shift @ direction / 2)

    def compute_ratios(self, inputs: Floats) -> Floats:
        """Return one ratio per row."""
        return np.asarray(np.exp(np.minimum(self._weights @ inputs + self._offset, _MAX_LOG_RATIO)))

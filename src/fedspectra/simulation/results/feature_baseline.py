"""The reference that shows what the graph adds: a logistic regression on features alone."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

_MAX_TRAINING_ROW_COUNT = 200_000
_NEWTON_STEP_COUNT = 15


def predict_from_features(accounts: pl.DataFrame) -> NDArray[np.float32]:
    """Fit on the accounts that are not `withheld`, and return the others' logits.

    `accounts` has a binary `label`, `withheld`, and the bank's table as the struct `features`.
    """
    table = accounts["features"].struct.unnest().with_columns(label=0)
    values = np.nan_to_num(table.to_numpy().astype(np.float64))
    values = np.sign(values) * np.log1p(np.abs(values))
    values = (values - values.mean(axis=0)) / (values.std(axis=0) + 1e-9)
    # The bank's label column must not be an input; its position holds the intercept.
    values[:, table.get_column_index("label")] = 1
    withheld = accounts["withheld"].to_numpy()
    rows = np.random.default_rng(0).permutation(np.flatnonzero(~withheld))[:_MAX_TRAINING_ROW_COUNT]
    inputs, labels = values[rows], accounts["label"].to_numpy()[rows]
    coefficients = np.zeros(inputs.shape[1])
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = 0.5 + 0.5 * np.tanh(inputs @ coefficients / 2)
        gradient = inputs.T @ (probabilities - labels) + coefficients
        hessian = (inputs.T * (probabilities * (1 - probabilities))) @ inputs
        coefficients -= np.linalg.solve(hessian + np.eye(len(coefficients)), gradient)
    return np.asarray(values[withheld] @ coefficients, np.float32)

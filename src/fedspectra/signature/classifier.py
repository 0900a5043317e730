"""A small classifier of real pairs of endpoints against those of a null model."""

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.signature.features import Signals

VARIANCE_FLOOR = np.float32(0.01)
NOISE_MULTIPLE = 1.5
"""Chance alone gives a squared correlation of about this multiple of columns over rows."""
MAX_SQUARED_CORRELATION = 0.9
MAX_ENERGY = 20
RIDGE = np.float32(10)
NEWTON_STEP_COUNT = 2


def compute_energies(senders: Signals, receivers: Signals, is_training: BoolArray) -> Signals:
    """Return each pair's Dirichlet energy, less the null's, in the canonical embedding.

    That embedding makes the two ends of the training pairs as similar as linear maps can. Each
    dimension is weighted so that the result is a Gaussian log-likelihood ratio of null to real.
    """
    left, right = (_whiten_columns(each, is_training) for each in (senders, receivers))
    count = int(np.count_nonzero(is_training))
    left_axes, correlations, right_axes = np.linalg.svd(
        left[is_training].T @ right[is_training] / count, full_matrices=False
    )
    noise = NOISE_MULTIPLE * (left.shape[1] + right.shape[1]) / count
    squares = np.clip(np.square(correlations) - noise, 0, MAX_SQUARED_CORRELATION)
    rank = np.count_nonzero(squares)
    left, right = left @ left_axes[:, :rank], right @ right_axes[:rank].T
    correlations = np.sqrt(squares[:rank])
    energies = np.square(left - right) @ (correlations / (1 - squares[:rank]))
    null_energies = (np.square(left) + np.square(right)) @ (correlations / (1 + correlations))
    return np.asarray(np.clip((energies - null_energies) / 2, -MAX_ENERGY, MAX_ENERGY))


def fit_logistic(covariates: Signals, is_positive: BoolArray) -> Signals:
    """Return the weights of a ridge logistic regression."""
    weights = np.zeros(covariates.shape[1], np.float32)
    penalty = RIDGE * np.eye(len(weights), dtype=np.float32)
    for _ in range(NEWTON_STEP_COUNT):
        probabilities = (1 + np.tanh(covariates @ weights / 2)) / 2
        hessian = covariates.T * (probabilities * (1 - probabilities)) @ covariates + penalty
        weights += np.linalg.solve(
            hessian, (is_positive - probabilities) @ covariates - RIDGE * weights
        )
    return weights


def _whiten_columns(values: Signals, is_training: BoolArray) -> Signals:
    centered = values - values[is_training].mean(axis=0)
    training = centered[is_training]
    variances, axes = np.linalg.eigh(training.T @ training / len(training))
    return np.asarray(centered @ (axes / np.sqrt(np.abs(variances) + VARIANCE_FLOOR)))

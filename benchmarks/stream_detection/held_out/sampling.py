"""Random draws that the generator's modules share."""

import numpy as np


def draw_log_uniform(rng: np.random.Generator, low: float, high: float, size=None):
    """Return values in [low, high) whose logarithm is uniform."""
    return np.exp(rng.uniform(np.log(low), np.log(high), size))


def hash_to_unit(keys: np.ndarray, salt: int) -> np.ndarray:
    """Map integer `keys` to uniform values in [0, 1), with the SplitMix64 finalizer."""
    state = keys.astype(np.uint64) + np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return ((state ^ (state >> np.uint64(31))) >> np.uint64(11)) / 2.0**53


def draw_weighted(rng: np.random.Generator, weights: np.ndarray, size: int) -> np.ndarray:
    """Return `size` independent indices, with probabilities proportional to `weights`."""
    counts = rng.multinomial(size, weights / weights.sum())
    return rng.permutation(np.repeat(np.arange(len(weights)), counts))


def draw_correlated_noise(
    rng: np.random.Generator, size: int, correlation_steps: float, deviation: float
) -> np.ndarray:
    """Return a stationary Gaussian AR(1) series with the standard deviation `deviation`."""
    kernel = np.exp(-np.arange(int(6 * correlation_steps)) / correlation_steps)
    innovations = rng.normal(size=size + len(kernel) - 1)
    return deviation * np.convolve(innovations, kernel / np.linalg.norm(kernel), "valid")

"""Byzantine-robust aggregation baselines. Each maps [bank, value] deltas to one step."""

import math

import numpy as np
import scipy.spatial
import scipy.stats

ASSUMED_CORRUPTED_SHARE = 0.1


def compute_median(deltas: np.ndarray) -> np.ndarray:
    return np.median(deltas, axis=0)


def compute_trimmed_mean(deltas: np.ndarray) -> np.ndarray:
    return scipy.stats.trim_mean(deltas, ASSUMED_CORRUPTED_SHARE, axis=0)


def select_krum(deltas: np.ndarray) -> np.ndarray:
    """Return the delta with the least squared distance to its n - f - 2 nearest others."""
    neighbor_count = len(deltas) - math.ceil(ASSUMED_CORRUPTED_SHARE * len(deltas)) - 2
    distances = np.sort(scipy.spatial.distance.cdist(deltas, deltas, "sqeuclidean"), axis=1)
    return deltas[distances[:, 1 : neighbor_count + 1].sum(axis=1).argmin()]


ROBUST_RULES = {
    "coordinate_median": compute_median,
    "trimmed_mean": compute_trimmed_mean,
    "krum": select_krum,
}

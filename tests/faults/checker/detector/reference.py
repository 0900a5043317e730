"""The section "Reference": what the parent's banks say about a healthy signature."""

import math
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np

from tests.faults.checker.detector.specification import (
    COLUMNS,
    CONSORTIUM,
    HAS_ERROR,
    HISTORY,
    INDEX,
    IS_NEW,
    PROFILE,
    TEST_GROUPS,
    TESTS,
    get_indices,
)

Banks = SimpleNamespace
"""The state's tensors, with `errors` beside `latest`, and each bank's `index` in the parent."""

_ZERO_IF_ABSENT = get_indices(
    *("foreign_rows", "degree_cap", "new.repeated_ids", "new.identical_rows", "new.near_copies"),
    *("new.foreign_rows", "new.degree_cap", "silent_ids"),
)
_COUNTS = get_indices("volume", "repeat_volume", "new.growth")


class Residuals(NamedTuple):
    """`values` and `variances` are indexed by comparison, bank and statistic."""

    values: np.ndarray
    variances: np.ndarray
    peers: np.ndarray


def replace_absent(values: np.ndarray) -> np.ndarray:
    return np.where(np.isnan(values), 0.0, values)


def count_present(values: np.ndarray) -> np.ndarray:
    return (~np.isnan(values)).sum(axis=0)


def select_rank(values: np.ndarray, ranks: np.ndarray) -> np.ndarray:
    """Return `sorted(values)[ranks]` along the first axis."""
    return np.take_along_axis(np.sort(values, axis=0), np.maximum(ranks, 0)[None], axis=0)[0]


def compute_median(values: np.ndarray) -> np.ndarray:
    if len(values) == 0:
        return np.full(values.shape[1:], np.nan)
    count = count_present(values)
    middle = np.stack([np.maximum(count - 1, 0) // 2, count // 2])
    return np.take_along_axis(np.sort(values, axis=0), middle, axis=0).sum(axis=0) / 2


def compute_center(values: np.ndarray) -> np.ndarray:
    return np.where(count_present(values) >= 5, compute_median(values), np.nan)


def compute_spread(values: np.ndarray) -> np.ndarray:
    ranks = np.floor(0.7 * count_present(values)).astype(int) - 1
    return replace_absent(select_rank(np.abs(values - compute_center(values)), ranks))


def compute_sampling_variance(banks: Banks) -> np.ndarray:
    sizes = banks.latest[:, np.where(IS_NEW, INDEX["new.sampled_rows"], INDEX["sampled_rows"])]
    sizes = np.fmax(sizes, 1)
    shares = np.minimum(np.abs(banks.latest), 1)
    shares[:, _COUNTS] = 1
    binomial = replace_absent(np.minimum(shares + 4 / sizes, 1) / sizes)
    return np.where(HAS_ERROR, replace_absent(banks.errors) ** 2, binomial)


class Reference:
    def __init__(self, parent: Banks) -> None:
        x = self._latest = parent.latest
        self.median_arrival = np.median(parent.arrival)
        self.shift = replace_absent(compute_center(x - parent.baseline))
        self._center, self._spread = compute_center(x), compute_spread(x)
        self._middle = self._center.copy()
        self._middle[INDEX["repeated_ids"]] = 0
        self._middle[_ZERO_IF_ABSENT] = replace_absent(self._middle[_ZERO_IF_ABSENT])
        self._profiles = self._compute_profiles(x)

        peers = self._find_peers(parent)
        r = self._subtract_expectations(parent, peers).swapaxes(0, 1)
        center = compute_center(r)
        self._variance = compute_spread(r) ** 2 + 1e-6
        self._count = np.where(np.isnan(center), 0, count_present(r))
        sampling = np.where(
            np.isnan(r - center), np.nan, compute_sampling_variance(parent)[:, None]
        )
        self._sampling = replace_absent(compute_median(sampling))
        u = np.clip(replace_absent((r - center) / np.sqrt(self._variance)), -3, 3)
        u *= np.sqrt(self._variance * self._count / (self._count + 20) / ((u**2).sum(0) + 1e-6))
        self._covariance = u.transpose(1, 2, 0) @ u.swapaxes(0, 1)

        residuals = Residuals(r.swapaxes(0, 1), self._compute_variances(parent), peers)
        size, variance = self.estimate_tests(residuals)
        self._sizes = replace_absent(size)
        z = size / np.sqrt(variance)
        n = self.z_count = count_present(z)
        self.tail = np.where(n >= 5, np.maximum(select_rank(z, n - 3 - n // 10) / 1.2, 1), 1)

    def compute_residuals(self, banks: Banks) -> Residuals:
        peers = self._find_peers(banks)
        return Residuals(
            self._subtract_expectations(banks, peers), self._compute_variances(banks), peers
        )

    def compute_expected(self, baseline: np.ndarray) -> np.ndarray:
        return np.where(IS_NEW & np.isnan(baseline), self._middle - self.shift, baseline)

    def compute_peer_sizes(self, peers: np.ndarray) -> np.ndarray:
        """Return the value of "The same size at peers" by bank and test."""
        k = peers.shape[1]
        if k < 4:
            return np.zeros((len(peers), len(TESTS)))
        return np.maximum(np.sort(self._sizes[peers], axis=1)[:, k - 2 - k // 6], 0)

    def estimate_tests(self, residuals: Residuals) -> tuple[np.ndarray, np.ndarray]:
        """Return `size` and `variance` by bank and test."""
        size, variance = np.empty((2, residuals.values.shape[1], len(TESTS)))
        for tests, statistics, loadings in TEST_GROUPS:
            comparisons = COLUMNS.comparison[tests, None]
            r = residuals.values.swapaxes(0, 1)[:, comparisons, statistics]
            v = residuals.variances.swapaxes(0, 1)[:, comparisons, statistics]
            is_present = ~np.isnan(r)
            a, r = loadings * is_present, replace_absent(r)
            matrix = self._covariance[
                comparisons[..., None], statistics[..., None], statistics[:, None]
            ]
            matrix = matrix * (is_present[..., None] & is_present[..., None, :])
            diagonal = np.arange(statistics.shape[1])
            matrix[..., diagonal, diagonal] = v
            vectors = np.stack([a, r], axis=-1)
            products = vectors.swapaxes(-1, -2) @ np.linalg.solve(matrix, vectors)
            precision = np.where(a.any(axis=-1), products[..., 0, 0], np.nan)
            size[:, tests] = products[..., 0, 1] / precision
            misfit = np.maximum(products[..., 1, 1] - size[:, tests] ** 2 * precision, 0)
            variance[:, tests] = (8 + misfit) / (7 + is_present.sum(axis=-1)) / precision
        return size, variance

    def _compute_profiles(self, x: np.ndarray) -> np.ndarray:
        scaled = replace_absent((x - self._center) / (self._spread + 0.05))[
            :, get_indices(*PROFILE)
        ]
        is_absent = np.isnan(x[:, get_indices("equal_amounts", "time_resolution")])
        return np.hstack([np.rint(64 * np.clip(scaled, -4, 4)), 128 * is_absent])

    def _find_peers(self, banks: Banks) -> np.ndarray:
        count = len(self._profiles)
        offsets = self._compute_profiles(banks.latest)[:, None] - self._profiles
        distances = np.where(banks.index[:, None] == np.arange(count), np.inf, (offsets**2).sum(-1))
        peer_count = min(math.isqrt(count) + 3, 13, count - 1)
        return np.argsort(distances, axis=1, kind="stable")[:, :peer_count]

    def _subtract_expectations(self, banks: Banks, peers: np.ndarray) -> np.ndarray:
        x = banks.latest
        unaccepted = np.where(banks.accepted[:, None], np.nan, x)
        peer_median = compute_median(self._latest[peers.T])
        peer_median[:, np.isnan(self._middle)] = np.nan
        change = x - self.compute_expected(banks.baseline) - self.shift
        return np.stack([change, unaccepted - self._middle, unaccepted - peer_median])

    def _compute_variances(self, banks: Banks) -> np.ndarray:
        s, population, typical = compute_sampling_variance(banks), self._variance, self._sampling
        slope = (population / np.maximum(typical, population))[:, None]
        v = np.maximum(population[:, None] + slope * np.maximum(s - typical[:, None], 0), s / 4)
        v[HISTORY] += (2 * s + 0.03 * population[CONSORTIUM]) / (1 + self._count[HISTORY])
        v[HISTORY] = np.maximum(v[HISTORY], v[CONSORTIUM] * np.isnan(banks.baseline))
        return v

"""The sections "Reference" and "Levels" of docs/window-tests.md. A matrix has a row per bank."""

import math
import statistics

import numpy as np

from tests.faults.checker.detector.specification import MULTIPLES, TESTS

NAMES = sorted({"accounts"}.union(*(test.loadings for test in TESTS)))
APPENDING = ("stream", "append")
ACCOUNTS, VOLUME = NAMES.index("accounts"), NAMES.index("relative_volume")


def sort_present(values) -> list[float]:
    return sorted(float(value) for value in values if not math.isnan(value))


def compute_center(values) -> float:
    present = sort_present(values)
    return statistics.median(present) if len(present) >= 5 else math.nan


def compute_spread(values) -> float:
    distances = sort_present(np.abs(np.array(values) - compute_center(values)))
    return distances[7 * len(distances) // 10 - 1] if distances else 0.0


def _count_outliers(n: int) -> int:
    return min(max(n // 5, 2), 2 + n // 10)


def _stack_values(signatures, suffix="") -> np.ndarray:
    return np.array([[each.get(name + suffix, np.nan) for name in NAMES] for each in signatures])


class Matrices:
    def __init__(self, windows) -> None:
        self.windows = windows
        latest = [window.latest for window in windows]
        self.values = _stack_values(latest)
        past = np.array([_stack_values([*window.history, *[{}] * 5][:5]) for window in windows])
        self.baselines = np.ma.median(np.ma.masked_invalid(past), axis=1).filled(np.nan)
        self.past_deviations = np.nan_to_num(past - self.baselines[:, None])
        m = np.array([[max(each.get("sampled_rows", 1), 1)] for each in latest])
        p = np.abs(np.nan_to_num(self.values))
        p[:, VOLUME] = 1
        errors = _stack_values(latest, ".error")
        self.sampling = np.where(np.isnan(errors), np.minimum(p + 4 / m, 1) / m, errors**2)


class Reference:
    def __init__(self, windows) -> None:
        alarmed_count = sum(window.kind is not None for window in windows)
        if _count_outliers(len(windows)) < alarmed_count <= len(windows) / 2:
            windows = [window for window in windows if window.kind is None]
        members = Matrices(windows)
        self._middle = np.array([compute_center(column) for column in members.values.T])
        self._middle[NAMES.index("repeated_ids")] = 0
        changes = members.values - members.baselines
        self.shift = np.nan_to_num([compute_center(column) for column in changes.T])
        arrivals = [window.arrival for window in windows if window.delivery not in APPENDING]
        self.is_streaming = len(arrivals) < len(windows) / 2
        self._median_arrival = statistics.median(arrivals or [1])
        self._covariances = {
            comparison: _compute_covariance(self._compute_residuals(members, comparison))
            for comparison in ("consortium", "history")
        }
        self._calibrations = []
        for test in TESTS:
            size, error, _ = self._estimate_fault(members, test)
            n = len(z := sort_present(size / error))
            tail = max(z[n - 1 - _count_outliers(n)] / 1.2, 1) if n >= 5 else 1
            self._calibrations.append((tail, n))

    def compute_levels(self, windows, factor: float) -> tuple[np.ndarray, np.ndarray]:
        """Return the levels and the sizes, with a column per test."""
        banks = Matrices(windows)
        changes = np.nan_to_num(self._compute_residuals(banks, "history"))
        is_first = [
            w.delivery not in APPENDING and w.previous_arrival >= self._median_arrival
            for w in windows
        ]
        sizes, thresholds = np.empty((2, len(TESTS), len(windows)))
        for index, (test, (tail, n)) in enumerate(zip(TESTS, self._calibrations, strict=True)):
            size, error, own = np.nan_to_num(self._estimate_fault(banks, test))
            error, is_history = tail * error, test.comparison == "history"
            is_early = (
                np.array([window.previous_kind != test.kind for window in windows]) & is_first
            )
            is_skewed = "skewed" in test.marks and not is_history
            has_new_pairs = "difference" in test.marks and test.kind == "phantom"
            terms = {
                "floor": 1,
                "routine_size": test.routine_size * (not is_history),
                "error": error,
                "consortium_error": error * (test.kind != "duplicate" and not is_history),
                "few_banks": error / math.sqrt(max(n, 8)) * (not is_history),
                "skewness": error / math.sqrt(max(n, 8)) * is_skewed,
                "unreported_event": error * is_early * ("seasonal" in test.marks),
                "merger": changes[:, ACCOUNTS] * (is_history or has_new_pairs),
                "own_variation": own * is_history,
            }
            squares = sum((MULTIPLES[name] * value) ** 2 for name, value in terms.items())
            thresholds[index] = np.maximum(factor * np.sqrt(squares), 1e-12)
            if "relative_volume" in test.loadings:
                size = size * ~is_early
            if "seasonal" in test.marks and "difference" in test.marks:
                size = size * (n >= 5)
            if test.routine_size:
                size = size * [window.delivery in ("exports", "append") for window in windows]
            if "difference" in test.marks:
                kinds = [window.previous_kind or window.corrected_kind for window in windows]
                size = size * [kind in (None, test.kind) for kind in kinds]
            sizes[index] = size
        fixed = np.zeros(len(windows))
        for test, size, threshold in zip(TESTS, sizes, thresholds, strict=True):
            if test.comparison == "history" and test.kind != "drop":
                fixed = np.maximum(fixed, -size * (size <= -threshold / 2))
        for test, size in zip(TESTS, sizes, strict=True):
            if "relative_volume" in test.loadings or "difference" in test.marks:
                size[size < 2 * fixed] = 0
        return (sizes / thresholds).T, sizes.T

    def _compute_residuals(self, banks: Matrices, comparison: str) -> np.ndarray:
        expected = banks.baselines + self.shift
        if comparison == "consortium":
            for row, window in zip(expected, banks.windows, strict=True):
                if not window.is_accepted:
                    np.copyto(row, self._middle, where=~np.isnan(self._middle))
        return banks.values - expected

    def _estimate_fault(self, banks: Matrices, test) -> np.ndarray:
        """Return the rows `size`, `error` and `own`. Absent statistics are left out exactly."""
        indices = np.array([NAMES.index(name) for name in test.loadings])
        residuals = self._compute_residuals(banks, test.comparison)
        presence = ~np.isnan(residuals[:, indices])
        results = np.full((3, len(residuals)), np.nan)
        loadings = np.array([*test.loadings.values()])
        for is_present in np.unique(presence[(presence * loadings).any(axis=1)], axis=0):
            rows, kept = (presence == is_present).all(axis=1), indices[is_present]
            a, r = loadings[is_present], residuals[rows][:, kept]
            sampling = banks.sampling[rows][:, kept, None] * np.eye(len(kept))
            inverse = np.linalg.inv(
                self._covariances[test.comparison][np.ix_(kept, kept)] + sampling / 4
            )
            precision = inverse @ a @ a
            weights = inverse @ a / precision[:, None]
            size = (weights * r).sum(axis=1)
            misfit = np.maximum(np.einsum("bi,bij,bj->b", r, inverse, r) - size**2 * precision, 0)
            own = np.einsum("bwi,bi->bw", banks.past_deviations[rows][:, :, kept], weights)
            error = np.sqrt((8 + misfit) / (7 + len(kept)) / precision)
            results[:, rows] = size, error, np.abs(own).max(axis=1)
        return results


def _compute_covariance(residuals: np.ndarray) -> np.ndarray:
    variances, factors = [], []
    for column in residuals.T:
        variances.append(variance := compute_spread(column) ** 2 + 1e-6)
        u = (column - compute_center(column)) / math.sqrt(variance)
        count, u = np.count_nonzero(~np.isnan(u)), np.clip(np.nan_to_num(u), -3, 3)
        factors.append(u * math.sqrt(variance * count / (count + 20) / (u @ u + 1e-6)))
    covariance = np.inner(factors, factors)
    np.fill_diagonal(covariance, variances)
    return covariance

"""Account features on a common scale."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.memory import prefetch

Signals = NDArray[np.float32]
AccountRows = NDArray[np.int32]

SIGNAL_WIDTH = 64
"""More features are summed into this many columns."""
SCALE_ROW_COUNT = 1 << 12
"""Rows from which a column's mean and deviation are estimated."""
CLIP_DEVIATIONS = np.float32(3)
_OUTLIER_MULTIPLE = 1e5
"""Of the median size of a column's nonzero values."""
_MEDIAN_ROW_COUNT = 256
_PREFETCHED_ROW_COUNT = 16
_LINE_VALUE_COUNT = 16


class SignalReader:
    """Reads features with heavy tails compressed, unit variance, and the mean where missing.

    The scale is estimated from the accounts among `account_rows`. Account row -1 has zeros.
    """

    def __init__(self, graph: Graph, account_rows: AccountRows) -> None:
        self._features = view_read_only(graph.features)
        rows = np.sort(account_rows[account_rows >= 0])
        rows = rows[np.diff(rows, prepend=-1) > 0]
        rows = rows[np.argsort(graph.node_keys.take(graph.account_nodes.take(rows)))]
        self.scale_rows = rows[:: len(rows) // SCALE_ROW_COUNT + 1]
        self._scale = _estimate_scale(self._features.take(self.scale_rows, axis=0))
        self._sum_scale = np.empty((2, 0), np.float32)
        if self._features.shape[1] > SIGNAL_WIDTH:
            self._sum_scale = _estimate_scale(self.read_signals(self.scale_rows))

    def read_signals(self, account_rows: AccountRows) -> Signals:
        """Return the signals of each of `account_rows`."""
        return self.sum_signals(account_rows[:, None])

    def sum_signals(self, account_rows: AccountRows) -> Signals:
        """Return the sum of the signals in each row of the matrix `account_rows`."""
        sums = np.zeros((len(account_rows), min(self._features.shape[1], SIGNAL_WIDTH)), np.float32)
        rows = np.ascontiguousarray(account_rows).reshape(-1)
        _add_signals(self._features, rows, self._scale, self._sum_scale, sums)
        return sums


@compile_kernel
def _compress_tail(value: np.float32) -> np.float32:
    return np.float32(np.copysign(np.sqrt(np.sqrt(np.abs(value))), value))


def _estimate_scale(values: Signals) -> Signals:
    """Return `_compute_scale` without the values that dwarf nearly all others, such as sentinels.

    Those would make every ordinary value of their column look the same.
    """
    if not len(values):
        return _compute_scale(values)
    sizes = np.nan_to_num(np.abs(values[:: len(values) // _MEDIAN_ROW_COUNT + 1]), posinf=0)
    middles = len(sizes) - 1 - np.count_nonzero(sizes, axis=0, keepdims=True) // 2
    medians = np.take_along_axis(np.sort(sizes, axis=0), middles, axis=0)
    is_outlier = (np.abs(values) / _OUTLIER_MULTIPLE > medians) & (medians > 0)
    return _compute_scale(np.where(is_outlier, np.float32(np.nan), values))


@compile_kernel
def _compute_scale(values: Signals) -> Signals:
    """Return the mean and the inverse deviation of each column's finite compressed values."""
    width = values.shape[1]
    counts, means, squares = np.zeros(width), np.zeros(width), np.zeros(width)
    for row in range(len(values)):
        for column in range(width):
            value = _compress_tail(values[row, column])
            is_finite = np.abs(value) < np.inf
            # Welford's update leaves a constant column with a variance of exactly 0.
            difference = value - means[column] if is_finite else 0.0
            counts[column] += is_finite
            means[column] += difference / max(counts[column], 1.0)
            squares[column] += difference * (value - means[column]) if is_finite else 0.0
    scale = np.empty((2, width), np.float32)
    for column in range(width):
        scale[0, column] = means[column]
        scale[1, column] = np.sqrt(counts[column] / squares[column]) if squares[column] else 1.0
    return scale


@compile_kernel
def _standardize_value(value: np.float32, mean: np.float32, factor: np.float32) -> np.float32:
    value = (_compress_tail(value) - mean) * factor
    return min(max(value, -CLIP_DEVIATIONS), CLIP_DEVIATIONS) if value == value else np.float32(0)


@compile_kernel
def _add_signals(
    features: Signals, rows: AccountRows, scale: Signals, sum_scale: Signals, sums: Signals
) -> None:
    """Add the signals of `rows`, in consecutive groups of equal size, to `sums`."""
    values, feature_count = features.reshape(-1), features.shape[1]
    signals = np.empty(feature_count, np.float32)
    group_size = len(rows) // max(len(sums), 1)
    for index in range(len(rows)):
        next_row = rows[min(index + _PREFETCHED_ROW_COUNT, len(rows) - 1)]
        for column in range(0, feature_count, _LINE_VALUE_COUNT):
            prefetch(values, next_row * feature_count + column)
        row = rows[index]
        if row < 0:
            continue
        for column in range(feature_count):
            value = features[row, column]
            signals[column] = _standardize_value(value, scale[0, column], scale[1, column])
        for column in range(SIGNAL_WIDTH, feature_count):
            signals[column % SIGNAL_WIDTH] += signals[column]
        for column in range(sum_scale.shape[1]):
            value = signals[column]
            signals[column] = _standardize_value(value, sum_scale[0, column], sum_scale[1, column])
        group = index // group_size
        for column in range(sums.shape[1]):
            sums[group, column] += signals[column]

"""Account features on a common scale."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph

Signals = NDArray[np.float32]
AccountRows = NDArray[np.int32]

SIGNAL_WIDTH = 64
"""More features are summed into this many columns."""
SCALE_ROW_COUNT = 1 << 12
"""Rows from which a column's mean and deviation are estimated."""
CLIP_DEVIATIONS = 3.0


def read_features(graph: Graph, account_rows: AccountRows) -> tuple[Signals, AccountRows]:
    """Return standardized features, and `account_rows` as indices of them. Index -1 has zeros."""
    is_account = account_rows >= 0
    distinct_rows, inverse = np.unique(account_rows[is_account], return_inverse=True)
    indices = np.full_like(account_rows, -1)
    indices[is_account] = inverse
    signals = _standardize_columns(graph.features[distinct_rows, :SIGNAL_WIDTH])
    if graph.features.shape[1] > SIGNAL_WIDTH:
        for start in range(SIGNAL_WIDTH, graph.features.shape[1], SIGNAL_WIDTH):
            block = graph.features[distinct_rows, start : start + SIGNAL_WIDTH]
            signals[:, : block.shape[1]] += _standardize_columns(block)
        signals = _standardize_columns(signals)
    return np.pad(signals, ((0, 1), (0, 0))), indices


def _standardize_columns(values: Signals) -> Signals:
    """Return `values` with heavy tails compressed, unit variance, and the mean where missing."""
    values = np.copysign(np.sqrt(np.sqrt(np.abs(values))), values)
    spaced = values[:: len(values) // SCALE_ROW_COUNT + 1].astype(np.float64)
    is_finite = np.isfinite(spaced)
    count = np.maximum(is_finite.sum(axis=0), 1)
    mean = spaced.sum(axis=0, where=is_finite) / count
    deviation = np.sqrt(np.square(spaced - mean).sum(axis=0, where=is_finite) / count)
    values -= mean.astype(np.float32)
    values /= np.where(deviation > 0, deviation, 1).astype(np.float32)
    values[np.isnan(values)] = 0
    return np.asarray(np.clip(values, -CLIP_DEVIATIONS, CLIP_DEVIATIONS, out=values))

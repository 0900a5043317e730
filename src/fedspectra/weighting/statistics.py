"""Signatures as a matrix with one row per name and one column per bank. NaN is absent."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.signature import (
    ERROR_SUFFIX,
    NEW_PREFIX,
    SIGNATURE_NAMES,
    STATISTIC_NAMES,
    Signature,
)

Floats = NDArray[np.float64]

NAME_INDEX = {name: index for index, name in enumerate(SIGNATURE_NAMES)}
STATISTIC_COUNT = len(STATISTIC_NAMES)
"""The statistics are the first rows of the matrix; the reported standard errors follow."""


def stack_signatures(signatures: Sequence[Signature]) -> Floats:
    """Return the matrix of `signatures`, rounded to the state's float32 precision."""
    rows = [[scores.get(name, np.nan) for name in SIGNATURE_NAMES] for scores in signatures]
    matrix = np.array(rows, np.float32).reshape(len(signatures), len(SIGNATURE_NAMES))
    return np.ascontiguousarray(matrix.T, np.float64)


def compute_sampling_variances(signatures: Floats) -> Floats:
    """Return each statistic's sampling variance: the reported one, else that of a row count."""
    variances = np.empty((STATISTIC_COUNT, signatures.shape[1]))
    for index, name in enumerate(STATISTIC_NAMES):
        if name + ERROR_SUFFIX in NAME_INDEX:
            variances[index] = np.square(signatures[NAME_INDEX[name + ERROR_SUFFIX]])
            continue
        prefix = NEW_PREFIX if name.startswith(NEW_PREFIX) else ""
        row_count = np.fmax(signatures[NAME_INDEX[prefix + "sampled_rows"]], 1)
        share = 1.0 if name.endswith("volume") else np.fmin(np.abs(signatures[index]), 1)
        variances[index] = (share + 4 / row_count) / row_count
    return np.nan_to_num(variances)


def compute_quantiles(values: Floats, levels: Sequence[float]) -> list[Floats]:
    """Return each row's linearly interpolated quantiles, ignoring NaN. NaN for an empty row."""
    ordered = np.sort(np.pad(values, ((0, 0), (0, 1)), constant_values=np.nan), axis=1)
    last = np.maximum(np.count_nonzero(~np.isnan(values), axis=1) - 1, 0)
    rows = np.arange(len(values))
    quantiles = []
    for level in levels:
        position = level * last
        lower = position.astype(np.int64)
        below, above = ordered[rows, lower], ordered[rows, np.minimum(lower + 1, last)]
        quantiles.append(below + (position - lower) * (above - below))
    return quantiles

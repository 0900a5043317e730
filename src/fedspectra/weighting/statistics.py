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
MINIMUM_BANK_COUNT = 5
"""Fewer banks do not form a reference."""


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
        share = (
            1.0 if name.endswith(("volume", "growth")) else np.fmin(np.abs(signatures[index]), 1)
        )
        variances[index] = np.minimum(share + 4 / row_count, 1) / row_count
    return np.nan_to_num(variances)


def compute_median(values: Floats) -> Floats:
    """Return the median over the last axis, ignoring NaN; NaN if there is no value."""
    ordered, count = np.sort(values), count_present(values)
    return (_take(ordered, (count - 1) // 2) + _take(ordered, count // 2)) / 2


def compute_center(values: Floats) -> Floats:
    """Return each row's median; NaN if it has fewer than `MINIMUM_BANK_COUNT` values."""
    return np.where(count_present(values) >= MINIMUM_BANK_COUNT, compute_median(values), np.nan)


def compute_spread(values: Floats) -> Floats:
    """Return each row's robust standard deviation; 0 if it has no center.

    It comes from the largest deviation that remains after setting aside two banks and a tenth of
    all. The median absolute deviation would ignore a kind of healthy banks of any size below half.
    """
    deviations = np.abs(values - compute_center(values)[:, None])
    count = count_present(values)
    outlier_count = np.minimum(2 + count // 10, count)
    deviation = _take(np.sort(deviations), np.maximum(count - 1 - outlier_count, 0))
    tail = (outlier_count + 1) / (2 * count + 3)
    # Tukey's approximation of the normal quantile, in a form that needs only square roots.
    low, high = np.sqrt(np.sqrt(np.sqrt([tail, 1 - tail])))
    return np.asarray(np.nan_to_num(deviation / (5.4 * (high - low))))


def count_present(values: Floats) -> NDArray[np.int64]:
    """Return the number of values over the last axis that are not NaN."""
    return np.asarray(np.count_nonzero(~np.isnan(values), axis=-1))


def _take(ordered: Floats, indices: NDArray[np.int64]) -> Floats:
    if ordered.shape[-1] == 0:
        return np.full(indices.shape, np.nan)
    return np.take_along_axis(ordered, indices[..., None], axis=-1)[..., 0]

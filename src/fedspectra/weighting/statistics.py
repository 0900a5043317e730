"""Signatures as a matrix with one row per name and one column per bank. NaN is absent."""

from collections.abc import Sequence
from itertools import chain, repeat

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
IS_APPENDED = np.array([[name.startswith(NEW_PREFIX)] for name in STATISTIC_NAMES])
MIN_BANK_COUNT = 5
"""Fewer banks do not form a reference."""
SPREAD_PERCENT = 70
"""About this share of normal values is within one standard deviation of their median."""
TAIL_QUANTILE = 1.2
"""About the standard normal quantile at the rank that `compute_upper_spread` uses."""


def stack_signatures(signatures: Sequence[Signature]) -> Floats:
    """Return the matrix of `signatures`, rounded to the state's float32 precision."""
    values = chain.from_iterable(
        map(each.get, SIGNATURE_NAMES, repeat(np.nan)) for each in signatures
    )
    matrix = np.fromiter(values, np.float32).reshape(len(signatures), len(SIGNATURE_NAMES))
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
    return replace_absent(variances)


def compute_median(values: Floats) -> Floats:
    """Return the median over the last axis, ignoring NaN; NaN if there is no value."""
    ordered, count = np.sort(values), count_present(values)
    return (_take_ranks(ordered, (count - 1) // 2) + _take_ranks(ordered, count // 2)) / 2


def compute_center(values: Floats) -> Floats:
    """Return each row's median; NaN if it has fewer than `MIN_BANK_COUNT` values."""
    return np.where(count_present(values) >= MIN_BANK_COUNT, compute_median(values), np.nan)


def compute_spread(values: Floats) -> Floats:
    """Return each row's robust standard deviation; 0 if it has no center."""
    deviations = np.sort(np.abs(values - compute_center(values)[:, None]))
    rank = np.maximum(SPREAD_PERCENT * count_present(values) // 100 - 1, 0)
    return replace_absent(_take_ranks(deviations, rank))


def compute_upper_spread(scores: Floats) -> Floats:
    """Return the standard deviation that each row's upper tail implies; 0 if it is too short.

    Two banks and a tenth of all are set aside as corrupted. A larger group is a kind of bank.
    """
    count = count_present(scores)
    outlier_count = 2 + count // 10
    score = _take_ranks(np.sort(scores), np.maximum(count - 1 - outlier_count, 0))
    return np.where(count >= MIN_BANK_COUNT, score / TAIL_QUANTILE, 0)


def replace_absent(values: Floats) -> Floats:
    """Return `values` with 0 in place of NaN."""
    return np.where(np.isnan(values), 0.0, values)


def count_present(values: Floats) -> NDArray[np.int64]:
    """Return the number of values over the last axis that are not NaN."""
    return np.asarray(np.count_nonzero(~np.isnan(values), axis=-1))


def _take_ranks(ordered: Floats, indices: NDArray[np.int64]) -> Floats:
    if ordered.shape[-1] == 0:
        return np.full(indices.shape, np.nan)
    return np.take_along_axis(ordered, indices[..., None], axis=-1)[..., 0]

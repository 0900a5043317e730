"""Signatures as matrices, and their robust summaries. The last axis is the bank; NaN is absent."""

from collections.abc import Callable, Sequence
from itertools import chain, repeat

import numpy as np

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.detection.window.hypotheses import HYPOTHESES
from fedspectra.protocol.signature import ERROR_SUFFIX, Signature

NAMES = tuple(dict.fromkeys(chain(["accounts"], *(each.loadings for each in HYPOTHESES))))
"""The rows of a matrix of statistics."""
MIN_BANK_COUNT = 5
"""Fewer banks do not form a reference."""
TAIL_QUANTILE = 1.2
"""About the standard normal quantile at the rank that `compute_tail_factors` uses."""


def stack_signatures(signatures: Sequence[Signature], names: Sequence[str] = NAMES) -> Float64Array:
    """Return a matrix with one row per name and one column per signature."""
    values = chain.from_iterable(map(each.get, names, repeat(np.nan)) for each in signatures)
    return np.fromiter(values, np.float64).reshape(len(signatures), len(names)).T.copy()


def compute_sampling_variances(
    signatures: Sequence[Signature], values: Float64Array
) -> Float64Array:
    """Return the sampling variances of `values`: the reported ones, else those of a row count."""
    errors = stack_signatures(signatures, [name + ERROR_SUFFIX for name in NAMES])
    row_counts = np.fmax(stack_signatures(signatures, ["sampled_rows"]), 1)
    shares = np.abs(replace_absent(values))
    shares[NAMES.index("relative_volume")] = 1
    count_variances = np.minimum(shares + 4 / row_counts, 1) / row_counts
    return np.where(np.isnan(errors), count_variances, np.square(errors))


def compute_median(values: Float64Array) -> Float64Array:
    """Return the median of the present values over the last axis; NaN if there are none."""
    lower = _select_ranks(values, lambda count: (count - 1) // 2)
    return (lower + _select_ranks(values, lambda count: count // 2)) / 2


def compute_center(values: Float64Array) -> Float64Array:
    """Return each row's median as a column; NaN for fewer than `MIN_BANK_COUNT` values."""
    is_defined = count_present(values) >= MIN_BANK_COUNT
    return np.where(is_defined, compute_median(values), np.nan)[:, None]


def compute_spread(values: Float64Array) -> Float64Array:
    """Return each row's robust standard deviation as a column; 0 if the row has no center."""
    deviations = np.abs(values - compute_center(values))
    return replace_absent(_select_ranks(deviations, lambda count: 7 * count // 10 - 1))[:, None]


def count_outliers(bank_counts: Int64Array | int) -> Int64Array:
    """Return how many of `bank_counts` banks the robust summaries exclude as corrupted.

    It is a fifth of them, but at least 2, and at most 2 more than a tenth.
    """
    return np.asarray(np.clip(bank_counts // 5, 2, 2 + bank_counts // 10))


def compute_tail_factors(deviations: Float64Array) -> Float64Array:
    """Return, as a column, the standard deviation that each row's upper tail implies, at least 1.

    The `count_outliers` largest `deviations` are excluded. A larger group is a kind of bank.
    """
    quantiles = _select_ranks(deviations, lambda count: count - 1 - count_outliers(count))
    factors = np.fmax(quantiles / TAIL_QUANTILE, 1)
    return np.where(count_present(deviations) >= MIN_BANK_COUNT, factors, 1)[:, None]


def replace_absent(values: Float64Array) -> Float64Array:
    """Return `values` with 0 in place of NaN."""
    return np.where(np.isnan(values), 0.0, values)


def count_present(values: Float64Array) -> Int64Array:
    """Return the number of values over the last axis that are not NaN."""
    return np.asarray(np.count_nonzero(~np.isnan(values), axis=-1))


def _select_ranks(
    values: Float64Array, compute_rank: Callable[[Int64Array], Int64Array]
) -> Float64Array:
    """Return the value whose ascending rank `compute_rank` derives from the number present."""
    ranks = np.maximum(compute_rank(count_present(values)), 0)
    return np.take_along_axis(np.sort(values), ranks[..., None], axis=-1)[..., 0]

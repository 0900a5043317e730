"""Amounts in the wrong unit."""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

_TAIL_SHARE = 0.05


def fit_amount_quantiles(history: Rows, is_healthy: BoolArray) -> Float64Array | None:
    """Return the bound of the lower tail, the median and the bound of the upper tail, if any."""
    if history.transfers.amount is None:
        return None
    amounts = np.abs(history.transfers.amount[is_healthy & history.is_routine][::7])
    amounts = amounts[amounts > 0]
    return np.quantile(amounts, [_TAIL_SHARE, 0.5, 1 - _TAIL_SHARE]) if len(amounts) else None


def measure_amounts(rows: Rows, quantiles: Float64Array, exposure: Float64Array) -> Moments:
    """Count the rows that have moved from one half of the amounts to the opposite tail.

    Business adds rows to a tail without taking any from the other half, so both must show.
    `exposure` is each slot's number of routine rows without such additions.
    """
    assert rows.transfers.amount is not None
    amounts, (low, median, high) = np.abs(rows.transfers.amount), quantiles
    moved_counts = [
        np.minimum(
            rows.sum_by_slot(rows.is_routine & is_in_tail) - _TAIL_SHARE * exposure,
            exposure - 2 * rows.sum_by_slot(rows.is_routine & is_in_other_half),
        )
        for is_in_tail, is_in_other_half in (
            (amounts > high, amounts <= median),
            (amounts < low, amounts >= median),
        )
    ]
    return Moments(np.maximum(np.maximum(*moved_counts), 0), exposure, _TAIL_SHARE * exposure)


def compute_surge_factors(
    rows: Rows, quantiles: Float64Array, min_counts: Float64Array
) -> Float64Array:
    """Return, per slot, the share of a surge's error that applies to `measure_amounts`.

    A surge removes no rows. So the share is below 1 only if one half of the amounts has under a
    quarter of its part of `min_counts`, the routine rows of the quietest nearby slot.
    """
    assert rows.transfers.amount is not None
    amounts, median = np.abs(rows.transfers.amount), quantiles[1]
    counts = np.minimum(rows.sum_by_slot(amounts <= median), rows.sum_by_slot(amounts >= median))
    factors: Float64Array = np.minimum(8 * (counts + 1) / np.maximum(min_counts, 1), 1)
    return factors

"""Each period's control total beside the rows that a snapshot has in it."""

from typing import NamedTuple

import numpy as np
import polars as pl

from fedspectra.arrays import Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.source_totals.histogram import RowHistogram

_EXPIRING_SHARE = 0.05
"""The periods of this share of the oldest rows may have lost rows with the expired parts."""
_AMOUNT_PRECISION = float(np.finfo(np.float32).eps)


class Comparison(NamedTuple):
    """Arrays by period, in the order of their ends."""

    starts: Float64Array
    ends: Float64Array
    expected_counts: Float64Array
    row_counts: Float64Array
    amount_differences: Float64Array
    """The rows' sum minus `amount_sum`. 0 within the rounding error, and NaN without a total."""
    square_sums: Float64Array
    """Of the rows' amounts."""


def find_resolution(totals: pl.DataFrame) -> int:
    """Return the longest divisor of a slot, in seconds, that divides every bound of `totals`."""
    bounds = totals.select("period_start", "period_end").to_numpy().astype(np.int64)
    return int(np.gcd.reduce(bounds.ravel(), initial=SLOT_SECONDS))


def compare_totals(totals: pl.DataFrame, histogram: RowHistogram, has_amounts: bool) -> Comparison:
    """Compare the `totals` of `tables.control_totals` with `histogram`, within its window.

    Of several totals of one period, the closest counts, so restatements need no order.
    """
    columns = totals.select("period_start", "period_end", "row_count", "amount_sum").to_numpy()
    is_in_window = columns[:, 0] > histogram.find_time_quantile(_EXPIRING_SHARE)
    starts, ends, expected_counts, expected_sums = columns[is_in_window].T
    counts, sums, square_sums = histogram.sum_periods(starts, ends)
    differences = sums - (expected_sums if has_amounts else np.nan)
    # Amounts are stored as Float32, and a total may be rounded to whole units.
    differences[np.abs(differences) <= 1 + _AMOUNT_PRECISION * np.sqrt(counts * square_sums)] = 0
    order = np.lexsort((np.abs(differences), np.abs(counts - expected_counts), starts, ends))
    is_first = np.diff([starts[order], ends[order]], prepend=-np.inf).any(axis=0)
    arrays = starts, ends, expected_counts, counts, differences, square_sums
    return Comparison(*(each[order[is_first]] for each in arrays))

"""The extra error of a statistic beside closed hours, where a bank can have a daily routine.

Without it, the backtest of such a routine would widen the statistic's error for the whole day.
"""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.slots import DAY_SECONDS

_BIN_SECONDS = 1800
_PRIOR_EXPOSURE = 10.0
"""It is added to the exposure of each half hour, so that a few rows give no error."""


def fit_boundary_error(
    moments: Moments, edges: Float64Array, is_boundary: BoolArray, is_healthy: BoolArray
) -> float:
    """Return the largest excess of the rate in a half hour of the day over that of other slots.

    Only the slots of `is_healthy` count, and the half hours have only those of `is_boundary`.
    """
    is_inner, is_used = is_healthy & ~is_boundary, is_healthy & is_boundary
    rate = moments.total[is_inner].sum() / max(moments.exposure[is_inner].sum(), 1)
    bins = ((edges[:-1] + edges[1:])[is_used] / 2 % DAY_SECONDS // _BIN_SECONDS).astype(np.intp)
    totals = np.bincount(bins, moments.total[is_used])
    exposures = np.bincount(bins, moments.exposure[is_used])
    return float(np.max((totals - rate * exposures) / (exposures + _PRIOR_EXPOSURE), initial=0))


def add_boundary_variance(moments: Moments, is_boundary: BoolArray, error: float) -> Moments:
    """Return `moments` with the extra `error` of the rate in the slots of `is_boundary`."""
    errors = error * is_boundary * moments.exposure
    return moments._replace(variance=moments.variance + errors**2)

"""The extra error of a statistic beside closed hours, where a bank can have a routine.

Without it, the backtest of such a routine would widen the statistic's error for the whole day.
"""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.slots import DAY_SECONDS

_BIN_SECONDS = 1800
_PRIOR_EXPOSURE = 10.0
"""It is added to the exposure of each half hour, so that a few rows give no error."""
_NOISE_MULTIPLES = {DAY_SECONDS: 0, 7 * DAY_SECONDS: 5}
"""By period of a routine: the standard errors that its excess needs. A weekly one has few rows."""


def fit_boundary_error(
    moments: Moments, edges: Float64Array, is_boundary: BoolArray, is_healthy: BoolArray
) -> float:
    """Return the largest excess of the rate in a half hour of the day or week over other slots.

    Only the slots of `is_healthy` count, and the half hours have only those of `is_boundary`.
    """
    is_inner, is_used = is_healthy & ~is_boundary, is_healthy & is_boundary
    rate = moments.total[is_inner].sum() / max(moments.exposure[is_inner].sum(), 1)
    times, excesses = (edges[:-1] + edges[1:])[is_used] / 2, []
    for period, noise_multiple in _NOISE_MULTIPLES.items():
        bins = (times % period // _BIN_SECONDS).astype(np.intp)
        totals, exposures, variances = (
            np.bincount(bins, np.broadcast_to(values, is_used.shape)[is_used])
            for values in (moments.total, moments.exposure, moments.variance)
        )
        excess = totals - rate * exposures
        variances = np.where(variances > 0, variances, max(rate, 0) * exposures + 1)  # A count.
        is_counted = excess > noise_multiple * np.sqrt(variances)
        excesses.append(np.max(is_counted * excess / (exposures + _PRIOR_EXPOSURE), initial=0))
    return float(max(excesses))


def add_boundary_variance(moments: Moments, is_boundary: BoolArray, error: float) -> Moments:
    """Return `moments` with the extra `error` of the rate in the slots of `is_boundary`."""
    errors = error * is_boundary * moments.exposure
    return moments._replace(variance=moments.variance + errors**2)

"""The extra error of a statistic beside closed hours, where a bank can have a routine.

Without it, the backtest of such a routine would widen the statistic's error for the whole day.
"""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.slots import DAY_SECONDS

_BIN_SECONDS = 1800
_BIN_COUNT = DAY_SECONDS // _BIN_SECONDS
_BOUNDARY_RADIUS, _MARGIN_RADIUS = 3, 1
"""Half hours by which a routine may move within the boundary slots, and beyond them."""
_PRIOR_EXPOSURE = 10.0
"""It is added to the exposure of each half hour, so that a few rows give no error."""
_NOISE_MULTIPLES = {DAY_SECONDS: 0, 7 * DAY_SECONDS: 5}
"""By period of a routine: the standard errors that its excess needs. A weekly one has few rows."""


def fit_boundary_errors(
    moments: Moments, edges: Float64Array, is_boundary: BoolArray, is_healthy: BoolArray
) -> tuple[float, ...]:
    """Return, per half hour of the day, the excess of its rate over that of the other slots.

    It is the largest of the excess on all days and those on one day of the week. Only the slots
    of `is_healthy` count, and the half hours have only those of `is_boundary`.
    """
    is_inner, is_used = is_healthy & ~is_boundary, is_healthy & is_boundary
    rate = moments.total[is_inner].sum() / max(moments.exposure[is_inner].sum(), 1)
    times, errors = (edges[:-1] + edges[1:])[is_used] / 2, np.zeros(_BIN_COUNT)
    for period, noise_multiple in _NOISE_MULTIPLES.items():
        bins = (times % period // _BIN_SECONDS).astype(np.intp)
        totals, exposures, variances = (
            np.bincount(bins, np.broadcast_to(values, is_used.shape)[is_used])
            for values in (moments.total, moments.exposure, moments.variance)
        )
        excess = totals - rate * exposures
        variances = np.where(variances > 0, variances, max(rate, 0) * exposures + 1)  # A count.
        is_counted = excess > noise_multiple * np.sqrt(variances)
        rates = is_counted * excess / (exposures + _PRIOR_EXPOSURE)
        np.maximum.at(errors, np.arange(len(rates)) % _BIN_COUNT, rates)
    return tuple(errors.tolist())


def add_boundary_variance(
    moments: Moments,
    edges: Float64Array,
    is_boundary: BoolArray,
    is_margin: BoolArray,
    errors: float | tuple[float, ...],
    min_errors: Float64Array | float = 0.0,
) -> Moments:
    """Return `moments` with the largest nearby one of `errors` as an extra error of the rate.

    It applies to the slots between `edges` that `is_boundary` or `is_margin` selects. `errors` is
    the result of `fit_boundary_errors`, or one value for all half hours. A boundary slot has at
    least its one of `min_errors`.
    """
    bins = ((edges[:-1] + edges[1:]) / 2 // _BIN_SECONDS).astype(np.intp)
    offsets = np.arange(-_BOUNDARY_RADIUS, _BOUNDARY_RADIUS + 1)
    nearby = np.broadcast_to(errors, _BIN_COUNT)[(bins[:, None] + offsets) % _BIN_COUNT]
    is_used = is_boundary[:, None] | is_margin[:, None] & (np.abs(offsets) <= _MARGIN_RADIUS)
    rate_errors = np.maximum((nearby * is_used).max(axis=1), is_boundary * min_errors)
    total_errors = rate_errors * moments.exposure
    return moments._replace(variance=moments.variance + total_errors**2)

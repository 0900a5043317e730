"""Slots with far more rows than usual, in which business can change the mix of payments."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.calendar import Calendar
from fedspectra.signature.stream.moments import Moments

_SURGE_MULTIPLE = 1.8
_LEVEL_UPDATE_RATE = 0.3
_MAX_SURGE_SLOT_COUNT = 36
"""A jump in volume that lasts longer is the new level."""
_MAX_CLOSED_SHARE = 0.1
"""Slots with less than this share of the adjacent sustained row count are closed hours."""
_MARGIN_SECONDS = 6 * SLOT_SECONDS
_MIN_PAIR_SURGE = 0.175
"""The surge that the tests of pairs assume within 90 minutes of closed hours."""


def compute_surges(counts: Float64Array, usual_counts: Float64Array) -> Float64Array:
    """Return each slot's relative excess of `counts` over a multiple of `usual_counts`."""
    surges: Float64Array = np.maximum(counts / (_SURGE_MULTIPLE * (usual_counts + 3)) - 1, 0)
    return surges


def predict_base_counts(calendar: Calendar, edges: Float64Array) -> Float64Array:
    """Return the row count without long batches for each slot between `edges`.

    It is the lowest count of `calendar` within 90 minutes. Beside closed hours, it is the highest
    count that is sustained for over `_MAX_SURGE_SLOT_COUNT` slots that include the slot.
    """
    counts = calendar.select_neighbor_counts(edges, _MAX_SURGE_SLOT_COUNT)
    minima = sliding_window_view(counts, _MAX_SURGE_SLOT_COUNT + 1, axis=1).min(axis=2)
    lowest, sustained = minima[:, _MAX_SURGE_SLOT_COUNT // 2], minima.max(axis=1)
    base_counts: Float64Array = np.where(lowest < _MAX_CLOSED_SHARE * sustained, sustained, lowest)
    return base_counts


def find_boundary_slots(calendar: Calendar | None, edges: Float64Array) -> BoolArray:
    """Return whether each slot between `edges` is open, and within 90 minutes of closed hours."""
    if calendar is None:
        return np.zeros(len(edges) - 1, np.bool_)
    return calendar.predict_lowest_counts(edges) < predict_base_counts(calendar, edges)


def find_margin_slots(calendar: Calendar | None, edges: Float64Array) -> BoolArray:
    """Return whether each slot between `edges` is 30 minutes before or after a boundary slot."""
    earlier, later = edges - _MARGIN_SECONDS, edges + _MARGIN_SECONDS
    return find_boundary_slots(calendar, earlier) | find_boundary_slots(calendar, later)


def compute_pair_surges(surges: Float64Array, is_boundary: BoolArray) -> Float64Array:
    """Return `surges` for the tests of pairs: at least `_MIN_PAIR_SURGE` beside closed hours.

    The first and last payments of a business day have their own mix, so only a high rate counts.
    """
    pair_surges: Float64Array = np.maximum(surges, _MIN_PAIR_SURGE * is_boundary)
    return pair_surges


def track_usual_counts(
    counts: Float64Array, median_count: float, state: Float64Array
) -> Float64Array:
    """Return each slot's usual row count, at most 1.5 `median_count`, without a calendar.

    A surge at night can stay below the median. So the level is a moving average of `counts`, which
    follows the daily cycle and is held during a jump. `state` has that level (0 at first) and the
    number of slots for which it has been held, and is advanced.
    """
    level, held_count = state[0] or median_count, state[1]
    levels = np.empty(len(counts))
    for slot, count in enumerate(counts):
        levels[slot] = level
        if not count:
            continue  # A slot of backfilled rows or of copies says nothing about the level.
        if not compute_surges(count, levels[slot]):
            level, held_count = level + _LEVEL_UPDATE_RATE * (count - level), 0
        elif (held_count := held_count + 1) >= _MAX_SURGE_SLOT_COUNT:
            level, held_count = count, 0
    state[:] = level, held_count
    return np.minimum(levels, 1.5 * median_count)


def add_surge_variance(
    moments: Moments, surges: Float64Array, factors: Float64Array | float = 1.0
) -> Moments:
    """Return `moments` with an error of `factors` times the share of rows that `surges` added."""
    errors = factors * surges / (1 + surges) * moments.exposure
    return moments._replace(variance=moments.variance + errors**2)

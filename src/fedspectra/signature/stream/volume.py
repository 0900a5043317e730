"""Fewer rows than the calendar and the last hours predict, and pauses without a backlog."""

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.calendar import Calendar
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import HOUR_SECONDS, is_night

_LEVEL_SLOT_COUNT = 48
_MAX_LEVEL = 1.3
"""Rows beyond this multiple of the calendar may be of other accounts than the usual ones."""
_EMPTY_SHARE = 0.08
"""A slot with at most this share of its expected rows has only rows that committed late."""
_EMPTY_SHARE_OF_LOWEST = 0.2
"""It must also be within this share of the lowest nearby count: a batch can run late."""
_MIN_MISSING_COUNT = 40
_CATCH_UP_SLOT_COUNT = 6
_MIN_RECOVERED_SHARE = 0.4
PAUSE_FIELD_COUNT, _RECOVERED_INDEX = 6, 4
_NO_PAUSE, _BEGUN, _PENDING, _LOST = -1.0, 0.5, 0.0, 8.0
"""Deviations. The total is positive from a pause's first slot, which makes that the onset."""


def create_volume_state() -> Float64Array:
    """Return the fields of the current pause, then the recent ratios of rows to expected rows."""
    return np.concatenate([np.zeros(PAUSE_FIELD_COUNT), np.ones(_LEVEL_SLOT_COUNT)])


def measure_volume(
    rows: Rows, calendar: Calendar, state: Float64Array
) -> tuple[dict[str, Moments], Float64Array]:
    """Return the moments and each slot's expected routine rows, and advance `state`."""
    edges = rows.slots.edges
    counts = rows.sum_by_slot(rows.is_routine)
    seasonal_counts = calendar.predict_row_counts(edges) * (edges[1:] - edges[:-1]) / SLOT_SECONDS
    expected = _track_level(counts, seasonal_counts, state[PAUSE_FIELD_COUNT:])
    # Daylight saving time skips an hour of the night.
    skipped_counts = is_night(edges[:-1], 2 * SLOT_SECONDS) * HOUR_SECONDS / SLOT_SECONDS
    pauses = np.maximum(calendar.predict_pauses(edges), skipped_counts)
    min_count = _MIN_MISSING_COUNT + 4 * calendar.pause_row_count
    if state[0]:
        state[_RECOVERED_INDEX] += np.count_nonzero(~rows.is_current & ~rows.is_copy)
    max_empty_counts = np.minimum(
        _EMPTY_SHARE * expected, _EMPTY_SHARE_OF_LOWEST * calendar.predict_lowest_counts(edges)
    )
    verdicts = _track_pauses(
        counts, expected, max_empty_counts, pauses, min_count, state[:PAUSE_FIELD_COUNT]
    )
    moments = {
        "volume": Moments(np.maximum(expected - counts, -expected / 2), expected, expected),
        "missing_backlog": Moments(verdicts, np.full(len(counts), _LOST)),
    }
    return moments, np.minimum(expected, _MAX_LEVEL * seasonal_counts)


@compile_kernel
def _track_level(
    counts: Float64Array, seasonal_counts: Float64Array, ratios: Float64Array
) -> Float64Array:
    """Return `seasonal_counts` times the second lowest of the last four hours' mean `ratios`."""
    expected = np.empty(len(counts))
    for slot in range(len(counts)):
        lowest = level = np.inf
        for hour in range(4):
            mean = 0.0
            for index in range(12 * hour, 12 * hour + 12):
                mean += ratios[index] / 12
            lowest, level = min(lowest, mean), min(level, max(lowest, mean))
        expected[slot] = level * seasonal_counts[slot]
        if seasonal_counts[slot] >= 1 and (counts[slot] > 0 or expected[slot] < 5):
            for index in range(1, len(ratios)):
                ratios[index - 1] = ratios[index]
            max_count = 1.3 * expected[slot] + 2 * seasonal_counts[slot] ** 0.5
            ratios[-1] = min(counts[slot], max_count) / seasonal_counts[slot]
    return expected


@compile_kernel
def _track_pauses(
    counts: Float64Array,
    expected: Float64Array,
    max_empty_counts: Float64Array,
    pauses: Float64Array,
    min_count: float,
    state: Float64Array,
) -> Float64Array:
    """Return each slot's deviation. A pause is unusual beyond its `pauses` and `min_count` rows."""
    verdicts = np.full(len(counts), _NO_PAUSE)
    length, routine_length, missing, age, recovered, capacity = state
    for slot in range(len(counts)):
        is_empty = counts[slot] <= max_empty_counts[slot]
        if expected[slot] <= 0 and is_empty:
            verdicts[slot] = _PENDING
            continue
        if is_empty and age == 0:
            verdicts[slot] = _PENDING if length else _BEGUN
            routine_length = routine_length if length else pauses[slot]
            length, missing = length + 1, missing + expected[slot]
            continue
        age, capacity = age + 1, capacity + expected[slot]
        recovered += counts[slot] - expected[slot]
        is_unusual = length > routine_length + 1 and missing >= min_count
        if is_unusual and recovered < _MIN_RECOVERED_SHARE * missing:
            verdicts[slot] = _PENDING
            if age < _CATCH_UP_SLOT_COUNT:
                continue
            is_lost = recovered < _MIN_RECOVERED_SHARE * capacity
            verdicts[slot] = _LOST if is_lost else _NO_PAUSE
        length = missing = age = recovered = capacity = 0.0
    state[0], state[1], state[2] = length, routine_length, missing
    state[3], state[4], state[5] = age, recovered, capacity
    return verdicts

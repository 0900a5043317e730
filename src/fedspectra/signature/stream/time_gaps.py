"""Empty time in or between deliveries, which a truncated or a lost part file leaves."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

_CONTEXT_COUNT = 40
"""Distinct timestamps on each side of a gap from which the local rate is estimated."""
_LATE_ROW_PENALTY = 3.0
"""Rows that commit late fill a gap at exp(-3) of the rate around it."""
_INNER_GAP_PENALTY = 8.0
"""A gap inside a slot is the largest of many."""
_MAX_TIME_GAP = 3 * SLOT_SECONDS
"""A longer pause may be an outage, whose rows are booked afterwards."""
_MIN_RECORDED_RATIO = 8.0
_RECORDED_GAP_COUNT = 8


class TimeGaps(msgspec.Struct):
    """What the test carries from one delivery to the next."""

    last_seconds: Float64Array
    """The last distinct seconds that had a row."""
    gaps: list[tuple[float, float]] = []
    """The start and the end of the last clear gaps."""
    suspended_slot_count: int = 0
    """A feed that has filled a gap later delivers out of order, and is not tested for a week."""

    def measure_rows(self, rows: Rows, is_alarmed: bool) -> Moments:
        """Measure the empty time in each slot of the next `rows`.

        The gaps of an incident, during which the test `is_alarmed`, are filled as its remedy.
        """
        self.suspended_slot_count = max(self.suspended_slot_count - rows.slots.count, 0)
        if is_alarmed:
            self.gaps, self.suspended_slot_count = [], 0
        if any(self._is_filled(rows, *gap) for gap in self.gaps):
            self.gaps, self.suspended_slot_count = [], 7 * SLOTS_PER_DAY
        is_used, earlier = rows.is_current & rows.is_timed, self.last_seconds
        seconds = np.concatenate([earlier, np.floor(rows.times[is_used])])
        slot_indices = np.concatenate([np.full(len(earlier), -1), rows.slot_indices[is_used]])
        is_distinct = np.ones(len(seconds), np.bool_)
        is_distinct[1:] = seconds[1:] > np.maximum.accumulate(seconds)[:-1]
        seconds = seconds[is_distinct]
        offsets = slot_indices[is_distinct].searchsorted(np.arange(rows.slots.count + 1))
        ratios, exposures, variances = _find_time_gaps(seconds, offsets)
        for start in offsets[:-1][(ratios >= _MIN_RECORDED_RATIO) & (not is_alarmed)]:
            self.gaps.append((float(seconds[start - 1]), float(seconds[start])))
        del self.gaps[:-_RECORDED_GAP_COUNT]
        self.last_seconds = seconds[-_CONTEXT_COUNT - 1 :]
        is_tested = self.suspended_slot_count == 0
        return Moments(ratios * is_tested, exposures * is_tested, variances)

    def _is_filled(self, rows: Rows, start: float, end: float) -> bool:
        """Return whether `rows` occupy the gap from `start` to `end` half as densely as usual."""
        first, stop = rows.times.searchsorted([start + 1, end])
        density = len(self.last_seconds) / (self.last_seconds[-1] - self.last_seconds[0] + 1)
        return bool(len(np.unique(np.floor(rows.times[first:stop]))) > density * (end - start) / 2)


@compile_kernel
def _find_time_gaps(
    seconds: Float64Array, offsets: NDArray[np.intp]
) -> tuple[Float64Array, Float64Array, Float64Array]:
    """Return, per slot, the log likelihood ratio of a gap since the previous slot's last second,
    that of a gap as long as a slot, and the variance that turns the first into a deviation."""
    ratios, exposures = np.zeros(len(offsets) - 1), np.zeros(len(offsets) - 1)
    variances = np.zeros(len(offsets) - 1)
    for slot in range(len(ratios)):
        start, stop = offsets[slot], offsets[slot + 1]
        if start <= _CONTEXT_COUNT or stop - start < 2:
            continue
        last, count = seconds[start - 1], min(stop - start - 1, _CONTEXT_COUNT)
        occupancy = min(
            _CONTEXT_COUNT / (last - seconds[start - 1 - _CONTEXT_COUNT] + 2),
            count / (seconds[stop - 1] - seconds[stop - 1 - count] + 2),
        )
        hazard = -math.log1p(-occupancy)
        for rank in range((stop - start) // 2):
            empty_seconds = seconds[start + rank] - last - 1 - rank
            ratios[slot] = max(ratios[slot], hazard * empty_seconds - _LATE_ROW_PENALTY * rank)
        for index in range(start + 1, stop - 2):
            after = min(stop - 1 - index, _CONTEXT_COUNT)
            occupancy = min(
                _CONTEXT_COUNT / (seconds[index - 1] - seconds[index - 1 - _CONTEXT_COUNT] + 2),
                (after - 1) / (seconds[index + after] - seconds[index] + 2),
            )
            ratio = occupancy * (seconds[index] - seconds[index - 1] - 1) - _INNER_GAP_PENALTY
            ratios[slot] = max(ratios[slot], ratio)
        if ratios[slot] < hazard * _MAX_TIME_GAP:
            exposures[slot], variances[slot] = hazard * SLOT_SECONDS, ratios[slot] / 2
            ratios[slot] -= 2  # The mean of the gap that contains a given instant.
        else:
            ratios[slot] = 0
    return ratios, exposures, variances

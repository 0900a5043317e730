"""Periods without events, which are expected to recur daily or weekly."""

import math
from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS

HOUR_SECONDS, DAY_SECONDS, WEEK_SECONDS = 3600, 86_400, 7 * 86_400
MAX_SHORT_GAP = 3 * HOUR_SECONDS
"""A shorter gap can recur at any time this close to it. A longer one ends at a fixed time."""
_MIN_GAP = 2 * SLOT_SECONDS
_MAX_DAILY_GAP = 27 * HOUR_SECONDS
"""A longer gap recurs only on its day of the week."""
_RETENTION_SECONDS = 15 * DAY_SECONDS
_HALF_HOUR_SECONDS = 1800
_MIN_OCCUPIED_SLOT_COUNT = 150
"""A history with fewer slots that have rows does not show at which times of day none occur."""
_SMALL_DAILY_ROW_COUNT = 3000
_DATED_GAP_ROW_COUNT = 60
"""With dates only, a gap is routine until this many rows would have occurred at the mean rate."""


class Gaps(msgspec.Struct, frozen=True):
    """The recent gaps between events on one clock, in Unix seconds."""

    periods: Float64Array = msgspec.field(default_factory=lambda: np.empty((0, 2)))
    """`[gap, 2]`: the times of the events before and after each gap."""

    def add_events(self, times: Float64Array) -> Self:
        """Return these gaps and those between the sorted `times`, without the expired ones."""
        indices = np.flatnonzero(np.diff(times) >= _MIN_GAP)
        periods = np.vstack([self.periods, np.column_stack([times[indices], times[indices + 1]])])
        return type(self)(periods[periods[:, 1] > times[-1] - _RETENTION_SECONDS])

    def find_short_gap(self, time: float) -> float:
        """Return the longest short gap that began near the time of day of `time`, or 0."""
        lengths = self.list_nearby_gaps(time)
        return float(lengths[lengths <= MAX_SHORT_GAP].max(initial=0))

    def list_nearby_gaps(self, time: float) -> Float64Array:
        """Return the lengths of the gaps that began near the time of day of `time`."""
        is_near = (time - self.periods[:, 0] + MAX_SHORT_GAP) % DAY_SECONDS <= 2 * MAX_SHORT_GAP
        return np.asarray(np.diff(self.periods)[is_near, 0])

    def find_long_gap_end(self, start_time: float, end_time: float) -> float | None:
        """Return the latest end of a long gap that recurs between the two times, or None."""
        starts, lengths = self.periods[:, 0], np.diff(self.periods)[:, 0]
        cycles = np.where(lengths > _MAX_DAILY_GAP, WEEK_SECONDS, DAY_SECONDS)
        ends = end_time - (end_time - starts) % cycles + lengths
        ends = ends[(lengths > MAX_SHORT_GAP) & (ends > start_time)]
        return float(ends.max()) if len(ends) else None


class RowActivity(msgspec.Struct, frozen=True, kw_only=True):
    """When a bank's history has rows, in data time. The default expects them at all times."""

    gaps: Gaps = msgspec.field(default_factory=Gaps)
    mean_gap: float = 0.0
    """The mean time between two slots that have rows. With dates only, between two rows."""
    idle_half_hours: tuple[int, ...] = ()
    """The half hours of the day, from midnight, in which no day has a row."""
    is_date_only: bool = False
    is_small: bool = False
    """It has under `_SMALL_DAILY_ROW_COUNT` rows a day. Such banks often export only by day."""

    @classmethod
    def fit(cls, times: Float64Array, is_date_only: bool) -> Self:
        """Return the activity of a history whose rows have `times`, in any order."""
        row_count, times = len(times), np.unique(times)
        gaps, span = Gaps().add_events(times), float(np.ptp(times))
        is_small = row_count * DAY_SECONDS < _SMALL_DAILY_ROW_COUNT * span
        if is_date_only:
            gaps = Gaps(gaps.periods[np.diff(gaps.periods)[:, 0] > _MAX_DAILY_GAP])
            return cls(
                gaps=gaps,
                mean_gap=(span + DAY_SECONDS) / row_count,
                is_date_only=True,
                is_small=is_small,
            )
        slots = np.unique(times // SLOT_SECONDS) * SLOT_SECONDS
        idle = np.setdiff1d(np.arange(48), slots % DAY_SECONDS // _HALF_HOUR_SECONDS).tolist()
        return cls(
            gaps=gaps,
            mean_gap=span / len(slots),
            is_small=is_small,
            idle_half_hours=tuple(idle) if len(slots) >= _MIN_OCCUPIED_SLOT_COUNT else (),
        )

    def is_idle(self, time: float) -> bool:
        """Return whether no day of the history has a row at the time of day of `time`."""
        return time % DAY_SECONDS // _HALF_HOUR_SECONDS in self.idle_half_hours

    def predict_wait(self, time: float, factor: float, lookahead: float = 0.0) -> float:
        """Return the seconds after `time` within which the next row is expected.

        Args:
            factor: The multiple of the history's short gaps that is tolerated.
            lookahead: A long gap that begins this many seconds later counts as begun.
        """
        wait = factor * self._find_short_gap(time)
        if (end := self.gaps.find_long_gap_end(time, time + wait + lookahead)) is None:
            return wait
        return max(wait, end - time + factor * self._find_short_gap(end))

    def _find_short_gap(self, time: float) -> float:
        """Return the routine gap at `time` as a power of 2 of slots, which hides the row rate."""
        length = self.gaps.find_short_gap(time)
        length += self.is_date_only * _DATED_GAP_ROW_COUNT * self.mean_gap
        return round_duration(length) if length >= _MIN_GAP else 0.0


def round_duration(seconds: float) -> int:
    """Return `seconds`, rounded up to a power of 2 of slots."""
    return SLOT_SECONDS << math.ceil(math.log2(max(seconds / SLOT_SECONDS, 1)))

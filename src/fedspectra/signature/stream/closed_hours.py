"""The hours of the week in which a bank has no rows. Hour 0 begins on Monday at 00:00."""

from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.protocol.evidence import (
    EPOCH_HOUR_OF_WEEK,
    HOURS_PER_WEEK,
    SLOT_SECONDS,
    HourRange,
)
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import HOUR_SECONDS

_MAX_ROW_SHARE = 0.05
"""No slot of a closed hour has more than this share of the mean row count per slot."""
_MIN_CLOSED_HOUR_COUNT = 4
"""Shorter runs of empty hours are random at a small bank, and would reveal its row rate."""


class ClosedHours(msgspec.Struct, frozen=True):
    """The hours of the week without rows in the fitted history and in every later delivery."""

    hours: tuple[int, ...] = ()
    max_row_count: float = 0.0
    """A slot with more rows removes its hour from `hours`."""

    @classmethod
    def fit(cls, history: Rows, is_healthy_slot: BoolArray) -> Self:
        """Return the hours of the week that are empty in `history`.

        An hour that the slots of `is_healthy_slot` do not cover may be an outage. It is closed
        only if the same hour is closed on every day that they cover.
        """
        edges = history.slots.edges
        slot_hours = _compute_hours_of_week((edges[:-1] + edges[1:]) / 2)
        seconds = np.bincount(slot_hours, np.diff(edges) * is_healthy_slot, HOURS_PER_WEEK)
        is_covered = (seconds >= HOUR_SECONDS - 1.5 * SLOT_SECONDS).reshape(7, 24)
        max_row_count = _MAX_ROW_SHARE * len(history.times) / max(history.slots.count, 1)
        is_empty = ~_find_open_hours(history.times, max_row_count).reshape(7, 24)
        is_closed_daily = is_covered.any(axis=0) & is_empty.all(axis=0)
        is_closed = np.where(is_covered, is_empty, is_closed_daily)
        return cls(tuple(np.flatnonzero(is_closed).tolist()), max_row_count)

    def remove_open_hours(self, times: Float64Array) -> Self:
        """Return these hours without those in which the rows at `times` fall, faulty or not."""
        if not self.hours:
            return self
        is_open = _find_open_hours(times, self.max_row_count)
        return type(self)(tuple(h for h in self.hours if not is_open[h]), self.max_row_count)

    def list_ranges(self) -> tuple[HourRange, ...]:
        """Return the runs of at least `_MIN_CLOSED_HOUR_COUNT` hours, split at the week's end."""
        is_closed, is_in_run = np.zeros((2, HOURS_PER_WEEK), np.bool_)
        is_closed[list(self.hours)] = True
        starts = np.flatnonzero(is_closed)
        runs = (starts[:, None] + np.arange(_MIN_CLOSED_HOUR_COUNT)) % HOURS_PER_WEEK
        is_in_run[runs[is_closed[runs].all(axis=1)]] = True
        bounds = np.flatnonzero(np.diff(is_in_run, prepend=False, append=False))
        return tuple(HourRange(int(start), int(stop)) for start, stop in bounds.reshape(-1, 2))


def _find_open_hours(times: Float64Array, max_row_count: float) -> BoolArray:
    """Return, per hour of the week, whether one of its slots has over `max_row_count` `times`."""
    slots, counts = np.unique(times // SLOT_SECONDS, return_counts=True)
    hours = _compute_hours_of_week(slots[counts > max_row_count] * SLOT_SECONDS)
    return np.bincount(hours, minlength=HOURS_PER_WEEK) > 0


def _compute_hours_of_week(times: Float64Array) -> NDArray[np.intp]:
    return ((times // HOUR_SECONDS).astype(np.intp) + EPOCH_HOUR_OF_WEEK) % HOURS_PER_WEEK

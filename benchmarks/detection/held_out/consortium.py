"""The calendar that all banks share. Times are seconds since `EPOCH`, a Monday at 00:00 UTC."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .sampling import Floats, Integers, create_rng

MODES = ("sliding", "disjoint", "append")
EPOCH = 1_704_067_200
HOUR = 3_600
DAY = 24 * HOUR


@dataclass(frozen=True)
class Calendar:
    """Snapshot boundaries, and arrays indexed by day since `EPOCH`."""

    mode: str
    window: int
    step: int
    ends: Integers
    is_payday: NDArray[np.bool_]
    is_business_day: NDArray[np.bool_]
    spending_factor: Floats

    @property
    def start(self) -> int:
        return int(self.ends[0]) - self.window

    @property
    def end(self) -> int:
        return int(self.ends[-1])

    def is_append(self, index: int) -> bool:
        return self.mode == "append" and index > 0

    def get_interval(self, index: int) -> tuple[int, int]:
        """Return the half-open time interval that snapshot `index` delivers."""
        end = int(self.ends[index])
        return end - (self.step if self.is_append(index) else self.window), end

    def get_event(self, index: int) -> str | None:
        """Return "payday" if the time since snapshot `index - 1` overlaps a payday."""
        end = int(self.ends[index])
        days = slice((end - self.step) // DAY, (end - 1) // DAY + 1)
        return "payday" if index > 0 and self.is_payday[days].any() else None


def draw_calendar(seed: int, mode: str, snapshot_count: int) -> Calendar:
    """Draw a calendar in which at least one snapshot after the first includes a payday."""
    rng = create_rng("calendar", seed)
    window_days = int(rng.choice([7, 14, 28]))
    window = window_days * DAY
    step = {
        "sliding": max(1, window_days // int(rng.choice([4, 7, 14]))) * DAY,
        "disjoint": window,
        "append": window // int(rng.choice([56, 112])),
    }[mode]
    # Day 4 is a Friday. The offset keeps the start of the first window positive.
    payday = 4 + 7 * (int(rng.integers(1, 40)) + (window + snapshot_count * step) // (7 * DAY))
    offset = 12 * HOUR if mode == "append" else int(rng.integers(1, step // DAY + 1)) * DAY
    payday_index = rng.integers(1, snapshot_count)
    ends = payday * DAY + offset + (np.arange(snapshot_count) - payday_index) * step

    days = np.arange(ends[-1] // DAY + 14)
    days_since_payday = (days - payday) % rng.choice([14, 28])
    is_payday = days_since_payday == 0
    is_holiday = (rng.random(len(days)) < 0.03) & ~is_payday
    spending_factor = 1 + rng.uniform(0.3, 0.9) * np.exp(-days_since_payday / 2.0)
    spending_factor *= rng.lognormal(0, 0.05, len(days))
    is_business_day = (days % 7 < 5) & ~is_holiday
    return Calendar(mode, window, step, ends, is_payday, is_business_day, spending_factor)

"""The consortium's calendar: snapshot windows, paydays and the daily volume curve."""

from dataclasses import dataclass

import numpy as np

HOUR = 3_600.0
DAY = 24 * HOUR
WINDOW = 7 * DAY
APPEND_INTERVAL = 1_800.0
MODES = ("sliding", "disjoint", "append")
FIRST_MONDAY = 1_704_067_200.0


@dataclass(frozen=True)
class Schedule:
    """Snapshot `i` delivers the rows with `starts[i] <= time < ends[i]`."""

    mode: str
    starts: np.ndarray
    ends: np.ndarray
    paydays: np.ndarray
    holiday: float


def build_schedule(seed: int, mode: str, snapshot_count: int) -> Schedule:
    if mode not in MODES:
        raise ValueError(f"mode must be one of {MODES}, got {mode!r}")
    if snapshot_count < 3:
        raise ValueError(f"snapshot_count must be at least 3, got {snapshot_count}")
    rng = np.random.default_rng([seed, 0])
    origin = FIRST_MONDAY + rng.integers(50) * WINDOW + rng.integers(5) * DAY
    step = {"sliding": rng.integers(2, 4) * DAY, "disjoint": WINDOW, "append": APPEND_INTERVAL}
    if mode == "append":
        origin += 9 * HOUR
    ends = origin + WINDOW + step[mode] * np.arange(snapshot_count)
    starts = ends - WINDOW
    if mode == "append":
        starts[1:] = ends[:-1]
    # Payroll starts inside a later snapshot, so every history contains a consortium-wide shift.
    payday = ends[rng.integers(snapshot_count - 1)] + (0 if mode == "append" else 6 * HOUR)
    paydays = payday + 28 * DAY * np.arange(-snapshot_count, snapshot_count)
    return Schedule(mode, starts, ends, paydays, origin // DAY + rng.integers(60))


def draw_times(
    rng: np.random.Generator, schedule: Schedule, rows_per_window: float, weekend_volume: float
) -> np.ndarray:
    """Draw sorted arrival times from a Poisson process with a random level for each day."""
    slots = np.arange(schedule.starts[0], schedule.ends[-1], APPEND_INTERVAL)
    days, hours = slots // DAY, slots % DAY / HOUR
    intensity = 0.08 + np.exp(-0.5 * ((hours - rng.normal(13, 1)) / rng.uniform(3, 5)) ** 2)
    is_closed = ((days - FIRST_MONDAY // DAY) % 7 >= 5) | (days == schedule.holiday)
    intensity *= np.where(is_closed, weekend_volume, 1.0)
    intensity *= rows_per_window / intensity[: int(WINDOW / APPEND_INTERVAL)].sum()
    day_index = (days - days[0]).astype(int)
    intensity *= rng.lognormal(0, rng.uniform(0.03, 0.12), day_index[-1] + 1)[day_index]
    intensity *= rng.lognormal(0, 0.1, len(slots))
    last_payday = schedule.paydays[np.searchsorted(schedule.paydays, slots, side="right") - 1]
    intensity *= 1 + rng.uniform(0.1, 0.7) * np.exp((last_payday - slots) / (2 * DAY))
    times = np.repeat(slots, rng.poisson(intensity))
    return np.sort(times + rng.uniform(0, APPEND_INTERVAL, len(times)))

"""The calendar and the snapshot boundaries, which all banks of a consortium share."""

from dataclasses import dataclass

import numpy as np

MODES = ("sliding", "disjoint", "append")
HOUR = 3600.0
DAY = 24 * HOUR
PAY_PERIOD = 30 * DAY
PAYROLL_DURATION = 5 * HOUR
HOURLY_VOLUME = np.array(
    [2, 1, 1, 1, 1, 2, 4, 8, 13, 17, 19, 20, 22, 21, 19, 19, 20, 21, 19, 15, 12, 9, 6, 3]
)


@dataclass(frozen=True)
class Schedule:
    """Times are seconds since `epoch`, a Monday at midnight."""

    epoch: float
    window: float
    starts: np.ndarray  # Snapshot i delivers the rows in [starts[i], ends[i]).
    ends: np.ndarray
    paydays: np.ndarray
    hourly_volume: np.ndarray
    is_weekend: np.ndarray
    is_append_mode: bool


def build_schedule(seed: int, mode: str, snapshot_count: int) -> Schedule:
    rng = np.random.default_rng([seed, 0])
    window = float(rng.choice([7, 14, 14, 21])) * DAY
    first_end = window + rng.integers(7) * DAY
    hours = np.arange(int((first_end + window * snapshot_count) / HOUR))
    daily_volume = rng.lognormal(0, 0.07, len(hours) // 24)
    volume = HOURLY_VOLUME[hours % 24] * daily_volume[hours // 24]
    indices = np.arange(snapshot_count)
    if mode == "append":
        # Each append has the same expected volume, so one at night covers a longer interval.
        first_end += 9 * HOUR
        share = np.exp(rng.uniform(np.log(0.003), np.log(0.02)))
        times = np.arange(len(hours) + 1) * HOUR
        cumulative = np.append(0, volume.cumsum())
        step = share * volume.mean() * window / HOUR
        targets = np.interp(first_end, times, cumulative) + indices * step
        ends = np.interp(targets, cumulative, times).round()
        starts = np.append(ends[0] - window, ends[:-1])
    else:
        step = window if mode == "disjoint" else rng.integers(1, window // DAY // 3 + 1) * DAY
        ends = first_end + indices * step
        starts = ends - window

    # One payday always falls inside the observed period.
    payday = rng.uniform(ends[0], ends[-1])
    if mode != "append":
        payday = payday // DAY * DAY + 5 * HOUR
    paydays = np.arange(payday % PAY_PERIOD - PAY_PERIOD, ends[-1], PAY_PERIOD)
    days_since_payday = (hours * HOUR - payday) % PAY_PERIOD / DAY
    volume *= 1 + rng.uniform(0.3, 0.9) * np.exp(-days_since_payday / 2)
    epoch = 1_704_067_200.0 + rng.integers(100) * 7 * DAY
    is_weekend = hours // 24 % 7 >= 5
    return Schedule(epoch, window, starts, ends, paydays, volume, is_weekend, mode == "append")


def draw_times(
    rng: np.random.Generator, schedule: Schedule, rows_per_window: float, weekend_factor: float
) -> np.ndarray:
    """Draw the arrival times of one bank's unscheduled payments, grouped by hour."""
    first_hour, last_hour = int(schedule.starts[0] // HOUR), int(schedule.ends[-1] // HOUR)
    hours = np.arange(first_hour, last_hour + 1)
    volume = schedule.hourly_volume * np.where(schedule.is_weekend, weekend_factor, 1)
    expected = volume[hours] / volume.mean() * rows_per_window * HOUR / schedule.window
    daily_noise = rng.lognormal(0, 0.06, last_hour // 24 + 1)[hours // 24]
    counts = rng.poisson(expected * daily_noise * rng.gamma(40, 1 / 40, len(hours)))
    return (np.repeat(hours, counts) + rng.random(counts.sum())) * HOUR

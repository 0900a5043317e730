"""When customers pay: a seasonal, overdispersed point process."""

import numpy as np

from .clock import DAY, HOUR, STEP_SECONDS, STEPS_PER_DAY
from .network import Bank, Network, find_business_days
from .sampling import draw_correlated_noise, draw_log_uniform


def draw_arrival_times(
    rng: np.random.Generator, network: Network, bank: Bank, daily_count: float
) -> np.ndarray:
    """Return about `daily_count` times a day, from three days before the history begins."""
    step_count = network.end_day * STEPS_PER_DAY
    step_times = np.arange(step_count) * STEP_SECONDS
    intensity = _draw_seasonality(rng, network, bank, step_times + bank.utc_offset)
    intensity *= np.exp(
        network.log_demand
        + rng.normal(0.001, 0.002) * step_times / DAY
        + draw_correlated_noise(rng, step_count, 300, rng.uniform(0.02, 0.08))
        + draw_correlated_noise(rng, step_count, 8, rng.uniform(0.03, 0.12))
        + rng.normal(0, rng.uniform(0.02, 0.1), step_count)
    )
    intensity *= daily_count / STEPS_PER_DAY / intensity.mean()
    # In an outage of online banking few customers can pay, and most of the others pay afterwards.
    for start in rng.integers(step_count - 48, size=rng.poisson(network.end_day / 45)):
        end = start + int(draw_log_uniform(rng, 2, 24))
        intensity[end : end + 12] += 0.6 * intensity[start:end].sum() / 12
        intensity[start:end] *= 0.15
    intensity[: (network.first_day - 3) * STEPS_PER_DAY] = 0
    times = np.repeat(step_times, rng.poisson(intensity))
    return times + rng.uniform(0, STEP_SECONDS, len(times))


def _draw_seasonality(
    rng: np.random.Generator, network: Network, bank: Bank, local_times: np.ndarray
) -> np.ndarray:
    """Return the relative intensity at `local_times` from daily, weekly and monthly cycles."""
    days, hours = local_times // DAY, local_times % DAY / HOUR

    def draw_peak(hour: float, width: float) -> np.ndarray:
        distance = (hours - hour - rng.normal(0, 0.4) + 12) % 24 - 12
        return rng.uniform(0.8, 1.2) * np.exp(-0.5 * (distance / width) ** 2)

    is_business_day = find_business_days(bank, days)
    weekday = 0.4 * draw_peak(8.3, 1.2) + draw_peak(12.5, 2.2) + draw_peak(18.3, 2.4)
    weekend = (draw_peak(12, 2.6) + 0.6 * draw_peak(18.5, 3)) * np.where(days % 7 == 5, 1, 0.65)
    consumer = 0.04 + np.where(is_business_day, weekday * (1 + 0.15 * (days % 7 == 4)), weekend)
    office = 0.01 + is_business_day * (hours < 17.5) * (draw_peak(10, 1.4) + draw_peak(15.3, 1.5))
    office *= np.where(find_business_days(bank, days - 1), 1, 1.25)
    share = bank.business.office_share
    days_since_payday = (days - network.month_start_day) % 30
    monthly = 1 + rng.uniform(0.15, 0.5) * np.exp(-days_since_payday / 2.5)
    return monthly * ((1 - share) * consumer / consumer.mean() + share * office / office.mean())

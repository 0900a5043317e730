"""One bank's business profile, accounts and benign events."""

from dataclasses import dataclass

import numpy as np

from .schedule import DAY, HOUR, Schedule


@dataclass(frozen=True)
class Profile:
    """Typical values for a business type; each bank draws its own values around them."""

    business_share: float
    rows_per_account: float
    external_share: float
    one_off_share: float
    peer_share: float
    batch_share: float
    weekend_volume: float
    log_amount: float


PROFILES = (
    Profile(0.07, 6.0, 0.60, 0.20, 0.30, 0.25, 0.60, 3.8),  # retail
    Profile(0.05, 3.0, 0.35, 0.12, 0.40, 0.35, 0.40, 4.0),  # regional cooperative
    Profile(0.70, 14.0, 0.70, 0.08, 0.10, 0.55, 0.08, 7.0),  # corporate
    Profile(0.03, 8.0, 0.20, 0.35, 0.70, 0.02, 1.00, 3.0),  # wallet
    Profile(0.85, 20.0, 0.92, 0.55, 0.05, 0.15, 0.90, 3.4),  # merchant acquirer
    Profile(0.10, 1.5, 0.85, 0.06, 0.30, 0.45, 0.25, 6.0),  # savings
)
PROFILE_SHARES = (0.35, 0.2, 0.15, 0.12, 0.08, 0.1)
MAX_BASE_ROWS = 110_000
WAVE_DURATION = 4 * DAY
PAYROLL_DURATION = 8 * HOUR


@dataclass(frozen=True)
class Population:
    """Indices below `count` are accounts, sorted by region; the rest are external endpoints."""

    profile: Profile
    count: int
    external_count: int
    rows_per_window: float
    region: np.ndarray
    is_business: np.ndarray
    activity: np.ndarray
    wealth: np.ndarray
    is_fraud: np.ndarray
    opened_at: np.ndarray
    is_acquired: np.ndarray
    features: np.ndarray
    event: str | None
    event_time: float
    migrates_history: bool


def perturb_share(rng: np.random.Generator, share: float) -> float:
    odds = share / (1 - share) * rng.lognormal(0, 0.5)
    return odds / (1 + odds)


def draw_activity(rng: np.random.Generator, count: int) -> np.ndarray:
    law = rng.choice(["lognormal", "pareto", "gamma"], p=[0.45, 0.4, 0.15])
    if law == "lognormal":
        return rng.lognormal(0, rng.uniform(0.7, 1.6), count)
    if law == "pareto":
        return np.minimum(0.2 + rng.pareto(rng.uniform(1.3, 2.6), count), 0.05 * count)
    return 0.01 + rng.gamma(rng.uniform(0.8, 3), size=count)


def build_population(rng: np.random.Generator, schedule: Schedule) -> Population:
    profile = PROFILES[rng.choice(len(PROFILES), p=PROFILE_SHARES)]
    base_count = int(1_000 * 50 ** rng.beta(1, 2))
    event = (None, "growth", "merger", "fraud_wave")[rng.choice(4, p=[0.68, 0.14, 0.07, 0.11])]
    event_time = schedule.ends[rng.integers(len(schedule.ends) - 1)]
    acquired_count = int(base_count * rng.uniform(0.15, 0.6)) if event == "merger" else 0
    weeks = (schedule.ends[-1] - schedule.ends[0]) / (schedule.ends[0] - schedule.starts[0])
    weekly_growth = rng.uniform(0.03, 0.1) if event == "growth" else rng.uniform(0, 0.004)
    new_count = int(base_count * min(weekly_growth * weeks, 0.6))
    own_count = base_count + new_count
    count = own_count + acquired_count

    region_count = int(rng.integers(4, 40))
    region = rng.choice(region_count, own_count, p=rng.dirichlet(np.full(region_count, 2.0)))
    region = np.sort(np.append(region, region_count + rng.integers(3, size=acquired_count)))
    is_acquired = region >= region_count
    is_business = rng.random(count) < perturb_share(rng, profile.business_share)
    activity = draw_activity(rng, count) * np.where(is_business, rng.uniform(2, 8), 1)
    activity *= np.where(rng.random(count) < rng.uniform(0.02, 0.3), 0.02, 1)  # dormant accounts
    activity *= np.where(is_acquired, rng.uniform(0.6, 1.4), 1)
    wealth = rng.normal(0, 0.5, region_count + 3)[region] + rng.normal(0, 0.8, count)
    is_fraud = rng.random(count) < rng.uniform(0.004, 0.025)
    opened_at = np.zeros(count)
    opened_at[rng.choice(own_count, new_count, replace=False)] = rng.uniform(
        schedule.ends[0], schedule.ends[-1], new_count
    )

    location = rng.normal(size=(region_count + 3, 2))[region]
    signals = [wealth + is_business, 0.6 * np.log(activity), 2.0 * is_business, *location.T]
    signals += [-1.0 * is_fraud - (opened_at > 0), 1.2 * is_fraud, np.zeros(count)]
    features = np.array(signals) + rng.normal(size=(8, count)) * rng.uniform(0.3, 1.2, (8, 1))
    features += rng.normal(0, 0.4, (8, 1))
    base_rows = min(base_count * profile.rows_per_account * rng.lognormal(0, 0.45), MAX_BASE_ROWS)
    return Population(
        profile=profile,
        count=count,
        external_count=int(count * rng.uniform(1, 6)),
        rows_per_window=base_rows * count / base_count,
        region=region,
        is_business=is_business,
        activity=activity,
        wealth=wealth,
        is_fraud=is_fraud,
        opened_at=opened_at,
        is_acquired=is_acquired,
        features=features.astype(np.float32),
        event=event,
        event_time=event_time,
        migrates_history=schedule.mode == "sliding" and rng.random() < 0.5,
    )


def get_account_mask(population: Population, end: float) -> np.ndarray:
    """Return which accounts are in the accounts table of a snapshot taken at `end`."""
    return (population.opened_at < end) & (~population.is_acquired | (end > population.event_time))


def get_event(population: Population, schedule: Schedule, index: int) -> str | None:
    start, end = schedule.starts[index], schedule.ends[index]
    if population.event == "merger" and start <= population.event_time < end:
        return "merger"
    if population.event == "fraud_wave" and end > population.event_time > start - WAVE_DURATION:
        return "fraud_wave"
    if np.any((schedule.paydays < end) & (schedule.paydays > start - PAYROLL_DURATION)):
        return "payday"
    return "growth" if population.event == "growth" and index > 0 else None

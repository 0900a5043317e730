"""The banks, their businesses, and the calendar that they share."""

from dataclasses import dataclass

import numpy as np

from .clock import DAY, HISTORY_DAYS, HOUR, STEPS_PER_DAY
from .sampling import draw_correlated_noise, draw_log_uniform

CHANNELS = ("instant", "card", "batch", "wire")
INSTANT, CARD, BATCH, WIRE = range(4)
# An account id is its bank's index times this, plus its rank by popularity as a payee.
ACCOUNT_STRIDE = 10**8
NON_MEMBER_COUNT = 6


@dataclass(frozen=True)
class Business:
    name: str
    probability: float
    daily_payments: float  # Unscheduled payments per account
    attraction: float  # Payments received per account, relative to a retail bank
    office_share: float  # Share of the unscheduled payments that follow office hours
    scheduled_ratio: float  # Payments in batch runs per unscheduled payment
    channel_mix: tuple[float, float, float, float]


BUSINESSES = (
    Business("retail", 0.40, 0.26, 1.0, 0.20, 0.30, (0.35, 0.45, 0.18, 0.02)),
    Business("savings", 0.22, 0.13, 0.6, 0.40, 0.60, (0.25, 0.25, 0.48, 0.02)),
    Business("mobile", 0.18, 0.42, 0.9, 0.03, 0.06, (0.48, 0.48, 0.03, 0.01)),
    Business("commercial", 0.13, 0.30, 1.8, 0.90, 1.10, (0.15, 0.05, 0.55, 0.25)),
    Business("merchant", 0.07, 0.10, 3.0, 0.50, 1.60, (0.40, 0.10, 0.45, 0.05)),
)


@dataclass(frozen=True)
class Bank:
    index: int
    account_count: int
    business: Business
    daily_payments: float
    internal_share: float
    utc_offset: int
    holidays: tuple[int, ...]
    # From `launch_time`, the last `launch_share` of the accounts open within three days.
    launch_time: float
    launch_share: float


@dataclass(frozen=True)
class Sale:
    """A burst of payments to `merchant` from customers of all banks."""

    merchant: int
    start_time: float
    decay_seconds: float
    buyer_share: float
    price_cents: int


@dataclass(frozen=True)
class Network:
    seed: int
    member_count: int
    banks: tuple[Bank, ...]  # The members, and then the banks outside the consortium
    first_day: int
    end_day: int
    month_start_day: int
    log_demand: np.ndarray  # Shared by all banks; one value per step from day 0
    sales: tuple[Sale, ...]

    @property
    def stream_start(self) -> int:
        return (self.first_day + HISTORY_DAYS) * DAY

    @property
    def part_count(self) -> int:
        return (self.end_day - self.first_day - HISTORY_DAYS) * STEPS_PER_DAY


def draw_account_counts(seed: int, bank_count: int, smallest: int, largest: int) -> list[int]:
    """Return bank sizes, largest first: a stratified sample of a bounded Pareto distribution."""
    shape = 0.6
    quantiles = (np.arange(bank_count) + np.random.default_rng(seed).random(bank_count))[::-1]
    tail = 1 - quantiles / bank_count * (1 - (smallest / largest) ** shape)
    return (smallest * tail ** (-1 / shape)).astype(int).tolist()


def draw_network(seed: int, account_counts: list[int], day_count: int) -> Network:
    """Return members of the given sizes, with `day_count` days of parts after the history."""
    rng = np.random.default_rng([seed, 0])
    # Payments begin before `first_day`, so that the history starts with credits in transit.
    first_day = int(rng.integers(4, 11))
    end_day = first_day + HISTORY_DAYS + day_count
    outside_accounts = sum(account_counts) * rng.uniform(0.2, 0.7)
    outside_counts = 1_000 + outside_accounts * rng.dirichlet(np.full(NON_MEMBER_COUNT, 2.0))
    is_holiday = rng.random(end_day) < 10 / 365
    banks = tuple(
        _draw_bank(rng, index, int(account_count), is_holiday)
        for index, account_count in enumerate([*account_counts, *outside_counts])
    )
    step_count = end_day * STEPS_PER_DAY
    return Network(
        seed=seed,
        member_count=len(account_counts),
        banks=banks,
        first_day=first_day,
        end_day=end_day,
        month_start_day=int(rng.integers(30)),
        log_demand=draw_correlated_noise(rng, step_count, 150, 0.06),
        sales=tuple(sale for bank in banks for sale in _draw_sales(rng, bank, banks, end_day)),
    )


def find_business_days(bank: Bank, days: np.ndarray) -> np.ndarray:
    """Return a mask of the `days` that are neither a weekend nor a holiday at `bank`."""
    return (days % 7 < 5) & ~np.isin(days, bank.holidays)


def list_business_days(network: Network, bank: Bank) -> np.ndarray:
    """Return the business days of `bank`, until a month after the stream ends."""
    return np.flatnonzero(find_business_days(bank, np.arange(network.end_day + 30)))


def _draw_bank(
    rng: np.random.Generator, index: int, account_count: int, is_holiday: np.ndarray
) -> Bank:
    business = BUSINESSES[rng.choice(len(BUSINESSES), p=[b.probability for b in BUSINESSES])]
    end_day = len(is_holiday)
    is_regional_holiday = rng.random(end_day) < 3 / 365
    return Bank(
        index=index,
        account_count=account_count,
        business=business,
        daily_payments=business.daily_payments * rng.lognormal(0, 0.3),
        internal_share=rng.uniform(0.1, 0.55),
        utc_offset=int(rng.choice([0, 1, 2, -5], p=[0.2, 0.6, 0.15, 0.05])) * HOUR,
        holidays=tuple(np.flatnonzero(is_holiday | is_regional_holiday).tolist()),
        launch_time=(end_day - rng.uniform(0, 14)) * DAY,
        launch_share=rng.uniform(0.03, 0.2) if rng.random() < 0.12 else 0.0,
    )


def _draw_sales(
    rng: np.random.Generator, bank: Bank, banks: tuple[Bank, ...], end_day: int
) -> list[Sale]:
    """Return about one sale in 12 days, each of 1% to 15% of a day's payments to `bank`."""
    daily_receipts = 0.25 * bank.account_count * bank.business.attraction
    total_accounts = sum(other.account_count for other in banks)
    return [
        Sale(
            merchant=bank.index * ACCOUNT_STRIDE + int(draw_log_uniform(rng, 1, 200)),
            start_time=rng.integers(end_day) * DAY + rng.integers(8, 21) * HOUR - bank.utc_offset,
            decay_seconds=draw_log_uniform(rng, 600, 3 * HOUR),
            buyer_share=draw_log_uniform(rng, 0.01, 0.15) * daily_receipts / total_accounts,
            price_cents=int(rng.integers(10, 120)) * 100 - 1,
        )
        for _ in range(rng.poisson(end_day / 12))
    ]

"""The banks: their sizes, conventions and interruptions. None of these is a fault."""

from dataclasses import dataclass

import numpy as np

from .calendar import DAY, HOUR, MINUTE, SUNDAY, get_weekday, list_times

LARGE_BANK_SHARE = 0.1
LARGE_BANK_PAYMENT_SHARE = 0.94
NON_MEMBER_COUNT = 8
VENDOR_SHARES = (0.3, 0.2, 0.1, 0.1)
# 158 incidents and 803 hours at nine banks in 26 months.
OUTAGES_PER_DAY = 0.022
MEAN_OUTAGE_SECONDS = 5.1 * HOUR
EXPORT_STALLS_PER_DAY = 0.05

EXPORT_SCHEDULES = ("continuous", "quarter_hourly", "hourly", "office_hours", "daily", "weekdaily")
LARGE_SCHEDULE_SHARES = (0.9, 0.1, 0, 0, 0, 0)
SMALL_SCHEDULE_SHARES = (0.3, 0.1, 0.15, 0.25, 0.1, 0.1)


@dataclass(frozen=True)
class Interruption:
    """A period in which a bank exports nothing and, if `stops_posting`, posts nothing.

    The backlog drains in order during `drain_seconds` after `end`, beside the live rows.
    """

    kind: str
    start: float
    end: float
    drain_seconds: float
    stops_posting: bool


@dataclass(frozen=True)
class Conventions:
    """How a bank records and exports its payments."""

    utc_offset: int
    clock_skew_seconds: float
    export_schedule: str
    export_lag_seconds: float
    opening_hour: float
    closing_hour: float
    batch_share: float
    batch_debit_time: str
    batch_credit_time: str
    uses_originator_time: bool
    rejected_share: float
    has_transfer_id: bool
    end_to_end_id_share: float
    vendor: int | None
    local_holidays: tuple[int, ...]
    collection_credit_time: str = "settlement"
    export_delay_seconds: float = 0.0
    """A constant lag, in addition to the varying `export_lag_seconds`."""


@dataclass(frozen=True)
class Bank:
    """A bank. Only members export their rows."""

    index: int
    name: str
    is_member: bool
    daily_payment_count: float
    account_count: int
    conventions: Conventions
    interruptions: tuple[Interruption, ...]


def draw_banks(random, calendar, member_count, scale):
    """Return `member_count` members in order of decreasing size, followed by the non-members.

    `scale` multiplies the number of payments of every bank.
    """
    large_count = max(2, round(LARGE_BANK_SHARE * member_count))
    small = np.sort(random.lognormal(np.log(200), 0.9, member_count - large_count))[::-1]
    large = 1 / np.arange(1, large_count + 1)
    large *= small.sum() * LARGE_BANK_PAYMENT_SHARE / (1 - LARGE_BANK_PAYMENT_SHARE) / large.sum()
    external = random.dirichlet(np.ones(NON_MEMBER_COUNT)) * large.sum() * random.uniform(0.05, 0.2)
    vendor_limits = np.cumsum(VENDOR_SHARES) * member_count
    vendors = np.searchsorted(vendor_limits, random.permutation(member_count) + 1).tolist()
    vendors += [len(VENDOR_SHARES)] * NON_MEMBER_COUNT
    regional_holiday = int(random.choice(calendar.list_days(margin=0)))
    banks = []
    for index, payment_count in enumerate(scale * np.concatenate([large, small, external])):
        is_member = index < member_count
        vendor = vendors[index] if vendors[index] < len(VENDOR_SHARES) else None
        conventions = draw_conventions(random, index < large_count, vendor, regional_holiday)
        banks.append(
            Bank(
                index=index,
                name=f"bank_{index:03}" if is_member else f"ext_{index - member_count:03}",
                is_member=is_member,
                daily_payment_count=float(payment_count),
                account_count=max(200, int(payment_count * random.uniform(1.5, 4))),
                conventions=conventions,
                interruptions=draw_interruptions(random, calendar, conventions.utc_offset),
            )
        )
    return banks


def draw_conventions(random, is_large, vendor, regional_holiday):
    """Return the conventions of one bank. 15% of the banks close on `regional_holiday`."""
    schedule_shares = LARGE_SCHEDULE_SHARES if is_large else SMALL_SCHEDULE_SHARES
    credit_shares = (0.5, 0.5, 0) if is_large else (0.3, 0.45, 0.25)
    return Conventions(
        utc_offset=HOUR
        * int(random.choice([-5, -6, -7, -8, -10], p=[0.42, 0.33, 0.08, 0.15, 0.02])),
        clock_skew_seconds=random.normal(0, 1 if random.random() < 0.9 else 40),
        export_schedule=str(random.choice(EXPORT_SCHEDULES, p=schedule_shares)),
        export_lag_seconds=random.lognormal(np.log(30), 1.2),
        opening_hour=random.integers(12, 19) / 2,
        closing_hour=random.integers(34, 43) / 2,
        batch_share=random.uniform(0.2, 0.6) if is_large else random.uniform(0.3, 0.9),
        batch_debit_time=str(random.choice(["initiation", "submission"], p=[0.65, 0.35])),
        batch_credit_time=str(
            random.choice(["distribution", "settlement", "end_of_day"], p=credit_shares)
        ),
        uses_originator_time=bool(random.random() < 0.25),
        rejected_share=random.uniform(0.0005, 0.005) * (random.random() < 0.5),
        has_transfer_id=bool(random.random() < 0.6),
        end_to_end_id_share=random.uniform(0.6, 1) * (random.random() < 0.6),
        vendor=vendor,
        local_holidays=(regional_holiday,) if random.random() < 0.15 else (),
    )


def draw_interruptions(random, calendar, utc_offset):
    """Return the planned and unplanned interruptions of one bank, in order of their start."""
    days = calendar.list_days(margin=0)
    interruptions = []

    def add_interruption(kind, start, duration, stops_posting):
        drain_seconds = duration * random.uniform(0.1, 1) if random.random() < 0.7 else MINUTE
        interruptions.append(
            Interruption(kind, float(start), float(start + duration), drain_seconds, stops_posting)
        )

    if random.random() < 0.3:
        for start in list_times(days, [random.uniform(18, 24)], utc_offset):
            add_interruption("end_of_day_pause", start + random.normal(0, 120), 20 * MINUTE, True)
    sundays = days[get_weekday(days) == SUNDAY]
    for start in list_times(sundays, [random.integers(4)], utc_offset):
        if random.random() < 0.35:
            duration = random.uniform(1, 5) * HOUR
            add_interruption("maintenance", start, duration, bool(random.random() < 0.5))
    for kind, daily_rate in (("outage", OUTAGES_PER_DAY), ("export_stall", EXPORT_STALLS_PER_DAY)):
        for _ in range(random.poisson(daily_rate * len(days))):
            start = random.uniform(calendar.history_start, calendar.stream_end)
            duration = random.lognormal(np.log(MEAN_OUTAGE_SECONDS) - 0.5, 1)
            add_interruption(kind, start, min(duration, 2 * DAY), kind == "outage")
    return tuple(sorted(interruptions, key=lambda interruption: interruption.start))


def defer_times(times, interruptions):
    """Return `times` with those inside one of `interruptions` moved to its drain period."""
    for interruption in interruptions:
        progress = (times - interruption.start) / (interruption.end - interruption.start)
        drained = interruption.end + progress * interruption.drain_seconds
        times = np.where((progress >= 0) & (progress < 1), drained, times)
    return times

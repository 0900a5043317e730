"""Which banks exist, how each exports its data, and what happens to it in each snapshot."""

from dataclasses import dataclass
from typing import Literal

import numpy as np

from benchmarks.detection.generators.economy.faults import FAULT_CATEGORIES
from benchmarks.detection.generators.economy.population import BUSINESS_TYPES

TIMINGS = ("from_start", "later", "ramp", "intermittent", "recovering")
OPTIONAL_COLUMNS = ("amount", "timestamp", "transfer_id")
COLUMN_SET_PROBABILITIES = {
    OPTIONAL_COLUMNS: 0.6,
    ("amount", "timestamp"): 0.2,
    ("timestamp",): 0.05,
    ("amount",): 0.05,
    (): 0.1,
}
Mode = Literal["sliding", "disjoint", "append"]


@dataclass(frozen=True, kw_only=True)
class Settings:
    """The parameters of one consortium."""

    seed: int = 0
    bank_count: int = 400
    snapshot_count: int = 8
    account_count_range: tuple[int, int] = (1_000, 30_000)
    mode: Mode = "sliding"
    """Full windows that overlap by 75%, full windows that do not overlap, or appended rows."""
    append_fraction: float = 0.02
    """Duration of one append over the duration of the first window."""
    columns: tuple[str, ...] | None = None
    """The optional columns of every bank. With None, banks differ."""
    corrupted_fraction: float = 0.05
    fault_kinds: tuple[str, ...] = tuple(FAULT_CATEGORIES)
    fault_rates: tuple[float, ...] = (0.05, 0.1, 0.2, 0.5)
    timings: tuple[str, ...] = TIMINGS
    corrupt_largest_bank: bool = False
    shared_defect: bool = False
    """Whether all corrupted banks have the same fault kind, rate and schedule."""
    benign_events: bool = True


@dataclass(frozen=True, kw_only=True)
class BankPlan:
    """Everything that determines one bank's snapshots. Snapshot indices start at 0."""

    settings: Settings
    bank_index: int
    business_type: str
    account_count: int
    columns: tuple[str, ...]
    growth_per_window: float
    payday_index: int | None
    merger_index: int | None
    fraud_wave_index: int | None
    fault_kind: str | None
    timing: str | None
    fault_rates: tuple[float, ...]
    """Affected rows over true rows, per snapshot; 0 where the ingest job works."""

    @property
    def bank_id(self) -> str:
        return f"bank-{self.bank_index:04d}"


def plan_consortium(settings: Settings) -> list[BankPlan]:
    """Return one plan per bank. Fault settings do not change any bank's clean data."""
    random = np.random.default_rng([settings.seed, 0])
    smallest, largest = settings.account_count_range
    account_counts = smallest * (largest / smallest) ** random.beta(1, 2.5, settings.bank_count)
    faults = _assign_faults(settings, int(account_counts.argmax()))
    healthy = (None, None, (0.0,) * settings.snapshot_count)
    column_sets = list(COLUMN_SET_PROBABILITIES)

    def draw_event_index(probability: float) -> int | None:
        index = int(random.integers(1, max(2, settings.snapshot_count)))
        return index if random.random() < probability and settings.benign_events else None

    payday_index = draw_event_index(1.0)
    plans = []
    for bank_index, account_count in enumerate(account_counts):
        column_index = random.choice(len(column_sets), p=list(COLUMN_SET_PROBABILITIES.values()))
        is_growing = random.random() < 0.1 and settings.benign_events
        fault_kind, timing, fault_rates = faults.get(bank_index, healthy)
        plans.append(
            BankPlan(
                settings=settings,
                bank_index=bank_index,
                business_type=str(random.choice(list(BUSINESS_TYPES))),
                account_count=int(account_count),
                columns=column_sets[column_index] if settings.columns is None else settings.columns,
                growth_per_window=random.uniform(0.5, 1.5) * (0.2 if is_growing else 0.01),
                payday_index=payday_index,
                merger_index=draw_event_index(0.02),
                fraud_wave_index=draw_event_index(0.08),
                fault_kind=fault_kind,
                timing=timing,
                fault_rates=fault_rates,
            )
        )
    return plans


def _assign_faults(
    settings: Settings, largest_index: int
) -> dict[int, tuple[str, str, tuple[float, ...]]]:
    random = np.random.default_rng([settings.seed, 1])
    count = round(settings.corrupted_fraction * settings.bank_count)
    order = random.permutation(settings.bank_count).tolist()
    if settings.corrupt_largest_bank:
        order.insert(0, order.pop(order.index(largest_index)))

    def draw_evenly(values: tuple) -> list:
        return random.permutation(np.resize(random.permutation(values), count)).tolist()

    faults = [
        (kind, timing, _schedule_rates(timing, rate, settings.snapshot_count, random))
        for kind, timing, rate in zip(
            draw_evenly(settings.fault_kinds),
            draw_evenly(settings.timings),
            draw_evenly(settings.fault_rates),
            strict=True,
        )
    ]
    if settings.shared_defect:
        faults = faults[:1] * count
    return dict(zip(order[:count], faults, strict=True))


def _schedule_rates(
    timing: str, rate: float, snapshot_count: int, random: np.random.Generator
) -> tuple[float, ...]:
    onset = int(random.integers(max(1, snapshot_count // 4), max(2, snapshot_count // 2 + 1)))
    age = np.arange(snapshot_count) - onset
    intensity = {
        "from_start": np.ones(snapshot_count),
        "later": age >= 0,
        "ramp": np.maximum(age + 1, 0) / max(1, snapshot_count - onset),
        "intermittent": (age >= 0) & (age % 2 == 0),
        "recovering": (age >= 0) & (age < max(1, snapshot_count // 4)),
    }[timing]
    return tuple((rate * intensity).tolist())

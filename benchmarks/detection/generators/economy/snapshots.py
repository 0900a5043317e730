"""The snapshots of one bank, with their clean counterparts and ground truth."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import polars as pl

from benchmarks.detection.generators.economy.export import Exporter
from benchmarks.detection.generators.economy.faults import FaultInjector
from benchmarks.detection.generators.economy.payments import Economy
from benchmarks.detection.generators.economy.plan import BankPlan
from benchmarks.detection.generators.economy.population import (
    BUSINESS_TYPES,
    WINDOW_DURATION,
    create_population,
    describe_agents,
)

PERIODS_PER_WINDOW = 4


@dataclass(frozen=True, kw_only=True)
class Snapshot:
    """What a bank ingests, and what it should have ingested."""

    bank_id: str
    index: int
    accounts: pl.DataFrame
    true_labels: np.ndarray
    """Whether each row of `accounts` is a mule; `label` is partly missing and noisy."""
    transfers: pl.DataFrame
    clean_transfers: pl.DataFrame
    is_spurious: np.ndarray
    """Whether each row of `transfers` is a duplicate or a phantom."""
    is_append: bool
    """Whether the transfers extend those of the previous snapshot."""
    fault_kind: str | None
    """The defect that affected this snapshot's `transfers`."""
    fault_rate: float
    benign_events: tuple[str, ...]


class _Division:
    """An economy that belongs to the bank from the snapshot `first_index` on."""

    def __init__(
        self,
        plan: BankPlan,
        first_index: int,
        first_agent: int,
        end_time: float,
        random: np.random.Generator,
    ) -> None:
        is_acquired = first_index > 0
        business_type = random.choice(list(BUSINESS_TYPES)) if is_acquired else plan.business_type
        size_factor = random.uniform(0.2, 0.8) if is_acquired else 1
        self.first_index = first_index
        self.first_agent = first_agent
        self.population = create_population(
            BUSINESS_TYPES[business_type],
            int(plan.account_count * size_factor),
            plan.growth_per_window,
            end_time,
            random,
        )
        self.economy = Economy(self.population, random)
        count = len(self.population.role)
        is_mule = self.population.is_mule
        is_reported = random.random(count) < np.where(is_mule, 0.92, 0.0005)
        is_labelled = random.random(count) < random.uniform(0.5, 1)
        self.agents = describe_agents(self.population, random).select(
            agent=first_agent + np.arange(count),
            opened_at=self.population.opened_at,
            is_mule=is_mule,
            label=pl.when(pl.Series(is_labelled)).then(pl.Series(is_reported)).cast(pl.Int16),
            features=pl.struct(pl.all()),
        )

    def simulate_payments(self, start: float, end: float, events: tuple[str, ...]) -> np.ndarray:
        payments = self.economy.simulate_payments(
            start, end, "payday" in events, "fraud_wave" in events
        )
        payments["src"] += self.first_agent
        payments["dst"] += self.first_agent
        return payments

    def select_customers(self, time: float) -> pl.DataFrame:
        return self.agents.filter(self.population.is_customer & (self.population.opened_at < time))


def _list_new_periods(plan: BankPlan, index: int) -> list[tuple[float, float]]:
    """Return the time ranges whose payments first appear in the snapshot `index`."""
    mode = plan.settings.mode
    period = WINDOW_DURATION / PERIODS_PER_WINDOW
    if index == 0 or mode == "disjoint":
        start = index * WINDOW_DURATION
        return [(start + i * period, start + (i + 1) * period) for i in range(PERIODS_PER_WINDOW)]
    step = period if mode == "sliding" else plan.settings.append_fraction * WINDOW_DURATION
    return [(WINDOW_DURATION + (index - 1) * step, WINDOW_DURATION + index * step)]


def _list_events(plan: BankPlan, index: int) -> tuple[str, ...]:
    occurrences = {
        "payday": index == plan.payday_index,
        "merger": index == plan.merger_index,
        "fraud_wave": index == plan.fraud_wave_index,
        "growth": plan.growth_per_window > 0.05,
    }
    return tuple(name for name, occurs in occurrences.items() if occurs)


def generate_snapshots(plan: BankPlan) -> Iterator[Snapshot]:
    """Yield the bank's snapshots in order. The result depends only on `plan`."""
    settings = plan.settings
    seed = [settings.seed, 2, plan.bank_index]
    random = np.random.default_rng(seed)
    exporter = Exporter(plan.bank_index, plan.columns, random)
    # Half of the defects are deterministic: a row that stays in the window stays affected.
    is_deterministic = random.random() < 0.5
    end_time = _list_new_periods(plan, settings.snapshot_count - 1)[-1][1]
    divisions = [_Division(plan, 0, 0, end_time, random)]
    if plan.merger_index is not None:
        first_agent = len(divisions[0].agents)
        divisions.append(_Division(plan, plan.merger_index, first_agent, end_time, random))

    periods: list[tuple[int, np.ndarray]] = []
    for index, rate in enumerate(plan.fault_rates):
        events = _list_events(plan, index)
        active = [division for division in divisions if division.first_index <= index]
        is_append = settings.mode == "append" and index > 0
        for start, end in _list_new_periods(plan, index):
            payments = np.concatenate(
                [each.simulate_payments(start, end, events) for each in active]
            )
            periods.append((int(start), exporter.record_payments(payments)))
        periods = periods[-1:] if is_append else periods[-PERIODS_PER_WINDOW:]
        customers = pl.concat(division.select_customers(end) for division in active)
        account_ids = exporter.convert_account_ids(customers["agent"].to_numpy())
        customers = customers.with_columns(account_id=account_ids).sort("account_id")

        clean_rows = np.concatenate([rows for _, rows in periods])
        rows = exporter.order_rows(clean_rows)
        transfers = clean_transfers = exporter.create_frame(rows)
        if rate > 0:
            batches = periods if is_deterministic else [(index, clean_rows)]
            parts = []
            for key, batch in batches:
                # Phantoms use accounts that were open at the batch's start, to stay repeatable.
                agents = customers.filter(pl.col("opened_at") <= key * is_deterministic)["agent"]
                injector = FaultInjector(
                    agents.to_numpy(), rate, np.random.default_rng([*seed, key + 1])
                )
                part = injector.inject_fault(plan.fault_kind, batch).copy()
                exporter.assign_missing_sequences(part, key)
                parts.append(part)
            rows = exporter.order_rows(np.concatenate(parts))
            transfers = exporter.create_frame(rows)
        yield Snapshot(
            bank_id=plan.bank_id,
            index=index,
            accounts=customers.select("account_id", "label", pl.col("features").struct.unnest()),
            true_labels=customers["is_mule"].to_numpy(),
            transfers=transfers,
            clean_transfers=clean_transfers,
            is_spurious=rows["is_spurious"].copy(),
            is_append=is_append,
            fault_kind=plan.fault_kind if rate > 0 else None,
            fault_rate=rate,
            benign_events=events,
        )

"""The true transfers of one bank over the whole observed period."""

import numpy as np

from .population import CIRCLE_SIZE, Population
from .rows import build_rows
from .schedule import DAY, HOUR, PAY_PERIOD, PAYROLL_DURATION, Schedule, draw_times

COMMON_AMOUNTS = np.array([2.5, 4.99, 5, 9.99, 10, 15, 20, 25, 30, 50, 100, 200, 500])


class NodeSampler:
    """Draws nodes in proportion to `weights`, by side (0 own, 1 external) and by region."""

    def __init__(self, population: Population, weights: np.ndarray) -> None:
        self.region_count = int(population.region.max()) + 1
        side = np.arange(len(weights)) >= population.own_count
        group = (side * self.region_count + population.region).astype(np.int8)
        self.order = group.argsort(kind="stable")
        self.cumulative = weights[self.order].cumsum()
        self.bounds = np.append(0, np.bincount(group, weights).cumsum())

    def draw_nodes(
        self, rng: np.random.Generator, side: np.ndarray, region: np.ndarray | int = -1
    ) -> np.ndarray:
        """A `region` of -1 selects the whole side."""
        first = side * self.region_count + np.maximum(region, 0)
        last = first + np.where(region < 0, self.region_count, 1)
        low, high = self.bounds[first], self.bounds[last]
        indices = self.cumulative.searchsorted(low + (high - low) * rng.random(len(side)))
        return self.order[np.minimum(indices, len(self.order) - 1)]


class PaymentModel:
    def __init__(self, rng: np.random.Generator, population: Population, schedule: Schedule):
        self.rng, self.population, self.schedule = rng, population, schedule
        self.payers = NodeSampler(population, population.activity)
        self.payees = NodeSampler(population, population.popularity)
        mean = population.business.cross_bank_share
        self.cross_bank_share = rng.beta(12 * mean, 12 * (1 - mean))
        self.locality = rng.uniform(0.3, 0.9)
        self.log_price = rng.normal(population.business.log_amount, 0.7, len(population.region))

    def draw_payments(self, count: int, locality: float) -> np.ndarray:
        """Draw independent (src, dst, amount) rows with no time."""
        rng, population, business = self.rng, self.population, self.population.business
        is_cross_bank = rng.random(count) < self.cross_bank_share
        is_outgoing = rng.random(count) < business.outgoing_share
        src = self.payers.draw_nodes(rng, is_cross_bank & ~is_outgoing)
        region = np.where(rng.random(count) < locality, population.region[src], -1)
        dst = self.payees.draw_nodes(rng, is_cross_bank & is_outgoing, region)
        is_peer = ~is_cross_bank & (rng.random(count) < business.peer_share * locality)
        peers = src[is_peer] // CIRCLE_SIZE * CIRCLE_SIZE
        dst[is_peer] = peers + rng.integers(CIRCLE_SIZE, size=len(peers))
        amount = np.exp(self.log_price[dst] + 0.2 * population.income[src] + rng.normal(size=count))
        is_common = rng.random(count) < 0.2
        amount[is_common] = rng.choice(COMMON_AMOUNTS, is_common.sum())
        return build_rows(src, dst, amount, np.zeros(count))

    def draw_unscheduled(self) -> np.ndarray:
        """Payments along lasting relationships, and one-off payments."""
        rng, business = self.rng, self.population.business
        row_count = 0.85 * self.population.rows_per_window
        times = draw_times(rng, self.schedule, row_count, business.weekend_factor)
        share = rng.beta(15 * business.habitual_share, 15 * (1 - business.habitual_share))
        is_habitual = rng.random(len(times)) < share
        relationship_count = int(row_count * share / rng.uniform(0.8, 4)) + 1
        relationships = self.draw_payments(relationship_count, self.locality)
        frequency = rng.lognormal(0, 1, relationship_count)
        counts = rng.multinomial(is_habitual.sum(), frequency / frequency.sum())
        indices = rng.permutation(np.repeat(np.arange(relationship_count), counts))
        habitual = relationships.take(indices)
        has_variable_amount = rng.random(relationship_count) > rng.uniform(0.1, 0.4)
        habitual["amount"] *= np.exp(
            rng.normal(0, 0.4, len(indices)) * has_variable_amount[indices]
        )
        habitual["time"] = times[is_habitual]
        one_off = self.draw_payments(len(times) - len(habitual), 0.7 * self.locality)
        one_off["time"] = times[~is_habitual]
        return np.concatenate([habitual, one_off])

    def draw_standing_orders(self) -> np.ndarray:
        """Weekly and monthly orders with fixed amounts, posted in one batch a day."""
        rng, schedule = self.rng, self.schedule
        batch_time = rng.integers(1, 9) * HOUR
        parts = []
        for period, share in ((7 * DAY, rng.uniform(0, 0.04)), (PAY_PERIOD, rng.uniform(0, 0.1))):
            count = int(share * self.population.rows_per_window * period / schedule.window)
            orders = self.draw_payments(count, self.locality)
            first_times = rng.integers(period // DAY, size=count) * DAY + batch_time
            for offset in np.arange(0, schedule.ends[-1], period):
                orders["time"] = first_times + offset
                parts.append(orders.copy())
        return np.concatenate(parts)

    def draw_payroll(self) -> np.ndarray:
        """Each employer pays all its employees with one timestamp."""
        rng, population = self.rng, self.population
        consumers = np.flatnonzero(~population.is_business[: population.own_count])
        count = min(len(consumers) * rng.uniform(0.2, 0.7), 0.2 * population.rows_per_window)
        employees = rng.choice(consumers, int(count), replace=False)
        employers = NodeSampler(population, population.popularity * (population.is_business + 1e-3))
        is_external = rng.random(len(employees)) < self.cross_bank_share
        src = employers.draw_nodes(rng, is_external, population.region[employees])
        salary = np.exp(7.7 + 0.4 * population.income[employees])
        delay = (rng.random(len(population.region)) * PAYROLL_DURATION)[src]
        paydays = self.schedule.paydays
        return np.concatenate([build_rows(src, employees, salary, day + delay) for day in paydays])

    def draw_fraud(self, mules: np.ndarray, count: int, start: float, end: float) -> np.ndarray:
        """Unrelated victims pay `mules`, which forward most payments to a few other accounts."""
        rng, population = self.rng, self.population
        victims = self.payers.draw_nodes(rng, rng.random(count) < self.cross_bank_share)
        amount, times = rng.lognormal(5.8, 1, count), rng.uniform(start, end, count)
        received = build_rows(victims, rng.choice(mules, count), amount, times)
        sources = received[rng.random(count) < 0.6]
        exits = rng.integers(population.own_count, len(population.region), len(mules))
        targets = rng.choice(np.append(exits, mules[: len(mules) // 3]), len(sources))
        times = sources["time"] + rng.exponential(2 * HOUR, len(sources))
        forwarded = build_rows(sources["dst"], targets, 0.95 * sources["amount"], times)
        return np.concatenate([received, forwarded])

    def draw_follow_ups(self, rows: np.ndarray) -> np.ndarray:
        """Refunds and repayments, and legitimate repeats such as two tickets paid separately."""
        rng = self.rng
        returns = rows.take(rng.integers(len(rows), size=int(len(rows) * rng.uniform(0.005, 0.05))))
        returns["src"], returns["dst"] = returns["dst"].copy(), returns["src"].copy()
        returns["time"] += rng.exponential(DAY, len(returns))
        repeat_share = min(0.06, rng.lognormal(np.log(0.006), 1.1))
        repeats = rows.take(rng.integers(len(rows), size=int(len(rows) * repeat_share)))
        is_delayed = rng.random(len(repeats)) < rng.uniform(0.3, 0.9)
        repeats["time"] += is_delayed * rng.exponential(300, len(repeats))
        return np.concatenate([returns, repeats])


def build_ledger(
    rng: np.random.Generator, population: Population, schedule: Schedule
) -> tuple[np.ndarray, np.ndarray]:
    """Return the rows in time order, and the time each own account became a mule (or infinity)."""
    model = PaymentModel(rng, population, schedule)
    start, end = schedule.starts[0], schedule.ends[-1]
    unscheduled = model.draw_unscheduled()
    parts = [unscheduled, model.draw_follow_ups(unscheduled)]
    parts += [model.draw_standing_orders(), model.draw_payroll()]

    # A campaign is (first time, last time, share of accounts, share of rows).
    campaigns = [(start, end, rng.uniform(0.005, 0.025), rng.uniform(0.002, 0.012))]
    if population.event == "fraud_wave":
        wave_end = schedule.ends[min(population.event_index + 1, len(schedule.ends) - 1)]
        intensity = rng.uniform(0.015, 0.06)
        campaigns.append((population.event_time, wave_end, 0.4 * intensity, intensity))
    mule_times = np.full(population.own_count, np.inf)
    for first, last, account_share, row_share in campaigns:
        mules = rng.integers(population.own_count, size=int(account_share * population.own_count))
        mule_times[mules] = np.minimum(mule_times[mules], first)
        count = int(row_share * population.rows_per_window * (last - first) / schedule.window)
        parts.append(model.draw_fraud(mules, count, first, last))

    rows = np.concatenate(parts)
    src, dst, times = rows["src"], rows["dst"], rows["time"]
    earliest = np.maximum(np.maximum(population.created[src], population.created[dst]), start)
    indices = np.flatnonzero((times >= earliest) & (times < end) & (src != dst))
    rows = rows.take(indices[times[indices].argsort()])
    rows["amount"] = np.maximum(rows["amount"].round(2), 0.01)
    rows["key"] = np.arange(len(rows))
    return rows, mule_times

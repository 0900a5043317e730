"""The payments that a population makes: standing orders, habits, exploration and fraud."""

import numpy as np

from benchmarks.detection.generators.economy.population import (
    BILLER,
    DAY,
    EMPLOYER,
    HOUSEHOLD,
    MERCHANT,
    WINDOW_DURATION,
    Population,
)

PAYMENT = np.dtype([("src", "i8"), ("dst", "i8"), ("amount", "f8"), ("time", "f8")])


def _create_payments(
    src: np.ndarray, dst: np.ndarray, amount: np.ndarray, time: np.ndarray
) -> np.ndarray:
    payments = np.empty(len(src), PAYMENT)
    payments["src"], payments["dst"], payments["amount"], payments["time"] = src, dst, amount, time
    return payments


class Economy:
    """The lasting relationships of a population. Only payments that the bank sees are made."""

    def __init__(self, population: Population, random: np.random.Generator) -> None:
        self.population = population
        self._random = random
        self._distance = np.exp(random.uniform(np.log(0.003), np.log(0.08)))
        self._density = random.lognormal(0, 0.35)
        self._exploration_share = random.uniform(0.08, 0.45)
        self._fixed_price_share = random.uniform(0.05, 0.5)
        self._double_payment_share = random.choice([0.0005, 0.003, 0.02], p=[0.5, 0.35, 0.15])
        self._refund_share = random.uniform(0.002, 0.04)
        self._households = population.find_agents(HOUSEHOLD)
        self._price = random.lognormal(3.2, 0.9, len(population.role))
        self._standing_orders = self._create_standing_orders()
        self._habits = self._create_habits()
        self._habit_lifetime = random.uniform(3, 20) * WINDOW_DURATION
        self._habit_phase = random.random(len(self._habits))

    def simulate_payments(
        self, start: float, end: float, is_payday: bool, is_fraud_wave: bool
    ) -> np.ndarray:
        """Return the payments with `start <= time < end`, in no particular order."""
        random, population = self._random, self.population
        intensity = (end - start) / WINDOW_DURATION * self._density * random.lognormal(0, 0.04)
        spending = intensity * (1.4 if is_payday else 1)
        purchases = np.concatenate(
            [self._follow_habits(spending, start), self._create_one_off_purchases(spending)]
        )
        purchases["time"] = random.uniform(start, end, len(purchases))
        refunds = purchases[random.random(len(purchases)) < self._refund_share]
        refund_times = refunds["time"] + random.exponential(DAY, len(refunds))
        parts = [
            purchases,
            purchases[random.random(len(purchases)) < self._double_payment_share],
            _create_payments(refunds["dst"], refunds["src"], refunds["amount"], refund_times),
            self._execute_standing_orders(start, end),
            self._create_laundering_payments(start, end, 6.0 if is_fraud_wave else 1.0),
        ]
        if is_payday:
            parts.append(self._pay_bonuses(start, end))
        payments = self._keep_visible(np.concatenate(parts))
        opened_at = np.maximum(
            population.opened_at[payments["src"]], population.opened_at[payments["dst"]]
        )
        return payments[(payments["time"] < end) & (opened_at <= payments["time"])]

    def _keep_visible(self, payments: np.ndarray) -> np.ndarray:
        is_customer = self.population.is_customer
        return payments[is_customer[payments["src"]] | is_customer[payments["dst"]]]

    def _create_standing_orders(self) -> np.ndarray:
        """Return salaries and bills. `time` is the offset in the billing cycle."""
        random, population, households = self._random, self.population, self._households
        workers = households[random.random(len(households)) < random.uniform(0.2, 0.7)]
        employers = population.choose_nearby(workers, EMPLOYER, 2 * self._distance, random)
        payers = np.repeat(households, random.poisson(random.uniform(0.3, 1.5), len(households)))
        billers = population.choose_nearby(payers, BILLER, 4 * self._distance, random)
        payroll_offset = random.uniform(0, WINDOW_DURATION, len(population.role))
        salary = np.exp(7.7 + 0.4 * population.wealth[workers])
        bill_offset = random.uniform(0, WINDOW_DURATION, len(payers))
        salaries = _create_payments(employers, workers, salary, payroll_offset[employers])
        bills = _create_payments(payers, billers, 3 * self._price[billers].round(), bill_offset)
        return self._keep_visible(np.concatenate([salaries, bills]))

    def _execute_standing_orders(self, start: float, end: float) -> np.ndarray:
        orders = self._standing_orders.copy()
        orders["time"] = start + (orders["time"] - start) % WINDOW_DURATION
        return orders[orders["time"] < end]

    def _pay_bonuses(self, start: float, end: float) -> np.ndarray:
        orders = self._standing_orders
        salaries = orders[self.population.role[orders["src"]] == EMPLOYER]
        share = min(1.0, 4 * (end - start) / WINDOW_DURATION)
        bonuses = salaries[self._random.random(len(salaries)) < share]
        bonuses["amount"] *= self._random.uniform(0.2, 1, len(bonuses))
        bonuses["time"] = self._random.uniform(start, min(end, start + DAY), len(bonuses))
        return bonuses

    def _create_habits(self) -> np.ndarray:
        """Return shopping, social and supply ties. `time` is the expected count per window."""
        random, population, households = self._random, self.population, self._households
        rates = population.business_type
        shoppers = np.repeat(households, 1 + random.poisson(2, len(households)))
        shops = population.choose_nearby(shoppers, MERCHANT, self._distance, random)
        # Friends are near each other in household order, which closes triangles.
        ranks = np.repeat(np.arange(len(households)), random.poisson(2.5, len(households)))
        offsets = random.geometric(random.uniform(0.1, 0.4), len(ranks))
        friend_ranks = (ranks + offsets * random.choice([-1, 1], len(ranks))) % len(households)
        businesses = np.flatnonzero(population.role != HOUSEHOLD)
        supplier_counts = 1 + random.poisson(2 * np.sqrt(population.size[businesses]))
        buyers = np.repeat(businesses, supplier_counts)
        suppliers = population.choose_nearby(buyers, EMPLOYER, 5 * self._distance, random)
        shopping_rate = rates.shopping_rate * (1 - self._exploration_share) / 3
        parts = []
        for src, dst, amount_factor, rate in (
            (shoppers, shops, 1, shopping_rate),
            (households[ranks], households[friend_ranks], 2, rates.social_rate / 2.5),
            (buyers, suppliers, 60, rates.supply_rate / 3),
        ):
            expected_counts = rate * population.activity[src] * random.gamma(0.8, 1.25, len(src))
            amounts = amount_factor * self._price[dst] * np.exp(0.2 * population.wealth[src])
            parts.append(_create_payments(src, dst, amounts, expected_counts))
        return self._keep_visible(np.concatenate(parts))

    def _follow_habits(self, intensity: float, time: float) -> np.ndarray:
        random = self._random
        is_active = (self._habit_phase + time / self._habit_lifetime) % 1 < 0.85
        counts = random.poisson(self._habits["time"] * is_active * intensity)
        payments = np.repeat(self._habits, counts)
        is_variable = random.random(len(payments)) > self._fixed_price_share
        payments["amount"] = np.where(
            is_variable,
            payments["amount"] * random.lognormal(0, 0.6, len(payments)),
            np.ceil(payments["amount"] / 5) * 5,
        )
        return payments

    def _create_one_off_purchases(self, intensity: float) -> np.ndarray:
        """Return purchases from distant merchants and from private sellers."""
        random, population, households = self._random, self.population, self._households
        rate = population.business_type.shopping_rate * self._exploration_share * intensity
        src = np.repeat(households, random.poisson(rate * population.activity[households]))
        dst = population.choose_nearby(src, MERCHANT, 4 * self._distance, random)
        is_private = random.random(len(src)) < 0.1
        sellers = households[::12]
        dst[is_private] = random.choice(sellers, is_private.sum())
        amounts = self._price[dst] * random.lognormal(0.3, 0.8, len(src))
        return self._keep_visible(_create_payments(src, dst, amounts, np.zeros(len(src))))

    def _create_laundering_payments(self, start: float, end: float, intensity: float) -> np.ndarray:
        """Return scam payments to mules, which forward them twice within their ring."""
        random, population = self._random, self.population
        mules = np.flatnonzero(population.is_mule)
        if len(mules) == 0:
            return np.empty(0, PAYMENT)
        count = random.poisson(1.6 * len(mules) * intensity * (end - start) / WINDOW_DURATION)
        susceptibility = np.exp(0.04 * population.age + 0.4 * population.wealth)[self._households]
        src = random.choice(self._households, count, p=susceptibility / susceptibility.sum())
        ranks = random.integers(len(mules), size=count)
        amounts = random.lognormal(5.0, 1.1, count)
        times = random.uniform(start, end, count)
        hops = []
        for _ in range(3):
            hops.append(_create_payments(src, mules[ranks], amounts, times))
            is_forwarded = random.random(len(ranks)) < 0.5
            ranks, amounts, times = ranks[is_forwarded], amounts[is_forwarded], times[is_forwarded]
            src = mules[ranks]
            ranks = (ranks + random.integers(1, 5, len(ranks))) % len(mules)
            amounts = amounts * random.uniform(0.85, 0.98, len(ranks))
            times = times + random.exponential(0.1 * DAY, len(ranks))
        return np.concatenate(hops)

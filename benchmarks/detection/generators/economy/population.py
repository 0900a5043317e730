"""The agents of one regional economy, some of which hold their account at the bank."""

from dataclasses import dataclass

import numpy as np
import polars as pl

DAY = 86_400.0
WINDOW_DURATION = 28 * DAY
HOUSEHOLD, MERCHANT, EMPLOYER, BILLER = range(4)


@dataclass(frozen=True)
class BusinessType:
    """What distinguishes one kind of bank. Tuples are indexed by agent role."""

    role_shares: tuple[float, float, float, float]
    market_shares: tuple[float, float, float, float]
    shopping_rate: float
    social_rate: float
    supply_rate: float


BUSINESS_TYPES = {
    "retail": BusinessType((0.92, 0.05, 0.02, 0.01), (0.6, 0.4, 0.3, 0.3), 7.0, 1.5, 4.0),
    "cooperative": BusinessType((0.88, 0.07, 0.03, 0.02), (0.9, 0.9, 0.8, 0.7), 4.0, 2.0, 3.0),
    "wallet": BusinessType((0.97, 0.02, 0.005, 0.005), (0.5, 0.15, 0.02, 0.02), 2.5, 7.0, 1.0),
    "commercial": BusinessType((0.4, 0.3, 0.27, 0.03), (0.15, 0.5, 0.6, 0.4), 2.0, 0.5, 12.0),
    "acquirer": BusinessType((0.75, 0.22, 0.02, 0.01), (0.08, 0.7, 0.1, 0.1), 7.0, 0.5, 3.0),
    "savings": BusinessType((0.95, 0.02, 0.02, 0.01), (0.3, 0.05, 0.1, 0.1), 0.8, 0.6, 2.0),
}


@dataclass(frozen=True)
class Population:
    """Agents ordered by their position on a circle of towns. Arrays are indexed by agent."""

    business_type: BusinessType
    position: np.ndarray
    role: np.ndarray
    size: np.ndarray
    """How strongly the agent attracts counterparties."""
    wealth: np.ndarray
    age: np.ndarray
    activity: np.ndarray
    is_customer: np.ndarray
    is_mule: np.ndarray
    opened_at: np.ndarray

    def find_agents(self, role: int) -> np.ndarray:
        """Return the indices of the agents that have `role`."""
        return np.flatnonzero(self.role == role)

    def choose_nearby(
        self, agents: np.ndarray, role: int, distance: float, random: np.random.Generator
    ) -> np.ndarray:
        """Return a counterparty of `role` for each agent, by a gravity model."""
        candidates = self.find_agents(role)
        cumulative_size = np.cumsum(self.size[candidates])
        targets = (self.position[agents] + distance * random.standard_cauchy(len(agents))) % 1
        indices = np.searchsorted(cumulative_size, targets * cumulative_size[-1])
        return candidates[np.minimum(indices, len(candidates) - 1)]


def create_population(
    business_type: BusinessType,
    account_count: int,
    growth_per_window: float,
    end_time: float,
    random: np.random.Generator,
) -> Population:
    """Return an economy in which about `account_count` agents are customers at time 0."""
    role_shares = np.array(business_type.role_shares) * random.lognormal(0, 0.25, 4)
    role_shares /= role_shares.sum()
    market_shares = np.array(business_type.market_shares) ** random.uniform(0.7, 1.3)
    growth_factor = 1 + growth_per_window * end_time / WINDOW_DURATION
    count = int(account_count * growth_factor / (role_shares @ market_shares))
    role = random.choice(4, count, p=role_shares)
    role[random.choice(count, 8, replace=False)] = np.arange(8) % 4
    is_customer = random.random(count) < market_shares[role]
    is_new = is_customer & (random.random(count) > 1 / growth_factor)
    position = np.sort(random.random(count))
    wealth = 0.6 * np.sin(2 * np.pi * position * random.integers(2, 9)) + random.normal(size=count)
    age = np.clip(44 + 5 * wealth + random.normal(0, 15, count), 18, 95)
    recruitment_odds = np.exp(-0.4 * wealth - 0.02 * (age - 44)) * (role <= MERCHANT)
    mule_probability = random.uniform(0.008, 0.03) * recruitment_odds / recruitment_odds.mean()
    is_dormant = random.random(count) < random.uniform(0.02, 0.3)
    spread = random.uniform(0.4, 1.1)
    return Population(
        business_type=business_type,
        position=position,
        role=role,
        size=np.where(role == HOUSEHOLD, 1, random.lognormal(0, random.uniform(0.7, 2), count)),
        wealth=wealth,
        age=age,
        activity=random.lognormal(0.2 * wealth - spread**2 / 2, spread) * (1 - 0.97 * is_dormant),
        is_customer=is_customer,
        is_mule=random.random(count) < mule_probability,
        opened_at=np.where(
            is_new, random.uniform(0, end_time, count), -random.exponential(2000 * DAY, count)
        ),
    )


def describe_agents(population: Population, random: np.random.Generator) -> pl.DataFrame:
    """Return each agent's features: noisy, heavy-tailed, partly missing and bank-specific."""
    count = len(population.role)
    angle = 2 * np.pi * population.position
    location_noise = random.uniform(0.02, 0.4)
    scale = population.wealth + np.log(population.size) + random.normal(0, 0.4)
    income = np.exp(10.3 + 0.5 * scale + random.normal(0, 0.4, count))
    features = {
        "age_years": population.age.round(),
        "tenure_days": np.maximum(-population.opened_at / DAY, 0) * (1 - 0.4 * population.is_mule),
        "balance": np.exp(7 + scale + random.normal(0, 1.2, count)),
        "declared_income": np.where(random.random(count) < random.uniform(0, 0.4), np.nan, income),
        "is_business": population.role != HOUSEHOLD,
        "latitude": np.sin(angle) + random.normal(0, location_noise, count),
        "longitude": np.cos(angle) + random.normal(0, location_noise, count),
        "login_count": random.poisson(
            6 * np.sqrt(population.activity) * random.gamma(2, 0.5, count)
            + 1.5 * population.is_mule
        ),
    }
    return pl.DataFrame({name: values.astype(np.float32) for name, values in features.items()})

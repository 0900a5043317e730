"""One bank's business profile, its accounts and their counterparties at other banks."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from .schedule import DAY, Schedule

CIRCLE_SIZE = 8
MAX_BASE_ROW_COUNT = 95_000


class BusinessType(NamedTuple):
    probability: float
    business_share: float  # Of the bank's accounts.
    cross_bank_share: float  # Of its rows.
    outgoing_share: float  # Of its cross-bank rows.
    habitual_share: float  # Of its unscheduled payments.
    peer_share: float  # Of its internal payments.
    weekend_factor: float
    rows_per_account: float
    log_amount: float


BUSINESS_TYPES = {
    "retail": BusinessType(0.35, 0.07, 0.60, 0.70, 0.60, 0.25, 0.8, 7, 3.5),
    "cooperative": BusinessType(0.20, 0.08, 0.25, 0.60, 0.75, 0.35, 0.6, 5, 3.7),
    "wallet": BusinessType(0.15, 0.02, 0.45, 0.55, 0.45, 0.70, 1.1, 8, 2.9),
    "acquirer": BusinessType(0.10, 0.70, 0.92, 0.10, 0.30, 0.05, 1.0, 16, 3.2),
    "corporate": BusinessType(0.12, 0.60, 0.75, 0.55, 0.80, 0.15, 0.1, 10, 6.8),
    "savings": BusinessType(0.08, 0.02, 0.85, 0.40, 0.85, 0.50, 0.4, 3, 5.5),
}


@dataclass(frozen=True)
class Population:
    """Arrays are indexed by node. The first `own_count` nodes are or become own accounts."""

    business: BusinessType
    rows_per_window: float
    own_count: int
    region: np.ndarray
    is_business: np.ndarray
    income: np.ndarray
    activity: np.ndarray  # Weight as a payer.
    popularity: np.ndarray  # Weight as a payee.
    created: np.ndarray  # The node takes part in no transfer before this time.
    joined: np.ndarray  # The node enters the accounts table; infinity for an external node.
    event: str | None
    event_index: int
    event_time: float


def draw_weights(rng: np.random.Generator, law: str, spread: float, count: int) -> np.ndarray:
    if law == "pareto":
        weights = np.minimum(1 + rng.pareto(2.2 / spread, count), count / 10)
    elif law == "lognormal":
        weights = rng.lognormal(0, 0.9 * spread, count)
    else:
        weights = rng.gamma(3 / spread, 1, count)
    return weights / weights.mean()


def build_population(rng: np.random.Generator, schedule: Schedule) -> Population:
    types = list(BUSINESS_TYPES.values())
    business = types[rng.choice(len(types), p=[entry.probability for entry in types])]
    initial_count = int(1000 * 40 ** rng.beta(0.9, 1.4))
    density = max(2, business.rows_per_account * rng.lognormal(-0.15, 0.5))

    event, event_index, event_time = None, 0, np.inf
    if len(schedule.ends) > 1:
        event = [None, "growth", "merger", "fraud_wave"][rng.choice(4, p=[0.73, 0.1, 0.05, 0.12])]
        event_index = int(rng.integers(1, len(schedule.ends)))
        event_time = schedule.ends[event_index - 1]
    start, end = schedule.starts[0], schedule.ends[-1]
    organic_growth = min(0.3, rng.uniform(0, 0.001) * (end - start) / DAY)
    organic = rng.uniform(start, end, int(initial_count * organic_growth))
    added = np.empty(0)
    if event == "growth":
        added_count = int(initial_count * rng.uniform(0.1, 0.35))
        added = event_time + rng.random(added_count) * schedule.window / 2
    elif event == "merger":
        added = np.full(int(initial_count * rng.uniform(0.2, 0.6)), event_time)
    own_count = initial_count + len(organic) + len(added)
    external_count = int(initial_count * rng.uniform(1, 4))
    node_count = own_count + external_count
    joined = np.concatenate(
        [np.full(initial_count, -np.inf), organic, added, np.full(external_count, np.inf)]
    )
    created = np.where(np.isfinite(joined), joined, -np.inf)

    region_count = int(rng.integers(3, 25))
    circle = np.arange(node_count) // CIRCLE_SIZE
    region_shares = rng.dirichlet(np.full(region_count, 2))
    region = rng.choice(region_count, circle[-1] + 1, p=region_shares)[circle]
    business_share = np.full(node_count, 0.1)
    business_share[:own_count] = business.business_share * rng.uniform(0.7, 1.3)
    usage = np.where(rng.random(node_count) < rng.uniform(0.03, 0.3), 0.02, 1.0)  # Dormancy.
    if event == "merger":
        # The acquired accounts existed before, as another bank's, with another customer mix.
        acquired = slice(own_count - len(added), own_count)
        created[acquired] = -np.inf
        region[acquired] %= 3
        business_share[acquired] = types[rng.integers(len(types))].business_share
        usage[acquired] *= rng.uniform(0.6, 1.3)
    # Every region needs a payee on each side.
    region[:region_count] = region[-region_count:] = np.arange(region_count)

    is_business = rng.random(node_count) < business_share
    income = rng.normal(0, 0.4, region_count)[region] + rng.normal(0, 0.5, circle[-1] + 1)[circle]
    income += rng.normal(0, 0.75, node_count)
    law = str(rng.choice(["pareto", "lognormal", "gamma"], p=[0.45, 0.4, 0.15]))
    spread = rng.uniform(0.8, 1.3)
    activity = draw_weights(rng, law, spread, node_count) * np.exp(0.25 * income) * usage
    business_size = draw_weights(rng, law, 1.5 * spread, node_count) * rng.uniform(8, 40)
    popularity = np.sqrt(activity) * np.where(is_business, business_size, 1)
    activity *= np.where(is_business, np.sqrt(business_size), 1)
    return Population(
        business=business,
        rows_per_window=min(initial_count * density, MAX_BASE_ROW_COUNT)
        * (own_count / initial_count),
        own_count=own_count,
        region=region,
        is_business=is_business,
        income=income,
        activity=activity,
        popularity=popularity,
        created=created,
        joined=joined,
        event=event,
        event_index=event_index,
        event_time=event_time,
    )

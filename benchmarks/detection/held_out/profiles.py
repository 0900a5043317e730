"""Bank profiles, and the accounts and external counterparties drawn from them."""

import math
from dataclasses import dataclass

import numpy as np
import polars as pl

from .consortium import DAY, Calendar
from .sampling import Floats, draw_log_uniform

MAXIMUM_WINDOW_ROWS = 1_000_000

# Name: (probability, share of business accounts, row shares of `payments.DISCRETIONARY_CHANNELS`).
BUSINESS_TYPES = {
    "retail": (0.35, 0.08, (0.55, 0.25, 0.10, 0.10)),
    "cooperative": (0.20, 0.12, (0.40, 0.35, 0.10, 0.15)),
    "wallet": (0.15, 0.03, (0.25, 0.70, 0.04, 0.01)),
    "commercial": (0.15, 0.70, (0.03, 0.02, 0.10, 0.85)),
    "acquirer": (0.08, 0.60, (0.02, 0.02, 0.86, 0.10)),
    "private": (0.07, 0.25, (0.20, 0.35, 0.02, 0.43)),
}


@dataclass(frozen=True)
class Profile:
    account_count: int
    business_share: float
    channel_shares: Floats
    rows_per_account: float
    external_share: float
    degree_law: str
    homophily: float
    exploration: float
    scheduled_share: float
    fraud_share: float


def draw_profile(rng: np.random.Generator) -> Profile:
    business_types = list(BUSINESS_TYPES.values())
    type_index = rng.choice(len(business_types), p=[entry[0] for entry in business_types])
    _, business_share, channel_shares = business_types[type_index]
    account_count = int(min(1_000 + rng.lognormal(np.log(3_000), 1.4), 200_000))
    return Profile(
        account_count=account_count,
        business_share=business_share * rng.uniform(0.7, 1.3),
        channel_shares=rng.dirichlet(30 * np.array(channel_shares) + 0.2),
        rows_per_account=min(draw_log_uniform(rng, 2, 30), MAXIMUM_WINDOW_ROWS / account_count),
        external_share=0.05 + 0.9 * rng.beta(1.8, 1.4),
        degree_law=str(rng.choice(["pareto", "lognormal", "gamma"], p=[0.45, 0.4, 0.15])),
        homophily=rng.uniform(0.2, 0.85),
        exploration=draw_log_uniform(rng, 0.4, 2.0),
        scheduled_share=rng.uniform(0.15, 0.8),
        fraud_share=draw_log_uniform(rng, 0.005, 0.03),
    )


def draw_activity(rng: np.random.Generator, degree_law: str, count: int) -> Floats:
    if degree_law == "pareto":
        return 0.2 + rng.pareto(rng.uniform(1.3, 2.8), count)
    if degree_law == "lognormal":
        return rng.lognormal(0, rng.uniform(0.7, 1.6), count)
    return 0.05 + rng.gamma(rng.uniform(1.0, 4.0), size=count)


def draw_features(
    rng: np.random.Generator, profile: Profile, parties: pl.DataFrame
) -> dict[str, Floats]:
    """Draw features that depend noisily on position, activity, segment and fraud status."""
    count = parties.height
    position, is_business, is_mule = (
        parties[name].to_numpy() for name in ("position", "is_business", "is_mule")
    )

    def mix_with_noise(signal: Floats, correlation: float) -> Floats:
        standardized: Floats = (signal - signal.mean()) / signal.std()
        return correlation * standardized + math.sqrt(1 - correlation**2) * rng.normal(size=count)

    def draw_local_trait(knot_count: int) -> Floats:
        field = np.interp(position, np.linspace(0, 1, knot_count), rng.normal(size=knot_count))
        return mix_with_noise(field, profile.homophily)

    wealth, age = draw_local_trait(40), draw_local_trait(200)
    usage = mix_with_noise(np.log(parties["activity"].to_numpy()), rng.uniform(0.3, 0.8))
    return {
        "is_business": is_business.astype(np.float64),
        "holder_age": np.clip(rng.uniform(30, 55) + 14 * age - 6 * is_mule, 18, 95).round(),
        "tenure_years": np.exp(rng.uniform(0.5, 2) + 0.7 * mix_with_noise(age, 0.5) - is_mule),
        "log_income": rng.normal(10, 0.4) + 0.6 * wealth + 0.25 * usage + 1.5 * is_business,
        "log_balance": rng.normal(7.5, 0.6) + 1.5 * mix_with_noise(wealth + 0.5 * usage, 0.7),
        "product_count": 1.0 + rng.poisson(np.exp(0.3 * usage)),
        "log_area_density": rng.normal(6.5, 0.8) + draw_local_trait(12),
        "risk_score": 1 / (1 + np.exp(2 - rng.normal(size=count) - is_mule + 0.3 * wealth)),
    }


def draw_parties(
    rng: np.random.Generator, profile: Profile, calendar: Calendar, growth_start: int | None
) -> pl.DataFrame:
    """Draw the accounts, then the external parties. `position` is a latent social coordinate.

    With `growth_start`, a campaign opens accounts from that time to the end of the calendar.
    """
    span = calendar.end - calendar.start
    turnover = min(0.3, draw_log_uniform(rng, 0.005, 0.03) * span / (28 * DAY))
    opening_times = [
        np.full(profile.account_count, -np.inf),
        rng.uniform(calendar.start, calendar.end, int(turnover * profile.account_count)),
    ]
    if growth_start is not None:
        step_growth = rng.uniform(0.03, 0.12) * (0.2 if calendar.mode == "append" else 1.0)
        growth = min(1.0, step_growth * (calendar.end - growth_start) / calendar.step)
        opening_times.append(
            rng.uniform(growth_start, calendar.end, int(growth * profile.account_count))
        )
    internal_count = sum(map(len, opening_times))
    opening_times.append(np.full(int(internal_count * rng.uniform(1, 4)), -np.inf))
    opened = np.concatenate(opening_times)
    count = len(opened)

    is_internal = np.arange(count) < internal_count
    is_business = rng.random(count) < np.where(is_internal, profile.business_share, 0.1)
    activity = draw_activity(rng, profile.degree_law, count)
    activity[is_business] **= 1.3
    activity = np.minimum(activity, 0.03 * activity[is_internal].sum())
    is_dormant = rng.random(count) < rng.uniform(0.02, 0.3)
    is_closing = rng.random(count) < turnover
    parties = pl.DataFrame(
        {
            "is_internal": is_internal,
            "is_business": is_business,
            "is_mule": is_internal & (rng.random(count) < profile.fraud_share),
            "position": rng.random(count),
            "activity": np.where(is_dormant, 0.02, 1.0) * activity,
            "opened": opened,
            "closed": np.where(is_closing, calendar.start + span * rng.random(count), np.inf),
            "first_snapshot": np.searchsorted(calendar.ends, opened, side="right"),
        }
    )
    return parties.with_columns(
        features=pl.DataFrame(draw_features(rng, profile, parties)).to_struct()
    )

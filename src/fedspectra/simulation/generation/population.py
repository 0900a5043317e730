"""The accounts of all banks: latent traits, features and labels.

Every account has a position on a circle that all banks share. It stands for region and customer
segment: accounts mostly pay accounts near them, and four features are noisy functions of it.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.simulation.generation.profiles import BankProfile, Business
from fedspectra.simulation.generation.settings import WINDOW_SECONDS, GenerationSettings

_MAX_DISTANCE = 0.12
"""The scale of the largest community, as a share of the circle."""


@dataclass(frozen=True)
class Population:
    """Arrays over all accounts. The accounts of one business are contiguous."""

    businesses: list[Business]
    business_offsets: Int64Array
    bank_indices: NDArray[np.int16]
    first_snapshot_indices: Int64Array
    """The first snapshot whose accounts table has the account."""
    merger_indices: NDArray[np.int16]
    """The snapshot in which the account's bank is acquired by a member; 0 at a member."""
    opening_times: Float64Array
    activity: Float64Array
    is_merchant: NDArray[np.bool_]
    is_fraud: NDArray[np.bool_]
    vulnerability: Float64Array
    """Relative probability of being a fraud victim."""
    positions: Float64Array
    interval_ends: Float64Array
    """Business index plus the end of the account's arc, whose length is its popularity."""
    table: pl.DataFrame
    """`account_id`, `label`, `withheld` and the features."""

    def choose_payees(
        self, business_index: int, payers: Int64Array, rng: np.random.Generator
    ) -> Int64Array:
        """Return a payee for each of `payers`, which belong to one business."""
        business, count = self.businesses[business_index], len(payers)
        random_accounts = rng.integers(len(self.positions), size=count)
        payee_businesses = np.where(
            rng.random(count) < business.cross_bank_share,
            self.interval_ends[random_accounts - 1] * (random_accounts > 0) // 1,
            business_index,
        )
        # Log-uniform distances give communities at every scale, down to a few accounts.
        min_distance = min(2 / business.account_count, _MAX_DISTANCE)
        distances = np.exp(rng.uniform(np.log(min_distance), np.log(_MAX_DISTANCE), count))
        distances = np.where(rng.random(count) < business.locality, distances, 10)
        targets = (
            payee_businesses + (self.positions[payers] + distances * rng.normal(size=count)) % 1
        )
        order = np.argsort(targets)
        payees = np.empty(count, np.int64)
        payees[order] = np.searchsorted(self.interval_ends, targets[order])
        return payees


def create_population(
    profiles: Sequence[BankProfile], settings: GenerationSettings, rng: np.random.Generator
) -> Population:
    """Return the accounts of the banks that `profiles` describe."""
    businesses: list[Business] = []
    parts = []
    for bank_index, profile in enumerate(profiles):
        for business in filter(None, (profile.business, profile.acquired_business)):
            part = _draw_traits(business, settings, rng)
            part["interval_ends"] += len(businesses)
            part["bank_indices"] = np.full(business.account_count, bank_index, np.int16)
            part |= _draw_membership(business, profile, settings, rng)
            businesses.append(business)
            parts.append(part)
    traits = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    return Population(
        businesses=businesses,
        business_offsets=np.cumsum([0] + [business.account_count for business in businesses]),
        table=_create_table(traits, settings, rng),
        bank_indices=traits["bank_indices"],
        first_snapshot_indices=traits["first_snapshot_indices"],
        merger_indices=traits["merger_indices"],
        opening_times=traits["opening_times"],
        activity=traits["activity"],
        is_merchant=traits["is_merchant"],
        is_fraud=traits["is_fraud"],
        vulnerability=np.exp(0.9 * traits["age"]) * ~traits["is_merchant"],
        positions=traits["positions"],
        interval_ends=traits["interval_ends"],
    )


def _draw_traits(
    business: Business, settings: GenerationSettings, rng: np.random.Generator
) -> dict[str, np.ndarray]:
    count = business.account_count
    is_merchant = rng.random(count) < business.merchant_share
    activity = rng.lognormal(0, 0.8, count) * np.where(is_merchant, 2.0, 1.0)
    popularity = (1 + rng.pareto(business.tail_exponent, count)) * np.sqrt(activity)
    popularity *= np.where(is_merchant, 8.0, 1.0)
    popularity = np.minimum(popularity, 0.04 * popularity.sum())
    interval_ends = np.cumsum(popularity)
    interval_ends /= interval_ends[-1]
    fraud_share = settings.total_fraud_share * rng.lognormal(-0.05, 0.3)
    return {
        "is_merchant": is_merchant,
        "activity": activity / activity.mean(),
        "popularity": popularity / popularity.mean(),
        "interval_ends": interval_ends,
        "positions": interval_ends - popularity / popularity.sum() / 2,
        "is_fraud": rng.random(count) < fraud_share,
        "age": rng.normal(size=count),
        "wealth": np.log(business.median_amount) + rng.normal(0, 0.7, count),
        "feature_noise": np.full(count, rng.uniform(0.25, 0.7)),
    }


def _draw_membership(
    business: Business, profile: BankProfile, settings: GenerationSettings, rng: np.random.Generator
) -> dict[str, np.ndarray]:
    count = business.account_count
    opening_times = np.zeros(count)
    is_new = rng.permutation(count) < business.new_account_count
    opening_times[is_new] = rng.uniform(
        WINDOW_SECONDS, settings.duration, business.new_account_count
    )
    first_indices = np.searchsorted(settings.end_times, opening_times)
    merger_index = profile.event_snapshot_index if business is profile.acquired_business else 0
    return {
        "opening_times": opening_times,
        "first_snapshot_indices": np.maximum(first_indices, merger_index),
        "merger_indices": np.full(count, merger_index, np.int16),
    }


def _create_table(
    traits: dict[str, np.ndarray], settings: GenerationSettings, rng: np.random.Generator
) -> pl.DataFrame:
    is_fraud = traits["is_fraud"]
    count = len(is_fraud)
    angles = 2 * np.pi * traits["positions"]
    log_activity, log_popularity = np.log(traits["activity"]), np.log(traits["popularity"])

    def add_noise(values: Float64Array, deviation: float | Float64Array) -> Float64Array:
        return values + deviation * rng.normal(size=count)

    features = {
        "is_business": traits["is_merchant"],
        "holder_age": np.clip(np.round(46 + 14 * (traits["age"] - 0.3 * is_fraud)), 18, 95),
        "account_age_days": np.round(np.exp(add_noise(6.8 - 0.65 * is_fraud, 0.9))),
        "balance": np.exp(add_noise(3 + traits["wealth"] + 0.6 * log_popularity, 0.6)).round(2),
        "login_count": rng.poisson(np.exp(add_noise(2 + 0.8 * log_activity, 0.4))),
        "risk_score": add_noise(0.75 * is_fraud, 1.0),
        "region_x": add_noise(np.cos(angles), traits["feature_noise"]),
        "region_y": add_noise(np.sin(angles), traits["feature_noise"]),
        "segment_x": add_noise(np.cos(5 * angles), traits["feature_noise"]),
        "segment_y": add_noise(np.sin(5 * angles), traits["feature_noise"]),
    }
    return pl.DataFrame(
        {
            # Shuffled, so that an id reveals neither the bank nor the position.
            "account_id": 10**9 + rng.permutation(count),
            "label": is_fraud.astype(np.int16),
            "withheld": rng.random(count) < settings.withheld_share,
            **{name: values.astype(np.float32) for name, values in features.items()},
        }
    )

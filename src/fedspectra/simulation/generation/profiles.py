"""What makes banks differ: size, business type, export conventions and benign events."""

from dataclasses import dataclass, replace
from typing import Literal, get_args

import numpy as np

from fedspectra.simulation.generation.settings import (
    BASIC_COLUMNS,
    ROUTING_COLUMNS,
    WINDOW_SECONDS,
    GenerationSettings,
)

Event = Literal["growth", "merger", "fraud_wave"]
IdStyle = Literal["sequence", "time_ordered", "random"]


@dataclass(frozen=True, kw_only=True)
class Business:
    """The customers of one bank, or of the bank that it acquires."""

    account_count: int = 0
    new_account_count: int = 0
    """How many of the accounts are opened after the first window."""
    merchant_share: float
    payee_count: float
    """Mean number of regular payees of an account."""
    repeat_count: float
    """Mean number of payments per window to a regular payee."""
    one_off_count: float
    """Mean number of other payments of an account per window."""
    cross_bank_share: float
    locality: float
    """Share of the payees that are near the payer in the latent space."""
    tail_exponent: float
    """Pareto exponent of the accounts' popularity as payees."""
    median_amount: float


_BUSINESS_TYPES = {
    # merchants, payees, repeats, one-offs, cross-bank, locality, tail, amount
    "retail": (0.06, 2.4, 2.0, 1.8, 0.35, 0.80, 1.5, 45.0),
    "cooperative": (0.04, 2.0, 1.7, 0.9, 0.12, 0.92, 2.3, 60.0),
    "corporate": (0.45, 3.6, 2.8, 1.2, 0.45, 0.72, 1.7, 900.0),
    "neobank": (0.02, 1.8, 1.8, 3.2, 0.75, 0.62, 1.9, 18.0),
    "acquirer": (0.25, 1.6, 2.2, 3.0, 0.55, 0.66, 1.2, 30.0),
    "private": (0.10, 1.3, 1.3, 0.7, 0.60, 0.85, 2.0, 2500.0),
}
_BUSINESS_TYPE_SHARES = (0.35, 0.2, 0.12, 0.13, 0.1, 0.1)
_SIZE_EXPONENT = 1.2


@dataclass(frozen=True, kw_only=True)
class BankProfile:
    """Everything about one bank that is not a single account or transfer."""

    business: Business
    acquired_business: Business | None
    event: Event | None
    event_snapshot_index: int
    columns: tuple[str, ...]
    has_date_only_timestamps: bool
    id_style: IdStyle
    identical_row_share: float
    """Share of the payments that a customer really makes twice, with equal amount and time."""


def draw_profiles(settings: GenerationSettings, rng: np.random.Generator) -> list[BankProfile]:
    """Return the profile of each bank. Sizes are a stratified sample of a bounded Pareto law."""
    count = settings.bank_count
    quantiles = (rng.permutation(count) + rng.random(count)) / count
    survival = 1 - quantiles * (1 - settings.size_ratio**-_SIZE_EXPONENT)
    sizes = settings.min_account_count * survival ** (-1 / _SIZE_EXPONENT)
    return [_draw_profile(int(size), settings, rng) for size in sizes]


def _draw_profile(size: int, settings: GenerationSettings, rng: np.random.Generator) -> BankProfile:
    acquired = replace(_draw_business(rng), account_count=int(size * rng.uniform(0.2, 0.7)))
    has_event = rng.random() < settings.event_share and settings.snapshot_count > 1
    event: Event = get_args(Event)[rng.integers(3)]
    growth_per_window = rng.uniform(0.3, 0.8) if has_event and event == "growth" else 0.01
    new_count = round(size * growth_per_window * (settings.duration / WINDOW_SECONDS - 1))
    business = replace(
        _draw_business(rng), account_count=size + new_count, new_account_count=new_count
    )
    random_columns = tuple(column for column in BASIC_COLUMNS if rng.random() < 0.7)
    if "timestamp" in random_columns:
        random_columns += ROUTING_COLUMNS
    return BankProfile(
        business=business,
        acquired_business=acquired if has_event and event == "merger" else None,
        event=event if has_event else None,
        event_snapshot_index=int(rng.integers(1, max(2, settings.snapshot_count))),
        columns=random_columns if settings.columns is None else settings.columns,
        has_date_only_timestamps=rng.random() < 0.2,
        id_style=get_args(IdStyle)[rng.integers(3)],
        identical_row_share=float(np.exp(rng.uniform(np.log(0.0005), np.log(0.02)))),
    )


def _draw_business(rng: np.random.Generator) -> Business:
    type_index = rng.choice(len(_BUSINESS_TYPES), p=_BUSINESS_TYPE_SHARES)
    merchants, payees, repeats, one_offs, cross_bank, locality, tail, amount = list(
        _BUSINESS_TYPES.values()
    )[type_index]

    def vary_scale(value: float, deviation: float = 0.25) -> float:
        return value * rng.lognormal(0, deviation)

    def vary_share(share: float) -> float:
        odds = vary_scale(share / (1 - share), 0.4)
        return odds / (1 + odds)

    return Business(
        merchant_share=vary_share(merchants),
        payee_count=vary_scale(payees),
        repeat_count=vary_scale(repeats),
        one_off_count=vary_scale(one_offs),
        cross_bank_share=vary_share(cross_bank),
        locality=vary_share(locality),
        tail_exponent=vary_scale(tail, 0.1),
        median_amount=vary_scale(amount),
    )

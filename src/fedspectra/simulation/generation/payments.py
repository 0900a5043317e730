"""Legitimate payments: regular payees, standing orders, one-off payments and payday."""

import numpy as np
import polars as pl

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.simulation.generation.population import Population
from fedspectra.simulation.generation.settings import (
    DAY_SECONDS,
    WINDOW_SECONDS,
    GenerationSettings,
)

_WEEKDAY_VOLUMES = np.array([1.1, 1.05, 1.05, 1.1, 1.25, 0.8, 0.6])
_HOURLY_VOLUMES = 1.15 - np.cos(2 * np.pi * (np.arange(24) - 2) / 24)
_PRICE_POINTS = np.array([0.5, 1, 2, 5, 10, 20, 25, 50, 100, 200, 250, 500, 1000, 2000, 5000])


def create_frame(
    src: Int64Array, dst: Int64Array, amounts: Float64Array, times: Float64Array
) -> pl.DataFrame:
    """Return ledger rows: account indices, the amount, and seconds from the first window."""
    return pl.DataFrame(
        {
            "src": src.astype(np.uint32),
            "dst": dst.astype(np.uint32),
            "amount": np.maximum(amounts, 0.01).round(2).astype(np.float32),
            "time": times,
        }
    )


def draw_times(count: int, start: float, end: float, rng: np.random.Generator) -> Float64Array:
    """Return `count` times in `[start, end)` that follow the daily and weekly cycle."""
    hours = np.arange(int(start // 3600), int(end // 3600) + 1)
    lower, upper = np.maximum(hours * 3600, start), np.minimum((hours + 1) * 3600, end)
    volumes = _HOURLY_VOLUMES[hours % 24] * _WEEKDAY_VOLUMES[hours // 24 % 7] * (upper - lower)
    bins = np.repeat(np.arange(len(hours)), rng.multinomial(count, volumes / volumes.sum()))
    times: Float64Array = lower[bins] + (upper - lower)[bins] * rng.random(count)
    rng.shuffle(times)
    return times


def create_payments(
    population: Population,
    business_index: int,
    payday: tuple[float, float] | None,
    settings: GenerationSettings,
    rng: np.random.Generator,
) -> pl.DataFrame:
    """Return the payments that the accounts of one business make."""
    business = population.businesses[business_index]
    accounts = np.arange(*population.business_offsets[business_index : business_index + 2])
    activity = population.activity[accounts]
    window_count = settings.duration / WINDOW_SECONDS

    def draw_amounts(count: int) -> Float64Array:
        amounts = business.median_amount * rng.lognormal(0, 1.2, count)
        is_round = rng.random(count) < 0.25
        amounts[is_round] = _PRICE_POINTS[np.searchsorted(_PRICE_POINTS[:-1], amounts[is_round])]
        return amounts

    def create_one_offs(mean_counts: Float64Array, start: float, end: float) -> pl.DataFrame:
        src = np.repeat(accounts, rng.poisson(mean_counts))
        dst = population.choose_payees(business_index, src, rng)
        return create_frame(src, dst, draw_amounts(len(src)), draw_times(len(src), start, end, rng))

    payers = np.repeat(accounts, rng.poisson(business.payee_count * activity**0.8))
    payees = population.choose_payees(business_index, payers, rng)
    is_mutual = rng.random(len(payers)) < np.where(population.is_merchant[payees], 0.03, 0.25)
    payers, payees = np.append(payers, payees[is_mutual]), np.append(payees, payers[is_mutual])
    usual_amounts = draw_amounts(len(payers))
    is_standing_order = rng.random(len(payers)) < 0.2

    rates = business.repeat_count * rng.lognormal(-0.4, 0.9, len(payers)) * ~is_standing_order
    pairs = np.repeat(np.arange(len(payers)), rng.poisson(rates * window_count))
    has_fixed_price = rng.random(len(payers)) < 0.25
    amounts = usual_amounts[pairs] * np.exp(
        rng.normal(0, 0.4, len(pairs)) * ~has_fixed_price[pairs]
    )
    times = draw_times(len(pairs), 0, settings.duration, rng)
    frames = [
        create_frame(payers[pairs], payees[pairs], amounts, times),
        create_one_offs(business.one_off_count * activity * window_count, 0, settings.duration),
    ]

    orders = np.flatnonzero(is_standing_order)
    periods = rng.choice([7, 14, 28], len(orders), p=[0.2, 0.15, 0.65])
    first_days = rng.integers(periods)
    order_indices, days = np.nonzero(
        np.arange(int(settings.duration // DAY_SECONDS) + 1) % periods[:, None]
        == first_days[:, None]
    )
    pairs = orders[order_indices]
    # Standing orders run in a nightly batch.
    times = days * DAY_SECONDS + rng.uniform(4 * 3600, 6 * 3600, len(pairs))
    frames.append(create_frame(payers[pairs], payees[pairs], usual_amounts[pairs], times))

    if payday:
        start, end = payday
        # The spike is a multiple of its period's ordinary volume, so short steps stay plausible.
        period = max(settings.step, end - start)
        intensity = min(1.0, 12 * period / WINDOW_SECONDS) * rng.uniform(0.5, 1.0)
        is_employee = population.is_merchant[payees] & (rng.random(len(payers)) < 0.5 * intensity)
        salaries = 30 * business.median_amount * rng.lognormal(0, 0.4, is_employee.sum())
        times = draw_times(len(salaries), start, end, rng)
        frames.append(create_frame(payees[is_employee], payers[is_employee], salaries, times))
        frames.append(
            create_one_offs(0.2 * intensity * business.one_off_count * activity, start, end)
        )
    return pl.concat(frames)

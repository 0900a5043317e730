"""The true transfers of one bank over its whole history."""

import numpy as np
import polars as pl

from .population import PAYROLL_DURATION, WAVE_DURATION, Population, perturb_share
from .schedule import APPEND_INTERVAL, WINDOW, Schedule, draw_times


def draw_weighted(rng: np.random.Generator, weights: np.ndarray, count: int) -> np.ndarray:
    counts = rng.multinomial(count, weights / weights.sum())
    return rng.permutation(np.repeat(np.arange(len(weights)), counts))


def draw_local_partners(
    rng: np.random.Generator, population: Population, owners: np.ndarray, weights: np.ndarray
) -> np.ndarray:
    """Draw an account by `weights` from the region of each of `owners`."""
    cumulative = np.append(0, np.cumsum(weights))
    bounds = cumulative[np.searchsorted(population.region, np.arange(population.region[-1] + 2))]
    region = population.region[owners]
    targets = rng.uniform(bounds[region], bounds[region + 1])
    return np.minimum(np.searchsorted(cumulative, targets, side="right") - 1, population.count - 1)


def draw_payments(
    rng: np.random.Generator, schedule: Schedule, population: Population
) -> pl.DataFrame:
    """Draw everyday payments over persistent relationships and one-off pairs."""
    profile = population.profile
    times = draw_times(rng, schedule, population.rows_per_window, profile.weekend_volume)
    relation_count = int(population.rows_per_window / rng.uniform(0.8, 3.5))
    is_one_off = rng.random(len(times)) < perturb_share(rng, profile.one_off_share)
    pair_count = relation_count + int(is_one_off.sum())

    owner = draw_weighted(rng, population.activity, pair_count)
    is_peer = rng.random(pair_count) < perturb_share(rng, profile.peer_share)
    popularity = population.activity * np.where(population.is_business, 1, 0.03)
    partner = draw_weighted(rng, popularity, pair_count)
    locality = rng.uniform(0.25, 0.85)
    is_local = (
        rng.random(pair_count) < np.where(np.arange(pair_count) < relation_count, 1, 0.7) * locality
    )
    for mask, weights in ((~is_peer, popularity), (is_peer, np.sqrt(population.activity))):
        rows = mask & is_local
        partner[rows] = draw_local_partners(rng, population, owner[rows], weights)
    rows = is_peer & ~is_local
    partner[rows] = draw_weighted(rng, np.sqrt(population.activity), int(rows.sum()))
    # Households and friends are adjacent indices, which produces triangles and reciprocal pairs.
    rows = is_peer & is_local & (rng.random(pair_count) < rng.uniform(0.2, 0.7))
    partner[rows] = (owner[rows] + rng.choice([-2, -1, 1, 2], rows.sum())) % population.count
    is_external = rng.random(pair_count) < perturb_share(rng, profile.external_share)
    is_external |= partner == owner
    zipf = np.arange(3.0, population.external_count + 3) ** -rng.uniform(0.6, 1.15)
    partner[is_external] = population.count + draw_weighted(rng, zipf, int(is_external.sum()))
    rows = is_external & is_peer
    partner[rows] = population.count + rng.integers(population.external_count, size=rows.sum())
    price = profile.log_amount + rng.normal(0, 0.3) + 0.5 * population.wealth[owner]
    price += rng.normal(size=pair_count)
    price_spread = np.where(rng.random(pair_count) < rng.uniform(0.1, 0.4), 0, 0.5)
    incoming_share = np.where(is_peer, 0.45, 0.05)
    incoming_share[is_external & population.is_business[owner]] = 0.65
    is_incoming = rng.random(pair_count) < incoming_share
    is_batched = rng.random(pair_count) < perturb_share(rng, profile.batch_share)

    pair = np.empty(len(times), dtype=np.int64)
    pair[is_one_off] = np.arange(relation_count, pair_count)
    strength = rng.lognormal(0, rng.uniform(0.6, 1.3), relation_count)
    pair[~is_one_off] = draw_weighted(rng, strength, int((~is_one_off).sum()))
    is_reversed = is_incoming[pair] ^ (rng.random(len(pair)) < np.where(is_peer[pair], 0.25, 0.02))
    amount = np.exp(price[pair] + price_spread[pair] * rng.normal(size=len(pair)))
    round_amount = np.maximum(np.round(amount, -1), 5)
    cycle = APPEND_INTERVAL / rng.choice([1, 2, 6])
    return pl.DataFrame(
        {
            "src": np.where(is_reversed, partner[pair], owner[pair]),
            "dst": np.where(is_reversed, owner[pair], partner[pair]),
            "amount": np.where(is_peer[pair] & (amount * 1e3 % 1 < 0.5), round_amount, amount),
            "time": np.where(is_batched[pair], times // cycle * cycle, times),
        }
    )


def draw_payroll(
    rng: np.random.Generator, schedule: Schedule, population: Population
) -> list[pl.DataFrame]:
    """Draw the same salaries on every payday, in one batch for each employer."""
    consumers = np.flatnonzero(~population.is_business)
    count = int(min(len(consumers) * rng.uniform(0.2, 0.6), 0.25 * population.rows_per_window))
    employee = rng.choice(consumers, count, replace=False)
    employer_count = count // 15 + 1
    employers = np.where(
        rng.random(employer_count) < population.profile.external_share,
        population.count + rng.integers(population.external_count, size=employer_count),
        draw_weighted(rng, population.activity * (population.is_business + 1e-9), employer_count),
    )
    employer = draw_weighted(rng, rng.lognormal(0, 1.3, employer_count), count)
    delay = rng.uniform(0, PAYROLL_DURATION, employer_count)[employer]
    salary = np.exp(7.7 + 0.4 * population.wealth[employee])
    columns = {"src": employers[employer], "dst": employee, "amount": salary}
    return [
        pl.DataFrame({**columns, "time": payday + delay})
        for payday in schedule.paydays
        if schedule.starts[0] - PAYROLL_DURATION < payday < schedule.ends[-1]
    ]


def draw_fraud(
    rng: np.random.Generator, population: Population, start: float, duration: float, share: float
) -> pl.DataFrame:
    """Draw victim-to-mule transfers, each followed by one to a mule or a cash-out endpoint."""
    mules = np.flatnonzero(population.is_fraud)
    count = int(population.rows_per_window * duration / WINDOW * share / 2) if len(mules) else 0
    mule = rng.choice(mules, count)
    endpoint_count = population.count + population.external_count
    cash_out = rng.integers(population.count, endpoint_count, len(mules) // 3 + 1)
    amount, times = rng.lognormal(6, 0.8, count), start + rng.uniform(0, duration, count)
    return pl.DataFrame(
        {
            "src": np.append(rng.integers(endpoint_count, size=count), mule),
            "dst": np.append(mule, rng.choice(np.append(mules[::4], cash_out), count)),
            "amount": np.append(amount, amount * rng.uniform(0.85, 1, count)),
            "time": np.append(times, times + rng.exponential(2_400, count)),
        }
    )


def build_ledger(
    rng: np.random.Generator, schedule: Schedule, population: Population
) -> pl.DataFrame:
    """Return rows in time order, with an `index` and the source system's `serial` number."""
    start, end = schedule.starts[0], schedule.ends[-1]
    payments = draw_payments(rng, schedule, population)
    # Repeated purchases and split batch items are equal in every column except the transfer id.
    repeat_share = 10 ** rng.uniform(-3.5, -1.3)
    parts = [payments, payments.filter(rng.random(payments.height) < repeat_share)]
    parts += draw_payroll(rng, schedule, population)
    parts.append(draw_fraud(rng, population, start, end - start, rng.uniform(0.003, 0.015)))
    if population.event == "fraud_wave":
        share = rng.uniform(0.03, 0.15)
        parts.append(draw_fraud(rng, population, population.event_time, WAVE_DURATION, share))
    ledger = pl.concat(parts).sort("time", maintain_order=True)

    src, dst, times = (ledger[name].to_numpy() for name in ("src", "dst", "time"))
    opened_at = np.pad(population.opened_at, (0, population.external_count))
    is_original = np.pad(~population.is_acquired, (0, population.external_count))
    ledger = ledger.with_columns(
        pl.col("amount").round(2).clip(0.01), is_acquired=~(is_original[src] | is_original[dst])
    ).filter((times >= np.maximum(opened_at[src], opened_at[dst])) & (src != dst))
    # Declined payments and other products consume serial numbers too.
    serial = np.cumsum(rng.geometric(rng.choice([1, 0.97, 0.85, 0.4]), ledger.height))
    return ledger.with_columns(index=np.arange(ledger.height), serial=serial)


def select_rows(
    ledger: pl.DataFrame, schedule: Schedule, population: Population, index: int
) -> pl.DataFrame:
    """Return the clean rows that snapshot `index` should deliver."""
    start, end = schedule.starts[index], schedule.ends[index]
    first, last = np.searchsorted(ledger["time"].to_numpy(), [start, end])
    rows = ledger[int(first) : int(last)]
    if population.migrates_history and end > population.event_time:
        return rows
    return rows.filter(~pl.col("is_acquired") | (pl.col("time") >= population.event_time))

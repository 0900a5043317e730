"""Payment streams of one portfolio: discretionary, scheduled and fraudulent."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .consortium import DAY, HOUR, Calendar
from .profiles import Profile
from .sampling import (
    Floats,
    Integers,
    draw_log_uniform,
    draw_salt,
    draw_weighted,
    hash_integers,
    hash_logistic,
    hash_uniform,
)


@dataclass(frozen=True)
class Channel:
    """A payment product. The owner is an account of this bank; the counterparty may not be."""

    owner_is_business: bool
    counterparty_is_business: bool
    inbound_share: float
    reverse_share: float
    one_off_share: float
    # Standard deviation of the distance to a local counterparty, in parties of its segment.
    neighborhood_size: float
    median_amount: float
    fixed_amount_share: float


PURCHASE = Channel(False, True, 0.0, 0.01, 0.20, 15, 22, 0.25)
PEER = Channel(False, False, 0.4, 0.35, 0.12, 5, 45, 0.20)
ACQUIRING = Channel(True, False, 1.0, 0.01, 0.40, 300, 28, 0.25)
INVOICE = Channel(True, True, 0.5, 0.05, 0.10, 12, 1_400, 0.15)
PAYROLL = Channel(False, True, 1.0, 0.0, 0.0, 15, 1_900, 0.70)
DIRECT_DEBIT = Channel(False, True, 0.0, 0.0, 0.0, 500, 60, 0.75)
DISCRETIONARY_CHANNELS = (PURCHASE, PEER, ACQUIRING, INVOICE)

PRICE_POINTS = np.array([2.5, 2.9, 4.99, 5, 9.99, 10, 15, 20, 25, 30, 50, 100, 200, 500, 1_000])
CONSUMER_HOURS = np.interp(np.arange(24), [0, 4, 8, 12, 15, 18, 23], [2, 1, 6, 10, 8, 10, 3])
BUSINESS_HOURS = np.interp(np.arange(24), [6, 9, 11, 13, 15, 19], [0.3, 9, 10, 6, 10, 0.3])


class PaymentSampler:
    """Draws frames with the columns `src`, `dst`, `amount`, `time` and `is_batch`."""

    def __init__(
        self, rng: np.random.Generator, profile: Profile, calendar: Calendar, parties: pl.DataFrame
    ) -> None:
        self.rng, self.profile, self.calendar = rng, profile, calendar
        self.position = parties["position"].to_numpy()
        self.activity = parties["activity"].to_numpy()
        self.is_internal = parties["is_internal"].to_numpy()
        self.mules = np.flatnonzero(parties["is_mule"].to_numpy())
        order = np.argsort(self.position, kind="stable")
        is_internal, is_business = self.is_internal[order], parties["is_business"].to_numpy()[order]
        self.segments = {
            (internal, business): order[(is_internal == internal) & (is_business == business)]
            for internal in (False, True)
            for business in (False, True)
        }
        self.daily_noise = rng.lognormal(0, rng.uniform(0.03, 0.15), len(calendar.is_payday))
        self.price_level = rng.lognormal(0, 0.4)

    def draw_times(self, channel: Channel, rows_per_window: float) -> Floats:
        """Draw arrival times from a Poisson process with an hourly intensity."""
        calendar = self.calendar
        hours = np.arange(calendar.start // HOUR, calendar.end // HOUR + 1)
        days = hours // 24
        if channel is INVOICE:
            intensity = BUSINESS_HOURS[hours % 24] * np.where(
                calendar.is_business_day[days], 1, 0.1
            )
        else:
            intensity = CONSUMER_HOURS[hours % 24] * calendar.spending_factor[days]
            intensity *= np.where(calendar.is_business_day[days], 1, self.rng.uniform(0.6, 1.2))
        intensity *= self.daily_noise[days] * self.rng.lognormal(0, 0.1, len(hours))
        intensity *= rows_per_window * HOUR / calendar.window / intensity.mean()
        hour_of_row = np.repeat(hours, self.rng.poisson(intensity))
        return (hour_of_row + self.rng.random(len(hour_of_row))) * HOUR

    def select_counterparties(self, channel: Channel, owners: Integers, keys: Integers) -> Integers:
        """Map relationship `keys` to parties by activity, mostly near the owner's position."""
        external_share = np.clip(self.profile.external_share + self.rng.normal(0, 0.07), 0.02, 0.98)
        is_internal = hash_uniform(keys, 1) >= external_share
        counterparties = np.empty_like(owners)
        for internal in (False, True):
            segment = self.segments[internal, channel.counterparty_is_business]
            mask = is_internal == internal
            cumulative = np.cumsum(self.activity[segment]) / self.activity[segment].sum()
            center = np.interp(self.position[owners[mask]], self.position[segment], cumulative)
            distance = hash_logistic(keys[mask], 2) * channel.neighborhood_size / len(segment)
            is_local = hash_uniform(keys[mask], 3) < 0.3 + 0.7 * self.profile.homophily
            quantile = np.where(is_local, (center + distance) % 1, hash_uniform(keys[mask], 4))
            counterparties[mask] = segment[np.searchsorted(cumulative[:-1], quantile)]
        return counterparties

    def build_rows(
        self, channel: Channel, owners: Integers, keys: Integers, times: Floats
    ) -> pl.DataFrame:
        """Build one row per key. A key fixes the counterparty, direction and typical amount."""
        rng, count = self.rng, len(owners)
        counterparties = self.select_counterparties(channel, owners, keys)
        is_inbound = hash_uniform(keys, 5) < channel.inbound_share
        is_inbound ^= rng.random(count) < channel.reverse_share
        is_variable = hash_uniform(keys, 6) >= channel.fixed_amount_share
        log_deviation = 0.9 * hash_logistic(keys, 7) + is_variable * rng.normal(0, 0.5, count)
        amounts = channel.median_amount * self.price_level * np.exp(log_deviation)
        is_price_point = hash_uniform(keys, 8) < (0.7 if channel is PEER else 0.25)
        is_price_point &= amounts < PRICE_POINTS[-1]
        amounts[is_price_point] = PRICE_POINTS[
            np.searchsorted(PRICE_POINTS, amounts[is_price_point])
        ]
        return pl.DataFrame(
            {
                "src": np.where(is_inbound, counterparties, owners),
                "dst": np.where(is_inbound, owners, counterparties),
                "amount": amounts,
                "time": times,
                "is_batch": np.full(count, channel in (PAYROLL, DIRECT_DEBIT)),
            }
        )

    def draw_discretionary(self, channel: Channel, rows_per_window: float) -> pl.DataFrame:
        rng = self.rng
        times = self.draw_times(channel, rows_per_window)
        segment = self.segments[True, channel.owner_is_business]
        owners = segment[draw_weighted(rng, self.activity[segment], len(times))]
        # The number of regular counterparties grows sublinearly with the owner's row count.
        owner_rows = rows_per_window * self.activity[owners] / self.activity[segment].sum()
        ranks = rng.exponential(1 + owner_rows**0.7 * self.profile.exploration / 2)
        keys = hash_integers((owners << 24) + ranks.astype(np.int64), draw_salt(rng))
        # Each relationship is replaced once per lifetime, at its own phase.
        lifetime = draw_log_uniform(rng, 120, 720) * DAY
        keys += (times / lifetime + hash_uniform(keys, 9)).astype(np.int64) << 32
        is_one_off = rng.random(len(times)) < channel.one_off_share * self.profile.exploration
        keys[is_one_off] = rng.integers(1 << 62, size=is_one_off.sum())
        return self.build_rows(channel, owners, keys, times)

    def draw_payroll(self) -> pl.DataFrame:
        """Draw one batch per employer and payday, posted between 06:00 and 12:00."""
        consumers = self.segments[True, False]
        employees = consumers[self.rng.random(len(consumers)) < self.profile.scheduled_share]
        days = np.flatnonzero(self.calendar.is_payday)
        days = days[days >= self.calendar.start // DAY]
        owners, salt = np.tile(employees, len(days)), draw_salt(self.rng)
        times = np.repeat(days * DAY, len(employees)).astype(np.float64)
        rows = self.build_rows(PAYROLL, owners, hash_integers(owners, salt), times)
        batch_times = times + (6 + 6 * hash_uniform(rows["src"].to_numpy(), salt)) * HOUR
        return rows.with_columns(time=batch_times)

    def draw_direct_debits(self) -> pl.DataFrame:
        """Draw four-weekly mandates, collected in one batch on the next business day."""
        rng, calendar = self.rng, self.calendar
        consumers = self.segments[True, False]
        mandate_count = int(3 * self.profile.scheduled_share * len(consumers))
        owners = consumers[draw_weighted(rng, np.sqrt(self.activity[consumers]), mandate_count)]
        phases = draw_weighted(rng, rng.gamma(1.5, size=28), mandate_count)
        cycles = np.arange(calendar.start // DAY // 28 - 1, calendar.end // DAY // 28 + 1)
        due_days = (28 * cycles[:, None] + phases).ravel()
        is_due = (due_days >= 0) & (due_days <= calendar.end // DAY)
        mandates = np.tile(np.arange(mandate_count), len(cycles))[is_due]
        business_days = np.flatnonzero(calendar.is_business_day)
        days = business_days[np.searchsorted(business_days, due_days[is_due])]
        times = days * float(DAY) + rng.integers(0, 8) * HOUR
        keys = hash_integers(mandates, draw_salt(rng))
        return self.build_rows(DIRECT_DEBIT, owners[mandates], keys, times)

    def draw_fraud(self, start: int, end: int, row_count: float) -> pl.DataFrame:
        """Draw one-off payments from victims to mules, of which half are forwarded."""
        rng = self.rng
        count = rng.poisson(row_count / 1.5) if len(self.mules) else 0
        mules = rng.choice(self.mules, count)
        is_internal = rng.random(count) >= self.profile.external_share
        internal, external = self.segments[True, False], self.segments[False, False]
        victims = np.where(is_internal, rng.choice(internal, count), rng.choice(external, count))
        inbound = pl.DataFrame(
            {
                "src": victims,
                "dst": mules,
                "amount": rng.lognormal(6, 1, count),
                "time": rng.uniform(start, end, count),
            }
        ).with_columns(is_batch=False)
        exit_accounts = rng.choice(external, 1 + len(self.mules) // 4)
        is_layered = rng.random(count) < 0.3
        recipients = np.where(is_layered, rng.permutation(mules), rng.choice(exit_accounts, count))
        forwarded = inbound.with_columns(
            src=mules,
            dst=recipients,
            amount=pl.col("amount") * 0.95,
            time=pl.col("time") + rng.exponential(HOUR, count),
        )
        return pl.concat([inbound, forwarded.head(count // 2)])

    def draw_payments(self) -> pl.DataFrame:
        profile, calendar = self.profile, self.calendar
        # Accounts that open later add volume, because their earlier rows are filtered out.
        rows_per_window = profile.rows_per_account * self.is_internal.sum()
        streams = [
            self.draw_discretionary(channel, share * rows_per_window)
            for channel, share in zip(DISCRETIONARY_CHANNELS, profile.channel_shares, strict=True)
        ]
        window_count = (calendar.end - calendar.start) / calendar.window
        fraud_row_count = profile.fraud_share * rows_per_window * window_count
        fraud = self.draw_fraud(calendar.start, calendar.end, fraud_row_count)
        return pl.concat([*streams, self.draw_payroll(), self.draw_direct_debits(), fraud])

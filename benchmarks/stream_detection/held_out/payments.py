"""The payments that really happen, before any bank records them."""

import numpy as np
import polars as pl

from .accounts import draw_accounts
from .arrivals import draw_arrival_times
from .clock import DAY, HOUR
from .network import ACCOUNT_STRIDE, BATCH, CARD, INSTANT, WIRE, Bank, Network, list_business_days
from .sampling import draw_log_uniform, draw_weighted, hash_to_unit

SCHEMA = {
    "src": pl.Int64,
    "dst": pl.Int64,
    "cents": pl.Int64,
    "time": pl.Float64,
    "channel": pl.Int8,
}


def draw_ledger(network: Network) -> pl.DataFrame:
    """Return every payment that involves a member: the columns of SCHEMA, and `payment_id`."""
    sources = [PaymentSource(network, bank) for bank in network.banks]
    opening_times = np.concatenate([source.accounts.opening_times for source in sources])
    offsets = np.cumsum([0, *(bank.account_count for bank in network.banks)])
    member_limit = network.member_count * ACCOUNT_STRIDE
    tables = []
    for source in sources:
        payments = source.draw_payments().filter(
            pl.min_horizontal("src", "dst") < member_limit,
            pl.col("src") != pl.col("dst"),
            pl.col("time").is_between((network.first_day - 3) * DAY, network.end_day * DAY),
        )
        for endpoint in ("src", "dst"):
            banks, ranks = np.divmod(payments[endpoint].to_numpy(), ACCOUNT_STRIDE)
            is_open = opening_times[offsets[banks] + ranks] <= payments["time"].to_numpy()
            payments = payments.filter(is_open)
        tables.append(payments)
    return pl.concat(tables).with_columns(payment_id=pl.int_range(pl.len(), dtype=pl.Int64))


def _build_table(*columns) -> pl.DataFrame:
    """Return a table from one array or scalar per column of SCHEMA."""
    return pl.DataFrame(dict(zip(SCHEMA, np.broadcast_arrays(*columns), strict=True))).cast(SCHEMA)


class PaymentSource:
    """Draws the payments that the customers of one bank initiate."""

    def __init__(self, network: Network, bank: Bank) -> None:
        self.network, self.bank = network, bank
        self.rng = np.random.default_rng([network.seed, 3, bank.index])
        self.accounts = draw_accounts(network, bank)
        self.daily_count = bank.daily_payments * bank.account_count
        self.bank_sizes = np.array([other.account_count for other in network.banks])
        shares = self.bank_sizes * np.array([other.business.attraction for other in network.banks])
        shares *= self.rng.lognormal(0, 0.7, len(shares))
        shares *= (1 - bank.internal_share) / shares.sum()
        shares[bank.index] += bank.internal_share
        self.bank_boundaries = np.cumsum(shares)[:-1]

    def draw_payments(self) -> pl.DataFrame:
        purchases = pl.concat([self._draw_unscheduled(), *self._draw_sales()])
        tables = [purchases, *self._draw_repeats_and_refunds(purchases), *self._draw_fraud()]
        return pl.concat([*tables, *self._draw_batch_runs()])

    def _draw_keys(self, count: int) -> np.ndarray:
        return self.rng.integers(2**50, 2**62, size=count)

    def _draw_customers(self, count: int) -> np.ndarray:
        return self.accounts.ids[draw_weighted(self.rng, self.accounts.activity, count)]

    def _select_counterparties(self, keys: np.ndarray, skew) -> np.ndarray:
        """Map relationship `keys` to accounts: uniformly at `skew` 1, more to hubs above it."""
        seed = 16 * self.network.seed
        banks = np.searchsorted(self.bank_boundaries, hash_to_unit(keys, seed))
        ranks = self.bank_sizes[banks] * hash_to_unit(keys, seed + 1) ** skew
        return banks * ACCOUNT_STRIDE + ranks.astype(np.int64)

    def _draw_unscheduled(self) -> pl.DataFrame:
        rng = self.rng
        # A customer makes one or more payments in a session.
        single_share = rng.uniform(0.75, 0.95)
        times = draw_arrival_times(rng, self.network, self.bank, self.daily_count * single_share)
        session_sizes = rng.geometric(single_share, len(times))
        payers = np.repeat(self._draw_customers(len(times)), session_sizes)
        count = len(payers)
        times = np.repeat(times, session_sizes) + rng.exponential(70, count)
        # A key identifies a relationship, and fixes its payee, channel and typical amount.
        is_regular = rng.random(count) < rng.uniform(0.5, 0.85)
        regular_keys = payers * 64 + rng.geometric(0.25, count) % 64
        keys = np.where(is_regular, regular_keys, self._draw_keys(count))
        channel_mix = rng.dirichlet(60 * np.array(self.bank.business.channel_mix))
        channels = np.searchsorted(np.cumsum(channel_mix)[:-1], hash_to_unit(keys, 2))
        payees = self._select_counterparties(keys, np.array([1.3, 6.0, 3.5, 2.5])[channels])
        log_cents = np.array([8.2, 7.6, 9.3, 12.5])[channels] + 3 * (hash_to_unit(keys, 3) - 0.5)
        cents = np.ceil(rng.lognormal(log_cents + rng.normal(0, 0.25), 0.6))
        is_round = (channels != CARD) & (rng.random(count) < 0.4)
        cents = np.where(is_round, np.ceil(cents / 500) * 500, cents)
        has_fixed_price = (channels != WIRE) & (hash_to_unit(payees, 4) < 0.15)
        prices = 100 * np.ceil(30 * hash_to_unit(payees, 5)) - 10
        cents = np.where(has_fixed_price, prices * rng.geometric(0.7, count), cents)
        return _build_table(payers, payees, cents, times, channels)

    def _draw_sales(self) -> list[pl.DataFrame]:
        tables = []
        for sale in self.network.sales:
            count = self.rng.poisson(sale.buyer_share * self.bank.account_count)
            times = sale.start_time + self.rng.exponential(sale.decay_seconds, count)
            cents = sale.price_cents * self.rng.geometric(0.55, count)
            buyers = self.rng.choice(self.accounts.ids, count)
            tables.append(_build_table(buyers, sale.merchant, cents, times, CARD))
        return tables

    def _draw_repeats_and_refunds(self, purchases: pl.DataFrame) -> list[pl.DataFrame]:
        rng = self.rng

        def draw_delayed(share: float, median_delay: float) -> pl.DataFrame:
            rows = purchases.filter(rng.random(len(purchases)) < share)
            delays = rng.lognormal(np.log(median_delay), 1.6, len(rows))
            return rows.with_columns(pl.col("time") + pl.Series(delays))

        repeats = draw_delayed(draw_log_uniform(rng, 0.001, 0.025), 240)
        refunds = draw_delayed(draw_log_uniform(rng, 0.003, 0.02), DAY)
        return [repeats, refunds.with_columns(src="dst", dst="src")]

    def _draw_fraud(self) -> list[pl.DataFrame]:
        """Return victims' payments to mules, and the mules' payments to other mules."""
        rng = self.rng
        mule_ids = self.accounts.ids[self.accounts.is_mule]
        indices = np.repeat(np.arange(len(mule_ids)), rng.poisson(3, len(mule_ids)))
        count = len(indices)
        mules, collectors = mule_ids[indices], mule_ids[indices // 6 * 6]
        times = (hash_to_unit(mules, 6) * self.network.end_day + rng.normal(0, 2, count)) * DAY
        victims = self._select_counterparties(self._draw_keys(count), 1)
        cents = rng.lognormal(10.8, 0.8, count)
        forward_times = times + rng.exponential(HOUR, count)
        return [
            _build_table(victims, mules, cents, times, INSTANT),
            _build_table(mules, collectors, 0.93 * cents, forward_times, INSTANT),
        ]

    def _draw_batch_runs(self) -> list[pl.DataFrame]:
        """Return standing orders, payrolls, payouts and direct debits."""
        rng = self.rng
        daily_count = self.daily_count * self.bank.business.scheduled_ratio * rng.lognormal(0, 0.3)
        order_count = int(0.25 * daily_count * 30)
        due_days = rng.integers(30, size=order_count) * (rng.random(order_count) < 0.7)
        payers = self._draw_customers(order_count)
        tables = [self._draw_schedule(payers, due_days, 30, rng.uniform(1, 7), 0.0)]
        originator_count = int(8 + self.bank.account_count**0.5 / 4)
        sizes = rng.lognormal(0, 1.1, originator_count)
        for share in 0.75 * sizes / sizes.sum():
            period = int(rng.choice([1, 7, 14, 30], p=[0.25, 0.25, 0.1, 0.4]))
            count = 1 + int(share * daily_count * period)
            originators = np.full(count, self.accounts.ids[rng.integers(4 * originator_count)])
            due_days = np.full(count, rng.integers(30) if rng.random() < 0.65 else 0)
            hour, variable_share = rng.uniform(2, 19), 1.0 if period == 1 else rng.random()
            table = self._draw_schedule(originators, due_days, period, hour, variable_share)
            is_direct_debit = rng.random() < 0.4
            tables.append(table.with_columns(src="dst", dst="src") if is_direct_debit else table)
        return tables

    def _draw_schedule(
        self,
        payers: np.ndarray,
        due_days: np.ndarray,
        period_days: int,
        local_hour: float,
        variable_share: float,
    ) -> pl.DataFrame:
        """Return the runs of one batch job, in which each of `payers` pays one fixed payee.

        `due_days` count from the start of the month. A payment that is due on a weekend or a
        holiday runs on the next business day. `variable_share` of the amounts vary between runs.
        """
        rng, network = self.rng, self.network
        keys = self._draw_keys(len(payers))
        first_days = (due_days + network.month_start_day) % period_days
        days = first_days[:, None] + np.arange(0, network.end_day, period_days)
        indices, runs = np.nonzero((days < network.end_day) & (rng.random(days.shape) < 0.95))
        business_days = list_business_days(network, self.bank)
        day_indices = np.searchsorted(business_days, days[indices, runs])
        start_times = business_days * DAY + local_hour * HOUR - self.bank.utc_offset
        start_times += rng.lognormal(np.log(draw_log_uniform(rng, 20, 1500)), 1, len(start_times))
        run_seconds = 0 if rng.random() < 0.3 else draw_log_uniform(rng, 20, 2400)
        times = start_times[day_indices] + run_seconds * rng.random(len(indices))
        cents = rng.lognormal(rng.uniform(8, 12), 0.6, len(payers))[indices]
        is_variable = hash_to_unit(keys, 7)[indices] < variable_share
        cents = np.ceil(cents * rng.lognormal(0, 0.25 * is_variable))
        payees = self._select_counterparties(keys, 1.2)
        return _build_table(payers[indices], payees[indices], cents, times, BATCH)

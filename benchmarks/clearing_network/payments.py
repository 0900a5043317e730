"""The true payments of the network, and the times at which the two banks post each of them."""

import numpy as np

from .banks import defer_times
from .calendar import DAY, FRIDAY, HOUR, MINUTE, find_next_time, get_weekday

INSTANT, BATCH, WIRE = range(3)
WIRE_SHARE = 0.02
RETURNED_SHARE = 0.01
REPEATED_SHARE = 0.003
# An account id is bank index * ACCOUNT_ID_STRIDE + account index.
ACCOUNT_ID_STRIDE = 10**9
# An account is a mule if its index is MULE_PERIOD - 1 modulo MULE_PERIOD.
MULE_PERIOD = 100
# Hours in the clearing house's time zone: the overnight cycle, then three same-day cycles.
DEADLINE_HOURS = (2.25, 10.5, 14.75, 16.75)
DISTRIBUTION_HOURS = (6, 12, 16, 17.5)
SETTLEMENT_HOURS = (8.5, 13, 17, 18)
# The relative payment rate at the local hours 0, 3, ..., 24.
DAILY_PROFILE = (0.3, 0.08, 0.35, 1.6, 1.8, 1.7, 1.4, 0.8, 0.3)

PAYMENT = np.dtype(
    [
        ("src", "i8"),
        ("dst", "i8"),
        ("amount", "f8"),
        ("time", "f8"),
        ("rail", "i1"),
        ("is_collection", "?"),  # `src` originates a payment, and is the payee of a collection.
    ]
)


class AccountSampler:
    """Draws account ids with a heavy tail of activity."""

    def __init__(self, random, banks):
        self.random = random
        self.account_counts = np.array([bank.account_count for bank in banks])
        sizes = np.array([bank.daily_payment_count for bank in banks])
        self.bank_shares = sizes / sizes.sum()
        affinity = random.lognormal(0, 0.5, (len(banks), len(banks)))
        routes = affinity * affinity.T * sizes
        routes /= routes.sum(axis=1, keepdims=True)
        internal_shares = random.uniform(0.05, 0.25, len(banks))
        self.routes = routes * (1 - internal_shares[:, None]) + np.diag(internal_shares)

    def select_accounts(self, bank_indices, quantiles, skew):
        """Return the account at each of `quantiles`. A greater `skew` favours low indices."""
        indices = (quantiles**skew * self.account_counts[bank_indices]).astype(np.int64)
        return bank_indices * ACCOUNT_ID_STRIDE + indices

    def draw_payees(self, bank_index, payers, contact_count):
        """Return a payee for each of `payers`: in 75% of the cases one of its fixed contacts."""
        count = len(payers)
        contacts = payers * 7919 + (self.random.random(count) ** 2 * contact_count).astype(np.int64)
        is_contact = self.random.random(count) < 0.75
        bank_quantiles, account_quantiles = (
            np.where(is_contact, hash_to_quantiles(contacts, salt), self.random.random(count))
            for salt in (1, 2)
        )
        banks = np.searchsorted(np.cumsum(self.routes[bank_index])[:-1], bank_quantiles)
        return self.select_accounts(banks, account_quantiles, skew=3)

    def draw_mules(self, count):
        """Return `count` mule accounts of any bank."""
        banks = self.random.choice(len(self.bank_shares), count, p=self.bank_shares)
        groups = self.random.integers(self.account_counts[banks] // MULE_PERIOD)
        return banks * ACCOUNT_ID_STRIDE + groups * MULE_PERIOD + MULE_PERIOD - 1


def hash_to_quantiles(values, salt):
    """Return a number in [0, 1) for each integer of `values` that depends on it and `salt` only."""
    state = values.astype(np.uint64) * np.uint64(2 * salt + 1) + np.uint64(salt)
    for _ in range(3):
        state = (state ^ (state >> np.uint64(31))) * np.uint64(0x9E3779B97F4A7C15)
    return (state >> np.uint64(11)) / 2.0**53


def build_payments(src, dst, amount, time, rail):
    """Return an array of dtype PAYMENT, with `amount` rounded to cents."""
    payments = np.empty(len(src), PAYMENT)
    columns = (src, dst, np.maximum(np.round(amount, 2), 0.01), time, rail, False)
    for name, column in zip(PAYMENT.names, columns, strict=True):
        payments[name] = column
    return payments


def draw_customer_payments(random, calendar, bank, sampler, network_levels):
    """Return the single payments of `bank`. `network_levels` has a rate factor for each day."""
    conventions = bank.conventions
    days = calendar.list_days(margin=4)
    is_open = calendar.is_business_day(days, conventions.local_holidays)
    levels = np.where(is_open, 1, random.uniform(0.3, 0.7)) * network_levels
    levels *= random.lognormal(0, 0.06, len(days))
    hours = np.arange(96) / 4
    profile = np.interp((hours + random.normal(0, 0.7)) % 24, np.arange(0, 25, 3), DAILY_PROFILE)
    rates = np.outer(levels, profile / profile.sum()).ravel() * bank.daily_payment_count
    rates *= np.exp(np.convolve(random.normal(0, 0.03, len(rates)), np.ones(8), "same"))
    quarters = np.repeat(np.arange(len(rates)), random.poisson(rates))
    count = len(quarters)
    times = days[0] * DAY - conventions.utc_offset + (quarters + random.random(count)) * 15 * MINUTE
    shares = [1 - conventions.batch_share - WIRE_SHARE, conventions.batch_share, WIRE_SHARE]
    rails = random.choice(3, count, p=shares)
    amounts = random.lognormal(np.array([3.8, 4.8, 9])[rails], 1.3)
    amounts = np.where(random.random(count) < 0.35, np.ceil(amounts / 10) * 10, amounts)
    payers = sampler.select_accounts(np.full(count, bank.index), random.random(count), skew=2)
    return build_payments(payers, sampler.draw_payees(bank.index, payers, 8), amounts, times, rails)


def draw_bulk_payments(random, calendar, bank, sampler):
    """Return the payroll and supplier files of `bank`, each with one payer and one time."""
    days = calendar.list_days(margin=4)
    days = days[calendar.is_business_day(days, bank.conventions.local_holidays)]
    mean_size = 2 * np.sqrt(bank.daily_payment_count)
    shares = np.where(get_weekday(days) >= FRIDAY - 1, 0.25, 0.06)
    file_days = np.repeat(days, random.poisson(shares * bank.daily_payment_count / mean_size))
    count = len(file_days)
    sizes = np.ceil(random.lognormal(np.log(mean_size) - 0.5, 1, count)).astype(int)
    times = file_days * DAY + random.uniform(8, 18, count) * HOUR - bank.conventions.utc_offset
    payers = sampler.select_accounts(np.full(count, bank.index), random.random(count) / 50, skew=1)
    payers = np.repeat(payers, sizes)
    payees = sampler.draw_payees(bank.index, payers, 5000)
    amounts = random.lognormal(7.2, 0.5, len(payers))
    return build_payments(payers, payees, amounts, np.repeat(times, sizes), BATCH)


def draw_mule_payments(random, calendar, sampler):
    """Return chains of four instant payments between mules. A third of the chains are rings."""
    count = int(sampler.account_counts.sum() / MULE_PERIOD)
    accounts = [sampler.draw_mules(count) for _ in range(5)]
    accounts[-1] = np.where(random.random(count) < 1 / 3, accounts[0], accounts[-1])
    times = random.uniform(calendar.history_start, calendar.stream_end, count)
    amounts = random.lognormal(7, 0.6, count)
    hops = []
    for hop in range(4):
        hops.append(build_payments(accounts[hop], accounts[hop + 1], amounts, times, INSTANT))
        times = times + random.exponential(HOUR, count)
        amounts = amounts * random.uniform(0.9, 1, count)
    return np.concatenate(hops)


def draw_payments(random, calendar, banks, sampler):
    """Return all payments of `banks`, including returns and payments that a customer repeats."""
    network_levels = random.lognormal(0, 0.1, len(calendar.list_days(margin=4)))
    parts = [draw_mule_payments(random, calendar, sampler)]
    for bank in banks:
        parts.append(draw_customer_payments(random, calendar, bank, sampler, network_levels))
        parts.append(draw_bulk_payments(random, calendar, bank, sampler))
    payments = np.concatenate(parts)
    payments = payments[payments["src"] != payments["dst"]]
    repeats = payments[random.random(len(payments)) < REPEATED_SHARE]
    repeats["time"] += random.exponential(MINUTE, len(repeats))
    returns = payments[
        (payments["rail"] == BATCH) & (random.random(len(payments)) < RETURNED_SHARE)
    ]
    returns["src"], returns["dst"] = returns["dst"].copy(), returns["src"].copy()
    settlements = calendar.list_business_times(SETTLEMENT_HOURS[:1])
    returns["time"] = find_next_time(settlements, returns["time"] + DAY)
    returns["time"] += random.uniform(0, 8 * HOUR, len(returns))
    return np.concatenate([payments, repeats, returns])


def defer_posting(bank, times):
    """Return `times`, deferred past the periods in which `bank` posts nothing."""
    return defer_times(times, [each for each in bank.interruptions if each.stops_posting])


def draw_debit_times(random, calendar, bank, payments):
    """Return when the payer's `bank` posts each of `payments`, and when it submits it."""
    conventions = bank.conventions
    debits = payments["time"].copy()
    is_wire, is_batch = payments["rail"] == WIRE, payments["rail"] == BATCH
    wire_times = calendar.list_business_times(np.arange(8, 18.75, 1 / 60))
    debits[is_wire] = find_next_time(wire_times, debits[is_wire])
    debits[is_wire] += random.exponential(2 * MINUTE, is_wire.sum())
    debits = defer_posting(bank, debits)
    # A bank submits its files some time before the deadline, and 2% of them miss it.
    files = calendar.list_business_times(DEADLINE_HOURS, local_holidays=conventions.local_holidays)
    files = files - random.uniform(0.25, 2) * HOUR + random.normal(0, 3 * MINUTE, len(files))
    delays = (random.random(len(files)) < 0.02) * 2.5 * HOUR
    file_indices = np.searchsorted(files, debits[is_batch]).clip(max=len(files) - 1)
    submissions = debits.copy()
    submissions[is_batch] = defer_posting(bank, files + delays)[file_indices]
    postings = submissions if conventions.batch_debit_time == "submission" else debits
    if not (is_collection := payments["is_collection"]).any():
        return postings, submissions
    # A direct debit is due on the next banking day, so it waits for the overnight cycle.
    due = find_next_time(calendar.list_business_times(DEADLINE_HOURS[:1]), submissions)
    settled = find_next_time(calendar.list_business_times(SETTLEMENT_HOURS[:1]), due)
    credits = {
        "initiation": debits,
        "submission": submissions,
        "settlement": defer_posting(bank, settled + random.uniform(1, 90) * MINUTE),
    }[conventions.collection_credit_time]
    return np.where(is_collection, credits, postings), np.where(is_collection, due, submissions)


def draw_credit_times(random, calendar, bank, rails, submissions):
    """Return when the payee's `bank` posts payments that enter `rails` at `submissions`."""
    conventions = bank.conventions
    credits = submissions + random.lognormal(np.where(rails == WIRE, 5, 0.7), 0.8)
    # Screening holds 2% of the payments for up to two hours, and 0.2% until the next business day.
    holds = random.random(len(rails))
    credits += (holds < 0.02) * random.uniform(0, 2 * HOUR, len(rails))
    local = (conventions.utc_offset, conventions.local_holidays)
    is_held = holds > 0.998
    credits[is_held] = find_next_time(calendar.list_business_times([9], *local), credits[is_held])
    credits[is_held] += random.uniform(0, 8 * HOUR, is_held.sum())

    is_batch = rails == BATCH
    deadlines = calendar.list_business_times(DEADLINE_HOURS)
    cycles = np.searchsorted(deadlines, submissions[is_batch]).clip(max=len(deadlines) - 1)
    is_early = conventions.batch_credit_time == "distribution"
    starts = calendar.list_business_times(DISTRIBUTION_HOURS if is_early else SETTLEMENT_HOURS)
    if conventions.batch_credit_time == "end_of_day":
        closings = calendar.list_business_times([conventions.closing_hour - 1], *local)
        starts = find_next_time(closings, starts)
    starts = starts + random.lognormal(np.log(5 * MINUTE), 0.8, len(starts))
    posting_seconds = random.uniform(1, 30) * MINUTE * (random.random() < 0.7)
    credits[is_batch] = starts[cycles] + random.random(len(cycles)) * posting_seconds
    return defer_posting(bank, credits)

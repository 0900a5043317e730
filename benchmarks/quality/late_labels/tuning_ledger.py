"""The generator that learning from late labels was tuned on. It shares no code with `generate`."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from benchmarks.quality.late_labels.timeline import DAY, BankTimeline

_EPOCH = 1_767_571_200


@dataclass(frozen=True)
class LedgerSettings:
    bank_sizes: tuple[int, ...] = (1000, 1500, 2000, 3000, 4000, 6000)
    day_count: int = 98
    fraud_share: float = 0.02
    """Accounts that are in a ring and not yet labelled, at any time."""
    delay_days: tuple[float, float] = (14, 42)
    is_delay_from_ring_end: bool = False
    pattern_banks: tuple[int, ...] = ()
    """Banks at which `pattern_share` of the rings have a second pattern during `pattern_days`."""
    pattern_days: tuple[float, float] = (0, 0)
    pattern_share: float = 1.0
    seed: int = 0


def generate_timelines(settings: LedgerSettings) -> list[BankTimeline]:
    """Return each bank's history. Rings start from 42 days before the first transfer."""
    generator = np.random.default_rng(settings.seed)
    banks = np.repeat(np.arange(len(settings.bank_sizes)), settings.bank_sizes)
    count = len(banks)
    age, wealth, tenure = generator.normal(size=(3, count))
    activity = generator.lognormal(0.2 * wealth, 0.6) * (generator.random(count) > 0.05)
    ledger = _Ledger(banks, activity, np.exp(0.7 * age), generator)
    ledger.add_ordinary_payments(settings.day_count)

    started, labelled, pattern = (
        np.full(count, np.inf),
        np.full(count, np.inf),
        np.zeros(count, int),
    )
    propensity = np.exp(-0.6 * age - 0.4 * tenure) * (activity > 0)
    rate = settings.fraud_share * count / np.mean(settings.delay_days) / 4.5
    for start in generator.uniform(-42, settings.day_count, int(rate * (settings.day_count + 42))):
        home = np.full(generator.integers(3, 7), generator.integers(count))
        members = generator.permutation(np.unique(ledger.choose_near(home, propensity, 0.75)))
        end = start + generator.uniform(5, 20)
        first_day, last_day = settings.pattern_days
        is_new = banks[home[0]] in settings.pattern_banks and first_day <= start < last_day
        pattern[members] = is_new = is_new and generator.random() < settings.pattern_share
        (ledger.add_structuring if is_new else ledger.add_scams)(members, start, end)
        origin = end if settings.is_delay_from_ring_end else start
        started[members], propensity[members] = start, 0
        labelled[members] = origin + generator.uniform(*settings.delay_days, len(members))

    src, dst, amount, day = map(np.concatenate, zip(*ledger.parts, strict=True))
    is_kept = (day >= 0) & (day < settings.day_count) & (src != dst)
    is_kept &= day < np.minimum(labelled[src], labelled[dst])
    transfers = pl.DataFrame(
        {"src": src, "dst": dst, "amount": amount.round(2), "timestamp": _EPOCH + day * DAY}
    )
    accounts = pl.DataFrame(
        {
            "account_id": np.arange(count),
            "age": 45 + 12 * age,
            "balance": np.exp(7 + wealth),
            "tenure": np.exp(1 + 0.7 * tenure),
            "risk": generator.random(count),
            "started_at": _EPOCH + started * DAY,
            "labelled_at": _EPOCH + labelled * DAY,
            "pattern": pattern,
        }
    )
    return [
        BankTimeline(
            accounts.filter(banks == bank),
            transfers.filter(is_kept & ((banks[src] == bank) | (banks[dst] == bank))).sort(
                "timestamp"
            ),
            _EPOCH,
        )
        for bank in range(len(settings.bank_sizes))
    ]


class _Ledger:
    """Collects transfers as (payers, payees, amounts, days)."""

    def __init__(self, banks, activity, vulnerability, generator):
        self._banks, self._activity, self._generator = banks, activity, generator
        self._vulnerability = vulnerability * activity
        self.parts = []

    def choose_near(self, accounts, weights, local_share):
        """Return an account for each of `accounts`, by `weights`, often from the same bank."""
        bounds = np.append(0, weights.cumsum())
        is_local = self._generator.random(len(accounts)) < local_share
        low, high = (
            bounds[self._banks.searchsorted(self._banks[accounts], side)]
            for side in ("left", "right")
        )
        points = self._generator.uniform(low * is_local, np.where(is_local, high, bounds[-1]))
        return bounds.searchsorted(points) - 1

    def add_ordinary_payments(self, day_count):
        """Add repeated payments, one-off purchases, and private sales that resemble scams."""
        generator, activity = self._generator, self._activity
        accounts = np.arange(len(activity))
        popularity = activity * (1 + generator.pareto(1.2, len(accounts)).clip(max=300))
        payers = np.repeat(accounts, 4)
        payees, levels = (
            self.choose_near(payers, popularity, 0.6),
            generator.normal(4, 1, len(payers)),
        )
        pairs = np.repeat(
            np.arange(len(payers)), generator.poisson(activity[payers] * day_count / 24)
        )
        amounts = generator.lognormal(levels[pairs], 0.4)
        self._add_transfers(payers[pairs], payees[pairs], amounts, 0, day_count)
        payers = np.repeat(accounts, generator.poisson(activity * day_count / 20))
        amounts = generator.lognormal(4, 1.2, len(payers))
        self._add_transfers(
            payers, self.choose_near(payers, popularity, 0.5), amounts, 0, day_count
        )
        sellers = np.repeat(accounts, generator.poisson((activity > 0) * day_count / 500))
        starts = np.repeat(generator.uniform(-10, day_count, len(sellers)), 4)
        sellers = np.repeat(sellers, 4)
        amounts = generator.lognormal(5, 1, len(sellers))
        self._add_transfers(
            self.choose_near(sellers, activity, 0.6), sellers, amounts, starts, starts + 10
        )

    def add_scams(self, members, start, end):
        """Victims pay the mules, who forward most payments to the first of `members`."""
        generator = self._generator
        mules = np.repeat(members[1:], generator.poisson(5, len(members) - 1))
        amounts = generator.lognormal(5.4, 0.9, len(mules))
        victims = self.choose_near(mules, self._vulnerability, 0.6)
        days = self._add_transfers(victims, mules, amounts, start, end)
        kept = np.flatnonzero(generator.random(len(mules)) < 0.55)
        amounts = amounts[kept] * generator.uniform(0.8, 1, len(kept))
        self._add_transfers(
            mules[kept], np.full(len(kept), members[0]), amounts, days[kept], days[kept] + 1
        )

    def add_structuring(self, members, start, end):
        """Each of `members` pays many strangers nearly the same small amount."""
        payers = np.repeat(members, self._generator.poisson(15, len(members)))
        amounts = self._generator.lognormal(2.2, 0.15, len(payers))
        self._add_transfers(
            payers, self.choose_near(payers, self._activity, 0.3), amounts, start, end
        )

    def _add_transfers(self, payers, payees, amounts, start, end):
        days = self._generator.uniform(start, end, len(payers))
        self.parts.append((payers, payees, amounts, days))
        return days

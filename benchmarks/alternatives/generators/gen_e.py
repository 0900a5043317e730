"""Generator E: a core-banking ledger, exported by posting time.

Faults are keyed by a persistent per-row draw, so overlapping exports damage mostly the same rows.
wrong_join is a join fan-out that adds rows. A mixed fault drops and adds fault_rate of the rows each.
transfer_id is a String of digits: a channel prefix and a per-channel sequence number with gaps.
"""
from dataclasses import dataclass

import numpy as np
import polars as pl

DAY, HOUR, MONDAY_EPOCH = 86400, 3600, 1_704_067_200
POSTING = np.dtype([("src", "i8"), ("dst", "i8"), ("amount", "f4"), ("time", "f8"), ("reference", "i8"), ("draw", "f4")])
INTERNAL, CURRENT, BUSINESS, SAVINGS, DORMANT = range(5)
FEE_ACCOUNT, INTEREST_ACCOUNT, CARD_SETTLEMENT, NOSTRO = 1000, 1001, 1002, 1003
EXTERNAL_BASE = 9_000_000_000
DIAGNOSES = dict(
    replayed_batch="duplicate", duplicate_new_id="duplicate", duplicate_jittered="duplicate",
    uniform_phantom="phantom", wrong_join="phantom", random_drop="drop", dropped_partition="drop",
    dropped_time_window="drop", truncated_hubs="drop", drop_and_duplicate="drop duplicate", drop_and_phantom="drop phantom")


@dataclass(frozen=True)
class Export:
    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Bank:
    healthy: list
    faulty: list
    fault: str
    kinds: tuple
    timing: str


class Calendar:
    """Consortium-wide hourly load, export boundaries, paydays and column availability."""

    def __init__(self, seed, mode, snapshot_count):
        rng = np.random.default_rng([55, seed])
        self.window = int(rng.choice([7, 14, 28])) * DAY
        self.payday, append_share, step = int(rng.integers(4)) * 7 + 4, rng.uniform(0.015, 0.08), int(rng.integers(1, 4)) * DAY
        self.column_probability = [rng.uniform(0.6, 1, 3), np.ones(3), rng.uniform(0.2, 0.8, 3), np.zeros(3), np.ones(3)][seed % 5]
        hours = np.arange(self.window * (snapshot_count + 1) // HOUR)
        self.load = (0.1 + np.exp(-((hours % 24 - 13) / 4.5) ** 2) + 0.6 * (hours % 24 == 17)) * np.where(hours // 24 % 7 > 4, 0.4, 1)
        self.load /= self.load[:self.window // HOUR].sum()
        index = np.arange(snapshot_count)
        if mode == "append":  # Each append covers append_share of a window's expected load.
            self.stops = np.round(np.interp(1 + index * append_share, np.cumsum(self.load), (hours + 1) * HOUR))
            self.starts = np.concatenate([[0], self.stops[:-1]])
        else:
            self.starts = index * {"sliding": step, "disjoint": self.window}[mode]
            self.stops = self.starts + self.window
        self.day_count = int(self.stops[-1] // DAY) + 1
        self.load = self.load[:self.day_count * 24]


class Ledger:
    """One bank's accounts and all postings over the calendar."""

    def __init__(self, rng, calendar):
        self.rng, self.calendar, self.channels = rng, calendar, []
        count = int(np.exp(rng.uniform(np.log(1250), np.log(10_000))))
        sizes = np.concatenate([[4], 20 + rng.multinomial(count - 84, rng.dirichlet([10, rng.choice([1, 5]), 4, 2]))])
        product = np.repeat(np.arange(5), sizes)
        ranges = [base + np.cumsum(rng.integers(1, 4, size)) for base, size in zip((10**7, 3 * 10**7, 6 * 10**7, 9 * 10**7), sizes[1:])]
        self.ids = np.concatenate([1000 + np.arange(4), *ranges])
        current, business, savings, dormant = ranges
        branch = rng.integers(int(rng.integers(3, 25)), size=count)
        activity = rng.lognormal(0, rng.uniform(0.6, 1.3), count) * np.array([0, 1, rng.uniform(2, 8), 0.03, 0.002])[product]
        mules = rng.choice(current, max(3, int(len(current) * rng.uniform(0.01, 0.05))), replace=False)
        is_mule, location = np.isin(self.ids, mules), rng.normal(size=(25, 2))[branch] + rng.normal(0, 0.4, (count, 2))
        features = dict(log_balance=0.4 * np.log1p(activity) + 2 * (product == SAVINGS) + rng.normal(7, 1.2, count),
                        tenure_years=rng.gamma(2, 3, count) * np.where(is_mule, 0.4, 1), is_business=product == BUSINESS,
                        is_savings=product == SAVINGS, latitude=location[:, 0], longitude=location[:, 1], risk_score=rng.normal(0.7 * is_mule, 1))
        self.table = pl.DataFrame({"account_id": self.ids, "label": pl.Series(np.where(rng.random(count) < 0.4, np.nan, is_mule), nan_to_null=True).cast(pl.Int16),
                                   **{name: value.astype(np.float32) for name, value in features.items()}})
        window_rows = min(60_000, count * rng.uniform(4, 14))
        daily_rows, days = window_rows * DAY / calendar.window, np.arange(calendar.day_count)
        noise = rng.uniform(0.25, 0.5) if rng.random() < 0.2 else rng.uniform(0.02, 0.1)
        volume = rng.lognormal(-noise**2 / 2, noise, len(days)) * rng.lognormal(0, noise / 2, len(days))[days // 7]
        volume *= np.where(days % 28 == calendar.payday, 1.5, 1)
        self.event = rng.choice([None, "merger", "growth", "fraud_wave"], p=[0.76, 0.06, 0.1, 0.08])
        event_index = int(rng.integers(max(1, len(calendar.stops) - 1)))
        self.event_start, self.event_stop = calendar.stops[event_index], calendar.stops[min(event_index + 1, len(calendar.stops) - 1)]
        self.opened = np.full(count, -1.0)
        if self.event in ("merger", "growth"):  # New accounts take the highest ids of each product range.
            is_new = np.isin(self.ids, np.concatenate([ids[len(ids) - int(len(ids) * 0.19):] for ids in ranges]))
            self.opened[is_new] = self.event_start + (self.event == "growth") * rng.uniform(0, calendar.window, is_new.sum())

        # Customer payments: each sender has a payee list, mostly within its branch.
        hourly = rng.poisson(0.85 * window_rows * calendar.load * np.repeat(volume, 24))
        time = np.repeat(np.arange(len(hourly)) * HOUR, hourly) + rng.integers(HOUR, size=hourly.sum())
        pool = rng.choice(count, 6 * count, p=activity / activity.sum())
        sender, size = rng.choice(pool, len(time)), len(time)
        pool = pool[np.argsort(branch[pool], kind="stable")]
        payees = pool[(np.searchsorted(branch[pool], branch)[:, None]
                       + (rng.random((count, 12)) * np.bincount(branch[pool], minlength=25)[branch][:, None]).astype(int)) % len(pool)]
        slot = np.minimum(rng.geometric(rng.uniform(0.2, 0.5), size) - 1, 11)
        is_one_off = rng.random(size) < rng.uniform(0.1, 0.35)
        src, dst = self.ids[sender], self.ids[np.where(is_one_off, rng.choice(pool, size), payees[sender, slot])]
        external = np.searchsorted(np.cumsum(rng.dirichlet([4, rng.choice([1, 3, 12]), 3, 1])), rng.random(size)).clip(0, 3)
        counterparty = EXTERNAL_BASE + 100 + np.where(is_one_off, rng.integers(10**6, size=size), (sender * 7919 + slot * 104729) % (3 * count))
        card_hub = CARD_SETTLEMENT if rng.random() < 0.4 else EXTERNAL_BASE + sender % 2
        correspondent = NOSTRO if rng.random() < 0.4 else EXTERNAL_BASE + 10 + sender % 5
        dst = np.select([external == 1, external == 2, external == 3], [counterparty, card_hub, correspondent], dst)
        is_credit = (external % 2 == 1) & (rng.random(size) < 0.45)
        src, dst = np.where(is_credit, dst, src), np.where(is_credit, src, dst)
        amount = rng.lognormal(3.6 + 1.6 * (product[sender] == BUSINESS) - 0.8 * (external == 2), 1.1)
        amount = np.where(rng.random(size) < rng.uniform(0.15, 0.5), rng.choice([10, 20, 20, 50, 50, 100, 100, 200, 500, 1000], size), amount)
        batch_seconds = int(rng.choice([900, HOUR, 2 * HOUR]))
        time = np.where(external >= rng.integers(1, 4), time // batch_seconds * batch_seconds, time)
        in_wave = (self.event == "fraud_wave") & (time >= self.event_start) & (time < self.event_stop)
        is_fraud = rng.random(size) < 0.006 + 0.04 * in_wave
        dst[is_fraud] = rng.choice(mules, is_fraud.sum())
        repeated = np.concatenate([np.arange(size), np.flatnonzero(rng.random(size) < rng.uniform(0, 0.015))])
        self.post_rows(src[repeated], dst[repeated], amount[repeated], time[repeated])

        # End-of-day sweeps, billing-cycle fees, weekly interest and payroll.
        sweep_count = min(len(savings), len(current), max(2, int(daily_rows * rng.uniform(0.01, 0.08))))
        pair, day = np.nonzero((rng.random((sweep_count, len(days))) < 0.8) & (days % 7 < 5))
        owner, is_reverse = rng.choice(current, sweep_count, replace=False)[pair], rng.random(len(pair)) < 0.3
        self.post_rows(np.where(is_reverse, savings[pair], owner), np.where(is_reverse, owner, savings[pair]), 50 * rng.integers(1, 20, len(pair)), day * DAY + 23 * HOUR)
        charged = np.concatenate([current, business, dormant[::5]])
        charged = charged[rng.random(len(charged)) < rng.uniform(0.2, 1)]
        account, day = np.nonzero((charged % 28)[:, None] == days % 28)
        self.post_rows(charged[account], FEE_ACCOUNT, np.array([2.5, 5, 12])[charged[account] % 3], day * DAY + DAY - 1)
        account, day = np.nonzero((savings % 4 * 7 + 6)[:, None] == days % 28)
        self.post_rows(INTEREST_ACCOUNT, savings[account], rng.lognormal(1, 1.3, len(savings))[account], day * DAY + 22 * HOUR)
        employees = current[rng.random(len(current)) < rng.uniform(0.2, 0.7)]
        employer = business[(len(business) * rng.random(len(employees)) ** 4).astype(int)]
        account, day = np.nonzero(np.broadcast_to(days % 28 == calendar.payday, (len(employees), len(days))))
        self.post_rows(employer[account], employees[account], rng.lognormal(7.7, 0.4, len(employees))[account], day * DAY + (6 + employer[account] % 10) * HOUR)
        postings = np.concatenate(self.channels)
        self.postings = postings.take(np.argsort(postings["time"], kind="stable"))

    def post_rows(self, src, dst, amount, time):
        rows = np.zeros(len(time), POSTING)
        rows["src"], rows["dst"], rows["amount"], rows["time"] = src, dst, np.maximum(0.01, np.round(amount, 2)), time
        is_valid = rows["src"] != rows["dst"]
        for endpoint in ("src", "dst") if self.opened.max() > 0 else ():
            index = np.searchsorted(self.ids, rows[endpoint])
            is_valid &= np.append(self.opened, -1)[index] <= rows["time"]
        rows = rows.take(np.flatnonzero(is_valid)[np.argsort(rows["time"][is_valid], kind="stable")])
        rows["reference"] = (len(self.channels) + 1) * 10**10 + np.cumsum(self.rng.geometric(0.93, len(rows)))
        rows["draw"] = self.rng.random(len(rows))
        self.channels.append(rows)


def corrupt_export(rows, fault, rate, account_ids, salt):
    """Apply fault to the round(rate * len(rows)) postings with the lowest selection key."""
    count, key = max(1, round(rate * len(rows))), rows["draw"].astype(float)
    if fault == "replayed_batch":  # Whole hourly files are loaded twice.
        key = (rows["time"] // HOUR * 0.6180339887 + salt) % 1
    elif fault == "dropped_time_window":  # The feed is unavailable from the same time every day.
        key = (rows["time"] / DAY + salt) % 1
    elif fault == "dropped_partition":  # Blocks of 256 consecutive account ids are missing.
        key = (np.where(rows["src"] < EXTERNAL_BASE, rows["src"], rows["dst"]) // 256 * 0.6180339887 + salt) % 1
    elif fault == "truncated_hubs":  # A page limit keeps only the newest credits of each account.
        key = -pl.DataFrame({"dst": rows["dst"]}).select(pl.int_range(pl.len()).reverse().over("dst")).to_series().to_numpy()
    order = np.argsort(key, kind="stable")
    kept = rows.take(np.sort(order[count:])) if "drop" in DIAGNOSES[fault] else rows
    if DIAGNOSES[fault] == "drop":
        return kept
    added = rows.take(np.sort(order[-count:] if fault.startswith("drop_and") else order[:count]))
    mixed = (added["reference"].astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15))
    mixed = ((mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9) >> np.uint64(12)).astype(np.int64)
    if fault == "uniform_phantom":
        added["src"], added["dst"] = account_ids[mixed % len(account_ids)], account_ids[(mixed >> 24) % len(account_ids)]
        added["amount"] = 1 + (mixed >> 8) % 50_000 / 100
    elif "phantom" in DIAGNOSES[fault]:  # The debit leg also matches the next selected posting's credit leg.
        added["dst"] = np.roll(added["dst"], -1)
    elif fault == "duplicate_jittered":
        added["time"] += 1 + mixed % 5
    if fault not in ("replayed_batch", "wrong_join"):
        added["reference"] += 5 * 10**9
    return np.concatenate([kept, added])


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    calendar, rng = Calendar(seed, mode, snapshot_count), np.random.default_rng([56, seed, bank_index])
    fault, rate, salt = str(rng.choice(list(DIAGNOSES))), float(rng.choice([0.05, 0.1, 0.2, 0.5])), rng.random()
    timing = str(rng.choice(["from_start", "later", "ramp"] if mode == "append" else ["from_start", "fixed", "later", "ramp", "recovering", "intermittent"]))
    onset = 0 if timing in ("from_start", "fixed") else int(rng.integers(1, max(2, snapshot_count - 2)))
    duration = int(rng.integers(1, max(2, snapshot_count - onset - 1)))
    columns = ["src", "dst", *np.array(["amount", "timestamp", "transfer_id"])[rng.random(3) < calendar.column_probability].tolist()]
    resolution = DAY if rng.random() < 0.3 else 1
    ledger = Ledger(rng, calendar)

    def format_transfers(rows):
        frame = pl.DataFrame({"src": rows["src"], "dst": rows["dst"], "amount": rows["amount"], "transfer_id": rows["reference"],
                              "timestamp": MONDAY_EPOCH + np.floor(rows["time"] / resolution) * resolution})
        return frame.select(pl.col(name).cast(pl.String) if name == "transfer_id" else name for name in columns)

    healthy, faulty = [], []
    for index, (start, stop) in enumerate(zip(calendar.starts, calendar.stops)):
        rows = ledger.postings[slice(*np.searchsorted(ledger.postings["time"], [start, stop]))]
        accounts, previous_stop = ledger.table.filter(ledger.opened < stop), calendar.stops[index - 1] if index else 0
        new_days = np.arange(previous_stop // DAY, np.ceil(stop / DAY))
        event = "payday" if (new_days % 28 == calendar.payday).any() and stop - previous_stop < 28 * DAY else None
        if ledger.event and index and (previous_stop == ledger.event_start or accounts.height > healthy[-1].accounts.height):
            event = ledger.event
        age = index - onset
        is_active = age >= 0 and {"fixed": age < duration, "recovering": age < duration, "intermittent": age % 3 == 0}.get(timing, True)
        current_rate = rate * (min(1, (age + 1) / 3) if timing == "ramp" else 1) if is_active and len(rows) else 0.0
        healthy.append(Export(accounts, format_transfers(rows), mode == "append" and index > 0, 0.0, event))
        if current_rate:
            damaged = corrupt_export(rows, fault, current_rate, accounts["account_id"].to_numpy(), salt)
            faulty.append(Export(accounts, format_transfers(damaged), healthy[-1].is_append, current_rate, event))
        else:
            faulty.append(healthy[-1])
    return Bank(healthy, faulty, fault, tuple(DIAGNOSES[fault].split()), timing)

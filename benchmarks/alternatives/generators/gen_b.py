"""Generator B: a ledger of persistent relationships on a calendar.

Customers have an employer, a landlord, subscriptions, regular merchants and friends, often at
other banks. The window is 30 days, ids are opaque hashes, and exports are sorted by timestamp
and transfer_id. Faults are keyed on the row, so overlapping windows repeat the same defects.
A mixture loses rate / 2 and adds rate / 2. wrong_join is a join fan-out that adds rows.
"""

from dataclasses import dataclass, replace

import numpy as np
import polars as pl

HOUR, DAY, MONTH = 3600, 86_400, 30 * 86_400
EPOCH = 1_735_689_600
PERSON, MERCHANT, EMPLOYER, LANDLORD = range(4)
ROLE_SHARES = {"retail": (0.93, 0.04, 0.015, 0.015), "commercial": (0.55, 0.25, 0.15, 0.05),
               "acquirer": (0.65, 0.32, 0.02, 0.01), "credit_union": (0.97, 0.012, 0.008, 0.01)}
DIAGNOSES = {
    **dict.fromkeys(("replayed_batch", "duplicate_new_id", "duplicate_jittered"), ("duplicate",)),
    **dict.fromkeys(("uniform_phantom", "wrong_join"), ("phantom",)),
    **dict.fromkeys(("random_drop", "dropped_partition", "dropped_time_window", "truncated_hubs"), ("drop",)),
    "drop_and_duplicate": ("drop", "duplicate"), "drop_and_phantom": ("drop", "phantom"),
}


@dataclass(frozen=True)
class Snapshot:
    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Bank:
    healthy: list[Snapshot]
    faulty: list[Snapshot]
    fault: str
    kinds: tuple[str, ...]
    timing: str
    nominal_rate: float


def compute_hash(values, salt):
    """Return a non-negative 63-bit SplitMix hash of each integer in values."""
    state = (np.asarray(values).astype(np.uint64) + np.uint64(salt)) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    return ((state ^ (state >> np.uint64(27))) >> np.uint64(1)).astype(np.int64)


class Ledger:
    """Every clean transfer of one bank. Nodes below own_count are its own accounts."""

    def __init__(self, rng, horizon, payday, bonus_time, event, event_time, step):
        self.rng, self.horizon, self.parts = rng, horizon, []
        base_count = int(1000 * 9.5 ** rng.random())
        extra_count = int(base_count * rng.uniform(0.1, 0.3)) if event in ("merger", "growth") else 0
        self.own_count = own_count = base_count + extra_count
        node_count = own_count * 4
        business_type = rng.choice(list(ROLE_SHARES), p=[0.5, 0.17, 0.13, 0.2])
        self.role = role = np.r_[rng.choice(4, own_count, p=ROLE_SHARES[business_type]),
                                 rng.choice(4, node_count - own_count, p=(0.85, 0.1, 0.03, 0.02))]
        role[:4] = range(4)
        self.position = rng.random(node_count)  # Location on a unit circle.
        self.size = np.where(role == PERSON, rng.lognormal(0, 0.4, node_count),
                             np.minimum(1 + rng.pareto(rng.uniform(0.9, 2), node_count), 300))
        self.external_share, self.radius = rng.uniform(0.3, 0.92), rng.uniform(0.005, 0.06)
        self.opened = np.full(node_count, -1.0)
        self.opened[base_count:own_count] = event_time + (event == "growth") * rng.uniform(0, 2 * MONTH, extra_count)
        income = rng.normal(0, 0.45, node_count) + 0.3 * np.sin(6 * np.pi * self.position)
        price = rng.lognormal(3, 0.8, node_count)
        activity = rng.lognormal(-0.3, 0.8, own_count) * (rng.random(own_count) > rng.uniform(0.02, 0.25))
        active = np.flatnonzero(activity > 0)
        people, firms = active[role[active] == PERSON], active[role[active] != PERSON]
        hours = np.arange(int(horizon // HOUR) + 1)
        intensity = (0.2 + np.exp(-((hours % 24 - 14) / 5) ** 2)) * (1 + 0.35 * np.exp(-((hours / 24 - payday) % 30) / 3))
        intensity *= np.where(hours // 24 % 7 >= 5, 0.35 if business_type == "commercial" else rng.uniform(0.7, 1.3), 1)
        self.cumulative_intensity = np.r_[0, np.cumsum(intensity)] / intensity.sum()

        staff = people[rng.random(len(people)) < 0.7]
        employer = self.choose_counterparties(staff, EMPLOYER)
        salary = (2400 * np.exp(income[staff])).round(2)
        pay_offset = np.where(employer % 4 > 0, payday, employer % 30) * DAY + 5 * HOUR + employer % 180 * 60
        self.add_recurring(employer, staff, salary, pay_offset, np.where(employer % 7 == 0, 14 * DAY, MONTH))
        bonus = employer % 3 > 0
        self.parts.append((employer[bonus], staff[bonus], (salary[bonus] * 0.4).round(2), bonus_time + employer[bonus] % 60 * 60.0))
        tenants = people[rng.random(len(people)) < 0.35]
        self.add_recurring(tenants, self.choose_counterparties(tenants, LANDLORD), (800 * np.exp(income[tenants])).round(-1),
                           (payday + rng.integers(1, 6, len(tenants))) * DAY + 7 * HOUR, MONTH)
        subscribers = np.repeat(people, rng.poisson(rng.uniform(0.4, 1.8), len(people)))
        provider = self.choose_counterparties(subscribers, MERCHANT, 1.0)
        self.add_recurring(subscribers, provider, price[provider].round() + 0.99,
                           rng.integers(30, size=len(provider)) * DAY + provider % 24 * HOUR,
                           np.where(rng.random(len(provider)) < 0.12, 7 * DAY, MONTH))
        budget = min(own_count * 3 * 7 ** rng.random(), 100_000)
        business_share = {"commercial": 0.5, "acquirer": 0.15}.get(business_type, 0.05)
        merchant_share = 0.55 if business_type == "acquirer" else 0.1
        consumer_share = 1 - business_share - merchant_share
        for owners, list_length, target_role, share, inbound_probability, scale in (
                (people, 5, MERCHANT, 0.75 * consumer_share, 0.01, 1), (people, 3, PERSON, 0.25 * consumer_share, 0.5, 2),
                (firms, 6, EMPLOYER, business_share, 0.5, 40), (firms, 30, PERSON, merchant_share, 0.97, 1)):
            owner = np.repeat(owners, 1 + rng.poisson(list_length - 1, len(owners)))
            weight = activity[owner] * self.size[owner] ** 0.7 * rng.gamma(0.8, 1, len(owner))
            relation = np.repeat(np.arange(len(owner)), rng.poisson(weight / weight.sum() * budget * share * horizon / MONTH))
            other, owner = self.choose_counterparties(owner, target_role)[relation], owner[relation]
            is_one_off = rng.random(len(owner)) < rng.uniform(0.05, 0.3)
            other[is_one_off] = self.choose_counterparties(owner[is_one_off], target_role, 4 * self.radius)
            inbound = rng.random(len(owner)) < inbound_probability
            src, dst = np.where(inbound, other, owner), np.where(inbound, owner, other)
            amount = scale * price[dst] * np.where((dst % 6 == 0) & (role[dst] == MERCHANT), 1, rng.lognormal(0, 0.6, len(dst)))
            amount = np.ceil(amount / 10) * 10 if scale == 2 else amount.round(2)
            times = np.interp(np.sort(rng.random(len(src))), self.cumulative_intensity, np.arange(len(hours) + 1) * HOUR)
            self.parts.append((src, dst, amount, rng.permutation(times)))
        is_mule = rng.random(own_count) < rng.uniform(0.008, 0.03)
        mules = np.flatnonzero(is_mule)
        for start, duration, count in ((0, horizon, int(3 * len(mules) * horizon / MONTH)),
                                       (event_time, step, int((event == "fraud_wave") * 0.05 * budget * step / MONTH))):
            if len(mules):
                mule, amount = rng.choice(mules, count), rng.lognormal(6, 0.7, count).round()
                times = start + rng.uniform(0, duration, count)
                self.parts.append((rng.integers(node_count, size=count), mule, amount, times))
                self.parts.append((mule, own_count + mule % 17, (amount * 0.95).round(), times + rng.exponential(HOUR, count)))
        src, dst, amount, times = (np.concatenate(column) for column in zip(*self.parts))
        valid = np.flatnonzero((src != dst) & (times > np.maximum(self.opened[src], self.opened[dst])))
        # Two tickets bought together differ only in transfer_id.
        valid = np.repeat(valid, 1 + ((amount[valid] < 30) & (rng.random(len(valid)) < 0.05 * rng.random() ** 2)))
        valid = valid[np.argsort(times[valid])]
        self.salt = int(rng.integers(2**60))
        self.rows = pl.DataFrame({"src": src[valid], "dst": dst[valid], "amount": amount[valid], "timestamp": times[valid],
                                  "transfer_id": compute_hash(np.arange(len(valid)), self.salt)})
        self.account_ids = compute_hash(np.arange(node_count), self.salt + 2**40)
        own, angle = slice(own_count), 2 * np.pi * self.position[:own_count]
        features = {"location_x": np.cos(angle), "location_y": np.sin(angle), "log_income": income[own],
                    "log_turnover": np.log(self.size[own] * (activity + 0.1)), "risk_score": 0.4 * is_mule}
        self.accounts = pl.DataFrame({
            "account_id": self.account_ids[own],
            "label": pl.Series(is_mule.astype(np.int16)).scatter(np.flatnonzero(rng.random(own_count) < 0.4), None),
            **{name: (value + rng.normal(0, 0.3, own_count)).astype(np.float32) for name, value in features.items()},
            "is_business": (role[own] != PERSON).astype(np.float32)})

    def choose_counterparties(self, owners, role, radius=None):
        """Sample nodes of role by size, near each owner's position; external_share are external."""
        result = np.empty(len(owners), np.int64)
        is_external = self.rng.random(len(owners)) < self.external_share
        target = (self.position[owners] + self.rng.laplace(0, radius or self.radius, len(owners))) % 1
        for external in (False, True):
            pool = np.flatnonzero((self.role == role) & ((np.arange(len(self.role)) >= self.own_count) == external))
            pool = pool[np.argsort(self.position[pool])]
            cumulative, mask = np.cumsum(self.size[pool]), is_external == external
            result[mask] = pool[np.searchsorted(cumulative, target[mask] * cumulative[-1])]
        return result

    def add_recurring(self, src, dst, amount, offset, period):
        period = np.broadcast_to(period, src.shape)
        times = (offset % period)[:, None] + period[:, None] * np.arange(int(self.horizon // (7 * DAY)) + 1)
        order = np.nonzero(times < self.horizon)[0]
        self.parts.append((src[order], dst[order], amount[order], times[times < self.horizon].astype(float)))

    def corrupt_rows(self, rows, fault, count, block_seconds):
        """Add or remove count rows, selected by a hash that is stable across exports."""
        if fault in ("drop_and_duplicate", "drop_and_phantom"):
            second = "replayed_batch" if fault == "drop_and_duplicate" else "wrong_join"
            return self.corrupt_rows(self.corrupt_rows(rows, "random_drop", count // 2, block_seconds),
                                     second, count - count // 2, block_seconds)
        src, dst, times, ids = (rows[name].to_numpy() for name in ("src", "dst", "timestamp", "transfer_id"))
        owner = np.where(src < self.own_count, src, dst)
        if fault == "truncated_hubs":  # An account statement API returns only its first page.
            owner = np.where((dst < self.own_count) & (self.size[dst] > self.size[owner]), dst, owner)
            rank = pl.DataFrame({"owner": owner}).select(pl.int_range(pl.len()).over("owner")).to_series().to_numpy()
            priority = -(rank * len(rank) + np.bincount(owner)[owner])
        else:  # Partitions are 64 branches, which are contiguous ranges of position.
            priority = compute_hash({"replayed_batch": times // (block_seconds / 4), "dropped_time_window": times // block_seconds,
                                     "dropped_partition": self.position[owner] * 64}.get(fault, ids), self.salt + 1)
        order = np.argsort(priority, kind="stable")
        if DIAGNOSES[fault] == ("drop",):
            return rows[np.sort(order[count:])]
        chosen = order[:count]
        key, changes = ids[chosen], {}
        if fault in ("duplicate_new_id", "uniform_phantom", "wrong_join"):
            changes["transfer_id"] = compute_hash(key, 2)
        if fault == "duplicate_jittered":  # A retry after up to 10 minutes; half of the banks issue a new id.
            changes["timestamp"] = times[chosen] + 1 + compute_hash(key, 3) % 600
            changes["transfer_id"] = compute_hash(key, 2) if self.salt % 2 else key
        elif fault == "uniform_phantom":
            own_nodes = np.flatnonzero(self.opened[:self.own_count] <= times.min())
            own = own_nodes[compute_hash(key, 4) % len(own_nodes)]
            other = np.where(np.maximum(src, dst)[chosen] >= self.own_count, self.own_count + compute_hash(key, 5) % (3 * self.own_count),
                             own_nodes[compute_hash(key, 5) % len(own_nodes)])
            inbound = src[chosen] >= self.own_count
            changes |= {"src": np.where(inbound, other, own), "dst": np.where(inbound, own, other)}
        elif fault == "wrong_join":  # The row also matches the dst of another row of the same direction.
            grouped = np.argsort(src[chosen] >= self.own_count, kind="stable")
            changes["dst"] = dst[chosen]
            for group in np.split(grouped, [np.sum(src[chosen] < self.own_count)]):
                changes["dst"][group] = dst[chosen[np.roll(group, 1)]]
        return pl.concat([rows, rows[chosen].with_columns(pl.Series(name, value) for name, value in changes.items())])


def plan_rates(rng, mode, count, rate):
    """Return the timing name and the target fault rate of each of count snapshots."""
    if rng.random() < 1 / 3:
        timing = "fixed" if mode != "append" and rng.random() < 0.25 else "from_start"
        stop = int(rng.integers(1, max(2, count - 1))) if timing == "fixed" else count
        return timing, [rate * (index < stop) for index in range(count)]
    timing = str(rng.choice(["later", "later", "ramp"] + ["recovering", "intermittent"] * (mode != "append")))
    start = int(rng.integers(min(2, max(1, count - 3)), max(2, count - 2)))
    patterns = {"later": lambda age: 1, "ramp": lambda age: 0.5 ** (count - 1 - start - age) if count - start < 5 else (age + 1) / (count - start),
                "recovering": lambda age: age < 2, "intermittent": lambda age: age % 3 != 1}
    return timing, [rate * patterns[timing](index - start) if index >= start else 0.0 for index in range(count)]


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    consortium = np.random.default_rng([2, seed])
    rng, fault_rng = np.random.default_rng([2, seed, bank_index + 1]).spawn(2)
    step = {"sliding": int(consortium.choice([3, 7, 10])) * DAY, "disjoint": MONTH, "append": int(consortium.integers(1, 4)) * DAY}[mode]
    payday, bonus_index = int(consortium.integers(30)), int(consortium.integers(1, max(2, snapshot_count)))
    availability = {"amount": consortium.uniform(0.8, 1), "timestamp": consortium.uniform(0.7, 1), "transfer_id": consortium.uniform(0.3, 0.9)}
    columns = ["src", "dst"] + [name for name, probability in availability.items() if rng.random() < probability] * (rng.random() > 0.05)
    resolution = int(rng.choice([1, 60, DAY], p=[0.6, 0.1, 0.3]))
    event = {0: "merger", 1: "growth", 2: "fraud_wave"}.get(int(rng.integers(9)))
    event_index = int(rng.integers(1, max(2, snapshot_count)))
    ledger = Ledger(rng, MONTH + step * (snapshot_count - 1), payday, MONTH + step * (bonus_index - 1) + 6 * HOUR,
                    event, MONTH + step * (event_index - 1), step)
    fault, rate = str(fault_rng.choice(list(DIAGNOSES))), float(fault_rng.choice([0.05, 0.1, 0.2, 0.5]))
    timing, rates = plan_rates(fault_rng, mode, snapshot_count, rate)

    def export_transfers(rows):
        return rows.with_columns(
            src=ledger.account_ids[rows["src"].to_numpy()], dst=ledger.account_ids[rows["dst"].to_numpy()],
            amount=pl.col("amount").cast(pl.Float32), timestamp=pl.col("timestamp") // resolution * resolution + EPOCH,
        ).sort("timestamp", "transfer_id", maintain_order=True).select(columns)

    healthy, faulty = [], []
    for index, target_rate in enumerate(rates):
        end, is_append = MONTH + index * step, mode == "append" and index > 0
        first, last = np.searchsorted(ledger.rows["timestamp"].to_numpy(), [end - (step if is_append else MONTH), end])
        rows = ledger.rows[int(first):int(last)]
        is_payday = index == bonus_index or (index > 0 and step < MONTH and (payday * DAY - (end - step)) % MONTH < step)
        healthy.append(Snapshot(ledger.accounts.filter(ledger.opened[:ledger.own_count] < end), export_transfers(rows), is_append,
                                0.0, event if event and index == event_index else "payday" if is_payday else None))
        count = max(2, round(target_rate * rows.height)) if target_rate and rows.height >= 4 else 0
        faulty.append(healthy[-1] if not count else replace(
            healthy[-1], fault_rate=count / rows.height,
            transfers=export_transfers(ledger.corrupt_rows(rows, fault, count, 2 * HOUR if is_append else DAY))))
    return Bank(healthy, faulty, fault, DIAGNOSES[fault], timing, rate)

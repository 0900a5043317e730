"""Generator F: roles and positions on a latent circle, with strong benign events.

Activity is a function of the features. A window is a sequence of periods. Faults are Polars
transformations applied to each period once, so overlapping windows repeat the same faulty rows.
A fault change reprocesses the whole window. wrong_join replaces dst by that of a nearby row.
A mixed fault drops and adds fault_rate of the rows each. transfer_id is a random Int64.
"""
from dataclasses import dataclass, replace

import numpy as np
import polars as pl

CONSUMER, MERCHANT, EMPLOYER, SUPPLIER = range(4)
ROLE_SHARES = np.array([[0.88, 0.08, 0.02, 0.02], [0.3, 0.2, 0.2, 0.3], [0.5, 0.42, 0.03, 0.05], [0.95, 0.02, 0.02, 0.01]])
ROLE_FLOWS = np.array([[0.3, 0.62, 0.02, 0.06], [0.1, 0.1, 0.1, 0.7], [0.35, 0.1, 0.15, 0.4], [0.05, 0.15, 0.3, 0.5]])
PERIOD_SECONDS = 86400.0 * 7


@dataclass
class Snapshot:
    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass
class Bank:
    healthy: list[Snapshot]
    faulty: list[Snapshot]
    fault: str
    kinds: tuple[str, ...]
    timing: str


class Population:
    """Accounts of one bank type. Only the first open_count accounts transact."""

    def __init__(self, rng, bank_type, open_count, capacity, id_base, loadings):
        self.rng, self.open_count, self.id_base = rng, open_count, id_base
        self.ids = id_base + np.arange(capacity)
        self.role = rng.choice(4, capacity, p=rng.dirichlet(80 * ROLE_SHARES[bank_type] + 1))
        self.role[:4] = np.arange(4)
        centers = rng.random(int(rng.integers(2, 12)))
        self.position = (rng.choice(centers, capacity) + rng.normal(0, rng.uniform(0.03, 0.15), capacity)) % 1
        size, self.is_fraud = rng.normal(size=capacity), rng.random(capacity) < rng.uniform(0.01, 0.04)
        self.is_fraud[4] = True
        angle = 2 * np.pi * self.position
        latent = np.column_stack([np.cos(angle), np.sin(angle), size, np.eye(4)[self.role], self.is_fraud])
        features = latent @ loadings + rng.normal(0, rng.uniform(0.2, 0.9), (capacity, loadings.shape[1]))
        self.activity = np.exp(rng.uniform(0.5, 1.2) * size + np.array([0, 0.7, 1.4, 0.9])[self.role] + rng.normal(0, 0.3, capacity))
        self.attraction = np.exp(rng.uniform(0.7, 1.5) * size)
        self.rows_per_account = rng.uniform(0.6, 1.4) * [8, 13, 11, 4][bank_type]
        self.external_share, self.radius = rng.beta(*[(2, 5), (3, 4), (6, 3), (5, 3)][bank_type]), rng.uniform(0.005, 0.06)
        self.loyalty, self.identical_share = rng.uniform(0.35, 0.85), rng.uniform(0, 0.012)
        self.preferences, self.preference_offsets = rng.random((capacity, 8)), rng.laplace(0, self.radius, (capacity, 8))
        self.table = pl.DataFrame({"account_id": self.ids, "label": pl.Series(self.is_fraud.astype(np.int16)).scatter(np.flatnonzero(rng.random(capacity) < 0.5), None),
                                   **{f"x{i}": column.astype(np.float32) for i, column in enumerate(features.T)}})

    def find_neighbors(self, role, position):
        """Return accounts of role near position, with probability increasing in attraction."""
        members = np.flatnonzero(self.role[:self.open_count] == role)
        members = members[np.argsort(self.position[members])]
        cumulative = np.cumsum(self.attraction[members])
        grid = np.arange(8192) / 8192
        lookup = np.searchsorted(cumulative, np.interp(grid, self.position[members], cumulative, left=0)).clip(0, len(members) - 1)
        return members[lookup][(position % 1 * 8192).astype(int) % 8192]

    def sample_period(self, fraction, start, duration, shared_event, multiplier, fraud_share):
        rng, activity = self.rng, self.activity[:self.open_count].copy()
        expected_count = self.open_count * self.rows_per_account * fraction * rng.lognormal(0, 0.04)
        if shared_event == "month_end":  # The extra volume is business invoices.
            is_business = self.role[:self.open_count] != CONSUMER
            activity[is_business] *= 1 + (multiplier - 1) * activity.sum() / activity[is_business].sum()
            expected_count *= multiplier
        sender = np.repeat(np.arange(self.open_count), rng.poisson(expected_count * activity / activity.sum()))
        count = len(sender)
        slot, is_loyal = (8 * rng.random(count) ** 2).astype(int), rng.random(count) < self.loyalty
        draw = np.where(is_loyal, self.preferences[sender, slot], rng.random(count))
        target = self.position[sender] + np.where(is_loyal, self.preference_offsets[sender, slot], rng.laplace(0, 3 * self.radius, count))
        target_role, receiver = (draw[:, None] > ROLE_FLOWS.cumsum(1)[self.role[sender], :3]).sum(1), np.zeros(count, int)
        for role in range(4):
            receiver[target_role == role] = self.find_neighbors(role, target[target_role == role])
        receiver = np.where(receiver == sender, (receiver + 1) % self.open_count, receiver)
        is_external = draw * 1009 % 1 < self.external_share
        src, dst = self.ids[sender], np.where(is_external, 10**12 + target_role * 10**6 + (target % 1 * np.array([40000, 1500, 400, 900])[target_role]).astype(int), self.ids[receiver])
        is_inbound = is_external & (draw * 100_003 % 1 < 0.4)
        src, dst = np.where(is_inbound, dst, src), np.where(is_inbound, src, dst)
        amount = np.exp(np.array([3.5, 3, 6, 6.5])[target_role] + 0.3 * np.log(self.activity[sender]) + rng.normal(0, 0.9, count))
        parts = [(src, dst, amount, rng.random(count))]
        if shared_event == "payday":
            consumers = np.flatnonzero(self.role[:self.open_count] == CONSUMER)
            employee = np.resize(rng.permutation(consumers), int(count * (multiplier - 1)))
            payment_number = np.arange(len(employee)) // len(consumers)
            employer = self.find_neighbors(EMPLOYER, self.position[employee] + self.preference_offsets[employee, payment_number % 8])
            parts.append((self.ids[employer], self.ids[employee], rng.lognormal(7.5, 0.4, len(employee)), 0.3 + 0.5 * (employer * 0.618034 % 1)))
        fraud_count = int(sum(len(part[0]) for part in parts) * fraud_share / (1 - fraud_share))
        mules = self.ids[np.flatnonzero(self.is_fraud[:self.open_count])]
        victim = np.where(rng.random(fraud_count) < 0.7, rng.choice(self.ids[:self.open_count], fraud_count), rng.choice(mules, fraud_count))
        parts.append((victim, rng.choice(mules, fraud_count), rng.lognormal(6, 0.7, fraud_count), rng.random(fraud_count)))
        src, dst, amount, offset = map(np.concatenate, zip(*parts))
        order = np.argsort(offset)
        order = np.repeat(order, 1 + (rng.random(len(order)) < self.identical_share))
        return pl.DataFrame({"src": src[order], "dst": dst[order], "amount": amount[order].round(2).astype(np.float32),
                             "timestamp": start + duration * offset[order], "transfer_id": rng.integers(2**62, size=len(order))})


def drop_rows(frame, count, fault, rng, account_ids):
    if fault == "dropped_time_window":  # The extract stops before the end of the period.
        return frame.head(frame.height - count)
    if fault == "dropped_partition":  # Hash partitions of (src, dst) are missing.
        key = (frame["src"].to_numpy() * 31 + frame["dst"].to_numpy() * 17) % 61
    elif fault == "truncated_hubs":  # Rows are lost with a probability increasing in the larger endpoint degree.
        degree = frame.select(pl.max_horizontal(pl.len().over("src"), pl.len().over("dst"))).to_series().to_numpy()
        key = -degree * rng.random(frame.height)
    else:
        key = rng.random(frame.height)
    return frame[np.sort(np.argsort(key, kind="stable")[count:])]


def duplicate_rows(frame, count, fault, rng, account_ids):
    copies = frame.tail(count) if fault == "replayed_batch" else frame[rng.integers(frame.height, size=count)]
    if fault != "replayed_batch":
        copies = copies.with_columns(transfer_id=rng.integers(2**62, size=count))
    if fault in ("duplicate_jittered", "drop_and_duplicate"):
        copies = copies.with_columns(pl.col("timestamp") + pl.Series(rng.exponential(600, count)))
    return pl.concat([frame, copies])


def invent_rows(frame, count, fault, rng, account_ids):
    if fault == "wrong_join":
        index, dst = np.sort(rng.choice(frame.height, count, replace=False)), frame["dst"].to_numpy().copy()
        dst[index] = np.roll(dst[index], 1 + count // 50)
        return frame.with_columns(dst=dst)
    invented = frame[rng.integers(frame.height, size=count)].with_columns(
        src=rng.choice(account_ids, count), dst=rng.choice(account_ids, count), transfer_id=rng.integers(2**62, size=count),
        timestamp=rng.uniform(frame["timestamp"].min(), frame["timestamp"].max(), count))
    return pl.concat([frame, invented]).sort("timestamp", maintain_order=True)


TRANSFORMS = {"drop": drop_rows, "duplicate": duplicate_rows, "phantom": invent_rows}
FAULTS = {**dict.fromkeys(["replayed_batch", "duplicate_new_id", "duplicate_jittered"], ("duplicate",)),
          **dict.fromkeys(["uniform_phantom", "wrong_join"], ("phantom",)),
          **dict.fromkeys(["random_drop", "dropped_partition", "dropped_time_window", "truncated_hubs"], ("drop",)),
          "drop_and_duplicate": ("drop", "duplicate"), "drop_and_phantom": ("drop", "phantom")}


def sample_schedule(rng, mode, snapshot_count):
    weights = {"from_start": 4, "later": 6, "ramp": 2} if mode == "append" else {"from_start": 3, "fixed": 1, "later": 4, "ramp": 1, "recovering": 2, "intermittent": 1}
    timing = str(rng.choice(list(weights), p=np.array(list(weights.values())) / 12))
    onset = 0 if timing in ("from_start", "fixed") else max(1, int(snapshot_count * rng.uniform(0.25, 0.65)))
    schedule = np.zeros(snapshot_count)
    schedule[onset:] = rng.choice([0.05, 0.1, 0.2, 0.5])
    if timing in ("fixed", "recovering"):
        schedule[onset + max(1, (snapshot_count - onset) // 2):] = 0
    elif timing == "intermittent":
        schedule[onset + 1:] *= np.r_[False, True, rng.random(snapshot_count) < 0.5][:len(schedule[onset + 1:])]
    elif timing == "ramp":
        schedule[onset:] *= np.minimum(1, np.arange(1, snapshot_count - onset + 1) / np.clip(snapshot_count - onset, 1, 8))
    return timing, schedule.tolist()


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    consortium, rng = np.random.default_rng([606, seed]), np.random.default_rng([607, seed, bank_index])
    loadings = consortium.normal(0, 0.6, (8, 10))
    availability = [np.zeros(3), consortium.uniform(0.3, 0.9, 3), np.ones(3)][(seed + 2) % 3 if seed % 6 != 4 else 1]
    append_fraction, sliding_count = consortium.uniform(0.01, 0.1), int(consortium.integers(2, 5))
    cycle, phase = int(consortium.integers(5, 8)), int(consortium.integers(1, 5))
    multipliers = {"payday": consortium.uniform(1.6, 2.5), "month_end": consortium.uniform(1.2, 1.6), None: 1.0}
    period_count = {"sliding": sliding_count, "disjoint": 1, "append": 1}[mode]
    columns = ["src", "dst"] + [name for name, p in zip(["amount", "timestamp", "transfer_id"], availability) if rng.random() < p]
    fault = str(rng.choice(list(FAULTS)))
    timing, schedule = sample_schedule(rng, mode, snapshot_count)
    bank_event, event_index = rng.choice([None, "merger", "growth", "fraud_wave"], p=[0.58, 0.12, 0.15, 0.15]), int(rng.integers(1, max(2, snapshot_count)))
    account_count, bank_type = int(1000 * (6 if bank_event in ("merger", "growth") else 10) ** rng.random()), int(rng.integers(4))
    capacity, growth, wave_share = int(account_count * (1.7 if bank_event == "growth" else 1)), rng.uniform(1.06, 1.18), rng.uniform(0.03, 0.08)
    populations = [Population(rng, bank_type, account_count, capacity, (bank_index + 1) * 10**6, loadings)]
    populations[0].rows_per_account = min(populations[0].rows_per_account, 42_000 / capacity)
    resolution = rng.choice([0.001, 1, 60, 86400], p=[0.3, 0.4, 0.1, 0.2])

    def export_window(frames):
        return pl.concat(frames).with_columns((pl.col("timestamp") / resolution).floor() * resolution).select(columns)

    bank, periods, corrupted, clock = Bank([], [], fault, FAULTS[fault], timing), [], {}, 1_720_051_200.0
    for index in range(1 - period_count, snapshot_count):
        shared_event = {0: "payday", 2: "month_end"}.get((index - phase) % cycle) if index > 0 else None
        event = bank_event if 0 <= index - event_index < {"merger": 1, "growth": 3, "fraud_wave": 2, None: 0}[bank_event] else None
        if event == "growth":
            populations[0].open_count = min(capacity, int(populations[0].open_count * growth))
        elif event == "merger":
            acquired_count = int(account_count * rng.uniform(0.25, 0.7))
            populations.append(Population(rng, (bank_type + rng.integers(1, 4)) % 4, acquired_count, acquired_count, (bank_index + 1) * 10**6 + 500_000, loadings))
            populations[1].rows_per_account = min(populations[1].rows_per_account, 20_000 / acquired_count)
        is_append = mode == "append" and index > 0
        fraction = append_fraction if is_append else 1 / period_count
        duration = 4 * PERIOD_SECONDS * fraction
        frames = [population.sample_period(fraction, clock, duration, shared_event, multipliers[shared_event], wave_share if event == "fraud_wave" else 0.005) for population in populations]
        accounts = pl.concat([population.table.head(population.open_count) for population in populations])
        period = frames[0] if len(frames) == 1 else pl.concat(frames).sort("timestamp", maintain_order=True)
        periods, clock = (periods + [(index, period, accounts["account_id"].to_numpy())])[-period_count:], clock + duration
        if index < 0:
            continue
        snapshot, rate = Snapshot(accounts, export_window([frame for _, frame, _ in periods]), is_append, 0.0, event or shared_event), schedule[index]
        bank.healthy.append(snapshot)
        for period_index, frame, account_ids in periods if rate else ():
            if (period_index, rate) not in corrupted:
                count, fault_rng = max(1, round(rate * frame.height)), np.random.default_rng([608, seed, bank_index, period_index + 10])
                for kind in FAULTS[fault]:
                    frame = TRANSFORMS[kind](frame, count, fault, fault_rng, account_ids)
                corrupted[period_index, rate] = frame
        bank.faulty.append(replace(snapshot, fault_rate=rate, transfers=export_window([corrupted[period[0], rate] for period in periods])) if rate else snapshot)
    return bank

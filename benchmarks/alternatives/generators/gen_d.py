"""Generator D: a community multigraph whose oldest rows are redrawn in each snapshot.

A fault is a stateless export defect: it is sampled again for every affected snapshot.
wrong_join permutes dst in place. A mixed fault drops and adds fault_rate of the rows each.
"""
from dataclasses import dataclass

import numpy as np
import polars as pl

FAULT_KINDS = {
    "replayed_batch": ("duplicate",), "duplicate_new_id": ("duplicate",),
    "duplicate_jittered": ("duplicate",), "uniform_phantom": ("phantom",),
    "wrong_join": ("phantom",), "random_drop": ("drop",), "dropped_partition": ("drop",),
    "dropped_time_window": ("drop",), "truncated_hubs": ("drop",),
    "drop_and_duplicate": ("drop", "duplicate"), "drop_and_phantom": ("drop", "phantom"),
}
WINDOW_SECONDS = 30 * 86400.0
EPOCH_SECONDS = 1_700_006_400.0
FEATURE_COUNT = 8


@dataclass
class Snapshot:
    accounts: pl.DataFrame
    transfers: pl.DataFrame
    is_append: bool
    fault_rate: float
    event: str | None


@dataclass
class Bank:
    healthy: list
    faulty: list
    fault: str
    kinds: tuple
    timing: str


def select_rows(rows, index):
    return {name: column[index] for name, column in rows.items()}


def concatenate_rows(first, second):
    return {name: np.concatenate([first[name], second[name]]) for name in first}


class Multigraph:
    """Degree-corrected block model. Nodes at or above account_count are external."""

    def __init__(self, rng, account_count, row_count):
        self.rng, self.account_count = rng, account_count
        community_count = int(rng.integers(4, 50))
        self.community = np.sort(rng.choice(community_count, account_count, p=rng.dirichlet(np.full(community_count, 2.0))))
        if rng.random() < 0.5:
            activity = np.minimum(1 + rng.pareto(rng.uniform(1.1, 2.4), account_count), account_count / 4)
        else:
            activity = rng.lognormal(0, rng.uniform(0.6, 1.6), account_count)
        popularity = activity ** rng.uniform(0.5, 1.2) * rng.lognormal(0, 0.6, account_count)
        self.sender_pool = np.repeat(np.arange(account_count), rng.multinomial(40 * account_count, activity / activity.sum()))
        self.receiver_pool = np.repeat(np.arange(account_count), rng.multinomial(40 * account_count, popularity / popularity.sum()))
        self.offsets = np.searchsorted(self.community[self.receiver_pool], np.arange(community_count + 1))
        self.mixing, self.regular_share = rng.uniform(0.08, 0.45), rng.uniform(0.35, 0.85)
        self.external_share = rng.uniform(0.55, 0.85) if rng.random() < 0.25 else rng.uniform(0, 0.35)
        self.contacts = np.stack(self.sample_pairs(int(row_count * self.regular_share / rng.uniform(2, 7))))
        self.contact_amount = rng.lognormal(rng.uniform(3, 6), 1.2, self.contacts.shape[1])
        self.rings = rng.choice(account_count, (int(account_count * rng.uniform(0.01, 0.04) / 6) + 1, 6), replace=False)
        self.fraud_share, self.identical_share = rng.uniform(0.003, 0.02), rng.choice([0, 0.002, 0.01, 0.025])
        self.features = rng.normal(size=(community_count, FEATURE_COUNT))[self.community] * rng.uniform(0.3, 1.3)
        self.features += rng.normal(size=self.features.shape)
        self.features[self.rings.ravel(), :3] += 0.6
        self.labels = np.isin(np.arange(account_count), self.rings).astype(np.int16)

    def sample_pairs(self, count):
        rng = self.rng
        src = rng.choice(self.sender_pool, count)
        low, high = self.offsets[self.community[src]], self.offsets[self.community[src] + 1]
        is_global = (rng.random(count) < self.mixing) | (high == low)
        dst = self.receiver_pool[rng.integers(np.where(is_global, 0, low), np.where(is_global, len(self.receiver_pool), high))]
        dst = np.where(dst == src, (dst + 1) % self.account_count, dst)
        is_external = rng.random(count) < self.external_share
        dst[is_external] = self.account_count + (5 * self.account_count * rng.random(is_external.sum()) ** 3).astype(int)
        is_inbound = is_external & (rng.random(count) < 0.5)
        return np.where(is_inbound, dst, src), np.where(is_inbound, src, dst)

    def sample_rows(self, count, start, stop, event):
        rng = self.rng
        churned = rng.choice(len(self.contact_amount), int(0.05 * len(self.contact_amount) * (stop - start) / WINDOW_SECONDS))
        self.contacts[:, churned] = self.sample_pairs(len(churned))
        contact = (len(self.contact_amount) * rng.random(count) ** 1.5).astype(int)
        src, dst = self.contacts[:, contact]
        amount = self.contact_amount[contact] * np.where(contact % 4 == 0, 1, rng.lognormal(0, 0.4, count))
        one_off = np.flatnonzero(rng.random(count) > self.regular_share ** (0.6 if event == "payday" else 1))
        src[one_off], dst[one_off] = self.sample_pairs(len(one_off))
        amount[one_off] = rng.choice(self.contact_amount, len(one_off)) * rng.lognormal(0, 0.6, len(one_off))
        fraud = np.flatnonzero(rng.random(count) < self.fraud_share + 0.03 * (event == "fraud_wave"))
        ring, member = rng.integers(len(self.rings), size=len(fraud)), rng.integers(6, size=len(fraud))
        dst[fraud] = self.rings[ring, member]
        src[fraud] = np.where(rng.random(len(fraud)) < 0.5, self.rings[ring, member - 1], rng.integers(self.account_count, size=len(fraud)))
        rows = {"src": src, "dst": dst, "amount": amount.round(2), "timestamp": np.sort(rng.uniform(start, stop, count))}
        return select_rows(rows, np.maximum(0, np.arange(count) - (rng.random(count) < self.identical_share)))


def inject_fault(rng, rows, fault, rate, active_nodes, shard_offset):
    row_count = len(rows["src"])
    count = max(1, round(rate * row_count))
    sample = rng.choice(row_count, count, replace=False)
    if fault.startswith("drop_and_"):
        kept = select_rows(rows, np.delete(np.arange(row_count), sample))
        added_fault = "replayed_batch" if fault == "drop_and_duplicate" else "uniform_phantom"
        return inject_fault(rng, kept, added_fault, min(1, count / len(kept["src"])), active_nodes, shard_offset)
    if fault == "wrong_join":
        dst = rows["dst"].copy()
        dst[sample] = dst[np.roll(sample, 1)]
        return {**rows, "dst": dst}
    if fault in ("replayed_batch", "dropped_time_window"):
        sample = rng.integers(row_count - count + 1) + np.arange(count)
    elif fault == "dropped_partition":
        sample = np.argsort((rows["src"] + shard_offset) % 100, kind="stable")[:count]
    elif fault == "truncated_hubs":
        ranks = pl.DataFrame({"src": rows["src"]}).select(rank=pl.int_range(pl.len()).over("src"))["rank"].to_numpy()
        sample = np.argsort(-ranks, kind="stable")[:count]
    if FAULT_KINDS[fault] == ("drop",):
        return select_rows(rows, np.delete(np.arange(row_count), sample))
    added = select_rows(rows, sample)
    if fault != "replayed_batch":
        added["transfer_id"] = 10**9 + rows["transfer_id"].max() * 10**5 + np.arange(count)
    if fault == "duplicate_jittered":
        added["timestamp"] += rng.uniform(1, 120, count)
    if fault == "uniform_phantom":
        added["src"], added["dst"] = rng.choice(active_nodes, (2, count))
        added["amount"] = rng.choice(rows["amount"], count)
    combined = concatenate_rows(rows, added)
    return select_rows(combined, np.argsort(combined["timestamp"], kind="stable"))


def plan_rates(rng, mode, snapshot_count):
    if rng.random() < 1 / 3:
        timings = ["from_start"] if mode == "append" else ["from_start", "from_start", "fixed"]
    else:
        timings = ["later", "later", "ramp"] + ([] if mode == "append" else ["recovering", "intermittent"])
    timing, index = str(rng.choice(timings)), np.arange(snapshot_count)
    onset = int(rng.integers(max(1, snapshot_count // 3), max(2, snapshot_count // 2 + 1)))
    factor = {
        "from_start": index >= 0, "fixed": index < onset, "later": index >= onset,
        "recovering": (index >= onset) & (index < onset + max(1, snapshot_count // 5)),
        "intermittent": (index >= onset) & ((index - onset) % 2 == 0),
        "ramp": np.clip((index - onset + 1) / max(1, snapshot_count - onset), 0, 1),
    }[timing]
    return timing, factor * rng.choice([0.05, 0.1, 0.2, 0.5])


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    shared, rng, fault_rng = (np.random.default_rng([4, seed, *key]) for key in ([0], [1, bank_index], [2, bank_index]))
    column_probability = [np.ones(3), shared.uniform(0.4, 0.95, 3), np.zeros(3), shared.uniform(0.1, 0.9, 3)][seed % 4]
    step = {"sliding": shared.uniform(0.1, 0.3), "disjoint": 1.0, "append": shared.uniform(0.01, 0.1)}[mode]
    payday_phase, payday_factor = shared.integers(1, 7), shared.uniform(1.2, 1.7)
    columns = ["src", "dst"] + [name for name, p in zip(("amount", "timestamp", "transfer_id"), column_probability) if rng.random() < p]
    account_count = int(1200 * 8.3 ** rng.random() ** 1.3)
    row_count = int(min(65_000, account_count * np.exp(rng.uniform(np.log(4), np.log(22)))))
    graph = Multigraph(rng, account_count, row_count)
    bank_event = rng.choice([None, "growth", "merger", "fraud_wave"], p=[0.7, 0.1, 0.08, 0.12])
    event_index = int(rng.integers(1, max(2, snapshot_count)))
    opened = np.zeros(6 * account_count, int)
    if bank_event == "growth":
        opened[:account_count] = (rng.random(account_count) < 0.13) * (event_index + rng.integers(3, size=account_count))
    elif bank_event == "merger":
        opened[int(account_count * rng.uniform(max(0.65, 1001 / account_count), 0.86)):account_count] = event_index
    node_ids = (bank_index + 1) * 10**7 + np.concatenate([rng.permutation(account_count), 10**6 + np.arange(5 * account_count)])
    table = pl.DataFrame({"account_id": node_ids[:account_count], "label": graph.labels,
                          **{f"feature_{i}": graph.features[:, i].astype(np.float32) for i in range(FEATURE_COUNT)}})
    table = table.with_columns(label=pl.when(pl.Series(rng.random(account_count) < 0.6)).then(pl.col("label")))
    noise, trend, resolution = rng.uniform(0.01, 0.08), rng.normal(0, 0.02), rng.choice([0.001, 1, 86400], p=[0.3, 0.5, 0.2])
    fault = str(fault_rng.choice(list(FAULT_KINDS)))
    shard_offset = int(fault_rng.integers(100))
    timing, rates = plan_rates(fault_rng, mode, snapshot_count)

    def build_frame(rows):
        values = {**rows, "src": node_ids[rows["src"]], "dst": node_ids[rows["dst"]], "amount": rows["amount"].astype(np.float32),
                  "timestamp": np.floor(rows["timestamp"] / resolution) * resolution}
        return pl.DataFrame({name: values[name] for name in columns})

    bank, rows, next_id, stop = Bank([], [], fault, FAULT_KINDS[fault], timing), None, 1, EPOCH_SECONDS
    for index in range(snapshot_count):
        is_payday = index > 0 and (index - payday_phase) % 6 == 0
        has_bank_event = bank_event is not None and 0 <= index - event_index < (3 if bank_event == "growth" else 1)
        event = bank_event if has_bank_event else "payday" if is_payday else None
        fraction = step if index else 1.0
        start, stop = stop, stop + fraction * WINDOW_SECONDS
        volume = np.exp(0.3 * np.tanh(trend * index / 0.3) + rng.normal(0, noise)) * (payday_factor if is_payday else 1)
        new_rows = graph.sample_rows(int(row_count * fraction * volume), start, stop, event)
        new_rows = select_rows(new_rows, (opened[new_rows["src"]] <= index) & (opened[new_rows["dst"]] <= index))
        new_rows["transfer_id"] = next_id + np.arange(len(new_rows["src"]))
        next_id += len(new_rows["src"])
        if mode == "sliding" and index:
            new_rows = concatenate_rows(select_rows(rows, rows["timestamp"] >= stop - WINDOW_SECONDS), new_rows)
        rows, is_open = new_rows, opened[:account_count] <= index
        accounts, transfers = table.filter(is_open).sort("account_id"), build_frame(rows)
        is_append, rate = mode == "append" and index > 0, float(rates[index])
        bank.healthy.append(Snapshot(accounts, transfers, is_append, 0.0, event))
        if rate:
            transfers = build_frame(inject_fault(fault_rng, rows, fault, rate, np.flatnonzero(is_open), shard_offset))
        bank.faulty.append(Snapshot(accounts, transfers, is_append, rate, event))
    return bank

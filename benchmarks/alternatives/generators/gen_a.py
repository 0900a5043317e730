"""Generator A: degree-corrected block model with feature homophily.

Pairs are sampled independently over time from persistent account weights and blocks. The
window is 28 days, transfer_id is a sequence number, and rows are in time order with added rows
last. A fault is resampled for each export. A mixture loses rate / 2 and adds rate / 2; a row
rewritten by wrong_join counts once in fault_rate.
"""

from dataclasses import dataclass

import numpy as np
import polars as pl

DAY = 86_400.0
WINDOW = 28 * DAY
EPOCH = 1_704_067_200.0
FEATURE_COUNT = 8
FAULT_KINDS = {
    "replayed_batch": ("duplicate",), "duplicate_new_id": ("duplicate",),
    "duplicate_jittered": ("duplicate",), "uniform_phantom": ("phantom",),
    "wrong_join": ("phantom",), "random_drop": ("drop",), "dropped_partition": ("drop",),
    "dropped_time_window": ("drop",), "truncated_hubs": ("drop",),
    "drop_and_duplicate": ("drop", "duplicate"), "drop_and_phantom": ("drop", "phantom"),
}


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
    nominal_rate: float


def select_rows(rows, index):
    return {name: column[index] for name, column in rows.items()}


def concatenate_rows(*parts):
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def sample_weights(rng, law, shape, count):
    if law == "pareto":
        return np.minimum(1 + rng.pareto(1.2 + 1.5 * shape, count), count / 8)
    if law == "lognormal":
        return rng.lognormal(0, 0.6 + shape, count)
    return rng.gamma(1 + 4 * shape, 1, count)


def sample_from_blocks(rng, weight, block, requested_block):
    """Sample one node of each requested_block with probability proportional to weight."""
    order = np.argsort(block, kind="stable")
    totals = np.bincount(block, weight)
    offset = (np.cumsum(totals) - totals)[requested_block]
    target = offset + rng.random(len(requested_block)) * totals[requested_block]
    return order[np.minimum(np.searchsorted(np.cumsum(weight[order]), target), len(order) - 1)]


def build_schedule(rng, mode, count):
    """Return the timing name and each snapshot's multiplier of the nominal rate."""
    if mode == "append":
        timing = rng.choice(["from_start", "later", "ramp"], p=[1 / 3, 1 / 2, 1 / 6])
    else:
        timing = rng.choice(["from_start", "fixed", "later", "recovering", "ramp", "intermittent"],
                            p=np.array([3, 1, 4, 1.5, 1.25, 1.25]) / 12)
    index = np.arange(count)
    start = int(rng.integers(1, max(2, count - 2)))
    return str(timing), {
        "from_start": index >= 0, "fixed": index < max(1, count // 2), "later": index >= start,
        "recovering": (index >= start) & (index < start + rng.integers(1, 3)),
        "ramp": np.maximum(index - start + 1, 0) / max(1, count - start),
        "intermittent": (index >= start) & ((index - start) % 2 == 0),
    }[timing].astype(float)


def inject_fault(rng, rows, fault, count, own_nodes, snapshot_index):
    """Return rows with exactly count rows added, lost or rewritten."""
    total = len(rows["src"])
    if fault.startswith("drop_and_"):
        second = "duplicate_new_id" if fault.endswith("duplicate") else "uniform_phantom"
        rows = inject_fault(rng, rows, "random_drop", count // 2, own_nodes, snapshot_index)
        return inject_fault(rng, rows, second, count - count // 2, own_nodes, snapshot_index)
    sampled = rng.choice(total, count, replace=False)
    contiguous = rng.integers(total - count + 1) + np.arange(count)
    if fault == "wrong_join":  # A cyclic permutation of dst preserves every degree.
        dst = rows["dst"].copy()
        dst[sampled] = dst[np.roll(sampled, 1)]
        return rows | {"dst": dst}
    if FAULT_KINDS[fault] == ("drop",):
        lost = contiguous if fault == "dropped_time_window" else sampled
        if fault == "dropped_partition":  # Range partition on the src account_id.
            lost = np.argsort(rows["src"], kind="stable")[:count]
        elif fault == "truncated_hubs":  # The largest hubs lose 80% of their rows.
            degree = np.bincount(np.concatenate([rows["src"], rows["dst"]]))
            priority = np.maximum(degree[rows["src"]], degree[rows["dst"]]) + rng.random(total)
            lost = np.argsort(-priority * (rng.random(total) < 0.8))[:count]
        return select_rows(rows, np.delete(np.arange(total), lost))
    added = select_rows(rows, contiguous if fault == "replayed_batch" else sampled)
    if fault != "replayed_batch":
        added["transfer_id"] = 10**9 + snapshot_index * 10**6 + np.arange(count)
    if fault == "duplicate_jittered":
        added["timestamp"] = added["timestamp"] + rng.uniform(1, 30, count)
    elif fault == "uniform_phantom":
        added["src"], added["dst"] = rng.choice(own_nodes, (2, count))
        added["amount"] = rng.choice(rows["amount"], count)
        added["timestamp"] = rng.uniform(rows["timestamp"].min(), rows["timestamp"].max(), count)
    return concatenate_rows(rows, added)


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    shared = np.random.default_rng([seed, 1, 0])
    rng, fault_rng = (np.random.default_rng([seed, 1, stream, bank_index]) for stream in (1, 2))
    step = WINDOW * {"sliding": shared.uniform(0.15, 0.5), "disjoint": 1.0,
                     "append": shared.uniform(0.02, 0.1)}[mode]
    column_probability = shared.uniform(0.6, 0.95, 3)
    payday_index = int(shared.integers(1, max(2, snapshot_count)))
    ends = WINDOW + step * np.arange(snapshot_count)
    columns = [name for name, probability in zip(("amount", "timestamp", "transfer_id"),
                                                 column_probability) if rng.random() < probability]
    resolution = DAY if rng.random() < 0.2 else rng.choice([1.0, 0.001])
    event = [None, "growth", "merger", "fraud_wave"][rng.choice(4, p=[0.64, 0.12, 0.12, 0.12])]
    event_index = int(rng.integers(1, max(2, snapshot_count)))
    event_time = WINDOW + step * (event_index - 1)

    base_count = int(1000 * 10 ** rng.random())
    extra_count = int(base_count * rng.uniform(0.15, 0.4)) if event in ("growth", "merger") else 0
    own_count = base_count + extra_count
    node_count = own_count + int(base_count * rng.uniform(0.5, 3))
    block_count = int(rng.integers(4, 25))
    block = rng.choice(block_count, node_count, p=rng.dirichlet(np.full(block_count, 4.0)))
    opened = np.full(node_count, -np.inf)
    if event == "merger":
        block[base_count:own_count] = block_count + rng.integers(3, size=extra_count)
        opened[base_count:own_count] = event_time
    elif event == "growth":
        opened[base_count:own_count] = event_time + rng.uniform(0, max(WINDOW, 3 * step), extra_count)
    law, shape = rng.choice(["pareto", "lognormal", "gamma"], p=[0.45, 0.4, 0.15]), rng.random()
    out_weight = sample_weights(rng, law, shape, node_count)
    coupling = rng.uniform(0.2, 0.9)
    in_weight = out_weight**coupling * sample_weights(rng, law, shape, node_count) ** (1 - coupling / 2)
    features = rng.normal(0, rng.uniform(0.5, 1.5), (block_count + 3, FEATURE_COUNT))[block[:own_count]]
    features += rng.normal(size=features.shape)
    features[:, 0] += rng.uniform(0, 1) * np.log(out_weight[:own_count])
    is_fraud = rng.random(own_count) < rng.uniform(0.005, 0.04)
    features[is_fraud, 1:3] += 0.7
    is_labelled = rng.random(own_count) < rng.uniform(0.3, 0.9)

    # Each sampled pair has a geometric number of rows; a warm-up makes the repeats stationary.
    repeat_rate, homophily = rng.uniform(0.05, 0.7), rng.uniform(0.5, 0.92)
    external_share = rng.uniform(0.55, 0.85) if rng.random() < 0.2 else rng.uniform(0, 0.3)
    row_rate = min(base_count * 3 * 8 ** rng.random(), 105_000) * own_count / base_count / WINDOW
    pair_count = rng.poisson(row_rate * (ends[-1] + WINDOW / 2) * (1 - repeat_rate))
    fraud_nodes = np.flatnonzero(is_fraud)
    src = rng.choice(own_count, pair_count, p=out_weight[:own_count] / out_weight[:own_count].sum())
    dst = rng.choice(own_count, pair_count, p=in_weight[:own_count] / in_weight[:own_count].sum())
    within = rng.random(pair_count) < np.where(is_fraud[src], 0.2, homophily)
    dst[within] = sample_from_blocks(rng, in_weight[:own_count], block[:own_count], block[src[within]])
    external = rng.random(pair_count) < external_share
    external_block = np.unique(block[own_count:], return_inverse=True)[1]
    dst[external] = own_count + sample_from_blocks(
        rng, in_weight[own_count:], external_block, block[dst[external]] % (external_block.max() + 1))
    inbound = external & (rng.random(pair_count) < 0.5)
    src, dst = np.where(inbound, dst, src), np.where(inbound, src, dst)
    pair = np.repeat(np.arange(pair_count), rng.geometric(1 - repeat_rate, pair_count))
    log_amount = rng.normal(rng.uniform(3, 6), rng.uniform(0.7, 1.4), pair_count)
    rows = {"src": src[pair], "dst": dst[pair],
            "amount": np.exp(log_amount[pair] + rng.normal(0, 0.4, len(pair))),
            "timestamp": rng.uniform(-WINDOW / 2, ends[-1], pair_count)[pair]
            + rng.uniform(0, WINDOW / 2, len(pair))}

    def sample_burst(senders, receivers, share, start, duration, log_mean):
        count = int(share * row_rate * step)
        return {"src": rng.choice(senders, count), "dst": rng.choice(receivers, count),
                "amount": rng.lognormal(log_mean, 0.4, count),
                "timestamp": start + rng.uniform(0, duration, count)}

    parts = [rows, sample_burst(np.argsort(-out_weight[:base_count])[:base_count // 50], base_count,
                                rng.uniform(0.15, 0.4), WINDOW + step * (payday_index - 1),
                                min(step, DAY), 7.5)]
    if event == "fraud_wave" and len(fraud_nodes):
        parts.append(sample_burst(base_count, fraud_nodes, rng.uniform(0.02, 0.1), event_time, step, 6))
    rows = concatenate_rows(*parts)
    keep = (rows["timestamp"] >= np.maximum(opened[rows["src"]], opened[rows["dst"]])) & (rows["src"] != rows["dst"])
    index = np.flatnonzero(keep)
    identical_share = rng.uniform(0.01, 0.03) if rng.random() < 0.15 else rng.uniform(0, 0.005)
    index = np.repeat(index, 1 + (rng.random(len(index)) < identical_share))
    rows = select_rows(rows, index[np.argsort(rows["timestamp"][index])])
    rows["transfer_id"] = np.arange(len(index))

    node_ids = (bank_index + 1) * 10**6 + np.arange(node_count)
    node_ids[own_count:] += 10**12
    all_accounts = pl.DataFrame({
        "account_id": node_ids[:own_count],
        "label": pl.Series(is_fraud.astype(np.int16)).scatter(np.flatnonzero(~is_labelled), None),
        **{f"feature_{i}": features[:, i].astype(np.float32) for i in range(FEATURE_COUNT)}})

    def export_transfers(table):
        return pl.DataFrame({
            "src": node_ids[table["src"]], "dst": node_ids[table["dst"]],
            "amount": table["amount"].round(2).astype(np.float32), "transfer_id": table["transfer_id"],
            "timestamp": EPOCH + np.floor(table["timestamp"] / resolution) * resolution,
        }).select("src", "dst", *columns)

    fault = str(fault_rng.choice(list(FAULT_KINDS)))
    rate = float(fault_rng.choice([0.05, 0.1, 0.2, 0.5]))
    timing, multipliers = build_schedule(fault_rng, mode, snapshot_count)
    bank = Bank([], [], fault, FAULT_KINDS[fault], timing, rate)
    for index, end in enumerate(ends):
        is_append = mode == "append" and index > 0
        bounds = np.searchsorted(rows["timestamp"], [ends[index - 1] if is_append else end - WINDOW, end])
        clean = select_rows(rows, slice(*bounds))
        own_nodes = np.flatnonzero(opened[:own_count] < end)
        name = event if event and index == event_index else "payday" if index == payday_index else None
        snapshot = Snapshot(all_accounts[own_nodes], export_transfers(clean), is_append, 0.0, name)
        bank.healthy.append(snapshot)
        if multipliers[index] and len(clean["src"]) >= 4:
            count = max(2, round(rate * multipliers[index] * len(clean["src"])))
            broken = inject_fault(fault_rng, clean, fault, count, own_nodes, index)
            snapshot = Snapshot(snapshot.accounts, export_transfers(broken), is_append,
                                count / len(clean["src"]), name)
        bank.faulty.append(snapshot)
    return bank

"""Generator C: a growing network with preferential attachment, triadic closure and churn.

New accounts inherit features and neighbours from a referrer. The window is 14 days, and
transfer_id is a Snowflake-style id (time in the high bits). Exports are shuffled. A mixture
loses rate / 2 and adds rate / 2; a row rewritten by wrong_join counts once in fault_rate.
"""

from dataclasses import dataclass

import numpy as np
import polars as pl

WINDOW_SECONDS, TICKS_PER_WINDOW = 14 * 86_400, 50
TICK_SECONDS = WINDOW_SECONDS / TICKS_PER_WINDOW
EPOCH, NEIGHBOUR_SLOTS, FEATURE_COUNT = 1_767_225_600, 10, 12
ROW = np.dtype([("src", "i8"), ("dst", "i8"), ("amount", "f4"), ("timestamp", "f8"), ("transfer_id", "i8")])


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


def create_ids(rng, timestamps):
    return ((timestamps * 1000).astype(np.int64) << 22) | rng.integers(1 << 22, size=len(timestamps))


def grow_network(rng, tick_count, payday_ticks, event, event_ticks):
    """Simulate one warm-up window and tick_count ticks. Return the rows and the node attributes."""
    external_share = rng.uniform(0.5, 0.7) if rng.random() < 0.2 else rng.uniform(0.02, 0.3)
    own_count = int(1100 * 8 ** rng.random())
    initial_count = int(own_count / (1 - external_share))
    churn = rng.uniform(0.01, 0.07) / TICKS_PER_WINDOW
    ticks = np.arange(-TICKS_PER_WINDOW, tick_count)
    arrival_rate = np.full(len(ticks), initial_count * churn * rng.uniform(1, 1.5))
    if event == "growth":
        arrival_rate[(ticks >= event_ticks[0]) & (ticks < event_ticks[0] + TICKS_PER_WINDOW)] += 0.2 * initial_count / TICKS_PER_WINDOW
    merged_count = int(initial_count * rng.uniform(0.15, 0.35)) if event == "merger" else 0
    opened = np.r_[np.full(initial_count, ticks[0] - 1), np.full(merged_count, event_ticks[0]), np.repeat(ticks, rng.poisson(arrival_rate))]
    node_count = len(opened)
    closed = np.maximum(opened, 0) + 1 + rng.exponential(1 / churn, node_count)
    is_own = rng.random(node_count) > external_share
    is_fraud = is_own & (rng.random(node_count) < rng.uniform(0.01, 0.03))
    fitness = rng.lognormal(0, rng.uniform(0.4, 1.1), node_count)
    features = rng.normal(size=(node_count, FEATURE_COUNT))
    neighbours = np.zeros((node_count, NEIGHBOUR_SLOTS), np.int64)
    inheritance = rng.uniform(0.7, 0.95)

    def attach_nodes(nodes, referrers):
        features[nodes] = inheritance * features[referrers] + np.sqrt(1 - inheritance**2) * features[nodes]
        neighbours[nodes] = np.where(rng.random((len(nodes), NEIGHBOUR_SLOTS)) < 0.4, referrers[:, None], neighbours[referrers])
        neighbours[referrers, rng.integers(NEIGHBOUR_SLOTS, size=len(nodes))] = nodes

    for first, count in ((0, initial_count), (initial_count, merged_count)):  # Each population has its own founders.
        size = min(count, max(20, count // 40))
        neighbours[first:first + size] = first + rng.integers(max(size, 1), size=(size, NEIGHBOUR_SLOTS))
        while size < count:
            nodes = first + np.arange(size, min(count, size * 3 // 2))
            attach_nodes(nodes, first + rng.integers(size, size=len(nodes)))
            size += len(nodes)
    rows_per_account = min(3.5 * 5 ** rng.random(), 110_000 / own_count)
    closure, preferential, reciprocal = rng.uniform(0.35, 0.7), rng.uniform(0.1, 0.25), rng.uniform(0.02, 0.08)
    rewiring = rng.uniform(0.3, 1.2) / rows_per_account
    recent_targets, sources, targets, times = neighbours[:initial_count, 0].copy(), [], [], []
    for tick in ticks:
        is_open = (opened <= tick) & (closed > tick)
        live = np.flatnonzero(is_open & (opened < tick))
        arrivals = initial_count + merged_count + np.flatnonzero(opened[initial_count + merged_count:] == tick)
        attach_nodes(arrivals, live[rng.integers(len(live), size=len(arrivals))])
        live = np.flatnonzero(is_open)
        count = rng.poisson(rows_per_account * len(live) * (1 - external_share) / (1 - external_share**2) / TICKS_PER_WINDOW
                            * (1.7 if tick in payday_ticks else 1))
        cumulative = np.cumsum(fitness[live])
        src = live[np.searchsorted(cumulative, np.sort(rng.random(count)) * cumulative[-1])]
        slots, draw = rng.integers(NEIGHBOUR_SLOTS, size=(4, count)), rng.random(count)
        one_hop = neighbours[src, slots[0]]
        two_hop = neighbours[one_hop, slots[1]]
        dst = np.select([draw < closure, draw < closure + preferential, draw > 0.97, draw > 0.85],
                        [two_hop, recent_targets[rng.integers(len(recent_targets), size=count)],
                         live[rng.integers(len(live), size=count)], one_hop], neighbours[two_hop, slots[2]])
        fraud_nodes = np.flatnonzero(is_fraud & is_open)
        if len(fraud_nodes):
            is_victim = rng.random(count) < (0.08 if event == "fraud_wave" and event_ticks[0] <= tick < event_ticks[1] else 0.01)
            dst[is_victim] = fraud_nodes[rng.integers(len(fraud_nodes), size=is_victim.sum())]
        valid = is_open[dst] & (src != dst)
        src, dst, slot = src[valid], dst[valid], slots[3][valid]
        is_stored = (rng.random(len(src)) < rewiring) | ~is_open[neighbours[src, slot]]
        neighbours[src[is_stored], slot[is_stored]] = dst[is_stored]
        is_stored &= rng.random(len(src)) < 0.6
        neighbours[dst[is_stored], slot[is_stored]] = src[is_stored]
        recent_targets[rng.integers(len(recent_targets), size=len(dst))] = dst
        is_returned = rng.random(len(src)) < reciprocal
        sources.append(np.r_[src, dst[is_returned]])
        targets.append(np.r_[dst, src[is_returned]])
        times.append((tick + rng.random(len(sources[-1]))) * TICK_SECONDS)
    src, dst, timestamp = map(np.concatenate, (sources, targets, times))
    # Thin the pairs that recur within one window, so that few pairs repeat.
    order = np.argsort(((src * node_count + dst) << 30) + (timestamp + WINDOW_SECONDS).astype(np.int64))
    src, dst, timestamp = src[order], dst[order], timestamp[order]
    is_repeat = np.r_[False, (src[1:] == src[:-1]) & (dst[1:] == dst[:-1]) & (np.diff(timestamp) < WINDOW_SECONDS)]
    index = np.flatnonzero((timestamp >= 0) & (is_own[src] | is_own[dst]) & (~is_repeat | (rng.random(len(src)) < rng.uniform(0.1, 0.5))))
    index = index[np.argsort(timestamp[index])]
    rows = np.zeros(len(index), ROW)
    rows["src"], rows["dst"], rows["timestamp"] = src[index], dst[index], timestamp[index]
    amount = np.exp(rng.uniform(2.5, 5) + 0.4 * features[rows["src"], 0] + rng.normal(size=len(rows)))
    rows["amount"] = np.where(rng.random(len(rows)) < rng.uniform(0.05, 0.6), np.ceil(amount / 5) * 5, amount.round(2))
    rows = np.repeat(rows, 1 + (rng.random(len(rows)) < 0.015 * rng.random() ** 3))
    rows["transfer_id"] = create_ids(rng, rows["timestamp"])
    features[:, -1] = np.log(fitness) + rng.normal(0, 0.8, node_count)
    features[is_fraud, -2] += 1
    return rows, opened, closed, is_own, is_fraud, features.astype(np.float32)


def replay_batches(rng, rows, count, own_nodes):
    """Deliver one batch one to three extra times, as a consumer that restarts before committing."""
    length = -(-count // int(rng.integers(1, 4)))
    start = rng.integers(len(rows) - length + 1)
    return np.concatenate([rows, rows[start + np.arange(count) % length]])


def duplicate_with_new_ids(rng, rows, count, own_nodes, mean_delay=0.0):
    copies = rows[rng.integers(len(rows), size=count)]
    copies["timestamp"] += rng.exponential(mean_delay, count)
    copies["transfer_id"] = create_ids(rng, copies["timestamp"])
    return np.concatenate([rows, copies])


def duplicate_with_jitter(rng, rows, count, own_nodes):
    return duplicate_with_new_ids(rng, rows, count, own_nodes, mean_delay=3.0)


def add_uniform_rows(rng, rows, count, own_nodes):
    added = rows[rng.integers(len(rows), size=count)]
    added["src"] = rng.choice(own_nodes, count)
    added["dst"] = rng.choice(np.union1d(own_nodes, rows["dst"]), count)
    added["timestamp"] = rng.uniform(rows["timestamp"].min(), rows["timestamp"].max(), count)
    added["transfer_id"] = create_ids(rng, added["timestamp"])
    return np.concatenate([rows, added])


def shift_destinations(rng, rows, count, own_nodes):
    """Apply an off-by-one join to a contiguous run of rows with an own src. Degrees are unchanged."""
    eligible = np.flatnonzero(np.isin(rows["src"], own_nodes))
    if len(eligible) < count:
        eligible = np.arange(len(rows))
    index = eligible[rng.integers(len(eligible) - count + 1) + np.arange(count)]
    rows = rows.copy()
    rows["dst"][index] = rows["dst"][np.roll(index, 1)]
    return rows


def drop_random_rows(rng, rows, count, own_nodes):
    return rows[np.argsort(rows["transfer_id"] % 1_000_003, kind="stable")[count:]]


def drop_hash_partitions(rng, rows, count, own_nodes):
    return rows[np.argsort(rows["dst"] % 40, kind="stable")[count:]]


def drop_time_range(rng, rows, count, own_nodes):
    """Drop the newest rows (a stalled export) with probability 0.3, otherwise an interior range."""
    start = len(rows) - count if rng.random() < 0.3 else rng.integers(len(rows) - count + 1)
    return np.concatenate([rows[:start], rows[start + count:]])


def cap_in_degree(rng, rows, count, own_nodes):
    """Keep only the newest rows of each dst, with the limit that removes count rows."""
    rows = rows[np.argsort(rows["dst"], kind="stable")]
    newer_count = np.searchsorted(rows["dst"], rows["dst"], side="right") - np.arange(len(rows))
    return rows[np.lexsort((rng.random(len(rows)), -newer_count))[count:]]


FAULTS = {
    "replayed_batch": {"duplicate": replay_batches}, "duplicate_new_id": {"duplicate": duplicate_with_new_ids},
    "duplicate_jittered": {"duplicate": duplicate_with_jitter}, "uniform_phantom": {"phantom": add_uniform_rows},
    "wrong_join": {"phantom": shift_destinations}, "random_drop": {"drop": drop_random_rows},
    "dropped_partition": {"drop": drop_hash_partitions}, "dropped_time_window": {"drop": drop_time_range},
    "truncated_hubs": {"drop": cap_in_degree},
    "drop_and_duplicate": {"drop": drop_hash_partitions, "duplicate": duplicate_with_jitter},
    "drop_and_phantom": {"drop": drop_random_rows, "phantom": add_uniform_rows},
}


def generate_bank(seed: int, bank_index: int, mode: str, snapshot_count: int) -> Bank:
    shared, rng, fault_rng = (np.random.default_rng([3, seed, *key]) for key in ((1,), (2, bank_index), (3, bank_index)))
    step = int({"sliding": shared.integers(5, 26), "disjoint": TICKS_PER_WINDOW, "append": shared.integers(1, 6)}[mode])
    payday_index, common_columns = int(shared.integers(1, max(2, snapshot_count))), shared.uniform(0.45, 0.95, 3)
    columns = ["src", "dst", *(name for name, present in zip(ROW.names[2:], rng.random(3) < common_columns) if present)]
    resolution = 86_400 if rng.random() < 0.15 else 0.001
    event = (None, "growth", "merger", "fraud_wave")[max(0, rng.integers(-5, 4))]
    event_index = int(rng.integers(1, max(2, snapshot_count)))
    event_tick, payday_tick = (TICKS_PER_WINDOW + step * (index - 1) for index in (event_index, payday_index))
    rows, opened, closed, is_own, is_fraud, features = grow_network(
        rng, TICKS_PER_WINDOW + step * (snapshot_count - 1), range(payday_tick, payday_tick + min(step, 7)),
        event, (event_tick, event_tick + step))
    node_ids = rng.permutation(len(opened)) * 4096 + bank_index % 4096
    nodes = pl.DataFrame({
        "account_id": node_ids,
        "label": pl.Series(is_fraud.astype(np.int16)).scatter(np.flatnonzero(rng.random(len(opened)) < 0.5), None),
        **{f"x{i}": features[:, i] for i in range(FEATURE_COUNT)}})

    fault, rate = list(FAULTS)[fault_rng.integers(len(FAULTS))], (0.05, 0.1, 0.2, 0.5)[fault_rng.integers(4)]
    timings = ("from_start", "later", "ramp") if mode == "append" else (
        "from_start", "from_start", "fixed", "later", "later", "later", "recovering", "ramp", "intermittent")
    timing = timings[fault_rng.integers(len(timings))]
    start = 0 if timing in ("from_start", "fixed") else int(fault_rng.integers(1, max(2, snapshot_count - 2)))
    severity = np.zeros(snapshot_count)
    severity[start:] = np.linspace(0, 1, snapshot_count - start + 1)[1:] if timing == "ramp" else 1
    if timing in ("fixed", "recovering"):
        severity[int(fault_rng.integers(start + 1, max(start + 2, snapshot_count - 1))):] = 0
    elif timing == "intermittent":
        severity[start + 1::int(fault_rng.integers(2, 4))] = 0

    def export_transfers(table):
        order = np.argsort(table["transfer_id"] % (1 << 22))
        values = {name: table[name][order] for name in columns}
        values["src"], values["dst"] = node_ids[values["src"]], node_ids[values["dst"]]
        if "timestamp" in values:
            values["timestamp"] = EPOCH + np.floor(values["timestamp"] / resolution) * resolution
        return pl.DataFrame(values)

    bank = Bank([], [], fault, tuple(FAULTS[fault]), timing, rate)
    for index in range(snapshot_count):
        end, is_append = TICKS_PER_WINDOW + index * step, mode == "append" and index > 0
        begin = end - (step if is_append else TICKS_PER_WINDOW)
        clean = rows[slice(*np.searchsorted(rows["timestamp"], [begin * TICK_SECONDS, end * TICK_SECONDS]))]
        # A closed account stays in the table while a delivered row can refer to it.
        own_nodes = np.flatnonzero(is_own & (opened < end) & (closed > (0 if mode == "append" else begin)))
        name = event if event and index == event_index else "payday" if index == payday_index else None
        snapshot = Snapshot(nodes[own_nodes], export_transfers(clean), is_append, 0.0, name)
        bank.healthy.append(snapshot)
        if severity[index] and len(clean) >= 4:
            count, broken = max(2, round(rate * severity[index] * len(clean))), clean
            counts = [count] if len(FAULTS[fault]) == 1 else [count // 2, count - count // 2]
            for inject, stage_count in zip(FAULTS[fault].values(), counts):
                broken = inject(fault_rng, broken, stage_count, own_nodes)
            snapshot = Snapshot(snapshot.accounts, export_transfers(broken), is_append, count / len(clean), name)
        bank.faulty.append(snapshot)
    return bank

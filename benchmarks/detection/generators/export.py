"""Benign events and export formats on top of a mechanism's ledger."""

import numpy as np
import polars as pl

from benchmarks.detection.generators.mechanisms import MECHANISMS
from fedspectra.simulation.dataset import Snapshot

DAY = 86_400
WINDOW_DAYS = 28
STEPS = {"disjoint": 1.0, "sliding": 0.25, "cumulative": 0.25, "append": 0.1}
"""Time between snapshots, in windows."""
EVENTS = ("merger", "growth", "spike", "fraud_wave")


def generate_bank(mechanism, mode, seed, bank_index, snapshot_count):
    """Return the clean snapshots of one bank."""
    shared_rng, rng = np.random.default_rng(seed), np.random.default_rng([seed, bank_index])
    account_count = int(1000 * 20 ** (rng.random() ** 2))
    ends = 1 + STEPS[mode] * np.arange(snapshot_count)
    kind = rng.choice(4, p=[0.45, 0.25, 0.2, 0.1])
    ledger = MECHANISMS[mechanism](rng, account_count, ends[-1], kind)
    event = rng.choice(EVENTS) if rng.random() < 0.2 else None
    event_index = rng.integers(1, snapshot_count)
    payday_index, holiday_index = shared_rng.choice(np.arange(1, snapshot_count), 2, replace=False)

    volumes = 0.65 * rng.lognormal(0, 0.02, snapshot_count)
    volumes[holiday_index] *= 0.8
    volumes[payday_index] *= rng.uniform(1.1, 1.3)
    volumes[event_index] *= 1.5 if event == "spike" else 1
    period = np.minimum(np.searchsorted(ends, ledger.time), snapshot_count - 1)
    is_kept = (rng.random(len(period)) < volumes[period]) & (ledger.time >= 0)
    rows = [np.column_stack([ledger.src, ledger.dst, ledger.amount, ledger.time])[is_kept]]

    def add_rows(src, dst, index, width):
        time = ends[index - 1] + rng.uniform(0, width, len(src))
        rows.append(np.column_stack([src, dst, rng.lognormal(7, 0.5, len(src)).round(2), time]))

    employees = np.flatnonzero(rng.random(account_count) < rng.uniform(0.1, 0.6) * STEPS[mode])
    add_rows(
        rng.choice(rng.integers(account_count, size=12), len(employees)),
        employees,
        payday_index,
        1 / 28,
    )
    if event == "fraud_wave":
        count = int(0.02 * is_kept.sum() / ends[-1] * STEPS[mode])
        mules = rng.integers(account_count, size=account_count // 50)
        add_rows(
            rng.integers(account_count, size=count),
            rng.choice(mules, count),
            event_index,
            STEPS[mode],
        )
    rows = np.vstack(rows)
    rows = np.vstack([rows, rows[rng.random(len(rows)) < rng.choice([0, 0.002, 0.015])]])
    rows = rows[np.argsort(rows[:, 3], kind="stable")]

    first_index = np.zeros(int(max(rows[:, :2].max() + 1, account_count)), np.int64)
    if event == "merger":
        first_index[:account_count] = event_index * (rng.random(account_count) < 0.35)
    elif event == "growth":
        is_late = rng.random(account_count) < 0.25
        first_index[:account_count] = is_late * rng.integers(1, snapshot_count, account_count)
    accounts = pl.DataFrame(ledger.features.astype(np.float32)).with_columns(
        account_id=pl.int_range(account_count),
        label=pl.Series(ledger.features[:, 2] > np.quantile(ledger.features[:, 2], 0.97)).cast(
            pl.Int16
        ),
    )
    row_first_index = first_index[rows[:, :2].astype(np.int64)].max(axis=1)
    exists = row_first_index <= np.searchsorted(ends, rows[:, 3], "right")
    rows = rows[exists]
    transfers = _format_transfers(rows, rng)
    snapshots = []
    for index, end in enumerate(ends):
        is_append = mode == "append" and index > 0
        start = ends[index - 1] if is_append else 0 if mode == "cumulative" else end - 1
        window = transfers.filter((rows[:, 3] >= start) & (rows[:, 3] < end))
        label = event if index == event_index else "payday" if index == payday_index else None
        label = label or ("holiday" if index == holiday_index else None)
        known = accounts.filter(first_index[:account_count] <= index)
        snapshots.append(Snapshot(known, window, window, is_append, event=label))
    return snapshots


def _format_transfers(rows, rng):
    """Return the rows with a random subset of the optional columns, in one of several styles."""
    days, fraction = np.divmod(rows[:, 3] * WINDOW_DAYS, 1)
    seconds = [fraction * DAY, (9 + 8 * fraction) * 3600, 0 * fraction][
        rng.choice(3, p=[0.6, 0.2, 0.2])
    ]
    id_steps = 1 if rng.random() < 0.3 else rng.geometric(0.01, len(rows))
    columns = {
        "amount": rows[:, 2].astype(np.float32),
        "timestamp": 1.7e9 // DAY * DAY + days * DAY + np.floor(seconds),
        "transfer_id": np.cumsum(np.broadcast_to(id_steps, len(rows))),
    }
    return pl.DataFrame(
        {"src": rows[:, 0].astype(np.int64), "dst": rows[:, 1].astype(np.int64)}
        | {name: values for name, values in columns.items() if rng.random() < 0.75}
    )

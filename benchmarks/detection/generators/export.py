"""Benign events, quirks and export formats on top of a mechanism's ledger.

The seed also draws the consortium's conventions, so that no threshold is tuned to one setting.
"""

from dataclasses import dataclass

import numpy as np
import polars as pl

from benchmarks.detection.generators.mechanisms import MECHANISMS
from fedspectra.simulation.dataset import Snapshot

DAY = 86_400
WINDOW_DAYS = 28
STEPS = {"disjoint": 1.0, "sliding": 0.25, "cumulative": 0.25, "append": 0.1}
"""Time between snapshots, in windows."""
EVENTS = ("merger", "growth", "spike", "fraud_wave")
OPTIONAL_COLUMNS = ("amount", "timestamp", "transfer_id")
COLUMN_CHOICES = (None, OPTIONAL_COLUMNS, None, OPTIONAL_COLUMNS[:2], (), OPTIONAL_COLUMNS)
"""None gives each bank its own subset."""
SRC, DST, AMOUNT, TIME = range(4)


@dataclass(frozen=True)
class Consortium:
    columns: tuple[str, ...] | None
    volume_noise: float
    payday_index: int
    """Like `holiday_index`, past the last snapshot if there is no such event."""
    holiday_index: int
    payday_factor: float
    has_salaries: bool
    quirk_share: float

    @classmethod
    def draw(cls, seed, snapshot_count):
        rng = np.random.default_rng(seed)
        return cls(
            COLUMN_CHOICES[seed % len(COLUMN_CHOICES)],
            rng.choice([0, 0.01, 0.02, 0.04]),
            rng.integers(1, snapshot_count + 1),
            rng.integers(1, 2 * snapshot_count),
            rng.uniform(1.1, 1.6),
            rng.random() < 0.5,
            rng.choice([0.03, 0.1, 0.3]),
        )


def generate_bank(mechanism, mode, seed, bank_index, snapshot_count):
    """Return the clean snapshots of one bank."""
    consortium = Consortium.draw(seed, snapshot_count)
    rng = np.random.default_rng([seed, bank_index])
    account_count = int(1000 * 20 ** (rng.random() ** 2))
    ends = 1 + STEPS[mode] * np.arange(snapshot_count)
    kind = rng.choice(4, p=[0.45, 0.25, 0.2, 0.1])
    ledger = MECHANISMS[mechanism](rng, account_count, ends[-1], kind)
    event = rng.choice(EVENTS) if rng.random() < 0.2 else None
    event_index = rng.integers(1, snapshot_count)
    events = {consortium.holiday_index: "holiday", consortium.payday_index: "payday"}
    events |= {event_index: event} if event else {}

    rows = np.column_stack([ledger.src, ledger.dst, ledger.amount, ledger.time])
    rows = _apply_events(rows, account_count, ends, events, consortium, rng)
    rows = _apply_quirks(rows, account_count, consortium.quirk_share, rng)
    first_index = np.zeros(int(max(rows[:, :2].max() + 1, account_count)), np.int64)
    if event == "merger":
        first_index[:account_count] = event_index * (rng.random(account_count) < 0.35)
    elif event == "growth":
        is_late = rng.random(account_count) < 0.25
        first_index[:account_count] = is_late * rng.integers(1, snapshot_count, account_count)
    opened_index = first_index[rows[:, :2].astype(np.int64)].max(axis=1)
    rows = rows[opened_index <= np.searchsorted(ends, rows[:, TIME], "right")]

    risk = ledger.features[:, 2]
    accounts = pl.DataFrame(ledger.features.astype(np.float32)).with_columns(
        account_id=pl.int_range(account_count),
        label=pl.Series(risk > np.quantile(risk, 0.97)).cast(pl.Int16),
    )
    transfers = _format_transfers(rows, consortium.columns, rng)
    snapshots = []
    for index, end in enumerate(ends):
        is_append = mode == "append" and index > 0
        start = ends[index - 1] if is_append else 0 if mode == "cumulative" else end - 1
        window = transfers.filter((rows[:, TIME] >= start) & (rows[:, TIME] < end))
        known = accounts.filter(first_index[:account_count] <= index)
        snapshots.append(Snapshot(known, window, window, is_append, event=events.get(index)))
    return snapshots


def _apply_events(rows, account_count, ends, events, consortium, rng):
    """Thin `rows` to each period's volume, and add salaries and fraud waves."""
    factors = {"holiday": 0.8, "payday": consortium.payday_factor, "spike": 1.5}
    volumes = 0.6 * rng.lognormal(0, consortium.volume_noise, len(ends))
    volumes *= [factors.get(events.get(index), 1) for index in range(len(ends))]
    period = np.minimum(np.searchsorted(ends, rows[:, TIME]), len(ends) - 1)
    parts = [rows[(rng.random(len(rows)) < volumes[period]) & (rows[:, TIME] >= 0)]]
    step = ends[1] - ends[0]

    def add_rows(src, dst, index, duration):
        time = ends[index - 1] + rng.uniform(0, duration, len(src))
        parts.append(np.column_stack([src, dst, rng.lognormal(7, 0.5, len(src)).round(2), time]))

    if consortium.has_salaries and consortium.payday_index < len(ends):
        employees = np.flatnonzero(rng.random(account_count) < rng.uniform(0.1, 0.6) * step)
        employers = rng.choice(rng.integers(account_count, size=12), len(employees))
        add_rows(employers, employees, consortium.payday_index, 1 / WINDOW_DAYS)
    for index in (index for index, event in events.items() if event == "fraud_wave"):
        count = int(rng.uniform(0.01, 0.04) * len(parts[0]) / ends[-1] * step)
        mules = rng.choice(rng.integers(account_count, size=account_count // 50), count)
        add_rows(rng.integers(account_count, size=count), mules, index, step)
    return np.vstack(parts)


def _apply_quirks(rows, account_count, quirk_share, rng):
    """Give some banks a lasting peculiarity that is no fault. Return the rows in time order."""
    has_hub, has_savers, has_weekends, has_bursts = rng.random(4) < quirk_share
    if has_hub:
        is_own = (rows[:, :2] < account_count).all(axis=1)
        is_cleared = is_own & (rng.random(len(rows)) < rng.uniform(0.05, 0.4))
        rows[is_cleared, rng.integers(2)] = account_count
    if has_savers:
        savers = np.flatnonzero(rng.random(account_count) < rng.uniform(0.05, 0.3))
        rows = rows[~np.isin(rows[:, :2], savers).any(axis=1)]
    if has_weekends:
        rows = rows[rows[:, TIME] * WINDOW_DAYS % 7 < 5]
    identical_share = rng.uniform(0, 0.025) if has_bursts else rng.choice([0, 0.002])
    rows = np.vstack([rows, rows[rng.random(len(rows)) < identical_share]])
    return rows[np.argsort(rows[:, TIME], kind="stable")]


def _format_transfers(rows, column_names, rng):
    """Return the rows with the optional columns `column_names`, in one of several styles."""
    days, fraction = np.divmod(rows[:, TIME] * WINDOW_DAYS, 1)
    styles = [fraction * DAY, (9 + 8 * fraction) * 3600, 0 * fraction]
    seconds = np.floor(styles[rng.choice(3, p=[0.6, 0.2, 0.2])])
    id_steps = 1 if rng.random() < 0.3 else rng.geometric(0.01, len(rows))
    columns = {
        "src": rows[:, SRC].astype(np.int64),
        "dst": rows[:, DST].astype(np.int64),
        "amount": rows[:, AMOUNT].astype(np.float32),
        "timestamp": 1.7e9 // DAY * DAY + days * DAY + seconds,
        "transfer_id": np.cumsum(np.broadcast_to(id_steps, len(rows))),
    }
    if column_names is None:
        column_names = [name for name in OPTIONAL_COLUMNS if rng.random() < 0.75]
    return pl.DataFrame(columns).select("src", "dst", *column_names)

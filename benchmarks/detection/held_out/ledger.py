"""A bank's complete, correct payment history, including its benign events."""

from dataclasses import dataclass, replace

import numpy as np
import polars as pl

from .consortium import DAY, HOUR, Calendar
from .payments import PaymentSampler
from .profiles import Profile, draw_parties, draw_profile
from .sampling import draw_log_uniform


@dataclass(frozen=True)
class Ledger:
    """`src` and `dst` of `rows` index `parties`. `events` maps a snapshot index to a name."""

    parties: pl.DataFrame
    rows: pl.DataFrame
    events: dict[int, str]

    def select_rows(self, calendar: Calendar, index: int) -> pl.DataFrame:
        """Return the rows that a correct ingest job delivers as snapshot `index`."""
        start, end = calendar.get_interval(index)
        return self.rows.filter(
            pl.col("posted" if calendar.is_append(index) else "time") >= start,
            pl.col("posted") < end,
            pl.col("first_snapshot") <= index,
        )


def add_repeats(rng: np.random.Generator, rows: pl.DataFrame) -> pl.DataFrame:
    """Add legitimate repeats (fares, split payments): simultaneous, or minutes later."""
    repeats = rows.filter(rng.random(rows.height) < draw_log_uniform(rng, 0.001, 0.04))
    is_delayed = rng.random(repeats.height) < rng.uniform(0.3, 0.9)
    delays = (is_delayed & ~repeats["is_batch"].to_numpy()) * rng.exponential(600, repeats.height)
    return pl.concat([rows, repeats.with_columns(time=pl.col("time") + delays)])


def select_valid_rows(
    rows: pl.DataFrame, parties: pl.DataFrame, allows_self_transfers: bool
) -> pl.DataFrame:
    """Keep the rows whose endpoints are both open at the row's time."""
    src, dst, time = (rows[name].to_numpy() for name in ("src", "dst", "time"))
    opened, closed = parties["opened"].to_numpy(), parties["closed"].to_numpy()
    is_open = (time >= np.maximum(opened[src], opened[dst])) & (
        time < np.minimum(closed[src], closed[dst])
    )
    return rows.filter(is_open & ((src != dst) | allows_self_transfers))


def assign_postings(rng: np.random.Generator, rows: pl.DataFrame) -> pl.DataFrame:
    """Add `posted`, `serial`, and `spare_serial`: an unused number for a row derived from it."""
    late_share = draw_log_uniform(rng, 0.002, 0.03) if rng.random() < 0.5 else 0.0
    delays = (rng.random(rows.height) < late_share) * rng.exponential(DAY, rows.height)
    rows = rows.with_columns(posted=pl.col("time") + delays)
    rows = rows.sort("first_snapshot", "posted", maintain_order=True)
    if rng.random() < 0.35:
        serials, spare_offset = np.arange(rows.height), rows.height
    else:
        # A counter shared with other products leaves gaps.
        serials, spare_offset = np.cumsum(1 + rng.geometric(rng.uniform(0.05, 0.6), rows.height)), 1
    return rows.with_columns(serial=serials, spare_serial=serials + spare_offset)


def build_ledger(rng: np.random.Generator, profile: Profile, calendar: Calendar) -> Ledger:
    event = rng.choice(["none", "growth", "merger", "fraud_wave"], p=[0.7, 0.12, 0.06, 0.12])
    snapshot_count = len(calendar.ends)
    first_index = int(rng.integers(1, snapshot_count))
    event_start, last_index = int(calendar.ends[first_index - 1]), first_index

    parties = draw_parties(rng, profile, calendar, event_start if event == "growth" else None)
    sampler = PaymentSampler(rng, profile, calendar, parties)
    rows = sampler.draw_payments()
    if event == "growth":
        last_index = snapshot_count - 1
    if event == "fraud_wave":
        last_index = min(first_index + int(rng.integers(2)), snapshot_count - 1)
        event_end = int(calendar.ends[last_index])
        window_rows = profile.rows_per_account * profile.account_count
        wave_rows = (
            rng.uniform(0.03, 0.2) * window_rows * (event_end - event_start) / calendar.window
        )
        rows = pl.concat([rows, sampler.draw_fraud(event_start, event_end, wave_rows)])
    rows = rows.with_columns(first_snapshot=0)
    if event == "merger":
        acquired_count = max(1_000, int(profile.account_count * rng.uniform(0.15, 0.8)))
        acquired = replace(
            draw_profile(rng),
            account_count=acquired_count,
            rows_per_account=profile.rows_per_account * rng.lognormal(0, 0.4),
        )
        acquired_parties = draw_parties(rng, acquired, calendar, None)
        acquired_rows = PaymentSampler(rng, acquired, calendar, acquired_parties).draw_payments()
        acquired_rows = acquired_rows.with_columns(
            pl.col("src", "dst") + parties.height, first_snapshot=first_index
        )
        acquired_parties = acquired_parties.with_columns(pl.col("first_snapshot").clip(first_index))
        rows, parties = pl.concat([rows, acquired_rows]), pl.concat([parties, acquired_parties])

    if rng.random() < 0.3:
        # Weekly maintenance defers the payments of a few night hours until it ends.
        start, duration = int(rng.integers(7)) * DAY + HOUR, rng.uniform(1, 4) * HOUR
        remaining = (duration - (pl.col("time") - start) % (7 * DAY)).clip(0)
        rows = rows.with_columns(time=pl.col("time") + remaining)
    rows = select_valid_rows(add_repeats(rng, rows), parties, rng.random() < 0.25)
    event_indices = range(first_index, last_index + 1) if event != "none" else range(0)
    return Ledger(parties, assign_postings(rng, rows), dict.fromkeys(event_indices, str(event)))

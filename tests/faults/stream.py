"""What a bank on a stream adds to a synthetic update. Each version brings one slot of data."""

import dataclasses
import fcntl
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from fedspectra.protocol import totals
from fedspectra.protocol.evidence import (
    MAX_INTERVAL_COUNT,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    STREAM_SOURCE,
    ClockOffset,
    Deadlines,
    Evidence,
    FeedStatus,
    Interval,
    Score,
)
from fedspectra.protocol.tensors import round_delta
from fedspectra.protocol.update import ModelVersion, Update

FIRST_SLOT = 20_000 * SLOTS_PER_DAY
ROWS_PER_SLOT = 50
DROP_RATE = 0.3
MIN_CLOCK_FLOOR = 10**12


def count_versions(directory: Path, version: int) -> int:
    """Return `version` without the numbers that were skipped to a floor from the clock.

    The first bank with that base version records the result in `directory`, so it never changes.
    """
    directory.mkdir(exist_ok=True)
    if version < MIN_CLOCK_FLOOR:
        (directory / f"{version}-{version}").touch()
        return version
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        counts = dict(map(int, path.name.split("-")) for path in directory.glob("*-*"))
        previous_count = max((counts[each] for each in counts if each < version), default=0)
        count = min([previous_count + 1, *(counts[each] for each in counts if each > version)])
        (directory / f"{version}-{counts.setdefault(version, count)}").touch()
        return counts[version]


def add_stream_report(update: Update, client: str, base: ModelVersion, step: int) -> Update:
    """Return `update` in float16, with control totals and the slots since the last seen cursor."""
    end = FIRST_SLOT + step
    cursor = base.entry and base.entry.cursors.get(STREAM_SOURCE)
    start = max(int(cursor.token) if cursor else 0, end - MAX_INTERVAL_COUNT)
    snapshot = update.report.snapshot
    intervals = tuple(_create_interval(client, slot, snapshot) for slot in range(start, end))
    report = msgspec.structs.replace(
        update.report,
        evidence={STREAM_SOURCE: Evidence(previous_token=str(start), intervals=intervals)},
        feed=FeedStatus(
            window_start=(end - SLOTS_PER_DAY) * SLOT_SECONDS,
            latest_time=end * SLOT_SECONDS,
            observed_at=end * SLOT_SECONDS,
            deadlines=Deadlines((end + 1) * SLOT_SECONDS, (end + 6) * SLOT_SECONDS),
            clock_offset=ClockOffset(0),
        ),
    )
    control_totals = _create_totals(client, base, end) if client in base.members else None
    return dataclasses.replace(
        update, delta=round_delta(update.delta), report=report, totals=control_totals
    )


def _is_faulty(slot):
    """In these slots, banks whose id ends in 2 drop rows, and those with 3 duplicate them."""
    return slot // 16 % 3 == 1


def _create_interval(client: str, slot: int, snapshot: int) -> Interval:
    mean = 4 if client.endswith("3") and _is_faulty(slot) else 0
    return Interval(
        token=str(slot + 1),
        snapshot=snapshot,
        start_time=slot * SLOT_SECONDS,
        end_time=(slot + 1) * SLOT_SECONDS,
        scores={"near_copies": Score(Random(f"{client}/{slot}").gauss(mean, 1), 1 / 16)},
    )


def _create_totals(client: str, base: ModelVersion, end: int) -> totals.ControlTotals:
    member_keys = totals.compute_member_keys(base.members)
    keys = np.array([*member_keys.values()], "<u4")
    pair_seeds = (keys ^ member_keys[client]).astype(np.int64)

    def create_series(width: int, period_count: int) -> totals.Series:
        periods = np.arange(end // width - period_count, end // width)[:, None]
        noise = (periods * pair_seeds % 65_521) ** 2 % 65_521 % 21 - 10
        counts = (width * ROWS_PER_SLOT + width**0.5 * noise) * (pair_seeds != 0)
        if width == 1 and client.endswith("2"):
            counts *= 1 - DROP_RATE * _is_faulty(periods)
        encoded = totals.encode_counts(np.stack([counts, counts], axis=1).round())
        return totals.Series(end=end // width, counts=encoded.tobytes())

    needs_history = not base.entry or base.entry.needs_history or base.entry.needs_days
    return totals.ControlTotals(
        member_keys=keys.tobytes(),
        complete_days=end // SLOTS_PER_DAY,
        slots=create_series(1, totals.SLOT_COUNT),
        late_share=0.0,
        half_hours=create_series(6, totals.HALF_HOUR_COUNT) if needs_history else None,
        days=create_series(SLOTS_PER_DAY, totals.DAY_COUNT) if needs_history else None,
    )

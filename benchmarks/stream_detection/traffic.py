"""Public event streams as healthy banks: taxi trips, invoice lines and counts of tweets.

Each `.npz` covers 22 days from a Thursday, and stores every array as byte planes.
"""

from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.stream_detection.feeds import Feed
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

DAY_COUNT = 22
ROW_FILES = ("taxi", "for_hire", "online_retail")
PART_COUNT = 3
"""A row file is replayed whole, and as this many banks that each have some of its senders."""
_FIRST_THURSDAY = 1_767_225_600
_SERIES_ACCOUNT_COUNT = 20_000


def list_traffic_banks(directory: Path) -> list[str]:
    """Return the ids that `read_traffic_feed` accepts."""
    parts = [f"{name}:{part}" for name in ROW_FILES for part in range(PART_COUNT)]
    return [*ROW_FILES, *parts, *np.load(directory / "count_series.npz")]


def read_traffic_feed(directory: Path, history_days: int, bank_id: str) -> Feed:
    """Return a bank whose first `history_days` are the history."""
    name, _, part = bank_id.partition(":")
    if name in ROW_FILES:
        arrays = _read_arrays(directory / f"{name}.npz")
        seconds = np.cumsum(arrays["time_delta"]) % (DAY_COUNT * 86_400)
        rows = pl.DataFrame({"src": arrays["src"], "dst": arrays["dst"] + 10**6, "second": seconds})
        if "cents" in arrays:
            rows = rows.with_columns(amount=arrays["cents"][arrays["amount_code"]] / 100)
        rows = rows.filter(pl.col("src") % PART_COUNT == int(part)) if part else rows
    else:
        rows = _draw_rows(_read_arrays(directory / "count_series.npz")[name])
    history_slot_count = history_days * SLOTS_PER_DAY
    rows = rows.sort("second", maintain_order=True).with_columns(
        timestamp=pl.col("second") + _FIRST_THURSDAY,
        step=(pl.col("second") // SLOT_SECONDS + 1 - history_slot_count).clip(0),
    )
    step_count = DAY_COUNT * SLOTS_PER_DAY - history_slot_count
    start_time = _FIRST_THURSDAY + history_slot_count * SLOT_SECONDS
    return Feed(bank_id, rows["src"].unique().sort(), rows.drop("second"), step_count, start_time)


def _read_arrays(path: Path) -> dict[str, np.ndarray]:
    return {
        name: sum(plane.astype(np.int64) << 8 * index for index, plane in enumerate(planes))
        for name, planes in np.load(path).items()
    }


def _draw_rows(counts: np.ndarray) -> pl.DataFrame:
    """Return payments that follow a series of `counts`, scaled to about 100 rows per slot."""
    rng = np.random.default_rng(0)
    counts = np.rint(counts * 100 * DAY_COUNT * SLOTS_PER_DAY / counts.sum()).astype(int)
    period = SLOT_SECONDS if len(counts) == DAY_COUNT * SLOTS_PER_DAY else 1800
    seconds = np.repeat(np.arange(len(counts)) * period, counts)
    seconds = seconds[seconds < DAY_COUNT * 86_400]
    senders = (_SERIES_ACCOUNT_COUNT * rng.random(len(seconds)) ** 2).astype(int)
    payees = (senders * 7919 + rng.geometric(0.3, len(seconds)) * 104_729) % 1000 / 1000
    return pl.DataFrame(
        {
            "src": senders,
            "dst": 10**6 + (_SERIES_ACCOUNT_COUNT * payees**3).astype(int),
            "second": seconds + rng.integers(period, size=len(seconds)),
            "amount": rng.lognormal(3.5, 1.2, len(seconds)).round(2),
        }
    )

"""A bank's stream with its ground truth, and the reader of a dataset directory."""

import json
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from fedspectra.signature.feed.schedule import FeedSchedule

_KINDS_BY_PREFIX = {
    "drop_and_duplicate": ("drop", "duplicate"),
    "drop_and_phantom": ("drop", "phantom"),
    "stalled_job": ("stale", "drop"),
    "stalled_cursor": ("duplicate", "stale", "drop"),
    "replay": ("duplicate",),
    "join_fanout": ("duplicate",),
    "wrong_join": ("phantom",),
    "test": ("phantom",),
    "phantom": ("phantom",),
    "duplicate": ("duplicate",),
    "dead_feed": ("stale", "drop"),
    "": ("drop",),
}


@dataclass(frozen=True)
class TrueIncident:
    """An injected fault. Step 0 is the history, and `last_step` is inclusive."""

    name: str
    kinds: tuple[str, ...]
    """The diagnoses that are right."""
    first_step: int
    last_step: int
    rate: float
    changed_row_count: int
    lead_step_count: int = 0
    """The steps before `first_step` in which the fault was present, but changed no row."""

    @property
    def injected_step(self) -> int:
        return self.first_step - self.lead_step_count


@dataclass(frozen=True)
class Feed:
    """One bank's history and part files, one part every 5 minutes."""

    bank_id: str
    account_ids: pl.Series
    transfers: pl.DataFrame
    """All rows in the order of delivery, with the `step` that delivered each."""
    step_count: int
    start_time: float
    """The end of the history, on the bank's clock."""
    incidents: tuple[TrueIncident, ...] = ()
    event: str | None = None
    """A benign event that the benchmark has added."""
    account_counts: tuple[int, ...] | None = None
    """How many of `account_ids` the accounts table has after each step, if not all."""
    accounts: pl.DataFrame | None = None
    """The accounts table with its features and labels, in the order of `account_ids`."""
    cache_directory: Path | None = None
    """Where results that depend only on the rows may be kept."""
    schedule: FeedSchedule = field(default_factory=FeedSchedule)
    source_totals: pl.DataFrame | None = None
    """All rows that `input.control_totals` will have, in the order of `period_end`."""

    def list_part_stops(self) -> list[int]:
        """Return the number of rows that have been delivered after each step, from step 0."""
        steps = np.arange(self.step_count + 1)
        return self.transfers["step"].to_numpy().searchsorted(steps, "right").tolist()


def read_feed(bank_directory: Path) -> Feed:
    """Read `DATASET/banks/BANK_ID`, and that bank's incidents in `DATASET/truth.json`."""
    paths = sorted(bank_directory.glob("*/*transfers.parquet"))
    parts = [pl.read_parquet(path).with_columns(step=step) for step, path in enumerate(paths)]
    accounts = pl.read_parquet(paths[0].with_name("accounts.parquet"))
    truth = _read_truth(bank_directory.parents[1])
    feed = create_feed(truth, bank_directory.name, accounts["account_id"], pl.concat(parts))
    return replace(feed, accounts=accounts)


def create_feed(truth: dict, bank_id: str, account_ids: pl.Series, transfers: pl.DataFrame) -> Feed:
    """Return the feed of `bank_id`, with its entry of a `truth.json`."""
    bank = truth["banks"][bank_id]
    incidents = tuple(
        TrueIncident(
            name=each["fault"],
            kinds=next(
                kinds for name, kinds in _KINDS_BY_PREFIX.items() if each["fault"].startswith(name)
            ),
            first_step=each["first_changed_step"],
            last_step=each["last_step"],
            rate=each["realized_rate"],
            changed_row_count=each["changed_rows"],
            lead_step_count=each["first_changed_step"] - each["first_step"],
        )
        for each in bank["incidents"]
    )
    conventions = bank.get("conventions", {})
    is_local = conventions.get("timestamp_format") == "local_time"
    start_time = truth["stream_start"] + (conventions["utc_offset_seconds"] if is_local else 0)
    return Feed(bank_id, account_ids, transfers, len(bank["snapshots"]) - 1, start_time, incidents)


def write_cached_feed(feed: Feed, directory: Path) -> None:
    """Write `feed` to the new `directory`, with all its steps in one file."""
    directory.mkdir(parents=True)
    accounts = feed.account_ids.to_frame("account_id") if feed.accounts is None else feed.accounts
    accounts.write_parquet(directory / "accounts.parquet")
    feed.transfers.write_parquet(directory / "transfers.parquet")
    fields = feed.step_count, feed.start_time, feed.incidents, feed.event, feed.account_counts
    content = msgspec.json.encode(fields, enc_hook=lambda scalar: scalar.item())
    (directory / "feed.json").write_bytes(content)


def read_cached_feed(directory: Path) -> Feed:
    """Read what `write_cached_feed` wrote to `directory`, which is named by the bank's id."""
    fields = msgspec.json.decode(
        (directory / "feed.json").read_bytes(),
        type=tuple[int, float, tuple[TrueIncident, ...], str | None, tuple[int, ...] | None],
    )
    accounts = pl.read_parquet(directory / "accounts.parquet")
    transfers = pl.read_parquet(directory / "transfers.parquet")
    return Feed(directory.name, accounts["account_id"], transfers, *fields, accounts)


@lru_cache(maxsize=1)
def _read_truth(dataset_directory: Path) -> dict:
    return json.loads((dataset_directory / "truth.json").read_text())

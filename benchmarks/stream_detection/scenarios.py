"""Sliding streams of `fedspectra generate --append`, with a fault or a benign event per bank."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import polars as pl

from benchmarks.stream_detection.feeds import Feed, TrueIncident
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import generate_consortium
from fedspectra.simulation.generation.settings import BASIC_COLUMNS, STREAM_DEFAULTS
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault

RATES = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5)
DURATIONS = (12, 24, 48, None)
"""In steps. None lasts until the end."""
_SRC, _DST, _STEP, _TIME = (pl.col(name) for name in ("src", "dst", "step", "timestamp"))

# Name: the right diagnoses, and the delivered rows given the true ones and the bank's accounts.
WHOLE_FEED_FAULTS = {
    "every_part_twice": (("duplicate",), lambda rows, _: pl.concat([rows, rows])),
    "dead_feed": (("stale", "drop"), lambda rows, _: rows.clear()),
    "lost_sender_shard": (("drop",), lambda rows, _: rows.filter(_SRC.hash() % 4 > 0)),
    "lost_inbound": (("drop",), lambda rows, own: rows.filter(_SRC.is_in(own.implode()))),
    "swapped": (("swapped",), lambda rows, _: rows.with_columns(src=_DST, dst=_SRC)),
    "amounts_in_cents": (
        ("amount_scale",),
        lambda rows, _: rows.with_columns(pl.col("amount") * 100),
    ),
    "time_zone_ahead": (("time_shift",), lambda rows, _: rows.with_columns(_TIME + 2 * 3600)),
    "time_zone_behind": (("time_shift",), lambda rows, _: rows.with_columns(_TIME - 5 * 3600)),
}
BENIGN_EVENTS = (
    "volume_triples",
    "accounts_triple",
    "summer_time",
    "winter_time",
    "late_parts",
    "uneven_parts",
    "reordered_parts",
    "lagging_rows",
    "outage",
    "backfill",
)
SCENARIOS = (*WHOLE_FEED_FAULTS, *FAULT_KINDS_BY_MODE, *BENIGN_EVENTS, None)


def generate_feeds(seed: int, bank_count: int, step_count: int, **settings) -> Iterator[Feed]:
    """Yield healthy banks with 28 days of history. Odd seeds have no routing columns, and every
    other bank has no transfer ids."""
    defaults = replace(
        STREAM_DEFAULTS,
        seed=seed,
        bank_count=bank_count,
        snapshot_count=step_count + 1,
        messiness=seed % 3 / 2,
        columns=BASIC_COLUMNS if seed % 2 else STREAM_DEFAULTS.columns,
        faults=FaultSettings(corrupted_share=0),
    )
    for index, bank in enumerate(generate_consortium(replace(defaults, **settings))):
        parts = [each.transfers.with_columns(step=step) for step, each in enumerate(bank.snapshots)]
        rows = pl.concat(parts, rechunk=True).drop(["transfer_id"][: index % 2])
        history = bank.snapshots[0]
        accounts = bank.snapshots[-1].accounts
        account_ids = accounts["account_id"]
        event = next(
            (each.event for each in bank.snapshots if each.event not in (None, "payday")), None
        )
        counts = tuple(len(each.accounts) for each in bank.snapshots)
        feed = Feed(bank.bank_id, account_ids, rows, step_count, history.due_at, (), event, counts)
        yield replace(feed, accounts=accounts)


def generate_scenario_feeds(
    seed: int,
    banks: int = len(SCENARIOS),
    steps: int = 576,
    min_accounts: int = 60_000,
    clean: bool = False,
) -> Iterator[Feed]:
    """Yield `banks` feeds of `steps` parts, each with one of `SCENARIOS` unless `clean`."""
    feeds = generate_feeds(seed, banks, steps, min_account_count=min_accounts, size_ratio=8)
    if clean:
        return feeds
    return (apply_scenario(feed, index, seed) for index, feed in enumerate(feeds))


def apply_scenario(feed: Feed, bank_index: int, seed: int) -> Feed:
    """Return `feed` with one of `SCENARIOS`, which the banks of a consortium take in turn."""
    rng = np.random.default_rng([seed, bank_index])
    name = SCENARIOS[(bank_index + 7 * seed) % len(SCENARIOS)]
    first = int(rng.integers(6, feed.step_count // 2))
    last = min(first + (rng.choice(DURATIONS) or feed.step_count) - 1, feed.step_count)
    if name is None:
        return feed
    if name == "accounts_triple":
        counts = [count // 3 for count in feed.account_counts[:first]]
        feed = replace(feed, account_counts=(*counts, *feed.account_counts[first:]))
    if name in BENIGN_EVENTS:
        rows = add_benign_event(feed, name, first, rng)
        if name in ("volume_triples", "accounts_triple", "backfill"):
            # These remove rows from this bank's history alone, which is a drop to counterparties.
            rows = rows.drop("src_bank", "dst_bank", strict=False)
        return replace(feed, transfers=rows.sort("step", maintain_order=True), event=name)

    true_rows = feed.transfers.filter(_STEP.is_between(first, last))
    if name in WHOLE_FEED_FAULTS:
        kinds, corrupt_rows = WHOLE_FEED_FAULTS[name]
        parts = [corrupt_rows(true_rows, feed.account_ids)]
        rate = abs(len(parts[0]) / max(len(true_rows), 1) - 1) or 1.0
    else:
        kinds, rate = FAULT_KINDS_BY_MODE[name], float(rng.choice(RATES))
        parts = [
            inject_fault(part.drop("step"), feed.account_ids, Fault(name, rate), step).with_columns(
                step=step
            )
            for (step,), part in true_rows.group_by("step", maintain_order=True)
        ]
    rows = pl.concat([feed.transfers.filter(~_STEP.is_between(first, last)), *parts])
    incident = TrueIncident(name, kinds, first, last, rate, round(rate * len(true_rows)))
    return replace(feed, transfers=rows.sort("step", maintain_order=True), incidents=(incident,))


def add_benign_event(feed: Feed, name: str, first: int, rng: np.random.Generator) -> pl.DataFrame:
    """Return the rows of `feed` with the event `name` from step `first`."""
    rows, has_begun = feed.transfers, _STEP >= first  # noqa: SIM300
    draws = pl.Series(rng.random(len(rows)))
    match name:
        case "volume_triples":
            return rows.filter(has_begun | (draws < 1 / 3))
        case "accounts_triple":
            own = pl.when(_SRC.is_in(feed.account_ids.implode())).then(_SRC).otherwise(_DST)
            return rows.filter(has_begun | (own.hash() % 3 == 0))
        case "summer_time" | "winter_time":
            change = (feed.start_time // 86_400 + 1) * 86_400 + 2 * 3600
            shift = 3600 if name == "summer_time" else -3600
            return rows.with_columns(_TIME + shift * _TIME.ge(change))
        case "late_parts":
            steps = _STEP + (has_begun & (draws < 0.02)) * (3 - _STEP % 3)
        case "uneven_parts":
            exports = np.union1d(
                np.flatnonzero(rng.random(feed.step_count) < 0.5), [0, feed.step_count]
            )
            steps = pl.Series(exports[exports.searchsorted(rows["step"])])
        case "reordered_parts":
            delays = rng.integers(1, 7, feed.step_count + 1) * (
                rng.random(feed.step_count + 1) < 0.04
            )
            steps = _STEP + has_begun * pl.Series(delays[rows["step"]])
        case "lagging_rows":
            lagged = (_TIME - 120 * (1 - draws).log() - feed.start_time) // SLOT_SECONDS + 1
            steps = pl.max_horizontal(_STEP, lagged.cast(pl.Int32))
        case "outage":
            steps = pl.when(has_begun).then(_STEP.clip(first + 18)).otherwise(_STEP)
        case _:
            age = (feed.start_time - _TIME) / SLOT_SECONDS
            steps = pl.when(age.is_between(600, 888) & (draws < 0.3)).then(first).otherwise(_STEP)
    return rows.with_columns(step=steps).filter(_STEP.le(feed.step_count))

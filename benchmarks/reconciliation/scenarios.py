"""Faults and events that involve the whole consortium, on generated streams."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import polars as pl

from benchmarks.matching.network import MatchingNetwork
from benchmarks.stream_detection.evaluation import _remove_scores
from benchmarks.stream_detection.feeds import Feed
from benchmarks.stream_detection.replay import decide_consortium, replay_consortium
from benchmarks.stream_detection.scenarios import generate_feeds
from fedspectra.detection.reconciliation.statistics import RECONCILIATION_STATISTICS
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.simulation.generation.settings import OPTIONAL_COLUMNS

BANK_COUNT = 20
FIRST_STEP, STEP_COUNT = 16, 48
_HAS_BEGUN = pl.col("step") >= FIRST_STEP


def count_scenario_outcomes(seed: int, messiness: float, min_account_count: int) -> Counter:
    """Return the number of banks by (scenario, is reconciled, is faulty, has an incident)."""
    settings = {"min_account_count": min_account_count, "size_ratio": 8, "event_share": 0}
    generated = generate_feeds(
        seed, BANK_COUNT, STEP_COUNT, messiness=messiness, columns=OPTIONAL_COLUMNS, **settings
    )
    feeds = sorted(map(_remove_hints, generated), key=lambda feed: -len(feed.transfers))
    outcomes, names = Counter(), {each.name for each in RECONCILIATION_STATISTICS}
    for name, is_fault, changed, member_indices in _iter_scenarios(feeds):
        members = [
            replace(feeds[index], transfers=changed.get(index, feeds[index].transfers))
            for index in member_indices
        ]
        runs = replay_consortium(members, MatchingNetwork((each.bank_id for each in members), None))
        without = [
            replace(run, contributions=[_remove_scores(each, names) for each in run.contributions])
            for run in runs
        ]
        decide_consortium(without, WeightingPolicy())
        for is_reconciled, decided in ((False, without), (True, runs)):
            for index, run in zip(member_indices, decided, strict=True):
                outcomes[name, is_reconciled, is_fault and index in changed, any(run.flags)] += 1
    return outcomes


def _remove_hints(feed: Feed) -> Feed:
    """Return `feed` without the columns that make a drop easier to find."""
    return replace(feed, transfers=feed.transfers.drop("transfer_id", "channel", strict=False))


def _iter_scenarios(
    feeds: list[Feed],
) -> Iterator[tuple[str, bool, dict[int, pl.DataFrame], range]]:
    """Yield a name, whether it is a fault, the changed banks' rows, and the banks that take part.

    `feeds` begins with the largest bank.
    """
    everyone, largest = range(len(feeds)), feeds[0].bank_id

    def drop_rows(index: int, rate: float, where: pl.Expr | bool, seed: int) -> pl.DataFrame:
        is_drawn = pl.col("end_to_end_id").hash(seed) % 1000 < 1000 * rate
        return feeds[index].transfers.filter(~(is_drawn & where))

    yield "healthy", False, {}, everyone
    for rate, banks in ((0.05, (3, 15)), (0.1, (7, 18)), (0.2, (1, 12))):
        changed = {index: drop_rows(index, rate, True, index) for index in banks}
        yield "drop_from_first_snapshot", True, changed, everyone
    changed = {
        index: drop_rows(index, 0.2, _HAS_BEGUN, index) for index in everyone[: len(feeds) // 10]
    }
    yield "defect_at_a_tenth_of_the_banks", True, changed, everyone
    # Among these members, about 30% of all rows are the largest bank's.
    sizes = np.cumsum([len(feed.transfers) for feed in feeds])
    members = everyone[: np.abs(sizes[0] / sizes - 0.3).argmin() + 1]
    yield "drop_at_a_dominant_bank", True, {0: changed[0]}, members

    is_affected = pl.any_horizontal(pl.col("src_bank", "dst_bank") == largest)
    for name, period in (("business_falls", _HAS_BEGUN), ("business_surges", ~_HAS_BEGUN)):
        changed = {index: drop_rows(index, 0.6, is_affected & period, 0) for index in everyone}
        yield name, False, changed, everyone

    def change_clock(feed: Feed, seconds: int) -> pl.DataFrame:
        """Use a time zone in which the change is at 02:00."""
        offset = (2 * 3600 - feed.start_time - (FIRST_STEP - 1) * SLOT_SECONDS) % -86_400
        return feed.transfers.with_columns(pl.col("timestamp") + int(offset) + seconds * _HAS_BEGUN)

    for seconds in (3600, -3600):
        changed = {index: change_clock(feeds[index], seconds) for index in everyone[::3]}
        yield "clock_change", False, changed, everyone

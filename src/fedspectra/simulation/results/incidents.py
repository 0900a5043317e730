"""Matches a run's flags with the true incidents: recall, delay and false alarms."""

import statistics
from collections.abc import Iterator, Sequence
from itertools import groupby

import msgspec
import polars as pl

_GRACE_SECONDS = 3600
"""A flag this long after the end of a fault still catches it."""
_ALLOWED_DELAYS = ((0.15, 900), (0.035, 3600), (0.0, 86_400))
"""The minimum rate of a fault, and the seconds within which a flag is in time."""


class IncidentOutcome(msgspec.Struct, frozen=True, kw_only=True):
    """Consecutive corrupted snapshots of one bank. Snapshots are numbered from 1."""

    bank_id: str
    first_snapshot: int
    last_snapshot: int
    delay_snapshots: int | None
    """Snapshots from the first corrupted one to the first flagged one; None if it was missed."""
    is_in_time: bool


class IncidentSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The incidents of a run. A figure that needs a time is None if the dataset has none."""

    outcomes: list[IncidentOutcome]
    caught_count: int
    in_time_count: int
    median_delay_seconds: float | None
    false_alarm_count: int
    """Series of flagged snapshots that began while the bank was healthy."""
    false_alarms_per_400_bank_days: float | None
    healthy_bank_days: float | None


def summarize_incidents(snapshots: pl.DataFrame) -> IncidentSummary:
    """Return the summary of `snapshots`: the ground truth, in order, with the column `flagged`."""
    step: float | None = snapshots.select(pl.col("due_at").diff().over("bank_id").median()).item()
    grace_count = int(_GRACE_SECONDS // step) if step else 0
    outcomes, false_alarm_count, healthy_count = [], 0, 0
    for (bank_id,), bank in snapshots.group_by("bank_id", maintain_order=True):
        flags, rates = bank["flagged"].forward_fill().to_list(), bank["fault_rate"].to_list()
        healthy_indices = set(range(bank.height))
        for fault in _find_runs(rates):
            period = range(fault.start, min(fault.stop + grace_count, bank.height))
            healthy_indices.difference_update(period)
            delay = next((index - fault.start for index in period if flags[index]), None)
            rate = statistics.mean(rates[index] for index in fault)
            allowed_delay = next(limit for minimum, limit in _ALLOWED_DELAYS if rate >= minimum)
            outcomes.append(
                IncidentOutcome(
                    bank_id=bank_id,
                    first_snapshot=fault.start + 1,
                    last_snapshot=fault.stop,
                    delay_snapshots=delay,
                    is_in_time=delay is not None and delay <= (allowed_delay / step if step else 0),
                )
            )
        false_alarm_count += sum(alarm.start in healthy_indices for alarm in _find_runs(flags))
        healthy_count += len(healthy_indices)
    delays = [each.delay_snapshots for each in outcomes if each.delay_snapshots is not None]
    bank_days = healthy_count * step / 86_400 if step else None
    return IncidentSummary(
        outcomes=outcomes,
        caught_count=len(delays),
        in_time_count=sum(each.is_in_time for each in outcomes),
        median_delay_seconds=step * statistics.median(delays) if step and delays else None,
        false_alarm_count=false_alarm_count,
        false_alarms_per_400_bank_days=400 * false_alarm_count / bank_days if bank_days else None,
        healthy_bank_days=bank_days,
    )


def _find_runs(values: Sequence[object]) -> Iterator[range]:
    """Yield the indices of each series of consecutive true `values`."""
    for is_true, group in groupby(range(len(values)), lambda index: bool(values[index])):
        if is_true:
            indices = list(group)
            yield range(indices[0], indices[-1] + 1)

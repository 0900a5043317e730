"""From deviations to the intervals that a bank publishes. They do not give away its row counts."""

import math
import secrets
from collections.abc import Collection, Sequence
from statistics import fmean, median_low

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import Float64Array
from fedspectra.detection.cursor import find_first_uncounted
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import (
    MAX_INTERVAL_COUNT,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    Cursor,
    Evidence,
    FeedStatus,
    Interval,
    Score,
)
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.baseline import Deviations

_DEVIATION_RANGE = (-3.0, 8.0)
_CONCLUSIVE_DEVIATION = 30.0
"""It is published as 10, which lets a single slot open an incident."""
_MIN_MEAN = 0.7
_MIN_RATE_DEVIATION = 3.0
"""A rate over its deviation is the exact standard error, so a healthy slot has no rate."""


class StreamReport(msgspec.Struct, frozen=True, kw_only=True):
    """What a bank can report about its stream at one snapshot."""

    intervals: tuple[Interval, ...] = ()
    """The most recent ones, whether they have been counted or not."""
    feed: FeedStatus | None = None
    accepted_version: int = 0
    """The version of the last acceptance by an operator that the scores take into account."""

    def apply_acceptances(self, incidents: Sequence[Incident]) -> "StreamReport":
        """Return the report without the scores that predate an acceptance in `incidents`.

        They compare with the former baseline, and would open the accepted incident again.
        """
        version = max(
            (each.closed_version or 0 for each in incidents if each.is_accepted), default=0
        )
        if version <= self.accepted_version:
            return self
        intervals = tuple(replace(interval, scores={}) for interval in self.intervals)
        return replace(self, intervals=intervals, accepted_version=version)

    def select_evidence(self, cursor: Cursor | None) -> Evidence:
        """Return the intervals after `cursor`, the last one that the bank has seen."""
        start = find_first_uncounted(self.intervals, None, cursor)
        return Evidence(
            previous_token=self.intervals[start - 1].token if start else None,
            intervals=merge_intervals(self.intervals[start:], MAX_INTERVAL_COUNT),
        )


def create_intervals(
    edges: Float64Array,
    deviations: Deviations,
    weight: float,
    snapshot: int,
    alarms: Collection[str] = (),
) -> list[Interval]:
    """Return an interval for each slot between `edges`, with rounded `deviations`.

    Standard errors would tell the row count. So only the scores that can accumulate have one, and
    those of the statistics `alarms`, which need it to close the open incident.
    """
    rounded = np.rint(4 * deviations.values.clip(*_DEVIATION_RANGE)) / 4
    values = (rounded + 2.0 * (deviations.values >= _CONCLUSIVE_DEVIATION)).tolist()
    has_error = (deviations.values >= _MIN_RATE_DEVIATION) | (deviations.recent_means > _MIN_MEAN)
    has_error |= np.array([statistic.name in alarms for statistic in STREAM_STATISTICS])
    errors = (has_error * 2 ** np.rint(np.log2(deviations.standard_errors).clip(-8, 4))).tolist()
    rates = np.where(deviations.values >= _MIN_RATE_DEVIATION, deviations.rates, 0).tolist()
    ages = np.where(deviations.values >= _MIN_RATE_DEVIATION, deviations.ages, 0).tolist()
    times = [round_time(edge) for edge in edges.tolist()]
    return [
        Interval(
            token=secrets.token_hex(5),
            snapshot=snapshot,
            start_time=times[slot],
            end_time=times[slot + 1],
            weight=weight,
            scores={
                statistic.name: Score(
                    value, error, rate and _convert_rate(statistic.kind, rate), age
                )
                for statistic, value, error, rate, age in zip(
                    STREAM_STATISTICS, *columns, strict=True
                )
                if not math.isnan(value)
            },
        )
        for slot, columns in enumerate(zip(values, errors, rates, ages, strict=True))
    ]


def round_time(time: float) -> int:
    """Round `time` to a slot. The second of a part's last row would tell the rate of rows."""
    return SLOT_SECONDS * round(time / SLOT_SECONDS)


def merge_intervals(intervals: Sequence[Interval], max_count: int) -> tuple[Interval, ...]:
    """Return at most `max_count` intervals, by merging equal numbers of consecutive ones."""
    if len(intervals) <= max_count:
        return tuple(intervals)
    size = math.ceil(len(intervals) / max_count)
    starts = range(0, len(intervals), size)
    return tuple(_merge_group(intervals[start : start + size]) for start in starts)


def _merge_group(group: Sequence[Interval]) -> Interval:
    """Return one interval with the mean scores of `group`, and the sum of its weights."""
    weight = sum(interval.weight for interval in group)
    scores = {}
    for name in {name: None for interval in group for name in interval.scores}:
        members = [(each.weight, each.scores[name]) for each in group if name in each.scores]
        deviation = round(sum(share * score.deviation for share, score in members) / weight, 2)
        scores[name] = Score(deviation)
        if measured := [score for _, score in members if score.standard_error]:
            rate = fmean(each.rate or each.deviation * each.standard_error for each in measured)
            error = median_low(each.standard_error for each in measured)
            scores[name] = Score(deviation, error, round(min(max(rate, 0.0), 1.0), 3))
    return replace(
        group[0],
        token=group[-1].token,
        end_time=group[-1].end_time,
        weight=min(weight, SLOTS_PER_DAY),
        scores=scores,
    )


def _convert_rate(kind: str, share: float) -> float:
    """Return the affected rows over the true rows, given their `share` of the delivered rows."""
    rate = share / max(1 - share, 0.5) if kind in ("duplicate", "phantom") else share
    return round(min(rate, 1.0), 3 if rate < 0.05 else 2)

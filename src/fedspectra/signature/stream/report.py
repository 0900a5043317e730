"""From deviations to the intervals that a bank publishes. They do not give away its row counts."""

import itertools
import math
import secrets
from collections.abc import Collection, Sequence
from statistics import fmean, median_low

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import Float64Array
from fedspectra.detection.acceptance import find_accepted_version, remove_accepted_scores
from fedspectra.detection.accumulation import RoundContext, add_evidence
from fedspectra.detection.cursor import find_first_uncounted
from fedspectra.detection.incidents import get_open_incident
from fedspectra.detection.state import BankState
from fedspectra.protocol.evidence import (
    MAX_INTERVAL_COUNT,
    SLOTS_PER_DAY,
    STREAM_SOURCE,
    Cursor,
    Evidence,
    FeedStatus,
    Interval,
    Score,
    round_time,
)
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.baseline import Deviations
from fedspectra.signature.stream.measures import STATISTICS

_INTERVAL_COUNT = 3 * SLOTS_PER_DAY // 2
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
    cursor: Cursor | None = None
    """That of the bank's last known entry, when the snapshot was scored."""

    def apply_acceptances(self, incidents: Sequence[Incident]) -> "StreamReport":
        """Return the report without the scores that predate an acceptance in `incidents`.

        They compare with the former baseline, and would open the accepted incident again.
        """
        if (version := find_accepted_version(incidents)) <= self.accepted_version:
            return self
        intervals = remove_accepted_scores(self.intervals, incidents)
        return replace(self, intervals=intervals, accepted_version=version)

    def add_intervals(self, intervals: Sequence[Interval]) -> "StreamReport":
        """Return the report with the next `intervals`, and without the oldest ones."""
        earlier, recent = self.intervals[:-MAX_INTERVAL_COUNT], self.intervals[-MAX_INTERVAL_COUNT:]
        # Without its token, the cursor's time would count old slots again after a clock shift.
        token = self.cursor and self.cursor.token
        kept = (
            *(each for each in earlier if each.weight or each.token == token),
            *recent,
            *intervals,
        )
        return replace(self, intervals=kept[-_INTERVAL_COUNT:])

    def predict_incidents(self, incidents: Sequence[Incident]) -> Sequence[Incident]:
        """Return `incidents` with the alarms that the intervals after `cursor` are about to raise.

        The monitor must keep its references from the onset of a fault, also while no round counts.
        """
        uncounted = self.intervals[find_first_uncounted(self.intervals, None, self.cursor) :]
        if (predicted := get_open_incident(predict_alarms(uncounted))) is None:
            return incidents
        if (current := get_open_incident(incidents)) is None:
            return (*incidents, predicted)
        return (*incidents[:-1], replace(current, evidence=predicted.evidence | current.evidence))

    def select_evidence(self, cursor: Cursor | None) -> Evidence:
        """Return the intervals after `cursor`, the last one that the bank has seen.

        A version without an entry of the bank has none, and then the last known one applies.
        """
        start = find_first_uncounted(self.intervals, None, cursor or self.cursor)
        if cursor and all(each.token != cursor.token for each in self.intervals):
            # After a lost log, the cursor must move although a date may not advance for a day.
            start = max(min(start, len(self.intervals) - 1), 0)
        return Evidence(
            previous_token=self.intervals[start - 1].token if start else None,
            intervals=merge_intervals(self.intervals[start:], MAX_INTERVAL_COUNT),
        )


def predict_alarms(intervals: Sequence[Interval]) -> tuple[Incident, ...]:
    """Return the incidents that `intervals` alone would open under the coordinators' alarm rule."""
    evidence = {STREAM_SOURCE: Evidence(intervals=tuple(intervals))}
    add_evidence(bank := BankState(), evidence, RoundContext(0))
    return bank.incidents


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
    has_error |= np.array([statistic.name in alarms for statistic in STATISTICS])
    errors = (has_error * 2 ** np.rint(np.log2(deviations.standard_errors).clip(-8, 4))).tolist()
    # An adjusted deviation can be large although the rate is below the history's.
    rates = np.where(deviations.values >= _MIN_RATE_DEVIATION, deviations.rates.clip(0), 0).tolist()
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
                for statistic, value, error, rate, age in zip(STATISTICS, *columns, strict=True)
                if not math.isnan(value)
            },
        )
        for slot, columns in enumerate(zip(values, errors, rates, ages, strict=True))
    ]


def create_empty_interval(time: float, snapshot: int) -> Interval:
    """Return an interval that is evidence of a delivery, and of nothing else."""
    token, end_time = secrets.token_hex(5), round_time(time)
    return Interval(
        token=token, snapshot=snapshot, start_time=end_time, end_time=end_time, weight=0.0
    )


def merge_intervals(intervals: Sequence[Interval], max_count: int) -> tuple[Interval, ...]:
    """Return at most `max_count` intervals, by merging the most similar neighbors first.

    A mean across the start or the end of a fault would misdate it, or look like its end.
    """
    if len(intervals) <= max_count:
        return tuple(intervals)
    names = {name: None for interval in intervals for name in interval.scores}
    means = np.array(
        [
            [max(each.scores[name].deviation, 0) if name in each.scores else -1 for name in names]
            for each in intervals
        ],
        np.float64,
    )
    weights = np.array([interval.weight for interval in intervals]) + 1e-6
    starts = list(range(len(intervals)))

    def compute_cost(index: int) -> float:
        """Return the rise of the squared error by merging the group `index` with the next."""
        first, second = starts[index : index + 2]
        if weights[first] + weights[second] > SLOTS_PER_DAY + 1e-3:
            return math.inf
        distance = np.square(means[first] - means[second]).sum() + 1e-3
        return float(distance / (1 / weights[first] + 1 / weights[second]))

    costs = np.array([compute_cost(index) for index in range(len(starts) - 1)])
    while len(starts) > max_count:
        index = int(costs.argmin())
        first, second = starts[index], starts.pop(index + 1)
        weights[first] += weights[second]
        means[first] += (means[second] - means[first]) * weights[second] / weights[first]
        costs = np.delete(costs, index)
        for neighbor in range(max(index - 1, 0), min(index + 1, len(costs))):
            costs[neighbor] = compute_cost(neighbor)
    bounds = itertools.pairwise([*starts, len(intervals)])
    return tuple(_merge_group(intervals[start:stop]) for start, stop in bounds)


def _merge_group(group: Sequence[Interval]) -> Interval:
    """Return one interval with the mean scores of `group`, and the sum of its weights."""
    if len(group) == 1:
        return group[0]
    weight = sum(interval.weight for interval in group)
    scores = {}
    for name in {name: None for interval in group for name in interval.scores}:
        members = [(each.weight, each.scores[name]) for each in group if name in each.scores]
        total = sum(share * score.deviation for share, score in members)
        deviation, measured_weight = round(total / weight, 2), sum(share for share, _ in members)
        # The slots without a score must not count as healthy ones.
        if 2 * measured_weight < weight and deviation < _MIN_MEAN:
            continue
        scores[name] = Score(deviation)
        if measured := [score for _, score in members if score.standard_error]:
            rate = fmean(each.rate or each.deviation * each.standard_error for each in measured)
            error = median_low(each.standard_error for each in measured)
            rate = round(min(max(rate, 0.0), 1.0), 3)
            scores[name] = Score(deviation, error, rate, members[0][1].age)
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

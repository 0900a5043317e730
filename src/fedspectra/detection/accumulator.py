"""The two cumulative sums (CUSUM) of one statistic: one for a fault, and one for its end."""

from msgspec.structs import replace

from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.statistic import Statistic
from fedspectra.protocol.base import Message
from fedspectra.protocol.evidence import SLOT_SECONDS, STREAM_SOURCE, Interval, Score

_EPSILON = 1e-9
"""Keeps every sum finite and every divisor positive, whatever a bank reports."""


class Accumulator(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The evidence of one statistic since its total was last 0."""

    longest_pause: float = 0.0
    """The most healthy slots after which the fault has returned, so that it is intermittent."""

    def has_recovered(self, statistic: Statistic) -> bool:
        """Return whether the fault has been absent for longer than a pause of it would last."""
        pause_limit = PARAMETERS.pause_multiple * self.longest_pause
        return self.recovery >= max(statistic.closing_slots, pause_limit)

    first_snapshot: int
    started_at: int | None
    has_unknown_onset: bool = False
    total: float = 0.0
    slot_count: float = 0.0
    deviation_sum: float = 0.0
    rate_sum: float = 0.0
    rate_weight: float = 0.0
    """`rate_sum / rate_weight` is the mean rate, with each slot weighted by its precision."""
    rate: float = 0.0
    """That mean when `recovery` was last 0, so that healthy slots do not dilute it."""
    is_alarmed: bool = False
    recovery: float = 0.0
    """While `is_alarmed`: the evidence that the fault has ended, in clearly healthy slots."""
    recovered_at: int | None = None
    """The time at which `recovery` was last 0."""


def add_score(
    accumulator: Accumulator | None,
    statistic: Statistic,
    threshold: float,
    score: Score,
    interval: Interval,
) -> Accumulator | None:
    """Return `accumulator` after `score` of `interval`. None stands for a total of 0."""
    deviation = max(min(score.deviation, statistic.max_deviation), -statistic.max_deviation)
    increment = interval.weight * (deviation - statistic.drift)
    if accumulator is None:
        if increment < _EPSILON:
            return None
        started_at = interval.start_time and interval.start_time - score.age * SLOT_SECONDS
        accumulator = Accumulator(
            first_snapshot=interval.snapshot,
            started_at=started_at,
            has_unknown_onset=interval.has_unknown_onset,
        )
    recovery = 0.0
    if accumulator.is_alarmed:
        increment = max(increment, 0.0)
        gain = interval.weight * _compute_recovery_gain(accumulator, score)
        recovery = max(accumulator.recovery + gain, 0.0)
    elif accumulator.total + increment <= 0:
        return None
    max_total = threshold if statistic.is_supporting else PARAMETERS.max_level * threshold
    rate_weight = interval.weight / max(score.standard_error or 1.0, _EPSILON)
    rate = score.rate or min(score.deviation * score.standard_error, 1.0)
    rate = 1.0 if statistic.is_verdict else rate
    rate_sum = accumulator.rate_sum + rate_weight * rate
    rate_weight += accumulator.rate_weight
    if statistic.source == STREAM_SOURCE and deviation >= PARAMETERS.max_fault_deviation:
        accumulator, recovery = record_pause(accumulator, accumulator.recovery), 0.0
    return replace(
        accumulator,
        total=min(accumulator.total + increment, max_total),
        slot_count=accumulator.slot_count + interval.weight,
        deviation_sum=accumulator.deviation_sum + interval.weight * deviation,
        rate_sum=rate_sum,
        rate_weight=rate_weight,
        rate=accumulator.rate if recovery else max(rate_sum / rate_weight, 0.0),
        recovery=recovery,
        recovered_at=accumulator.recovered_at if accumulator.recovery else interval.start_time,
    )


def record_pause(accumulator: Accumulator, slot_count: float) -> Accumulator:
    """Return `accumulator` for a fault that has returned after `slot_count` healthy slots."""
    slot_count = min(slot_count, PARAMETERS.max_pause_slot_count)
    return replace(accumulator, longest_pause=max(accumulator.longest_pause, slot_count))


def restart_accumulator(
    accumulator: Accumulator, total: float, started_at: int | None
) -> Accumulator:
    """Return an unalarmed accumulator with `total`, and one mean slot of `accumulator`."""
    return Accumulator(
        first_snapshot=accumulator.first_snapshot,
        started_at=started_at,
        total=total,
        slot_count=1.0,
        deviation_sum=accumulator.deviation_sum / accumulator.slot_count,
        rate_sum=accumulator.rate,
        rate_weight=1.0,
        rate=accumulator.rate,
    )


def _compute_recovery_gain(accumulator: Accumulator, score: Score) -> float:
    """Return half the log likelihood ratio of no fault to the alarmed one, within [-3, 1].

    A slot with too few rows to show the fault has a large standard error, and so a gain near 0.
    """
    expected = PARAMETERS.max_fault_deviation
    if score.standard_error and accumulator.rate:
        expected = min(accumulator.rate / score.standard_error, expected)
    return max(min(expected * (expected / 2 - score.deviation) / 2, 1.0), -3.0)

"""Which scores an operator's acceptance of a baseline makes obsolete."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from fedspectra.detection.incidents import SIDE_EFFECT_KINDS
from fedspectra.detection.statistic import Statistic
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.stream_statistics import SILENT_ACCOUNTS, SILENT_BANKS
from fedspectra.protocol.evidence import HOUR_SECONDS, Interval
from fedspectra.protocol.incident import Incident

_DELAYED_STATISTICS = (SILENT_ACCOUNTS, SILENT_BANKS)
"""They rise with the number of rows that an endpoint has missed, which can take hours."""
_ENDPOINT_KINDS = frozenset(("swapped", "phantom"))
"""The kinds of a change that can move rows to other endpoints."""


def find_accepted_version(incidents: Sequence[Incident]) -> int:
    """Return the version of the latest acceptance in `incidents`, or 0."""
    return max((each.closed_version or 0 for each in incidents if each.is_accepted), default=0)


def remove_accepted_scores(
    intervals: Sequence[Interval], incidents: Sequence[Incident]
) -> tuple[Interval, ...]:
    """Return `intervals` without the scores that would open the last accepted incident again.

    The backlog of an offline bank can have a new fault, so the scores of an unrelated kind stay.
    A phantom or a drop can be a side effect, which then shows in the backlog's first hour,
    unless it is in one of `_DELAYED_STATISTICS`.
    """
    accepted = next(each for each in reversed(incidents) if each.is_accepted)
    names = accepted.evidence.keys() & STATISTICS.keys()
    kinds = {"stale", accepted.kind, *(STATISTICS[name].kind for name in names)}
    first_end, first_intervals = _select_first_hour(intervals, accepted.ended_at)
    unrelated = [each for each in STATISTICS.values() if each.kind not in kinds]
    if kinds & _ENDPOINT_KINDS:
        unrelated = [each for each in unrelated if each not in _DELAYED_STATISTICS]
    early_names = {each.name for each in unrelated if each.kind not in SIDE_EFFECT_KINDS}
    late_names = early_names | {
        each.name for each in unrelated if not _is_elevated(each, first_intervals)
    }

    def remove_scores(interval: Interval) -> Interval:
        is_early = interval.start_time is not None and interval.start_time < first_end
        kept_names = early_names if is_early else late_names
        scores = {name: each for name, each in interval.scores.items() if name in kept_names}
        return replace(interval, scores=scores)

    return tuple(map(remove_scores, intervals))


def _select_first_hour(
    intervals: Sequence[Interval], ended_at: int | None
) -> tuple[float, list[Interval]]:
    """Return the end and the members of the first hour that `intervals` have after `ended_at`."""
    start_time = -math.inf if ended_at is None else ended_at
    later = [
        (each.start_time, each)
        for each in intervals
        if each.start_time is not None and each.end_time is not None and each.end_time > start_time
    ]
    first_time = min((time for time, _ in later), default=start_time)
    end_time = max(first_time, start_time) + HOUR_SECONDS
    return end_time, [each for time, each in later if time < end_time]


def _is_elevated(statistic: Statistic, intervals: Sequence[Interval]) -> bool:
    """Return whether the mean deviation in `intervals` exceeds half of the statistic's drift."""
    total = sum(
        each.weight * score.deviation
        for each in intervals
        if (score := each.scores.get(statistic.name))
    )
    return total > statistic.drift / 2 * sum(each.weight for each in intervals)
